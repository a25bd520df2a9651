package io.rowshard.protocol.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.RangeRoute;
import io.rowshard.protocol.proto.TableInfo;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ClusterMapHeapTest {
  private static final int RANGE_COUNT = 6_700;
  private static final int KEY_BYTES = 4_000;

  /** The keys have 26 MiB. */
  @Test
  void movingEveryRangeNeedsNoContiguousSpaceForAllKeys() throws Exception {
    assertFitsHeap(RangeMoves.class, 88);
  }

  /** The keys have 26 MiB, so the heap cannot hold them twice. */
  @Test
  void droppingATableNeedsNoSecondCopyOfTheKeys() throws Exception {
    assertFitsHeap(TableDrop.class, 48);
  }

  /** The short routes leave free rows for 100 MB of replaced long keys. */
  @Test
  void fewLongKeysThatMoveOftenStayWithinTheEstimate() throws Exception {
    assertFitsHeap(MixedMoves.class, 48);
  }

  private static void assertFitsHeap(Class<?> mainClass, int heapMebibytes) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + heapMebibytes + "m",
                "-XX:+UseG1GC",
                "-XX:ActiveProcessorCount=2",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Publishes one route at a time, as the active coordinator does. */
  private static void putRoute(ClusterMap map, int rangeId, int keyBytes) {
    long version = map.getVersion() + 1;
    RangeRoute.Builder route =
        RangeRoute.newBuilder()
            .setTableId(1)
            .setRangeId(rangeId)
            .setStartKey(createKey(rangeId, keyBytes))
            .setMapVersion(version);
    map.apply(MapUpdate.newBuilder().addRoutes(route).setVersion(version).build());
  }

  private static void assertLongKeys(ClusterMap map, int rangeCount) {
    for (int rangeId = 1; rangeId <= rangeCount; rangeId++) {
      assertThat(map.findRoute(rangeId).getStartKey()).isEqualTo(createKey(rangeId, KEY_BYTES));
    }
  }

  private static ByteString createKey(int rangeId, int keyBytes) {
    return ByteString.copyFromUtf8(Strings.padStart(Integer.toString(rangeId), keyBytes, '0'));
  }

  static final class RangeMoves {
    private RangeMoves() {}

    public static void main(String[] arguments) {
      ClusterMap map = new ClusterMap();
      for (int index = 1; index <= 2 * RANGE_COUNT; index++) {
        putRoute(map, 1 + index % RANGE_COUNT, KEY_BYTES);
      }
      assertLongKeys(map, RANGE_COUNT);
    }
  }

  static final class TableDrop {
    private TableDrop() {}

    public static void main(String[] arguments) {
      ClusterMap map = new ClusterMap();
      for (int rangeId = 1; rangeId <= RANGE_COUNT; rangeId++) {
        putRoute(map, rangeId, KEY_BYTES);
      }
      long version = map.getVersion() + 1;
      TableInfo.Builder table =
          TableInfo.newBuilder().setTableId(2).setDropped(true).setMapVersion(version);
      map.apply(MapUpdate.newBuilder().addTables(table).setVersion(version).build());
      assertLongKeys(map, RANGE_COUNT);
    }
  }

  static final class MixedMoves {
    private static final int LONG_KEY_COUNT = 100;

    private MixedMoves() {}

    public static void main(String[] arguments) {
      ClusterMap map = new ClusterMap();
      for (int rangeId = LONG_KEY_COUNT + 1; rangeId <= 100_000; rangeId++) {
        putRoute(map, rangeId, 8);
      }
      for (int index = 0; index < 50_000; index++) {
        putRoute(map, 1 + index % LONG_KEY_COUNT, KEY_BYTES);
      }
      assertLongKeys(map, LONG_KEY_COUNT);
      assertThat(map.estimateHeapBytes()).isBetween(10_000_000L, 14_000_000L);
    }
  }
}
