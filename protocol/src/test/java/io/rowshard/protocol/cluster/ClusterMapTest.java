package io.rowshard.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.RangeRoute;
import io.rowshard.protocol.proto.TableInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class ClusterMapTest {
  private final ClusterMap source = new ClusterMap();

  private void putTable(int tableId, boolean dropped) {
    long version = source.getVersion() + 1;
    source.apply(
        MapUpdate.newBuilder()
            .setVersion(version)
            .addTables(
                TableInfo.newBuilder()
                    .setTableId(tableId)
                    .setDropped(dropped)
                    .setMapVersion(version))
            .build());
  }

  private void putRoute(int tableId, int keyIndex, int keyLength) {
    long version = source.getVersion() + 1;
    ByteString key = ByteString.copyFrom(Arrays.copyOf(Ints.toByteArray(keyIndex), keyLength));
    source.apply(
        MapUpdate.newBuilder()
            .setVersion(version)
            .addRoutes(
                RangeRoute.newBuilder().setTableId(tableId).setStartKey(key).setMapVersion(version))
            .build());
  }

  @Test
  void deltaHoldsOnlyLatestEntriesOfSelectedTables() {
    putTable(1, false);
    putTable(2, false);
    putRoute(1, 0, 4);
    long since = source.getVersion();
    putRoute(1, 1, 4);
    putRoute(2, 0, 4);
    putRoute(1, 1, 4);
    MapUpdate delta = source.getUpdate(since, table -> table.getTableId() == 1);
    assertThat(delta.getRoutesList()).map(RangeRoute::getMapVersion).containsExactly(6L);
    assertThat(delta.getComplete()).isTrue();

    putTable(1, true);
    assertThat(source.getUpdate(0, table -> true).getRoutesList())
        .map(RangeRoute::getTableId)
        .containsExactly(2);
  }

  @Test
  void keepsTheLatestRouteOfEachKeyAndRange() {
    putTable(1, false);
    SplittableRandom random = new SplittableRandom(1);
    Map<ByteString, RangeRoute> expected = new LinkedHashMap<>();
    List<RangeRoute> replaced = new ArrayList<>();
    for (long version = 2; version < 5_000; version++) {
      ByteString key = ByteString.copyFromUtf8("k".repeat(random.nextInt(20)) + random.nextInt(30));
      RangeRoute previous = expected.remove(key);
      boolean isMove = previous != null && random.nextBoolean();
      if (previous != null && !isMove) {
        replaced.add(previous);
      }
      RangeRoute route =
          RangeRoute.newBuilder()
              .setTableId(1)
              .setStartKey(key)
              .setRangeId(isMove ? previous.getRangeId() : version)
              .setEpoch(random.nextInt(100))
              .setServerId(random.nextInt(100))
              .setMapVersion(version)
              .build();
      expected.put(key, route);
      source.apply(MapUpdate.newBuilder().setVersion(version).addRoutes(route).build());
    }

    assertThat(source.getUpdate(0, table -> true).getRoutesList())
        .containsExactlyElementsOf(expected.values());
    assertThat(expected.values())
        .allMatch(route -> route.equals(source.findRoute(route.getRangeId())));
    assertThat(replaced)
        .isNotEmpty()
        .allMatch(route -> source.findRoute(route.getRangeId()) == null);
  }

  @Test
  void ordersRoutesThatWereLoadedInAnyOrder() {
    putTable(1, false);
    for (int version : new int[] {4, 2, 5, 3}) {
      source.apply(
          MapUpdate.newBuilder()
              .setVersion(version)
              .addRoutes(
                  RangeRoute.newBuilder()
                      .setTableId(1)
                      .setStartKey(ByteString.copyFrom(Ints.toByteArray(version)))
                      .setMapVersion(version))
              .build());
    }
    assertThat(source.getUpdate(2, table -> true).getRoutesList())
        .map(RangeRoute::getMapVersion)
        .containsExactly(3L, 4L, 5L);
  }

  @Test
  void pagesOfLargeTablesOmitNoRoute() {
    for (int tableId = 1; tableId <= 10; tableId++) {
      long version = source.getVersion() + 1;
      source.apply(
          MapUpdate.newBuilder()
              .setVersion(version)
              .addTables(
                  TableInfo.newBuilder()
                      .setTableId(tableId)
                      .setName("n".repeat(1 << 20))
                      .setMapVersion(version))
              .build());
      putRoute(tableId, 0, 4);
    }
    MapUpdate.Builder pages = MapUpdate.newBuilder().mergeFrom(source.getUpdate(0, table -> true));
    assertThat(pages.getComplete()).isFalse();
    while (!pages.getComplete()) {
      pages.mergeFrom(source.getUpdate(pages.getVersion(), table -> true));
    }
    assertThat(pages.getTablesCount()).isEqualTo(10);
    assertThat(pages.getRoutesCount()).isEqualTo(10);
  }

  @Test
  void pagesReproduceMapThatChangesBetweenThem() {
    putTable(1, false);
    for (int i = 0; i < 3_000; i++) {
      putRoute(1, i, 4096);
    }
    MapUpdate.Builder pages = MapUpdate.newBuilder();
    int pageCount = 0;
    while (!pages.getComplete()) {
      putRoute(1, 1_000 * pageCount++ % 3_000, 4096);
      pages.mergeFrom(source.getUpdate(pages.getVersion(), table -> true));
    }
    ClusterMap copy = new ClusterMap();
    copy.apply(pages.build());

    assertThat(pageCount).isGreaterThan(2);
    for (long since = 0; since < source.getVersion(); since += 500) {
      assertThat(
              copy.getUpdate(since, table -> true).equals(source.getUpdate(since, table -> true)))
          .isTrue();
    }
  }
}
