package io.rowshard.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.simulator.SimulatedMachine;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twelve model servers have backlogs. As on real ones, their delays do not show how long. */
class CatchUpTest {
  private static final int SERVER_COUNT = 12;
  private static final double TICK_SECONDS = 0.25;
  private static final double OUTAGE_SECONDS = 10;

  private final ControlPlane cluster = new ControlPlane(SERVER_COUNT, 100 * SERVER_COUNT);
  private final double[] backlogSeconds = new double[SERVER_COUNT];

  @Test
  void serverThatStaysBehindLosesItsRangesAndRegainsThem() {
    restartServers(SERVER_COUNT);

    catchUp(9, index -> index == 0 ? 1 : 2.5);
    assertThat(cluster.countOpenRanges().get(0)).isLessThan(50);
    assertThat(cluster.servers.subList(1, SERVER_COUNT))
        .allMatch(server -> server.getRanges().size() >= 100);

    catchUp(40, index -> 2.5);
    assertThat(cluster.countOpenRanges().get(0)).isGreaterThan(85);
  }

  @Test
  void serverThatStaysBehindIsEvictedIfItsMovesAreSlow() {
    restartServers(SERVER_COUNT);
    cluster.servers.get(0).releasesRanges = false;

    catchUp(12, index -> index == 0 ? 1 : 2.5);

    assertThat(cluster.getCount("evictions")).isOne();
    assertThat(cluster.countOpenRanges().get(0)).isZero();
  }

  @Test
  void serversThatCatchUpAtSimilarRatesKeepTheirRanges() {
    restartServers(SERVER_COUNT);

    catchUp(30, index -> 2 + 0.1 * index);

    assertThat(cluster.getCount("evictions") + cluster.getCount("moves")).isZero();
  }

  /** The first servers report a backlog while the others still recover, or have not started. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstServersToCatchUpKeepTheirRanges(boolean haveOthersStarted) {
    restartServers(haveOthersStarted ? SERVER_COUNT : 4);
    cluster.servers.subList(2, SERVER_COUNT).forEach(server -> server.opensRanges = false);
    IntStream.range(2, SERVER_COUNT).forEach(index -> backlogSeconds[index] = 0);

    catchUp(5, index -> index < 2 ? 1 : 2);

    assertThat(cluster.getCount("evictions") + cluster.getCount("moves")).isZero();
  }

  @Test
  void backlogOfABulkLoadMovesNoRange() {
    cluster.runForSeconds(10);
    backlogSeconds[0] = 5;

    catchUp(30, index -> 1);

    assertThat(cluster.getCount("evictions") + cluster.getCount("moves")).isZero();
  }

  /** Cuts the power of all servers, and starts the first {@code startCount} again. */
  private void restartServers(int startCount) {
    cluster.runForSeconds(10);
    cluster.serverMachines.forEach(SimulatedMachine::cutPower);
    cluster.runForSeconds(OUTAGE_SECONDS);
    for (int index = 0; index < SERVER_COUNT; index++) {
      backlogSeconds[index] = OUTAGE_SECONDS;
      if (index < startCount) {
        cluster.startServer(index);
      }
    }
  }

  /** {@code rates} maps a server's index to its rate, as a multiple of its arrivals. */
  private void catchUp(double seconds, IntToDoubleFunction rates) {
    for (double elapsed = 0; elapsed < seconds; elapsed += TICK_SECONDS) {
      for (int index = 0; index < SERVER_COUNT; index++) {
        ModelServer server = cluster.servers.get(index);
        double rate = rates.applyAsDouble(index);
        backlogSeconds[index] =
            server.getLogId() != 0 && server.getRanges().isEmpty() && elapsed > 1
                ? 0
                : Math.max(0, backlogSeconds[index] + (1 - rate) * TICK_SECONDS);
        boolean isBehind = backlogSeconds[index] > 0;
        server
            .health
            .setBacklogMillis((int) (1000 * backlogSeconds[index]))
            .setMaxWriteLatencyMillis(isBehind ? 80 : 50)
            .setRowsPerSecond((float) (isBehind ? 6000 * rate : 6000));
      }
      cluster.runForSeconds(TICK_SECONDS);
    }
  }
}
