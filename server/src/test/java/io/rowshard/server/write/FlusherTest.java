package io.rowshard.server.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.server.FakeStore;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.range.Range;
import io.rowshard.server.session.RangeSessions;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FlusherTest {
  private static final long MAX_LOG_BYTES = 256 << 20;
  private static final int RANGE_COUNT = 200;

  private final SimulatedProcess loop = new Simulation(1).addMachine("server").startProcess();
  private final ServerMetrics metrics = new ServerMetrics(new SimpleMeterRegistry());
  private final FakeLog log = new FakeLog();
  private final GroupCommitter groups =
      new GroupCommitter(
          loop,
          loop.getNetwork().getAllocator(),
          new MemoryPool(1 << 20),
          log,
          metrics,
          () -> false,
          () -> {});

  @Test
  void pendingRecordsStopNoWritesAndAreFlushedAfterTheOpen() throws IOException {
    Flusher flusher =
        new Flusher(
            loop,
            ClusterVersion.LATEST,
            1_000,
            1 << 20,
            Long.MAX_VALUE,
            () -> 0,
            groups,
            log,
            metrics);
    Range pending = createOpeningRange(1);
    Range open = createOpeningRange(2);
    open.enterState(Range.State.OPEN);
    flusher.addRecord(pending, 10, 0);
    groups.getGroup().writeZero(3_000);
    groups.appendGroup();
    flusher.addRecord(open, 10, 0);
    assertThat(flusher.isServerBehind(10)).isFalse();
    assertThat(flusher.isFlushRequired(pending)).isTrue();

    pending.enterState(Range.State.OPEN);
    groups.getGroup().writeZero(10);
    flusher.addOpenedRange(pending);

    assertThat(pending.getLogPosition().getMemtableLogBytes()).as("unflushed bytes").isZero();
  }

  @Test
  void replayDefersFlushesUntilItEndsOrARangeIsOverdue() throws IOException {
    Flusher flusher =
        new Flusher(
            loop,
            ClusterVersion.LATEST,
            1_000,
            1 << 20,
            Long.MAX_VALUE,
            () -> 0,
            groups,
            log,
            metrics);
    flusher.setReplaying(true);
    log.requiredFlushLsn = Long.MAX_VALUE;
    Range older = appendRecord(flusher, 1, 600);
    Range newer = appendRecord(flusher, 2, 600);
    assertThat(List.of(older, newer)).noneMatch(FlusherTest::hasStartedFlush);

    Range newest = appendRecord(flusher, 3, 100);
    assertThat(List.of(older, newer, newest))
        .filteredOn(FlusherTest::hasStartedFlush)
        .containsExactly(older);

    flusher.setReplaying(false);
    flusher.poll();
    assertThat(newer).matches(FlusherTest::hasStartedFlush);
  }

  /**
   * Returns a new open range with one record, after which the log has grown by {@code byteCount}.
   */
  private Range appendRecord(Flusher flusher, long rangeId, int byteCount) throws IOException {
    Range range = createOpeningRange(rangeId);
    range.enterState(Range.State.OPEN);
    flusher.addRecord(range, 10, 0);
    groups.getGroup().writeZero(byteCount);
    groups.appendGroup();
    flusher.poll();
    return range;
  }

  private static boolean hasStartedFlush(Range range) {
    return range.getLogPosition().getMemtableLogBytes() == 0;
  }

  private static Range createOpeningRange(long rangeId) throws IOException {
    Range range = new Range(RangeRecord.newBuilder().setRangeId(rangeId).build(), new ClusterMap());
    range.setStore(new FakeStore());
    range.finishRecovery(new RangeSessions(new byte[0], new RangeSessions.Now(1_000, 1_000)));
    return range;
  }

  @Test
  void flushesThatOnlyReleaseADegradedSegmentRunOneAtATime() throws IOException {
    SimulatedProcess loop = new Simulation(1).addMachine("server").startProcess();
    ServerMetrics metrics = new ServerMetrics(new SimpleMeterRegistry());
    FakeLog log = new FakeLog();
    GroupCommitter groups =
        new GroupCommitter(
            loop,
            loop.getNetwork().getAllocator(),
            new MemoryPool(1 << 20),
            log,
            metrics,
            () -> false,
            () -> {});
    Flusher flusher =
        new Flusher(
            loop,
            ClusterVersion.LATEST,
            MAX_LOG_BYTES,
            MAX_LOG_BYTES,
            Long.MAX_VALUE,
            () -> 0,
            groups,
            log,
            metrics);
    List<FakeStore> stores = List.of(new FakeStore(), new FakeStore());
    for (FakeStore store : stores) {
      Range range = new Range(RangeRecord.getDefaultInstance(), new ClusterMap());
      range.setStore(store);
      range.finishRecovery(new RangeSessions(new byte[0], new RangeSessions.Now(1_000, 1_000)));
      range.enterState(Range.State.OPEN);
      flusher.addRecord(range, 100, 0);
    }
    log.requiredFlushLsn = 1;
    stores.get(1).flush.complete(null);

    flusher.poll();
    assertThat(metrics.flushes.count()).isZero();

    stores.get(0).flush.complete(null);
    assertThat(metrics.flushes.count()).isEqualTo(2);
  }

  @Test
  void eachFlushOfAnOverdueRangeRaisesTheLogLimit() {
    assertThat(
            IntStream.rangeClosed(0, RANGE_COUNT)
                .mapToObj(
                    flushedCount ->
                        Flusher.computeLogLimitBytes(
                            MAX_LOG_BYTES, RANGE_COUNT - flushedCount, RANGE_COUNT))
                .toList())
        .isSorted()
        .doesNotHaveDuplicates()
        .startsWith(MAX_LOG_BYTES * 5 / 4)
        .endsWith(2 * MAX_LOG_BYTES);
  }

  @Test
  void closingRangesAreFlushedAFewAtATime() throws IOException {
    Flusher flusher =
        new Flusher(
            loop,
            ClusterVersion.LATEST,
            MAX_LOG_BYTES,
            MAX_LOG_BYTES,
            Long.MAX_VALUE,
            () -> 0,
            groups,
            log,
            metrics);
    List<Range> ranges = new ArrayList<>();

    for (int rangeId = 0; rangeId < RANGE_COUNT; rangeId++) {
      Range range = appendRecord(flusher, rangeId, 10);
      ranges.add(range);
      range.enterState(Range.State.CLOSING);
      flusher.flush(range, () -> {});
    }

    assertThat(ranges).filteredOn(FlusherTest::hasStartedFlush).hasSize(32);
  }
}
