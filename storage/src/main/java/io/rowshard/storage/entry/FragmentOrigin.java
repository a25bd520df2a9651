package io.rowshard.storage.entry;

import java.util.function.Supplier;

/**
 * Opens the version of a {@link FragmentSource} again, and holds none of that source's buffers.
 * Confined to the event loop.
 */
public interface FragmentOrigin {
  /** Returns an origin that is always available. */
  static FragmentOrigin of(long heapBytes, Supplier<FragmentSource> opener) {
    return new FragmentOrigin() {
      @Override
      public long getHeapBytes() {
        return heapBytes;
      }

      @Override
      public FragmentSource openFragments() {
        return opener.get();
      }
    };
  }

  /** Returns the heap that this origin keeps in use. */
  long getHeapBytes();

  FragmentSource openFragments();

  /** Returns false once the version's memory has been freed. */
  default boolean isAvailable() {
    return true;
  }

  /** Keeps an available version until the returned task runs. */
  default Runnable retainVersion() {
    return () -> {};
  }
}
