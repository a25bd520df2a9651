package io.rowshard.segment.writer;

import io.rowshard.protocol.cluster.FileIds;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;

/** Issues one log's file IDs, and knows the lowest that garbage collection must still spare. */
public final class FileIdAllocator {
  /** In ascending order. */
  private final LongLinkedOpenHashSet pendingIds = new LongLinkedOpenHashSet();

  private long nextId;

  public FileIdAllocator(int logId) {
    nextId = FileIds.getFirstFileId(logId);
  }

  long allocate() {
    pendingIds.add(nextId);
    return nextId++;
  }

  /** Declares that {@code fileId} is on its way to metadata, or will never be. */
  void release(long fileId) {
    pendingIds.remove(fileId);
  }

  long getNextId() {
    return nextId;
  }

  long getFloor() {
    return pendingIds.isEmpty() ? nextId : pendingIds.firstLong();
  }
}
