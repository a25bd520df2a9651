package io.rowshard.coordinator.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.coordinator.clock.ClockVote.Interval;
import io.rowshard.coordinator.clock.ClockVote.Role;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.cluster.TimeGap;
import io.rowshard.protocol.proto.ClockStatus;
import io.rowshard.protocol.proto.ClusterTime;
import io.rowshard.protocol.proto.ReadClockResponse;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link ClockVote} of all machines current, for servers and for operators. */
public final class ClockMonitor {
  static final String NO_MAJORITY_REASON =
      "no majority of the machines agrees on the time; see 'rowshard status'";

  /** Spreads the connections that a new term opens over several ticks. */
  private static final int MAX_CALLS_PER_TICK = 100;

  private record ServerSource(long incarnation, ClockSource source) {}

  private final EventLoop loop;
  private final Metadata metadata;
  private final Function<Address, RpcChannel> channelFactory;
  private final Set<ClockSource> sources = new LinkedHashSet<>();
  private final Map<Integer, ServerSource> sourcesByServerId = new HashMap<>();
  private final Map<Address, ClockSource> sourcesByCoordinator = new LinkedHashMap<>();
  private final ClockStepDetector stepDetector;

  /** The sources at the start of the term. Any of them may have an earlier term's measured time. */
  private final List<ClockSource> initialSources;

  private ClockVote vote = new ClockVote();

  /** The result of the vote at {@link #voteNanos}. */
  private @Nullable Interval bounds;

  private long initialMillis;
  private long voteNanos;

  /** How far the result of the vote is ahead of the measured time, or 0 if it was accepted. */
  private long rejectedStepMillis;

  /** {@code loop} is the process's own, whose monotonic clock also advances during a pause. */
  public ClockMonitor(
      EventLoop loop,
      List<Address> coordinators,
      Metadata metadata,
      Function<Address, RpcChannel> channelFactory) {
    this.loop = loop;
    this.metadata = metadata;
    this.channelFactory = channelFactory;
    stepDetector = new ClockStepDetector(loop);
    for (Address address : coordinators) {
      String machine = metadata.getCoordinatorMachine(address);
      sourcesByCoordinator.put(
          address, addSource(Role.COORDINATOR, address, address.toString(), machine));
    }
    metadata.getServers().forEach(server -> updateSource(server.info));
    initialSources = List.copyOf(sources);
  }

  private ClockSource addSource(Role role, Address address, String displayAddress, String machine) {
    ClockSource source =
        new ClockSource(loop, channelFactory.apply(address), role, displayAddress, machine);
    sources.add(source);
    return source;
  }

  /** Requests the samples that are due, and counts the votes again. Call this at each tick. */
  public void pollClocks() {
    sourcesByCoordinator.forEach(
        (address, source) -> metadata.setCoordinatorMachine(address, source.getMachine()));
    metadata.getServers().forEach(server -> updateSource(server.info));
    long nowNanos = loop.getMonotonicNanos();
    sources.stream()
        .filter(source -> source.isSampleDue(nowNanos))
        .limit(MAX_CALLS_PER_TICK)
        .forEach(ClockSource::requestSample);
    countVotes();
  }

  private void updateSource(ServerInfo server) {
    boolean isVoter =
        !server.getDeclaredLost()
            && (server.getState() == ServerInfo.State.ACTIVE
                || server.getState() == ServerInfo.State.DRAINING);
    ServerSource previous = sourcesByServerId.get(server.getServerId());
    if (previous != null && (!isVoter || previous.incarnation() != server.getIncarnation())) {
      previous.source().close();
      sources.remove(previous.source());
      sourcesByServerId.remove(server.getServerId());
    }
    if (isVoter && !sourcesByServerId.containsKey(server.getServerId())) {
      ClockSource source =
          addSource(
              Role.SERVER,
              Address.parse(server.getPeerAddress()),
              server.getClientAddress(),
              server.getMachine());
      sourcesByServerId.put(
          server.getServerId(), new ServerSource(server.getIncarnation(), source));
    }
  }

  private void countVotes() {
    voteNanos = loop.getMonotonicNanos();
    vote = createVote(voteNanos, source -> true);
    streamLearnedMillis(ReadClockResponse::getMeasuredMillis).forEach(stepDetector::advanceTo);
    if (isAwaitingMeasuredTime()) {
      return;
    }
    bounds = vote.computeBounds();
    initialMillis = chooseInitialMillis();
    long earliestMillis = bounds == null ? 0 : bounds.earliestMillis();
    rejectedStepMillis = stepDetector.getStepMillis(Math.max(earliestMillis, initialMillis));
    if (rejectedStepMillis == 0) {
      // Until a new cluster has a table, most of its machines may not have registered.
      if (metadata.getExpiryTimeMillis() != 0) {
        stepDetector.advanceTo(vote.computeCertainMillis());
      }
    } else {
      rejectStep(earliestMillis);
    }
  }

  /** Returns a vote at {@code nowNanos}, in which only some sources count as responding. */
  private ClockVote createVote(long nowNanos, Predicate<ClockSource> isResponding) {
    ClockVote result = new ClockVote();
    for (ClockSource source : sources) {
      result.addProcess(
          source.getRole(),
          source.getMachine(),
          isResponding.test(source) ? source.findWallClock(nowNanos) : null);
    }
    return result;
  }

  private boolean isAwaitingMeasuredTime() {
    return stepDetector.getMeasuredMillis() == 0
        && initialSources.stream()
            .anyMatch(source -> sources.contains(source) && !source.hasCompletedCall());
  }

  /** Replaces the result of the vote with a time that is continuous with earlier results. */
  private void rejectStep(long earliestMillis) {
    long inheritedMillis = findInheritedMillis();
    long continuousMillis =
        Math.min(
            stepDetector.getMeasuredMillis(),
            inheritedMillis != 0 ? inheritedMillis : earliestMillis);
    initialMillis = getBackwardStepMillis(continuousMillis) > 0 ? 0 : continuousMillis;
    if (bounds != null) {
      // Servers raise their estimates to this bound, so truncation errors must not accumulate.
      bounds = new Interval(Math.min(earliestMillis, continuousMillis - 1), bounds.latestMillis());
    }
  }

  /** Returns the time for a starting server from the most reliable source that has one, or 0. */
  private long chooseInitialMillis() {
    long certainMillis = vote.computeCertainMillis();
    if (certainMillis != 0) {
      return certainMillis;
    }
    long inheritedMillis = findInheritedMillis();
    if (inheritedMillis != 0) {
      return inheritedMillis;
    }
    // Clocks that are behind the committed expiry time are wrong, and their cells would expire
    // early.
    long serverMillis = vote.computeServerMajorityMillis();
    return getBackwardStepMillis(serverMillis) > 0 || mayBeMinorityAhead(serverMillis)
        ? 0
        : serverMillis;
  }

  /**
   * Returns whether under half of the machines show {@code timeMillis}, while another shows an
   * earlier time that is consistent with the committed expiry time.
   */
  private boolean mayBeMinorityAhead(long timeMillis) {
    long toleranceMillis = ClockVote.TOLERANCE_MILLIS;
    Interval agreeing = new Interval(timeMillis - toleranceMillis, timeMillis + toleranceMillis);
    Interval earlier =
        new Interval(metadata.getExpiryTimeMillis() - toleranceMillis, agreeing.earliestMillis());
    return 2 * vote.countMachines(agreeing) < vote.getMachineCount()
        && vote.countMachines(earlier) > 0;
  }

  /**
   * Returns how far {@code timeMillis} is behind a time that a majority has reached before, or 0.
   */
  private long getBackwardStepMillis(long timeMillis) {
    long backwardStepMillis = metadata.getExpiryTimeMillis() - timeMillis;
    return backwardStepMillis > ClockVote.TOLERANCE_MILLIS ? backwardStepMillis : 0;
  }

  /**
   * Returns the median of the running servers' cluster times, or 0. These derive from an earlier
   * majority, so a restarted server can serve its ranges while there is none.
   */
  long findInheritedMillis() {
    long[] timesMillis =
        streamLearnedMillis(ReadClockResponse::getClusterTimeMillis).sorted().toArray();
    return timesMillis.length == 0 ? 0 : timesMillis[timesMillis.length / 2];
  }

  /** Returns a lower bound of {@code field} at the last vote, for each node that reports it. */
  private LongStream streamLearnedMillis(ToLongFunction<ReadClockResponse> field) {
    return sources.stream()
        .map(source -> source.findLearnedTime(field, voteNanos))
        .filter(Objects::nonNull)
        .mapToLong(Interval::earliestMillis);
  }

  /** Returns whether a server has a vote, but has answered no recent request for it. */
  public boolean isVoteMissing(int serverId) {
    ServerSource entry = sourcesByServerId.get(serverId);
    return entry != null
        && entry.source().hasCompletedCall()
        && entry.source().findWallClock(loop.getMonotonicNanos()) == null;
  }

  /** Returns the highest limit of the expiry time that a running server holds, or 0. */
  long findExpiryLimitMillis() {
    return streamLearnedMillis(ReadClockResponse::getExpiryLimitMillis).max().orElse(0);
  }

  /** Returns the result of the last vote, advanced to the present. */
  public ClusterTime getTime() {
    long elapsedMillis = NANOSECONDS.toMillis(loop.getMonotonicNanos() - voteNanos);
    ClusterTime.Builder time = ClusterTime.newBuilder();
    if (bounds != null) {
      time.setEarliestMillis(bounds.earliestMillis() + elapsedMillis)
          .setLatestMillis(bounds.latestMillis() + elapsedMillis + 1);
    }
    if (initialMillis != 0) {
      time.setInitialMillis(initialMillis + elapsedMillis);
    }
    return time.build();
  }

  /**
   * Returns the upper bound of the time, which slow clocks cannot lower, or 0 if there is none or
   * it may come from a fast clock. During a rejected step, the measured time is that bound.
   */
  public long findPreciseLatestMillis() {
    ClusterTime time = getTime();
    long latestMillis = rejectedStepMillis == 0 ? time.getLatestMillis() : getMeasuredMillis();
    return latestMillis - time.getInitialMillis() <= ClockVote.TOLERANCE_MILLIS ? latestMillis : 0;
  }

  /** Returns how far the last vote was ahead of the measured time, or 0 if it was not rejected. */
  long getRejectedStepMillis() {
    return rejectedStepMillis;
  }

  /** See {@link ClockStepDetector#getMeasuredMillis}. */
  public long getMeasuredMillis() {
    return stepDetector.getMeasuredMillis();
  }

  /** Returns how far {@code timeMillis} is ahead of the measured time, or 0 if within error. */
  long computeStepMillis(long timeMillis) {
    return stepDetector.getStepMillis(timeMillis);
  }

  /** Stops rejecting a step of the clocks up to {@code timeMillis}. */
  void acceptTime(long timeMillis) {
    stepDetector.advanceTo(timeMillis);
  }

  /** Forgets votes beyond {@code confirmedMillis}, so that a new step to their time is rejected. */
  void discardUnconfirmedTime(long confirmedMillis) {
    stepDetector.lowerTo(confirmedMillis);
  }

  /** Makes all samples due, and returns the present monotonic time. */
  long requestNewSamples() {
    long nowNanos = loop.getMonotonicNanos();
    sources.forEach(source -> source.expediteSample(nowNanos));
    return nowNanos;
  }

  /** Returns the time on which a majority agreed at the last vote, even if it is rejected, or 0. */
  long findVotedMillis() {
    return vote.computeAgreedMillis();
  }

  /**
   * Returns the present time on which a majority agrees in samples from {@code startNanos} on, even
   * if it is rejected, or 0.
   */
  long findVotedMillisSince(long startNanos) {
    return isAwaitingMeasuredTime()
        ? 0
        : createVote(loop.getMonotonicNanos(), source -> source.hasSampleSince(startNanos))
            .computeAgreedMillis();
  }

  /** Returns a responsive server whose confirmed time is before {@code limitMillis}, or null. */
  @Nullable String findServerWithEarlierLimit(long limitMillis) {
    long nowNanos = loop.getMonotonicNanos();
    for (Server server : metadata.getServers()) {
      ServerSource entry = sourcesByServerId.get(server.id);
      Interval held =
          entry == null || !server.isResponsive()
              ? null
              : entry.source().findLearnedTime(ReadClockResponse::getExpiryLimitMillis, nowNanos);
      if (held != null && TimeGap.computeLengthMillis(limitMillis, held.latestMillis()) != 0) {
        return server.info.getClientAddress();
      }
    }
    return null;
  }

  ClockStatus getStatus() {
    ClockStatus.Builder status =
        ClockStatus.newBuilder()
            .setMachineCount(vote.getMachineCount())
            .setRespondingMachineCount(vote.getRespondingMachineCount())
            .setMajorityMissing(findVotedMillis() == 0)
            .setRejectedStepMillis(rejectedStepMillis)
            .setBackwardStepMillis(
                bounds == null ? 0 : getBackwardStepMillis(bounds.latestMillis()));
    Interval reference = initialMillis == 0 ? bounds : new Interval(initialMillis, initialMillis);
    for (ClockSource source : sources) {
      Interval reading = source.findWallClock(voteNanos);
      long skewMillis = reading == null || reference == null ? 0 : reading.getLeadMillis(reference);
      if (Math.abs(skewMillis) > ClockVote.TOLERANCE_MILLIS) {
        status
            .addSkewsBuilder()
            .setMachine(source.getMachine())
            .setAddress(source.getDisplayAddress())
            .setSkewMillis(skewMillis);
      }
    }
    return status.build();
  }

  public void close() {
    sources.forEach(ClockSource::close);
  }
}
