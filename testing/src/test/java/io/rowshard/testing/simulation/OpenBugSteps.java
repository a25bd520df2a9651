package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.opentest4j.MultipleFailuresError;

/**
 * The steps that the scenarios of open bugs share.
 *
 * <p>Such a test asserts the broken promise softly, and expects only {@link MultipleFailuresError}.
 * It first asserts that the outcome is either correct or the known one. Any other outcome, like a
 * failed setup, throws another type, and thus fails the test.
 */
final class OpenBugSteps {
  private final Scenario scenario;
  private final Simulation simulation;

  OpenBugSteps(Scenario scenario) {
    this.scenario = scenario;
    simulation = scenario.simulation;
  }

  /** Returns a row key or column name that sorts by {@code index}. */
  static byte[] createKey(int index) {
    return toBytes("%06d".formatted(index));
  }

  static List<byte[]> createKeys(int count) {
    return IntStream.range(0, count).mapToObj(OpenBugSteps::createKey).toList();
  }

  static List<byte[]> createKeys(int count, int keyLength) {
    return createKeys(count).stream().map(key -> Arrays.copyOf(key, keyLength)).toList();
  }

  static List<CompletableFuture<WriteResult>> startWrites(
      ClientCore client, List<byte[]> keys, Function<byte[], Mutation> mutationFactory) {
    return keys.stream().map(mutationFactory).map(client::write).toList();
  }

  static Set<Long> listRunFileIds(RangeRecord range) {
    return Manifests.listRunFiles(range.getManifest()).stream()
        .map(FileInfo::getFileId)
        .collect(toSet());
  }

  byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    simulation.getRandom().nextBytes(bytes);
    return bytes;
  }

  /** Creates a table with one range for each of the sorted {@code keys}. */
  void createTable(String table, List<byte[]> keys) {
    simulation.await(scenario.getAdmin().createTable(table, keys.subList(1, keys.size())));
  }

  void saveRows(List<byte[]> keys, Function<byte[], Mutation> mutationFactory) {
    startWrites(scenario.client, keys, mutationFactory).forEach(simulation::await);
  }

  void saveRandomRows(String table, List<byte[]> keys, int valueBytes) {
    saveRows(keys, key -> new Put(table, key).add("value", createRandomBytes(valueBytes)));
  }

  /** Returns the virtual time that the observer needs to save {@code mutation}. */
  Duration measureLatency(Mutation mutation) {
    long startNanos = simulation.getNowNanos();
    assertAllSucceed(List.of(scenario.observer.write(mutation)));
    return Duration.ofNanos(simulation.getNowNanos() - startNanos);
  }

  /** Returns the size of the runs of all ranges, without replication. */
  long sumRunBytes() {
    return scenario.cluster.getMetadata().getRanges().stream()
        .flatMap(range -> Manifests.listRunFiles(range.getManifest()).stream())
        .mapToLong(FileInfo::getLength)
        .sum();
  }

  void deleteReplicas(Set<Long> fileIds) {
    assertThat(fileIds).isNotEmpty();
    scenario
        .cluster
        .getServers()
        .forEach(server -> ReplicaFiles.deleteReplicas(server.getMachine(), fileIds));
  }

  /** Sends SIGTERM to {@code servers}, and waits until they have exited. */
  void stopServers(List<Node> servers) {
    servers.forEach(server -> scenario.cluster.stopServer(server, Duration.ZERO));
    simulation.runUntil(() -> servers.stream().noneMatch(Node::isRunning));
  }

  /** Returns the next owner, which has not opened the range yet. */
  Node killOwner() {
    Node owner = scenario.getOwner();
    owner.kill();
    simulation.runUntil(() -> scenario.getOwner() != owner);
    return scenario.getOwner();
  }

  /** Waits for {@code call}, and returns its error if it has failed. */
  Optional<String> awaitError(CompletableFuture<?> call) {
    return simulation.await(
        call.handle((result, failure) -> Optional.ofNullable(failure).map(Throwable::toString)));
  }

  void assertAllSucceed(List<? extends CompletableFuture<?>> calls) {
    assertThat(awaitErrors(calls).stream().findFirst()).as("the first error").isEmpty();
  }

  /**
   * Waits for {@code calls}. Throws {@link MultipleFailuresError} if some have failed, and each of
   * their errors contains a match of the regular expression {@code knownError}.
   */
  void assertAllSucceedSoftly(List<? extends CompletableFuture<?>> calls, String knownError) {
    List<String> errors = awaitErrors(calls);
    errors.forEach(error -> assertThat(error).containsPattern(knownError));
    assertSoftly(
        softly ->
            softly
                .assertThat(errors.stream().findFirst())
                .as("the first of %d errors in %d calls", errors.size(), calls.size())
                .isEmpty());
  }

  private List<String> awaitErrors(List<? extends CompletableFuture<?>> calls) {
    return calls.stream().flatMap(call -> awaitError(call).stream()).toList();
  }
}
