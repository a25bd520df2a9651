package io.rowshard.segment.replica;

import static com.google.common.base.Preconditions.checkState;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Disk;
import io.rowshard.runtime.EventLoop.Pool;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.AlignedBufferPool;
import io.rowshard.segment.format.GroupFormat;
import io.rowshard.segment.format.GroupPayload;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.segment.peer.AppendRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Appends groups to a log replica that this process created. Only such a replica accepts appends,
 * so a fence needs no write and yet survives restarts and lost disks.
 *
 * <p>One synced write is in progress at a time, and it takes all groups that arrived during the
 * previous one. The file thus always holds a prefix of the groups.
 */
final class LogAppender {
  /** Above the owner's own limit on uncommitted bytes, so only a stalled disk reaches it. */
  private static final long MAX_QUEUED_BYTES = 128 << 20;

  private static final int BATCH_BUFFER_BYTES = 1 << 20;
  static final int PREWRITE_BYTES = 1 << 20;

  /** The groups of one write. */
  private static final class Batch {
    final List<ByteBuffer> buffers = new ArrayList<>(1);
    final List<CompletableFuture<Empty>> acknowledgements = new ArrayList<>(1);
    long byteCount;
    long lastLsn;
    final long arrivalNanos;

    Batch(long arrivalNanos) {
      this.arrivalNanos = arrivalNanos;
    }
  }

  private final SegmentContext context;
  private final LocalDisk disk;
  private final ReplicaName name;
  private final Disk.File file;

  private @Nullable Batch queuedBatch;
  private boolean writing;
  private boolean cancelled;
  private long writeOffset;
  private long fileBytes;
  private long firstLsn;
  private long lastAcceptedLsn;
  private long lastAcknowledgedLsn;
  private long acknowledgedBytes;
  private @Nullable IOException refusal;
  private @Nullable Runnable onClosed;

  LogAppender(
      SegmentContext context, LocalDisk disk, ReplicaName name, Disk.File file, long fileBytes) {
    this.context = context;
    this.disk = disk;
    this.name = name;
    this.file = file;
    this.fileBytes = fileBytes & -Disk.BLOCK_BYTES;
  }

  /** Returns the first acknowledged LSN, or 0. */
  long getFirstLsn() {
    return lastAcknowledgedLsn == 0 ? 0 : firstLsn;
  }

  /** Returns the last acknowledged LSN, or 0. It never changes after a {@link #fence}. */
  long getLastLsn() {
    return lastAcknowledgedLsn;
  }

  /** Returns the size of the groups that are written or being written. */
  long getGroupBytes() {
    return writeOffset;
  }

  /** Returns the size of the acknowledged groups, which start the file. */
  long getAcknowledgedBytes() {
    return acknowledgedBytes;
  }

  long getFileBytes() {
    return fileBytes;
  }

  void checkWritable() throws IOException {
    if (refusal != null) {
      throw refusal;
    }
  }

  /** Refuses later appends, and those that have not been acknowledged yet. */
  void fence() {
    refusal = new RpcException(Code.FENCED, name + " is fenced by a recovery");
  }

  /** Like {@link #fence}, but the owner continues on another segment. */
  void stop() {
    refuseAppends(new RpcException(Code.UNAVAILABLE, "the holder of " + name + " is stopping"));
  }

  CompletableFuture<Empty> append(AppendRequest request) throws IOException {
    if (refusal == null) {
      refusal = findRefusal(request);
    }
    checkWritable();
    if (firstLsn == 0) {
      firstLsn = request.lsn();
    }
    lastAcceptedLsn = request.lsn();
    if (queuedBatch == null) {
      queuedBatch = new Batch(context.getNowNanos());
    }
    CompletableFuture<Empty> acknowledgement = new CompletableFuture<>();
    queuedBatch.acknowledgements.add(acknowledgement);
    addFrame(queuedBatch, request);
    startNextOperation();
    return acknowledgement;
  }

  /** Returns whether a part of the file that appends will reach has never been written. */
  boolean needsPrewrite() {
    return refusal == null && !cancelled && fileBytes < context.config().segmentBytes();
  }

  boolean isWriting() {
    return writing;
  }

  /**
   * Extends the file with zeros. A later write over them changes no file system metadata, so its
   * sync is several times faster.
   */
  CompletableFuture<Void> prewriteFile() {
    checkState(!writing && needsPrewrite(), "%s cannot be pre-written now", name);
    writing = true;
    long offset = fileBytes;
    int byteCount = (int) Math.min(PREWRITE_BYTES, context.config().segmentBytes() - offset);
    disk.allocateBytes(byteCount);
    LocalDisk.Task task =
        () -> {
          ByteBuffer zeros = disk.buffers.acquire(byteCount);
          AlignedBufferPool.fillZeros(zeros, byteCount);
          writeBuffers(offset, List.of(zeros));
        };
    CompletableFuture<Void> written = disk.submit(Pool.LOG, task);
    context
        .loop()
        .observe(
            written,
            unused -> {
              disk.recordLogWrite(/* hasFailed= */ false);
              fileBytes = offset + byteCount;
              finishOperation();
            },
            failure -> {
              disk.recordLogWrite(/* hasFailed= */ true);
              refuseAppends(failure);
              finishOperation();
            });
    return written;
  }

  /** Drops the groups that wait for the disk. The owner has sent them to another segment. */
  void cancelAppends() {
    cancelled = true;
  }

  /** Closes the file, and runs {@code callback} when no write can reach it any more. */
  void close(Runnable callback) {
    refuseAppends(new RpcException(Code.NOT_FOUND, name + " is deleted"));
    onClosed = callback;
    startNextOperation();
  }

  private @Nullable IOException findRefusal(AppendRequest request) {
    int length = request.payload().readableBytes();
    boolean consecutive = firstLsn == 0 ? request.lsn() > 0 : request.lsn() == lastAcceptedLsn + 1;
    if (!consecutive || length > GroupPayload.MAX_BYTES) {
      return new RpcException(
          Code.INVALID_ARGUMENT,
          "%s cannot append lsn=%d with length=%d after lsn=%d"
              .formatted(name, request.lsn(), length, lastAcceptedLsn));
    }
    if (GroupPayload.computeChecksum(request.payload()) != request.checksum()) {
      return new RpcException(
          Code.CORRUPT, name + " received a wrong checksum for lsn=" + request.lsn());
    }
    if (queuedBatch != null && queuedBatch.byteCount > MAX_QUEUED_BYTES) {
      return new RpcException(
          Code.UNAVAILABLE, name + " waits for the disk with queuedBytes=" + queuedBatch.byteCount);
    }
    return null;
  }

  private void addFrame(Batch batch, AppendRequest request) {
    ByteBuf payload = request.payload();
    int length = payload.readableBytes();
    int frameBytes = GroupFormat.getFrameBytes(length);
    ByteBuffer buffer = getWritableBuffer(batch, frameBytes);
    GroupFormat.writeHeader(
        buffer, name, new GroupFormat.Header(request.lsn(), length, request.checksum()));
    for (int copiedBytes = 0; copiedBytes < length; ) {
      buffer = getWritableBuffer(batch, length - copiedBytes);
      int partBytes = Math.min(buffer.remaining(), length - copiedBytes);
      payload.getBytes(
          payload.readerIndex() + copiedBytes, buffer.limit(buffer.position() + partBytes));
      buffer.limit(buffer.capacity());
      copiedBytes += partBytes;
    }
    AlignedBufferPool.fillZeros(buffer, AlignedBufferPool.alignUp(buffer.position()));
    batch.byteCount += frameBytes;
    batch.lastLsn = request.lsn();
  }

  private ByteBuffer getWritableBuffer(Batch batch, int expectedBytes) {
    List<ByteBuffer> buffers = batch.buffers;
    if (buffers.isEmpty() || !buffers.get(buffers.size() - 1).hasRemaining()) {
      // Each buffer is one sync, so a batch that can still grow gets space for more groups.
      int minBytes = writing ? Math.min(BATCH_BUFFER_BYTES, context.config().segmentBytes()) : 0;
      int byteCount = Math.max(minBytes, expectedBytes);
      buffers.add(disk.buffers.acquire(Math.min(byteCount, AlignedBufferPool.MAX_BUFFER_BYTES)));
    }
    return buffers.get(buffers.size() - 1);
  }

  private void startNextOperation() {
    if (writing) {
      return;
    }
    if (queuedBatch != null) {
      Batch batch = queuedBatch;
      queuedBatch = null;
      writeBatch(batch);
    } else if (onClosed != null) {
      Runnable callback = onClosed;
      onClosed = null;
      context
          .loop()
          .observe(
              disk.submit(Pool.LOG, file::close),
              closed -> callback.run(),
              failure -> callback.run());
    }
  }

  private void finishOperation() {
    writing = false;
    startNextOperation();
  }

  private void writeBatch(Batch batch) {
    if (cancelled) {
      refuseAppends(new RpcException(Code.UNAVAILABLE, name + " is abandoned by its owner"));
    }
    if (refusal != null) {
      batch.buffers.forEach(disk.buffers::release);
      acknowledgeBatch(batch);
      return;
    }
    writing = true;
    long offset = writeOffset;
    writeOffset += batch.byteCount;
    fileBytes = Math.max(fileBytes, writeOffset);
    context.scheduler().recordLogBytes(batch.byteCount);
    context.metrics().syncs.increment(batch.buffers.size());
    context.metrics().logBytes.increment((double) batch.byteCount);
    context
        .loop()
        .observe(
            disk.submit(Pool.LOG, () -> writeBuffers(offset, batch.buffers)),
            written -> {
              disk.recordLogWrite(/* hasFailed= */ false);
              context.scheduler().recordAppendDelay(context.getNowNanos() - batch.arrivalNanos);
              acknowledgeBatch(batch);
            },
            failure -> {
              disk.recordLogWrite(/* hasFailed= */ true);
              refuseAppends(failure);
              acknowledgeBatch(batch);
            });
  }

  /** Writes and releases {@code buffers}. Blocks. */
  private void writeBuffers(long offset, List<ByteBuffer> buffers) throws IOException {
    try {
      // A write beyond the end would hide a truncation, and no scan could reach its groups.
      long length = file.getLength();
      if (length < offset) {
        throw new IOException(
            "%s is truncated to length=%d, below offset=%d".formatted(name, length, offset));
      }
      long nextOffset = offset;
      for (ByteBuffer buffer : buffers) {
        int byteCount = buffer.flip().remaining();
        file.write(nextOffset, buffer);
        nextOffset += byteCount;
      }
    } finally {
      buffers.forEach(disk.buffers::release);
    }
  }

  private void acknowledgeBatch(Batch batch) {
    IOException failure = refusal;
    if (failure == null) {
      lastAcknowledgedLsn = batch.lastLsn;
      acknowledgedBytes += batch.byteCount;
    }
    finishOperation();
    for (CompletableFuture<Empty> acknowledgement : batch.acknowledgements) {
      if (failure == null) {
        acknowledgement.complete(Empty.getDefaultInstance());
      } else {
        acknowledgement.completeExceptionally(failure);
      }
    }
  }

  /** The file's content after a failed write is unknown, so nothing may be appended behind it. */
  private void refuseAppends(IOException cause) {
    if (refusal == null) {
      refusal = cause;
    }
  }
}
