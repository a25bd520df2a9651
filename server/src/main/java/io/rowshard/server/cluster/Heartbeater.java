package io.rowshard.server.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.protocol.proto.HeartbeatResponse;
import io.rowshard.protocol.proto.LoadReport;
import io.rowshard.protocol.proto.MetadataPressure;
import io.rowshard.protocol.proto.RangeLoad;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.ReplicatedLog;
import io.rowshard.segment.SegmentService;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.admission.Quotas;
import io.rowshard.server.load.DelayMonitor;
import io.rowshard.server.range.Range;
import io.rowshard.storage.StorageEngine;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reports one log's health and load to the active coordinator, and applies its responses. */
public final class Heartbeater {
  private static final long ISOLATION_NANOS = MILLISECONDS.toNanos(1_500);

  private final EventLoop loop;
  private final ServerClock clock;
  private final SegmentService segments;
  private final StorageEngine engine;
  private final HeartbeatSender sender;
  private final IdentityFile identity;
  private final LongSupplier certificateExpiryMillis;
  private final ServerMetrics metrics;
  private final DelayMonitor delays;
  private final LongSupplier backlogNanos;
  private final Quotas quotas;
  private final DiskProbe diskProbe;
  private final int serverId;
  private final int logId;
  private final SegmentService.Writer files;
  private final ReplicatedLog log;
  private final RangeFailures rangeFailures;
  private final GarbageCollector garbageCollector;

  /** The report for the next heartbeat. */
  private @Nullable LoadReport load;

  private boolean isListedAsSlow;
  private long lastSendNanos;
  private long lastResponseNanos;
  private double lastRowCount;
  private long maxRoundTripNanos;
  private MetadataPressure metadataPressure = MetadataPressure.NO_PRESSURE;
  private long meanStoredBytes = Long.MAX_VALUE;

  public Heartbeater(
      EventLoop loop,
      ServerClock clock,
      SegmentService segments,
      StorageEngine engine,
      HeartbeatSender sender,
      IdentityFile identity,
      LongSupplier certificateExpiryMillis,
      ServerMetrics metrics,
      DelayMonitor delays,
      LongSupplier backlogNanos,
      Quotas quotas,
      int serverId,
      int logId,
      SegmentService.Writer files,
      RangeFailures rangeFailures,
      GarbageCollector garbageCollector) {
    this.loop = loop;
    this.clock = clock;
    this.segments = segments;
    this.engine = engine;
    this.sender = sender;
    this.identity = identity;
    this.certificateExpiryMillis = certificateExpiryMillis;
    this.metrics = metrics;
    this.delays = delays;
    this.backlogNanos = backlogNanos;
    this.quotas = quotas;
    this.diskProbe = new DiskProbe(loop, identity);
    this.serverId = serverId;
    this.logId = logId;
    this.files = files;
    this.log = files.getLog();
    this.rangeFailures = rangeFailures;
    this.garbageCollector = garbageCollector;

    lastRowCount = metrics.writeRows.count();
    lastResponseNanos = loop.getMonotonicNanos();
  }

  /**
   * Sends a heartbeat, with the open failures of {@code ranges} and the load of {@code
   * measuredRanges}.
   */
  public void send(
      List<Range> ranges,
      List<Range> measuredRanges,
      boolean isPurging,
      boolean isUploadingBackup,
      int serverCount) {
    long nowNanos = loop.getMonotonicNanos();
    double rowCount = metrics.writeRows.count();
    SegmentService.DiskStatus disk = segments.getDiskStatus();
    List<Integer> lateServerIds = segments.getLateServerIds();
    long diskDelayNanos =
        diskProbe.takeDelayNanos(isListedAsSlow || lateServerIds.contains(serverId));
    files.recordDiskProbe(diskDelayNanos);
    HeartbeatRequest.Builder request =
        HeartbeatRequest.newBuilder()
            .setLogId(logId)
            .setLogStallMillis(toMillis(getStallNanos()))
            .setMedianWriteLatencyMillis(toMillis(delays.getMedianWriteDelayNanos()))
            .setMaxWriteLatencyMillis(toMillis(delays.takeWriteDelayNanos()))
            .setLoopDelayMillis(toMillis(delays.takeLoopDelayNanos()))
            .setDiskDelayMillis(toMillis(diskDelayNanos))
            .setDelays(delays.getReport())
            .setBacklogMillis(toMillis(backlogNanos.getAsLong()))
            .addAllLateServerIds(lateServerIds)
            .setDiskTotalBytes(disk.totalBytes())
            .setDiskFreeBytes(disk.freeBytes())
            .setUnmovableBytes(segments.estimateUnmovableBytes())
            .setDiskFull(disk.full())
            .setReplicas(segments.getReplicaReport())
            .setRoundTripMillis(toMillis(maxRoundTripNanos))
            .addAllRangeLoads(measuredRanges.stream().map(Heartbeater::describeLoad).toList())
            .addAllFailedRangeIds(rangeFailures.takeFailedOpens(ranges))
            .addAllUnreadableRangeIds(rangeFailures.takeFailedReads(ranges))
            .setRepairBacklogRunCount(engine.getRepairBacklogRunCount())
            .setCompactionBacklogBytes(engine.getCompactionBacklogBytes())
            .setPurging(isPurging)
            .setUploadingBackup(isUploadingBackup)
            .putAllQuotaDemands(quotas.takeDemands())
            .setRowsPerSecond(
                (float) ((rowCount - lastRowCount) * 1e9 / Math.max(1, nowNanos - lastSendNanos)));
    if (load != null) {
      request.setLoad(load);
      load = null;
    }
    maxRoundTripNanos = 0;
    lastSendNanos = nowNanos;
    lastRowCount = rowCount;
    sender.sendStatus(request.build(), serverCount);
  }

  public void setLoad(LoadReport load) {
    this.load = load;
    delays.endWindow();
  }

  public void handleResponse(HeartbeatResponse response, long roundTripNanos) {
    long nowNanos = loop.getMonotonicNanos();
    metrics.heartbeatGap.record(nowNanos - lastResponseNanos, NANOSECONDS);
    lastResponseNanos = nowNanos;
    isListedAsSlow = response.getSlowServerIdsList().contains(serverId);
    segments.setSlowServerIds(response.getSlowServerIdsList());
    maxRoundTripNanos = Math.max(maxRoundTripNanos, roundTripNanos);
    clock.applyHeartbeat(response, roundTripNanos);
    metadataPressure = response.getMetadataPressure();
    meanStoredBytes = response.getMeanStoredBytes();
    engine.setRunBudget(response.getRunBudget());
    quotas.setShares(response.getQuotaSharesMap());
    garbageCollector.deleteFiles(response.getGarbageFileIdsList(), response.getMetadataVersion());
  }

  /** Returns whether no coordinator has confirmed lately that the log is open. */
  public boolean isIsolated() {
    return loop.getMonotonicNanos() - lastResponseNanos > ISOLATION_NANOS;
  }

  /** Returns the value of the last response. */
  public MetadataPressure getMetadataPressure() {
    return metadataPressure;
  }

  /** Returns the stored bytes per server in the last response, or the maximum before the first. */
  public long getMeanStoredBytes() {
    return meanStoredBytes;
  }

  /** Makes an idle log that cannot reach its followers report a stall, so that it gets no range. */
  public void probeLog() {
    if (log.getStallNanos() == 0) {
      log.confirmOwnership(() -> {});
    }
  }

  /**
   * Returns for how long this server has been unable to serve. After its certificate's expiry, its
   * open connections still work, but no client can open another.
   */
  private long getStallNanos() {
    long expiredNanos =
        MILLISECONDS.toNanos(
            LongMath.saturatedSubtract(
                loop.getWallClockMillis(), certificateExpiryMillis.getAsLong()));
    return Longs.max(
        log.getStallNanos(), files.getIoStallNanos(), identity.getStallNanos(), expiredNanos);
  }

  private static RangeLoad describeLoad(Range range) {
    return RangeLoad.newBuilder()
        .setRangeId(range.getId())
        .setRowsPerSecond((float) range.getLoad().getRowsPerSecond())
        .setBytesPerSecond((float) range.getLoad().getBytesPerSecond())
        .setStoredBytes(range.getStore().getStoredBytes())
        .setMergeable(range.isMergeable())
        .build();
  }

  private static int toMillis(long nanos) {
    return Ints.saturatedCast(NANOSECONDS.toMillis(nanos));
  }
}
