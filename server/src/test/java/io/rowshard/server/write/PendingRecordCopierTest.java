package io.rowshard.server.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.range.Range;
import io.rowshard.server.range.RangeLogPosition;
import io.rowshard.server.session.RangeSessions;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three pending records in the groups 1 to 3, of which the first step has copied two. */
final class PendingRecordCopierTest {
  private static final int RECORD_BYTES = 600 << 10;

  private final SimulatedProcess loop = new Simulation(1).addMachine("server").startProcess();
  private final ByteBufAllocator allocator = loop.getNetwork().getAllocator();
  private final FakeLog log = new FakeLog();
  private final GroupCommitter groups =
      new GroupCommitter(
          loop,
          allocator,
          new MemoryPool(8 << 20),
          log,
          new ServerMetrics(new SimpleMeterRegistry()),
          () -> false,
          () -> {});
  private final PendingRecords pendingRecords =
      new PendingRecords(
          loop,
          /* sliceNanos= */ 1_000_000,
          allocator,
          new MemoryPool(8 << 20),
          () -> new RangeSessions.Now(1, 1));
  private final List<Long> supersededLsns = new ArrayList<>();
  private final PendingRecordCopier copier =
      new PendingRecordCopier(pendingRecords, groups, (copied, lsn) -> supersededLsns.add(lsn));
  private final Range range = new Range(RangeRecord.getDefaultInstance(), new ClusterMap());
  private final RangeLogPosition position = range.getLogPosition();

  @BeforeEach
  void startCopy() {
    for (int index = 0; index < 3; index++) {
      logRecord();
    }
    copier.requestCopy(range);
    advanceCopies(1);
  }

  @Test
  void originalsAreNeededUntilTheCopiesAndTheirMetadataHaveCommitted() {
    advanceCopies(1);
    copier.advanceCopies();
    assertThat(groups.getLogBytes()).isEqualTo(6L * RECORD_BYTES);
    assertThat(supersededLsns).isEmpty();

    advanceCopies(1);
    assertThat(supersededLsns).containsExactly(3L);
    assertThat(position.getFirstNeededLsn()).isOne();

    position.coverRecords(3);
    assertThat(position.getFirstNeededLsn()).isEqualTo(4);
  }

  @Test
  void recordBetweenTheCopiesCancelsThem() {
    logRecord();

    advanceCopies(5);

    assertThat(supersededLsns).isEmpty();
    assertThat(position.getFlushedLsn()).isZero();
  }

  @Test
  void flushAfterAnOpenCoversIncompleteCopies() {
    range.enterState(Range.State.OPENING);

    advanceCopies(5);

    assertThat(supersededLsns).isEmpty();
    assertThat(position.getLastLsn()).isGreaterThan(3).isEqualTo(log.getGroupCount());
  }

  private void logRecord() {
    ByteBuf group = groups.getGroup().writeZero(RECORD_BYTES);
    pendingRecords.addRecord(range, group, 0, 1);
    position.addRecord(groups.getOpenLsn(), groups.getLogBytes(), RECORD_BYTES, 1);
    groups.appendGroup();
  }

  private void advanceCopies(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      log.completeAll();
      copier.advanceCopies();
    }
  }
}
