package io.rowshard.testing.simulation;

import static io.rowshard.testing.history.SecretSearch.createSecret;
import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.client.Put;
import io.rowshard.simulator.SimulatedDisk;
import io.rowshard.simulator.SimulatedDisk.Operation;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Each of three servers keeps the files of a dropped table's runs for reuse. */
@ParameterizedClass
@MethodSource("io.rowshard.testing.simulation.Scenario#getSeeds")
final class RecycledRunScenarioTest {
  private static final String DROPPED_TABLE = "dropped";

  private final Scenario scenario;
  private final Simulation simulation;
  private final List<Node> servers;

  RecycledRunScenarioTest(long seed) {
    scenario = new Scenario(seed, List.of("", "", ""));
    simulation = scenario.simulation;
    servers = scenario.cluster.getServers();
    // More ranges than the flushes of a purge can overwrite.
    List<byte[]> keys = IntStream.range(0, 8).mapToObj(index -> toBytes("key" + index)).toList();
    simulation.await(scenario.getAdmin().createTable(DROPPED_TABLE, keys));
    keys.forEach(key -> scenario.save(new Put(DROPPED_TABLE, key).add("value", createSecret(1))));
    simulation.await(scenario.getAdmin().flushTable(DROPPED_TABLE));
    simulation.runFor(Duration.ofSeconds(2));
    simulation.await(scenario.getAdmin().dropTable(DROPPED_TABLE));
    simulation.runUntil(() -> servers.stream().allMatch(RecycledRunScenarioTest::hasRecycledFile));
  }

  @Test
  void flushSurvivesTheLossOfAllItsRenames() {
    scenario.save(createPut("flushed"));
    scenario.flushTable();
    assertThat(scenario.getCount("segment.run.recycled")).isEqualTo(3);

    for (Node server : servers) {
      server.getMachine().getDisk().setTearing(false);
      server.getMachine().cutPower();
    }
    servers.forEach(Node::start);
    CompletableFuture<?> read = scenario.observer.get(Scenario.TABLE, KEY);
    simulation.runUntil(read::isDone);

    assertThat(read).as("the value").isCompleted();
    assertThat(scenario.readText("value")).isEqualTo("flushed");
  }

  @Test
  void purgeRemovesRecycledFiles() {
    simulation.await(scenario.getAdmin().startPurge(DROPPED_TABLE));
    CompletableFuture<?> purge = finishPurge();
    // An unused file would expire after 30 s.
    simulation.tryRunUntil(purge::isDone, Duration.ofSeconds(15));

    assertThat(servers).as("the files").noneMatch(RecycledRunScenarioTest::hasRecycledFile);
    assertThat(purge).isCompleted();
    assertThat(scenario.cluster.findSecrets().values()).isEmpty();
  }

  @Test
  void purgeNamesAnUnreadableRecycledFileAndEndsAfterItsDeletion() {
    String fileName = startPurgeWithUnreadableFile(servers.get(0));
    assertThatThrownBy(() -> simulation.await(finishPurge())).hasMessageContaining(fileName);

    servers.get(0).getMachine().getDisk().deleteFile(fileName);
    simulation.runFor(Duration.ofMinutes(1)); // The longest delay before the next read of the file.

    simulation.await(finishPurge());
    assertThat(scenario.cluster.findSecrets().values()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A server cannot tell whether an unreadable recycled file holds a replica",
      withExceptions = MultipleFailuresError.class)
  void purgeDeletesAnUnreadableRecycledFile() {
    startPurgeWithUnreadableFile(servers.get(0));

    new OpenBugSteps(scenario)
        .assertAllSucceedSoftly(List.of(finishPurge()), "not deleted yet, such as .*recycled");
  }

  private CompletableFuture<?> finishPurge() {
    return scenario.getAdmin().finishPurge(DROPPED_TABLE, progress -> {});
  }

  /** First restarts {@code server} with one unreadable recycled file, whose name it returns. */
  private String startPurgeWithUnreadableFile(Node server) {
    SimulatedDisk disk = server.getMachine().getDisk();
    server.kill();
    String fileName =
        disk.listFiles().stream().filter(ReplicaFiles::isRecycled).findFirst().orElseThrow();
    disk.setInterceptor((operation, name) -> operation == Operation.READ && name.equals(fileName));
    server.start();
    simulation.runUntil(() -> scenario.cluster.isReady(server));
    simulation.await(scenario.getAdmin().startPurge(DROPPED_TABLE));
    return fileName;
  }

  private static boolean hasRecycledFile(Node server) {
    return server.getMachine().getDisk().listFiles().stream().anyMatch(ReplicaFiles::isRecycled);
  }
}
