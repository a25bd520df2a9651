package io.rowshard.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.protocol.proto.ServerStatus;
import io.rowshard.simulator.SimulatedMachine;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Twelve model servers have backlogs. As on real ones, their delays do not show how long. */
class CatchUpTest {
  private static final int SERVER_COUNT = 12;
  private static final double TICK_SECONDS = 0.25;
  private static final double OUTAGE_SECONDS = 10;

  private final ControlPlane cluster = new ControlPlane(SERVER_COUNT, 100 * SERVER_COUNT);
  private final double[] backlogSeconds = new double[SERVER_COUNT];
  private int firstServerDelayMillis;

  @Test
  @ExpectedToFail(
      value = "No decision takes ranges from a server for its backlog",
      withExceptions = MultipleFailuresError.class)
  void serverThatStaysBehindLosesRanges() {
    restartServers();

    catchUp(20, index -> index == 0 ? 1 : 2.5);

    assertThat(cluster.getStatus().getUnavailableRangeCount()).isZero();
    assertSoftly(softly -> softly.assertThat(cluster.countOpenRanges().get(0)).isLessThan(70));
  }

  /** Its backlog would go to cold servers, together with a recovery. */
  @Test
  void serverThatCatchesUpLastIsNotEvicted() {
    restartServers();
    cluster.servers.get(0).releasesRanges = false;

    catchUp(8, index -> index == 0 ? 0.5 : 2.5);
    catchUp(10, index -> 4);

    assertThat(cluster.getCount("evictions")).isZero();
  }

  /** Its delay is high, and its releases wait behind its backlog. */
  @Test
  void slowServerThatReleasesNothingIsNotEvictedWhileItCatchesUp() {
    restartServers();
    cluster.servers.get(0).releasesRanges = false;
    catchUp(12, index -> index == 0 ? 0.5 : 2.5);

    firstServerDelayMillis = 200;
    catchUp(6, index -> 1);
    assertThat(cluster.getStatus().getServersList()).filteredOn(ServerStatus::getSlow).hasSize(1);
    firstServerDelayMillis = 0;
    catchUp(10, index -> 1);

    assertThat(cluster.getCount("evictions")).isZero();
  }

  @Test
  void serversThatCatchUpAtSimilarRatesKeepTheirRanges() {
    restartServers();

    catchUp(30, index -> 2 + 0.1 * index);

    assertThat(cluster.getCount("evictions") + cluster.getCount("moves")).isZero();
  }

  private void restartServers() {
    cluster.runForSeconds(10);
    cluster.serverMachines.forEach(SimulatedMachine::cutPower);
    cluster.runForSeconds(OUTAGE_SECONDS);
    Arrays.fill(backlogSeconds, OUTAGE_SECONDS);
    IntStream.range(0, SERVER_COUNT).forEach(cluster::startServer);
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
            .setMaxWriteLatencyMillis(
                Math.max(isBehind ? 80 : 50, index == 0 ? firstServerDelayMillis : 0))
            .setRowsPerSecond((float) (isBehind ? 6000 * rate : 6000));
      }
      cluster.runForSeconds(TICK_SECONDS);
    }
  }
}
