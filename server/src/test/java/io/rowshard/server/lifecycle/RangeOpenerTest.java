package io.rowshard.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.ReplicaId;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.segment.FencedLog;
import io.rowshard.segment.FencedLog.Records;
import io.rowshard.segment.LogRecords;
import io.rowshard.server.FakeStore;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.range.Range;
import io.rowshard.server.range.ReplayPriority;
import io.rowshard.server.session.RangeSessions;
import io.rowshard.server.session.SessionId;
import io.rowshard.server.session.SessionMemory;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import io.rowshard.storage.RangeStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RangeOpenerTest {
  private static final int LIMIT_BYTES = 1_000;
  private static final int REDO_BYTES = 400;
  private static final int BLOCKED_LOG_ID = 8;
  private static final int PART_COUNT = 3;
  private static final int RECORD_BYTES = createRecord(1).readableBytes();

  private record LogRead(
      List<Long> rangeIds, LongPredicate reserver, CompletableFuture<List<Records>> result) {
    void complete() {
      int rangeCount = rangeIds.size();
      while (!reserver.test((long) rangeCount * RECORD_BYTES) && rangeCount > 1) {
        rangeCount--;
      }
      result.complete(
          rangeIds.stream().limit(rangeCount).map(RangeOpenerTest::createTail).toList());
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess loop = simulation.addMachine("server").startProcess();
  private final MemoryPool memory = new MemoryPool(LIMIT_BYTES);
  private final Deque<LogRead> reads = new ArrayDeque<>();
  private final FakeStore store = new FakeStore();
  private final List<Range> recoveredRanges = new ArrayList<>();
  private final MemoryPool sessionPool = new MemoryPool(1 << 20);
  private final ServerMetrics metrics = new ServerMetrics(new SimpleMeterRegistry());
  private CompletableFuture<RangeStore> storeOpen = CompletableFuture.completedFuture(store);
  private final List<Range> openedRanges = new ArrayList<>();
  private final Deque<CompletableFuture<RangeStore>> queuedOpens = new ArrayDeque<>();
  private final Map<Range, FakeStore> storesByRange = new HashMap<>();
  private boolean queuesOpens;
  private boolean isRunDamaged;
  private CompletableFuture<Long> fence = CompletableFuture.completedFuture(1L);
  private CompletableFuture<Void> fenceCommit = CompletableFuture.completedFuture(null);
  private int fenceCount;
  private int logOpenCount;
  private final List<Long> prefixLsns = new ArrayList<>();
  private int failingPrefixNumber;
  private boolean isClusterFull;
  private boolean hasMemtableMemory = true;
  private boolean hasPendingRecords;
  private long maxEndLsn = 1;
  private boolean isFinalized;
  private final MemoryPool logMemory = new MemoryPool(1 << 20);
  private final Deque<Runnable> tailCommits = new ArrayDeque<>();
  private final RangeOpener opener =
      new RangeOpener(
          loop,
          ClusterVersion.LATEST,
          () -> new RangeSessions.Now(1_000, 1_000),
          this::fenceLog,
          new ReplayQueue(loop, memory, this::openLog),
          new SessionMemory(loop, sessionPool, metrics.outcomeEvictions),
          new UnflushedReplayPolicy(
              feature -> isFinalized,
              logMemory,
              () -> isClusterFull,
              () -> hasMemtableMemory,
              range -> hasPendingRecords,
              logId -> maxEndLsn),
          (range, log, tail, replayedBytes, onCommitted) -> tailCommits.add(onCommitted),
          new StorePrefetcher(loop, sessionPool, this::openStore),
          recoveredRanges::add,
          metrics);

  private CompletableFuture<RangeOpener.Fence> fenceLog(LogInfo unused) {
    fenceCount++;
    return fence.thenApply(lsn -> new RangeOpener.Fence(lsn, fenceCommit));
  }

  private CompletableFuture<RangeStore> openStore(Range range) {
    openedRanges.add(range);
    if (storesByRange.containsKey(range)) {
      return CompletableFuture.completedFuture(storesByRange.get(range));
    }
    if (queuesOpens) {
      queuedOpens.add(new CompletableFuture<>());
      return queuedOpens.getLast();
    }
    return isRunDamaged
        ? CompletableFuture.failedFuture(new IOException("damaged run"))
        : storeOpen;
  }

  private CompletableFuture<FencedLog> openLog(LogInfo log, long flushedLsn) {
    logOpenCount++;
    return log.getLogId() == BLOCKED_LOG_ID
        ? new CompletableFuture<>()
        : CompletableFuture.completedFuture(new FakeFencedLog(flushedLsn));
  }

  /** A read of a prefix returns one record, and ends at group {@link #PART_COUNT}. */
  private final class FakeFencedLog implements FencedLog {
    private final long flushedLsn;

    FakeFencedLog(long flushedLsn) {
      this.flushedLsn = flushedLsn;
    }

    @Override
    public CompletableFuture<List<Records>> readRecords(
        List<ReplayFilter> filters, LongPredicate reserver) {
      assertThat(filters).allMatch(filter -> filter.flushedLsn() >= flushedLsn);
      return RangeOpenerTest.this.readRecords(filters, reserver);
    }

    @Override
    public CompletableFuture<Prefix> readPrefix(ReplayFilter filter, LongPredicate reserver) {
      long lsn = filter.flushedLsn() + 1;
      prefixLsns.add(lsn);
      if (prefixLsns.size() == failingPrefixNumber) {
        return CompletableFuture.failedFuture(new IOException("no replica can be read"));
      }
      return CompletableFuture.completedFuture(
          new Prefix(
              List.of(createRecord(filter.rangeId(), lsn)),
              lsn < PART_COUNT ? OptionalLong.of(lsn) : OptionalLong.empty()));
    }
  }

  private CompletableFuture<List<Records>> readRecords(
      List<FencedLog.ReplayFilter> filters, LongPredicate reserver) {
    reads.add(
        new LogRead(
            filters.stream().map(FencedLog.ReplayFilter::rangeId).toList(),
            reserver,
            new CompletableFuture<>()));
    return reads.getLast().result;
  }

  private static Range createRange(long rangeId) {
    return new Range(
        RangeRecord.newBuilder().setRangeId(rangeId).setDataLogId(9).build(), new ClusterMap());
  }

  private static Records createTail(long rangeId) {
    return new Records(List.of(), List.of(createRecord(rangeId)));
  }

  private static ByteBuf createRecord(long rangeId) {
    return createRecord(rangeId, 1);
  }

  private static ByteBuf createRecord(long rangeId, long sessionNumber) {
    ByteBuf record = Unpooled.buffer();
    int offset = LogRecords.begin(record, rangeId, 0);
    new SessionId(1, sessionNumber).write(record);
    record.writeLong(7).writeLong(30_000).writeLong(0).writeInt(REDO_BYTES).writeZero(REDO_BYTES);
    LogRecords.end(record, offset);
    return record;
  }

  /** Starts recoveries of which two fit in memory. */
  private List<Range> recoverRanges(int rangeCount) {
    List<Range> ranges =
        LongStream.rangeClosed(1, rangeCount).mapToObj(RangeOpenerTest::createRange).toList();
    opener.recover(
        ranges,
        List.of(LogInfo.newBuilder().setLogId(9).build()),
        (long) RECORD_BYTES * rangeCount);
    runTasks();
    return ranges;
  }

  @Test
  void copyOfTheTailReplacesTheFlushAndHoldsNoReplayMemory() {
    isFinalized = true;
    store.replay.complete(null);
    List<Range> ranges = recoverRanges(1);

    completeRead();
    assertThat(memory.getUsedBytes()).isZero();
    assertThat(recoveredRanges).isEmpty();

    tailCommits.remove().run();
    assertThat(recoveredRanges).isEqualTo(ranges);
    assertThat(store.flushCount).isZero();
  }

  @Test
  void tailIsNotCopiedWithoutLogMemory() {
    store.replay.complete(null);
    isFinalized = true;
    logMemory.charge(logMemory.getLimitBytes() - RECORD_BYTES);
    recoverRanges(1);

    completeRead();

    assertThat(tailCommits).isEmpty();
    assertThat(store.flushCount).isOne();
  }

  /** The operator withdraws the acceptance after a read that may have skipped groups. */
  @Test
  void tailIsNotCopiedAfterAReadWithAnAcceptedLoss() {
    store.replay.complete(null);
    isFinalized = true;
    Range range = createRange(1);
    LogInfo log = LogInfo.newBuilder().setLogId(9).build();
    opener.recover(List.of(range), List.of(log.toBuilder().addAcceptedSegmentIds(1).build()), 1);
    runTasks();
    opener.updateLogs(range, List.of(log));

    completeRead();

    assertThat(tailCommits).isEmpty();
    assertThat(store.flushCount).isOne();
  }

  @Test
  void readOverlapsTheCommitOfTheFenceButPendingRecordsAwaitIt() {
    fenceCommit = new CompletableFuture<>();

    Range range = recoverRanges(1).get(0);
    assertThat(reads).hasSize(1);
    assertThat(range.isFenced()).isFalse();

    fenceCommit.complete(null);
    runTasks();
    assertThat(range.isFenced()).isTrue();
  }

  @Test
  void storeOpensOnceAndDuringTheReadIfSessionMemoryIsSpare() {
    store.replay.complete(null);
    store.flush.complete(null);
    Range small = recoverRangeWithCheckpoint(1, sessionPool.getLimitBytes() / 4);
    Range excess = recoverRangeWithCheckpoint(2, 1);
    assertThat(openedRanges).containsExactly(small);

    completeRead();
    completeRead();

    assertThat(openedRanges).containsExactly(small, excess);
    assertThat(recoveredRanges).containsExactly(small, excess);
  }

  @Test
  void loanToTheReplayPoolLeavesTheMemoryForOpensDuringTheRead() {
    sessionPool.setLentBytes(sessionPool.getCapacityBytes() * 2 / 5);

    Range small = recoverRangeWithCheckpoint(1, sessionPool.getCapacityBytes() / 4);
    recoverRangeWithCheckpoint(2, 1);

    assertThat(openedRanges).containsExactly(small);
  }

  @Test
  void failedReadClosesThePrefetchedStore() {
    recoverRangeWithCheckpoint(1, 1_000);
    assertThat(sessionPool.getUsedBytes()).isEqualTo(1_000);

    reads.remove().result.completeExceptionally(new IOException("no replica can be read"));
    runTasks();

    assertThat(store.isClosed).isTrue();
    assertThat(sessionPool.getUsedBytes()).isZero();
  }

  private Range recoverRangeWithCheckpoint(long rangeId, long sessionBytes) {
    RangeRecord.Builder record = createRange(rangeId).getRecord().toBuilder();
    record.getManifestBuilder().setSessionBytes(sessionBytes);
    Range range = new Range(record.build(), new ClusterMap());
    opener.recover(List.of(range), List.of(LogInfo.newBuilder().setLogId(9).build()), RECORD_BYTES);
    runTasks();
    return range;
  }

  private void runTasks() {
    simulation.runFor(Duration.ofSeconds(5));
  }

  private void completeRead() {
    reads.remove().complete();
    runTasks();
  }

  private void readAllRecords(List<Range> ranges) {
    opener.recover(ranges, List.of(LogInfo.getDefaultInstance()), ranges.size());
    runTasks();
    reads
        .remove()
        .result
        .complete(ranges.stream().map(range -> createTail(range.getId())).toList());
    runTasks();
  }

  private void completeReplayAndFlush() {
    store.replay.complete(null);
    store.flush.complete(null);
    runTasks();
  }

  private void dropRange(Range range) {
    range.enterState(Range.State.DROPPED);
    opener.remove(range);
  }

  @Test
  void declaredLossReplacesTheRunningFence() {
    CompletableFuture<Long> outdatedFence = new CompletableFuture<>();
    fence = outdatedFence;
    Range range = recoverRanges(1).get(0);
    LogInfo log = LogInfo.newBuilder().setLogId(9).setFencedLsn(1).build();
    opener.updateLogs(range, List.of(log));
    assertThat(fenceCount).isEqualTo(1);

    fence = CompletableFuture.completedFuture(1L);
    ReplicaId lostReplica = ReplicaId.newBuilder().setServerId(2).build();
    opener.updateLogs(range, List.of(log.toBuilder().addLostReplicas(lostReplica).build()));
    runTasks();
    assertThat(reads).hasSize(1);

    outdatedFence.completeExceptionally(new IOException("timeout"));
    runTasks();
    completeRead();
    assertThat(reads).isEmpty();
    assertThat(fenceCount).isEqualTo(2);
    assertThat(openedRanges).containsExactly(range);
  }

  @Test
  void rangesShareAFenceAndReadTheLogOnlyOnceItSucceeds() {
    CompletableFuture<Long> failingFence = new CompletableFuture<>();
    fence = failingFence;
    List<Range> ranges = recoverRanges(2);
    fence = new CompletableFuture<>();
    failingFence.completeExceptionally(new IOException("no replica responds"));
    runTasks();
    assertThat(fenceCount).isEqualTo(2);
    assertThat(reads).isEmpty();
    assertThat(ranges).noneMatch(Range::isFenced);

    fence.complete(1L);
    runTasks();
    assertThat(reads).hasSize(1);
    assertThat(ranges).allMatch(Range::isFenced).noneMatch(Range::isReplayBlocked);
  }

  @Test
  void rangeIsRecoveredOnlyAfterItsRecordsAreFlushed() {
    Range range = recoverRanges(1).get(0);
    completeRead();
    store.replay.complete(null);
    assertThat(recoveredRanges).isEmpty();

    store.flush.complete(null);
    assertThat(recoveredRanges).containsExactly(range);
    assertThat(range.getSessions().getHighestSequence(new SessionId(1, 1))).isEqualTo(7);
    assertThat(memory.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"400000, 2", "2000000, 1", "0, 4"})
  void checkpointsAreReadForAsManyRangesAsFitInSessionMemory(long sessionBytes, int expectedCount) {
    storeOpen = new CompletableFuture<>();
    RangeManifest.Builder manifest =
        Manifests.createManifest(List.of(RunInfo.getDefaultInstance()))
            .setSessionBytes(sessionBytes);
    for (int rangeId = 1; rangeId <= 10; rangeId++) {
      RangeRecord record =
          RangeRecord.newBuilder().setRangeId(rangeId).setManifest(manifest).build();
      opener.open(new Range(record, new ClusterMap()));
    }
    runTasks();
    assertThat(openedRanges).hasSize(expectedCount);

    storeOpen.complete(store);
    runTasks();
    assertThat(recoveredRanges).hasSize(10);
    recoveredRanges.forEach(this::dropRange);
    assertThat(sessionPool.getUsedBytes()).isZero();
  }

  @Test
  void replayWaitsForSessionMemory() {
    sessionPool.charge(sessionPool.getLimitBytes() + 1);
    recoverRanges(1);
    completeRead();
    assertThat(store.replayCount).isZero();
  }

  @Test
  void logIsReadForAsManyRangesAsFitInMemory() {
    List<Range> ranges = recoverRanges(4);
    assertThat(reads).map(LogRead::rangeIds).containsExactly(List.of(1L, 2L, 3L, 4L));
    completeRead();
    assertThat(reads).isEmpty();

    completeReplayAndFlush();
    assertThat(reads).map(LogRead::rangeIds).containsExactly(List.of(3L, 4L));
    completeRead();
    assertThat(recoveredRanges).containsExactlyInAnyOrderElementsOf(ranges);
  }

  @Test
  void recordsAboveTheirEstimateTakeFreeMemoryInsteadOfASecondRead() {
    opener.recover(
        List.of(createRange(1), createRange(2)), List.of(LogInfo.getDefaultInstance()), 2);
    runTasks();
    completeRead();

    assertThat(store.replayCount).isEqualTo(2);
    assertThat(memory.getUsedBytes()).isEqualTo(2L * RECORD_BYTES);
  }

  @Test
  void rangeThatCannotOpenDiscardsItsRecordsAndReadsThemAgainOnceItCan() {
    isRunDamaged = true;
    Range range = recoverRanges(1).get(0);
    completeRead();
    assertThat(range.describeUnavailability()).contains("damaged run");
    assertThat(memory.getUsedBytes()).isZero();
    assertThat(reads).isEmpty();

    isRunDamaged = false;
    completeReplayAndFlush();
    assertThat(recoveredRanges).isEmpty();
    completeRead();
    assertThat(recoveredRanges).containsExactly(range);
  }

  @Test
  void manySmallRangesAreReplayedAFewAtATime() {
    List<Range> ranges =
        LongStream.rangeClosed(1, 500).mapToObj(RangeOpenerTest::createRange).toList();
    readAllRecords(ranges);
    assertThat(store.replayCount).isEqualTo(RangeOpener.MAX_CONCURRENT_REPLAYS);
    completeReplayAndFlush();
    assertThat(recoveredRanges).hasSameSizeAs(ranges);
  }

  @Test
  void logsOfAChainOpenConcurrently() {
    RangeRecord.Builder record = createRange(1).getRecord().toBuilder();
    record.addPendingLogsBuilder();
    opener.recover(
        List.of(new Range(record.build(), new ClusterMap())),
        List.of(
            LogInfo.newBuilder().setLogId(BLOCKED_LOG_ID).build(), LogInfo.getDefaultInstance()),
        RECORD_BYTES);
    runTasks();

    assertThat(logOpenCount).isEqualTo(2);
    assertThat(reads).isEmpty();
  }

  @Test
  void awaitedRangesTakeTheNextTurns() {
    List<Range> ranges =
        LongStream.rangeClosed(1, 100).mapToObj(RangeOpenerTest::createRange).toList();
    ranges.forEach(range -> storesByRange.put(range, new FakeStore()));
    readAllRecords(ranges);
    storesByRange.values().forEach(each -> each.replay.complete(null));
    Predicate<Range> isWaiting = range -> storesByRange.get(range).replayCount == 0;
    List<Range> waitingRanges = ranges.stream().filter(isWaiting).toList();
    assertThat(waitingRanges).hasSize(100 - RangeOpener.MAX_CONCURRENT_REPLAYS);
    waitingRanges.get(50).raiseReplayPriority(ReplayPriority.AWAITED_BY_READ);
    waitingRanges.get(60).raiseReplayPriority(ReplayPriority.AWAITED_BY_WRITE);

    Set<Range> replayOrder = new LinkedHashSet<>();
    for (Range flushing : ranges.stream().filter(isWaiting.negate()).limit(3).toList()) {
      dropRange(flushing);
      runTasks();
      waitingRanges.stream().filter(isWaiting.negate()).forEach(replayOrder::add);
    }

    assertThat(replayOrder).hasSize(3).startsWith(waitingRanges.get(60), waitingRanges.get(50));
  }

  @Test
  void rangesWithWaitingWritesAreReadFirstAndThenThoseWithWaitingReads() {
    List<Range> ranges = List.of(createRange(1), createRange(2), createRange(3));
    ranges.get(1).raiseReplayPriority(ReplayPriority.AWAITED_BY_READ);
    ranges.get(2).raiseReplayPriority(ReplayPriority.AWAITED_BY_WRITE);
    ranges.get(2).raiseReplayPriority(ReplayPriority.AWAITED_BY_READ);

    opener.recover(ranges, List.of(LogInfo.getDefaultInstance()), LIMIT_BYTES);
    runTasks();

    assertThat(reads).map(LogRead::rangeIds).containsExactly(List.of(3L, 2L, 1L));
  }

  @Test
  void storesThatDoNotOpenDelayNoRangeWithOtherHolders() {
    storeOpen = new CompletableFuture<>();
    readAllRecords(LongStream.rangeClosed(1, 100).mapToObj(RangeOpenerTest::createRange).toList());
    storeOpen = CompletableFuture.completedFuture(store);
    memory.release(100L * RECORD_BYTES); // As if the pool were larger.

    RunInfo run = RunInfo.newBuilder().setFile(FileInfo.newBuilder().addServerIds(4)).build();
    RangeRecord record =
        createRange(101).getRecord().toBuilder()
            .setManifest(Manifests.createManifest(List.of(run)))
            .build();
    readAllRecords(List.of(new Range(record, new ClusterMap())));

    assertThat(store.replayCount).isEqualTo(1);
  }

  /** Only a few opens run at a time, so all of them would take many timeouts. */
  @Test
  void rangesWithSilentHoldersKeepReplayMemoryForOneTimeout() {
    queuesOpens = true;
    readAllRecords(LongStream.rangeClosed(1, 100).mapToObj(RangeOpenerTest::createRange).toList());
    assertThat(memory.getUsedBytes()).isEqualTo(100L * RECORD_BYTES);

    List.copyOf(queuedOpens)
        .forEach(open -> open.completeExceptionally(new IOException("timeout")));
    runTasks();
    assertThat(memory.getUsedBytes()).isZero();

    queuesOpens = false;
    completeReplayAndFlush();
    queuedOpens.forEach(open -> open.complete(store));
    for (runTasks(); !reads.isEmpty(); ) {
      completeRead();
    }
    assertThat(recoveredRanges).hasSize(100).doesNotHaveDuplicates();
    assertThat(store.replayCount).isEqualTo(100);
  }

  @Test
  void stalledOpensResumeWhenTheirHoldersRespond() {
    storeOpen = new CompletableFuture<>();
    readAllRecords(LongStream.rangeClosed(1, 100).mapToObj(RangeOpenerTest::createRange).toList());

    storeOpen.complete(store);
    completeReplayAndFlush();

    assertThat(recoveredRanges).hasSize(100);
    assertThat(memory.getUsedBytes()).isZero();
  }

  /** The holders complete one open every 100 ms. */
  @Test
  void busyHoldersGetFewOpensAtATime() {
    queuesOpens = true;
    completeReplayAndFlush();
    List<Integer> queueLengths = new ArrayList<>();
    for (int tick = 1; tick <= 200; tick++) {
      loop.schedule(
          Duration.ofMillis(5_000 + 100L * tick).toNanos(),
          () -> {
            queueLengths.add(queuedOpens.size());
            queuedOpens.remove().complete(store);
          });
    }

    readAllRecords(LongStream.rangeClosed(1, 200).mapToObj(RangeOpenerTest::createRange).toList());
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(recoveredRanges).hasSize(200);
    assertThat(Collections.max(queueLengths)).isEqualTo(RangeOpener.MAX_CONCURRENT_OPENS);
  }

  @Test
  void blockedLogHoldsNoMemoryAndDelaysNoOtherRead() {
    LogInfo blockedLog = LogInfo.newBuilder().setLogId(BLOCKED_LOG_ID).build();
    opener.recover(List.of(createRange(5)), List.of(blockedLog), 10 * LIMIT_BYTES);
    runTasks();
    assertThat(memory.getUsedBytes()).isZero();

    recoverRanges(2);
    assertThat(reads).map(LogRead::rangeIds).containsExactly(List.of(1L, 2L));
  }

  /** Recovers a range whose chain has log 9 above {@code flushedLsn}, and then another log. */
  private Range recoverChain(long rangeId, long flushedLsn, int laterLogId) {
    RangeRecord.Builder record = createRange(rangeId).getRecord().toBuilder();
    record.getManifestBuilder().setFlushedLsn(flushedLsn);
    record.addPendingLogsBuilder().setLogId(laterLogId);
    Range range = new Range(record.build(), new ClusterMap());
    opener.recover(
        List.of(range),
        List.of(
            LogInfo.newBuilder().setLogId(9).build(),
            LogInfo.newBuilder().setLogId(laterLogId).build()),
        1);
    return range;
  }

  @Test
  void chainsShareTheReadOfTheirFirstLog() {
    memory.setLentBytes(-10L * LIMIT_BYTES);
    recoverChain(1, /* flushedLsn= */ 5, /* laterLogId= */ 10);
    recoverChain(2, /* flushedLsn= */ 0, /* laterLogId= */ 11);
    Range failing = recoverChain(3, /* flushedLsn= */ 5, /* laterLogId= */ 12);
    recoverChain(4, /* flushedLsn= */ 5, BLOCKED_LOG_ID);
    runTasks();
    assertThat(reads).map(LogRead::rangeIds).containsExactly(List.of(1L), List.of(2L), List.of(3L));

    reads.remove().complete();
    reads.remove().complete();
    reads.remove().result.completeExceptionally(new IOException("no evidence"));
    assertThat(failing.describeUnavailability()).contains("log 12: no evidence");
    runTasks();
    assertThat(reads).map(LogRead::rangeIds).containsExactly(List.of(1L, 2L));

    completeRead();
    assertThat(reads).as("the retry").map(LogRead::rangeIds).containsExactly(List.of(3L));
    completeReplayAndFlush();
    assertThat(recoveredRanges).map(Range::getId).containsExactlyInAnyOrder(1L, 2L);
  }

  @Test
  void rangesOfAFailedReadShareTheNextOne() {
    List<Range> ranges = recoverRanges(2);
    reads.remove().result.completeExceptionally(new IOException("no evidence"));
    assertThat(memory.getUsedBytes()).isZero();
    assertThat(ranges.get(0).describeUnavailability()).contains("log 9: no evidence");
    runTasks();
    assertThat(reads).map(LogRead::rangeIds).containsExactly(List.of(1L, 2L));
  }

  @Test
  void droppedRangeHoldsItsMemoryUntilItsReadEnds() {
    dropRange(recoverRanges(1).get(0));
    assertThat(memory.getUsedBytes()).isPositive();
    completeRead();
    assertThat(memory.getUsedBytes()).isZero();
  }

  @Test
  void droppedRangeHoldsItsMemoryUntilItsReplayEnds() {
    Range range = recoverRanges(1).get(0);
    completeRead();
    dropRange(range);
    runTasks();
    assertThat(memory.getUsedBytes()).isPositive();
    store.replay.complete(null);
    assertThat(memory.getUsedBytes()).isZero();
  }

  @Test
  void droppedRangeDoesNotWaitForItsFlush() {
    Range range = recoverRanges(1).get(0);
    completeRead();
    store.replay.complete(null);
    dropRange(range);
    assertThat(memory.getUsedBytes()).isZero();
    store.flush.complete(null);
    assertThat(recoveredRanges).isEmpty();
  }

  @Test
  void rangeThatExceedsMemoryIsReplayedInPartsAndKeepsAllSessions() {
    Range range = recoverRanges(1).get(0);
    reads.remove().result.complete(List.of());
    runTasks();
    store.replay.complete(null);
    runTasks();
    assertThat(prefixLsns).as("parts read before the first flush").containsExactly(1L);

    completeReplayAndFlush();

    assertThat(prefixLsns).containsExactly(1L, 2L, 3L);
    assertThat(store.replayedPartCount).isEqualTo(2);
    assertThat(store.replayCount).isEqualTo(1);
    assertThat(recoveredRanges).containsExactly(range);
    assertThat(prefixLsns)
        .allMatch(lsn -> range.getSessions().getHighestSequence(new SessionId(1, lsn)) == 7);
    assertThat(memory.getUsedBytes()).isZero();
  }

  /** Replays a range of a full cluster in parts. Its fence ends at LSN 1, and no flush ends. */
  private Range replayInFullCluster(long committedLsn, boolean isOwnerInChain) {
    isClusterFull = true;
    RangeRecord.Builder record = createRange(1).getRecord().toBuilder().setOwnerLogId(10);
    if (isOwnerInChain) {
      record.addPendingLogsBuilder().setLogId(10);
    }
    Range range = new Range(record.build(), new ClusterMap());
    LogInfo.Builder log = LogInfo.newBuilder().setLogId(9);
    log.getManifestBuilder().setCommittedLsn(committedLsn);
    opener.recover(List.of(range), List.of(log.build()), RECORD_BYTES);
    runTasks();
    reads.remove().result.complete(List.of());
    store.replay.complete(null);
    runTasks();
    return range;
  }

  @Test
  void rangeOfAFullClusterAdmitsReadsAndNoPendingRecordBeforeItsFlush() {
    Range range = replayInFullCluster(1, /* isOwnerInChain= */ true);

    assertThat(prefixLsns).containsExactly(1L, 2L, 3L);
    assertThat(range.admitsReads()).isTrue();
    assertThat(range.acceptsPendingRecords()).isFalse();
    assertThat(range.isRecovered()).as("whether a release would cut the chain").isFalse();
    assertThat(memory.getUsedBytes()).isZero();
    long sessionBytes = sessionPool.getUsedBytes();

    completeReplayAndFlush();

    assertThat(recoveredRanges).containsExactly(range);
    assertThat(range.admitsReads()).isTrue();
    assertThat(range.acceptsPendingRecords()).isFalse();
    assertThat(sessionPool.getUsedBytes()).isPositive().isEqualTo(sessionBytes);
    assertThat(prefixLsns)
        .allMatch(lsn -> range.getSessions().getHighestSequence(new SessionId(1, lsn)) == 7);
  }

  @Test
  void releaseEndsTheReadsOfAnUnflushedRange() {
    Range range = replayInFullCluster(1, /* isOwnerInChain= */ true);

    range.enterState(Range.State.RELEASING);
    assertThat(range.admitsReads()).isFalse();

    dropRange(range);
    assertThat(sessionPool.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, 1, true, false", "1, 2, true, false", "1, 1, false, false", "1, 1, true, true"})
  void unflushedRangeAdmitsNoReadThatALaterOwnerCouldContradict(
      long committedLsn, long maxEndLsn, boolean isOwnerInChain, boolean hasPendingRecords) {
    this.maxEndLsn = maxEndLsn;
    this.hasPendingRecords = hasPendingRecords;

    Range range = replayInFullCluster(committedLsn, isOwnerInChain);

    assertThat(store.replayCount).isEqualTo(1);
    assertThat(range.admitsReads()).isFalse();
  }

  @Test
  void unflushedRangeKeepsItsReplayMemoryWhileMemtablesAreFull() {
    hasPendingRecords = true;
    Range range = replayInFullCluster(1, /* isOwnerInChain= */ true);
    hasPendingRecords = false;
    hasMemtableMemory = false;

    opener.admitReadsBeforeFlushes();
    assertThat(memory.getUsedBytes()).isEqualTo(RECORD_BYTES);

    hasMemtableMemory = true;
    opener.admitReadsBeforeFlushes();
    assertThat(memory.getUsedBytes()).isZero();
    assertThat(range.admitsReads()).isTrue();
  }

  @Test
  void nextPartWaitsForAFlushWhileMemtablesAreFull() {
    hasMemtableMemory = false;

    Range range = replayInFullCluster(1, /* isOwnerInChain= */ true);
    hasMemtableMemory = true;
    opener.admitReadsBeforeFlushes();

    assertThat(prefixLsns).containsExactly(1L);
    assertThat(range.admitsReads()).isFalse();
  }

  @Test
  void failureBetweenPartsRestartsTheReplayInANewStore() {
    failingPrefixNumber = 2;
    Range range = recoverRanges(1).get(0);
    reads.remove().result.complete(List.of());
    completeReplayAndFlush();
    reads.remove().result.complete(List.of());
    runTasks();

    assertThat(prefixLsns).containsExactly(1L, 2L, 1L, 2L, 3L);
    assertThat(openedRanges).containsExactly(range, range);
    assertThat(recoveredRanges).containsExactly(range);
  }

  /** With a full session pool, only one recovery at a time gets a reservation. */
  @Test
  void partsOfSeveralRangesDoNotDeadlockOnSessionMemory() {
    RangeRecord.Builder record = createRange(1).getRecord().toBuilder();
    record.getManifestBuilder().setSessionBytes(2 * sessionPool.getLimitBytes());
    List<Range> ranges =
        LongStream.of(1, 2)
            .mapToObj(rangeId -> new Range(record.setRangeId(rangeId).build(), new ClusterMap()))
            .toList();
    opener.recover(ranges, List.of(LogInfo.getDefaultInstance()), LIMIT_BYTES);

    for (completeReplayAndFlush(); !reads.isEmpty(); runTasks()) {
      reads.remove().result.complete(List.of());
    }

    assertThat(recoveredRanges).containsExactlyInAnyOrderElementsOf(ranges);
  }

  @Test
  void restoredRangesAreFlushedAFewAtATime() {
    RangeManifest.Builder manifest = RangeManifest.newBuilder().setIgnoresCheckpoint(true);
    for (int rangeId = 1; rangeId <= 500; rangeId++) {
      opener.open(
          new Range(
              RangeRecord.newBuilder().setRangeId(rangeId).setManifest(manifest).build(),
              new ClusterMap()));
    }
    runTasks();
    assertThat(store.flushCount).isEqualTo(RangeOpener.MAX_CONCURRENT_REPLAYS);

    completeReplayAndFlush();

    assertThat(recoveredRanges).hasSize(500);
  }
}
