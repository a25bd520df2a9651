package io.rowshard.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.RunFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Run files in a map, with random latency and optional failures. */
final class InMemoryRunFiles implements RunFiles {

  final Map<Long, byte[]> contents = new TreeMap<>();
  final Set<Long> damagedFileIds = new HashSet<>();
  final Map<Long, Integer> redundancyByFileId = new HashMap<>();
  final Set<Long> unreadableFileIds = new HashSet<>();
  final Set<Long> misplacedFileIds = new HashSet<>();
  final Map<Long, Integer> maxReadBytesByFileId = new HashMap<>();
  final List<WriteClass> writeClasses = new ArrayList<>();
  double failureProbability;

  /** The number of reads and appends that succeed before one fails, or negative for all. */
  int successCount = -1;

  long maxLatencyNanos = 2_000_000;
  boolean isClusterFull;
  boolean refusesReclamation;
  int openWriterCount;
  long repairCheckCount;
  long readCount;
  long readBytes;
  long pendingReadBytes;
  int largeReadBytes = Integer.MAX_VALUE;
  int maxConcurrentLargeReadCount;

  private final EventLoop loop;
  private final ByteBufAllocator allocator;
  private long lastFileId;
  private int largeReadCount;

  InMemoryRunFiles(EventLoop loop, ByteBufAllocator allocator) {
    this.loop = loop;
    this.allocator = allocator;
  }

  FileInfo addFile(byte[] bytes) {
    contents.put(++lastFileId, bytes);
    return FileInfo.newBuilder().setFileId(lastFileId).setLength(bytes.length).build();
  }

  private <T> CompletableFuture<T> completeLater(Supplier<T> result) {
    CompletableFuture<T> future = new CompletableFuture<>();
    loop.schedule(
        loop.getRandom().nextLong(maxLatencyNanos),
        () -> {
          if (successCount-- == 0 || loop.getRandom().nextDouble() < failureProbability) {
            future.completeExceptionally(new IOException("injected failure"));
          } else {
            future.complete(result.get());
          }
        });
    return future;
  }

  @Override
  public boolean isDamaged(FileInfo file) {
    return damagedFileIds.contains(file.getFileId());
  }

  @Override
  public boolean isConfirmedReadable(FileInfo file) {
    return getRedundancy(file) >= 0;
  }

  @Override
  public int getRedundancy(FileInfo file) {
    return redundancyByFileId.getOrDefault(file.getFileId(), isDamaged(file) ? 1 : 2);
  }

  @Override
  public Writer createWriter(WriteClass writeClass) {
    openWriterCount++;
    writeClasses.add(writeClass);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    return new Writer() {
      @Override
      public CompletableFuture<Void> append(ByteBuf chunk) {
        bytes.writeBytes(ByteBufUtil.getBytes(chunk));
        chunk.release();
        return refusesReclamation && writeClass == WriteClass.RECLAMATION
            ? CompletableFuture.failedFuture(new IOException("the disk is full"))
            : completeLater(() -> null);
      }

      @Override
      public CompletableFuture<FileInfo> finish(ByteBuf lastChunk) {
        return append(lastChunk).thenApply(unused -> addFile(bytes.toByteArray()));
      }

      @Override
      public void close() {
        openWriterCount--;
      }
    };
  }

  @Override
  public CompletableFuture<ByteBuf> read(
      FileInfo file, long offset, int length, Priority priority) {
    if (unreadableFileIds.contains(file.getFileId())) {
      readCount++;
      return CompletableFuture.failedFuture(new IOException("no replica can be read"));
    }
    readCount++;
    readBytes += length;
    maxReadBytesByFileId.merge(file.getFileId(), length, Math::max);
    pendingReadBytes += length;
    int weight = length >= largeReadBytes ? 1 : 0;
    largeReadCount += weight;
    maxConcurrentLargeReadCount = Math.max(maxConcurrentLargeReadCount, largeReadCount);
    return completeLater(
            () ->
                allocator
                    .buffer(length)
                    .writeBytes(contents.get(file.getFileId()), (int) offset, length))
        .whenComplete(
            (bytes, failure) -> {
              largeReadCount -= weight;
              pendingReadBytes -= length;
            });
  }

  @Override
  public boolean needsRepair(FileInfo file) {
    repairCheckCount++;
    return isDamaged(file) || misplacedFileIds.contains(file.getFileId());
  }

  @Override
  public long getHealthVersion() {
    return List.of(damagedFileIds, misplacedFileIds).hashCode();
  }

  @Override
  public @Nullable ShardRepair createShardRepair(FileInfo file) {
    return null;
  }

  @Override
  public boolean canMove(FileInfo file, List<Integer> serverIds) {
    return !isDamaged(file);
  }

  @Override
  public Writer createMoveWriter(List<Integer> serverIds) {
    return createWriter(WriteClass.MERGE);
  }

  @Override
  public ShardRepair createShardMove(FileInfo file, List<Integer> serverIds) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean canCode(FileInfo file) {
    return false;
  }

  @Override
  public boolean isClusterFull() {
    return isClusterFull;
  }
}
