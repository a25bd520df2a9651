package io.rowshard.testing.process;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "snapshots",
    description =
        "Loads two new tables of a running cluster, and takes snapshots of all tables. Checks the cut"
            + " of each, prints the longest write latency before and during it, and deletes it.")
final class SnapshotsCommand implements Runnable {
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--count", description = "Snapshots to take.")
  private int snapshotCount = 3;

  @Option(names = "--interval", description = "Seconds of load before each snapshot.")
  private int intervalSeconds = 10;

  @Override
  public void run() {
    CheckCommand.checkPositive("--count", snapshotCount);
    CheckCommand.checkPositive("--interval", intervalSeconds);
    try (SnapshotLoad load = new SnapshotLoad(connection.configureClient())) {
      for (int index = 0; index < snapshotCount; index++) {
        checkSnapshot(load);
      }
    }
  }

  private void checkSnapshot(SnapshotLoad load) {
    load.takeMaxLatency();
    Waits.sleep(Duration.ofSeconds(intervalSeconds));
    Duration latencyBefore = load.takeMaxLatency();
    Stopwatch creation = Stopwatch.createStarted();
    SnapshotLoad.Snapshot snapshot = load.createSnapshot();
    Duration creationTime = creation.elapsed();
    Duration latencyDuring = load.takeMaxLatency();
    int writeCount = load.verifyAndDelete(snapshot);
    System.out.printf(
        "PASS snapshot=%s write_count=%d creation_ms=%d max_latency_before_ms=%d max_latency_during_ms=%d%n",
        snapshot.name(),
        writeCount,
        creationTime.toMillis(),
        latencyBefore.toMillis(),
        latencyDuring.toMillis());
  }
}
