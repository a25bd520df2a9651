package io.rowshard.testing.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Increment;
import io.rowshard.client.WriteResult;
import io.rowshard.simulator.SimulatedDisk;
import io.rowshard.simulator.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Six servers run on each other's data directories, and then get their own back. */
@ForEachSeed
final class ExchangedDirectoryScenarioTest {
  private static final int SERVER_COUNT = 6;
  private static final String TABLE = "counters";

  /** Each has its own range, so that every server owns some. */
  private static final List<byte[]> KEYS = OpenBugSteps.createKeys(2 * SERVER_COUNT);

  private final Scenario scenario;
  private final OpenBugSteps steps;
  private final List<Node> servers;

  ExchangedDirectoryScenarioTest(long seed) {
    scenario =
        new Scenario(
            seed,
            Collections.nCopies(SERVER_COUNT, ""),
            server -> server.garbageScanIntervalNanos(Duration.ofSeconds(5).toNanos()));
    steps = new OpenBugSteps(scenario);
    servers = scenario.cluster.getServers();
    steps.createTable(TABLE, KEYS);
    startIncrements(1).forEach(scenario.simulation::await);
    scenario.simulation.await(scenario.getAdmin().flushTable(TABLE));
    startIncrements(2).forEach(scenario.simulation::await);
  }

  @Test
  void rangesRecoverAfterTheExchangeIsUndone() {
    runOnExchangedDirectories();

    servers.forEach(Node::start);

    verifyCounters();
  }

  /** The copy is the manual's remedy for a server that ran on another directory. */
  @Test
  void exchangeLosesNoSavedWrite() {
    runOnExchangedDirectories();
    List<List<String>> fileNames = servers.stream().map(each -> getDisk(each).listFiles()).toList();
    List<SimulatedDisk.Snapshot> contents = createSnapshots();
    for (int index = 0; index < SERVER_COUNT; index++) {
      List<String> ownNames = fileNames.get(index);
      int partnerIndex = getPartnerIndex(index);
      List<String> addedNames =
          fileNames.get(partnerIndex).stream().filter(name -> !ownNames.contains(name)).toList();
      getDisk(servers.get(index))
          .restore(contents.get(index).withFilesOf(contents.get(partnerIndex), addedNames));
    }

    servers.forEach(Node::start);

    verifyCounters();
  }

  @Test
  void directoryServesAnotherAddressOnlyOnceItsServerIsDecommissioned() {
    Node former = servers.get(0);
    steps.stopServers(List.of(former));
    Node successor = scenario.cluster.addServer("");
    successor.kill();
    getDisk(successor).restore(getDisk(former).createSnapshot());
    successor.start();
    scenario.simulation.runFor(Duration.ofSeconds(10));
    assertThat(scenario.cluster.isReady(successor)).isFalse();

    scenario.simulation.await(
        scenario.getAdmin().decommissionServer(SimulatedCluster.getClientAddress(former)));

    scenario.simulation.runUntil(() -> scenario.cluster.isReady(successor));
    verifyCounters();
    assertThat(getDisk(successor).listFiles())
        .filteredOn(name -> name.startsWith("owner-"))
        .containsExactly("owner-" + (SERVER_COUNT + 1));
  }

  private void verifyCounters() {
    List<CompletableFuture<WriteResult>> increments = startIncrements(4);
    steps.assertAllSucceedSoftly(
        increments, "exceeded delivery_timeout_ms.* cannot be recovered from log");
    assertThat(increments).map(write -> write.join().getLong("count")).containsOnly(7L);
  }

  private List<CompletableFuture<WriteResult>> startIncrements(long delta) {
    return OpenBugSteps.startWrites(
        scenario.client, KEYS, key -> new Increment(TABLE, key).add("count", delta));
  }

  /** Leaves each server stopped, with its own directory. */
  private void runOnExchangedDirectories() {
    stopAndExchangeDirectories();
    for (Node server : servers) {
      server.start();
      // A refusal to start would be a fix.
      SimulatedProcess process = requireNonNull(server.getMachine().findProcess());
      process.setAbortHandler(cause -> assertThat(cause).isInstanceOf(IOException.class));
    }
    scenario.simulation.runFor(Duration.ofMinutes(2));
    stopAndExchangeDirectories();
  }

  private void stopAndExchangeDirectories() {
    steps.stopServers(servers.stream().filter(Node::isRunning).toList());
    List<SimulatedDisk.Snapshot> contents = createSnapshots();
    for (int index = 0; index < SERVER_COUNT; index++) {
      getDisk(servers.get(index)).restore(contents.get(getPartnerIndex(index)));
    }
  }

  private List<SimulatedDisk.Snapshot> createSnapshots() {
    return servers.stream().map(server -> getDisk(server).createSnapshot()).toList();
  }

  private static int getPartnerIndex(int index) {
    return (index + SERVER_COUNT / 2) % SERVER_COUNT;
  }

  private static SimulatedDisk getDisk(Node server) {
    return server.getMachine().getDisk();
  }
}
