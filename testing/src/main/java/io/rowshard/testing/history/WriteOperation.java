package io.rowshard.testing.history;

import io.rowshard.client.WriteStatus;
import org.jspecify.annotations.Nullable;

/** One call of {@code write}, with its outcome and the answer of {@code resolve}. */
final class WriteOperation extends Operation {
  final RowWrite write;

  /** When the call returned its future. The client has started the delivery timeout by then. */
  long returnNanos;

  /** The outcome of the call; {@code UNKNOWN} while it has none. */
  WriteStatus status = WriteStatus.UNKNOWN;

  /** The outcome, refined by {@code resolve}. */
  WriteStatus resolvedStatus = WriteStatus.UNKNOWN;

  /** When the client learned that the write was saved. */
  long savedTick = NEVER;

  /** The state that a saved increment returned. */
  @Nullable RowState result;

  WriteOperation(Session session, long startTick, long startNanos, RowWrite write) {
    super(session, startTick, startNanos);
    this.write = write;
    this.returnNanos = startNanos;
  }

  /** Returns the latest end of the delivery timeout, which includes the time that a call blocks. */
  long computeTimeoutEndNanos() {
    long runningNanos = session.computeRunningNanos(startNanos, returnNanos);
    return returnNanos
        + Math.min(session.deliveryTimeoutNanos, session.outcomeTimeoutNanos - runningNanos);
  }

  @Override
  public String toString() {
    return "write %d (%s) %s %s%s%s"
        .formatted(
            write.index(),
            write.type(),
            describeInterval(),
            status,
            resolvedStatus == status ? "" : " resolved=" + resolvedStatus,
            result == null ? "" : " result: " + result);
  }
}
