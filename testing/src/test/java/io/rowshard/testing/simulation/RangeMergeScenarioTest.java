package io.rowshard.testing.simulation;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowPage;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.simulator.Simulation;
import io.rowshard.storage.StorageConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Load splits a table between {@link #LOWER_KEY} and {@link Scenario#KEY}, and then ends. */
@ForEachSeed
class RangeMergeScenarioTest {
  private static final byte[] LOWER_KEY = toBytes("lower");
  private static final byte[] UNBOUNDED = new byte[0];
  private static final int SPLIT_BYTES = 64 << 10;
  private static final Duration IDLE_PERIOD = Duration.ofSeconds(50);
  private static final Duration SHORT_TIME_TO_LIVE = Duration.ofSeconds(3);

  /** Covers the expiry of sessions, the idle period, trimming and a move. */
  private static final Duration MERGE_TIMEOUT = IDLE_PERIOD.plusSeconds(70);

  private final Scenario scenario;
  private final Simulation simulation;

  RangeMergeScenarioTest(long seed) {
    scenario =
        new Scenario(
            seed,
            Collections.nCopies(5, ""),
            server ->
                server
                    .splitRowsPerSecond(8)
                    .splitBytes(SPLIT_BYTES)
                    .storage(StorageConfig.builder(1 << 20).idleMillis(60_000).build())
                    .mergeIdleMillis(IDLE_PERIOD.toMillis()),
            /* isBalancing= */ true);
    simulation = scenario.simulation;
  }

  /** Under a time to live the upper range keeps its inherited run, which has the deleted row. */
  @Test
  void deletedRowDoesNotReturn() {
    setTimeToLive(Duration.ofDays(1));
    splitByLoad();
    scenario.save(new Delete(TABLE, LOWER_KEY));

    awaitRangeCount(1);

    RowPage page = simulation.await(scenario.client.scanPage(TABLE, UNBOUNDED, UNBOUNDED, 10));
    assertThat(page.rows()).as("the value").map(Row::getKey).containsExactly(KEY);
  }

  /** The time to live makes both ranges idle while the earlier put is still being retried. */
  @Test
  void markOfOneRangeHidesNoPutOfTheOther() {
    splitByLoad();
    simulation.runFor(Duration.ofSeconds(10)); // The balancer separates the ranges.
    scenario.save(createLowerPut());
    scenario.save(createPut("locates the new owner"));
    setTimeToLive(SHORT_TIME_TO_LIVE);
    List<Node> servers = scenario.cluster.getServers();
    servers.stream().filter(server -> server != scenario.getOwner()).forEach(this::blockRequests);
    CompletableFuture<WriteResult> earlierPut = scenario.client.write(createLowerPut());
    scenario.save(createPut("later"));
    blockRequests(scenario.getOwner());
    simulation.runFor(Duration.ofSeconds(24));

    scenario.dropRepliesAndHeal();
    simulation.await(earlierPut);

    assertThat(simulation.await(scenario.client.get(TABLE, LOWER_KEY))).as("the value").isPresent();
  }

  @Test
  void unflushedIdempotencyKeyOutlivesTheMerge() {
    splitByLoad();
    simulation.runFor(Duration.ofSeconds(10)); // The balancer separates the ranges.
    setTimeToLive(SHORT_TIME_TO_LIVE);
    Increment increment = new Increment(TABLE, LOWER_KEY).add("count", 1).idempotencyKey(KEY);
    scenario.save(increment);
    awaitRangeCount(1);

    assertThat(scenario.save(increment).isDuplicate()).as("the value").isTrue();
  }

  @Test
  void writesQueuedForBothRangesApplyOnceAndInOrder() {
    splitByLoad();
    simulation.runFor(IDLE_PERIOD);
    simulation.await(scenario.client.get(TABLE, LOWER_KEY)); // The client caches both routes.
    scenario.awaitMergeStart();

    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      writes.add(scenario.client.write(new Increment(TABLE, LOWER_KEY).add("count", 1)));
      writes.add(scenario.client.write(createIncrement(1)));
    }

    for (int index = 0; index < writes.size(); index++) {
      assertThat(simulation.await(writes.get(index)).getLong("count"))
          .as("the value")
          .isEqualTo(1 + index / 2);
    }
    assertThat(getRangeCount()).isEqualTo(1);
  }

  /** The clocks go back too, so that only the lower range's floor shows that the put is too old. */
  @Test
  void requestOlderThanEitherFloorIsRefused() {
    splitByLoad();
    simulation.runFor(Duration.ofSeconds(10));
    List<byte[]> requests = scenario.interceptRequests();
    CompletableFuture<WriteResult> put = scenario.client.write(createLowerPut());
    simulation.runUntil(() -> !requests.isEmpty());
    scenario.network.setFrameFilter(null);
    simulation.await(put);
    awaitRangeCount(1);
    scenario.crashOwner();
    scenario
        .cluster
        .getNodes()
        .forEach(node -> node.getMachine().jumpWallClock(Duration.ofMinutes(-5)));
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(simulation.await(scenario.deliverRequest(requests.get(0))))
        .as("the value")
        .containsExactly(WriteOutcome.DENIED);
  }

  @Test
  void retainedOutcomeDefersTheMergeUntilItIsResolved() {
    splitByLoad();
    scenario.save(createLowerPut());
    scenario.blockReplies();
    WriteException failure =
        scenario.awaitFailure(
            scenario.client.write(new Increment(TABLE, LOWER_KEY).add("count", 1)));
    scenario.dropRepliesAndHeal();
    simulation.runFor(MERGE_TIMEOUT);

    assertThat(simulation.await(scenario.client.resolve(failure)))
        .as("the value")
        .isEqualTo(WriteStatus.SAVED);
    assertThat(getRangeCount()).isEqualTo(2);
  }

  /** A manifest has no key bounds for a run, so every read of a merged range would need it. */
  @Test
  void lostRunDoesNotMakeTheNeighborUnreadable() {
    splitByLoad();
    loseLowerRun();

    simulation.runFor(MERGE_TIMEOUT);
    scenario.crashOwner(); // Its cache may have the run.

    assertThat(scenario.readText("value")).as("the value").isEqualTo("upper");
    simulation.await(
        scenario.getAdmin().acceptDataLoss(simulation.await(scenario.getAdmin().findDataLoss())));
    // The merge waits until the retention has passed the bound of the loss.
    simulation.await(
        scenario
            .getAdmin()
            .alterTable(TABLE, TableOptions.DEFAULT.withIdempotencyKeyRetention(IDLE_PERIOD)));
    awaitRangeCount(1);
  }

  /** The pair cannot merge, so a move would only interrupt the requests to one of them. */
  @Test
  void rangeWithALostRunAndItsNeighborAreNotMovedTogether() {
    splitByLoad();
    simulation.runFor(Duration.ofSeconds(10)); // The balancer separates the ranges.
    loseLowerRun();
    List<Integer> logIds = listOwnerLogIds();
    assertThat(logIds).hasSize(2).doesNotHaveDuplicates();

    simulation.runFor(MERGE_TIMEOUT);

    assertThat(listOwnerLogIds()).isEqualTo(logIds);
  }

  @Test
  void acceptedLossRefusesNoEventOfTheNeighbor() {
    splitByLoad();
    long eventMillis = scenario.observerProcess.getWallClockMillis();
    loseLowerRun();
    simulation.await(
        scenario.getAdmin().acceptDataLoss(simulation.await(scenario.getAdmin().findDataLoss())));

    simulation.runFor(MERGE_TIMEOUT);

    Increment increment = createIncrement(1).idempotencyKey(toBytes("event"), eventMillis);
    assertThat(scenario.save(increment).getLong("count")).isOne();
  }

  @Test
  void boundsThatAUserChoseStay() {
    splitByLoad();
    simulation.await(scenario.getAdmin().splitRange(TABLE, toBytes("a")));
    simulation.await(scenario.getAdmin().splitRange(TABLE, toBytes("z")));
    simulation.await(scenario.getAdmin().createTable("presplit", List.of(KEY)));

    simulation.runFor(MERGE_TIMEOUT.plusMinutes(1));

    assertThat(scenario.cluster.getMetadata().getRanges())
        .as("the value")
        .map(range -> range.getStartKey().toStringUtf8())
        .containsExactlyInAnyOrder("", "a", "z", "", "row");
  }

  /** The larger range does not move again, so its owner keeps the earlier record. */
  @Test
  void automaticBoundThatAUserChoosesTooStays() {
    splitByLoad();
    scenario.save(new Put(TABLE, KEY).add("padding", createRandomBytes(SPLIT_BYTES / 32)));
    scenario.flushTable();
    simulation.runFor(Duration.ofSeconds(10)); // The balancer separates the ranges.
    simulation.await(scenario.getAdmin().splitRange(TABLE, KEY));

    simulation.runFor(MERGE_TIMEOUT.multipliedBy(2));

    assertThat(getRangeCount()).as("the value").isEqualTo(2);
    assertThat(scenario.getCount("server.range.merges")).isEqualTo(1);
    assertThat(scenario.readText("value")).isEqualTo("upper");
  }

  @Test
  void rangeWithOccasionalWritesStays() {
    splitByLoad();

    repeatDuringMergeTimeout(Duration.ofMinutes(1), () -> scenario.save(createLowerPut()));

    assertThat(getRangeCount()).isEqualTo(2);
  }

  @Test
  void rangeWithManyReadsStays() {
    splitByLoad();

    repeatDuringMergeTimeout(Duration.ofMillis(500), scenario::readRow);

    assertThat(getRangeCount()).isEqualTo(2);
  }

  @Test
  void noRangeClosesWhileTheCoordinatorsAreDown() {
    splitByLoad();
    setTimeToLive(SHORT_TIME_TO_LIVE);
    simulation.runFor(Duration.ofSeconds(25)); // Only their sessions now keep the ranges apart.
    scenario.cluster.getCoordinators().forEach(Node::kill);
    simulation.runFor(Duration.ofMinutes(1));

    scenario.save(createPut("without a coordinator"));

    assertThat(scenario.getCount("server.range.merges")).isZero();
  }

  @Test
  void largeRangeStays() {
    splitByLoad();
    scenario.save(new Put(TABLE, KEY).add("value", createRandomBytes(SPLIT_BYTES / 4)));

    simulation.runFor(MERGE_TIMEOUT);

    assertThat(getRangeCount()).isEqualTo(2);
  }

  @Test
  void ascendingKeysUnderATimeToLiveLeaveNoEmptyRangesBehind() {
    setTimeToLive(Duration.ofSeconds(20));
    int maxRangeCount = 0;
    for (long key = 0; scenario.getCount("coordinator.splits") < 30; ) {
      for (long endKey = key + 8; key < endKey; key++) {
        scenario.save(
            new Put(TABLE, Longs.toByteArray(key))
                .add("value", createRandomBytes(SPLIT_BYTES / 16)));
      }
      scenario.flushTable();
      simulation.runFor(Duration.ofSeconds(3));
      maxRangeCount = Math.max(maxRangeCount, getRangeCount());
    }

    assertThat(maxRangeCount).isLessThan(20);
    awaitRangeCount(1);
  }

  private void splitByLoad() {
    scenario.splitByLoad(createLowerPut());
  }

  private void loseLowerRun() {
    scenario.save(createLowerPut());
    scenario.flushTable();
    Set<Long> lostFileIds = new HashSet<>(listRunFileIds(getLowerRange()));
    lostFileIds.removeAll(listRunFileIds(scenario.getRange()));
    scenario.save(createLowerPut());
    scenario.save(createPut("upper"));
    scenario.flushTable();
    assertThat(lostFileIds).hasSize(1).isSubsetOf(listRunFileIds(getLowerRange()));
    List<Node> servers = scenario.cluster.getServers();
    servers.forEach(server -> ReplicaFiles.deleteReplicas(server.getMachine(), lostFileIds));
  }

  private void blockRequests(Node server) {
    scenario.network.block(scenario.clientMachine, server.getMachine());
  }

  private static Put createLowerPut() {
    return new Put(TABLE, LOWER_KEY).add("value", toBytes("lower"));
  }

  private byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    simulation.getRandom().nextBytes(bytes);
    return bytes;
  }

  private void setTimeToLive(Duration timeToLive) {
    simulation.await(
        scenario.getAdmin().alterTable(TABLE, TableOptions.DEFAULT.withTimeToLive(timeToLive)));
  }

  private RangeRecord getLowerRange() {
    return scenario.cluster.getMetadata().getRanges().stream()
        .filter(range -> range.getStartKey().isEmpty())
        .collect(onlyElement());
  }

  private static List<Long> listRunFileIds(RangeRecord range) {
    return Lists.transform(Manifests.listRunFiles(range.getManifest()), FileInfo::getFileId);
  }

  private List<Integer> listOwnerLogIds() {
    return List.of(getLowerRange().getOwnerLogId(), scenario.getRange().getOwnerLogId());
  }

  private int getRangeCount() {
    return scenario.cluster.getMetadata().getRanges().size();
  }

  private void awaitRangeCount(int expectedCount) {
    scenario.cluster.waitUntilAbsent(
        () -> getRangeCount() == expectedCount ? null : getRangeCount() + " ranges remain",
        MERGE_TIMEOUT);
  }

  private void repeatDuringMergeTimeout(Duration interval, Runnable request) {
    for (long remaining = 2 + MERGE_TIMEOUT.dividedBy(interval); remaining > 0; remaining--) {
      request.run();
      simulation.runFor(interval);
    }
  }
}
