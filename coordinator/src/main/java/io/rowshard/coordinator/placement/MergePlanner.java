package io.rowshard.coordinator.placement;

import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.cluster.RouteKey;
import io.rowshard.protocol.proto.RangeRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Brings mergeable neighbors to one server, which then merges them unasked. */
final class MergePlanner {
  private static final int MAX_MOVES_PER_ROUND = 16;

  private record Neighbors(Range lower, Range upper) {
    /** Includes the pairs that a requested move will bring together. */
    boolean isColocated() {
      return getPlannedOwner(lower) == getPlannedOwner(upper);
    }

    boolean hasOtherMergeDue() {
      return lower.isMergeDue || upper.isMergeDue;
    }

    void markMergeDue() {
      lower.isMergeDue = true;
      upper.isMergeDue = true;
    }
  }

  private final Metadata metadata;
  private final Assigner assigner;

  MergePlanner(Metadata metadata, Assigner assigner) {
    this.metadata = metadata;
    this.assigner = assigner;
  }

  /** Starts a round of moves, and sets {@link Range#isMergeDue} of every range. */
  void colocateNeighbors() {
    List<Neighbors> pairs = findMergeableNeighbors();
    pairs.stream().filter(Neighbors::isColocated).forEach(Neighbors::markMergeDue);
    int moveCount = 0;
    for (Neighbors pair : pairs) {
      if (moveCount < MAX_MOVES_PER_ROUND && !pair.hasOtherMergeDue() && tryColocate(pair)) {
        pair.markMergeDue();
        moveCount++;
      }
    }
  }

  private List<Neighbors> findMergeableNeighbors() {
    Map<RouteKey, Range> rangesByStart = new HashMap<>();
    Map<RouteKey, Range> rangesByEnd = new LinkedHashMap<>();
    for (Server server : metadata.getServers()) {
      for (Range range : server.getRanges()) {
        range.isMergeDue = false;
        if (range.isMergeable) {
          RangeRecord record = range.decodeRecord();
          rangesByStart.put(RouteKey.ofStart(record), range);
          RouteKey end = RouteKey.findRemovableEnd(record);
          if (end != null) {
            rangesByEnd.put(end, range);
          }
        }
      }
    }
    List<Neighbors> pairs = new ArrayList<>();
    rangesByEnd.forEach(
        (key, lower) -> {
          Range upper = rangesByStart.get(key);
          if (upper != null) {
            pairs.add(new Neighbors(lower, upper));
          }
        });
    return pairs;
  }

  /** Moves the smaller range, because the other's server probably holds more of the runs. */
  private boolean tryColocate(Neighbors pair) {
    boolean isLowerSmaller = pair.lower.getStoredBytes() < pair.upper.getStoredBytes();
    return isSettled(pair.lower)
        && isSettled(pair.upper)
        && (isLowerSmaller ? tryMove(pair.lower, pair.upper) : tryMove(pair.upper, pair.lower));
  }

  private boolean tryMove(Range range, Range neighbor) {
    Server target = neighbor.getOwner().server;
    boolean isUsable = assigner.isHealthy(target) && target.contact.isEstablished();
    if (isUsable) {
      assigner.requestMove(range, target);
    }
    return isUsable;
  }

  private static boolean isSettled(Range range) {
    return range.isOpen() && range.request == null;
  }

  private static Server getPlannedOwner(Range range) {
    return range.request instanceof Range.Move move ? move.target() : range.getOwner().server;
  }
}
