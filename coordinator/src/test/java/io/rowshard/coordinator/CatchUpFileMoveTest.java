package io.rowshard.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.simulator.SimulatedMachine;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Twelve model servers have files, and a thirteenth has an empty disk. */
class CatchUpFileMoveTest {
  private static final long DISK_BYTES = 1L << 38;

  private final ControlPlane cluster = new ControlPlane(12, 240);

  CatchUpFileMoveTest() {
    for (ModelServer server : cluster.servers) {
      new MatureRuns(server, cluster.getStatus(), cluster.simulation.getRandom()).fillRanges(1);
    }
    cluster.runForSeconds(2);
    cluster.addServer();
    cluster.runForSeconds(40);
  }

  @Test
  void filesMoveWhileABulkLoadKeepsEveryServerBehind() {
    reportDisksAndBacklogs();

    cluster.runForSeconds(10);

    assertThat(countMoveRequests()).isPositive();
  }

  @Test
  void backlogOfARestartDefersFileMovesOnlyForALimitedTime() {
    cluster.serverMachines.forEach(SimulatedMachine::cutPower);
    cluster.runForSeconds(5);
    IntStream.range(0, cluster.servers.size()).forEach(cluster::startServer);
    reportDisksAndBacklogs();

    cluster.runForSeconds(25);
    assertThat(countMoveRequests()).isZero();

    cluster.runForSeconds(25);
    assertThat(countMoveRequests()).isPositive();
  }

  private void reportDisksAndBacklogs() {
    for (ModelServer server : cluster.servers) {
      long usedBytes = server == cluster.servers.get(12) ? 0 : DISK_BYTES / 5;
      server
          .health
          .setDiskTotalBytes(DISK_BYTES)
          .setDiskFreeBytes(DISK_BYTES - usedBytes)
          .setBacklogMillis(5_000);
    }
  }

  /** A model server refuses every move of a file. */
  private int countMoveRequests() {
    return cluster.getCount("files.unmoved");
  }
}
