package io.rowshard.storage.entry;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Entries in key order, which is ascending unless a {@link Direction} is given. {@link #next} does
 * no I/O and may run on any thread, and {@link #fetch} runs on the event loop. The two never
 * overlap.
 */
public interface EntrySource {
  /** The result of advancing. */
  enum Status {
    READY,
    /** Call {@code fetch}, and advance again when it completes. */
    NEEDS_FETCH,
    EXHAUSTED
  }

  Status next() throws IOException;

  /**
   * Returns the current entry, after {@link Status#READY}. A large entry has an empty value, and is
   * read through {@link #openFragments}.
   */
  EntryCursor getEntry();

  /** Returns how many bytes were examined to produce the current entry's value. */
  default int getInputBytes() {
    return getEntry().getValue().getLength();
  }

  /** Opens the value of the current entry, which is large. Called on the event loop. */
  CompletableFuture<FragmentSource> openFragments();

  /** Returns the block that starts with the current entry, if a merge may copy it. */
  default @Nullable StoredBlock peekBlock() {
    return null;
  }

  /** Reads more input, and returns the number of bytes read. */
  default CompletableFuture<Integer> fetch() {
    return CompletableFuture.completedFuture(0);
  }
}
