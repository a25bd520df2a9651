package io.rowshard.server.read;

import io.rowshard.protocol.rpc.Responder;
import io.rowshard.runtime.EventLoop;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.admission.Admission;
import io.rowshard.server.range.Range;
import io.rowshard.server.range.RangeTable;
import io.rowshard.server.write.GroupCommitter;
import java.util.function.LongSupplier;

/** What the reads of one log share. See {@link ReadProcessor}. */
record ReadContext(
    EventLoop loop,
    Admission admission,
    RangeTable ranges,
    GroupCommitter groups,
    LongSupplier snapshotBytes,
    ServerMetrics metrics) {
  /** Returns whether a row of {@code rowMask} may have a record that is not yet appended. */
  boolean isInOpenGroup(Range range, long rowMask) {
    return range.getLogPosition().isWrittenIn(groups.getOpenLsn(), rowMask);
  }

  /** Holds a read that has taken its snapshots until they are committed. */
  void holdResponse(GroupCommitter.Waiter read, boolean revealsOpenGroup) {
    if (revealsOpenGroup) {
      groups.holdForAllRecords(read, loop.getMonotonicNanos());
    } else {
      groups.holdForAppendedGroups(read);
    }
  }

  void refuseAsOverloaded(Responder<?> responder) {
    metrics.refusedReads.increment();
    admission.refuseAsOverloaded(responder, "reads are behind");
  }
}
