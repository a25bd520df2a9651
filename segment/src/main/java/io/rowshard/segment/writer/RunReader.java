package io.rowshard.segment.writer;

import static com.google.common.base.Preconditions.checkArgument;
import static io.rowshard.segment.format.RunFormat.MAX_READ_BYTES;
import static java.util.Comparator.comparingInt;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.ReadRunRequest;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.segment.context.ReadWindow;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.GroupPayload;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.segment.format.StripeLayout;
import io.rowshard.segment.peer.Peers;
import io.rowshard.segment.peer.Peers.Traffic;
import io.rowshard.segment.peer.Placement;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.segment.peer.Suspects;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads runs, from the local replica if there is a healthy one. It asks the next replica as soon as
 * one fails, or, for a foreground read, in addition when one is late. A foreground read holds
 * memory that other ranges need, so it waits for slow holders, but not for silent ones.
 */
final class RunReader {
  /** The least transfer time allowed before a read counts as late: 100 MB/s. */
  private static final int MIN_NANOS_PER_BYTE = 10;

  /** How much longer than a late read a keep-alive may take. It exceeds a garbage collection. */
  private static final long SILENCE_NANOS = MILLISECONDS.toNanos(500);

  // The highest results of rankReplica for a live server that was only late, and that has failed.
  static final int LATE_RANK = 3;
  static final int FAILED_RANK = 7;

  private final SegmentContext context;
  private final Peers peers;
  private final Placement placement;
  private final ReplicaHealthMonitor healthMonitor;
  private final Suspects lateServers;
  private final Suspects failedServers;
  private final UnresponsiveHolders unresponsiveHolders;
  private final ShardReader shardReader;

  /** An estimate for the recent small foreground calls. */
  private long medianLatencyNanos;

  /** The same for large ones, which wait in a {@link ReadWindow} in proportion to their length. */
  private double medianNanosPerByte;

  RunReader(
      SegmentContext context,
      Peers peers,
      Placement placement,
      ReplicaHealthMonitor healthMonitor) {
    this.context = context;
    this.peers = peers;
    this.placement = placement;
    this.healthMonitor = healthMonitor;
    this.lateServers = new Suspects(context);
    this.failedServers = new Suspects(context);
    this.unresponsiveHolders = new UnresponsiveHolders(context, peers);
    this.shardReader = new ShardReader(context, this);
  }

  ShardReader getShardReader() {
    return shardReader;
  }

  CompletableFuture<ByteBuf> read(FileInfo file, long offset, int length, Priority priority) {
    checkArgument(
        offset >= 0 && length >= 0 && offset <= file.getLength() - length,
        "offset=%s and length=%s are outside a run of %s bytes",
        offset,
        length,
        file.getLength());
    if (length == 0) {
      return CompletableFuture.completedFuture(Unpooled.EMPTY_BUFFER);
    }
    if (length <= getMaxPartBytes(file, offset)) {
      return readPart(file, offset, length, priority);
    }
    ByteBuf content = context.allocator().ioBuffer(length);
    return readParts(file, offset, length, priority, content)
        .whenComplete(
            (complete, failure) -> {
              if (failure != null) {
                content.release();
              }
            });
  }

  private CompletableFuture<ByteBuf> readParts(
      FileInfo file, long offset, int length, Priority priority, ByteBuf content) {
    int readBytes = content.readableBytes();
    if (readBytes == length) {
      return CompletableFuture.completedFuture(content);
    }
    int partBytes = Math.min(getMaxPartBytes(file, offset + readBytes), length - readBytes);
    return readPart(file, offset + readBytes, partBytes, priority)
        .thenCompose(
            part -> {
              content.writeBytes(part);
              part.release();
              return readParts(file, offset, length, priority, content);
            });
  }

  /** Returns how many bytes from {@code offset} on one holder can send at once. */
  private static int getMaxPartBytes(FileInfo file, long offset) {
    return Replicas.isCoded(file) ? findExtent(file, offset).length() : MAX_READ_BYTES;
  }

  private static StripeLayout.Extent findExtent(FileInfo file, long offset) {
    return new StripeLayout(file.getLength(), file.getCellBytes()).findExtent(offset);
  }

  private CompletableFuture<ByteBuf> readPart(
      FileInfo file, long offset, int length, Priority priority) {
    if (!Replicas.isCoded(file)) {
      return new HedgedRead(file, offset, length, priority).start();
    }
    StripeLayout.Extent extent = findExtent(file, offset);
    return shardReader
        .readShards(file, List.of(extent.shardIndex()), extent.shardOffset(), length, priority)
        .thenApply(contents -> contents.get(0));
  }

  /**
   * Returns how long a foreground read of {@code length} bytes may take before it is late. A fixed
   * time would multiply the reads of holders that are all busy.
   */
  long getHedgeNanos(int length) {
    return context.config().hedgeNanos()
        + 3 * medianLatencyNanos
        + (long) (length * getLateNanosPerByte(length));
  }

  private double getLateNanosPerByte(int length) {
    return MIN_NANOS_PER_BYTE
        + (length > ReadWindow.MAX_SMALL_READ_BYTES ? 3 * medianNanosPerByte : 0);
  }

  /** Equal steps in both directions converge on the median, which one slow holder cannot raise. */
  private void recordLatency(long latencyNanos, int length) {
    if (length > ReadWindow.MAX_SMALL_READ_BYTES) {
      double maxStep = getLateNanosPerByte(length) / 8;
      medianNanosPerByte +=
          Doubles.constrainToRange(
              (double) latencyNanos / length - medianNanosPerByte, -maxStep, maxStep);
      return;
    }
    long stepNanos = getHedgeNanos(0) / 32;
    medianLatencyNanos +=
        Longs.constrainToRange(latencyNanos - medianLatencyNanos, -stepNanos, stepNanos);
  }

  /**
   * Lower is better. A slow local server may be short of CPU, and a remote read would cost more.
   */
  int rankReplica(long fileId, int serverId) {
    boolean isLocal = peers.isLocal(serverId);
    return (healthMonitor.isDamaged(fileId, serverId) ? 16 : 0)
        + (placement.isLive(serverId) && !placement.getSilentRacks().containsServer(serverId)
            ? 0
            : 8)
        + (failedServers.contains(serverId) ? 4 : 0)
        + (lateServers.contains(serverId) || (!isLocal && placement.isSlow(serverId)) ? 2 : 0)
        + (isLocal ? 0 : 1);
  }

  private final class HedgedRead {
    private final CompletableFuture<ByteBuf> result = new CompletableFuture<>();
    private final ReadRunRequest request;
    private final List<Integer> serverIds;
    private final List<String> failures = new ArrayList<>(0);
    private final List<Integer> pendingServerIds = new ArrayList<>(1);
    private int askedCount;
    private EventLoop.@Nullable Timer hedgeTimer;

    HedgedRead(FileInfo file, long offset, int length, Priority priority) {
      checkArgument(file.getServerIdsCount() > 0, "run %s has no replica", file.getFileId());
      request =
          ReadRunRequest.newBuilder()
              .setFileId(file.getFileId())
              .setOffset(offset)
              .setLength(length)
              .setForeground(priority == Priority.FOREGROUND)
              .setRepair(priority == Priority.REPAIR)
              .build();
      serverIds = new ArrayList<>(file.getServerIdsList());
      serverIds.sort(comparingInt(serverId -> rankReplica(file.getFileId(), serverId)));
    }

    CompletableFuture<ByteBuf> start() {
      askNextReplica();
      return result;
    }

    private void askNextReplica() {
      int serverId = serverIds.get(askedCount++);
      pendingServerIds.add(serverId);
      IOException refusal = unresponsiveHolders.findRefusal(serverId, request);
      if (refusal != null) {
        context.loop().execute(() -> onFailure(serverId, refusal));
        return;
      }
      boolean local = peers.isLocal(serverId);
      long startNanos = context.getNowNanos();
      peers.call(
          serverId,
          request.getForeground() ? Traffic.INTERACTIVE : Traffic.BULK,
          SegmentMethods.READ_RUN,
          request,
          content -> {
            unresponsiveHolders.recordResponse(serverId);
            if (request.getForeground()) {
              recordLatency(context.getNowNanos() - startNanos, request.getLength());
            }
            onContent(serverId, content, local);
          },
          failure -> {
            unresponsiveHolders.recordFailure(serverId, failure);
            onFailure(serverId, failure);
          });
      if (request.getForeground() && askedCount < serverIds.size()) {
        hedgeTimer =
            context
                .loop()
                .schedule(
                    getHedgeNanos(request.getLength()),
                    () -> {
                      context.metrics().hedgedReads.increment();
                      askNextReplica();
                    });
      } else {
        scheduleSilenceCheck();
      }
    }

    /** Follows the request to the last replica. */
    private void scheduleSilenceCheck() {
      if (request.getForeground() && pendingServerIds.stream().noneMatch(peers::isLocal)) {
        hedgeTimer = context.loop().schedule(SILENCE_NANOS / 2, this::checkSilence);
      }
    }

    private void checkSilence() {
      List<BooleanSupplier> responses =
          pendingServerIds.stream()
              .map(serverId -> peers.requestKeepAlive(serverId, Traffic.INTERACTIVE))
              .toList();
      long timeoutNanos = SILENCE_NANOS + getHedgeNanos(0);
      hedgeTimer =
          context
              .loop()
              .schedule(
                  timeoutNanos,
                  () -> {
                    if (responses.stream().anyMatch(BooleanSupplier::getAsBoolean)) {
                      scheduleSilenceCheck();
                    } else {
                      failSilentHolders(timeoutNanos);
                    }
                  });
    }

    /** Their calls continue, so that a late response still raises the estimated latency. */
    private void failSilentHolders(long timeoutNanos) {
      IOException failure =
          new RpcException(
              Code.TIMEOUT,
              "it answered no keep-alive within timeoutMillis="
                  + NANOSECONDS.toMillis(timeoutNanos));
      for (int serverId : List.copyOf(pendingServerIds)) {
        unresponsiveHolders.recordFailure(serverId, failure);
        onFailure(serverId, failure);
      }
    }

    private void onContent(int serverId, ByteBuf response, boolean local) {
      if (response.readableBytes() != request.getLength() + Integer.BYTES) {
        onFailure(serverId, new IOException("the response has length=" + response.readableBytes()));
        return;
      }
      ByteBuf content = response.readSlice(request.getLength());
      if (!local && response.readInt() != GroupPayload.computeChecksum(content)) {
        onFailure(serverId, new IOException("the response has a wrong checksum"));
      } else if (!result.isDone()) {
        cancelHedge();
        // The replicas that were asked earlier have failed or lost the race.
        if (failures.isEmpty()) {
          serverIds.subList(0, serverIds.indexOf(serverId)).forEach(lateServers::add);
        }
        result.complete(
            local
                ? content.retain()
                : context.allocator().ioBuffer(request.getLength()).writeBytes(content));
      }
    }

    private void onFailure(int serverId, IOException failure) {
      context.metrics().failedReads.increment();
      Code code = RpcException.getCode(failure);
      if (code == Code.CORRUPT || code == Code.NOT_FOUND) {
        healthMonitor.reportDamage(request.getFileId(), serverId);
      } else {
        failedServers.add(serverId);
      }
      if (result.isDone()) {
        return;
      }
      pendingServerIds.remove(Integer.valueOf(serverId));
      failures.add("server " + serverId + ": " + failure.getMessage());
      cancelHedge();
      if (askedCount < serverIds.size()) {
        askNextReplica();
      } else if (failures.size() == serverIds.size()) {
        result.completeExceptionally(
            new IOException(
                "no replica of run %s can be read at offset=%d: %s"
                    .formatted(
                        ReplicaName.formatId(request.getFileId()),
                        request.getOffset(),
                        String.join("; ", failures))));
      } else {
        scheduleSilenceCheck();
      }
    }

    private void cancelHedge() {
      if (hedgeTimer != null) {
        hedgeTimer.cancel();
      }
    }
  }
}
