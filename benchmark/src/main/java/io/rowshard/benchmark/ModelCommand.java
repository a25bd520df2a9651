package io.rowshard.benchmark;

import static io.rowshard.benchmark.OptionRanges.requireRange;
import static java.util.Objects.requireNonNull;

import io.rowshard.benchmark.model.RetentionModel;
import io.rowshard.benchmark.workload.Tables;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "model",
    sortOptions = false,
    showDefaultValues = true,
    description = "Predicts the equilibrium shape at any time to live, without a cluster.")
final class ModelCommand implements Runnable {
  private static final int MAX_TIME_TO_LIVE_SECONDS = 365 * 86_400;

  /** Bounds the command's duration to a few minutes. */
  private static final long MAX_FLUSH_COUNT = 5_000_000;

  @Spec private @Nullable CommandSpec spec;

  @Option(names = "--time-to-live", paramLabel = "SECONDS", description = "Expiry of puts.")
  private int timeToLiveSeconds = 30 * 86_400;

  @Option(names = "--ranges-per-server", paramLabel = "N", description = "Over all three tables.")
  private int rangesPerServer = 200;

  @Option(names = "--max-log-kib", paramLabel = "N", description = "The servers' max-log-size.")
  private int maxLogKib = 256 << 10;

  @Option(names = "--memory-mib", paramLabel = "N", description = "The servers' memory.")
  private int memoryMib = 1_536;

  @Option(names = "--unordered-keys", description = "Puts the fleet shape's keys.")
  private boolean hasUnorderedKeys;

  @Option(
      names = "--old-read-percent",
      paramLabel = "PERCENT",
      description = "Reads of rows of any age; the others are recent.")
  private double oldReadPercent = 50;

  @Option(
      names = "--run-budget",
      paramLabel = "N",
      description = "The runs per range for which the coordinators have memory.")
  private int runBudget = 128;

  @Option(
      names = "--cold-redundancy",
      paramLabel = "FACTOR",
      description = "Bytes on all disks for each byte of a cold run; 3 without erasure coding.")
  private double coldRedundancy = 1.5;

  @Option(
      names = "--new-cluster-rate",
      paramLabel = "ROWS",
      description =
          "Rows per CPU second of the fleet shape on these machines, at default settings.")
  private double newClusterRate = 16_000;

  @Override
  public void run() {
    RetentionModel.Prediction prediction = createModel().predictUsage();
    RetentionModel.Micros micros = prediction.micros();
    requireNonNull(spec)
        .commandLine()
        .getOut()
        .format(
            Locale.ROOT,
            """
            rewrites per row           %.2f
            files per range            %.1f
            stored bytes per live row  %,.0f over all machines, without logs
            CPU us per row             %.1f base, %.1f files, %.1f merges, %.1f reads, %.1f scrubbing
            rows per CPU second        %,.0f
            """,
            prediction.rewritesPerRow(),
            prediction.filesPerRange(),
            prediction.storedBytesPerLiveRow(),
            micros.base(),
            micros.files(),
            micros.merges(),
            micros.reads(),
            micros.scrubbing(),
            micros.computeRowsPerCpuSecond())
        .flush();
  }

  RetentionModel createModel() {
    Shape shape = Shape.EQUILIBRIUM;
    double rowsPerSecond = shape.getRowsPerSecond(1);
    requireRange("--time-to-live", timeToLiveSeconds, 1, MAX_TIME_TO_LIVE_SECONDS);
    long minLogKib = Math.max(64, (long) (3 * rowsPerSecond * timeToLiveSeconds / MAX_FLUSH_COUNT));
    long memoryBytes = (long) requireRange("--memory-mib", memoryMib, 256, 1 << 20) << 20;
    long maxLogBytes = (long) requireRange("--max-log-kib", maxLogKib, minLogKib, 1 << 30) << 10;
    return new RetentionModel(
        new Tables(
            "model",
            1,
            requireRange("--ranges-per-server", rangesPerServer, 1, 10_000),
            timeToLiveSeconds),
        rowsPerSecond,
        (shape.incrementPercent + shape.appendPercent) / 100,
        WorkloadOptions.FLEET_GETS_PER_WRITE + WorkloadOptions.FLEET_SCANS_PER_WRITE,
        requireRange("--old-read-percent", oldReadPercent, 0, 100) / 100,
        !hasUnorderedKeys,
        Math.min(maxLogBytes, memoryBytes / 6),
        memoryBytes / 10,
        requireRange("--run-budget", runBudget, 1, Integer.MAX_VALUE),
        requireRange("--cold-redundancy", coldRedundancy, 1, 3),
        requireRange("--new-cluster-rate", newClusterRate, 1, 1_000_000));
  }
}
