package io.rowshard.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Splits one connection's bytes into frames. A frame that arrives in one read is delivered without
 * a copy, and no buffer is held between frames.
 */
final class FrameReader {
  /** Memory is allocated as bytes arrive, so a length prefix alone takes at most this much. */
  private static final int INITIAL_CAPACITY_BYTES = 128 << 10;

  /** The receiver of frames. */
  interface Sink extends LargeFrameQueue.Receiver {
    /** Receives a frame's content, which is valid only during the call. */
    void deliver(ByteBuf frame);
  }

  /**
   * Bounds the memory of incomplete frames over many connections. With a {@link LargeFrameQueue},
   * {@code maxBytes} covers only small frames and the first bytes of those that wait.
   */
  static final class Budget {
    private final long maxBytes;
    private final @Nullable LargeFrameQueue largeFrames;
    private final Set<FrameReader> readersByLastProgress = new LinkedHashSet<>();
    private long usedBytes;

    Budget(long maxBytes) {
      this(maxBytes, null);
    }

    Budget(long maxBytes, @Nullable LargeFrameQueue largeFrames) {
      this.largeFrames = largeFrames;
      this.maxBytes = maxBytes;
    }

    /** Frees memory by failing the readers that have gone longest without receiving a byte. */
    private void reserve(FrameReader reader, int byteCount) {
      readersByLastProgress.remove(reader);
      usedBytes += byteCount;
      while (usedBytes > maxBytes && !readersByLastProgress.isEmpty()) {
        readersByLastProgress
            .iterator()
            .next()
            .fail("incomplete frames on this port exceed " + maxBytes + " bytes");
      }
      readersByLastProgress.add(reader);
    }

    private void release(FrameReader reader, int byteCount) {
      readersByLastProgress.remove(reader);
      usedBytes -= byteCount;
    }
  }

  private final int maxFrameBytes;
  private final Budget budget;
  private final ByteBufAllocator allocator;
  private final Sink sink;
  private int frameBytes;
  private int prefixByteCount;
  private @Nullable ByteBuf partialFrame;
  private LargeFrameQueue.@Nullable Reservation reservation;

  /** What {@link #partialFrame} takes of the budget, until its reservation is granted. */
  private int budgetBytes;

  private boolean closed;

  FrameReader(int maxFrameBytes, Budget budget, ByteBufAllocator allocator, Sink sink) {
    this.maxFrameBytes = maxFrameBytes;
    this.budget = budget;
    this.allocator = allocator;
    this.sink = sink;
  }

  /** Consumes {@code input}, which the caller still owns. */
  void read(ByteBuf input) {
    while (!closed && readPrefix(input)) {
      if (frameBytes < 0 || frameBytes > maxFrameBytes) {
        fail(
            "frame length %s exceeds the limit of %d bytes"
                .formatted(Integer.toUnsignedString(frameBytes), maxFrameBytes));
      } else if (partialFrame == null && input.readableBytes() >= frameBytes) {
        prefixByteCount = 0;
        sink.deliver(input.readSlice(frameBytes));
      } else if (input.isReadable()) {
        appendToPartialFrame(input);
      } else {
        return;
      }
    }
  }

  boolean hasPartialFrame() {
    return partialFrame != null;
  }

  private boolean readPrefix(ByteBuf input) {
    while (prefixByteCount < Connection.LENGTH_BYTES && input.isReadable()) {
      frameBytes = frameBytes << 8 | input.readUnsignedByte(); // Shifts out the previous length.
      prefixByteCount++;
    }
    return prefixByteCount == Connection.LENGTH_BYTES;
  }

  private void appendToPartialFrame(ByteBuf input) {
    int oldCapacity = partialFrame == null ? 0 : partialFrame.capacity();
    int oldSize = partialFrame == null ? 0 : partialFrame.writerIndex();
    int newSize = (int) Math.min(frameBytes, (long) oldSize + input.readableBytes());
    if (partialFrame == null
        && budget.largeFrames != null
        && frameBytes > LargeFrameQueue.MAX_SMALL_FRAME_BYTES) {
      reservation = budget.largeFrames.reserve(sink, frameBytes);
    }
    boolean isGranted = reservation != null && reservation.isGranted();
    // A paused connection still delivers its current read, and all its input after the peer's
    // close.
    long targetCapacity =
        reservation == null || isGranted
            ? Math.max(INITIAL_CAPACITY_BYTES, 4L * newSize)
            : Math.max(newSize, 2L * oldCapacity);
    int capacity =
        newSize <= oldCapacity ? oldCapacity : (int) Math.min(frameBytes, targetCapacity);
    ByteBuf frame;
    try {
      frame =
          partialFrame == null ? allocator.directBuffer(capacity) : partialFrame.capacity(capacity);
    } catch (OutOfMemoryError e) {
      fail("no direct memory for a frame of " + frameBytes + " bytes");
      return;
    }
    partialFrame = frame;
    if (reservation != null) {
      reservation.recordProgress(newSize, capacity);
    }
    if (isGranted) {
      releaseBudget();
    } else {
      budget.reserve(this, capacity - budgetBytes);
      budgetBytes = capacity;
    }
    frame.writeBytes(input, newSize - oldSize);
    if (newSize == frameBytes) {
      partialFrame = null;
      prefixByteCount = 0;
      releaseMemory();
      try {
        sink.deliver(frame);
      } finally {
        frame.release();
      }
    }
  }

  private void releaseBudget() {
    budget.release(this, budgetBytes);
    budgetBytes = 0;
  }

  private void releaseMemory() {
    releaseBudget();
    if (reservation != null) {
      reservation.release();
      reservation = null;
    }
  }

  private void fail(String reason) {
    close();
    sink.fail(new IOException(reason));
  }

  /** Discards any incomplete frame and ignores further input. */
  void close() {
    closed = true;
    releaseMemory();
    if (partialFrame != null) {
      partialFrame.release();
      partialFrame = null;
    }
  }
}
