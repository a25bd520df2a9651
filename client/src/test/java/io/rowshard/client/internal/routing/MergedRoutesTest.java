package io.rowshard.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.RangeRoute;
import io.rowshard.protocol.proto.TableInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** A server's map and a client's routes follow any sequence of splits, merges and moves. */
class MergedRoutesTest {
  private static final int KEY_COUNT = 12;

  /** The ranges of table 1, in key order, and the map that a coordinator derives from them. */
  private static final class Source {
    final ClusterMap map = new ClusterMap();
    final List<RangeRoute> ranges = new ArrayList<>();

    Source() {
      for (int tableId = 1; tableId <= 2; tableId++) {
        TableInfo.Builder table = TableInfo.newBuilder().setTableId(tableId).setMapVersion(tableId);
        map.apply(MapUpdate.newBuilder().addTables(table).setVersion(tableId).build());
      }
      publishRoute(createRoute(ByteString.EMPTY).setTableId(2));
      ranges.add(publishRoute(createRoute(ByteString.EMPTY)));
    }

    void changeRange(SplittableRandom random) {
      int index = random.nextInt(ranges.size());
      RangeRoute range = ranges.get(index);
      int startByte = index == 0 ? 0 : range.getStartKey().byteAt(0);
      int endByte = index + 1 == ranges.size() ? KEY_COUNT : getEndKey(index).byteAt(0);
      int choice = random.nextInt(3);
      if (choice == 0 && index + 1 < ranges.size()) {
        ranges.remove(index + 1);
        ranges.set(
            index, publishRoute(createRoute(range.getStartKey()).setEndKey(getEndKey(index))));
      } else if (choice == 1 && startByte + 1 < endByte) {
        ByteString key =
            ByteString.copyFrom(new byte[] {(byte) random.nextInt(startByte + 1, endByte)});
        ranges.set(index, publishHalf(range, range.getStartKey(), key));
        ranges.add(index + 1, publishHalf(range, key, range.getEndKey()));
      } else {
        ranges.set(index, publishRoute(range.toBuilder().setEpoch(range.getEpoch() + 1)));
      }
    }

    private ByteString getEndKey(int index) {
      return index + 1 == ranges.size() ? ByteString.EMPTY : ranges.get(index + 1).getStartKey();
    }

    private RangeRoute publishHalf(RangeRoute parent, ByteString startKey, ByteString endKey) {
      RangeRoute.Builder half = createRoute(startKey);
      return publishRoute(parent.hasEndKey() ? half.setEndKey(endKey) : half);
    }

    private RangeRoute.Builder createRoute(ByteString startKey) {
      return RangeRoute.newBuilder()
          .setTableId(1)
          .setStartKey(startKey)
          .setRangeId(map.getVersion());
    }

    private RangeRoute publishRoute(RangeRoute.Builder builder) {
      RangeRoute route = builder.setMapVersion(map.getVersion() + 1).build();
      map.apply(MapUpdate.newBuilder().addRoutes(route).setVersion(route.getMapVersion()).build());
      return route;
    }
  }

  @Property(tries = 200, seed = "1")
  void copiesAgreeWithTheSourceAfterEachUpdate(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Source source = new Source();
    ClusterMap serverMap = new ClusterMap();
    Set<Long> reportedRangeIds = new HashSet<>();
    TableRoutes clientRoutes = new TableRoutes(1, reportedRangeIds::add);
    for (int round = 0; round < 20; round++) {
      // Earlier pages hold entries that later ones replace.
      MapUpdate.Builder pages = MapUpdate.newBuilder().setVersion(serverMap.getVersion());
      for (int pageCount = random.nextInt(1, 4); pageCount > 0; pageCount--) {
        IntStream.range(0, random.nextInt(8)).forEach(unused -> source.changeRange(random));
        pages.mergeFrom(source.map.getUpdate(pages.getVersion(), table -> true));
      }
      Set<Long> removedRangeIds = new HashSet<>(listRangeIds(clientRoutes));

      serverMap.apply(pages.build());
      clientRoutes.apply(
          pages.getRoutesList().stream().filter(route -> route.getTableId() == 1).toList());

      assertThat(serverMap.getUpdate(0, table -> table.getTableId() == 1).getRoutesList())
          .containsExactlyInAnyOrderElementsOf(source.ranges);
      assertThat(serverMap.getUpdate(0, table -> table.getTableId() == 2).getRoutesList())
          .hasSize(1);
      assertThat(listRangeIds(clientRoutes))
          .isEqualTo(source.ranges.stream().map(RangeRoute::getRangeId).toList());
      listRangeIds(clientRoutes).forEach(removedRangeIds::remove);
      assertThat(reportedRangeIds).containsAll(removedRangeIds);
    }
  }

  private static List<Long> listRangeIds(TableRoutes routes) {
    return IntStream.range(0, routes.getRangeCount()).mapToObj(routes::getRangeId).toList();
  }
}
