package io.rowshard.storage;

import io.rowshard.protocol.proto.ChangeSpan;
import io.rowshard.protocol.proto.SourceProgress;
import io.rowshard.protocol.proto.StatePage;
import java.util.concurrent.CompletableFuture;

/** The retained changes of one range. Confined to the event loop. */
public interface ChangeSource {
  /** Returns the highest position that is not retained. The table must have a stream. */
  long getFloorPosition();

  /** Returns a position from the floor on, which precedes every change within the retention. */
  long getEarliestPosition();

  /** Returns whether a change from the cluster time {@code timeMillis} is beyond the retention. */
  boolean exceedsRetention(long timeMillis);

  /** Returns a position that neither a change of the range nor its floor exceeds. */
  long getLastPosition();

  /**
   * Returns a position that the range's rows reflect now, and that each later change exceeds. It is
   * {@link #getLastPosition} while that is recent, so that the range can later verify a cursor.
   */
  long getCurrentPosition();

  /** Returns the term ID of {@code position}. */
  long findTermId(long position);

  /** Returns whether a memtable or a file has a change. */
  boolean hasChanges();

  /** Returns the length of the change files. */
  long getRetainedBytes();

  /**
   * Advances {@code read}, which must not be below the floor, until it is done or the store is
   * closed. The future fails if a file is unreadable.
   */
  CompletableFuture<Void> readChanges(ChangeRead read);

  /** Returns an upper bound of the bytes of all entries that {@link #readState} can return. */
  long estimateStateBytes();

  /**
   * Reads the entries of {@code span} from {@code start} on, as they are during this call. The page
   * exceeds {@code byteLimit} by one cell or one small row at most.
   */
  CompletableFuture<StatePage> readState(
      ChangeSpan span, SourceProgress.CopyPoint start, int byteLimit);
}
