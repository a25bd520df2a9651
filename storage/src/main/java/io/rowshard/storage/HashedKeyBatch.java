package io.rowshard.storage;

import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.EntrySource;
import io.rowshard.storage.entry.FragmentSource;
import io.rowshard.storage.entry.Slice;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The hashed forms of idempotency keys whose rows a purge found absent. Hashes have no order, so
 * each batch is sorted in memory and becomes a sorted run of its own. Used by one thread at a time.
 */
final class HashedKeyBatch implements RunWriteJob.Plan {
  /** The heap of a map entry and its two arrays. */
  private static final int ENTRY_BYTES = 128;

  private final long limitBytes;
  private final SortedMap<byte[], byte[]> versions = new TreeMap<>(Arrays::compareUnsigned);

  HashedKeyBatch(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Adds the hashed form of an entry. Entries that are already hashed come last, and are of earlier
   * uses of their keys, so the first entry for a hash stays.
   */
  void addKey(Slice key, Slice version) {
    if (EntryKey.isHashed(key)) {
      versions.putIfAbsent(key.toByteArray(), version.toByteArray());
    } else {
      versions.put(
          EntryKey.computeHashedKey(key).getBytes().toByteArray(),
          IdempotencyRecord.createHashedVersion(key, version));
    }
  }

  boolean isEmpty() {
    return versions.isEmpty();
  }

  boolean isFull() {
    return (long) versions.size() * ENTRY_BYTES > limitBytes;
  }

  void clear() {
    versions.clear();
  }

  @Override
  public List<EntrySource> openSources(Namespace namespace, byte[] startKey, Cutoffs cutoffs) {
    return namespace == Namespace.ROW
        ? List.of()
        : List.of(new Source(versions.tailMap(startKey).entrySet().iterator()));
  }

  @Override
  public boolean shouldCache(EntryKey key) {
    return false;
  }

  @Override
  public boolean isContinuation() {
    return false;
  }

  private static final class Source implements EntrySource {
    private final Iterator<Map.Entry<byte[], byte[]>> entries;
    private final EntryCursor entry = new EntryCursor();

    Source(Iterator<Map.Entry<byte[], byte[]>> entries) {
      this.entries = entries;
    }

    @Override
    public Status next() {
      if (!entries.hasNext()) {
        return Status.EXHAUSTED;
      }
      Map.Entry<byte[], byte[]> next = entries.next();
      entry.getKey().wrap(Slice.of(next.getKey()));
      entry.getValue().wrap(Slice.of(next.getValue()));
      return Status.READY;
    }

    @Override
    public EntryCursor getEntry() {
      return entry;
    }

    @Override
    public CompletableFuture<FragmentSource> openFragments() {
      throw new IllegalStateException("a hashed key is never a large entry");
    }
  }
}
