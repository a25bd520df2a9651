package io.rowshard.segment.replica;

import static io.rowshard.runtime.Disk.BLOCK_BYTES;
import static io.rowshard.segment.format.AlignedBufferPool.MAX_BUFFER_BYTES;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Disk;
import io.rowshard.runtime.EventLoop.Pool;
import io.rowshard.segment.context.IoScheduler;
import io.rowshard.segment.context.IoScheduler.IoClass;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.segment.format.ReplicaName.Kind;
import io.rowshard.segment.format.RunDescriptor;
import io.rowshard.segment.format.RunFormat;
import io.rowshard.segment.peer.WriteRunRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A run replica that is being written. Its disk operations run one after another, and the first
 * failure fails all later ones. The file gets its final name only when its content is synced.
 *
 * <p>A recycled file is overwritten to its end, so that nothing remains of the deleted run.
 */
final class RunUpload {
  /** A recycled file keeps its length if that pads the run by at most an eighth, and this much. */
  private static final int MAX_PADDING_BLOCK_COUNT = 16;

  private final IoScheduler scheduler;
  private final LocalDisk disk;
  private final long fileId;
  private final ReplicaName partialName;
  private final @Nullable ReplicaName recycledName;
  private CompletableFuture<Void> lastOperation = CompletableFuture.completedFuture(null);
  private long blockCount;
  private boolean complete;
  private boolean aborted;

  // Used only by the operations, whose order gives them exclusive access.
  private final RunFormat format;
  private Disk.@Nullable File file;
  private boolean isRecycled;
  private long fileBlockCount;

  /** Overwrites the file {@code recycledName}, or creates one if that is null. */
  RunUpload(
      IoScheduler scheduler, LocalDisk disk, long fileId, @Nullable ReplicaName recycledName) {
    this.scheduler = scheduler;
    this.disk = disk;
    this.fileId = fileId;
    this.partialName = new ReplicaName(fileId, 0, Kind.PARTIAL);
    this.recycledName = recycledName;
    this.format = new RunFormat(fileId);
  }

  /** Returns the length that a recycled file of {@code oldBlockCount} blocks gets for a run. */
  static long chooseFileBlockCount(long runBlockCount, long oldBlockCount) {
    long paddingCount = oldBlockCount - runBlockCount - 1;
    return paddingCount >= 0 && paddingCount <= getMaxPaddingCount(runBlockCount)
        ? oldBlockCount
        : runBlockCount + 1;
  }

  private static int getMaxPaddingCount(long runBlockCount) {
    return (int) Math.min(MAX_PADDING_BLOCK_COUNT, runBlockCount / 8);
  }

  /** Returns the length of the file, once the last write has completed. */
  long getFileBlockCount() {
    return fileBlockCount;
  }

  boolean acceptsBlock(long blockIndex) {
    return !complete && blockIndex == blockCount;
  }

  /** Returns the name that the file has after the last write. */
  ReplicaName getFinalName() {
    return new ReplicaName(fileId, blockCount, Kind.RUN);
  }

  /** Copies the request's blocks and writes them after all earlier ones. */
  CompletableFuture<Void> write(WriteRunRequest request) {
    ByteBuf source = request.blocks();
    long firstBlockIndex = blockCount;
    blockCount += source.readableBytes() / BLOCK_BYTES;
    complete = request.last();
    int tailBytes =
        complete && recycledName != null ? (getMaxPaddingCount(blockCount) + 1) * BLOCK_BYTES : 0;
    ByteBuffer blocks =
        disk.buffers.acquire(Math.min(source.readableBytes() + tailBytes, MAX_BUFFER_BYTES));
    source.getBytes(source.readerIndex(), blocks.limit(source.readableBytes()));
    blocks.flip();
    IoClass ioClass =
        switch (request.writeClass()) {
          case RECOVERY -> IoClass.REPLAY;
          case FLUSH -> IoClass.FLUSH;
          case MERGE, CODED, RECLAMATION -> IoClass.MERGE;
          case REPAIR -> IoClass.REPAIR;
        };
    ReplicaName finalName = complete ? getFinalName() : null;
    // The syncs take long but transfer little, so they occupy the scheduler's window only while
    // nothing else needs it. That saves a second task.
    boolean isSingleTask = lastOperation.isDone() && scheduler.isBackgroundIdle();
    LocalDisk.Task task =
        () -> {
          writeBlocks(blocks, firstBlockIndex, finalName);
          if (finalName != null && isSingleTask) {
            publishFile(finalName);
          }
        };
    lastOperation =
        lastOperation
            .thenCompose(
                previous ->
                    scheduler.schedule(
                        ioClass, blocks.remaining(), () -> submitUnlessAborted(task)))
            .whenComplete((written, failure) -> disk.buffers.release(blocks));
    if (finalName != null && !isSingleTask) {
      lastOperation =
          lastOperation.thenCompose(written -> submitUnlessAborted(() -> publishFile(finalName)));
    }
    return lastOperation;
  }

  private CompletableFuture<Void> submitUnlessAborted(LocalDisk.Task task) {
    return aborted
        ? CompletableFuture.failedFuture(
            new RpcException(Code.NOT_FOUND, "run " + ReplicaName.formatId(fileId) + " is deleted"))
        : disk.submit(Pool.REPLICA, task);
  }

  /** Drops the waiting operations, and deletes the file, under any name, after the running one. */
  CompletableFuture<Void> abort() {
    aborted = true;
    // The callers of write have received any earlier failure.
    return lastOperation
        .exceptionally(failure -> null)
        .thenCompose(
            previous -> {
              disk.deleteFile(partialName);
              disk.deleteFile(getFinalName());
              if (recycledName != null) {
                disk.deleteFile(recycledName);
              }
              return disk.submit(Pool.REPLICA, this::closeFile);
            });
  }

  /** {@code finalName} is null unless these are the last blocks. */
  private void writeBlocks(ByteBuffer blocks, long firstBlockIndex, @Nullable ReplicaName finalName)
      throws IOException {
    long invalidBlockIndex = format.findInvalidBlock(blocks, firstBlockIndex);
    if (invalidBlockIndex >= 0) {
      throw new RpcException(
          Code.CORRUPT,
          "run %s received a wrong checksum for block %d"
              .formatted(ReplicaName.formatId(fileId), invalidBlockIndex));
    }
    if (file == null) {
      file = openFile();
    }
    long offset = firstBlockIndex * BLOCK_BYTES;
    fileBlockCount = firstBlockIndex + blocks.remaining() / BLOCK_BYTES;
    if (finalName != null && isRecycled) {
      writeLastBlocks(file, offset, blocks, finalName);
    } else if (blocks.hasRemaining()) {
      file.write(offset, blocks);
    }
  }

  private Disk.File openFile() throws IOException {
    if (recycledName != null) {
      try {
        Disk.File recycledFile = disk.files.open(recycledName.toString(), Disk.Mode.DIRECT);
        isRecycled = true;
        return recycledFile;
      } catch (NoSuchFileException e) {
        // Another program has deleted the file, which held no replica.
      }
    }
    return disk.files.create(partialName.toString(), Disk.Mode.DIRECT);
  }

  /** Writes {@code blocks}, padding and the descriptor, in one operation if the buffer has room. */
  private void writeLastBlocks(Disk.File target, long offset, ByteBuffer blocks, ReplicaName run)
      throws IOException {
    long oldLength = target.getLength();
    fileBlockCount = chooseFileBlockCount(run.tag(), oldLength / BLOCK_BYTES);
    long length = fileBlockCount * BLOCK_BYTES;
    if (oldLength > length) {
      target.truncate(length);
    }
    long tailOffset = offset;
    if (length - offset > blocks.capacity()) {
      tailOffset += blocks.remaining();
      target.write(offset, blocks);
      blocks.limit(0);
    }
    int contentBytes = blocks.limit();
    RunDescriptor.writeTail(run, blocks.limit((int) (length - tailOffset)).position(contentBytes));
    target.write(tailOffset, blocks.flip());
  }

  private void publishFile(ReplicaName finalName) throws IOException {
    requireNonNull(file).sync();
    closeFile();
    if (isRecycled) {
      disk.files.rename(requireNonNull(recycledName).toString(), finalName.toString());
    } else {
      disk.files.rename(partialName.toString(), finalName.toString());
      disk.files.syncDirectory();
    }
  }

  private void closeFile() throws IOException {
    Disk.File openFile = file;
    file = null;
    if (openFile != null) {
      openFile.close();
    }
  }
}
