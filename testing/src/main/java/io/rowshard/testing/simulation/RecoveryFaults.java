package io.rowshard.testing.simulation;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.InvalidProtocolBufferException;
import io.rowshard.protocol.cluster.FileIds;
import io.rowshard.protocol.cluster.LogChain;
import io.rowshard.protocol.proto.FenceRequest;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork;
import io.rowshard.testing.history.Choices;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Prolongs the two periods of a failover in which only the protocol keeps writes safe: until the
 * earlier logs are fenced, and from then until the new owner's pending records are applied.
 */
final class RecoveryFaults {
  /** A frame starts with its version, its method and a call ID of 4 bytes. */
  private static final int FRAME_HEADER_BYTES = 6;

  private final SimulatedCluster cluster;
  private final FaultSchedule schedule;
  private final SimulatedNetwork network;
  private final Choices choices;
  private final Multiset<Integer> logIdsWithDelayedFences = HashMultiset.create();

  /** Those of these logs whose closure has not been committed yet. Not iterated. */
  private final Set<Integer> suspectedLogIds = new HashSet<>();

  private int readDelayCount;

  RecoveryFaults(SimulatedCluster cluster, FaultSchedule schedule) {
    this.cluster = cluster;
    this.schedule = schedule;
    this.network = cluster.getSimulation().getNetwork();
    this.choices = new Choices(cluster.getSimulation().getRandom());
  }

  /** Holds all requests that read a log. */
  void delayLogReads(Duration duration) {
    readDelayCount++;
    schedule.scheduleRepair(
        duration,
        () -> {
          readDelayCount--;
          releaseFrames();
        });
  }

  /** Holds the requests that fence the open log of {@code server}, if it has one. */
  void delayFences(Node server, Duration duration) {
    LogInfo log = cluster.getMetadata().findOpenLog(server.getMachine().getHost());
    if (log == null) {
      return;
    }
    logIdsWithDelayedFences.add(log.getLogId());
    suspectedLogIds.add(log.getLogId());
    schedule.scheduleRepair(
        duration,
        () -> {
          logIdsWithDelayedFences.remove(log.getLogId());
          suspectedLogIds.remove(log.getLogId());
          releaseFrames();
        });
  }

  /**
   * Returns whether {@code range} is the first to leave a log with delayed fences. A follower
   * fences its own replica without a frame, so the followers' assignments are then delayed too.
   */
  boolean handleAssignment(RangeRecord range) {
    for (int logId : LogChain.listEarlierLogIds(range)) {
      if (suspectedLogIds.remove(logId)) {
        Duration delay = choices.chooseDuration(500, 3_000);
        for (String host : cluster.getMetadata().listFollowerHosts(logId)) {
          SimulatedMachine follower = Objects.requireNonNull(cluster.findNode(host)).getMachine();
          cluster
              .getCoordinators()
              .forEach(
                  coordinator -> schedule.blockLink(coordinator.getMachine(), follower, delay));
        }
        return true;
      }
    }
    return false;
  }

  /** Returns the running servers that may have pending records, once for each such range. */
  List<Node> listRecoveringOwners() {
    CommittedMetadata metadata = cluster.getMetadata();
    return metadata.getRanges().stream()
        .filter(range -> !metadata.isOpen(range))
        .map(range -> cluster.findNode(metadata.findOwnerHost(range)))
        .filter(Objects::nonNull)
        .filter(Node::isRunning)
        .toList();
  }

  boolean mustHoldFrame(SimulatedMachine source, ByteBuffer frame) {
    if ((readDelayCount == 0 && logIdsWithDelayedFences.isEmpty())
        || frame.remaining() < FRAME_HEADER_BYTES
        || cluster.getServers().stream().noneMatch(server -> server.getMachine() == source)) {
      return false;
    }
    int methodId = frame.get(frame.position() + 1);
    return methodId == SegmentMethods.FENCE.id()
        ? logIdsWithDelayedFences.contains(parseFencedLogId(frame))
        : methodId == SegmentMethods.READ_SEGMENT.id() && readDelayCount > 0;
  }

  static int parseFencedLogId(ByteBuffer frame) {
    ByteBuffer body = frame.duplicate().position(frame.position() + FRAME_HEADER_BYTES);
    try {
      return FileIds.getLogId(FenceRequest.parseFrom(body).getFileId());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a frame with the method ID of a fence is malformed", e);
    }
  }

  private void releaseFrames() {
    cluster.getServers().forEach(server -> network.releaseHeldFrames(server.getMachine()));
  }
}
