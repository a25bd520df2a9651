package io.rowshard.storage.run;

import io.rowshard.protocol.Limits;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.EntrySource.Status;
import io.rowshard.storage.entry.FragmentSource;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionCursor;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A large entry of format version 1, which is one compressed block. Each fetch reads the whole
 * block and keeps a window of its cells, so a merge of many such entries holds only one at a time.
 */
final class UnindexedFragmentSource implements FragmentSource {
  private enum State {
    NEEDS_WINDOW,
    WINDOW_FETCHED,
    AT_WINDOW,
    AT_DEFERRED_CELL
  }

  private final LargeEntry entry;
  private final int windowBytes;
  private State state = State.NEEDS_WINDOW;
  private Slice fragment = new Slice();

  /** The index of the cell that follows the window. */
  private int nextCellIndex;

  /** The name of that cell, or null if the window is the last. */
  private @Nullable Slice nextColumn;

  UnindexedFragmentSource(LargeEntry entry, int windowBytes) {
    this.entry = entry;
    this.windowBytes = windowBytes;
  }

  @Override
  public Footprint getFootprint() {
    return new Footprint(LargeEntry.MAX_UNINDEXED_BYTES, windowBytes, Limits.MAX_CELL_BYTES);
  }

  @Override
  public Status next() {
    switch (state) {
      case NEEDS_WINDOW -> {}
      case WINDOW_FETCHED -> state = State.AT_WINDOW;
      case AT_WINDOW -> {
        fragment = Slice.of(Version.sliceHeader(fragment).toByteArray());
        if (nextColumn == null) {
          return Status.EXHAUSTED;
        }
        state = State.AT_DEFERRED_CELL;
      }
      case AT_DEFERRED_CELL -> {
        nextCellIndex++;
        state = State.NEEDS_WINDOW;
      }
    }
    return state == State.NEEDS_WINDOW ? Status.NEEDS_FETCH : Status.READY;
  }

  @Override
  public Slice getFragment() {
    return fragment;
  }

  @Override
  public @Nullable Slice getDeferredColumn() {
    return state == State.AT_DEFERRED_CELL ? nextColumn : null;
  }

  @Override
  public CompletableFuture<Integer> fetch() {
    return entry.readUnindexed(this::copyWindow);
  }

  /** Copies the cells that fit in a window, and a deferred cell whatever its size. */
  private int copyWindow(Slice version) {
    VersionCursor cell = new VersionCursor().wrap(version);
    int startOffset = version.getOffset() + Version.HEADER_BYTES;
    for (int index = 0; index < nextCellIndex && cell.next(); index++) {
      startOffset = cell.getValue().getEndOffset();
    }
    int endOffset = startOffset;
    nextColumn = null;
    while (nextColumn == null && cell.next()) {
      boolean isRequired = state == State.AT_DEFERRED_CELL && endOffset == startOffset;
      if (isRequired || cell.getValue().getEndOffset() - startOffset <= windowBytes) {
        endOffset = cell.getValue().getEndOffset();
        nextCellIndex++;
      } else {
        nextColumn = Slice.of(cell.getName().toByteArray());
      }
    }
    fragment =
        new ByteBuilder()
            .append(Version.sliceHeader(version))
            .append(version.getArray(), startOffset, endOffset - startOffset)
            .slice(0, new Slice());
    state = State.WINDOW_FETCHED;
    return version.getLength();
  }
}
