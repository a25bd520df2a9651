package io.rowshard.server;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.rowshard.runtime.DatagramServer.Counts;
import io.rowshard.runtime.Network;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/** The server's meters. */
public final class ServerMetrics {
  public final Counter writeRequests;
  public final Counter writeRows;
  public final Counter duplicateRows;
  public final Counter rejectedRows;
  public final Counter refusedRows;
  public final Counter pendingRows;
  public final Counter parkedBatches;
  public final Counter resolves;
  public final Counter reads;
  public final Counter refusedReads;
  public final Counter mapRequests;
  public final Counter logGroups;
  public final Counter logBytes;
  public final Counter flushes;
  public final Counter openedRanges;
  public final Counter replayedRecords;
  public final Counter unflushedReplays;
  public final Counter copiedTailBytes;
  public final Counter releasedRanges;
  public final Counter splitRanges;
  public final Counter startedMerges;
  public final Counter closedLogs;
  public final Counter peerMapPages;
  public final Counter expiredSessions;
  public final Counter outcomeEvictions;
  public final Counter markSpills;
  public final Counter deletedFiles;
  public final Counter changeRequests;
  public final Counter changeBytes;
  public final Counter standbyBytes;
  public final Counter standbyResyncs;
  public final Timer writeLatency;
  public final Timer readLatency;
  public final Timer loopLag;
  public final Timer heartbeatGap;

  private final MeterRegistry registry;

  public ServerMetrics(MeterRegistry registry) {
    this.registry = registry;
    writeLatency = buildWriteLatencyTimer("rowshard.server.").register(registry);
    readLatency = createTimer("read.latency", "Time from a get to its reply");
    loopLag = createTimer("loop.lag", "Delay of a periodic timer on the event loop");
    heartbeatGap = createTimer("heartbeat.gap", "Time between two answered heartbeats");
    writeRequests = createCounter("write.requests", "Write requests received");
    writeRows = createCounter("write.rows", "Mutations applied and committed");
    duplicateRows = createCounter("write.duplicates", "Retried mutations that were not reapplied");
    rejectedRows = createCounter("write.rejections", "Mutations that failed permanently");
    refusedRows =
        createCounter("write.refusals", "Attempts of mutations that were refused without effect");
    pendingRows =
        createCounter("write.pending", "Puts and deletes logged before their range opened");
    parkedBatches = createCounter("write.parks", "Batches that waited for a run read");
    resolves = createCounter("write.resolves", "Resolve operations answered");
    reads = createCounter("read.requests", "Gets and scan pages received");
    refusedReads = createCounter("read.refusals", "Reads refused because of overload");
    mapRequests = createCounter("map.requests", "Location requests received");
    logGroups = createCounter("log.groups", "Groups appended to the log");
    logBytes = createCounter("log.bytes", "Bytes appended to the log");
    flushes = createCounter("flushes", "Memtables flushed");
    openedRanges = createCounter("range.opens", "Ranges opened");
    replayedRecords = createCounter("range.replayed.records", "Log records replayed in recovery");
    unflushedReplays =
        createCounter(
            "range.unflushed.replays", "Replays after which a range opens without a flush");
    copiedTailBytes =
        createCounter("range.tail.bytes", "Bytes of replayed records copied to this server's log");
    releasedRanges = createCounter("range.releases", "Ranges released for a move");
    splitRanges = createCounter("range.splits", "Ranges released for a split");
    startedMerges = createCounter("range.merges", "Pairs of ranges closed for a merge");
    closedLogs = createCounter("log.closures", "Times that this server lost its log and ranges");
    peerMapPages = createCounter("map.peer.pages", "Pages of the map fetched from other servers");
    expiredSessions = createCounter("session.expirations", "Session entries dropped");
    outcomeEvictions =
        createCounter("session.evictions", "Sessions whose unacknowledged outcomes were evicted");
    markSpills = createCounter("session.spills", "Ranges whose session marks were spilled to disk");
    changeRequests = createCounter("stream.requests", "Requests for changes received");
    changeBytes = createCounter("stream.sent.bytes", "Bytes of changes sent to readers");
    standbyBytes =
        createCounter(
            "standby.received.bytes", "Bytes of changes and copies received from primaries");
    standbyResyncs =
        createCounter(
            "standby.resyncs", "Key intervals copied again because their changes had been dropped");
    deletedFiles = createCounter("file.deletions", "Garbage replicas deleted");
  }

  public static Timer.Builder buildWriteLatencyTimer(String namePrefix) {
    return buildTimer(
        namePrefix + "write.latency", "Time from a write request to its committed reply");
  }

  private static Timer.Builder buildTimer(String name, String description) {
    return Timer.builder(name)
        .description(description)
        .serviceLevelObjectives(
            LongStream.of(2, 5, 10, 20, 50, 100, 200, 500, 2_000)
                .mapToObj(Duration::ofMillis)
                .toArray(Duration[]::new));
  }

  private Timer createTimer(String name, String description) {
    return buildTimer("rowshard.server." + name, description).register(registry);
  }

  private Counter createCounter(String name, String description) {
    return Counter.builder("rowshard.server." + name).description(description).register(registry);
  }

  /** Registers the counters of the client port, which the registry references weakly. */
  void registerDatagramCounters(Network.Listener listener) {
    registerDatagramCounter(
        listener, "requests", "Requests that arrived as datagrams", Counts::requestCount);
    registerDatagramCounter(
        listener,
        "repeats",
        "Requests that a client sent again over TCP, for lack of a timely reply",
        Counts::repeatedRequestCount);
    registerDatagramCounter(
        listener,
        "losses",
        "Repeated requests whose datagrams had not arrived",
        Counts::lostRequestCount);
  }

  private void registerDatagramCounter(
      Network.Listener listener, String name, String description, ToLongFunction<Counts> count) {
    FunctionCounter.builder(
            "rowshard.server.datagram." + name,
            listener,
            port -> count.applyAsLong(port.getDatagramCounts()))
        .description(description)
        .register(registry);
  }

  /** Registers a gauge. Any thread may call {@code value}, which may then return a stale number. */
  public void registerGauge(String name, String description, Supplier<Number> value) {
    Gauge.builder("rowshard.server." + name, value).description(description).register(registry);
  }
}
