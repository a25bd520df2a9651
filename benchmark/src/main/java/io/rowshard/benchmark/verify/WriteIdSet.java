package io.rowshard.benchmark.verify;

import io.rowshard.benchmark.workload.Writes;
import java.util.Arrays;
import java.util.BitSet;

/** A set of write IDs with about one bit for each. Thread-safe. */
final class WriteIdSet {
  private final BitSet[] indexesByClient;

  WriteIdSet(int clientCount) {
    indexesByClient = new BitSet[clientCount];
    Arrays.setAll(indexesByClient, unused -> new BitSet());
  }

  /** Returns false if {@code writeId} was already present. */
  boolean add(long writeId) {
    BitSet indexes = indexesByClient[Writes.getClientIndex(writeId)];
    synchronized (indexes) {
      boolean absent = !indexes.get(Writes.getWriteIndex(writeId));
      indexes.set(Writes.getWriteIndex(writeId));
      return absent;
    }
  }

  boolean contains(long writeId) {
    BitSet indexes = indexesByClient[Writes.getClientIndex(writeId)];
    synchronized (indexes) {
      return indexes.get(Writes.getWriteIndex(writeId));
    }
  }
}
