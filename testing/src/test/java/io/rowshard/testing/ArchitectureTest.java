package io.rowshard.testing;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSetMultimap;
import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.rowshard.client.internal.CallbackDispatcher;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.FailureLog;
import io.rowshard.runtime.EventLoop;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Enforces the module boundaries and the injection rule of {@code docs/internals/architecture.md}.
 */
final class ArchitectureTest {
  private static final String ROOT_PACKAGE = "io.rowshard.";

  /** The modules that each module may use, itself included. */
  private static final ImmutableSetMultimap<String, String> ALLOWED_MODULES =
      ImmutableSetMultimap.<String, String>builder()
          .putAll("runtime", "runtime")
          .putAll("simulator", "simulator", "runtime")
          .putAll("protocol", "protocol", "runtime")
          .putAll("client", "client", "protocol", "runtime")
          .putAll("segment", "segment", "protocol", "runtime")
          .putAll("storage", "storage", "segment", "protocol", "runtime")
          .putAll("backup", "backup", "protocol", "runtime")
          .putAll("server", "server", "backup", "storage", "segment", "protocol", "runtime")
          .putAll("coordinator", "coordinator", "protocol", "runtime")
          .putAll("benchmark", "benchmark", "storage", "client", "protocol")
          .putAll("node", "node", "coordinator", "server", "protocol", "runtime")
          .putAll("gateway", "gateway", "node", "client", "protocol", "runtime")
          .putAll(
              "cli",
              "cli",
              "gateway",
              "backup",
              "benchmark",
              "node",
              "client",
              "protocol",
              "runtime")
          .build();

  private static final String[] STATE_MACHINE_PACKAGES = {
    "io.rowshard.client.internal..",
    "io.rowshard.protocol..",
    "io.rowshard.segment..",
    "io.rowshard.storage..",
    "io.rowshard.server..",
    "io.rowshard.coordinator",
    "io.rowshard.coordinator.(clock|health|metadata|placement|replica|service)"
  };

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("/protocol/proto/"))
          .importPackages(ALLOWED_MODULES.keySet().stream().map(ROOT_PACKAGE::concat).toList());

  @Test
  void modulesUseOnlyTheirAllowedModules() {
    assertThat(CLASSES.stream().map(ArchitectureTest::getModule).distinct())
        .containsExactlyInAnyOrderElementsOf(ALLOWED_MODULES.keySet());
    List<String> violations =
        CLASSES.stream()
            .flatMap(origin -> origin.getDirectDependenciesFromSelf().stream())
            .filter(
                dependency -> dependency.getTargetClass().getPackageName().startsWith(ROOT_PACKAGE))
            .filter(
                dependency ->
                    !ALLOWED_MODULES.containsEntry(
                        getModule(dependency.getOriginClass()),
                        getModule(dependency.getTargetClass())))
            .map(Dependency::getDescription)
            .toList();
    assertThat(violations).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"client", "segment", "storage", "server"})
  void subpackagesArePrivateToTheirModule(String module) {
    noClasses()
        .that()
        .resideOutsideOfPackage(ROOT_PACKAGE + module + "..")
        .should()
        .dependOnClassesThat(
            resideInAPackage(ROOT_PACKAGE + module + ".*..")
                // The benchmark's model runs the policy, which is a pure function.
                .and(resideOutsideOfPackage(ROOT_PACKAGE + "storage.compaction")))
        .check(CLASSES);
  }

  @Test
  void replicasAreReachedOnlyThroughRpc() {
    noClasses()
        .that()
        .resideInAnyPackage("io.rowshard.segment.writer", "io.rowshard.segment.recovery")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.rowshard.segment.replica")
        .check(CLASSES);
  }

  /** A sync or a delete would otherwise hold a thread that flushes need, and stall writes. */
  @Test
  void blockingReplicaIoUsesNoComputationPool() {
    noClasses()
        .that()
        .resideInAPackage("io.rowshard.segment.replica")
        .should()
        .accessField(EventLoop.Pool.class, EventLoop.Pool.FLUSH.name())
        .orShould()
        .accessField(EventLoop.Pool.class, EventLoop.Pool.COMPACTION.name())
        .check(CLASSES);
  }

  @Test
  void zooKeeperStaysBehindTheMetadataStore() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.rowshard.coordinator.zookeeper")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.apache.zookeeper..")
        .check(CLASSES);
  }

  @Test
  void stateMachinesUseOnlyInjectedTimeThreadsRandomnessAndIo() {
    noClasses()
        .that()
        .resideInAnyPackage(STATE_MACHINE_PACKAGES)
        // These three run on the application's threads, and tell them apart.
        .and()
        .doNotBelongToAnyOf(ClientCore.class, CallbackDispatcher.class, FailureLog.class)
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(Math.class, "random")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(
            Thread.class, Executors.class, ThreadLocalRandom.class, SecureRandom.class, Files.class)
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty.channel..", "java.nio.channels..")
        .check(CLASSES);
  }

  private static String getModule(JavaClass type) {
    return type.getPackageName().substring(ROOT_PACKAGE.length()).replaceFirst("\\..*", "");
  }
}
