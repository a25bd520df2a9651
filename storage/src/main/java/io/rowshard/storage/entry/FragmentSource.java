package io.rowshard.storage.entry;

import io.rowshard.storage.entry.EntrySource.Status;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One version of a row, as fragments in column order. A fragment is itself a {@link Version}, with
 * the header of the whole and some of its cells. The threading rules are those of {@link
 * EntrySource}.
 */
public interface FragmentSource {
  /**
   * Upper bounds from which a reader computes its memory before it reads.
   *
   * @param versionBytes the size of all fragments
   * @param bufferBytes the heap that the source holds, apart from a deferred cell
   * @param maxDeferredBytes the size of its largest deferred cell
   */
  record Footprint(long versionBytes, long bufferBytes, int maxDeferredBytes) {
    /** Returns the footprint of a merge, which fetches one deferred cell at a time. */
    public static Footprint sum(List<FragmentSource> sources) {
      List<Footprint> parts = sources.stream().map(FragmentSource::getFootprint).toList();
      return new Footprint(
          parts.stream().mapToLong(Footprint::versionBytes).sum(),
          parts.stream().mapToLong(Footprint::bufferBytes).sum(),
          parts.stream().mapToInt(Footprint::maxDeferredBytes).max().orElse(0));
    }
  }

  Footprint getFootprint();

  /** Returns null if the version cannot be opened again. */
  default @Nullable FragmentOrigin getOrigin() {
    return null;
  }

  /** Lets the source skip cells outside {@code columns}. Called before {@link #next}. */
  default void restrictColumns(ColumnSet columns) {}

  Status next() throws IOException;

  /** Returns the current fragment, after {@link Status#READY}. */
  Slice getFragment();

  /**
   * Returns the name of the next cell if its value is deferred, in which case the fragment has no
   * cell. After a {@link #fetch}, the next fragment starts with that cell. Without one it is
   * skipped, so a large value that was overwritten is never read.
   */
  default @Nullable Slice getDeferredColumn() {
    return null;
  }

  /** Reads more input, and returns the number of bytes read. */
  default CompletableFuture<Integer> fetch() {
    return CompletableFuture.completedFuture(0);
  }
}
