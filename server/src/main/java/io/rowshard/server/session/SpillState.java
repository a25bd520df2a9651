package io.rowshard.server.session;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.rowshard.server.session.RangeSessions.Now;
import io.rowshard.server.session.SessionTable.Field;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Whether a range's high-water marks are on the heap, or <i>spilled</i> to free memory. Only the
 * latest checkpoint then has them, and the table keeps just the sessions with outcomes. No mark may
 * be read or changed until the reload.
 */
final class SpillState {
  /** The hash of the checkpoint that was restored or created last. */
  private long checkpointHash;

  /** Whether a mark has advanced since that checkpoint. */
  private boolean hasChangedMarks;

  /** The monotonic time until which reloaded marks wait for their first write. */
  private long pinnedUntilMillis = Long.MIN_VALUE;

  private boolean isSpilling;
  private @Nullable SpilledMarks spilledMarks;

  void recordCheckpoint(byte[] checkpoint) {
    checkpointHash = hashCheckpoint(checkpoint);
    hasChangedMarks = false;
  }

  private static long hashCheckpoint(byte[] checkpoint) {
    return Hashing.farmHashFingerprint64().hashBytes(checkpoint).asLong();
  }

  void recordMarkChange() {
    checkState(hasUsableMarks(), "the marks are spilled");
    hasChangedMarks = true;
    pinnedUntilMillis = Long.MIN_VALUE;
  }

  boolean hasUsableMarks() {
    return !isSpilling && spilledMarks == null;
  }

  boolean isPinned(Now now) {
    return now.monotonicMillis() < pinnedUntilMillis;
  }

  @Nullable SpilledMarks getSpilledMarks() {
    return spilledMarks;
  }

  long getSpilledBytes() {
    return spilledMarks == null ? 0 : spilledMarks.memoryBytes();
  }

  void startSpill() {
    isSpilling = true;
  }

  void finishSpill(SessionTable table) {
    checkState(isSpilling && !hasChangedMarks, "the checkpoint lacks marks that are being spilled");
    isSpilling = false;
    spilledMarks = table.getSessionCount() == 0 ? null : SpilledMarks.summarizeTable(table);
  }

  void dropExpiredMarks() {
    spilledMarks = null;
  }

  /** Adds the spilled marks to {@code table}, and pins them. */
  void reloadMarks(byte[] checkpoint, SessionTable table, Now now) throws IOException {
    if (hashCheckpoint(checkpoint) != checkpointHash) {
      throw new IOException("the newest run does not have the checkpoint of the spilled marks");
    }
    long monotonicOffsetMillis = requireNonNull(spilledMarks).monotonicOffsetMillis();
    long maxMonotonicMillis = spilledMarks.monotonicDeadlineMillis();
    SessionCheckpoint.Floors unused =
        SessionCheckpoint.decode(
            checkpoint,
            (id, sequence, deadlineMillis) -> {
              int slot = table.add(id, sequence);
              if (table.getOutcomeCount(slot) == 0) {
                table.set(slot, Field.DEADLINE_MILLIS, deadlineMillis);
                table.set(
                    slot,
                    Field.MONOTONIC_DEADLINE_MILLIS,
                    Math.min(deadlineMillis + monotonicOffsetMillis, maxMonotonicMillis));
              }
            },
            // The outcomes that have not been acknowledged since are still on the heap.
            (id, outcome) -> {});
    spilledMarks = null;
    pinnedUntilMillis = now.monotonicMillis() + RangeSessions.MIN_RETENTION_MILLIS;
  }
}
