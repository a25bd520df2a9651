package io.rowshard.segment.replica;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.proto.ReadSegmentRequest;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.segment.context.IoScheduler.IoClass;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.segment.format.SegmentContent;
import io.rowshard.segment.format.SegmentScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves recoveries' reads of local log replicas. One scan of a replica serves all requests that
 * arrive before a background thread starts it. Several replicas are in progress at once, so that
 * neither the disk nor that thread waits for a busy event loop. Pages for other servers are sent as
 * background operations, which yield to the appends of live logs.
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

  /** The scans that have not started to load their replica, oldest first. */
  private final Map<ReplicaName, Scan> waitingScans = new LinkedHashMap<>();

  /** The scans that hold a replica or unsent pages. Not iterated. */
  private final Map<ReplicaName, Scan> runningScans = new HashMap<>();

  /** The time of each step, over all scans since the reader was idle. */
  private final Map<Step, Long> millisByStep = new EnumMap<>(Step.class);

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
    Scan running = runningScans.get(name);
    if (running == null || !running.tryAddRead(read)) {
      checkState(waitingScans.computeIfAbsent(name, Scan::new).tryAddRead(read));
      startScans();
    }
    return read.page;
  }

  private void startScans() {
    while (runningScans.size() < context.config().getConcurrentScanCount()) {
      // A load may evict replicas that are still needed, so those go first.
      ReplicaName name =
          waitingScans.keySet().stream()
              .filter(each -> !runningScans.containsKey(each))
              .min(comparing(each -> !cache.contains(each)))
              .orElse(null);
      if (name == null) {
        return;
      }
      Scan scan = requireNonNull(waitingScans.remove(name));
      runningScans.put(name, scan);
      scan.start();
    }
  }

  private void finishScan(ReplicaName name) {
    runningScans.remove(name);
    startScans();
    if (runningScans.isEmpty() && scanCount > 0) {
      LOG.info(
          "Served {} bytes of a closed log in {} scans; steps in ms: {}",
          pageBytes,
          scanCount,
          millisByStep);
      millisByStep.clear();
      scanCount = 0;
      pageBytes = 0;
    }
  }

  /** One pass over a replica. */
  private final class Scan {
    private final ReplicaName name;

    /** Guarded by this object until {@link #isClosed}, and then constant. */
    private final List<Read> reads = new ArrayList<>();

    private boolean isClosed;
    private long stepStartNanos;

    Scan(ReplicaName name) {
      this.name = name;
    }

    synchronized boolean tryAddRead(Read read) {
      return !isClosed && reads.add(read);
    }

    /** Returns the reads, and refuses further ones. Thread-safe. */
    private synchronized List<Read> closeReads() {
      isClosed = true;
      return reads;
    }

    void start() {
      stepStartNanos = context.getNowNanos();
      context.loop().observe(cache.load(name), this::scanContent, this::failReads);
    }

    private void scanContent(SegmentContent content) {
      recordStepTime(Step.LOAD);
      context.metrics().scannedSegments.increment();
      context
          .loop()
          .observe(
              new SegmentScan(context.allocator())
                  .submitScan(context.loop(), content, () -> takeRequests(content)),
              pages -> sendPages(content, pages.iterator()),
              this::failReads);
    }

    /** Runs off the event loop. Omits the requests whose groups {@code content} lacks. */
    private List<ReadSegmentRequest> takeRequests(SegmentContent content) {
      return closeReads().stream()
          .map(Read::request)
          .filter(request -> hasGroups(content, request))
          .toList();
    }

    /** Ends the scan with the first send, which follows all sends of the earlier scans. */
    private void sendPages(SegmentContent content, Iterator<ByteBuf> pages) {
      recordStepTime(Step.SCAN);
      scanCount++;
      CompletableFuture<ByteBuf> firstSend = null;
      for (Read read : closeReads()) {
        if (!hasGroups(content, read.request)) {
          failRead(name, read, describeMissingGroups(name, content, read.request));
          continue;
        }
        ByteBuf page = pages.next();
        pageBytes += page.readableBytes();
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
      context
          .loop()
          .observe(
              requireNonNullElse(firstSend, completedFuture(Unpooled.EMPTY_BUFFER)),
              sent -> {
                recordStepTime(Step.SEND);
                finishScan(name);
              });
    }

    private void failReads(IOException failure) {
      closeReads().forEach(read -> failRead(name, read, failure));
      finishScan(name);
    }

    private void recordStepTime(Step step) {
      long nowNanos = context.getNowNanos();
      millisByStep.merge(step, NANOSECONDS.toMillis(nowNanos - stepStartNanos), Long::sum);
      stepStartNanos = nowNanos;
    }
  }

  private static boolean hasGroups(SegmentContent content, ReadSegmentRequest request) {
    return request.getFirstLsn() >= content.getFirstLsn()
        && request.getLastLsn() <= content.getLastLsn();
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
