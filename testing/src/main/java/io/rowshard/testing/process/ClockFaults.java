package io.rowshard.testing.process;

import static io.rowshard.testing.process.ProbeTable.ROW_COUNT;

import io.rowshard.cli.LocalNode;
import io.rowshard.client.TableOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Scenarios in which a minority of the machines has a wrong wall clock. */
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

  private static ProbeTable createTable(FaultRun run, Duration timeToLive) {
    return new ProbeTable(run, TableOptions.DEFAULT.withTimeToLive(timeToLive));
  }

  private static void moveRange(FaultRun run, int rowIndex, LocalNode server) {
    run.getAdmin()
        .moveRange(
            ProbeTable.NAME, ProbeTable.createKey(rowIndex), run.getCluster().getAddress(server));
  }
}
