package io.rowshard.protocol.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.RangeRoute;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ClusterMapHeapTest {
  private static final int RANGE_COUNT = 6_700;
  private static final int KEY_BYTES = 4_000;

  /** The keys have 26 MiB, and the index needs 2.25 times that while it reclaims replaced rows. */
  @Test
  void movingEveryRangeNeedsNoContiguousSpaceForAllKeys() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx88m",
                "-XX:+UseG1GC",
                "-XX:ActiveProcessorCount=2",
                "-cp",
                System.getProperty("java.class.path"),
                RangeMoves.class.getName())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Publishes one route at a time, as the active coordinator does. */
  static final class RangeMoves {
    private RangeMoves() {}

    public static void main(String[] arguments) {
      ClusterMap map = new ClusterMap();
      for (int version = 1; version <= 2 * RANGE_COUNT; version++) {
        int rangeId = 1 + version % RANGE_COUNT;
        RangeRoute.Builder route =
            RangeRoute.newBuilder()
                .setTableId(1)
                .setRangeId(rangeId)
                .setStartKey(createKey(rangeId))
                .setMapVersion(version);
        map.apply(MapUpdate.newBuilder().addRoutes(route).setVersion(version).build());
      }
      for (int rangeId = 1; rangeId <= RANGE_COUNT; rangeId++) {
        assertThat(map.findRoute(rangeId).getStartKey()).isEqualTo(createKey(rangeId));
      }
    }

    private static ByteString createKey(int rangeId) {
      return ByteString.copyFromUtf8(Strings.padStart(Integer.toString(rangeId), KEY_BYTES, '0'));
    }
  }
}
