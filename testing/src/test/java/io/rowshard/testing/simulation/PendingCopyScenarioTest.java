package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.rowshard.protocol.proto.LogManifest;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A range has pending records, and cannot open while all holders of its run are down. */
@ForEachSeed
final class PendingCopyScenarioTest {
  private static final String OTHER_TABLE = "other";
  private static final int PUT_COUNT = 4;

  private final Scenario scenario;
  private final Simulation simulation;
  private final OpenBugSteps steps;
  private final List<Node> holders;

  PendingCopyScenarioTest(long seed) {
    // Three of nine servers can fail without counting as an outage.
    scenario = new Scenario(seed, Collections.nCopies(9, ""));
    simulation = scenario.simulation;
    steps = new OpenBugSteps(scenario);
    scenario.flushTable();
    holders =
        scenario.cluster.getMetadata().listRunReplicas().stream()
            .map(replica -> scenario.cluster.findNode(replica.host()))
            .toList();
    Node owner = Iterables.find(scenario.cluster.getServers(), server -> !holders.contains(server));
    simulation.await(scenario.getAdmin().createTable(OTHER_TABLE, List.of()));
    simulation.await(
        scenario.getAdmin().moveRange(OTHER_TABLE, KEY, SimulatedCluster.getClientAddress(owner)));
    scenario.network.setFrameFilter(
        (source, target, content) ->
            Scenario.getMethodId(content) == SegmentMethods.READ_RUN.id()
                ? Verdict.DISCARD_REST
                : Verdict.DELIVER);
    CompletableFuture<Void> unused = scenario.startMove(owner);
    simulation.runUntil(() -> scenario.getOwner() == owner);
    for (int index = 0; index < PUT_COUNT; index++) {
      scenario.save(createPut("put" + index).add("column" + index, toBytes("saved")));
      steps.saveRandomRows(OTHER_TABLE, createKeys(10), 8 << 10); // Fills one segment.
    }
    holders.forEach(Node::kill);
    scenario.network.setFrameFilter(null);
  }

  @Test
  void successorReplaysTheCopiesAfterTheOriginalsAreReleased() {
    growLog();

    steps.killOwner();

    verifyPuts();
  }

  @Test
  void copiesSurviveTheOpenAndACrashBeforeTheNextFlush() {
    growLog();
    verifyPuts();

    scenario.crashOwner();

    verifyPuts();
  }

  @Test
  void windowOfLostCopiesHasNoStart() {
    growLog();

    verifyWindowHasNoStartAfterLoss(getLogManifest());
  }

  /** The manifest of the successor replaces the one that has recorded the copies. */
  @Test
  void windowOfLostCopiesHasNoStartAfterAnOpenWithoutAFlush() {
    growLog();
    verifyPuts();
    simulation.runFor(Duration.ofSeconds(2));
    LogManifest closedLog = getLogManifest();
    scenario.crashOwner();
    assertThat(scenario.getRange().getManifest().hasUnflushedReplay()).isTrue();

    verifyWindowHasNoStartAfterLoss(closedLog);
  }

  private void verifyWindowHasNoStartAfterLoss(LogManifest log) {
    Set<Long> segmentIds =
        log.getSegmentsList().stream()
            .filter(SegmentInfo::getSealed)
            .map(SegmentInfo::getFileId)
            .collect(toSet());
    scenario.cluster.getServers().forEach(Node::kill);
    steps.deleteReplicas(segmentIds);
    scenario.cluster.getServers().forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(40));
    for (Node server : scenario.cluster.getServers()) {
      simulation.await(
          scenario.getAdmin().declareReplicasLost(SimulatedCluster.getClientAddress(server)));
    }
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(simulation.await(scenario.getAdmin().findDataLoss()).getRangesList())
        .filteredOn(range -> range.getTableName().equals(Scenario.TABLE))
        .singleElement()
        .matches(range -> range.hasWindow() && range.getWindow().getStartMillis() == 0);
  }

  /** Exceeds the log limit of 910 KiB three times. */
  private void growLog() {
    long originalLsn = getLogManifest().getCommittedLsn();
    for (List<byte[]> keys : Lists.partition(createKeys(350), 5)) {
      steps.saveRandomRows(OTHER_TABLE, keys, 8 << 10);
      simulation.runFor(Duration.ofMillis(200));
    }
    assertThat(scenario.getCount("server.log.closures")).as("closed logs").isZero();
    assertThat(scenario.cluster.getMetadata().isOpen(scenario.getRange())).isFalse();
    LogManifest log = getLogManifest();
    assertThat(log.getReleasedLsn())
        .isGreaterThan(originalLsn + (log.getCommittedLsn() - originalLsn) / 4);
  }

  private LogManifest getLogManifest() {
    CommittedMetadata metadata = scenario.cluster.getMetadata();
    String ownerHost = requireNonNull(metadata.findOwnerHost(scenario.getRange()));
    return requireNonNull(metadata.findOpenLog(ownerHost)).getManifest();
  }

  private void verifyPuts() {
    holders.stream().filter(holder -> !holder.isRunning()).forEach(Node::start);
    assertThat(scenario.readText("value")).isEqualTo("put" + (PUT_COUNT - 1));
    for (int index = 0; index < PUT_COUNT; index++) {
      assertThat(scenario.readText("column" + index)).isEqualTo("saved");
    }
  }
}
