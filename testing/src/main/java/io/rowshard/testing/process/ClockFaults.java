package io.rowshard.testing.process;

import static com.google.common.base.Preconditions.checkState;
import static io.rowshard.testing.process.ProbeTable.ROW_COUNT;

import io.rowshard.cli.LocalNode;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.FlushException;
import io.rowshard.client.Increment;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Scenarios in which a minority of the machines has a wrong wall clock, or a deadline passes. */
final class ClockFaults {
  private static final Duration SHORT_TIME_TO_LIVE = Duration.ofSeconds(10);

  private ClockFaults() {}

  /** The coordinators and one server are 40 days ahead, and reach no other server for 15 s. */
  static void partitionWithClocksAhead(FaultRun run) {
    LocalNode server = run.chooseOwner();
    List<LocalNode> nodes = new ArrayList<>(run.getCluster().getCoordinators());
    nodes.add(server);
    List<String> names = nodes.stream().map(LocalNode::toString).toList();
    try (ProbeTable table = createTable(run, Duration.ofDays(30))) {
      table.saveIncrements("first");
      FakeClock clock = new FakeClock(run, nodes, Duration.ofDays(40));
      moveRange(run, 0, server);
      run.getProxy()
          .blockLinks((sender, receiver) -> names.contains(sender) != names.contains(receiver));
      run.holdFault(15_000, 15_000);
      run.getProxy().heal();
      run.waitUntilAvailable();
      table.checkIncrementCount(ROW_COUNT);

      clock.setOffset(Duration.ZERO);
      table.saveIncrements("first");
      table.checkIncrementCount(ROW_COUNT);
    }
  }

  /** An owner is a year ahead during some reads and writes. Later rows still expire. */
  static void advanceClockBriefly(FaultRun run) {
    LocalNode server = run.chooseOwner();
    FakeClock clock = new FakeClock(run, List.of(server), Duration.ZERO);
    try (ProbeTable table = createTable(run, SHORT_TIME_TO_LIVE)) {
      moveRange(run, 0, server);
      clock.setOffset(Duration.ofDays(365));
      table.saveIncrements("first");
      table.checkIncrementCount(ROW_COUNT);
      clock.setOffset(Duration.ZERO);

      table.saveIncrements("second");
      Waits.waitUntil("every row has expired", () -> table.countIncrements() == 0);
    }
  }

  /** A server that is 3 hours behind saves writes, and revives no row that moves to it. */
  static void setClockBehind(FaultRun run) {
    LocalNode server = run.chooseOwner();
    FakeClock clock = new FakeClock(run, List.of(server), Duration.ofHours(-3));
    try (ProbeTable table = createTable(run, SHORT_TIME_TO_LIVE)) {
      moveRange(run, 0, server);
      table.saveIncrements("first");
      table.checkIncrementCount(ROW_COUNT);
      Waits.waitUntil("every row has expired", () -> table.countIncrements() == 0);
      for (int index = 0; index < ROW_COUNT; index += 10) {
        moveRange(run, index, server);
      }
      table.checkIncrementCount(0);
    }
    clock.setOffset(Duration.ZERO);
  }

  /** A client's increment ends as unknown. It arrives 12 s later, after that client has closed. */
  static void deliverWriteAfterDeadline(FaultRun run) {
    ClientConfig config =
        ClientConfig.builder()
            .bootstrapServers(run.getCluster().getBootstrapServers())
            .deliveryTimeout(Duration.ofSeconds(3))
            .build();
    Increment increment = new Increment(ProbeTable.NAME, ProbeTable.createKey(0)).add("count", 1);
    try (ProbeTable table = new ProbeTable(run, TableOptions.DEFAULT)) {
      try (RowshardClient client = RowshardClient.connect(config)) {
        client.write(increment).join();
        run.getProxy().blockLinks((sender, receiver) -> sender.equals(TestCluster.CLIENT));
        Throwable failure = client.write(increment).handle((result, thrown) -> thrown).join();
        checkState(
            failure instanceof WriteException write && write.getStatus() == WriteStatus.UNKNOWN,
            "the held write failed with %s, expected UNKNOWN",
            failure);
      } catch (FlushException e) {
        // It repeats the failure that was checked above.
      }
      run.holdFault(12_000, 12_000);
      run.getProxy().heal();
      run.waitForWrites();
      table.checkIncrementCount(1);
    }
  }

  private static ProbeTable createTable(FaultRun run, Duration timeToLive) {
    return new ProbeTable(run, TableOptions.DEFAULT.withTimeToLive(timeToLive));
  }

  private static void moveRange(FaultRun run, int rowIndex, LocalNode server) {
    run.getAdmin()
        .moveRange(
            ProbeTable.NAME, ProbeTable.createKey(rowIndex), run.getCluster().getAddress(server));
  }
}
