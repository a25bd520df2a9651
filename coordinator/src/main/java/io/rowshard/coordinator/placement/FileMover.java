package io.rowshard.coordinator.placement;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.EvictingQueue;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.CoordinatorMetrics;
import io.rowshard.coordinator.metadata.FileReferences;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.ManifestSnapshot;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.FileMoveStatus;
import io.rowshard.protocol.proto.MoveFileRequest;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Evens out disk use. It has a {@link FileMovePlanner} choose files, and asks their ranges' owners
 * to move them. An owner replaces a file as a repair does, with an ordinary commit, so nothing here
 * is stored and any move may fail. While the disks are even, a round only reads each server's size.
 */
public final class FileMover {
  private static final Logger LOG = LoggerFactory.getLogger(FileMover.class);

  /** As many as an owner's concurrent repairs. */
  private static final int MAX_RUNNING_COUNT_PER_OWNER = 2;

  /** Keeps all owners from queueing their moves on one new server, ahead of its merges. */
  private static final int MAX_RUNNING_COUNT_PER_DISK = 4;

  /** Planning uses at most a tenth of a core. */
  private static final int PLANNING_IDLE_FACTOR = 9;

  /** A plan is replaced once half of it has started, or after this many rounds. */
  private static final int MAX_PLAN_AGE_ROUND_COUNT = 30;

  /** Racks or shared files can keep disks uneven. Each empty plan doubles the time to the next. */
  private static final int MAX_BACKOFF_DOUBLINGS = 4;

  private static final int CAPACITY_SAMPLE_COUNT = 5;
  private static final long LOG_INTERVAL_NANOS = MINUTES.toNanos(1);
  private static final long KEEP_ALIVE_NANOS = SECONDS.toNanos(5);
  private static final long CALL_TIMEOUT_NANOS = MINUTES.toNanos(30);

  /** How long a finished move counts in the model while metadata still references its source. */
  private static final long SETTLE_TIMEOUT_NANOS = SECONDS.toNanos(30);

  /** The planned and running moves of one log's ranges. */
  private static final class Owner {
    final Log log;
    final RpcChannel channel;
    final List<FileMove> plannedMoves = new ArrayList<>();
    int runningCount;

    Owner(Log log, RpcChannel channel) {
      this.log = log;
      this.channel = channel;
    }
  }

  /** A move whose effect the metadata does not show in full yet. */
  private static final class StartedMove {
    final FileMove move;
    @Nullable FileInfo copy;
    long deadlineNanos = Long.MAX_VALUE;
    boolean isCommitted;

    StartedMove(FileMove move) {
      this.move = move;
    }
  }

  private final EventLoop loop;
  private final CoordinatorConfig config;
  private final Metadata metadata;
  private final FileReferences files;
  private final SnapshotRunCopies snapshotRunCopies;
  private final CoordinatorMetrics metrics;
  private final Function<Address, RpcChannel> channelFactory;
  private final Map<Log, Owner> owners = new LinkedHashMap<>();
  private final Set<StartedMove> startedMoves = new LinkedHashSet<>();
  private final Int2IntOpenHashMap runningCountsByServerId = new Int2IntOpenHashMap();

  /** One for each recent round. Not iterated. */
  private final Map<Server, EvictingQueue<Long>> capacitySamples = new HashMap<>();

  private long nextRoundNanos;
  private long nextPlanNanos;
  private long planExpiryNanos;
  private int planSize;
  private int emptyPlanCount;
  private boolean isPlanning;
  private boolean isBackingUp;

  /** Whether moves continue to the stop tolerance. */
  private boolean hasStarted;

  private long excessBytes;
  private long movedBytes;
  private long loggedBytes;
  private long nextLogNanos;

  public FileMover(
      EventLoop loop,
      CoordinatorConfig config,
      Metadata metadata,
      SnapshotRunCopies snapshotRunCopies,
      CoordinatorMetrics metrics,
      Function<Address, RpcChannel> channelFactory) {
    this.loop = loop;
    this.config = config;
    this.metadata = metadata;
    this.files = metadata.getFiles();
    this.snapshotRunCopies = snapshotRunCopies;
    this.metrics = metrics;
    this.channelFactory = channelFactory;
    nextRoundNanos = config.balanceIntervalNanos();
  }

  /** Call this at each tick. */
  public void advanceMoves() {
    startedMoves.removeIf(this::settleMove);
    if (!isPlanning && loop.getMonotonicNanos() >= nextRoundNanos) {
      nextRoundNanos = loop.getMonotonicNanos() + config.balanceIntervalNanos();
      startRound();
    }
    for (Iterator<Owner> iterator = owners.values().iterator(); iterator.hasNext(); ) {
      Owner owner = iterator.next();
      startMoves(owner);
      if (owner.plannedMoves.isEmpty() && owner.runningCount == 0) {
        owner.channel.disconnect();
        iterator.remove();
      }
    }
  }

  public FileMoveStatus getStatus() {
    return FileMoveStatus.newBuilder()
        .setExcessBytes(excessBytes)
        .setMovingFileCount(owners.values().stream().mapToInt(owner -> owner.runningCount).sum())
        .setMovedBytes(movedBytes)
        .build();
  }

  public void close() {
    owners.values().forEach(owner -> owner.channel.disconnect());
  }

  private boolean isEnabled() {
    return metadata.getClusterVersion().isEnabled(Feature.FILE_MOVES)
        && config.applySettings(metadata.getSettings()).balancingEnabled();
  }

  private void startRound() {
    DiskUse disks = modelDisks();
    hasStarted = disks.isUneven(hasStarted);
    excessBytes = hasStarted ? disks.computeExcessBytes() : 0;
    long nowNanos = loop.getMonotonicNanos();
    if (movedBytes > loggedBytes && (nowNanos >= nextLogNanos || !hasStarted)) {
      LOG.info("Evening out disk use: moved_bytes={} excess_bytes={}", movedBytes, excessBytes);
      loggedBytes = movedBytes;
      nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
    }
    // A backup names runs by their IDs, so it would restart and upload each moved run again.
    boolean wasBackingUp = isBackingUp;
    isBackingUp =
        metadata.getServers().stream()
            .anyMatch(
                each -> each.isResponsive() && each.contact.getHeartbeat().getUploadingBackup());
    if (isBackingUp && !wasBackingUp) {
      discardPlan();
    }
    int plannedCount = owners.values().stream().mapToInt(each -> each.plannedMoves.size()).sum();
    if (!hasStarted || !isEnabled()) {
      discardPlan();
      emptyPlanCount = 0;
    } else if (nowNanos >= nextPlanNanos
        && (2 * plannedCount <= planSize || nowNanos >= planExpiryNanos)
        && !snapshotRunCopies.isBacklogged()) {
      discardPlan();
      startPlanning(disks);
    }
  }

  private void discardPlan() {
    owners.values().forEach(owner -> owner.plannedMoves.clear());
  }

  /** Models the disks as they will be once the started moves have settled. */
  private DiskUse modelDisks() {
    List<Server> servers =
        metadata.getServers().stream()
            .filter(each -> isActive(each) && each.contact.getHeartbeat().getDiskTotalBytes() > 0)
            .toList();
    // Logs that outweigh the runs would drive every run off the disks with the larger logs.
    boolean countsLogs =
        servers.stream().mapToLong(FileMover::getUnmovableBytes).sum()
            <= servers.stream().mapToLong(server -> files.getStoredBytes(server.id)).sum();
    List<DiskUse.Disk> disks = new ArrayList<>();
    for (Server server : servers) {
      long omittedBytes = countsLogs ? 0 : getUnmovableBytes(server);
      disks.add(
          new DiskUse.Disk(
              server.id,
              getStoredBytes(server) - omittedBytes,
              sampleCapacityBytes(server) - omittedBytes,
              canReceive(server)));
    }
    DiskUse model = new DiskUse(disks, config.minDiskImbalance());
    for (StartedMove started : startedMoves) {
      long holderBytes = Replicas.computeHolderBytes(started.move.file());
      if (files.isNeeded(started.move.file())) {
        model.addBytes(started.move.listSourceIds(), -holderBytes);
        model.addBytes(started.move.listTargetIds(), started.isCommitted ? 0 : holderBytes);
      }
    }
    return model;
  }

  /**
   * Returns the highest recent sum of stored and free bytes. Unfinished copies and the garbage of
   * finished ones lower it for some seconds, which would make the next round overshoot.
   */
  private long sampleCapacityBytes(Server server) {
    EvictingQueue<Long> samples =
        capacitySamples.computeIfAbsent(
            server, unused -> EvictingQueue.create(CAPACITY_SAMPLE_COUNT));
    samples.add(getStoredBytes(server) + server.contact.getHeartbeat().getDiskFreeBytes());
    return Collections.max(samples);
  }

  private long getStoredBytes(Server server) {
    return files.getStoredBytes(server.id) + getUnmovableBytes(server);
  }

  private static long getUnmovableBytes(Server server) {
    return server.contact.getHeartbeat().getUnmovableBytes();
  }

  private static boolean isActive(Server server) {
    return server.isResponsive() && !server.isLeaving();
  }

  /**
   * A server needs all its capacity for a recovery and the backlog that follows. The backlog of a
   * bulk load defers no move, because it may last until the disks are full.
   */
  private boolean canCopy(Server server) {
    long nowNanos = loop.getMonotonicNanos();
    return isActive(server)
        && server.canMakeProgress()
        && server.isPrompt()
        && !server.recoveryLoad.isActive(nowNanos)
        && !(server.backlog.isRecent(nowNanos) && server.recoveryLoad.explainsBacklog(nowNanos));
  }

  private boolean canReceive(@Nullable Server server) {
    return server != null && canCopy(server) && !server.info.getDiskFull();
  }

  private void startPlanning(DiskUse disks) {
    FileMovePlanner planner =
        new FileMovePlanner(disks, files.getTopology(), /* keepsSnapshots= */ isBackingUp);
    ManifestSnapshot manifests = metadata.snapshotManifests();
    IntSet snapshotTableIds = new IntOpenHashSet();
    metadata
        .streamStoredTables()
        .filter(Table::isInSnapshot)
        .forEach(table -> snapshotTableIds.add(table.getInfo().getTableId()));
    LongSet busyFileIds = new LongOpenHashSet();
    startedMoves.forEach(started -> busyFileIds.add(started.move.file().getFileId()));
    snapshotRunCopies.addPendingFileIds(busyFileIds);
    long seed = loop.getRandom().nextLong();
    long startNanos = loop.getMonotonicNanos();
    isPlanning = true;
    loop.observe(
        loop.submit(
            EventLoop.Pool.READ,
            () -> planner.planMoves(manifests, snapshotTableIds, busyFileIds, seed)),
        moves -> installPlan(moves, loop.getMonotonicNanos() - startNanos));
  }

  private void installPlan(List<FileMove> moves, long planningNanos) {
    isPlanning = false;
    planSize = moves.size();
    hasStarted = !moves.isEmpty() || !startedMoves.isEmpty();
    emptyPlanCount = moves.isEmpty() ? Math.min(emptyPlanCount + 1, MAX_BACKOFF_DOUBLINGS) : 0;
    long nowNanos = loop.getMonotonicNanos();
    long idleNanos =
        Math.max(PLANNING_IDLE_FACTOR * planningNanos, config.balanceIntervalNanos() / 2);
    nextPlanNanos = nowNanos + (idleNanos << emptyPlanCount);
    planExpiryNanos = nowNanos + MAX_PLAN_AGE_ROUND_COUNT * config.balanceIntervalNanos();
    for (FileMove move : moves) {
      Log log = metadata.getOpenLog(move.ownerLogId());
      if (log != null) {
        owners.computeIfAbsent(log, this::createOwner).plannedMoves.add(move);
      }
    }
  }

  private Owner createOwner(Log log) {
    return new Owner(log, channelFactory.apply(Address.parse(log.server.info.getPeerAddress())));
  }

  private void startMoves(Owner owner) {
    if (owner.log.isClosed() || !canCopy(owner.log.server)) {
      owner.plannedMoves.clear();
    }
    Iterator<FileMove> moves = owner.plannedMoves.iterator();
    while (owner.runningCount < MAX_RUNNING_COUNT_PER_OWNER && moves.hasNext()) {
      FileMove move = moves.next();
      if (move.participantIds().stream()
          .allMatch(id -> runningCountsByServerId.get((int) id) < MAX_RUNNING_COUNT_PER_DISK)) {
        moves.remove();
        if (files.isNeeded(move.file())
            && move.listTargetIds().stream().allMatch(id -> canReceive(metadata.getServer(id)))) {
          startMove(owner, move);
        }
      }
    }
  }

  private void startMove(Owner owner, FileMove move) {
    StartedMove started = new StartedMove(move);
    startedMoves.add(started);
    addRunningCount(owner, move, 1);
    MoveFileRequest request =
        MoveFileRequest.newBuilder()
            .setRangeId(move.rangeId())
            .setFileId(move.file().getFileId())
            .addAllServerIds(move.serverIds())
            .build();
    loop.observe(
        owner.channel.callWhileResponsive(
            Methods.MOVE_FILE, request, KEEP_ALIVE_NANOS, KEEP_ALIVE_NANOS, CALL_TIMEOUT_NANOS),
        copy -> {
          addRunningCount(owner, move, -1);
          started.copy = move.isTrim() ? null : copy;
          started.deadlineNanos = loop.getMonotonicNanos() + SETTLE_TIMEOUT_NANOS;
          if (!move.isTrim()) {
            snapshotRunCopies.recordCopy(move.file(), copy);
          }
          startMoves(owner);
        },
        failure -> {
          LOG.debug("Moving a file of range {} failed: {}", move.rangeId(), failure.toString());
          metrics.failedFileMoves.increment();
          addRunningCount(owner, move, -1);
          startedMoves.remove(started);
        });
  }

  private void addRunningCount(Owner owner, FileMove move, int delta) {
    owner.runningCount += delta;
    move.participantIds().forEach(serverId -> runningCountsByServerId.addTo(serverId, delta));
  }

  /** Records the commit of a finished move, and returns whether the model can omit the move. */
  private boolean settleMove(StartedMove started) {
    if (!started.isCommitted && started.copy != null && files.isNeeded(started.copy)) {
      started.isCommitted = true;
      long byteCount = started.move.computeMovedBytes();
      movedBytes += byteCount;
      metrics.fileMoves.increment();
      metrics.movedBytes.increment((double) byteCount);
    }
    return loop.getMonotonicNanos() >= started.deadlineNanos
        || (started.deadlineNanos != Long.MAX_VALUE && !files.isNeeded(started.move.file()));
  }
}
