package io.rowshard.segment.peer;

import io.rowshard.protocol.proto.SegmentReplica;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.IntFunction;

/**
 * Chooses among a server's copysets for its new runs, by smooth weighted round-robin. A copyset's
 * weight is the least free space of its other servers, so disks of any size fill evenly.
 */
public final class CopysetRotation {
  private final Placement placement;
  private final IntFunction<OptionalLong> freeBytesByServerId;
  private final double[] credits = new double[Placement.COPYSET_COUNT];

  public CopysetRotation(Placement placement, IntFunction<OptionalLong> freeBytesByServerId) {
    this.placement = placement;
    this.freeBytesByServerId = freeBytesByServerId;
  }

  /** Returns the argument of {@link Placement#chooseRunReplicas} for the next run. */
  public int chooseRotation() {
    double[] weights = new double[credits.length];
    Arrays.setAll(weights, this::findLeastFreeBytes);
    double meanWeight = Arrays.stream(weights).filter(weight -> weight > 0).average().orElse(1);
    Arrays.setAll(
        weights,
        index ->
            weights[index] > 0
                ? Math.min(weights[index], ShardPlacement.MAX_WEIGHT_RATIO * meanWeight)
                : meanWeight);
    double totalWeight = Arrays.stream(weights).sum();
    int chosen = 0;
    for (int rotation = 0; rotation < credits.length; rotation++) {
      credits[rotation] += weights[rotation] / totalWeight;
      chosen = credits[rotation] > credits[chosen] ? rotation : chosen;
    }
    credits[chosen]--;
    return chosen;
  }

  /** Returns 0 if no follower has reported its free space. */
  private double findLeastFreeBytes(int rotation) {
    return placement.chooseRunReplicas(rotation, IntList.of()).stream()
        .map(SegmentReplica::getServerId)
        .filter(serverId -> serverId != placement.getLocalServerId())
        .flatMapToLong(serverId -> freeBytesByServerId.apply(serverId).stream())
        .mapToDouble(freeBytes -> 1.0 + (double) freeBytes)
        .min()
        .orElse(0);
  }
}
