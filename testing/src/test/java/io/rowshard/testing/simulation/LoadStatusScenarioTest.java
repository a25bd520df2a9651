package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.rowshard.client.Put;
import io.rowshard.client.RangeDescription;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.node.http.LoadSummary;
import io.rowshard.node.http.StatusReport;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The load that {@code status} and the metrics attribute to tables, rows and clients. */
@ForEachSeed
class LoadStatusScenarioTest {
  private final Scenario scenario;
  private final Simulation simulation;

  LoadStatusScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
    simulation.await(scenario.getAdmin().createTable("fleet", List.of(toBytes("3"), toBytes("6"))));
  }

  @Test
  void starvedServerIsNamedAsTheSlowest() {
    Node owner = scenario.getOwner();
    owner.getMachine().setCpuSteal(0.3, Duration.ofMillis(5), Duration.ofMillis(60));
    for (int i = 0; i < 1_100; i++) {
      var unusedWrite = scenario.client.write(createFleetPut(i % 10 + "-" + i));
      var unusedPut = scenario.client.write(createPut("value"));
      var unusedRead = scenario.client.get(Scenario.TABLE, Scenario.KEY);
      simulation.runFor(Duration.ofMillis(10));
    }

    List<StatusReport.Server> slowest =
        StatusReport.create(simulation.await(scenario.getAdmin().getClusterStatus()))
            .listSlowestServers();

    assertThat(slowest).hasSizeGreaterThan(1);
    assertThat(slowest.get(0).address()).isEqualTo(SimulatedCluster.getClientAddress(owner));
    assertThat(slowest.get(0).delays().writeP99Millis()).isBetween(25.0, 150.0);
    assertThat(slowest.get(0).delays().readP99Millis()).isBetween(25.0, 150.0);
    assertThat(slowest.get(0).delays().cpuPressurePercent()).isBetween(20, 40);
    assertThat(slowest.get(1).delays().cpuPressurePercent()).isZero();
  }

  @Test
  void loadIsSummedOverServersAndEndsWithTheWrites() {
    ClientCore worker = scenario.addClient("worker", Scenario.DELIVERY_TIMEOUT);
    for (int i = 0; i < 2_400; i++) {
      var unused = worker.write(createFleetPut(i % 4 == 0 ? "hot" : i % 10 + "-" + i));
      if (i % 10 == 0) {
        var unusedWrite = scenario.client.write(createPut("value"));
        var unusedRead = scenario.client.get(Scenario.TABLE, Scenario.KEY);
      }
      simulation.runFor(Duration.ofMillis(5));
    }

    LoadSummary load = getLoad();
    assertThat(load.tables())
        .extracting(LoadSummary.Table::name)
        .containsExactly("fleet", Scenario.TABLE);
    LoadSummary.Table fleet = load.tables().get(0);
    assertThat(fleet.rangeCount()).isEqualTo(3);
    assertThat(fleet.rowsPerSecond()).isCloseTo(200, withinPercentage(5));
    assertThat(fleet.readsPerSecond()).isZero();
    assertThat(fleet.meanWriteLatencyMillis())
        .isStrictlyBetween(0.0, fleet.maxWriteLatencyMillis());
    assertThat(load.tables().get(1).rowsPerSecond()).isCloseTo(20, withinPercentage(5));
    assertThat(load.tables().get(1).readsPerSecond()).isCloseTo(20, withinPercentage(5));
    assertThat(load.busiestRows()).extracting(LoadSummary.Row::key).startsWith("hot", "row");
    assertThat(load.busiestClients())
        .extracting(LoadSummary.Client::host)
        .containsExactly("worker", "client");
    assertThat(load.busiestClients().get(0).rowsPerSecond()).isCloseTo(200, withinPercentage(10));

    // The counters of the former owners must remain.
    String owner = SimulatedCluster.getClientAddress(scenario.getOwner());
    for (String key : List.of("0", "3", "6")) {
      simulation.await(scenario.getAdmin().moveRange("fleet", toBytes(key), owner));
    }
    awaitLoadReports();
    assertThat(sumMetric("write.rows.fleet")).isEqualTo(2_400);
    assertThat(sumMetric("reads.table")).isEqualTo(240);
    assertThat(getLoad().tables()).allMatch(table -> table.rowsPerSecond() == 0);
    assertThat(getLoad().busiestRows()).isEmpty();
    assertThat(getLoad().busiestClients()).isEmpty();
  }

  @Test
  void sizesAgreeAfterASplitAndAFailoverAndEndWithTheTable() {
    for (int i = 0; i < 100; i++) {
      scenario.save(createFleetPut(Integer.toString(i)));
    }
    simulation.await(scenario.getAdmin().flushTable("fleet"));
    simulation.await(scenario.getAdmin().createSnapshot("hidden", List.of("fleet")));
    assertSizesAgree();
    simulation.await(scenario.getAdmin().splitRange("fleet", toBytes("8")));
    assertSizesAgree();
    simulation.await(
        scenario
            .getAdmin()
            .moveRange(
                "fleet", toBytes("8"), SimulatedCluster.getClientAddress(scenario.getOwner())));
    scenario.getOwner().getMachine().cutPower();
    assertSizesAgree();

    simulation.await(scenario.getAdmin().dropTable("fleet"));
    awaitLoadReports();
    assertThat(listMetricValues("stored.bytes.fleet")).isEmpty();
    assertThat(getLoad().tables())
        .extracting(LoadSummary.Table::name)
        .containsExactly(Scenario.TABLE);
  }

  private void assertSizesAgree() {
    awaitLoadReports();
    List<RangeDescription> ranges = simulation.await(scenario.getAdmin().describeRanges("fleet"));
    assertThat(getLoad().tables().get(0).storedBytes())
        .isPositive()
        .isEqualTo(ranges.stream().mapToLong(RangeDescription::storedBytes).sum())
        .isEqualTo(sumMetric("stored.bytes.fleet"));
  }

  private static Put createFleetPut(String key) {
    return new Put("fleet", toBytes(key)).add("value", toBytes(key));
  }

  private void awaitLoadReports() {
    simulation.runFor(Duration.ofSeconds(15));
  }

  private LoadSummary getLoad() {
    return StatusReport.create(simulation.await(scenario.getAdmin().getClusterStatus())).load();
  }

  private long sumMetric(String name) {
    return listMetricValues(name).stream().mapToLong(Double::longValue).sum();
  }

  private List<Double> listMetricValues(String name) {
    return simulation.await(scenario.getAdmin().getNodeMetrics()).stream()
        .map(node -> node.values().get("rowshard.table." + name))
        .filter(Objects::nonNull)
        .toList();
  }
}
