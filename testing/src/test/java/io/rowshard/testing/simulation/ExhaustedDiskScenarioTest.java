package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static io.rowshard.testing.simulation.OpenBugSteps.startWrites;
import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Put;
import io.rowshard.client.WriteResult;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Servers stop under writes while one disk has 0 free bytes. Durations are virtual. */
@ForEachSeed
final class ExhaustedDiskScenarioTest {
  private final Scenario scenario;
  private final Simulation simulation;
  private final OpenBugSteps steps;
  private final Node fullServer;

  ExhaustedDiskScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(3, ""));
    simulation = scenario.simulation;
    steps = new OpenBugSteps(scenario);
    fullServer = scenario.findOtherServer();
  }

  @Test
  void clusterStaysFullWhileTheFullServerRestarts() {
    List<byte[]> keys = createKeys(6);
    steps.createTable("wide", keys);
    steps.saveRows(keys, key -> new Put("wide", key).add("value", key));
    exhaustDisk();

    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
    for (int restartIndex = 0; restartIndex < 3; restartIndex++) {
      restartFullServer();
      for (int index = 0; index < 100; index++) {
        writes.addAll(
            startWrites(scenario.client, keys, key -> new Put("wide", key).add("refused", key)));
        simulation.runFor(Duration.ofMillis(20));
      }
      steps.assertAllSucceed(keys.stream().map(key -> scenario.observer.get("wide", key)).toList());
    }

    for (CompletableFuture<WriteResult> write : writes) {
      assertThat(scenario.awaitFailure(write)).hasMessageContaining("the cluster is full");
    }
  }

  @Test
  @ExpectedToFail(
      value = "A read waits for all appended groups, and one has no space for its third replica",
      withExceptions = MultipleFailuresError.class)
  void readsContinueAfterACrashMakesTheClusterFull() {
    var unused = writeDuringCrashBesideExhaustedDisk();

    steps.assertAllSucceedSoftly(
        List.of(scenario.observer.get(TABLE, KEY)), "exceeded delivery_timeout_ms.* timed out");
  }

  @Test
  void blockedWriteIsSavedOnceSpaceIsFreed() {
    CompletableFuture<WriteResult> write = writeDuringCrashBesideExhaustedDisk();

    fullServer.getMachine().getDisk().setCapacityBytes(64 << 20);

    steps.assertAllSucceed(List.of(write));
    assertThat(scenario.readText("value")).isEqualTo("third");
  }

  @Test
  void failedSegmentsDoNotEnlargeTheSparePoolOfAFullCluster() {
    assertThat(writeDuringCrashBesideExhaustedDisk()).isNotCompleted();

    // In 5 s, the pool is refilled 50 times with 3 spares, or with 15 if failures count as demand.
    assertThat(scenario.getCount("segment.log.switches.failed")).isLessThan(50 * 5);
  }

  /** Returns a put that its owner admits before the eviction makes the cluster full. */
  private CompletableFuture<WriteResult> writeDuringCrashBesideExhaustedDisk() {
    Node addedServer = scenario.cluster.addServer("");
    simulation.runUntil(() -> scenario.cluster.isReady(addedServer));
    exhaustDisk();
    restartFullServer(); // Replaces the pre-written spare segments with empty files.
    simulation.runFor(Duration.ofSeconds(15));
    scenario.save(createPut("second"));

    addedServer.kill();
    CompletableFuture<WriteResult> write = scenario.client.write(createPut("third"));
    simulation.runFor(Duration.ofSeconds(5));
    return write;
  }

  private void exhaustDisk() {
    fullServer.getMachine().getDisk().setCapacityBytes(1000);
    simulation.runFor(Duration.ofSeconds(5));
  }

  private void restartFullServer() {
    steps.stopServers(List.of(fullServer));
    fullServer.start();
  }
}
