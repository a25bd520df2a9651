package io.rowshard.coordinator.service;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Snapshot;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.CaptureRequest;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.RangeCapture;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to fill the tables of a new snapshot. It exists only in memory, and any failure ends
 * it.
 *
 * <p>The cut is consistent if there is a moment at which every range has been captured, and no
 * reply has left since its capture. That moment is the last response to {@code CAPTURE}, provided
 * that no range has changed its owner until then and each owner's hold outlasts it.
 */
final class SnapshotAttempt {
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /**
   * An attempt keeps compactions from removing expired data. On full disks, its flushes may be
   * waiting for that space.
   */
  private static final long PROGRESS_TIMEOUT_MINUTES = 5;

  /** A source table, its map version at the start, and its copy in the snapshot. */
  private record Copy(Table source, long sourceVersion, Table target) {}

  private final EventLoop loop;
  private final Metadata metadata;
  private final Snapshot snapshot;
  private final Function<Address, RpcChannel> channelFactory;
  private final Runnable onProgress;
  private final Map<Integer, Copy> copiesBySourceId = new LinkedHashMap<>();
  private final Map<Log, RpcChannel> channels = new LinkedHashMap<>();

  /** The ranges whose capture has not been committed, by their owner at the capture. */
  private final Map<Log, LongSet> missingRangeIds = new LinkedHashMap<>();

  private long lastProgressNanos;
  private boolean isCutConfirmed;
  private @Nullable String failure;

  SnapshotAttempt(
      EventLoop loop,
      Metadata metadata,
      Snapshot snapshot,
      Function<Address, RpcChannel> channelFactory,
      Runnable onProgress) {
    this.loop = loop;
    this.metadata = metadata;
    this.snapshot = snapshot;
    this.channelFactory = channelFactory;
    this.onProgress = onProgress;
    lastProgressNanos = loop.getMonotonicNanos();
    for (Table target : snapshot.tables()) {
      int sourceId = target.record.getSnapshot().getSourceTableId();
      Table source = requireNonNull(metadata.getTable(sourceId));
      copiesBySourceId.put(sourceId, new Copy(source, source.getInfo().getMapVersion(), target));
    }
  }

  Snapshot getSnapshot() {
    return snapshot;
  }

  /** Starts the cut. The snapshot's ID must be committed, so that no other term uses it. */
  void start() {
    // This step also opens the connections, which would take much of the hold.
    if (failure == null) {
      callOwners(CaptureRequest.Step.PREPARE, groupRangesByOwner(), this::captureRanges);
    }
  }

  private void captureRanges() {
    Map<Log, LongSet> rangeIdsByOwner = groupRangesByOwner();
    rangeIdsByOwner.forEach(
        (log, rangeIds) -> missingRangeIds.put(log, new LongOpenHashSet(rangeIds)));
    List<Range> ranges = streamSourceRanges().toList();
    int[] epochs = ranges.stream().mapToInt(Range::getEpoch).toArray();
    callOwners(
        CaptureRequest.Step.CAPTURE,
        rangeIdsByOwner,
        () -> {
          callOwners(CaptureRequest.Step.RELEASE, rangeIdsByOwner, () -> isCutConfirmed = true);
          for (int index = 0; index < epochs.length; index++) {
            Range range = ranges.get(index);
            if (metadata.getRange(range.id) == null || range.getEpoch() != epochs[index]) {
              fail("range " + range.id + " has moved, split or merged during the capture");
            }
          }
        });
  }

  private Stream<Range> streamSourceRanges() {
    return copiesBySourceId.values().stream().flatMap(copy -> copy.source.ranges.stream());
  }

  private Map<Log, LongSet> groupRangesByOwner() {
    Map<Log, LongSet> rangeIdsByOwner = new LinkedHashMap<>();
    streamSourceRanges()
        .forEach(
            range ->
                rangeIdsByOwner
                    .computeIfAbsent(range.getOwner(), log -> new LongOpenHashSet())
                    .add(range.id));
    return rangeIdsByOwner;
  }

  private void callOwners(
      CaptureRequest.Step step, Map<Log, LongSet> rangeIdsByOwner, Runnable onSuccess) {
    Set<Log> pendingLogs = new HashSet<>(rangeIdsByOwner.keySet());
    rangeIdsByOwner.forEach(
        (log, rangeIds) ->
            loop.observe(
                callOwner(log, step, step == CaptureRequest.Step.RELEASE ? Set.of() : rangeIds),
                response -> {
                  pendingLogs.remove(log);
                  if (pendingLogs.isEmpty() && failure == null) {
                    onSuccess.run();
                    onProgress.run();
                  }
                },
                cause -> {
                  fail("server " + log.server + ": " + cause.getMessage());
                  onProgress.run();
                }));
  }

  private CompletableFuture<Empty> callOwner(
      Log log, CaptureRequest.Step step, Set<Long> rangeIds) {
    CaptureRequest request =
        CaptureRequest.newBuilder()
            .setStep(step)
            .setSnapshotId(snapshot.getId())
            .setLogId(log.id)
            .addAllRangeIds(rangeIds)
            .build();
    return channels
        .computeIfAbsent(
            log, unused -> channelFactory.apply(Address.parse(log.server.info.getPeerAddress())))
        .call(Methods.CAPTURE, request, CALL_TIMEOUT_NANOS);
  }

  /** Returns whether the snapshot lacks {@code capture}, which {@code log} is committing. */
  boolean expectsCapture(Log log, RangeCapture capture) {
    Range range = metadata.getRange(capture.getRangeId());
    return capture.getSnapshotId() == snapshot.getId()
        && range != null
        && missingRangeIds.getOrDefault(log, LongSet.of()).contains(range.id);
  }

  /** Adds an expected capture to the snapshot, as a range of the same owner. */
  void addCapture(Log log, RangeCapture capture) {
    RangeRecord source = requireNonNull(metadata.getRange(capture.getRangeId())).decodeRecord();
    Table target = requireNonNull(copiesBySourceId.get(source.getTableId())).target;
    metadata.createRange(copyRange(source, capture.getManifest(), target), log);
    requireNonNull(missingRangeIds.get(log)).remove(capture.getRangeId());
    lastProgressNanos = loop.getMonotonicNanos();
  }

  /**
   * Returns a range of {@code table} with the bounds of {@code source}, the runs of {@code
   * manifest}, and no session.
   */
  static RangeRecord.Builder copyRange(RangeRecord source, RangeManifest manifest, Table table) {
    RangeRecord.Builder copy = RangeRecord.newBuilder();
    if (source.hasLossBound()) {
      // The epoch concerns only sessions, and may belong to another cluster.
      copy.setLossBound(
          source.getLossBound().toBuilder().clearRangeId().clearEpoch().clearPosition());
    }
    return copy.setTableId(table.getInfo().getTableId())
        .setStartKey(source.getStartKey())
        .setEndKey(source.getEndKey())
        .setAutomaticStart(source.getAutomaticStart())
        .setAutomaticEnd(source.getAutomaticEnd())
        .setMerged(source.getMerged())
        .setManifest(
            RangeManifest.newBuilder()
                .setPackedFiles(manifest.getPackedFiles())
                .setPackedSummaries(manifest.getPackedSummaries())
                .setExpiredFloorMillis(0)
                .setIgnoresCheckpoint(true));
  }

  boolean isCutConfirmed() {
    return isCutConfirmed;
  }

  int countMissingRanges() {
    return missingRangeIds.values().stream().mapToInt(LongSet::size).sum();
  }

  /** Returns why the attempt cannot succeed, or null. */
  @Nullable String findFailure() {
    for (Copy copy : copiesBySourceId.values()) {
      // A flush under other options may have dropped entries that the snapshot's options keep.
      if (copy.source.getInfo().getMapVersion() != copy.sourceVersion) {
        fail("table '" + copy.source.getInfo().getName() + "' has changed");
      }
    }
    missingRangeIds.forEach(
        (log, rangeIds) -> {
          if (log.isClosed() && !rangeIds.isEmpty()) {
            fail("server " + log.server + " has lost its ranges before their flush");
          }
        });
    if (loop.getMonotonicNanos() - lastProgressNanos > MINUTES.toNanos(PROGRESS_TIMEOUT_MINUTES)) {
      fail("no range has been flushed for " + PROGRESS_TIMEOUT_MINUTES + " minutes");
    }
    return failure;
  }

  private void fail(String reason) {
    if (failure == null) {
      failure = reason;
    }
  }

  /** Ends the holds that may remain, and closes the connections. */
  void close() {
    fail("the attempt has ended");
    channels.forEach(
        (log, channel) -> {
          if (isCutConfirmed || missingRangeIds.isEmpty()) {
            channel.disconnect();
          } else {
            var unused =
                callOwner(log, CaptureRequest.Step.RELEASE, Set.of())
                    .whenComplete((response, cause) -> channel.disconnect());
          }
        });
  }
}
