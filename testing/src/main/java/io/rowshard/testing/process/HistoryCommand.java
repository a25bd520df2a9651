package io.rowshard.testing.process;

import io.rowshard.client.RowshardClient;
import io.rowshard.testing.history.CheckReport;
import io.rowshard.testing.history.WorkloadConfig;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "history",
    description = {
      "Loads three new tables of a running cluster while you inject faults, then reads every row and"
          + " checks the history. The history is in memory, so run this on a machine that stays up.",
      "Exits with 0 if every promise held, 4 if one was broken, and 5 if the cluster was still"
          + " unavailable 3 minutes after the load ended."
    })
final class HistoryCommand implements Callable<Integer> {
  private static final int EXIT_VIOLATION = 4;
  private static final int EXIT_INCOMPLETE = 5;

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--duration", description = "Seconds of load.")
  private int durationSeconds = 60;

  @Option(names = "--seed", description = "Chooses the requests.")
  private long seed = 1;

  @Option(
      names = "--rate",
      description = "Requests per second. The history takes about 600 bytes of heap for each.")
  private int requestsPerSecond = 3_000;

  @Option(names = "--clients", description = "Lasting clients; one more restarts every 3 seconds.")
  private int clientCount = 8;

  @Option(names = "--ranges", description = "Ranges per table.")
  private int rangeCount = 30;

  @Option(
      names = "--streams",
      description = "Also enables, consumes and checks the tables' change streams.")
  private boolean checksStreams;

  @Override
  public Integer call() {
    CheckCommand.checkPositive("--rate", requestsPerSecond);
    CheckCommand.checkPositive("--clients", clientCount);
    CheckCommand.checkPositive("--ranges", rangeCount);
    String prefix = "history-" + System.currentTimeMillis();
    WorkloadConfig config = new WorkloadConfig(List.of(prefix + "-a", prefix + "-b"), 2_048, 1_024);
    String mixedTable = prefix + "-mixed";
    List<String> tables = Stream.concat(config.tables().stream(), Stream.of(mixedTable)).toList();
    try (RowshardClient client = RowshardClient.connect(connection.configureClient().build())) {
      tables.forEach(
          table -> client.admin().createTable(table, WorkloadConfig.createSplitKeys(rangeCount)));
    }
    System.out.printf("Loading tables=%s%n", tables);
    try (RecordedLoad load =
        new RecordedLoad(
            connection::configureClient,
            RecordedLoad.MIXED_TIMEOUTS,
            config,
            mixedTable,
            checksStreams ? tables : List.of(),
            seed,
            clientCount,
            requestsPerSecond)) {
      printProgress(load);
      return checkHistory(load);
    }
  }

  private void printProgress(RecordedLoad load) {
    long previousCount = 0;
    for (int second = 1; second <= durationSeconds; second++) {
      Waits.sleep(Duration.ofSeconds(1));
      long savedCount = load.getSavedWriteCount();
      System.out.printf("second=%d saved_write_count=%d%n", second, savedCount - previousCount);
      previousCount = savedCount;
    }
  }

  private static int checkHistory(RecordedLoad load) {
    try {
      CheckReport report = load.finishAndCheck();
      System.out.println((report.isValid() ? "PASS " : "FAIL ") + report);
      return report.isValid() ? 0 : EXIT_VIOLATION;
    } catch (AssertionError unavailable) {
      CheckReport report = load.checkPartialHistory();
      System.out.printf("INCOMPLETE %s%n%s%n", unavailable.getMessage(), report);
      return report.isValid() ? EXIT_INCOMPLETE : EXIT_VIOLATION;
    }
  }
}
