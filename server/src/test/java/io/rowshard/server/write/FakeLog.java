package io.rowshard.server.write;

import io.netty.buffer.ByteBuf;
import io.rowshard.segment.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.Deque;

/** A log whose groups and barriers complete when a test says so. */
public final class FakeLog implements ReplicatedLog {
  private final Deque<Runnable> callbacks = new ArrayDeque<>();
  private long groupCount;
  long requiredFlushLsn;

  long getGroupCount() {
    return groupCount;
  }

  void completeOldest() {
    callbacks.remove().run();
  }

  public void completeAll() {
    while (!callbacks.isEmpty()) {
      completeOldest();
    }
  }

  @Override
  public long append(ByteBuf records, Runnable onCommit) {
    records.release();
    callbacks.add(onCommit);
    return ++groupCount;
  }

  @Override
  public void confirmOwnership(Runnable onConfirm) {
    callbacks.add(onConfirm);
  }

  @Override
  public void awaitBarrier(Runnable onConfirm) {
    callbacks.add(onConfirm);
  }

  @Override
  public void release(long lsn) {}

  @Override
  public long getRequiredFlushLsn() {
    return requiredFlushLsn;
  }

  @Override
  public long getStallNanos() {
    return 0;
  }

  @Override
  public long retireSegments() {
    throw new UnsupportedOperationException();
  }
}
