package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createAppend;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Put;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.cluster.FileIds;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.simulator.SimulatedDisk;
import io.rowshard.simulator.SimulatedDisk.Operation;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A range between its open and the first flush of its replay. Durations are virtual. */
@ForEachSeed
class UnflushedReplayScenarioTest {
  /** Three times the delay of the reprotection, and the commit of the manifest. */
  private static final Duration FLUSH_DEADLINE = Duration.ofSeconds(17);

  private final long seed;
  private Scenario scenario;
  private Simulation simulation;

  UnflushedReplayScenarioTest(long seed) {
    this.seed = seed;
    startCluster(ClusterVersion.LATEST);
  }

  private void startCluster(ClusterVersion version) {
    scenario =
        new Scenario(
            seed, Collections.nCopies(8, ""), server -> {}, /* isBalancing= */ false, version);
    simulation = scenario.simulation;
  }

  @Test
  void counterIsServedWhileNoFlushCanEnd() {
    scenario.save(createIncrement(1));
    holdFrames(SegmentMethods.WRITE_RUN.id());

    failOwner();

    assertThat(scenario.save(createIncrement(1)).getLong("count")).isEqualTo(2);
    assertThat(getManifest().getUnflushedReplay().getTailFirstLsn()).isPositive();
    assertThat(Manifests.hasRuns(getManifest())).isFalse();
  }

  @Test
  void replayIsFlushedBeforeTheOpenUntilTheUpgradeIsFinalized() {
    startCluster(ClusterVersion.V1);
    scenario.save(createAppend("a"));
    scenario.crashOwner();
    assertThat(getManifest().hasUnflushedReplay()).isFalse();
    assertThat(Manifests.hasRuns(getManifest())).isTrue();

    scenario.finalizeUpgrade();
    scenario.save(createAppend("b"));
    failOwner();

    assertThat(getManifest().hasUnflushedReplay()).isTrue();
    assertThat(scenario.readText("list")).isEqualTo("ab");
  }

  @Test
  void idleRangeFlushesItsReplayAndReleasesTheClosedLog() {
    int logId = scenario.getRange().getOwnerLogId();
    failOwner();
    assertThat(isReferenced(logId)).isTrue();

    simulation.runFor(FLUSH_DEADLINE);

    assertThat(isReferenced(logId)).as("the reference to the closed log").isFalse();
    failOwner();
    assertThat(scenario.readText("value")).isEqualTo("first");
  }

  @Test
  void longTailIsFlushedInsteadOfCopied() {
    scenario.saveLongTail();

    failOwner();

    assertThat(getManifest().hasUnflushedReplay()).isFalse();
    assertThat(scenario.readText("value")).isEqualTo("first");
  }

  @Test
  void secondOwnerReplaysTheCopyAndTheThirdFlushes() {
    scenario.save(createAppend("a"));
    simulation.runFor(Duration.ofSeconds(3));
    scenario.save(createAppend("b"));
    failOwner();
    scenario.save(createAppend("c"));

    failOwner();

    assertThat(getManifest().hasUnflushedReplay()).isFalse();
    assertThat(scenario.readText("list")).isEqualTo("abc");
  }

  /** The release removes the mark, so only the chain keeps the append from a second replay. */
  @Test
  void tailOfAClosedSessionIsReplayedOnce() {
    ClientCore writer = scenario.addClient("writer", Scenario.DELIVERY_TIMEOUT);
    simulation.await(writer.write(createAppend("a")));
    simulation.runFor(Duration.ofSeconds(3));
    scenario.save(createAppend("b"));
    scenario.cluster.getCoordinators().forEach(this::cutOffOwnerFrom);
    simulation.await(scenario.observer.write(createAppend("c")));
    simulation.await(writer.write(createAppend("d")));
    var unusedClose = writer.closeWithoutReport(Duration.ofSeconds(1));
    simulation.runFor(Duration.ofMillis(100));
    failOwner();
    scenario.network.heal();
    assertThat(scenario.readText("list")).isEqualTo("abcd");

    failOwner();

    assertThat(scenario.readText("list")).as("the value").isEqualTo("abcd");
  }

  @Test
  void pendingPutStaysNewerThanTheTailThatIsCopiedAfterIt() {
    scenario.save(createPut("tail"));
    holdFrames(SegmentMethods.READ_SEGMENT.id());
    Node owner = scenario.getOwner();
    owner.kill();
    simulation.runUntil(() -> scenario.getOwner() != owner);
    SimulatedDisk disk = scenario.getOwner().getMachine().getDisk();
    disk.setInterceptor((operation, name) -> operation == Operation.READ);
    simulation.await(scenario.observer.write(createPut("pending")));
    assertThat(scenario.cluster.getMetadata().isOpen(scenario.getRange())).isFalse();
    disk.setInterceptor(null);
    releaseFrames();
    scenario.awaitOwnerOtherThan(owner);

    failOwner();

    assertThat(scenario.readText("value")).as("the value").isEqualTo("pending");
  }

  /** The range has no record in the new log, whose groups are otherwise released at once. */
  @Test
  void logKeepsTheCopyWhileOtherRangesFlush() {
    simulation.await(scenario.getAdmin().createTable("other", List.of()));
    scenario.save(createAppend("tail"));
    failOwner();
    String address = SimulatedCluster.getClientAddress(scenario.getOwner());
    simulation.await(scenario.getAdmin().moveRange("other", KEY, address));
    scenario.save(new Put("other", KEY).add("value", toBytes("filler")));
    simulation.await(scenario.getAdmin().flushTable("other"));
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(getManifest().hasUnflushedReplay()).isTrue();

    failOwner();

    assertThat(scenario.readText("list")).as("the value").isEqualTo("tail");
  }

  /** The repair of a run that the failed owner held commits a manifest before the first flush. */
  @Test
  void manifestOfARepairKeepsTheReplay() {
    SegmentConfig segment =
        SegmentConfig.builder()
            .segmentBytes(64 << 10)
            .repairDelayNanos(1_000_000_000L)
            .reprotectDelayNanos(60_000_000_000L)
            .build();
    scenario = new Scenario(seed, Collections.nCopies(8, ""), server -> server.segment(segment));
    simulation = scenario.simulation;
    scenario.flushTable();
    scenario.save(createAppend("logged"));
    failOwner();
    List<FileInfo> runFiles = Manifests.listRunFiles(getManifest());
    simulation.runUntil(() -> !Manifests.listRunFiles(getManifest()).equals(runFiles));
    assertThat(Manifests.listRunFiles(getManifest())).hasSameSizeAs(runFiles);

    failOwner();

    assertThat(scenario.readText("list")).as("the value").isEqualTo("logged");
  }

  @Test
  void moveAndSplitFlushAReplayThatNoRecordHasFollowed() {
    scenario.save(createAppend("a"));
    failOwner();
    simulation.await(scenario.startMove(findRunningNonOwner()));
    assertThat(scenario.readText("list")).isEqualTo("a");

    scenario.save(createAppend("b"));
    failOwner();
    simulation.await(scenario.startSplit());

    assertThat(getManifest().hasUnflushedReplay()).isFalse();
    assertThat(scenario.readText("list")).isEqualTo("ab");
  }

  @Test
  void snapshotIncludesAReplayThatNoRecordHasFollowed() {
    scenario.save(createAppend("a"));
    failOwner();

    simulation.await(scenario.getAdmin().createSnapshot("snapshot", List.of(TABLE)));
    simulation.await(scenario.getAdmin().restoreSnapshot("snapshot", TABLE, "restored"));

    assertThat(
            simulation.await(scenario.observer.get("restored", KEY)).orElseThrow().getValue("list"))
        .isEqualTo(toBytes("a"));
  }

  /** No replica of the closed log is then authoritative, and its owner's never returns. */
  @Test
  void restartAfterTheLossOfAServerNeedsNoOperator() {
    scenario.save(createAppend("a"));
    simulation.runFor(Duration.ofSeconds(3));
    scenario.save(createAppend("b"));
    Node lostServer = scenario.getOwner();
    lostServer.retire();
    scenario.awaitOwnerOtherThan(lostServer);
    scenario.save(createAppend("c"));
    simulation.runFor(Duration.ofSeconds(3)); // The open logs replace the lost server's segments.
    assertThat(getManifest().hasUnflushedReplay()).isTrue();

    scenario.cluster.getServers().forEach(server -> server.getMachine().cutPower());
    scenario.cluster.getServers().forEach(Node::start);

    CompletableFuture<WriteResult> append = scenario.client.write(createAppend("d"));
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(append).as("the write after the restart").isCompleted();
    assertThat(scenario.readText("list")).isEqualTo("abcd");
  }

  private RangeManifest getManifest() {
    return scenario.getRange().getManifest();
  }

  private boolean isReferenced(int logId) {
    return scenario.cluster.getMetadata().getReferencedReplicas().stream()
        .anyMatch(replica -> FileIds.getLogId(replica.fileId()) == logId);
  }

  /** Cuts the owner's power, and returns once the range is open elsewhere. */
  private void failOwner() {
    Node owner = scenario.getOwner();
    owner.getMachine().cutPower();
    scenario.awaitOwnerOtherThan(owner);
  }

  private Node findRunningNonOwner() {
    return scenario.cluster.getServers().stream()
        .filter(server -> server.isRunning() && server != scenario.getOwner())
        .findFirst()
        .orElseThrow();
  }

  private void cutOffOwnerFrom(Node other) {
    scenario.network.block(scenario.getOwner().getMachine(), other.getMachine());
  }

  private void holdFrames(int methodId) {
    scenario.network.setFrameFilter(
        (source, target, content) ->
            Scenario.getMethodId(content) == methodId ? Verdict.HOLD : Verdict.DELIVER);
  }

  private void releaseFrames() {
    scenario.network.setFrameFilter(null);
    simulation.getMachines().forEach(scenario.network::releaseHeldFrames);
  }
}
