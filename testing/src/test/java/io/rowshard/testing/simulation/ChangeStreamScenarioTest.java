package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createAppend;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.rowshard.client.Change;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.Condition;
import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Put;
import io.rowshard.client.StartPosition;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.client.internal.stream.AsyncStreams;
import io.rowshard.client.internal.stream.Cursors;
import io.rowshard.client.internal.stream.FetchedBatch;
import io.rowshard.protocol.proto.ChangeCursorRecord;
import io.rowshard.protocol.proto.ChangeSpan;
import io.rowshard.protocol.proto.HeartbeatResponse;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import io.rowshard.storage.StorageConfig;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * What a change stream delivers across failovers, moves, splits and merges. Durations are virtual.
 */
@ForEachSeed
class ChangeStreamScenarioTest {
  private static final byte[] LOWER_KEY = toBytes("lower");

  private final long seed;
  private Scenario scenario;
  private Simulation simulation;
  private ScenarioReader reader;

  ChangeStreamScenarioTest(long seed) {
    this.seed = seed;
    startStream(new Scenario(seed, Collections.nCopies(8, "")), Duration.ofHours(1));
  }

  private void startStream(Scenario newScenario, Duration retention) {
    scenario = newScenario;
    simulation = scenario.simulation;
    simulation.await(scenario.getAdmin().enableChangeStream(TABLE, retention));
    reader = new ScenarioReader(scenario, StartPosition.EARLIEST);
  }

  @Test
  void watermarkFallsWhenFastClocksAreCorrected() {
    List<Node> nodes = scenario.cluster.getNodes();
    nodes.forEach(node -> node.getMachine().cutPower());
    nodes.forEach(node -> node.getMachine().jumpWallClock(Duration.ofMinutes(10)));
    nodes.forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(30));
    AsyncStreams.Reader openReader = reader.catchUp().openReader();
    assertThat(reader.pollOnce(openReader, Duration.ofSeconds(1)).watermarkMillis())
        .isGreaterThan(scenario.observerProcess.getWallClockMillis() + 500_000);
    nodes.forEach(node -> node.getMachine().jumpWallClock(Duration.ofMinutes(-10)));
    simulation.runFor(Duration.ofSeconds(30));
    reader.pollOnce(openReader, Duration.ofSeconds(1));

    assertThat(reader.pollOnce(openReader, Duration.ofSeconds(1)).watermarkMillis())
        .isPositive()
        .isLessThanOrEqualTo(scenario.observerProcess.getWallClockMillis());
  }

  @Test
  void changesAreTheSameFromTheJournalAfterAReplayAndFromAFile() {
    scenario.save(createIncrement(2));
    scenario.save(createIncrement(3).idempotencyKey(KEY));
    scenario.save(createIncrement(3).idempotencyKey(KEY));
    scenario.save(createAppend("a"));
    scenario.save(createAppend("b"));
    scenario.save(createPut("unmet").condition(Condition.isAbsent("list")));
    scenario.save(new Put(TABLE, KEY).add("old", 7, toBytes("timestamped")));
    scenario.save(new Delete(TABLE, KEY).add("count"));
    scenario.save(new Delete(TABLE, KEY));

    List<Change> changes = reader.catchUp().changes;
    assertThat(changes)
        .map(ChangeStreamScenarioTest::describeCells)
        .containsExactly(
            "count VALUE 0000000000000002",
            "count VALUE 0000000000000005",
            "list VALUE 61",
            "list SUFFIX 62",
            "old TIMESTAMPED_VALUE 74696d657374616d706564",
            "count DELETION ",
            "");
    assertThat(changes)
        .map(Change::deletesRow)
        .containsExactly(false, false, false, false, false, false, true);
    assertThat(changes.get(4).getCells().get(0).timestampMillis()).isEqualTo(7);

    scenario.crashOwner();
    assertThat(
            describeChanges(new ScenarioReader(scenario, StartPosition.EARLIEST).catchUp().changes))
        .as("the value")
        .isEqualTo(describeChanges(changes));
    scenario.flushTable();
    assertThat(
            describeChanges(new ScenarioReader(scenario, StartPosition.EARLIEST).catchUp().changes))
        .isEqualTo(describeChanges(changes));
    assertThat(reader.catchUp().changes).as("the value").hasSize(7);
  }

  private static List<String> describeChanges(List<Change> changes) {
    return changes.stream()
        .map(change -> change + " " + change.getTimestampMillis() + " " + describeCells(change))
        .toList();
  }

  private static String describeCells(Change change) {
    return String.join(
        ",",
        change.getCells().stream()
            .map(
                cell ->
                    new String(cell.column(), UTF_8)
                        + " "
                        + cell.type()
                        + " "
                        + HexFormat.of().formatHex(cell.value()))
            .toList());
  }

  @Test
  void latestCursorSeparatesTheWritesAroundIt() {
    scenario.save(createPut("before"));
    ScenarioReader latest = new ScenarioReader(scenario, StartPosition.LATEST);
    scenario.save(createPut("after"));

    assertThat(latest.catchUp().listValues()).containsExactly("after");
    assertThat(reader.catchUp().listValues()).containsExactly("before", "after");
  }

  /** As in HBASE-14004, a reader polls while the write reaches no follower. */
  @Test
  void writeThatARecoveryDiscardsIsNotDelivered() {
    scenario.save(createPut("saved"));
    reader.catchUp();
    Node owner = scenario.getOwner();
    scenario.cluster.getServers().stream()
        .filter(server -> server != owner)
        .forEach(server -> scenario.network.block(owner.getMachine(), server.getMachine()));
    CompletableFuture<WriteResult> put = scenario.client.write(createPut("discarded"));
    simulation.runFor(Duration.ofMillis(50));
    reader.pollOnce(Duration.ofMillis(300));
    assertThat(put).isNotDone();
    scenario.clientMachine.cutPower();
    owner.getMachine().cutPower();
    scenario.network.resetConnections(owner.getMachine());
    scenario.awaitOwnerOtherThan(owner);

    assertThat(scenario.readText("value")).isEqualTo("saved");
    assertThat(reader.catchUp().listValues()).as("the value").containsExactly("saved");
  }

  /** As in HBASE-29463, the last record before the crash yields no change. */
  @Test
  void pendingDuplicateIsNotDeliveredAndDelaysNoWatermark() {
    scenario.blockReplies();
    CompletableFuture<WriteResult> put = scenario.client.write(createPut("once"));
    simulation.runFor(Duration.ofMillis(50));
    long pendingCount = scenario.getCount("server.write.pending");
    killOwnerAndDelayOpens();
    scenario.dropRepliesAndHeal();
    simulation.await(put);
    assertThat(scenario.getCount("server.write.pending")).isEqualTo(pendingCount + 1);
    long savedMillis = scenario.observerProcess.getWallClockMillis();
    scenario.cluster.getStore().setExtraLatency(Duration.ZERO);
    scenario.crashOwner();

    assertThat(reader.catchUp().listValues()).as("the value").containsExactly("once");
    assertThat(reader.lastBatch.watermarkMillis()).isGreaterThan(savedMillis);
  }

  @Test
  void pendingPutIsDeliveredToAReaderThatPollsDuringTheOpen() {
    scenario.save(createPut("replayed"));
    long pendingCount = scenario.getCount("server.write.pending");
    killOwnerAndDelayOpens();
    scenario.save(createPut("pending"));
    assertThat(scenario.getCount("server.write.pending")).isEqualTo(pendingCount + 1);
    AsyncStreams.Reader open = reader.openReader();
    while (!scenario.cluster.getMetadata().isOpen(scenario.getRange())) {
      reader.pollOnce(open, Duration.ofMillis(100));
    }
    scenario.cluster.getStore().setExtraLatency(Duration.ZERO);

    assertThat(reader.catchUp().listValues())
        .as("the value")
        .containsExactly("replayed", "pending");
  }

  /** Each commit of the metadata then takes a second, including that of the open. */
  private void killOwnerAndDelayOpens() {
    Node owner = scenario.getOwner();
    owner.kill();
    simulation.runUntil(() -> scenario.getOwner() != owner);
    scenario.cluster.getStore().setExtraLatency(Duration.ofSeconds(1));
  }

  /** Each owner has counted more changes within the current tick than the next one. */
  @Test
  void writeOfTheNextOwnerFollowsEveryPositionThatAReaderHasPassed() {
    List<String> expected = new ArrayList<>();
    for (int move = 0; move < 4; move++) {
      for (int index = 0; index < 5 - move; index++) {
        expected.add(move + "." + index);
        scenario.save(createPut(move + "." + index));
      }
      reader.pollOnce(Duration.ofMillis(20));
      simulation.await(scenario.startMove(scenario.findOtherServer()));
    }

    assertThat(reader.catchUp().listValues()).as("the value").isEqualTo(expected);
  }

  @Test
  void evictedOwnerThatOnlyTheReaderReachesGivesNoWatermark() {
    long watermarkMillis = reader.catchUp().lastBatch.watermarkMillis();
    scenario.network.partition(List.of(scenario.getOwner().getMachine(), reader.machine));
    scenario.save(createPut("saved elsewhere"));

    FetchedBatch batch = reader.pollOnce(Duration.ofSeconds(5));
    assertThat(batch.watermarkMillis()).as("the value").isZero();
    assertThat(batch.delayReason()).isNotNull();
    scenario.network.heal();
    assertThat(reader.catchUp().listValues()).containsExactly("saved elsewhere");
    assertThat(reader.lastBatch.watermarkMillis()).isGreaterThan(watermarkMillis);
  }

  /** The former owner keeps its log, and so receives ticks above the new owner's positions. */
  @Test
  void formerOwnerThatMissesItsReleaseServesNoLaterPosition() {
    reader.catchUp();
    Node owner = scenario.getOwner();
    scenario.network.setFrameFilter(
        (source, target, content) ->
            target == owner.getMachine()
                    && scenario
                        .cluster
                        .getCoordinators()
                        .contains(scenario.cluster.findNode(source.getHost()))
                    && scenario.getOwner() != owner
                    && !isHeartbeatResponse(content)
                ? Verdict.HOLD
                : Verdict.DELIVER);
    var unused = scenario.startMove(scenario.findOtherServer());
    scenario.awaitOwnerOtherThan(owner);
    ClientCore writer =
        SimulatedCluster.createClient(
            simulation.addMachine("writer").startProcess(),
            List.of(scenario.getOwner()),
            ClientConfig.builder().linger(Duration.ZERO),
            ClientTuning.defaults());
    simulation.await(writer.write(createPut("at the new owner")));
    simulation.runFor(Duration.ofMillis(1_500));
    reader.pollOnce(Duration.ofMillis(100));
    scenario.network.setFrameFilter(null);
    simulation.getMachines().forEach(scenario.network::releaseHeldFrames);

    assertThat(reader.catchUp().listValues()).as("the value").containsExactly("at the new owner");
  }

  private static boolean isHeartbeatResponse(ByteBuffer frame) {
    try {
      return frame.remaining() > Scenario.FRAME_HEADER_BYTES
          && HeartbeatResponse.parseFrom(
                  frame.duplicate().position(frame.position() + Scenario.FRAME_HEADER_BYTES))
              .hasTime();
    } catch (InvalidProtocolBufferException e) {
      return false;
    }
  }

  /** As in cockroachdb/cockroach#91116. */
  @Test
  void cursorOnePositionBeforeAWriteResumesAcrossASplit() {
    scenario.save(createPut("first"));
    scenario.save(createPut("second"));
    long position = reader.catchUp().changes.get(1).getPosition();
    simulation.await(scenario.startSplit());
    reader.changes.clear();
    reader.cursor =
        reader.cursor.toBuilder()
            .clearSpans()
            .addSpans(
                ChangeSpan.newBuilder()
                    .setPosition(position - 1)
                    .setTermId(reader.cursor.getSpans(0).getTermId()))
            .build();

    assertThat(reader.catchUp().listValues()).containsExactly("second");
  }

  /** As in yugabyte/yugabyte-db#12164. Each half has the parent's files, and filters them. */
  @Test
  void changesOfAParentStayReadableAfterTwoSplits() {
    List<String> keys = List.of("a", "n", "z");
    for (String splitKey : List.of("m", "x")) {
      keys.forEach(
          key -> scenario.save(new Put(TABLE, toBytes(key)).add("value", toBytes(key + splitKey))));
      simulation.await(scenario.getAdmin().splitRange(TABLE, toBytes(splitKey)));
    }
    scenario.flushTable();

    assertThat(reader.catchUp().listValues())
        .containsExactlyInAnyOrder("am", "ax", "nm", "nx", "zm", "zx")
        .containsSubsequence("am", "ax")
        .containsSubsequence("nm", "nx")
        .containsSubsequence("zm", "zx");
  }

  /** As in cockroachdb/cockroach#77696. No watermark precedes the last change. */
  @Test
  void readerThatIsDisconnectedAfterEachPageCatchesUp() {
    for (int index = 0; index < 200; index++) {
      scenario.save(createPut("v" + index).add("padding", new byte[10_000]));
    }
    int pageCount = 0;
    for (; reader.pollOnce(Duration.ofSeconds(5)).watermarkMillis() == 0; pageCount++) {
      scenario.network.resetConnections(reader.machine);
      assertThat(pageCount).isLessThan(200);
    }

    assertThat(reader.listValues())
        .as("the value")
        .isEqualTo(IntStream.range(0, 200).mapToObj(index -> "v" + index).toList());
    assertThat(pageCount).isGreaterThan(2);
  }

  /** As in pingcap/tiflow#667. */
  @Test
  void unequalCursorsSurviveAMergeAndASplit() {
    List<ChangeCursorRecord> parts = prepareMerge();
    reader.cursor = parts.get(0);
    ChangeCursorRecord lower = reader.catchUp().cursor;
    simulation.runFor(Duration.ofSeconds(3));
    reader.cursor = parts.get(1);
    reader.cursor = Cursors.mergeCursors(List.of(reader.catchUp().cursor, lower));
    assertThat(reader.cursor.getSpansCount()).isEqualTo(2);
    reader.changes.clear();
    awaitMerge();
    scenario.save(createLowerPut("merged"));
    scenario.save(createPut("merged"));
    simulation.await(scenario.startSplit());

    assertThat(reader.catchUp().listValues()).containsExactly("merged", "merged");
  }

  @Test
  void cursorBehindEitherFloorOfAMergedRangeExpires() {
    List<ChangeCursorRecord> parts = prepareMerge();
    reader.cursor = parts.get(1);
    reader.catchUp();
    scenario.save(createPut("dropped"));
    awaitMerge();

    assertThat(reader.awaitFailure().getCode()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
  }

  /** Returns the cursors of two ranges that will merge, once their changes have expired. */
  private List<ChangeCursorRecord> prepareMerge() {
    startStream(
        new Scenario(
            seed,
            Collections.nCopies(5, ""),
            server ->
                server
                    .splitRowsPerSecond(8)
                    .storage(StorageConfig.builder(1 << 20).idleMillis(10_000).build())
                    .mergeIdleMillis(10_000),
            /* isBalancing= */ true),
        Duration.ofSeconds(20));
    scenario.splitByLoad(createLowerPut("lower"));
    return reader.catchUp().splitCursor(2);
  }

  private void awaitMerge() {
    simulation.runUntil(
        () -> scenario.cluster.getMetadata().getRanges().size() == 1, Duration.ofMinutes(3));
  }

  private static Put createLowerPut(String value) {
    return new Put(TABLE, LOWER_KEY).add("value", toBytes(value));
  }

  @Test
  void cursorOfIdleRangesIsOneSpan() {
    for (String key : List.of("b", "d", "f", "h")) {
      simulation.await(scenario.getAdmin().splitRange(TABLE, toBytes(key)));
      scenario.save(new Put(TABLE, toBytes(key)).add("value", toBytes(key)));
      simulation.await(
          scenario
              .getAdmin()
              .moveRange(
                  TABLE,
                  toBytes(key),
                  SimulatedCluster.getClientAddress(scenario.findOtherServer())));
    }
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(reader.catchUp().cursor.getSpansCount()).isEqualTo(1);
    assertThat(reader.splitCursor(3)).hasSize(3);
    assertThat(reader.splitCursor(9)).hasSize(5);
  }

  /** A row of several pages has one snapshot, although it changes and moves during its copy. */
  @Test
  void copyOfALargeRowIsFollowedByExactlyItsLaterAppends() {
    Put put = new Put(TABLE, KEY);
    IntStream.range(0, 30).forEach(index -> put.add("wide" + index, new byte[50_000]));
    scenario.save(put);
    ScenarioReader copier = new ScenarioReader(scenario, StartPosition.FULL_COPY);
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      String suffix = index + ",";
      simulation.schedule(
          Duration.ofMillis(index), () -> calls.add(scenario.client.write(createAppend(suffix))));
    }
    simulation.schedule(
        Duration.ofMillis(seed), () -> calls.add(scenario.startMove(scenario.findOtherServer())));
    copier.catchUp();
    simulation.runFor(Duration.ofMillis(200));
    calls.forEach(simulation::await);

    assertThat(copier.catchUp().foldRows().values()).containsExactly(scenario.readRow());
    assertThat(copier.changes.get(0).getType()).isEqualTo(Change.Type.STATE);
  }
}
