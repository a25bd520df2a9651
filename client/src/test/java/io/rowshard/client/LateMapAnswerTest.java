package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.encode;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.internal.ClientCore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Map answers arrive late and out of order, while tables are dropped, created again, split and
 * moved. A {@link FakeServer} throws if it receives a key of another range.
 */
class LateMapAnswerTest {
  private static final int SERVER_COUNT = 6;
  private static final List<String> TABLES = List.of("first", "second", "third");

  /** {@code generation} counts the table's creations and drops, so it is odd while it exists. */
  private record Write(String table, int generation, String key, CompletableFuture<?> result) {}

  private final Map<String, Integer> generations = new HashMap<>();
  private final List<Write> writes = new ArrayList<>();

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("rowshard.seedCount", 30));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void writesReachTheCurrentTable(long seed) {
    ClientSimulation test = new ClientSimulation(seed, SERVER_COUNT);
    SplittableRandom random = new SplittableRandom(seed);
    TABLES.forEach(table -> toggleTable(test.cluster, table, random));
    ClientCore client = test.connect();

    for (int step = 0; step < 600; step++) {
      test.getServer(random.nextInt(SERVER_COUNT)).mapReplyDelay =
          ofMillis(random.nextInt(random.nextBoolean() ? 20 : 5000));
      String table = TABLES.get(random.nextInt(TABLES.size()));
      changeMap(test.cluster, table, random);
      startWrite(client, table, drawKey(random) + step);
      test.simulation.runFor(ofMillis(random.nextInt(200)));
      verifyFinishedWrites(test.cluster);
    }

    test.cluster.servers.forEach(server -> server.mapReplyDelay = Duration.ZERO);
    for (String table : TABLES) {
      if (!hasTable(table)) {
        toggleTable(test.cluster, table, random);
      }
      IntStream.range(0, 26)
          .forEach(index -> startWrite(client, table, ClientSimulation.getRangeKey(index)));
    }
    test.simulation.runUntil(() -> writes.stream().allMatch(write -> write.result().isDone()));
    verifyFinishedWrites(test.cluster);
  }

  private void changeMap(FakeCluster cluster, String table, SplittableRandom random) {
    int serverId = 1 + random.nextInt(SERVER_COUNT);
    if (random.nextInt(hasTable(table) ? 25 : 3) == 0) {
      toggleTable(cluster, table, random);
    } else if (hasTable(table) && random.nextInt(8) == 0) {
      cluster.splitRange(table, drawKey(random), serverId);
    } else if (hasTable(table) && random.nextInt(4) == 0) {
      cluster.moveRange(table, drawKey(random), serverId);
    }
  }

  private boolean hasTable(String table) {
    return generations.getOrDefault(table, 0) % 2 == 1;
  }

  private void toggleTable(FakeCluster cluster, String table, SplittableRandom random) {
    if (hasTable(table)) {
      cluster.dropTable(table);
    } else {
      cluster.createTable(
          table,
          IntStream.range(0, 3)
              .mapToObj(index -> drawKey(random))
              .distinct()
              .sorted()
              .toArray(String[]::new));
    }
    generations.merge(table, 1, Integer::sum);
  }

  private static String drawKey(SplittableRandom random) {
    return ClientSimulation.getRangeKey(random.nextInt(26));
  }

  private void startWrite(ClientCore client, String table, String key) {
    Put put = new Put(table, encode(key)).add("c", encode(key));
    writes.add(new Write(table, generations.get(table), key, client.write(put)));
  }

  /** A write must be saved if its table existed from its start to its outcome. */
  private void verifyFinishedWrites(FakeCluster cluster) {
    for (Write write : writes) {
      if (write.result().isDone()
          && hasTable(write.table())
          && generations.get(write.table()) == write.generation()) {
        assertThat(write.result()).as("%s", write).isCompleted().isNotCompletedExceptionally();
        assertThat(cluster.getCell(write.table(), write.key(), "c"))
            .as("%s", write)
            .isEqualTo(encode(write.key()));
      }
    }
    writes.removeIf(write -> write.result().isDone());
  }
}
