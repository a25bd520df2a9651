package io.rowshard.coordinator.clock;

import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.common.collect.EvictingQueue;
import io.rowshard.coordinator.clock.ClockVote.Interval;
import io.rowshard.coordinator.metadata.GroupCommitter;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.cluster.ExtrapolatedTime;
import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.cluster.TimeGap;
import io.rowshard.protocol.proto.ClockStatus;
import io.rowshard.protocol.proto.ClusterTime;
import io.rowshard.protocol.proto.ExpiryPause;
import io.rowshard.protocol.proto.HeartbeatResponse;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Advances the time by which cells and idempotency keys expire.
 *
 * <p>It is a value in metadata, and servers use it only as committed and never extrapolate it. It
 * is thus ordered with assignments and with changes of tables: a new owner starts at or above every
 * value that an earlier owner used, and no server combines a later value with a table's old
 * options. It crosses a {@link TimeGap} only through {@link #confirmTime}.
 */
public final class ExpiryTime {
  private static final Logger LOG = LoggerFactory.getLogger(ExpiryTime.class);

  /** A longer gap always needs a confirmation. An ordinary restart needs none. */
  static final long MAX_RESTART_GAP_MILLIS = MINUTES.toMillis(15);

  /** A restart with wrong clocks removes at most one part in this many of any lifetime. */
  private static final int LIFETIME_DIVISOR = 16;

  /** A server whose map is older than this many steps receives none. */
  private static final int MAX_RECENT_STEP_COUNT = 32;

  /** A value that only servers with the table changes up to {@code mapVersion} may use. */
  private record Step(long timeMillis, long mapVersion) {}

  private final Metadata metadata;
  private final GroupCommitter committer;
  private final ClockMonitor clocks;
  private final Version1CatchUp version1;
  private final StoredSetback setback;

  /** The time of the snapshot that is being created, or {@link Long#MAX_VALUE}. */
  private final LongSupplier snapshotTimeMillis;

  /** The next value to commit. The monotonic clock advances it while the vote has no result. */
  private final ExtrapolatedTime target;

  /** The confirmed time, which {@link #target} never passes. Servers hold it for the next term. */
  private final ExtrapolatedTime limit;

  /** The time of the servers' timestamps, which also advances while none of them runs. */
  private final ExtrapolatedTime serverTime;

  private final Queue<Step> committedSteps = EvictingQueue.create(MAX_RECENT_STEP_COUNT);
  private long votedMillis;

  /** The unresolved step that an earlier term has stored, or 0. */
  private long earlierStepMillis;

  /** Whether this term has committed what passed while no coordinator was active. */
  private boolean hasCaughtUp;

  private boolean isCommittingConfirmation;

  /** {@code loop} is the process's own, whose monotonic clock also advances during a pause. */
  public ExpiryTime(
      EventLoop loop,
      Metadata metadata,
      GroupCommitter committer,
      ClockMonitor clocks,
      LongSupplier snapshotTimeMillis) {
    this.metadata = metadata;
    this.committer = committer;
    this.clocks = clocks;
    this.snapshotTimeMillis = snapshotTimeMillis;
    version1 = new Version1CatchUp(loop, metadata);
    setback = new StoredSetback(metadata);
    committedSteps.add(new Step(metadata.getExpiryTimeMillis(), metadata.getTableChangeVersion()));
    target = new ExtrapolatedTime(loop);
    target.setMillis(metadata.getExpiryTimeMillis());
    limit = new ExtrapolatedTime(loop);
    serverTime = new ExtrapolatedTime(loop);
    earlierStepMillis = metadata.getRejectedStepMillis();
  }

  private boolean isVersion1() {
    return !metadata.getClusterVersion().isEnabled(Feature.TIME_CONFIRMATION);
  }

  /** Advances to the time that a majority of the machines say has passed. Call it at each tick. */
  public void advanceToVote() {
    if (isCommittingConfirmation) {
      return;
    }
    ClusterTime time = clocks.getTime();
    long serverLimitMillis = clocks.findExpiryLimitMillis();
    if (clocks.getRejectedStepMillis() > metadata.getRejectedStepMillis()) {
      metadata.setRejectedStepMillis(clocks.getRejectedStepMillis());
    }
    // Until a new cluster has a table, most of its machines may not have registered.
    boolean hasTables = metadata.streamStoredTables().findAny().isPresent();
    boolean mayAdvance = true;
    if (isVersion1()) {
      mayAdvance = version1.applyVote(time, clocks.getRejectedStepMillis());
      earlierStepMillis = metadata.getRejectedStepMillis();
      if (time.getLatestMillis() != 0) {
        limit.setMillis(version1.advanceLimit(time, serverLimitMillis, hasTables));
      }
    } else if (hasTables || target.isSet()) {
      advanceLimit(time, serverLimitMillis, hasTables);
      if (isCommittingConfirmation) {
        return;
      }
    }
    if (mayAdvance) {
      updateTarget(time, serverLimitMillis, hasTables);
    }
    if (!isVersion1()) {
      excludeTimestampLag();
      setback.recordVote(time, limit.getMillis());
    }
    commitStep(target.getMillis());
    if (target.isSet()) {
      votedMillis = getVotedMillis(time);
    }
    if (!isVersion1() && votedMillis != 0) {
      updateStoredStep(time);
      if (isPrecise(time) && getGapMillis() == 0) {
        clocks.discardUnconfirmedTime(limit.getMillis());
      }
    }
    if (!hasCaughtUp && time.getInitialMillis() != 0) {
      committer.runAfterCommit(() -> hasCaughtUp = true);
    }
  }

  private void advanceLimit(ClusterTime time, long serverLimitMillis, boolean hasTables) {
    limit.advanceTo(Math.max(target.getMillis(), serverLimitMillis));
    long nowMillis = time.getEarliestMillis();
    long gapMillis = TimeGap.computeLengthMillis(nowMillis, limit.getMillis());
    if (!hasTables || gapMillis == 0) {
      limit.advanceTo(nowMillis);
    } else if (gapMillis <= computeMaxGapMillis()) {
      acceptGap(nowMillis, gapMillis);
    }
  }

  /** Returns the longest gap that needs no confirmation. */
  private long computeMaxGapMillis() {
    // After a rejected step, even a short gap may be that step, which must not age any data.
    return metadata.getRejectedStepMillis() != 0
        ? 0
        : metadata.getTables().stream()
            .mapToLong(table -> table.getInfo().getOptions().getTimeToLiveMillis())
            .filter(timeToLiveMillis -> timeToLiveMillis > 0)
            .map(timeToLiveMillis -> timeToLiveMillis / LIFETIME_DIVISOR)
            .reduce(MAX_RESTART_GAP_MILLIS, Math::min);
  }

  /** Keys and changes may stay longer, so a short retention needs a pause and no operator. */
  private void acceptGap(long nowMillis, long gapMillis) {
    List<Table> pausedTables =
        metadata.getTables().stream()
            .filter(table -> findMinRetentionMillis(table.getInfo()) / LIFETIME_DIVISOR < gapMillis)
            .toList();
    if (pausedTables.isEmpty() && metadata.getSetbackMillis() == 0) {
      limit.advanceTo(nowMillis);
    } else {
      long outageStartMillis = setback.excludeFromGap(nowMillis - gapMillis, nowMillis);
      ClockStepPauses.addPauses(
          metadata, pausedTables, outageStartMillis, nowMillis, ClockStepPauses.OUTAGE);
      crossGap(nowMillis);
    }
  }

  private static long findMinRetentionMillis(TableInfo table) {
    return Math.min(
        TableExpiry.getKeyRetentionMillis(table),
        table.hasChangeStream() ? table.getChangeStream().getRetentionMillis() : Long.MAX_VALUE);
  }

  /**
   * Clocks that return from a setback stay below the measured time, so their step is not rejected.
   * The servers' timestamps have lagged by that step, which must not age the entries.
   */
  private void excludeTimestampLag() {
    long inheritedMillis = clocks.findInheritedMillis();
    if (inheritedMillis != 0) {
      serverTime.setMillis(inheritedMillis);
    }
    long serverMillis = serverTime.getMillis();
    long timestampMillis = Math.max(serverMillis, metadata.getExpiryTimeMillis());
    long timeMillis = target.getMillis();
    if (serverMillis != 0 && TimeGap.computeLengthMillis(timeMillis, timestampMillis) != 0) {
      setback.excludeReturn(serverMillis, timeMillis);
    }
  }

  /** Keeps the part of the stored step that a gap may contain, and when timestamps crossed it. */
  private void updateStoredStep(ClusterTime time) {
    boolean isRejecting = clocks.getRejectedStepMillis() != 0;
    boolean hasGap = getGapMillis() != 0;
    if (!isRejecting && isPrecise(time)) {
      // This term has seen the reversal of any step that it has rejected itself.
      earlierStepMillis = hasGap ? earlierStepMillis : 0;
      if (metadata.getRejectedStepMillis() != earlierStepMillis) {
        metadata.setRejectedStepMillis(earlierStepMillis);
      }
    }
    boolean hasStepEnded = hasGap && !isRejecting && metadata.getRejectedStepMillis() != 0;
    if (hasStepEnded != (metadata.getStepEndExpiryMillis() != 0)) {
      metadata.setStepEndExpiryMillis(hasStepEnded ? metadata.getExpiryTimeMillis() : 0);
    }
  }

  private void updateTarget(ClusterTime time, long serverLimitMillis, boolean hasTables) {
    long earliestMillis = time.getEarliestMillis();
    if (hasTables && time.getLatestMillis() != 0) {
      // The lower bound of an imprecise vote may be the reading of one slow clock.
      target.setMillis(
          Math.min(
              limit.getMillis(),
              isPrecise(time) ? earliestMillis : Math.max(earliestMillis, target.getMillis())));
    }
    if (target.isSet() && !isPrecise(time)) {
      // Running servers have measured the interval in which no coordinator was active.
      target.advanceTo(Math.min(time.getInitialMillis(), serverLimitMillis));
    }
  }

  /** Returns whether the vote of {@code time} has bounds that are within the tolerance. */
  public static boolean isPrecise(ClusterTime time) {
    return time.getLatestMillis() != 0
        && new Interval(time.getEarliestMillis(), time.getLatestMillis()).isWithinTolerance();
  }

  static long getVotedMillis(ClusterTime time) {
    return isPrecise(time) ? time.getEarliestMillis() : time.getInitialMillis();
  }

  /**
   * Returns the time that has passed according to the clocks, which expiry may not have reached, or
   * 0 if it is not known.
   */
  public long getVotedMillis() {
    return votedMillis;
  }

  private long getGapMillis() {
    return isVersion1() ? 0 : TimeGap.computeLengthMillis(votedMillis, limit.getMillis());
  }

  /** Returns the status of the clocks, with the gap that needs a confirmation. */
  public ClockStatus getStatus() {
    ClockStatus.Builder status =
        clocks.getStatus().toBuilder()
            .setUnconfirmedGapMillis(getGapMillis())
            .setStoredStepMillis(metadata.getStoredStepMillis())
            .setVotedMillis(clocks.findVotedMillis());
    if (isVersion1()) {
      status.setCatchUpMillis(
          TimeGap.computeLengthMillis(votedMillis, metadata.getExpiryTimeMillis()));
    }
    for (Table table : metadata.getTables()) {
      long leadMillis =
          TableExpiry.computeSnapshotLeadMillis(
              table.getInfo(), votedMillis, metadata.getExpiryTimeMillis());
      if (leadMillis > status.getSnapshotLeadMillis()) {
        status.setSnapshotLeadMillis(leadMillis).setLeadingTableName(table.getInfo().getName());
      }
    }
    return status.build();
  }

  /**
   * Returns why the expiry time may still omit the period without a coordinator, or null. A command
   * that stores or pauses a cutoff must wait, or it revives the cells that expired in that period.
   */
  public @Nullable String findCutoffWaitReason() {
    if (votedMillis == 0) {
      return "the cluster time is not known yet";
    }
    return isVersion1() ? version1.findCutoffWaitReason() : null;
  }

  /** Fails during a gap, on which {@code subject} depends. */
  public void requireConfirmedTime(String subject) throws RpcException {
    if (getGapMillis() != 0) {
      // A majority of the clocks may still close the gap.
      throw isPrecise(clocks.getTime())
          ? new RpcException(Code.TIME_UNCONFIRMED, subject + " " + TimeGap.ADVICE)
          : new RpcException(Code.UNAVAILABLE, ClockMonitor.NO_MAJORITY_REASON);
    }
  }

  /**
   * Moves the expiry time across a gap or a rejected step to {@code timeMillis}, if there is one.
   *
   * <p>The gap adds nothing to the age of idempotency keys, because workers replay their events
   * after an outage. Timestamps lagged by a rejected step or a setback, so that part adds nothing
   * to the age of cells either, unless {@code discardsStep}.
   */
  void confirmTime(long timeMillis, boolean discardsStep) {
    if (TimeGap.computeLengthMillis(timeMillis, limit.getMillis()) == 0) {
      return;
    }
    long startMillis = Math.max(target.getMillis(), metadata.getExpiryTimeMillis());
    long currentStepMillis = clocks.computeStepMillis(timeMillis);
    long stepMillis =
        discardsStep ? 0 : Math.max(metadata.getRejectedStepMillis(), currentStepMillis);
    long stepStartMillis = Math.max(startMillis, timeMillis - stepMillis);
    // A gap keeps its length, which therefore converts an expiry time into a timestamp.
    long stepEndMillis =
        currentStepMillis == 0 && metadata.getStepEndExpiryMillis() != 0
            ? metadata.getStepEndExpiryMillis() + timeMillis - startMillis
            : 0;
    long outageStartMillis =
        discardsStep ? startMillis : setback.excludeFromGap(startMillis, stepStartMillis);
    setback.clearSetback();
    ClockStepPauses.ageSnapshots(
        metadata, timeMillis - startMillis, stepStartMillis - outageStartMillis);
    ClockStepPauses.addPauses(
        metadata, metadata.getTables(), outageStartMillis, stepStartMillis, ClockStepPauses.OUTAGE);
    ClockStepPauses.addPauses(
        metadata,
        metadata.getTables(),
        stepStartMillis,
        timeMillis,
        ExpiryPause.newBuilder().setStepEndMillis(stepEndMillis).build());
    earlierStepMillis = 0;
    metadata.setRejectedStepMillis(0);
    metadata.setStepEndExpiryMillis(0);
    LOG.info(
        "Confirming a gap in the cluster time: gap_ms={} rejected_step_ms={}",
        timeMillis - startMillis,
        timeMillis - stepStartMillis);
    crossGap(timeMillis);
  }

  /** Commits {@code timeMillis} with the pauses that precede it in this batch. */
  private void crossGap(long timeMillis) {
    target.setMillis(timeMillis);
    commitStep(timeMillis);
    // If servers learned the limit first, the next term could advance to it without the pauses.
    isCommittingConfirmation = true;
    committer.runAfterCommit(
        () -> {
          isCommittingConfirmation = false;
          limit.advanceTo(target.getMillis());
          clocks.acceptTime(target.getMillis());
        });
  }

  boolean isCommittingConfirmation() {
    return isCommittingConfirmation;
  }

  long getLimitMillis() {
    return limit.getMillis();
  }

  private void commitStep(long targetMillis) {
    if (targetMillis - metadata.getExpiryTimeMillis() >= TableExpiry.STEP_MILLIS) {
      metadata.setExpiryTimeMillis(targetMillis);
      Step step = new Step(targetMillis, metadata.getTableChangeVersion());
      committer.runAfterCommit(() -> committedSteps.add(step));
    }
  }

  /**
   * Adds the cluster time and the expiry time to a response for the owner of the open {@code log}.
   */
  public void addTimes(HeartbeatResponse.Builder response, Log log) {
    ClusterTime.Builder time = clocks.getTime().toBuilder();
    if (!hasCaughtUp) {
      // A server opens its ranges once it has a time, and must not serve what expired during an
      // outage.
      time.clearInitialMillis();
    }
    long committedMillis = 0;
    for (Step step : committedSteps) {
      if (metadata.enforcesTableChanges(log) || log.enforcesMapVersion(step.mapVersion())) {
        committedMillis = step.timeMillis();
      }
    }
    response
        .setTime(isVersion1() ? Version1CatchUp.addMeasuredTime(time, clocks) : time)
        .setExpiryLimitMillis(limit.getMillis())
        .setExpiryTimeMillis(committedMillis)
        .setRetentionTimeMillis(Math.min(committedMillis, snapshotTimeMillis.getAsLong()));
  }
}
