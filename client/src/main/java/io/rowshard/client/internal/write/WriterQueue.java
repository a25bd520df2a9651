package io.rowshard.client.internal.write;

import java.util.LinkedList;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The pending writes of one {@code RowWriter}, in sequence order, so that its flushes wait for no
 * other writer's stalled range. Confined to the loop.
 */
public final class WriterQueue {
  @SuppressWarnings("JdkObsolete") // An ArrayDeque that fails to grow loses all its elements.
  private final Queue<PendingWriteTracker.FlushWait> flushes = new LinkedList<>();

  private @Nullable PendingWrite oldest;
  private @Nullable PendingWrite newest;

  /** Allocates nothing. */
  void addWrite(PendingWrite write) {
    write.previousInWriter = newest;
    if (newest == null) {
      oldest = write;
    } else {
      newest.nextInWriter = write;
    }
    newest = write;
  }

  /** Allocates nothing. */
  void removeWrite(PendingWrite write) {
    if (write.previousInWriter == null) {
      oldest = write.nextInWriter;
    } else {
      write.previousInWriter.nextInWriter = write.nextInWriter;
    }
    if (write.nextInWriter == null) {
      newest = write.previousInWriter;
    } else {
      write.nextInWriter.previousInWriter = write.previousInWriter;
    }
    write.previousInWriter = null;
    write.nextInWriter = null;
  }

  /** All writes up to the sequence of {@code flush} must have been added. */
  void addFlush(PendingWriteTracker.FlushWait flush) {
    flushes.add(flush);
    finishFlushes();
  }

  void finishFlushes() {
    PendingWriteTracker.finishFlushes(flushes, oldest);
  }
}
