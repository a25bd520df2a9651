package io.rowshard.segment.writer;

import static com.google.common.base.Preconditions.checkState;
import static io.rowshard.runtime.Disk.BLOCK_BYTES;
import static io.rowshard.segment.format.RunFormat.CONTENT_BYTES;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.segment.RunFiles;
import io.rowshard.segment.RunFiles.WriteClass;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.segment.format.RunFormat;
import io.rowshard.segment.peer.Peers.Traffic;
import io.rowshard.segment.peer.Placement;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.segment.peer.WriteRunRequest;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Streams one run to three replicas, with a few requests in flight. A replica that fails fails the
 * whole file.
 *
 * <p>A late request may only be waiting in its holder's scheduler. A flush therefore probes the
 * holders, and fails only if the probe is late too and a healthy server could replace its holder.
 * Merges and repairs wait, because they would lose more work and no write waits for them.
 */
final class RunWriter implements RunFiles.Writer {
  private static final int MAX_IN_FLIGHT_COUNT = 3;

  /** A request, and then its probe, may each take this many times as long as an append. */
  private static final int TIMEOUT_FACTOR = 3;

  private final SegmentContext context;
  private final WriterContext writer;
  private final WriteClass writeClass;
  private final LatenessTimer latenessTimer;
  private final Consumer<RunWriter> onClose;
  private final long fileId;
  private final IntSupplier rotationChooser;
  private final RunFormat format;
  private final int requestContentBytes;

  private final ArrayDeque<ByteBuf> unsentChunks = new ArrayDeque<>();
  private final ArrayDeque<ReplicatedCall> calls = new ArrayDeque<>();
  private final ArrayDeque<CompletableFuture<Void>> blockedAppends = new ArrayDeque<>();
  private final CompletableFuture<FileInfo> result = new CompletableFuture<>();

  /** Empty until the first request, so that the choice reflects the latest failures. */
  private List<SegmentReplica> replicas = List.of();

  private int rotation;
  private @Nullable ReplicatedCall probe;
  private long length;
  private long unsentBytes;
  private long sentBlockCount;
  private boolean finishing;
  private boolean lastRequestSent;
  private @Nullable IOException failure;

  RunWriter(
      SegmentContext context,
      WriterContext writer,
      WriteClass writeClass,
      LatenessPolicy latenessPolicy,
      IntSupplier rotationChooser,
      Consumer<RunWriter> onClose) {
    this.context = context;
    this.writer = writer;
    this.writeClass = writeClass;
    this.latenessTimer =
        new LatenessTimer(
            context.loop(),
            latenessPolicy,
            TIMEOUT_FACTOR,
            this::findWatchedCall,
            this::onLateCall);
    this.onClose = onClose;
    this.fileId = writer.fileIds().allocate();
    this.rotationChooser = rotationChooser;
    this.format = new RunFormat(fileId);
    this.requestContentBytes = context.config().runChunkBytes() / BLOCK_BYTES * CONTENT_BYTES;
  }

  long getFileId() {
    return fileId;
  }

  /** Returns the future of {@link #finish}, which also fails if an earlier append does. */
  CompletableFuture<FileInfo> getResult() {
    return result;
  }

  /** Overrides the placement. A shard has one holder. Call it before any append. */
  void setHolders(List<SegmentReplica> holders) {
    replicas = holders;
  }

  boolean hasLostReplica() {
    return writer.placement().hasLostReplica(replicas);
  }

  @Override
  public CompletableFuture<Void> append(ByteBuf chunk) {
    addChunk(chunk, false);
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    CompletableFuture<Void> writable = new CompletableFuture<>();
    if (hasCapacity()) {
      writable.complete(null);
    } else {
      blockedAppends.addLast(writable);
    }
    return writable;
  }

  @Override
  public CompletableFuture<FileInfo> finish(ByteBuf lastChunk) {
    addChunk(lastChunk, true);
    return result;
  }

  @Override
  public void close() {
    if (!result.isDone()) {
      abort(new IOException("the writer of run " + ReplicaName.formatId(fileId) + " is closed"));
    }
    writer.fileIds().release(fileId);
    onClose.accept(this);
  }

  /** Abandons the file, unless it is already durable. The futures fail in a later task. */
  void abort(IOException cause) {
    if (failure != null || result.isDone()) {
      return;
    }
    failure = cause;
    calls.clear();
    unsentChunks.forEach(ByteBuf::release);
    unsentChunks.clear();
    writer.discardFile(fileId, replicas, Traffic.BULK);
    context
        .loop()
        .execute(
            () -> {
              blockedAppends.forEach(writable -> writable.completeExceptionally(cause));
              result.completeExceptionally(cause);
            });
  }

  private void addChunk(ByteBuf chunk, boolean last) {
    checkState(!finishing, "run %s is already finished", fileId);
    finishing = last;
    if (failure != null) {
      chunk.release();
      return;
    }
    length += chunk.readableBytes();
    unsentBytes += chunk.readableBytes();
    unsentChunks.addLast(chunk);
    sendRequests();
  }

  private boolean hasCapacity() {
    return unsentBytes < requestContentBytes;
  }

  private void sendRequests() {
    while (failure == null
        && !lastRequestSent
        && calls.size() < MAX_IN_FLIGHT_COUNT
        && (finishing || !hasCapacity())) {
      if (replicas.isEmpty()) {
        rotation = rotationChooser.getAsInt();
        replicas = writer.placement().chooseRunReplicas(rotation, IntList.of());
      }
      if (replicas.isEmpty()) {
        abort(new RpcException(Code.UNAVAILABLE, "fewer than 3 machines are available"));
      } else {
        sendRequest();
      }
    }
  }

  private void sendRequest() {
    ByteBuf blocks = encodeBlocks((int) Math.min(unsentBytes, requestContentBytes));
    lastRequestSent = finishing && unsentBytes == 0;
    long backlogBytes = (long) calls.size() * context.config().runChunkBytes();
    ReplicatedCall call =
        new ReplicatedCall(replicas, context.getNowNanos(), backlogBytes + blocks.readableBytes());
    calls.addLast(call);
    for (int i = 0; i < replicas.size(); i++) {
      int replicaIndex = i;
      SegmentReplica replica = replicas.get(i);
      writer
          .peers()
          .call(
              replica.getServerId(),
              Traffic.BULK,
              SegmentMethods.WRITE_RUN,
              new WriteRunRequest(
                  fileId,
                  replica.getIncarnation(),
                  writeClass,
                  sentBlockCount,
                  lastRequestSent,
                  blocks),
              written -> onAcknowledged(call, replicaIndex),
              cause -> onReplicaFailed(replica.getServerId(), cause));
    }
    sentBlockCount += blocks.readableBytes() / BLOCK_BYTES;
    blocks.release();
    if (writeClass.isFlush()) {
      latenessTimer.start();
    }
  }

  private ByteBuf encodeBlocks(int contentBytes) {
    int blockCount = (int) RunFormat.getBlockCount(contentBytes);
    ByteBuf blocks = context.allocator().ioBuffer(blockCount * BLOCK_BYTES);
    for (int i = 0; i < blockCount; i++) {
      int blockContentBytes = Math.min(CONTENT_BYTES, contentBytes - i * CONTENT_BYTES);
      takeUnsentBytes(blockContentBytes, blocks);
      blocks.writeZero(BLOCK_BYTES - blockContentBytes);
    }
    format.writeTrailers(blocks.nioBuffer(), sentBlockCount);
    while (!unsentChunks.isEmpty() && !unsentChunks.getFirst().isReadable()) {
      unsentChunks.removeFirst().release();
    }
    return blocks;
  }

  private void takeUnsentBytes(int byteCount, ByteBuf target) {
    unsentBytes -= byteCount;
    for (int remainingBytes = byteCount; remainingBytes > 0; ) {
      ByteBuf chunk = unsentChunks.getFirst();
      int partBytes = Math.min(remainingBytes, chunk.readableBytes());
      target.writeBytes(chunk, partBytes);
      remainingBytes -= partBytes;
      if (!chunk.isReadable()) {
        unsentChunks.removeFirst().release();
      }
    }
  }

  private void onAcknowledged(ReplicatedCall call, int replicaIndex) {
    call.acknowledge(replicaIndex, context.getNowNanos());
    while (!calls.isEmpty() && calls.getFirst().isComplete()) {
      calls.removeFirst();
    }
    sendRequests();
    while (failure == null && hasCapacity() && !blockedAppends.isEmpty()) {
      blockedAppends.removeFirst().complete(null);
    }
    if (failure == null && lastRequestSent && calls.isEmpty()) {
      FileInfo.Builder file =
          FileInfo.newBuilder()
              .setFileId(fileId)
              .setLength(length)
              .setIncarnationHash(Replicas.hashIncarnations(replicas));
      replicas.forEach(replica -> file.addServerIds(replica.getServerId()));
      result.complete(file.build());
    }
  }

  private void onReplicaFailed(int serverId, IOException cause) {
    if (failure == null) {
      writer.placement().reportFailure(serverId);
      fail(RpcException.getCode(cause), "server " + serverId + " failed: " + cause.getMessage());
    }
  }

  private @Nullable ReplicatedCall findWatchedCall() {
    return probe == null || calls.isEmpty() ? calls.peekFirst() : probe;
  }

  private void onLateCall(ReplicatedCall call) {
    if (call != probe) {
      sendProbe();
      return;
    }
    IntList lateServerIds = call.getPendingServerIds();
    lateServerIds.retainAll(calls.getLast().getPendingServerIds());
    if (lateServerIds.isEmpty()) {
      probe = null;
      return;
    }
    Placement placement = writer.placement();
    lateServerIds.forEach(placement::reportLate);
    List<SegmentReplica> replacement = placement.chooseRunReplicas(rotation, lateServerIds);
    if (!replacement.isEmpty()
        && replacement.stream().noneMatch(replica -> placement.isSuspect(replica.getServerId()))) {
      fail(Code.TIMEOUT, "servers " + lateServerIds + " are late");
    }
  }

  private void sendProbe() {
    ReplicatedCall call =
        new ReplicatedCall(replicas, context.getNowNanos(), calls.getLast().getBacklogBytes());
    probe = call;
    for (int i = 0; i < replicas.size(); i++) {
      int replicaIndex = i;
      int serverId = replicas.get(i).getServerId();
      writer
          .peers()
          .call(
              serverId,
              Traffic.BULK,
              SegmentMethods.AWAIT_PROGRESS,
              Empty.getDefaultInstance(),
              progressed -> {
                call.acknowledge(replicaIndex, context.getNowNanos());
                if (call.isComplete() && probe == call) {
                  probe = null;
                }
              },
              // The requests that this holder has not acknowledged fail too.
              cause -> {});
    }
  }

  private void fail(Code code, String reason) {
    context.metrics().failedRunWrites.increment();
    abort(
        new RpcException(
            code, "cannot write run " + ReplicaName.formatId(fileId) + ", because " + reason));
  }
}
