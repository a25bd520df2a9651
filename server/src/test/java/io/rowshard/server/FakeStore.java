package io.rowshard.server;

import static com.google.common.base.Preconditions.checkState;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.WriteBatch;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.storage.LostKeys;
import io.rowshard.storage.ParsedSelection;
import io.rowshard.storage.RangeStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A store that records its mutations, and whose background work completes when a test says so. */
public final class FakeStore implements RangeStore {
  public final List<Long> appliedSequences = new ArrayList<>();
  public final CompletableFuture<Void> load = new CompletableFuture<>();
  public final CompletableFuture<Void> replay = new CompletableFuture<>();
  public final CompletableFuture<Void> flush = new CompletableFuture<>();
  public final List<CompletableFuture<ByteBuf>> scans = new ArrayList<>();
  public long scanBufferBytes;
  public Runnable onApply = () -> {};
  public double compactionPressure;
  public int copiedBytes;
  public int openLoadCount;
  public int startedLoadCount;
  public int replayCount;
  public int flushCount;
  public int replayedPartCount;
  public boolean isClosed;

  /** An increment needs a load. */
  @Override
  public Result apply(MutationView mutation, ByteBuf redo, int maxCopiedBytes) {
    checkState(!isClosed, "the store is closed");
    if (mutation.getType().isReadModifyWrite() && !load.isDone()) {
      return new Result.NeedsLoad();
    }
    if (copiedBytes > maxCopiedBytes) {
      return new Result.ExceedsCopyLimit();
    }
    redo.writeZero(copiedBytes);
    onApply.run();
    appliedSequences.add(mutation.getSequence());
    return new Result.Applied(new byte[0], false);
  }

  @Override
  public Load startLoad(WriteBatch batch) {
    openLoadCount++;
    startedLoadCount++;
    return new Load() {
      @Override
      public CompletableFuture<Void> getCompletion() {
        return load;
      }

      @Override
      public void close() {
        openLoadCount--;
      }
    };
  }

  @Override
  public CompletableFuture<Void> replay(List<ByteBuf> redoRecords) {
    replayCount++;
    return replay;
  }

  @Override
  public CompletableFuture<Void> replayPart(List<ByteBuf> redoRecords) {
    replayedPartCount++;
    return replay;
  }

  @Override
  public void applyRedos(List<ByteBuf> redoRecords) {
    checkState(!isClosed, "the store is closed");
    redoRecords.forEach(redo -> appliedSequences.add(redo.getLong(redo.readerIndex())));
  }

  @Override
  public void freeze(byte[] checkpoint) {}

  @Override
  public CompletableFuture<Void> flushFrozen() {
    return flush;
  }

  @Override
  public CompletableFuture<Void> flush(byte[] checkpoint) {
    flushCount++;
    return flush;
  }

  @Override
  public void cancelRead(long readId, PeerIdentity caller) {}

  @Override
  public void setLostKeys(LostKeys lostKeys) {
    throw new UnsupportedOperationException();
  }

  @Override
  public byte[] takeCheckpoint() {
    return new byte[0];
  }

  @Override
  public CompletableFuture<byte[]> readCheckpoint() {
    throw new UnsupportedOperationException();
  }

  @Override
  public double getCompactionPressure() {
    return compactionPressure;
  }

  @Override
  public long getActiveMemtableBytes() {
    return 0;
  }

  @Override
  public int getActiveMaxRowBytes() {
    return 0;
  }

  @Override
  public void close() {
    isClosed = true;
  }

  @Override
  public CompletableFuture<ByteBuf> get(GetRequest request, PeerIdentity caller) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<ByteBuf> get(
      byte[] rowKey, ParsedSelection selection, PeerIdentity caller) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<ByteBuf> scan(ScanRequest request, PeerIdentity caller) {
    CompletableFuture<ByteBuf> page = new CompletableFuture<>();
    scans.add(page);
    return page;
  }

  @Override
  public long estimateScanBufferBytes(ScanRequest request) {
    return scanBufferBytes;
  }

  @Override
  public List<RunInfo> getRuns() {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<FileInfo> takeDiscardedFiles() {
    return List.of();
  }

  @Override
  public List<FileInfo> getPinnedFiles() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> awaitCompactions() {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean hasHashedKeys() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getStoredBytes() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getNewestTimestampMillis() {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean hasUnreadableRuns() {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean hasInheritedRuns() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<FileInfo> moveFile(long fileId, List<Integer> serverIds) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void trimInheritedRuns() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<byte @Nullable []> findSplitKey() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void startPurge() {
    throw new UnsupportedOperationException();
  }

  @Override
  public PurgeState getPurgeState() {
    throw new UnsupportedOperationException();
  }
}
