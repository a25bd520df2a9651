package io.rowshard.coordinator.placement;

import com.google.common.primitives.Doubles;
import io.rowshard.coordinator.metadata.Server;
import java.util.List;

/**
 * The proportions in which servers recover ranges: those of their spare capacity. A process that
 * has had little load has not compiled its code, so most of its spare capacity does not exist yet.
 */
final class RecoveryWeights {
  /** A healthy server is taken to serve this multiple of its load, as when a third has failed. */
  private static final double MAX_LOAD_RATIO = 1.5;

  /** The longest recovery decides the stall. */
  private static final double MAX_WARM_WEIGHT = 2;

  /** The other servers take over at most this share of all weight from those with cold code. */
  private static final double MAX_WITHHELD_SHARE = 0.1;

  /** The ranges of a healthy server, if all were divided by capacity. */
  private final double fullRangeCount;

  private final double maxCapacity;

  /** The share of each server's {@link #getUnprovenWeight} that the others take over. */
  private final double withheldShare;

  /** At least one of {@code servers} gets a positive weight. */
  RecoveryWeights(List<Server> servers) {
    fullRangeCount = CostModel.computeFullRangeCount(servers);
    maxCapacity = servers.stream().mapToDouble(CostModel::getUsableShare).max().orElseThrow();
    double maxWithheldWeight =
        MAX_WITHHELD_SHARE * servers.stream().mapToDouble(this::getSpareWeight).sum();
    double unprovenWeight = servers.stream().mapToDouble(this::getUnprovenWeight).sum();
    withheldShare = maxWithheldWeight / Math.max(maxWithheldWeight, unprovenWeight);
  }

  /**
   * Returns a weight of at least 0, where 1 is that of a healthy server with its share of the
   * ranges.
   */
  double getWeight(Server server) {
    return getSpareWeight(server) - withheldShare * getUnprovenWeight(server);
  }

  private double getSpareWeight(Server server) {
    double spareShare =
        MAX_LOAD_RATIO * CostModel.getUsableShare(server)
            - server.getPlannedRangeCount() / fullRangeCount;
    return Doubles.constrainToRange(
        spareShare / maxCapacity / (MAX_LOAD_RATIO - 1), 0, server.isWarm ? MAX_WARM_WEIGHT : 1);
  }

  /**
   * Returns the spare weight beyond that at which the loss of a third doubles the server's open
   * ranges. It counts one range more, because a server of a small table may have none.
   */
  private double getUnprovenWeight(Server server) {
    int openCount = server.getRanges().size() - server.getOpeningRangeCount();
    double provenWeight = (openCount + 1) / fullRangeCount / (MAX_LOAD_RATIO - 1);
    return server.isWarm ? 0 : Math.max(0, getSpareWeight(server) - provenWeight);
  }
}
