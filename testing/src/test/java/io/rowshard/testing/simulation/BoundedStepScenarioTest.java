package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import com.google.common.primitives.Ints;
import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowMutations;
import io.rowshard.client.WriteResult;
import io.rowshard.simulator.Simulation;
import io.rowshard.storage.StorageConfig;
import io.rowshard.testing.history.WorkloadConfig;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads whose cost once grew quadratically. Steps take virtual time, and none may be long. */
@ExtendWith(MeteredSteps.class)
@Execution(CONCURRENT)
final class BoundedStepScenarioTest {
  private static final String OTHER_TABLE = "other";

  /** A loop that is blocked for longer delays heartbeats and the requests of other clients. */
  private static final Duration MAX_STEP = Duration.ofMillis(50);

  @ParameterizedTest(name = "seed={0} columnCount={1} incrementsPerColumn={2}")
  @CsvSource({"1, 1440, 20", "2, 10000, 1"})
  void incrementsOfOneWideRowDoNotStallItsServer(
      long seed, int columnCount, int incrementsPerColumn) {
    Scenario scenario = createScenario(seed);
    Simulation simulation = scenario.simulation;
    simulation.await(scenario.getAdmin().createTable(OTHER_TABLE, List.of()));
    Node owner = scenario.getOwner();
    for (String table : List.of(TABLE, OTHER_TABLE)) {
      simulation.await(
          scenario.getAdmin().moveRange(table, KEY, SimulatedCluster.getClientAddress(owner)));
    }

    CompletableFuture<Void> increments =
        CompletableFuture.allOf(
            IntStream.range(0, columnCount * incrementsPerColumn)
                .mapToObj(
                    index -> new Increment(TABLE, KEY).add("counter" + index % columnCount, 1))
                .map(scenario.client::write)
                .toArray(CompletableFuture<?>[]::new));
    long maxLatencyNanos = 0;
    while (!increments.isDone()) {
      long startNanos = simulation.getNowNanos();
      CompletableFuture<?> put =
          scenario.observer.write(new Put(OTHER_TABLE, KEY).add("value", KEY));
      simulation.runUntil(put::isDone);
      scenario.cluster.verifyStepsAreBounded(MAX_STEP);
      assertThat(put).isCompleted();
      maxLatencyNanos = Math.max(maxLatencyNanos, simulation.getNowNanos() - startNanos);
    }

    assertThat(increments).isCompleted();
    assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofMillis(100));
    assertThat(scenario.getCount("coordinator.evictions")).isZero();
    Row row = scenario.readRow();
    assertThat(IntStream.range(0, columnCount).mapToLong(index -> row.getLong("counter" + index)))
        .containsOnly((long) incrementsPerColumn);
  }

  @ParameterizedTest(name = "seed={0} isFlushed={1}")
  @CsvSource({"1, false", "2, true"})
  void deleteOfAColumnRangeReadsOnlyThatRange(long seed, boolean isFlushed) {
    Scenario scenario = createScenario(seed);
    Simulation simulation = scenario.simulation;
    Put put = new Put(TABLE, KEY);
    for (int index = 0; index < 100_000; index++) {
      put.add(Ints.toByteArray(index), Ints.toByteArray(simulation.getRandom().nextInt()));
    }
    scenario.save(put);
    if (isFlushed) {
      scenario.flushTable();
    }
    scenario.save(createRangeDelete(0)); // Builds or reads the row's index.

    long startNanos = simulation.getNowNanos();
    IntStream.range(1, 20)
        .mapToObj(index -> scenario.client.write(createRangeDelete(index * 5_000)))
        .toList()
        .forEach(simulation::await);

    assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(20));
    assertThat(scenario.readRow().getColumns()).hasSize(1 + 100_000 - 20 * 10);
  }

  private static Delete createRangeDelete(int startIndex) {
    return new Delete(TABLE, KEY)
        .addRange(Ints.toByteArray(startIndex), Ints.toByteArray(startIndex + 10));
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = 1)
  void rowMutationsWithManyStepsDoNotStallTheirServer(long seed) {
    Scenario scenario = createScenario(seed);
    RowMutations mutations = new RowMutations(TABLE, KEY);
    for (int index = 0; index < 20_000; index++) {
      mutations.add(new Increment(TABLE, KEY).add(Ints.toByteArray(index), 1));
    }

    scenario.save(mutations);

    // A step takes 10 ms with one sort, and 28 ms with a sorted map for each kind of state.
    assertThat(scenario.getOwner().getMachine().getLongestStep()).isLessThan(Duration.ofMillis(20));
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = 1)
  void widePutIsValidatedInTheBackground(long seed) {
    Scenario scenario = createScenario(seed);
    Put put = new Put(TABLE, KEY);
    IntStream.range(0, 200_000).forEach(index -> put.add(Ints.toByteArray(index), KEY));

    scenario.save(put);

    assertThat(scenario.getOwner().getMachine().getLongestStep()).isLessThan(Duration.ofMillis(5));
  }

  /** The former owners refuse each of thousands of waiting ranges with a redirect. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2})
  void clientWithThousandsOfStaleRoutesRecoversFromAnOutage(long seed) {
    Scenario scenario = createScenario(seed);
    Simulation simulation = scenario.simulation;
    SimulatedCluster cluster = scenario.cluster;
    List<byte[]> keys = WorkloadConfig.createSplitKeys(4_000);
    simulation.await(scenario.getAdmin().createTable(OTHER_TABLE, keys));
    scenario.save(new Put(OTHER_TABLE, KEY).add("value", KEY));
    for (Node server : cluster.getServers().subList(0, 2)) {
      server.kill();
      simulation.runFor(Duration.ofSeconds(3));
      server.start();
      cluster.waitUntilAbsent(cluster::findUnavailability, Duration.ofSeconds(30));
    }

    long startNanos = simulation.getNowNanos();
    List<CompletableFuture<WriteResult>> writes =
        keys.stream()
            .map(key -> scenario.client.write(new Put(OTHER_TABLE, key).add("value", key)))
            .toList();
    writes.forEach(write -> simulation.runUntil(write::isDone));

    cluster.verifyStepsAreBounded(MAX_STEP);
    assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(100));
    assertThat(writes).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = 1)
  void flushOfThousandsOfRangesDoesNotStallTheirServers(long seed) {
    Scenario scenario = createScenario(seed);
    Simulation simulation = scenario.simulation;
    List<byte[]> keys = WorkloadConfig.createSplitKeys(10_000);
    simulation.await(scenario.getAdmin().createTable(OTHER_TABLE, keys));
    keys.stream()
        .map(key -> scenario.client.write(new Put(OTHER_TABLE, key).add("value", key)))
        .toList()
        .forEach(simulation::await);

    simulation.await(scenario.getAdmin().flushTable(OTHER_TABLE));

    // A step that is quadratic in a server's 2,000 ranges takes 20 ms, and a linear one 4 ms.
    assertThat(scenario.getOwner().getMachine().getLongestStep()).isLessThan(Duration.ofMillis(10));
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = 1)
  void combinedFilterOfHundredsOfRunsDoesNotStallItsServer(long seed) {
    // No merge is due, and each run has several partitions.
    StorageConfig storage =
        StorageConfig.builder(16 << 10)
            .loadBytes(4 << 20)
            .minFanIn(1_000)
            .maxFanIn(1_000)
            .blockBytes(64)
            .partitionBytes(64)
            .build();
    Scenario scenario =
        new Scenario(
            seed,
            Collections.nCopies(3, ""),
            server -> server.memoryBytes(1L << 30).storage(storage));
    for (int runIndex = 0; runIndex < 300; runIndex++) {
      for (int rowIndex = 0; rowIndex < 4; rowIndex++) {
        byte[] key = Ints.toByteArray(rowIndex * 2_000 + runIndex * 2);
        scenario.save(new Put(TABLE, key).add("value", new byte[64]));
      }
      scenario.flushTable();
    }

    for (int index = 1; scenario.getCount("storage.filter.files") == 0; index += 2) {
      scenario.save(new Increment(TABLE, Ints.toByteArray(index + 2_000)).add("count", 1));
    }

    scenario.cluster.verifyStepsAreBounded(Duration.ofMillis(2));
  }

  private static Scenario createScenario(long seed) {
    Scenario scenario = new Scenario(seed, Collections.nCopies(5, ""), 1L << 30);
    assertThat(scenario.getOwner().getMachine().getLongestStep()).as("a metered step").isPositive();
    return scenario;
  }
}
