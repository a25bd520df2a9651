package io.rowshard.benchmark;

import static io.rowshard.benchmark.OptionRanges.requireRange;

import io.rowshard.benchmark.backend.Backend;
import io.rowshard.benchmark.workload.Tables;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that determine the tables. */
final class TableOptions {
  @Option(
      names = "--servers",
      paramLabel = "N",
      description = "Server count that the load is sized for. Default: the cluster's.")
  private @Nullable Integer serverCount;

  @Option(
      names = "--ranges-per-server",
      paramLabel = "N",
      description = "Over all three tables, when they are created. Default: ${DEFAULT-VALUE}.")
  private int rangesPerServer = 200;

  @Option(
      names = "--time-to-live",
      paramLabel = "SECONDS",
      description = "Expiry of puts; implies --verify sampled. Default: none.")
  private int timeToLiveSeconds;

  Tables toTables(String prefix, Backend backend) {
    return new Tables(
        prefix,
        requireRange(
            "--servers", serverCount != null ? serverCount : backend.getServerCount(), 1, 10_000),
        requireRange("--ranges-per-server", rangesPerServer, 1, 10_000),
        requireRange("--time-to-live", timeToLiveSeconds, 0, Integer.MAX_VALUE));
  }
}
