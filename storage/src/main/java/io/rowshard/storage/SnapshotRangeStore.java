package io.rowshard.storage;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.WriteBatch;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.storage.entry.Bytes;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The store of a snapshot's range, which is repaired but never read, written, merged or purged. */
final class SnapshotRangeStore implements RangeStore {
  private static final String UNSUPPORTED_MESSAGE = "the range belongs to a snapshot";

  private final SnapshotRepairer repairer;

  SnapshotRangeStore(SnapshotRepairer repairer) {
    this.repairer = repairer;
  }

  @Override
  public List<RunInfo> getRuns() {
    return repairer.getRuns();
  }

  @Override
  public List<FileInfo> takeDiscardedFiles() {
    return repairer.takeDiscardedFiles();
  }

  @Override
  public CompletableFuture<Void> awaitCompactions() {
    return repairer.awaitIdle();
  }

  @Override
  public CompletableFuture<FileInfo> moveFile(long fileId, List<Integer> serverIds) {
    return repairer.moveFile(fileId, serverIds);
  }

  @Override
  public void close() {
    repairer.close();
  }

  @Override
  public void setLostKeys(LostKeys lostKeys) {
    // A snapshot evaluates no mutation.
  }

  @Override
  public CompletableFuture<byte[]> readCheckpoint() {
    return CompletableFuture.completedFuture(takeCheckpoint());
  }

  @Override
  public byte[] takeCheckpoint() {
    return Bytes.EMPTY;
  }

  @Override
  public List<FileInfo> getPinnedFiles() {
    return List.of();
  }

  @Override
  public double getCompactionPressure() {
    return 0;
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
  public long getStoredBytes() {
    return 0; // The runs count for the source table.
  }

  @Override
  public long estimateScanBufferBytes(ScanRequest request) {
    return 0;
  }

  @Override
  public void cancelRead(long readId, PeerIdentity caller) {}

  @Override
  public CompletableFuture<byte @Nullable []> findSplitKey() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<ByteBuf> get(GetRequest request, PeerIdentity caller) {
    return CompletableFuture.failedFuture(new IOException(UNSUPPORTED_MESSAGE));
  }

  @Override
  public CompletableFuture<ByteBuf> get(
      byte[] rowKey, ParsedSelection selection, PeerIdentity caller) {
    return CompletableFuture.failedFuture(new IOException(UNSUPPORTED_MESSAGE));
  }

  @Override
  public CompletableFuture<ByteBuf> scan(ScanRequest request, PeerIdentity caller) {
    return CompletableFuture.failedFuture(new IOException(UNSUPPORTED_MESSAGE));
  }

  @Override
  public Result apply(MutationView mutation, ByteBuf redo, int maxCopiedBytes) {
    return new Result.Rejected(UNSUPPORTED_MESSAGE);
  }

  @Override
  public void applyRedos(List<ByteBuf> redoRecords) {
    checkArgument(redoRecords.isEmpty(), UNSUPPORTED_MESSAGE);
  }

  @Override
  public Load startLoad(WriteBatch batch) {
    throw createUnsupportedFailure();
  }

  @Override
  public CompletableFuture<Void> replay(List<ByteBuf> redoRecords) {
    throw createUnsupportedFailure();
  }

  @Override
  public CompletableFuture<Void> replayPart(List<ByteBuf> redoRecords) {
    throw createUnsupportedFailure();
  }

  @Override
  public CompletableFuture<Void> flush(byte[] checkpoint) {
    throw createUnsupportedFailure();
  }

  @Override
  public void freeze(byte[] checkpoint) {
    throw createUnsupportedFailure();
  }

  @Override
  public CompletableFuture<Void> flushFrozen() {
    throw createUnsupportedFailure();
  }

  @Override
  public boolean hasHashedKeys() {
    throw createUnsupportedFailure();
  }

  @Override
  public long getNewestTimestampMillis() {
    throw createUnsupportedFailure();
  }

  @Override
  public boolean hasUnreadableRuns() {
    throw createUnsupportedFailure();
  }

  @Override
  public boolean hasInheritedRuns() {
    throw createUnsupportedFailure();
  }

  @Override
  public void trimInheritedRuns() {
    throw createUnsupportedFailure();
  }

  @Override
  public void startPurge() {
    throw createUnsupportedFailure();
  }

  @Override
  public PurgeState getPurgeState() {
    throw createUnsupportedFailure();
  }

  private static UnsupportedOperationException createUnsupportedFailure() {
    return new UnsupportedOperationException(UNSUPPORTED_MESSAGE);
  }
}
