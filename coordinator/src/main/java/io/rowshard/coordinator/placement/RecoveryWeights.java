package io.rowshard.coordinator.placement;

import com.google.common.primitives.Doubles;
import io.rowshard.coordinator.metadata.Server;
import java.util.List;

/** The proportions in which servers recover ranges: those of their spare capacity. */
final class RecoveryWeights {
  /** A healthy server is taken to serve this multiple of its load, as when a third has failed. */
  private static final double MAX_LOAD_RATIO = 1.5;

  /** The longest recovery decides the stall, and a process that has had no load is slower. */
  private static final double MAX_WARM_WEIGHT = 2;

  /** The ranges of a healthy server, if all were divided by capacity. */
  private final double fullRangeCount;

  private final double maxCapacity;

  /** At least one of {@code servers} gets a positive weight. */
  RecoveryWeights(List<Server> servers) {
    fullRangeCount = CostModel.computeFullRangeCount(servers);
    maxCapacity = servers.stream().mapToDouble(CostModel::getUsableShare).max().orElseThrow();
  }

  /**
   * Returns a weight of at least 0, where 1 is that of a healthy server with its share of the
   * ranges.
   */
  double getWeight(Server server) {
    double spareShare =
        MAX_LOAD_RATIO * CostModel.getUsableShare(server)
            - server.getPlannedRangeCount() / fullRangeCount;
    return Doubles.constrainToRange(
        spareShare / maxCapacity / (MAX_LOAD_RATIO - 1), 0, server.isWarm ? MAX_WARM_WEIGHT : 1);
  }
}
