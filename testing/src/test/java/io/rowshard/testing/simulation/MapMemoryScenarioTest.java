package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Permission;
import io.rowshard.client.Put;
import io.rowshard.client.Quota;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every server holds for all tables and ranges is refused before it exceeds one's memory. */
final class MapMemoryScenarioTest {
  private static final long RANGE_MEMORY_BYTES = 256 << 10;

  /** Ranges may borrow three quarters of the session pool, which is a fifth of this. */
  private static final long MEMORY_BYTES = 512 << 10;

  private static final long ADMITTED_BYTES = RANGE_MEMORY_BYTES + MEMORY_BYTES * 3 / 20;

  /** Half of the heap, of which the ranges' memory is an eighth. */
  private static final long MAX_BYTES = 4 * RANGE_MEMORY_BYTES;

  private Scenario scenario;
  private OpenBugSteps steps;

  private void startCluster(int serverCount) {
    scenario =
        new Scenario(
            1,
            Collections.nCopies(serverCount, ""),
            server -> server.memoryBytes(MEMORY_BYTES).rangeMemoryBytes(RANGE_MEMORY_BYTES));
    steps = new OpenBugSteps(scenario);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 16})
  void keysOfAllRangesFitOneServerWithThoseOfReplacedRoutes(int serverCount) {
    startCluster(serverCount);
    List<byte[]> keys = OpenBugSteps.createKeys(3, 4096);

    int tableCount = countAdmitted(index -> scenario.getAdmin().createTable("t" + index, keys));

    assertThat(4096L * tableCount * keys.size() * 3 / 2)
        .isBetween(ADMITTED_BYTES / 4, ADMITTED_BYTES);
    scenario.cluster.getServers().get(0).kill();
    scenario.simulation.await(scenario.getAdmin().dropTable("t0"));
    steps.saveRandomRows("t1", keys, 1);
  }

  @Test
  void entriesOfAllTablesFitOneServer() {
    startCluster(16);

    int tableCount =
        countAdmitted(index -> scenario.getAdmin().createTable("t" + index, List.of()));

    assertThat(tableCount * 1024L).isBetween(ADMITTED_BYTES / 2, ADMITTED_BYTES);
    // A full cluster still takes grants and quotas, up to a limit of their own.
    scenario.simulation.await(scenario.getAdmin().grant("t0", "reader", Set.of(Permission.READ)));
    int quotaCount =
        countAdmitted(index -> scenario.getAdmin().setQuota("t" + index, Quota.ofRowsPerSecond(9)));
    assertThat(quotaCount * 8192L).isBetween(MAX_BYTES / 2, MAX_BYTES);
    scenario.simulation.await(scenario.getAdmin().revoke("t0", "reader", Set.of(Permission.READ)));
  }

  @Test
  void grantsFitOneServer() {
    startCluster(4);
    for (int index = 0; index < 16; index++) {
      scenario.simulation.await(scenario.getAdmin().createTable("t" + index, List.of()));
    }
    String prefix = "n".repeat(8000);

    int grantCount =
        countAdmitted(
            index ->
                scenario
                    .getAdmin()
                    .grant("t" + index % 16, prefix + index, Set.of(Permission.READ)));

    assertThat(2L * grantCount * prefix.length()).isBetween(MAX_BYTES / 2, MAX_BYTES);
  }

  @Test
  void serverExportsOnlyTheTablesThatFitAndPrefersActiveOnes() {
    startCluster(3);
    List<String> tables = IntStream.range(0, 24).mapToObj(index -> "t" + index).toList();
    for (String table : tables) {
      scenario.simulation.await(scenario.getAdmin().createTable(table, List.of()));
    }

    for (String table : List.of("t23", "t11", "t23")) {
      scenario.save(new Put(table, Scenario.KEY).add("v", Scenario.KEY));
      scenario.simulation.runFor(Duration.ofSeconds(5));

      List<List<String>> exports = listExportedTables();
      assertThat(exports).allSatisfy(names -> assertThat(names).hasSizeLessThanOrEqualTo(2));
      assertThat(exports).anySatisfy(names -> assertThat(names).contains(table));
    }
  }

  private List<List<String>> listExportedTables() {
    String prefix = "rowshard.table.ranges.";
    return scenario.simulation.await(scenario.getAdmin().getNodeMetrics()).stream()
        .map(
            node ->
                node.values().keySet().stream()
                    .filter(name -> name.startsWith(prefix))
                    .map(name -> name.substring(prefix.length()))
                    .toList())
        .toList();
  }

  /** Runs commands until one is refused for the servers' memory, and returns how many succeeded. */
  private int countAdmitted(IntFunction<CompletableFuture<?>> commandFactory) {
    for (int index = 0; index < 1000; index++) {
      Optional<String> error = steps.awaitError(commandFactory.apply(index));
      if (error.isPresent()) {
        assertThat(error.get()).contains("server memory");
        return index;
      }
    }
    throw new AssertionError("none of 1000 commands was refused");
  }
}
