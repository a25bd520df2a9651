package io.rowshard.segment.replica;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.ReadSegmentRequest;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop.Pool;
import io.rowshard.segment.context.IoScheduler.IoClass;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.segment.format.SegmentContent;
import io.rowshard.segment.format.SegmentScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves recoveries' reads of local log replicas. It scans one replica at a time, for all requests
 * that wait for it, so reads take at most one core and one request of the disk. Pages for other
 * servers are sent as background operations, which yield to the appends of live logs.
 */
final class ReplayReader {
  private static final Logger LOG = LoggerFactory.getLogger(ReplayReader.class);

  private enum Step {
    LOAD,
    SCAN,
    SEND
  }

  private record Read(ReadSegmentRequest request, CompletableFuture<ByteBuf> page) {}

  private final SegmentContext context;
  private final SegmentCache cache;
  private final BiConsumer<ReplicaName, Throwable> onCorruption;
  private final Map<ReplicaName, List<Read>> waitingReads = new LinkedHashMap<>();

  /** Null while no read waits. */
  private @Nullable SegmentScan scan;

  /** The time of each step since the reader was idle. */
  private final Map<Step, Long> millisByStep = new EnumMap<>(Step.class);

  private long stepStartNanos;
  private int scanCount;
  private long pageBytes;

  ReplayReader(
      SegmentContext context, SegmentCache cache, BiConsumer<ReplicaName, Throwable> onCorruption) {
    this.context = context;
    this.cache = cache;
    this.onCorruption = onCorruption;
  }

  CompletableFuture<ByteBuf> readPage(ReplicaName name, ReadSegmentRequest request) {
    Read read = new Read(request, new CompletableFuture<>());
    waitingReads.computeIfAbsent(name, unused -> new ArrayList<>()).add(read);
    if (scan == null) {
      scan = new SegmentScan(context.allocator());
      stepStartNanos = context.getNowNanos();
      startScan();
    }
    return read.page;
  }

  private void startScan() {
    recordStepTime(Step.SEND);
    if (waitingReads.isEmpty()) {
      LOG.info(
          "Served {} bytes of a closed log in {} scans; steps in ms: {}",
          pageBytes,
          scanCount,
          millisByStep);
      millisByStep.clear();
      scanCount = 0;
      pageBytes = 0;
      scan = null;
      return;
    }
    // A load may evict replicas that are still needed, so those go first.
    ReplicaName name =
        waitingReads.keySet().stream()
            .filter(cache::contains)
            .findFirst()
            .orElse(waitingReads.keySet().iterator().next());
    context
        .loop()
        .observe(
            cache.load(name),
            content -> scanContent(name, content, takeReads(name)),
            failure -> failScan(name, takeReads(name), failure));
  }

  private void recordStepTime(Step step) {
    long nowNanos = context.getNowNanos();
    millisByStep.merge(step, NANOSECONDS.toMillis(nowNanos - stepStartNanos), Long::sum);
    stepStartNanos = nowNanos;
  }

  /** Overlaps the next load with a scan. A failure recurs when that replica has its turn. */
  private void prefetchContent() {
    if (!waitingReads.isEmpty() && waitingReads.keySet().stream().noneMatch(cache::contains)) {
      ReplicaName name = waitingReads.keySet().iterator().next();
      context.loop().observe(cache.load(name), content -> {}, failure -> {});
    }
  }

  private List<Read> takeReads(ReplicaName name) {
    return requireNonNull(waitingReads.remove(name));
  }

  private void scanContent(ReplicaName name, SegmentContent content, List<Read> candidates) {
    recordStepTime(Step.LOAD);
    List<Read> reads = new ArrayList<>();
    for (Read read : candidates) {
      if (read.request.getFirstLsn() >= content.getFirstLsn()
          && read.request.getLastLsn() <= content.getLastLsn()) {
        reads.add(read);
      } else {
        failRead(name, read, describeMissingGroups(name, content, read.request));
      }
    }
    List<ReadSegmentRequest> requests = reads.stream().map(Read::request).toList();
    context.metrics().scannedSegments.increment();
    if (2 * content.getByteCount() <= context.config().recoveryCacheBytes()) {
      prefetchContent();
    }
    SegmentScan current = requireNonNull(scan);
    context
        .loop()
        .observe(
            context.loop().submit(Pool.REPLICA, () -> current.encodePages(content, requests)),
            pages -> sendPages(reads, pages),
            failure -> failScan(name, reads, failure));
  }

  /** The next scan starts with the first of these sends, so the pages of at most two scans wait. */
  private void sendPages(List<Read> reads, List<ByteBuf> pages) {
    recordStepTime(Step.SCAN);
    scanCount++;
    pageBytes += pages.stream().mapToLong(ByteBuf::readableBytes).sum();
    CompletableFuture<?> firstSend = null;
    for (int index = 0; index < reads.size(); index++) {
      Read read = reads.get(index);
      ByteBuf page = pages.get(index);
      if (read.request.getRemote()) {
        CompletableFuture<ByteBuf> send =
            context
                .scheduler()
                .schedule(IoClass.REPLAY, page.readableBytes(), () -> completedFuture(page));
        context.loop().observe(send, read.page::complete);
        firstSend = requireNonNullElse(firstSend, send);
      } else {
        read.page.complete(page);
      }
    }
    if (firstSend == null) {
      startScan();
    } else {
      context.loop().observe(firstSend, sent -> startScan());
    }
  }

  private void failScan(ReplicaName name, List<Read> reads, IOException failure) {
    reads.forEach(read -> failRead(name, read, failure));
    startScan();
  }

  private void failRead(ReplicaName name, Read read, IOException failure) {
    onCorruption.accept(name, failure);
    read.page.completeExceptionally(failure);
  }

  private static RpcException describeMissingGroups(
      ReplicaName name, SegmentContent content, ReadSegmentRequest request) {
    return new RpcException(
        Code.CORRUPT,
        "%s has valid groups %d to %d, expected %d to %d"
            .formatted(
                name,
                content.getFirstLsn(),
                content.getLastLsn(),
                request.getFirstLsn(),
                request.getLastLsn()));
  }
}
