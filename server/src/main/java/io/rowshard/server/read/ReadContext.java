package io.rowshard.server.read;

import io.rowshard.protocol.rpc.Responder;
import io.rowshard.runtime.EventLoop;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.admission.Admission;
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
  void refuseAsOverloaded(Responder<?> responder) {
    metrics.refusedReads.increment();
    admission.refuseAsOverloaded(responder, "reads are behind");
  }
}
