package io.rowshard.coordinator.placement;

import io.rowshard.coordinator.metadata.FileReferences;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.proto.ServerInfo;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves ranges off servers that are leaving, and completes decommissions. */
public final class Drainer {
  private static final Logger LOG = LoggerFactory.getLogger(Drainer.class);

  private final Metadata metadata;
  private final Assigner assigner;

  public Drainer(Metadata metadata, Assigner assigner) {
    this.metadata = metadata;
    this.assigner = assigner;
  }

  public void drainServers() {
    for (Server server : metadata.getServers()) {
      if (server.isLeaving()) {
        // One group at a time, so that few flushes delay each move and clients see few map changes.
        if (server.outgoingMoveCount == 0) {
          moveGroup(server);
        }
        updateDecommissionState(server);
      }
    }
  }

  private void moveGroup(Server server) {
    if (server.getRanges().isEmpty()) {
      return;
    }
    PriorityQueue<Server> targets =
        new PriorityQueue<>(
            Comparator.comparing(Server::isAtRangeCountLimit)
                .thenComparing(Assigner.BY_RANGE_COUNT));
    assigner.listCandidates().stream()
        .filter(target -> Assigner.canOwnRanges(target) && !target.health.capacity().isShedding())
        .forEach(targets::add);
    if (targets.isEmpty()) {
      return;
    }
    List<Range> ranges =
        server.getRanges().stream().limit(Balancer.MAX_OUTGOING_MOVE_COUNT).toList();
    for (Range range : ranges) {
      Server target = targets.remove();
      assigner.requestMove(range, target);
      targets.add(target);
    }
  }

  /** A file that was being written during the decommission can reverse it, until it is copied. */
  private void updateDecommissionState(Server server) {
    ServerInfo.State state = server.info.getState();
    if (state != ServerInfo.State.DECOMMISSIONING && state != ServerInfo.State.DECOMMISSIONED) {
      return;
    }
    ServerInfo.State dueState =
        isReferenced(server) ? ServerInfo.State.DECOMMISSIONING : ServerInfo.State.DECOMMISSIONED;
    if (dueState != state) {
      LOG.info("Server {} is now {}", server, dueState);
      metadata.putServer(server.info.toBuilder().setState(dueState));
    }
  }

  private boolean isReferenced(Server server) {
    // Without ranges, the server's own log holds nothing of value.
    long ownSegmentCount =
        server.log == null
            ? 0
            : FileReferences.listFiles(server.log.record.getManifest()).stream()
                .filter(file -> file.getServerIdsList().contains(server.id))
                .count();
    return !server.getRanges().isEmpty()
        || metadata.getFiles().getFileCount(server.id) > ownSegmentCount;
  }
}
