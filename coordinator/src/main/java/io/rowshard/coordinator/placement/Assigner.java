package io.rowshard.coordinator.placement;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.CoordinatorMetrics;
import io.rowshard.coordinator.health.Quartiles;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.cluster.LossBounds;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses owners, and carries out assignments, moves and merges. */
public final class Assigner {
  /** A server that holds a range's runs may exceed the others by this share of its ranges. */
  private static final double RUN_HOLDER_TOLERANCE = 0.03;

  /** Differences below this delay reflect the commit delays that clients permit, and not load. */
  private static final double NORMAL_DELAY_MILLIS = 30;

  /** Leaving servers out of a recovery may add this share of the mean load to each other one. */
  private static final double MAX_EXCESS_SHARE = 0.05;

  private static final long MOVE_TIMEOUT_NANOS = SECONDS.toNanos(60);

  static final Comparator<Server> BY_RANGE_COUNT =
      Comparator.comparingInt(Server::getPlannedRangeCount).thenComparingInt(server -> server.id);

  private final EventLoop loop;
  private final CoordinatorConfig config;
  private final Metadata metadata;
  private final CoordinatorMetrics metrics;
  private final Set<Range> movingRanges = new LinkedHashSet<>();

  public Assigner(
      EventLoop loop, CoordinatorConfig config, Metadata metadata, CoordinatorMetrics metrics) {
    this.loop = loop;
    this.config = config;
    this.metadata = metadata;
    this.metrics = metrics;
  }

  public int getMoveCount() {
    return movingRanges.size();
  }

  Set<Range> getMovingRanges() {
    return movingRanges;
  }

  /** Returns the servers that are eligible for a range, fewest ranges first. */
  List<Server> listHealthyServers() {
    return listServers(this::isHealthy);
  }

  boolean isHealthy(Server server) {
    return canOwnRanges(server)
        && server.health.isEligible(loop.getMonotonicNanos())
        && !server.info.getDiskFull();
  }

  /** Returns the best available owners, fewest ranges first. Empty only if no log is open. */
  public List<Server> listCandidates() {
    List<Server> healthy = listHealthyServers();
    List<Server> prompt = healthy.stream().filter(Server::isPrompt).toList();
    // Lateness that most servers share must not concentrate the ranges on the rest.
    List<Server> candidates = 2 * prompt.size() >= healthy.size() ? prompt : healthy;
    if (candidates.isEmpty()) {
      candidates = listServers(Assigner::canOwnRanges);
    }
    if (candidates.isEmpty()) {
      candidates = listServers(Server::isResponsive);
    }
    return candidates.isEmpty() ? listServers(server -> server.log != null) : candidates;
  }

  static boolean canOwnRanges(Server server) {
    return server.isResponsive() && !server.isLeaving();
  }

  private List<Server> listServers(Predicate<Server> filter) {
    return metadata.getServers().stream().filter(filter).sorted(BY_RANGE_COUNT).toList();
  }

  /**
   * Closes a server's log, if it has one, and opens another that takes over its ranges. Those that
   * it has not flushed go back to an earlier owner if that has returned, because it reads its log
   * from its own disk. Any further excess goes to the servers with the fewest ranges, because a new
   * process cannot catch up on a backlog at twice the mean load.
   */
  public void replaceLog(Server server, long registrationToken) {
    replaceLog(server, registrationToken, /* sharesExcess= */ true);
  }

  private void replaceLog(Server server, long registrationToken, boolean sharesExcess) {
    List<Range> ranges = List.copyOf(server.getRanges());
    int meanCount = computeMeanRangeCount(each -> each.log != null);
    if (server.log != null) {
      metadata.closeLog(server.log);
    }
    metadata.openLog(server, registrationToken);
    Queue<Range> remainingRanges = new ArrayDeque<>();
    for (Range range : ranges) {
      RangeRecord record = range.decodeRecord();
      Server owner =
          streamUnflushedOwners(record)
              .takeWhile(each -> each != server)
              .filter(
                  each -> canTakeOver(each, server) && each.getPlannedRangeCount() < ranges.size())
              .findFirst()
              .orElse(null);
      if (owner != null) {
        assignRecovery(range, record, owner);
      } else {
        remainingRanges.add(range);
      }
    }
    if (sharesExcess && isExcessive(remainingRanges.size(), meanCount)) {
      // Each target must read the closed log, so they are filled one after another.
      for (Server target : listServers(each -> canTakeOver(each, server))) {
        while (remainingRanges.size() > meanCount && target.getPlannedRangeCount() < meanCount) {
          Range range = remainingRanges.remove();
          assignRecovery(range, range.decodeRecord(), target);
        }
      }
    }
    remainingRanges.forEach(range -> assignRecovery(range, range.decodeRecord(), server));
  }

  private boolean canTakeOver(Server target, Server source) {
    return target != source && isHealthy(target) && target.contact.isEstablished();
  }

  /** Returns the mean, rounded up, over the active servers that match {@code filter}. */
  private int computeMeanRangeCount(Predicate<Server> filter) {
    return (int)
        Math.ceil(
            metadata.getServers().stream()
                .filter(server -> !server.isLeaving() && filter.test(server))
                .mapToInt(Server::getPlannedRangeCount)
                .average()
                .orElse(0));
  }

  /** Returns whether the balancer would take ranges from a server with {@code rangeCount}. */
  private boolean isExcessive(int rangeCount, int meanCount) {
    double tolerance = CostModel.Resource.RANGE_COUNT.getTolerance(/* hasStarted= */ false);
    return rangeCount > meanCount + Math.max(1, tolerance * meanCount)
        && config.applySettings(metadata.getSettings()).balancingEnabled();
  }

  /**
   * Returns the evicted servers that would take ranges from {@code server} if it registered later.
   */
  public Set<Server> findEvictedOwners(Server server) {
    Stream<Server> owners =
        isExcessive(server.getRanges().size(), computeMeanRangeCount(each -> true))
            ? metadata.getServers().stream().filter(each -> !each.isLeaving())
            : server.getRanges().stream()
                .filter(range -> !range.isOpen())
                .flatMap(range -> streamUnflushedOwners(range.decodeRecord()));
    return owners
        .filter(owner -> owner.log == null)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /**
   * Returns the servers that have opened the range since its last flush or release, oldest first.
   * The first has served it longest, and so has most of its records.
   */
  private Stream<Server> streamUnflushedOwners(RangeRecord record) {
    return Stream.of(record.getManifest().getUnflushedReplay().getLogId(), record.getDataLogId())
        .map(metadata::getLog)
        .filter(Objects::nonNull)
        .map(log -> log.server);
  }

  /** Closes a server's log. Its ranges wait in a log without a writer, until it registers. */
  public void restartLog(Server server) {
    replaceLog(server, loop.getRandom().nextLong(), /* sharesExcess= */ false);
  }

  /** Closes the logs of {@code servers} and spreads their ranges. Another log must be open. */
  public void evictServers(List<Server> servers) {
    List<List<Range>> rangesByServer = new ArrayList<>();
    for (Server server : servers) {
      rangesByServer.add(List.copyOf(server.getRanges()));
      server.getRanges().forEach(range -> setRequest(range, null));
      metadata.closeLog(requireNonNull(server.log));
      metadata.putServer(server.info.toBuilder().setLive(false));
    }
    // A snapshot's ranges need no replay, so they must not fill a server's share of the others.
    int rangeCount = rangesByServer.stream().mapToInt(List::size).sum() + countRecentRecoveries();
    for (List<Range> ranges : rangesByServer) {
      List<Server> candidates =
          servers.size() == 1 ? excludeSlowest(listCandidates()) : listCandidates();
      if (!hasCapacity(candidates, rangeCount)) {
        candidates = listHealthyServers();
      }
      spreadRanges(ranges.stream().filter(range -> !range.isInSnapshot()).toList(), candidates);
      spreadRanges(ranges.stream().filter(Range::isInSnapshot).toList(), candidates);
    }
  }

  /**
   * Returns whether most servers are busy with recoveries. A planned move would add to their load,
   * and stall its range for over a second.
   */
  boolean isRecoveryWidespread() {
    long nowNanos = loop.getMonotonicNanos();
    List<Server> servers = listServers(Server::isResponsive);
    return 2 * servers.stream().filter(server -> server.recoveryLoad.isActive(nowNanos)).count()
        > servers.size();
  }

  /** A rack's servers are evicted in many rounds, each of which is small. */
  private int countRecentRecoveries() {
    long nowNanos = loop.getMonotonicNanos();
    return metadata.getServers().stream()
        .mapToInt(server -> server.recoveryLoad.getRecentRangeCount(nowNanos))
        .sum();
  }

  /** Returns whether {@code targets} can recover the ranges without the other healthy servers. */
  private boolean hasCapacity(List<Server> targets, int rangeCount) {
    List<Server> healthy = listHealthyServers();
    if (healthy.size() <= targets.size() + 1) {
      return true;
    }
    double meanCount = healthy.stream().mapToInt(Server::getPlannedRangeCount).average().orElse(0);
    return (double) rangeCount / targets.size() - (double) rangeCount / healthy.size()
        <= MAX_EXCESS_SHARE * meanCount;
  }

  double computeMedianWaitMillis() {
    return Quartiles.computeMedian(
        listServers(Server::isResponsive).stream().mapToDouble(this::getWaitMillis));
  }

  /** Returns how long writes wait in the server, or for its credits. */
  double getWaitMillis(Server server) {
    return Math.max(
        server.contact.getMeanDelayMillis(), server.backlog.getAgeMillis(loop.getMonotonicNanos()));
  }

  /** The slowest recovery decides the stall, and one server's ranges do not need all others. */
  private List<Server> excludeSlowest(List<Server> servers) {
    double maxDelayMillis =
        Math.max(
            NORMAL_DELAY_MILLIS,
            Quartiles.computeUpperQuartile(servers.stream().mapToDouble(this::getWaitMillis)));
    return servers.stream().filter(server -> getWaitMillis(server) <= maxDelayMillis).toList();
  }

  /**
   * Divides {@code ranges} by the targets' {@link RecoveryWeights}, so that no recovery is long.
   */
  private void spreadRanges(List<Range> ranges, List<Server> candidates) {
    List<RangeRecord> records = ranges.stream().map(Range::decodeRecord).toList();
    IntSet allHolderIds = new IntOpenHashSet();
    records.forEach(record -> allHolderIds.addAll(findRunHolders(record)));
    RecoveryWeights weights = new RecoveryWeights(candidates);
    long nowNanos = loop.getMonotonicNanos();
    // Each log has few targets, so those of a rack's logs must take turns.
    List<Server> targets =
        candidates.stream()
            .filter(server -> weights.getWeight(server) > 0)
            .sorted(
                Comparator.<Server>comparingDouble(
                        server ->
                            server.recoveryLoad.getRecentRangeCount(nowNanos)
                                / weights.getWeight(server))
                    .thenComparing(preferHolders(allHolderIds)))
            .limit(Limits.MAX_RECOVERY_SERVER_COUNT)
            .collect(Collectors.toCollection(ArrayList::new));
    double rangesPerWeight = ranges.size() / targets.stream().mapToDouble(weights::getWeight).sum();
    Int2IntMap remainingCounts = new Int2IntOpenHashMap();
    for (Server target : targets) {
      remainingCounts.put(target.id, 1 + (int) (rangesPerWeight * weights.getWeight(target)));
    }
    for (int index = 0; index < ranges.size(); index++) {
      RangeRecord record = records.get(index);
      Server target = Collections.min(targets, preferHolders(findRunHolders(record)));
      assignRecovery(ranges.get(index), record, target);
      if (remainingCounts.mergeInt(target.id, -1, Integer::sum) == 0) {
        targets.remove(target);
      }
    }
  }

  private static Comparator<Server> preferHolders(IntSet holderIds) {
    return Comparator.comparingDouble(
        server ->
            holderIds.contains(server.id)
                ? server.getPlannedRangeCount() * (1 - RUN_HOLDER_TOLERANCE) - 0.5
                : server.getPlannedRangeCount());
  }

  /** Returns the servers that hold the range's largest run. */
  private static IntSet findRunHolders(RangeRecord record) {
    return Manifests.listRunFiles(record.getManifest()).stream()
        .max(Comparator.comparingLong(FileInfo::getLength))
        .map(file -> new IntOpenHashSet(file.getServerIdsList()))
        .orElseGet(IntOpenHashSet::new);
  }

  /** Creates a table's ranges, with neighbors on different servers. A log must be open. */
  public void createRanges(Table table, List<ByteString> splitKeys) {
    List<Server> owners = listCandidates();
    for (int index = 0; index <= splitKeys.size(); index++) {
      metadata.createRange(
          RangeRecord.newBuilder()
              .setTableId(table.getInfo().getTableId())
              .setStartKey(index == 0 ? ByteString.EMPTY : splitKeys.get(index - 1))
              .setEndKey(index == splitKeys.size() ? ByteString.EMPTY : splitKeys.get(index)),
          requireNonNull(owners.get(index % owners.size()).log));
    }
  }

  public void deleteRange(Range range) {
    setRequest(range, null);
    metadata.deleteRange(range);
  }

  /** Assigns a range that its owner has released, to the move's target if that is still usable. */
  public void reassignReleasedRange(Range range, RangeRecord.Builder record) {
    Server target;
    if (range.request instanceof Range.Move move && canOwnRanges(move.target())) {
      target = move.target();
    } else {
      List<Server> candidates = listCandidates();
      boolean skipOwner = candidates.get(0) == range.getOwner().server && candidates.size() > 1;
      target = candidates.get(skipOwner ? 1 : 0);
    }
    assignRange(range, record, target);
    metrics.moves.increment();
  }

  private static List<RangeRecord.Builder> createHalves(RangeRecord record, ByteString userKey) {
    return List.of(
        record.toBuilder().setEndKey(userKey).clearAutomaticEnd(),
        record.toBuilder().setStartKey(userKey).clearAutomaticStart());
  }

  /** Replaces two open neighbors of one owner with a range whose data is in {@code manifest}. */
  public void mergeRanges(Range lower, Range upper, RangeManifest manifest) {
    RangeRecord lowerRecord = lower.decodeRecord();
    RangeRecord upperRecord = upper.decodeRecord();
    RangeRecord.Builder record =
        RangeRecord.newBuilder()
            .setTableId(lowerRecord.getTableId())
            .setStartKey(lowerRecord.getStartKey())
            .setAutomaticStart(lowerRecord.getAutomaticStart())
            .setEndKey(upperRecord.getEndKey())
            .setAutomaticEnd(upperRecord.getAutomaticEnd())
            .setCoversRemovedBounds(true)
            .setManifest(manifest);
    if (lowerRecord.hasLossBound() || upperRecord.hasLossBound()) {
      record.setLossBound(
          LossBounds.mergeBounds(lowerRecord.getLossBound(), upperRecord.getLossBound()));
    }
    if (upperRecord.getAutomaticStart()) {
      Range merged = metadata.createRange(record.setMerged(true), lower.getOwner());
      merged.setStoredBytes(lower.getStoredBytes() + upper.getStoredBytes());
      metrics.merges.increment();
    } else {
      // A user has since chosen the same bound. The new records tell the owner so.
      createHalves(record.build(), upperRecord.getStartKey())
          .forEach(half -> metadata.createRange(half, lower.getOwner()));
    }
    deleteRange(lower);
    deleteRange(upper);
  }

  private void assignRecovery(Range range, RangeRecord record, Server target) {
    assignRange(range, record.toBuilder(), target);
    target.recoveryLoad.addRange(loop.getMonotonicNanos(), target.getRanges().size());
  }

  private void assignRange(Range range, RangeRecord.Builder record, Server target) {
    setRequest(range, null);
    metadata.assignRange(range, record, requireNonNull(target.log));
  }

  public void requestMove(Range range, Server target) {
    setRequest(range, new Range.Move(target, loop.getMonotonicNanos()));
  }

  /** Replaces or cancels what the range's owner is asked to do. */
  public void setRequest(Range range, Range.@Nullable Request request) {
    if (Objects.equals(range.request, request)) {
      return;
    }
    if (range.request instanceof Range.Move move) {
      countMove(range, move, -1);
      movingRanges.remove(range);
    }
    if (request instanceof Range.Move move) {
      countMove(range, move, 1);
      movingRanges.add(range);
    }
    range.request = request;
    metadata.markChanged(range.getOwner());
  }

  private static void countMove(Range range, Range.Move move, int delta) {
    range.getOwner().server.outgoingMoveCount += delta;
    move.target().incomingMoveCount += delta;
  }

  /** Cancels the moves whose target is gone, or whose owner has been unable to flush for long. */
  public void cancelStaleMoves() {
    long nowNanos = loop.getMonotonicNanos();
    for (Range range : List.copyOf(movingRanges)) {
      if (range.request instanceof Range.Move move
          && (move.target().log == null || nowNanos - move.startNanos() > MOVE_TIMEOUT_NANOS)) {
        setRequest(range, null);
      }
    }
  }
}
