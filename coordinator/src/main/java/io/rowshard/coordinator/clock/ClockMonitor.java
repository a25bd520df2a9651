package io.rowshard.coordinator.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.coordinator.clock.ClockVote.Interval;
import io.rowshard.coordinator.clock.ClockVote.Role;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.protocol.proto.ClockStatus;
import io.rowshard.protocol.proto.ClusterTime;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link ClockVote} of all machines current, for servers and for operators. */
public final class ClockMonitor {
  /** Spreads the connections that a new term opens over several ticks. */
  private static final int MAX_CALLS_PER_TICK = 100;

  private record ServerSource(long incarnation, ClockSource source) {}

  private final EventLoop loop;
  private final Metadata metadata;
  private final Function<Address, RpcChannel> channelFactory;
  private final Set<ClockSource> sources = new LinkedHashSet<>();
  private final Map<Integer, ServerSource> sourcesByServerId = new HashMap<>();
  private ClockVote vote = new ClockVote();

  /** The result of the vote at {@link #voteNanos}. */
  private @Nullable Interval bounds;

  private long initialMillis;
  private long voteNanos;

  /** {@code loop} is the process's own, whose monotonic clock also advances during a pause. */
  public ClockMonitor(
      EventLoop loop,
      List<Address> coordinators,
      Metadata metadata,
      Function<Address, RpcChannel> channelFactory) {
    this.loop = loop;
    this.metadata = metadata;
    this.channelFactory = channelFactory;
    coordinators.forEach(
        address -> addSource(Role.COORDINATOR, address, address.toString(), address.host()));
  }

  private ClockSource addSource(Role role, Address address, String displayAddress, String machine) {
    ClockSource source =
        new ClockSource(loop, channelFactory.apply(address), role, displayAddress, machine);
    sources.add(source);
    return source;
  }

  /** Requests the samples that are due, and counts the votes again. Call this at each tick. */
  public void pollClocks() {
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
    vote = new ClockVote();
    sources.forEach(
        source ->
            vote.addProcess(
                source.getRole(), source.getMachine(), source.findWallClock(voteNanos)));
    bounds = vote.computeBounds();
    initialMillis = chooseInitialMillis();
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
    return getSetbackMillis(serverMillis) > 0 ? 0 : serverMillis;
  }

  /**
   * Returns how far {@code timeMillis} is behind a time that a majority has reached before, or 0.
   */
  private long getSetbackMillis(long timeMillis) {
    long setbackMillis = metadata.getExpiryTimeMillis() - timeMillis;
    return setbackMillis > ClockVote.TOLERANCE_MILLIS ? setbackMillis : 0;
  }

  /**
   * Returns the median of the running servers' cluster times, or 0. These derive from an earlier
   * majority, so a restarted server can serve its ranges while there is none.
   */
  private long findInheritedMillis() {
    long[] timesMillis =
        sources.stream()
            .map(source -> source.findClusterTime(voteNanos))
            .filter(Objects::nonNull)
            .mapToLong(Interval::earliestMillis)
            .sorted()
            .toArray();
    return timesMillis.length == 0 ? 0 : timesMillis[timesMillis.length / 2];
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

  public ClockStatus getStatus() {
    ClockStatus.Builder status =
        ClockStatus.newBuilder()
            .setMachineCount(vote.getMachineCount())
            .setRespondingMachineCount(vote.getRespondingMachineCount())
            .setMajorityMissing(bounds == null || !bounds.isWithinTolerance())
            .setSetbackMillis(bounds == null ? 0 : getSetbackMillis(bounds.latestMillis()));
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
