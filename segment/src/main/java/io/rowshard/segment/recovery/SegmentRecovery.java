package io.rowshard.segment.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.FenceRequest;
import io.rowshard.protocol.proto.FenceResponse;
import io.rowshard.protocol.proto.FenceResponse.State;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.protocol.proto.ReadSegmentRequest;
import io.rowshard.protocol.proto.RecordFilter;
import io.rowshard.protocol.proto.ReplicaId;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.ReplayPage;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.segment.peer.Peers;
import io.rowshard.segment.peer.Peers.Traffic;
import io.rowshard.segment.peer.SegmentMethods;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Fences one segment of a closed log, decides its length, and fetches one server's records from it.
 * All replicas are asked at once and only those that respond are read, so a dead one costs no
 * timeout.
 */
final class SegmentRecovery {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(10);
  private static final long FENCE_RETRY_NANOS = MILLISECONDS.toNanos(100);

  /**
   * A second holder is asked only after this multiple of {@code lateRunNanos}. The first one is
   * usually just busy with the other new owners, and their hedges would all double the work.
   */
  private static final int HEDGE_FACTOR = 12;

  /** What one server needs from a log: matching records above {@code baseLsn}. */
  record Selection(LogInfo log, long baseLsn, List<RecordFilter> filters) {}

  /**
   * The selected records of the groups {@code firstLsn} to {@code lastLsn}, in order. The receiver
   * owns the list.
   */
  record Result(long firstLsn, long lastLsn, List<ReplayPage.Group> groups) {}

  private final SegmentContext context;
  private final Peers peers;
  private final SegmentInfo segment;
  private final Selection selection;
  private final CompletableFuture<Result> result = new CompletableFuture<>();

  /** Whether metadata decides the length. After an accepted loss the replicas do, as they are. */
  private final boolean lengthFixed;

  /** In an order of preference that all recovering servers share, so one holder reads the disk. */
  private final List<Holder> holders = new ArrayList<>();

  private int activeReadCount;
  private long lastResponseNanos;
  private long lastProgressNanos;

  private SegmentRecovery(
      SegmentContext context, Peers peers, SegmentInfo segment, Selection selection) {
    this.context = context;
    this.peers = peers;
    this.segment = segment;
    this.selection = selection;
    this.lengthFixed = segment.getSealed() && !selection.log.getLossAccepted();
    this.lastResponseNanos = context.getNowNanos();
    this.lastProgressNanos = lastResponseNanos;
    for (SegmentReplica replica : segment.getReplicasList()) {
      ReplicaId id =
          ReplicaId.newBuilder()
              .setFileId(segment.getFileId())
              .setServerId(replica.getServerId())
              .build();
      holders.add(new Holder(id, selection.log.getLostReplicasList().contains(id)));
    }
    // The owner is probably down. Its followers take turns.
    holders.sort(
        Comparator.comparing(holder -> holder.getServerId() == selection.log.getServerId()));
    if (Long.bitCount(segment.getFileId()) % 2 == 1) {
      Collections.swap(holders, 0, 1);
    }
  }

  static CompletableFuture<Result> recover(
      SegmentContext context, Peers peers, SegmentInfo segment, Selection selection) {
    SegmentRecovery recovery = new SegmentRecovery(context, peers, segment, selection);
    recovery.advanceRecovery(); // A sealed segment without selected groups needs no call.
    recovery.holders.forEach(recovery::fenceReplica);
    context.loop().schedule(POLL_NANOS, recovery::poll);
    return recovery.result;
  }

  private void fenceReplica(Holder holder) {
    if (result.isDone()) {
      return;
    }
    FenceRequest request =
        FenceRequest.newBuilder()
            .setFileId(segment.getFileId())
            .setSealed(lengthFixed)
            .setVerify(holder.declaredLost || selection.log.getLossAccepted())
            .build();
    peers.call(
        holder.getServerId(),
        Traffic.INTERACTIVE,
        SegmentMethods.FENCE,
        request,
        response -> {
          holder.response = response;
          holder.failure = null;
          lastResponseNanos = context.getNowNanos();
          advanceRecovery();
        },
        failure -> {
          holder.failure = failure;
          context.loop().schedule(FENCE_RETRY_NANOS, () -> fenceReplica(holder));
          advanceRecovery();
        });
  }

  private void poll() {
    advanceRecovery();
    if (!result.isDone()) {
      context.loop().schedule(POLL_NANOS, this::poll);
    }
  }

  private void advanceRecovery() {
    if (result.isDone()) {
      return;
    }
    long nowNanos = context.getNowNanos();
    Optional<FenceResponse> extent = decideExtent();
    if (extent.isPresent() && !hasSelectedGroups(extent.get())) {
      complete(extent.get(), new ArrayList<>());
      return;
    }
    long idleNanos = nowNanos - lastProgressNanos;
    Holder holder = extent.isEmpty() ? null : chooseHolder(extent.get(), nowNanos);
    if (holder == null) {
      boolean exhausted =
          activeReadCount == 0 && holders.stream().allMatch(each -> each.response != null);
      boolean timedOut =
          activeReadCount == 0
              && idleNanos > context.config().rpcTimeoutNanos()
              && holders.stream().allMatch(Holder::hasOutcome);
      if (exhausted || timedOut) {
        fail(extent.isEmpty() ? "its length is unknown" : "no replica can be read");
      }
    } else if (activeReadCount == 0 || idleNanos > HEDGE_FACTOR * context.config().lateRunNanos()) {
      if (activeReadCount++ > 0) {
        context.metrics().hedgedReads.increment();
      }
      holder.readStarted = true;
      lastProgressNanos = nowNanos;
      long firstLsn = Math.max(extent.get().getFirstLsn(), selection.baseLsn + 1);
      readPage(holder, extent.get(), firstLsn, new ArrayList<>());
    }
  }

  private boolean hasSelectedGroups(FenceResponse extent) {
    return extent.getLastLsn() > selection.baseLsn && !selection.filters.isEmpty();
  }

  /** Returns the first and last LSN to replay, if they are known. */
  private Optional<FenceResponse> decideExtent() {
    if (lengthFixed
        || (segment.getSealed()
            && holders.stream().anyMatch(holder -> hasGroup(holder, segment.getLastLsn())))) {
      return Optional.of(
          FenceResponse.newBuilder()
              .setFirstLsn(segment.getFirstLsn())
              .setLastLsn(segment.getLastLsn())
              .build());
    }
    return SegmentEvidence.decideLength(holders);
  }

  private static boolean hasGroup(Holder holder, long lsn) {
    return holder.response != null && holder.response.getLastLsn() >= lsn;
  }

  private @Nullable Holder chooseHolder(FenceResponse extent, long nowNanos) {
    for (Holder holder : holders) {
      if (holder.response == null) {
        if (holder.failure == null
            && nowNanos - lastResponseNanos < 2 * context.config().lateLogNanos()) {
          return null; // A preferred holder is not late against the others yet.
        }
      } else if (!holder.readStarted
          && holder.hasFile()
          && (lengthFixed || hasGroup(holder, extent.getLastLsn()))) {
        return holder;
      }
    }
    return null;
  }

  private void readPage(
      Holder holder, FenceResponse extent, long firstLsn, List<ReplayPage.Group> groups) {
    ReadSegmentRequest request =
        ReadSegmentRequest.newBuilder()
            .setFileId(segment.getFileId())
            .setFirstLsn(firstLsn)
            .setLastLsn(extent.getLastLsn())
            .addAllFilters(selection.filters)
            .build();
    peers.call(
        holder.getServerId(),
        Traffic.BULK,
        SegmentMethods.READ_SEGMENT,
        request,
        response -> onPage(holder, extent, firstLsn, groups, response),
        failure -> onReadFailed(holder, failure));
  }

  private void onPage(
      Holder holder,
      FenceResponse extent,
      long firstLsn,
      List<ReplayPage.Group> groups,
      ByteBuf response) {
    if (result.isDone()) {
      return;
    }
    ReplayPage page;
    try {
      page = ReplayPage.decode(response, firstLsn, extent.getLastLsn());
    } catch (IOException e) {
      onReadFailed(holder, e);
      return;
    }
    context.metrics().recoveredBytes.increment(response.readableBytes());
    lastProgressNanos = context.getNowNanos();
    groups.addAll(page.groups());
    if (page.lastLsn() < extent.getLastLsn()) {
      readPage(holder, extent, page.lastLsn() + 1, groups);
    } else {
      complete(extent, groups);
    }
  }

  private void onReadFailed(Holder holder, IOException failure) {
    context.metrics().failedReads.increment();
    holder.failure = failure;
    activeReadCount--;
    advanceRecovery();
  }

  private void complete(FenceResponse extent, List<ReplayPage.Group> groups) {
    if (extent.getState() == State.AUTHORITATIVE) {
      context.metrics().authoritativeLengths.increment();
    } else if (extent.getState() == State.LOWER_BOUND) {
      context.metrics().quorumLengths.increment();
    }
    result.complete(new Result(extent.getFirstLsn(), extent.getLastLsn(), groups));
  }

  private void fail(String reason) {
    result.completeExceptionally(
        new RecoveryBlockedException(
            "cannot recover segment %s, because %s: %s"
                .formatted(
                    ReplicaName.formatId(segment.getFileId()),
                    reason,
                    holders.stream().map(Holder::toString).collect(joining("; "))),
            holders.stream()
                .filter(SegmentRecovery::isBlocking)
                .map(holder -> holder.replica)
                .toList()));
  }

  private static boolean isBlocking(Holder holder) {
    return !holder.declaredLost && (!holder.hasFile() || holder.failure != null);
  }
}
