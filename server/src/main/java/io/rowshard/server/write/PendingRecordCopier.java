package io.rowshard.server.write;

import io.netty.buffer.ByteBuf;
import io.rowshard.server.range.Range;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends the {@link PendingRecords} of ranges that cannot open to the log again, so that it can
 * release its old segments.
 *
 * <p>Until metadata marks the originals as superseded, a replay reads them first and skips the
 * copies as duplicates. Afterwards it reads only the copies. It must never read only the later
 * originals, because their sessions' marks would hide the copies of the earlier ones.
 */
public final class PendingRecordCopier {
  /** Bounds the delay of other ranges' writes. A step exceeds it by one chunk at most. */
  private static final int MAX_STEP_BYTES = 1 << 20;

  private final PendingRecords pendingRecords;
  private final GroupCommitter groups;
  private final ObjLongConsumer<Range> onCopied;
  private final Map<Range, Copy> copies = new LinkedHashMap<>();

  /** The last group of the previous step. */
  private long stepLsn;

  /** {@code onCopied} receives a range and the LSN up to which its records are superseded. */
  public PendingRecordCopier(
      PendingRecords pendingRecords, GroupCommitter groups, ObjLongConsumer<Range> onCopied) {
    this.pendingRecords = pendingRecords;
    this.groups = groups;
    this.onCopied = onCopied;
  }

  /** Queues a recovering range that has pending records, unless it is queued. */
  public void requestCopy(Range range) {
    copies.computeIfAbsent(range, Copy::new);
  }

  /** Takes one step, once the previous one has committed. Call it periodically. */
  public void advanceCopies() {
    if (copies.isEmpty() || groups.getCommittedLsn() < stepLsn) {
      return;
    }
    long endLogBytes = groups.getLogBytes() + MAX_STEP_BYTES;
    for (Iterator<Copy> iterator = copies.values().iterator(); iterator.hasNext(); ) {
      Copy copy = iterator.next();
      if (copy.isObsolete()) {
        iterator.remove();
      } else if (copy.isComplete()) {
        iterator.remove();
        copy.supersedeOriginals();
      } else if (groups.getLogBytes() < endLogBytes) {
        copy.appendChunks(endLogBytes);
      }
    }
    groups.appendGroup();
    stepLsn = groups.getOpenLsn() - 1;
  }

  private final class Copy {
    private final Range range;
    private final long recordBytes;

    /** Null until the first step. */
    private @Nullable Iterator<ByteBuf> chunks;

    private long supersededLsn;
    private long logOffset;

    Copy(Range range) {
      this.range = range;
      recordBytes = range.getLogPosition().getMemtableLogBytes();
    }

    /** A new record between the copies would precede older ones in a replay. */
    boolean isObsolete() {
      return !range.isRecovering() || range.getLogPosition().getMemtableLogBytes() != recordBytes;
    }

    boolean isComplete() {
      return chunks != null && !chunks.hasNext();
    }

    void appendChunks(long endLogBytes) {
      if (chunks == null) {
        if (range.getLogPosition().getLastLsn() == groups.getOpenLsn()) {
          groups.appendGroup(); // Only whole groups can be superseded.
        }
        chunks = pendingRecords.listChunks(range).iterator();
        supersededLsn = groups.getOpenLsn() - 1;
        logOffset = groups.getLogBytes();
      }
      while (chunks.hasNext() && groups.getLogBytes() < endLogBytes) {
        ByteBuf chunk = chunks.next();
        groups.getGroup().writeBytes(chunk, chunk.readerIndex(), chunk.readableBytes());
        range.getLogPosition().addCopies(groups.getOpenLsn());
        groups.finishRecord();
      }
    }

    void supersedeOriginals() {
      range.getLogPosition().supersedeRecords(supersededLsn, logOffset);
      onCopied.accept(range, supersededLsn);
    }
  }
}
