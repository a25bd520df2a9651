package io.rowshard.segment.replica;

import static io.rowshard.runtime.Disk.BLOCK_BYTES;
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
import io.rowshard.segment.format.RunFormat;
import io.rowshard.segment.peer.WriteRunRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A run replica that is being written. Its disk operations run one after another, and the first
 * failure fails all later ones. The file gets its final name only when its content is synced.
 */
final class RunUpload {
  private final IoScheduler scheduler;
  private final LocalDisk disk;
  private final ReplicaName partialName;
  private CompletableFuture<Void> lastOperation = CompletableFuture.completedFuture(null);
  private long blockCount;
  private boolean complete;
  private boolean aborted;

  // Used only by the operations, whose order gives them exclusive access.
  private final RunFormat format;
  private Disk.@Nullable File file;

  RunUpload(IoScheduler scheduler, LocalDisk disk, long fileId) {
    this.scheduler = scheduler;
    this.disk = disk;
    this.partialName = new ReplicaName(fileId, 0, Kind.PARTIAL);
    this.format = new RunFormat(fileId);
  }

  boolean acceptsBlock(long blockIndex) {
    return !complete && blockIndex == blockCount;
  }

  /** Returns the name that the file has after the last write. */
  ReplicaName getFinalName() {
    return new ReplicaName(partialName.fileId(), blockCount, Kind.RUN);
  }

  /** Copies the request's blocks and writes them after all earlier ones. */
  CompletableFuture<Void> write(WriteRunRequest request) {
    ByteBuf source = request.blocks();
    ByteBuffer blocks = disk.buffers.acquire(source.readableBytes());
    source.getBytes(source.readerIndex(), blocks.limit(source.readableBytes()));
    blocks.flip();
    long firstBlockIndex = blockCount;
    blockCount += source.readableBytes() / BLOCK_BYTES;
    complete = request.last();
    IoClass ioClass =
        switch (request.writeClass()) {
          case RECOVERY -> IoClass.REPLAY;
          case FLUSH -> IoClass.FLUSH;
          case MERGE, CODED, RECLAMATION -> IoClass.MERGE;
          case REPAIR -> IoClass.REPAIR;
        };
    lastOperation =
        lastOperation
            .thenCompose(
                previous ->
                    scheduler.schedule(
                        ioClass,
                        blocks.remaining(),
                        () -> submitUnlessAborted(() -> writeBlocks(blocks, firstBlockIndex))))
            .whenComplete((written, failure) -> disk.buffers.release(blocks));
    if (complete) {
      // The syncs take long but transfer little, so they do not occupy the scheduler's window.
      ReplicaName finalName = getFinalName();
      lastOperation =
          lastOperation.thenCompose(written -> submitUnlessAborted(() -> publishFile(finalName)));
    }
    return lastOperation;
  }

  private CompletableFuture<Void> submitUnlessAborted(LocalDisk.Task task) {
    return aborted
        ? CompletableFuture.failedFuture(
            new RpcException(Code.NOT_FOUND, partialName + " is deleted"))
        : disk.submit(Pool.REPLICA, task);
  }

  /**
   * Drops the waiting operations, and deletes the file, under either name, after the running one.
   */
  CompletableFuture<Void> abort() {
    aborted = true;
    // The callers of write have received any earlier failure.
    return lastOperation
        .exceptionally(failure -> null)
        .thenCompose(
            previous -> {
              disk.deleteFile(partialName);
              disk.deleteFile(getFinalName());
              return disk.submit(Pool.REPLICA, this::closeFile);
            });
  }

  private void writeBlocks(ByteBuffer blocks, long firstBlockIndex) throws IOException {
    long invalidBlockIndex = format.findInvalidBlock(blocks, firstBlockIndex);
    if (invalidBlockIndex >= 0) {
      throw new RpcException(
          Code.CORRUPT, partialName + " received a wrong checksum for block " + invalidBlockIndex);
    }
    if (file == null) {
      file = disk.files.create(partialName.toString(), Disk.Mode.DIRECT);
    }
    if (blocks.hasRemaining()) {
      file.write(firstBlockIndex * BLOCK_BYTES, blocks);
    }
  }

  private void publishFile(ReplicaName finalName) throws IOException {
    requireNonNull(file).sync();
    closeFile();
    disk.files.rename(partialName.toString(), finalName.toString());
    disk.files.syncDirectory();
  }

  private void closeFile() throws IOException {
    Disk.File openFile = file;
    file = null;
    if (openFile != null) {
      openFile.close();
    }
  }
}
