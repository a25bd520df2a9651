package io.rowshard.testing.process;

import static io.rowshard.testing.process.ProbeTable.ROW_COUNT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rowshard.cli.LocalNode;
import io.rowshard.client.TableOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Scenarios that change a table while one of its owners cannot learn of it. */
final class TableChangeFaults {
  private static final TableOptions SHORT_OPTIONS =
      new TableOptions(Duration.ofSeconds(1), Duration.ofSeconds(1));

  private TableChangeFaults() {}

  static void changeTablesOfCutOffOwner(FaultRun run) {
    changeTables(
        run,
        server ->
            run.getProxy()
                .blockLinks(
                    (sender, receiver) ->
                        (sender.equals(server.toString()) && receiver.startsWith("coordinator"))
                            || (receiver.equals(server.toString())
                                && sender.startsWith("coordinator"))),
        () -> run.getProxy().heal());
  }

  static void changeTablesOfPausedOwner(FaultRun run) {
    changeTables(
        run,
        server -> {
          run.getCluster().pause(server);
          CompletableFuture.delayedExecutor(300, MILLISECONDS)
              .execute(() -> run.getCluster().resume(server));
        },
        () -> {});
  }

  private static void changeTables(
      FaultRun run, Consumer<LocalNode> startFault, Runnable endFault) {
    List<LocalNode> servers = run.chooseOwners(2);
    try (ProbeTable table = new ProbeTable(run, SHORT_OPTIONS)) {
      startFault.accept(servers.get(0));
      run.getAdmin().alterTable(ProbeTable.NAME, TableOptions.DEFAULT);
      table.saveIncrements("first");
      run.holdFault(2_500, 2_500);
      table.checkIncrementCount(ROW_COUNT);
      table.saveIncrements("first");
      table.checkIncrementCount(ROW_COUNT);
      endFault.run();

      startFault.accept(servers.get(1));
      table.recreateTable();
      // A write that reaches a fenced owner may fail. Each saved one must be in the new table.
      long savedCount = table.incrementRows("second");
      table.checkIncrementCount(savedCount);
      endFault.run();
      table.saveIncrements("second");
      table.checkIncrementCount(ROW_COUNT);
    }
  }

  static void recreateTableOfIdleClient(FaultRun run) {
    try (ProbeTable table = new ProbeTable(run, TableOptions.DEFAULT)) {
      table.saveIncrements("first");
      for (int round = 0; round < 4; round++) {
        table.recreateTable();
        table.saveIncrements("first");
        table.checkIncrementCount(ROW_COUNT);
      }
    }
  }
}
