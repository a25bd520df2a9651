package io.rowshard.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.RangeRoute;
import io.rowshard.protocol.proto.RouteMoves;
import io.rowshard.protocol.proto.TableInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RouteMoveCodecTest {
  private final Random random = new Random(1);
  private final ClusterMap source = new ClusterMap();
  private final ClusterMap receiver = new ClusterMap();
  private final List<RangeRoute> routes = new ArrayList<>();

  RouteMoveCodecTest() {
    source.apply(
        MapUpdate.newBuilder()
            .addTables(TableInfo.newBuilder().setTableId(1).setMapVersion(1))
            .setVersion(1)
            .build());
    for (int index = 0; index < 3000; index++) {
      createRange();
    }
    receiver.apply(getUpdate());
  }

  @Test
  void movedRouteTakesFiveBytesWhateverItsKey() {
    for (int index = 0; index < routes.size(); index += 3) {
      moveRange(index);
    }

    assertThat(encodeUpdate().getSerializedSize()).isLessThan(5 * routes.size() / 3);
  }

  @Test
  void decodingRestoresAnyMixOfMovesAndNewRanges() {
    for (int round = 0; round < 200; round++) {
      for (int count = random.nextInt(50); count > 0; count--) {
        if (random.nextInt(4) == 0) {
          createRange();
        } else {
          moveRange(routes.size() - 1 - random.nextInt(60));
        }
      }
      MapUpdate decoded = RouteMoveCodec.decodeMoves(encodeUpdate(), receiver);

      assertThat(decoded).isEqualTo(getUpdate());
      receiver.apply(decoded);
    }
  }

  @Test
  void receiverWithoutARangeIdGetsWholeRoutes() {
    moveRange(0);

    assertThat(RouteMoveCodec.encodeMoves(getUpdate(), 0)).isEqualTo(getUpdate());
  }

  @Test
  void malformedMovesAreRefused() {
    RouteMoves.Builder moves = RouteMoves.newBuilder().addRangeIdDeltas(9999).addEpochs(1);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeMoves(moves))
        .withMessageContaining("0 server_ids");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeMoves(moves.addServerIds(1)))
        .withMessageContaining("range_id=9999");
  }

  private MapUpdate decodeMoves(RouteMoves.Builder moves) {
    return RouteMoveCodec.decodeMoves(MapUpdate.newBuilder().addMoves(moves).build(), receiver);
  }

  private MapUpdate getUpdate() {
    return source.getUpdate(receiver.getVersion(), table -> true);
  }

  private MapUpdate encodeUpdate() {
    return RouteMoveCodec.encodeMoves(getUpdate(), receiver.getMaxRangeId());
  }

  private void createRange() {
    String key = "%040d".formatted(routes.size());
    RangeRoute.Builder route =
        RangeRoute.newBuilder()
            .setTableId(1)
            .setRangeId(routes.size() + 1)
            .setStartKey(ByteString.copyFromUtf8(key));
    if (random.nextInt(10) == 0) {
      route.setEndKey(ByteString.copyFromUtf8(key + "z"));
    }
    routes.add(publishRoute(route));
  }

  private void moveRange(int index) {
    routes.set(index, publishRoute(routes.get(index).toBuilder()));
  }

  private RangeRoute publishRoute(RangeRoute.Builder builder) {
    RangeRoute route =
        builder
            .setEpoch(builder.getEpoch() + 1)
            .setServerId(random.nextInt(1, 300))
            .setMapVersion(source.getVersion() + 1)
            .build();
    source.apply(MapUpdate.newBuilder().addRoutes(route).setVersion(route.getMapVersion()).build());
    return route;
  }
}
