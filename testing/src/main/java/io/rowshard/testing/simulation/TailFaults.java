package io.rowshard.testing.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.cluster.LogChain;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.simulation.SimulatedClient.Role;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Aims faults at the period from a failover to the first flush, in which a range depends on a
 * closed log and on the copy of its tail. One such failover runs at a time.
 */
final class TailFaults {
  /** Exceeds the network's latency, so that the other followers answer a fence later. */
  private static final Duration FENCE_DELAY = Duration.ofMillis(10);

  private static final int BURST_SIZE = 8;

  private final SimulatedCluster cluster;
  private final FaultSchedule schedule;
  private final DiskFaults diskFaults;
  private final List<SimulatedClient> clients;
  private final SimulatedNetwork network;
  private final Choices choices;

  /** The servers whose appends are lost, until they lose power. Not iterated. */
  private final Set<SimulatedMachine> unreplicatedServers = new HashSet<>();

  private @Nullable Failover failover;

  TailFaults(
      SimulatedCluster cluster,
      FaultSchedule schedule,
      DiskFaults diskFaults,
      List<SimulatedClient> clients) {
    this.cluster = cluster;
    this.schedule = schedule;
    this.diskFaults = diskFaults;
    this.clients = clients;
    this.network = cluster.getSimulation().getNetwork();
    this.choices = new Choices(cluster.getSimulation().getRandom());
  }

  /** Starts a failover of {@code server}, unless one is running or the server owns no range. */
  void startFailover(FaultType type, Node server) {
    CommittedMetadata metadata = cluster.getMetadata();
    LogInfo log = metadata.findOpenLog(server.getMachine().getHost());
    if (failover == null
        && log != null
        && metadata.getRanges().stream()
            .anyMatch(range -> range.getDataLogId() == log.getLogId())) {
      schedule.recordFault(type, server, "");
      failover = new Failover(type, server, log.getLogId());
      failover.start();
    }
  }

  /** Returns null for a frame that these faults do not affect. */
  @Nullable Verdict chooseVerdict(
      SimulatedMachine source, SimulatedMachine target, ByteBuffer frame) {
    if (failover == null || cluster.findNode(target.getHost()) == null || frame.remaining() < 2) {
      return null;
    }
    return failover.chooseVerdict(source, target, frame.get(frame.position() + 1));
  }

  void handleManifest(RangeRecord previous, RangeRecord range) {
    if (failover != null) {
      failover.handleManifest(previous, range);
    }
  }

  private final class Failover {
    private final FaultType type;
    private final Node firstOwner;
    private final int logId;

    /** The follower that receives the first owner's last groups. */
    private @Nullable SimulatedMachine longFollower;

    /** The successor that these faults strike. */
    private @Nullable Node successor;

    private boolean holdsFlushes;
    private boolean hasSuccessorFailed;

    Failover(FaultType type, Node firstOwner, int logId) {
      this.type = type;
      this.firstOwner = firstOwner;
      this.logId = logId;
    }

    /** Sessions end just before the last groups, so that the tail has their releases too. */
    void start() {
      choices.chooseSubset(clients, 0.3).forEach(SimulatedClient::reopen);
      Duration lossDelay = choices.chooseDuration(20, 300);
      runLater(
          lossDelay,
          () -> {
            unreplicatedServers.add(firstOwner.getMachine());
            issueRequests();
          });
      runLater(lossDelay.plus(choices.chooseDuration(30, 300)), this::failFirstOwner);
      schedule.scheduleRepair(choices.chooseDuration(5_000, 8_000), this::end);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The history records every outcome.
    private void issueRequests() {
      clients.forEach(client -> client.issueRequests(BURST_SIZE));
    }

    private void failFirstOwner() {
      unreplicatedServers.remove(firstOwner.getMachine());
      if (type == FaultType.RESTART_AFTER_SERVER_LOSS) {
        diskFaults.loseServer(firstOwner);
      }
      firstOwner.getMachine().cutPower();
      delayFollowers(/* longProbability= */ 0.8);
      // The others never learn the outcomes of their last writes, and never repeat them.
      choices.chooseSubset(clients, 0.2).stream()
          .filter(client -> client.getRole() != Role.READER)
          .forEach(SimulatedClient::restart);
    }

    /** Lets each server hear the long follower before the others, or after them. */
    private void delayFollowers(double longProbability) {
      for (Node source : cluster.getServers()) {
        boolean hearsLongFollower = choices.isChosen(longProbability);
        for (Node target : cluster.getServers()) {
          boolean isDelayed = (target.getMachine() == longFollower) != hearsLongFollower;
          network.setLinkDelay(
              source.getMachine(), target.getMachine(), isDelayed ? FENCE_DELAY : Duration.ZERO);
        }
      }
    }

    @Nullable Verdict chooseVerdict(
        SimulatedMachine source, SimulatedMachine target, int methodId) {
      if (methodId == SegmentMethods.APPEND.id() && unreplicatedServers.contains(source)) {
        if (longFollower == null) {
          longFollower = target;
        }
        return target == longFollower ? null : Verdict.DISCARD_REST;
      }
      if (methodId == SegmentMethods.READ_SEGMENT.id()
          && type == FaultType.CRASH_IN_TAIL_COPY
          && successor == null
          && isRecovering(source)) {
        interruptCopy(requireNonNull(cluster.findNode(source.getHost())));
      }
      return methodId == SegmentMethods.WRITE_RUN.id()
              && holdsFlushes
              && source == requireNonNull(successor).getMachine()
          ? Verdict.HOLD
          : null;
    }

    private boolean isRecovering(SimulatedMachine server) {
      CommittedMetadata metadata = cluster.getMetadata();
      return metadata.getRanges().stream()
          .filter(range -> LogChain.listEarlierLogIds(range).contains(logId))
          .anyMatch(range -> server.getHost().equals(metadata.findOwnerHost(range)));
    }

    private void interruptCopy(Node owner) {
      successor = owner;
      Duration crashDelay = choices.chooseDuration(200, 1_000);
      switch (choices.chooseCount(0, 2)) {
        case 0 -> unreplicatedServers.add(owner.getMachine());
        case 1 -> {
          for (Node coordinator : cluster.getCoordinators()) {
            schedule.blockLink(
                owner.getMachine(), coordinator.getMachine(), crashDelay.plusMillis(100));
          }
        }
        default -> crashDelay = choices.chooseDuration(1, 100);
      }
      runLater(crashDelay.dividedBy(2), this::issueRequests);
      runLater(crashDelay, this::failSuccessor);
    }

    void handleManifest(RangeRecord previous, RangeRecord range) {
      Node owner = cluster.findNode(cluster.getMetadata().findOwnerHost(range));
      if (successor == null && range.getManifest().getUnflushedReplay().getLogId() == logId) {
        successor = owner;
        runLater(Duration.ZERO, () -> interruptOpenRange(range));
      } else if (type == FaultType.DELAYED_FIRST_FLUSH
          && owner == successor
          && previous.getManifest().getUnflushedReplay().getLogId() == logId
          && choices.isChosen(0.7)) {
        runLater(Duration.ZERO, this::failSuccessor);
      }
    }

    private void interruptOpenRange(RangeRecord range) {
      issueRequests();
      if (type == FaultType.DELAYED_FIRST_FLUSH) {
        holdsFlushes = choices.isChosen(0.3);
        if (choices.isChosen(0.5)) {
          runCommand(range);
        }
        runLater(choices.chooseDuration(500, 3_000), this::failSuccessor);
      } else {
        runLater(choices.chooseDuration(20, 1_000), this::failSuccessor);
      }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The crash may fail any of them.
    private void runCommand(RangeRecord range) {
      if (!cluster.getMetadata().getRanges().contains(range)) {
        return;
      }
      AsyncAdmin admin = choices.chooseElement(clients).getCore().getAdmin();
      String table = cluster.getMetadata().getTableName(range);
      byte[] startKey = range.getStartKey().toByteArray();
      String target =
          SimulatedCluster.getClientAddress(choices.chooseElement(cluster.getServers()));
      switch (choices.chooseCount(0, 2)) {
        case 0 -> admin.moveRange(table, startKey, target);
        case 1 -> admin.splitRange(table, Bytes.concat(startKey, new byte[] {1}));
        default -> admin.flushTable(table);
      }
    }

    private void failSuccessor() {
      if (hasSuccessorFailed) {
        return;
      }
      hasSuccessorFailed = true;
      cluster.getCounts().increment("fault.before_first_flush");
      Node owner = requireNonNull(successor);
      unreplicatedServers.remove(owner.getMachine());
      holdsFlushes = false;
      (type == FaultType.RESTART_AFTER_SERVER_LOSS ? cluster.getServers() : List.of(owner))
          .forEach(schedule::cutPower);
      delayFollowers(/* longProbability= */ 0.2);
    }

    private void runLater(Duration delay, Runnable step) {
      cluster
          .getSimulation()
          .schedule(
              delay,
              () -> {
                if (failover == this) {
                  step.run();
                }
              });
    }

    private void end() {
      failover = null;
      unreplicatedServers.clear();
      if (holdsFlushes) {
        network.releaseHeldFrames(requireNonNull(successor).getMachine());
      }
      for (Node source : cluster.getServers()) {
        for (Node target : cluster.getServers()) {
          network.setLinkDelay(source.getMachine(), target.getMachine(), Duration.ZERO);
        }
      }
      firstOwner.start();
    }
  }
}
