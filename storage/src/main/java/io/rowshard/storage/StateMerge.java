package io.rowshard.storage;

import io.rowshard.protocol.proto.SourceProgress.CopyPoint;
import io.rowshard.protocol.proto.StatePage;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Visits the entries that make a standby equal to a primary's {@link StatePage}: those of the page,
 * and a deletion of each local row that it lacks. It ends where either side's page does.
 */
final class StateMerge {
  private final CopyPoint start;
  private final @Nullable CopyPoint end;
  private final EntryCursor source;
  private final EntryCursor local;
  private boolean hasSource;
  private boolean hasLocal;

  /** Compares the next keys of both sides. A side at or below 0, or at or above it, is current. */
  private int order;

  private boolean isRepeating;

  /** Both pages begin at {@code start}. {@code localRows} needs only keys. */
  StateMerge(CopyPoint start, StatePage sourcePage, StatePage localRows) {
    this.start = start;
    source = CopyPoints.wrapEntries(sourcePage);
    local = CopyPoints.wrapEntries(localRows);
    end = CopyPoints.findEarlierEnd(sourcePage, localRows);
  }

  /** Moves to the next entry, and returns false at the end. */
  boolean advance() throws IOException {
    if (isRepeating) {
      isRepeating = false;
      return true;
    }
    do {
      hasSource = order <= 0 ? source.nextChecked() : hasSource;
      hasLocal = order >= 0 ? local.nextChecked() : hasLocal;
      if (!hasSource && !hasLocal) {
        return false;
      }
      order = !hasLocal ? -1 : !hasSource ? 1 : source.getKey().compare(local.getKey());
      // The page omits a partly copied row if none of its remaining columns is live.
    } while (order > 0 && CopyPoints.isWithinRow(start, local.getKey()));
    if (order <= 0 && !Version.isValid(source.getValue())) {
      throw new IOException("an entry of a state page has a malformed version");
    }
    return end == null || CopyPoints.hasReached(end, getKey());
  }

  /** Makes the next {@link #advance} stay at the current entry. */
  void repeatEntry() {
    isRepeating = true;
  }

  Slice getKey() {
    return (order <= 0 ? source : local).getKey();
  }

  Slice getVersion(long deletionMillis) {
    if (order <= 0) {
      return source.getValue();
    }
    ByteBuilder deletion = new ByteBuilder();
    Version.appendHeader(deletion, Version.HIDES_OLDER, deletionMillis);
    return deletion.slice(0, new Slice());
  }

  /** Returns the point after the last entry, or null if that completes the copy. */
  @Nullable CopyPoint getEnd() {
    return end;
  }
}
