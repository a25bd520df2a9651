package io.rowshard.protocol.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.RangeRoute;
import io.rowshard.protocol.proto.RouteMoves;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Omits the tables and bounds of the routes that a page's receiver already has. A range keeps both
 * for as long as it has its ID, so a moved route takes about five bytes, whatever its key's length.
 */
public final class RouteMoveCodec {
  private RouteMoveCodec() {}

  /**
   * Replaces the routes up to {@code maxRangeId} with moves. IDs ascend with the creation of
   * ranges, so a map with that {@link ClusterMap#getMaxRangeId} has a route for each of them.
   */
  public static MapUpdate encodeMoves(MapUpdate page, long maxRangeId) {
    MapUpdate.Builder encoded = page.toBuilder().clearRoutes();
    RouteMoves.Builder moves = null;
    long previousRangeId = 0;
    for (RangeRoute route : page.getRoutesList()) {
      if (route.getRangeId() > maxRangeId) {
        encoded.addRoutes(route);
        continue;
      }
      if (moves == null
          || route.getMapVersion() != moves.getFirstMapVersion() + moves.getEpochsCount()) {
        moves = encoded.addMovesBuilder().setFirstMapVersion(route.getMapVersion());
        previousRangeId = 0;
      }
      moves
          .addRangeIdDeltas(route.getRangeId() - previousRangeId)
          .addEpochs(route.getEpoch())
          .addServerIds(route.getServerId());
      previousRangeId = route.getRangeId();
    }
    return encoded.build();
  }

  /**
   * Reverses {@link #encodeMoves}.
   *
   * @throws IllegalArgumentException if {@code map} lacks a moved range, or a move is malformed
   */
  public static MapUpdate decodeMoves(MapUpdate page, ClusterMap map) {
    if (page.getMovesCount() == 0) {
      return page;
    }
    List<RangeRoute> routes = new ArrayList<>(page.getRoutesList());
    page.getMovesList().forEach(moves -> addRoutes(moves, map, routes));
    routes.sort(Comparator.comparingLong(RangeRoute::getMapVersion));
    return page.toBuilder().clearMoves().clearRoutes().addAllRoutes(routes).build();
  }

  private static void addRoutes(RouteMoves moves, ClusterMap map, List<RangeRoute> routes) {
    int count = moves.getRangeIdDeltasCount();
    checkArgument(
        moves.getEpochsCount() == count && moves.getServerIdsCount() == count,
        "the moves of %s ranges have %s epochs and %s server_ids",
        count,
        moves.getEpochsCount(),
        moves.getServerIdsCount());
    long rangeId = 0;
    for (int index = 0; index < count; index++) {
      rangeId += moves.getRangeIdDeltas(index);
      RangeRoute previous = map.findRoute(rangeId);
      if (previous == null) {
        throw new IllegalArgumentException(
            "range_id=%d has moved, but has no route at map_version=%d"
                .formatted(rangeId, map.getVersion()));
      }
      routes.add(
          previous.toBuilder()
              .setEpoch(moves.getEpochs(index))
              .setServerId(moves.getServerIds(index))
              .setMapVersion(moves.getFirstMapVersion() + index)
              .build());
    }
  }
}
