package io.rowshard.segment.writer;

import static java.util.Comparator.comparingInt;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.protocol.proto.CreateSegmentRequest;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.peer.Peers.Traffic;
import io.rowshard.segment.peer.Placement;
import io.rowshard.segment.peer.SegmentMethods;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One log's spare segments: created on their replicas and registered in metadata ahead of time, so
 * that the log can continue on one without a round trip.
 *
 * <p>For each current replica and for each remote rack, one spare excludes it. With three racks, a
 * spare that excludes one spans fewer racks than a new segment would. Such a spare is a
 * <em>fallback</em>: the log takes it only when it has no other way to continue.
 */
final class SparePool {
  private static final Logger LOG = LoggerFactory.getLogger(SparePool.class);

  /** The pool also holds as many spares as the log took in this time, to outlast a failover. */
  private static final long DEMAND_WINDOW_NANOS = SECONDS.toNanos(5);

  private static final int MAX_DEMAND_COUNT = 12;

  /**
   * The limit for spares that exclude a current replica or a rack, or that wait for a suspicion to
   * expire.
   */
  private static final int MAX_SURPLUS_COUNT = 7;

  static final IntPredicate NO_SERVER = serverId -> false;

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private enum State {
    CREATING,
    REGISTERING,
    READY,
    ABANDONED
  }

  private static final class Spare {
    final SegmentInfo info;
    State state = State.CREATING;

    /** The replicas that have been asked to create the file. */
    final List<SegmentReplica> requestedReplicas = new ArrayList<>();

    int createdReplicaCount;

    Spare(SegmentInfo info) {
      this.info = info;
    }

    boolean excludes(IntPredicate isExcluded) {
      return info.getReplicasList().stream()
          .noneMatch(replica -> isExcluded.test(replica.getServerId()));
    }
  }

  private final SegmentContext context;
  private final WriterContext writer;
  private final Placement placement;
  private final SegmentCatalog catalog;
  private final Runnable onChange;

  /** Oldest first. */
  private final List<Spare> spares = new ArrayList<>();

  private final LongArrayFIFOQueue recentTakeNanos = new LongArrayFIFOQueue();

  /** The files whose registration is pending. Even abandoned ones stay on disk until it ends. */
  private int unregisteredFileCount;

  private int rotation;
  private boolean paused;
  private boolean closed;

  /** {@code onChange} runs when a spare becomes ready, or when creation may resume. */
  SparePool(
      SegmentContext context, WriterContext writer, SegmentCatalog catalog, Runnable onChange) {
    this.context = context;
    this.writer = writer;
    this.placement = writer.placement();
    this.catalog = catalog;
    this.onChange = onChange;
  }

  /** Removes and returns the best ready spare without an excluded server, or null. */
  @Nullable SegmentInfo takeSpare(IntPredicate isExcluded, boolean allowFallback) {
    int rackCount = countAvailableRacks();
    Predicate<Spare> isFallback = spare -> countRacks(spare) < rackCount;
    Optional<Spare> best =
        spares.stream()
            .filter(spare -> spare.state == State.READY && spare.excludes(isExcluded))
            .filter(spare -> allowFallback || !isFallback.test(spare))
            .min(Comparator.comparing(isFallback::test).thenComparingInt(this::getPenalty));
    if (best.isEmpty()) {
      return null;
    }
    spares.remove(best.get());
    recentTakeNanos.enqueue(context.getNowNanos());
    return best.get().info;
  }

  void removeSpares(Predicate<SegmentInfo> filter) {
    for (Spare spare : List.copyOf(spares)) {
      if (filter.test(spare.info)) {
        abandonSpare(spare);
      }
    }
  }

  /** Removes the retired spares once a new one is ready, so that the log can switch meanwhile. */
  void removeRetiredSpares() {
    if (spares.stream().anyMatch(spare -> spare.state == State.READY && !isRetired(spare))) {
      removeSpares(catalog::isRetired);
    }
  }

  boolean hasRetiredSpare() {
    return spares.stream().anyMatch(this::isRetired);
  }

  private boolean isRetired(Spare spare) {
    return catalog.isRetired(spare.info);
  }

  /** Creates spares until there are enough, and one excludes each current replica and each rack. */
  void replenishSpares(List<SegmentReplica> currentReplicas) {
    if (paused || closed) {
      return;
    }
    int targetCount = context.config().minSpareCount() + getDemandCount();
    int maxCount = targetCount + MAX_SURPLUS_COUNT;
    int preferredCount = targetCount - countReserves();
    Set<Spare> required =
        new HashSet<>(
            provideSpares(NO_SERVER, /* allowSilentRack= */ true, preferredCount, maxCount));
    for (SegmentReplica replica : currentReplicas) {
      required.addAll(provideAlternative(serverId -> serverId == replica.getServerId(), maxCount));
    }
    for (String rack : listRemoteRacks(currentReplicas)) {
      required.addAll(
          provideAlternative(serverId -> placement.getRack(serverId).equals(rack), maxCount));
    }
    // A rack that returns turns the spares from its absence into fallbacks, which fill the pool.
    if (areAllSparesReady()) {
      int rackCount = countAvailableRacks();
      spares.stream()
          .filter(spare -> !required.contains(spare) && countRacks(spare) < rackCount)
          .toList()
          .forEach(this::abandonSpare);
    }
  }

  /**
   * Counts the spares that cover the demand although a replica is slow or was late. Where every
   * server has stalls, replacing them all would create several spares for each switch.
   */
  private int countReserves() {
    List<SegmentReplica> replicas = placement.chooseLogReplicas(rotation, NO_SERVER);
    int penalty = placement.getPenalty(replicas);
    return (int)
        spares.stream()
            .filter(spare -> getPenalty(spare) > penalty + 1 && !isRetired(spare))
            .filter(spare -> spare.excludes(placement::hasFailed))
            .filter(spare -> spare.info.getReplicasList().stream().noneMatch(this::isInSilentRack))
            .limit(getDemandCount())
            .count();
  }

  boolean hasReadySpare() {
    return spares.stream().anyMatch(spare -> spare.state == State.READY);
  }

  /** Returns whether a file exists on all its replicas, and waits for the coordinator. */
  boolean isRegistrationPending() {
    return unregisteredFileCount > 0;
  }

  /** Returns whether no spare is waiting for a replica or for the coordinator. */
  boolean areAllSparesReady() {
    return !paused && spares.stream().allMatch(spare -> spare.state == State.READY);
  }

  /** Returns the number of racks that a new segment would span. */
  int countAvailableRacks() {
    return placement.countRacks(placement.chooseLogReplicas(rotation, NO_SERVER));
  }

  /** Includes the racks of the spares, so that the log is covered from the moment it takes one. */
  private List<String> listRemoteRacks(List<SegmentReplica> currentReplicas) {
    return Stream.concat(
            currentReplicas.stream(),
            spares.stream().flatMap(spare -> spare.info.getReplicasList().stream()))
        .map(replica -> placement.getRack(replica.getServerId()))
        .filter(placement::isRemoteRack)
        .distinct()
        .toList();
  }

  /** Suspends creation briefly, so that a failure that repeats cannot cause a busy loop. */
  void pauseCreation() {
    if (!paused) {
      paused = true;
      context
          .loop()
          .schedule(
              RETRY_DELAY_NANOS,
              () -> {
                paused = false;
                onChange.run();
              });
    }
  }

  void close() {
    closed = true;
  }

  private int getDemandCount() {
    long cutoffNanos = context.getNowNanos() - DEMAND_WINDOW_NANOS;
    while (recentTakeNanos.size() > MAX_DEMAND_COUNT + 1
        || (!recentTakeNanos.isEmpty() && recentTakeNanos.firstLong() < cutoffNanos)) {
      recentTakeNanos.dequeueLong();
    }
    // A full cluster admits no write, so its log takes spares only to replace those that fail.
    if (placement.isClusterFull()) {
      return 0;
    }
    // A single take, such as the log's first, is no sign of demand.
    return Math.max(0, recentTakeNanos.size() - 1);
  }

  /** Provides one spare to switch to. One in a silent rack would be no alternative. */
  private List<Spare> provideAlternative(IntPredicate isExcluded, int maxCount) {
    return provideSpares(isExcluded, /* allowSilentRack= */ false, 1, maxCount);
  }

  /**
   * Returns up to {@code targetCount} spares that are as good as a new one would be. It creates the
   * missing ones, in a silent rack only if {@code allowSilentRack} is set.
   */
  private List<Spare> provideSpares(
      IntPredicate isExcluded, boolean allowSilentRack, int targetCount, int maxCount) {
    while (true) {
      List<SegmentReplica> replicas = placement.chooseLogReplicas(rotation, isExcluded);
      int penalty = placement.getPenalty(replicas);
      int rackCount = placement.countRacks(replicas);
      List<Spare> usable =
          spares.stream()
              .filter(spare -> spare.excludes(isExcluded) && !isRetired(spare))
              .filter(spare -> getPenalty(spare) <= penalty && countRacks(spare) >= rackCount)
              .limit(targetCount)
              .toList();
      if (usable.size() == targetCount
          || replicas.isEmpty()
          || (!allowSilentRack && replicas.stream().anyMatch(this::isInSilentRack))
          || unregisteredFileCount >= maxCount
          || (spares.size() >= maxCount && !abandonWorseSpare(penalty))) {
        return usable;
      }
      rotation++;
      createSpare(replicas);
    }
  }

  private boolean abandonWorseSpare(int penalty) {
    Optional<Spare> worst =
        spares.stream()
            .filter(spare -> getPenalty(spare) > penalty + 1 || isRetired(spare))
            .max(comparingInt(this::getPenalty));
    worst.ifPresent(this::abandonSpare);
    return worst.isPresent();
  }

  private boolean isInSilentRack(SegmentReplica replica) {
    return placement.getSilentRacks().containsServer(replica.getServerId());
  }

  private int countRacks(Spare spare) {
    return placement.countRacks(spare.info.getReplicasList());
  }

  private int getPenalty(Spare spare) {
    return placement.getPenalty(spare.info.getReplicasList());
  }

  private void createSpare(List<SegmentReplica> replicas) {
    long fileId = writer.fileIds().allocate();
    Spare spare =
        new Spare(SegmentInfo.newBuilder().setFileId(fileId).addAllReplicas(replicas).build());
    spares.add(spare);
    requestReplicas(spare);
  }

  /**
   * Asks servers that failed recently first and one at a time, so that the retries for a dead
   * server cost the others no file.
   */
  private void requestReplicas(Spare spare) {
    List<SegmentReplica> remaining = new ArrayList<>(spare.info.getReplicasList());
    remaining.removeAll(spare.requestedReplicas);
    List<SegmentReplica> replicas =
        remaining.stream()
            .filter(replica -> placement.hasFailed(replica.getServerId()))
            .findFirst()
            .map(List::of)
            .orElse(remaining);
    spare.requestedReplicas.addAll(replicas);
    for (SegmentReplica replica : replicas) {
      CreateSegmentRequest request =
          CreateSegmentRequest.newBuilder()
              .setFileId(spare.info.getFileId())
              .setIncarnation(replica.getIncarnation())
              .build();
      writer
          .peers()
          .call(
              replica.getServerId(),
              Traffic.LOG,
              SegmentMethods.CREATE_SEGMENT,
              request,
              created -> onReplicaCreated(spare),
              failure -> onCreateFailed(spare, replica.getServerId(), failure));
    }
  }

  private void onReplicaCreated(Spare spare) {
    if (closed
        || spare.state != State.CREATING
        || ++spare.createdReplicaCount < spare.requestedReplicas.size()) {
      return;
    }
    if (spare.createdReplicaCount < Placement.REPLICA_COUNT) {
      requestReplicas(spare);
    } else {
      registerSpare(spare);
    }
  }

  private void registerSpare(Spare spare) {
    spare.state = State.REGISTERING;
    unregisteredFileCount++;
    int rackCount = countAvailableRacks();
    long healthyCount =
        spares.stream()
            .filter(each -> each.state == State.READY && getPenalty(each) == 0)
            .filter(each -> countRacks(each) >= rackCount && !isRetired(each))
            .count();
    boolean urgent = healthyCount < context.config().minSpareCount() + getDemandCount() / 2 - 1;
    context
        .loop()
        .observe(
            catalog.add(spare.info, urgent || healthyCount == 0),
            registered -> {
              unregisteredFileCount--;
              if (spare.state == State.REGISTERING) {
                spare.state = State.READY;
              }
              context.loop().execute(onChange);
            });
    writer.fileIds().release(spare.info.getFileId());
  }

  private void onCreateFailed(Spare spare, int serverId, IOException failure) {
    placement.reportFailure(serverId);
    if (!closed && spare.state == State.CREATING) {
      LOG.debug("Cannot create a spare segment on server {}: {}", serverId, failure.toString());
      abandonSpare(spare);
      pauseCreation();
    }
  }

  private void abandonSpare(Spare spare) {
    long fileId = spare.info.getFileId();
    State previousState = spare.state;
    spare.state = State.ABANDONED;
    spares.remove(spare);
    if (previousState == State.CREATING) {
      writer.fileIds().release(fileId);
      writer.discardFile(fileId, spare.requestedReplicas, Traffic.LOG);
    } else {
      catalog.remove(fileId);
    }
  }
}
