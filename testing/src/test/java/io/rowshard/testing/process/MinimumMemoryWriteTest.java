package io.rowshard.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ClientConfig;
import io.rowshard.client.OverflowPolicy;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowshardClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** The simulator counts no heap, so real servers with the least memory take the largest cells. */
@Isolated
final class MinimumMemoryWriteTest {
  private static final String TABLE = "files";
  private static final int CELL_COUNT = 4;

  @Test
  void rowsOfMaximumCellsAreFlushedAndRecovered(@TempDir Path directory) {
    byte[] value = new byte[10 << 20];
    new Random(1).nextBytes(value);
    List<byte[]> keys = IntStream.range(0, 9).mapToObj(index -> new byte[] {(byte) index}).toList();
    try (TestCluster cluster =
            TestCluster.start(
                directory,
                TestPorts.BASE_PORT,
                3,
                TestCluster.Routing.DIRECT,
                Map.of("server.memory", "256MiB"));
        RowshardClient client =
            RowshardClient.connect(
                ClientConfig.builder()
                    .bootstrapServers(cluster.getBootstrapServers())
                    .deliveryTimeout(Duration.ofMinutes(3))
                    .overflowPolicy(OverflowPolicy.BLOCK)
                    .build())) {
      client.admin().createTable(TABLE, keys.subList(1, keys.size()));
      for (int index = 0; index < CELL_COUNT; index++) {
        for (byte[] key : keys) {
          client.write(new Put(TABLE, key).add("part" + index, value)).join();
        }
      }

      cluster.kill(cluster.getServers());
      cluster.start(cluster.getServers());

      for (byte[] key : keys) {
        Row row = client.get(TABLE, key).orElseThrow();
        assertThat(IntStream.range(0, CELL_COUNT))
            .allMatch(index -> Arrays.equals(row.getValue("part" + index), value));
      }
      cluster.checkNoProcessFailed();
    }
  }
}
