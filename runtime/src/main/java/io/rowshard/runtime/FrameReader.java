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
  /** Memory is reserved as bytes arrive, so a length prefix alone reserves at most this much. */
  private static final int INITIAL_CAPACITY_BYTES = 128 << 10;

  /** The receiver of frames. */
  interface Sink {
    /** Receives a frame's content, which is valid only during the call. */
    void deliver(ByteBuf frame);

    /** Reports that the stream cannot continue. The reader is already closed. */
    void fail(IOException cause);
  }

  /** Bounds the memory of incomplete frames over many connections. */
  static final class Budget {
    private final long maxBytes;
    private final Set<FrameReader> readersByLastProgress = new LinkedHashSet<>();
    private long usedBytes;

    Budget(long maxBytes) {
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
    int capacity =
        newSize <= oldCapacity
            ? oldCapacity
            : (int) Math.min(frameBytes, Math.max(INITIAL_CAPACITY_BYTES, 4L * newSize));
    ByteBuf frame;
    try {
      frame =
          partialFrame == null ? allocator.directBuffer(capacity) : partialFrame.capacity(capacity);
    } catch (OutOfMemoryError e) {
      fail("no direct memory for a frame of " + frameBytes + " bytes");
      return;
    }
    partialFrame = frame;
    budget.reserve(this, capacity - oldCapacity);
    frame.writeBytes(input, newSize - oldSize);
    if (newSize == frameBytes) {
      partialFrame = null;
      prefixByteCount = 0;
      budget.release(this, capacity);
      try {
        sink.deliver(frame);
      } finally {
        frame.release();
      }
    }
  }

  private void fail(String reason) {
    close();
    sink.fail(new IOException(reason));
  }

  /** Discards any incomplete frame and ignores further input. */
  void close() {
    closed = true;
    if (partialFrame != null) {
      budget.release(this, partialFrame.capacity());
      partialFrame.release();
      partialFrame = null;
    }
  }
}
