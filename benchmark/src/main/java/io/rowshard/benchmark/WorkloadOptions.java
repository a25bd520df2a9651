package io.rowshard.benchmark;

import static com.google.common.base.Preconditions.checkArgument;
import static io.rowshard.benchmark.OptionRanges.requireRange;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import io.rowshard.benchmark.backend.ClientSettings;
import io.rowshard.benchmark.workload.Phases;
import io.rowshard.benchmark.workload.RowContents;
import io.rowshard.benchmark.workload.Tables;
import io.rowshard.benchmark.workload.Watch;
import io.rowshard.benchmark.workload.Workload;
import io.rowshard.client.OverflowPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that determine the load. A null field takes its value from the shape. */
final class WorkloadOptions {
  static final double FLEET_GETS_PER_WRITE = 0.01;
  static final double FLEET_SCANS_PER_WRITE = 0.0005;

  private static final Pattern WATCH = Pattern.compile("([^@]+)(?:@(\\d{1,9})-(\\d{1,9}))?");
  private static final Splitter COMMA = Splitter.on(',');
  private static final int SHARED_ROWS_PER_SERVER = 1_000;
  private static final int COLD_COUNTERS_PER_SERVER = 100_000;
  private static final int MAX_SECONDS = 86_400;

  @Option(
      names = "--shape",
      paramLabel = "NAME",
      description = "One of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  private Shape shape = Shape.FLEET;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Selects keys, sizes and arrival times. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "Independent clients in the whole run.")
  private @Nullable Integer clientCount;

  @Option(
      names = "--rate",
      paramLabel = "ROWS_PER_SECOND",
      description = "Of the whole run; 0 writes as fast as possible.")
  private @Nullable Double rowsPerSecond;

  @Option(
      names = "--linger",
      paramLabel = "MILLISECONDS",
      description = "Longest wait of a row in a client's buffer.")
  private @Nullable Integer lingerMillis;

  @Option(
      names = "--buffer-bytes",
      paramLabel = "N",
      description = "Buffer of each client. Default: ${DEFAULT-VALUE}.")
  private long bufferBytes = 32 << 20;

  @Option(
      names = "--small-buffer-clients",
      paramLabel = "N",
      description =
          "Additional clients in the whole run, reported separately. Each writes 500 puts/s, half of them to the server of the current --watch. Default: ${DEFAULT-VALUE}.")
  private int smallBufferClientCount;

  @Option(
      names = "--small-buffer-bytes",
      paramLabel = "N",
      description = "Buffer of each of those clients. Default: ${DEFAULT-VALUE}.")
  private long smallBufferBytes = 256 << 10;

  @Option(
      names = "--delivery-timeout",
      paramLabel = "SECONDS",
      description = "From a write to its outcome. Default: ${DEFAULT-VALUE}.")
  private int deliveryTimeoutSeconds = 30;

  @Option(
      names = "--ramp",
      paramLabel = "SECONDS",
      description = "The rate rises linearly for this long.")
  private @Nullable Integer rampSeconds;

  @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Full rate, not measured.")
  private @Nullable Integer warmUpSeconds;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "The measured phase.")
  private @Nullable Integer measuredSeconds;

  @Option(
      names = "--increment-percent",
      paramLabel = "PERCENT",
      description = "Share of writes that are increments.")
  private @Nullable Double incrementPercent;

  @Option(
      names = "--append-percent",
      paramLabel = "PERCENT",
      description = "Share of writes that are appends.")
  private @Nullable Double appendPercent;

  @Option(
      names = "--gets-per-write",
      paramLabel = "RATIO",
      description = "Default: 0.01 in the fleet shape, otherwise 0.")
  private @Nullable Double getsPerWrite;

  @Option(
      names = "--scans-per-write",
      paramLabel = "RATIO",
      description = "Scans of 10 rows. Default: 0.0005 in the fleet shape, otherwise 0.")
  private @Nullable Double scansPerWrite;

  @Option(
      names = "--counters",
      paramLabel = "N",
      description =
          "Counter rows; use millions for cold increments. Default: 1,000 for each server.")
  private @Nullable Integer counterCount;

  @Option(
      names = "--append-rows",
      paramLabel = "N",
      description = "Append rows; use few for long values. Default: 1,000 for each server.")
  private @Nullable Integer appendRowCount;

  @Option(
      names = "--append-bytes",
      paramLabel = "N",
      description = "Size of a suffix. Default: ${DEFAULT-VALUE}.")
  private int appendBytes = 32;

  @Option(
      names = "--row-bytes",
      paramLabel = "N",
      description = "Mean value bytes of a put. Default: ${DEFAULT-VALUE}.")
  private int rowBytes = 1_024;

  @Option(
      names = "--columns",
      paramLabel = "N",
      description = "Mean column count of a put. Default: ${DEFAULT-VALUE}.")
  private int columnCount = 4;

  @Option(names = "--fixed-size", description = "Gives every put the mean size and column count.")
  private boolean fixedSize;

  @Option(names = "--incompressible", description = "Writes random values.")
  private boolean incompressible;

  @Option(
      names = "--sequential-keys",
      description = "Puts ascending keys, so that one range takes them all.")
  private boolean sequentialKeys;

  @Option(
      names = "--device-keys",
      negatable = true,
      description =
          "Gives each device one client, so that its keys ascend with time. Default: only in the equilibrium shape.")
  private @Nullable Boolean deviceKeys;

  @Option(
      names = "--idempotency-keys",
      description = "Gives every increment and append an idempotency key.")
  private boolean idempotencyKeys;

  @Option(
      names = "--verify",
      paramLabel = "MODE",
      description = "all, sampled or none. Default: all.")
  private Workload.@Nullable VerifyMode verifyMode;

  @Option(
      names = "--sample-fraction",
      paramLabel = "RATIO",
      description = "Share of puts that --verify sampled reads back. Default: ${DEFAULT-VALUE}.")
  private double sampleFraction = 0.003;

  @Option(
      names = "--verify-delay",
      paramLabel = "SECONDS",
      description = "Lowest age at which a sampled put is read back. Default: ${DEFAULT-VALUE}.")
  private int verifyDelaySeconds = 20;

  @Option(
      names = "--watch",
      paramLabel = "HOST:PORT,...[@FROM-TO]",
      description =
          "Reports these servers' ranges separately between two seconds of the run (default: the measured phase)."
              + " With --verify sampled, also reads back those puts, or one in N for N servers. Repeatable.")
  private List<String> watches = new ArrayList<>();

  Workload toWorkload(int runId, Tables tables, boolean supportsIdempotencyKeys) {
    checkArgument(
        supportsIdempotencyKeys || !idempotencyKeys,
        "--idempotency-keys is not supported by this store");
    Phases defaults = shape.getPhases(tables.timeToLiveSeconds());
    Phases phases =
        new Phases(
            requireRange(
                "--ramp", requireNonNullElse(rampSeconds, defaults.rampSeconds()), 0, MAX_SECONDS),
            requireRange(
                "--warm-up",
                requireNonNullElse(warmUpSeconds, defaults.warmUpSeconds()),
                0,
                MAX_SECONDS),
            requireRange(
                "--duration",
                requireNonNullElse(measuredSeconds, defaults.measuredSeconds()),
                1,
                MAX_SECONDS));
    ClientSettings client =
        new ClientSettings(
            requireRange(
                "--linger", requireNonNullElse(lingerMillis, shape.lingerMillis), 0, 60_000),
            requireRange("--delivery-timeout", deliveryTimeoutSeconds, 1, MAX_SECONDS),
            requireRange("--buffer-bytes", bufferBytes, 1, Integer.MAX_VALUE),
            shape == Shape.BULK ? OverflowPolicy.BLOCK : OverflowPolicy.FAIL_STALLED);
    Workload.Rows rows =
        new Workload.Rows(
            requireRange(
                "--row-bytes",
                rowBytes,
                1,
                (10 << 20) / (fixedSize ? 1 : RowContents.MAX_SIZE_FACTOR)),
            requireRange("--columns", columnCount, 1, 10_000),
            fixedSize,
            incompressible,
            requireRange("--append-bytes", appendBytes, Long.BYTES, 1 << 20));
    return new Workload(
        runId,
        seed,
        shape.toString(),
        tables,
        toTraffic(tables.serverCount(), supportsIdempotencyKeys),
        rows,
        client,
        phases,
        toChecks(tables, phases),
        toSmallBuffers());
  }

  private Workload.@Nullable SmallBuffers toSmallBuffers() {
    return requireRange("--small-buffer-clients", smallBufferClientCount, 0, 1_000) == 0
        ? null
        : new Workload.SmallBuffers(
            smallBufferClientCount,
            requireRange("--small-buffer-bytes", smallBufferBytes, 1_024, Integer.MAX_VALUE));
  }

  private Workload.Traffic toTraffic(int serverCount, boolean supportsIdempotencyKeys) {
    double increments =
        requireRange(
            "--increment-percent",
            requireNonNullElse(incrementPercent, shape.incrementPercent),
            0,
            100);
    double appends =
        requireRange(
            "--append-percent", requireNonNullElse(appendPercent, shape.appendPercent), 0, 100);
    requireRange("--increment-percent plus --append-percent", increments + appends, 0, 100);
    boolean equilibrium = shape == Shape.EQUILIBRIUM;
    boolean fleet = shape == Shape.FLEET || equilibrium;
    int sharedRowCount = SHARED_ROWS_PER_SERVER * serverCount;
    return new Workload.Traffic(
        requireRange("--clients", requireNonNullElse(clientCount, shape.clientCount), 1, 1_000_000),
        requireRange(
            "--rate",
            requireNonNullElse(rowsPerSecond, shape.getRowsPerSecond(serverCount)),
            0,
            100_000_000),
        shape == Shape.SYNC,
        increments / 100,
        appends / 100,
        requireRange(
            "--gets-per-write",
            requireNonNullElse(getsPerWrite, fleet ? FLEET_GETS_PER_WRITE : 0),
            0,
            1),
        requireRange(
            "--scans-per-write",
            requireNonNullElse(scansPerWrite, fleet ? FLEET_SCANS_PER_WRITE : 0),
            0,
            1),
        requireRange(
            "--counters",
            requireNonNullElse(
                counterCount,
                switch (shape) {
                  case HOT_COUNTER -> 1;
                  case EQUILIBRIUM -> Math.min(COLD_COUNTERS_PER_SERVER * serverCount, 100_000_000);
                  default -> sharedRowCount;
                }),
            1,
            100_000_000),
        requireRange(
            "--append-rows", requireNonNullElse(appendRowCount, sharedRowCount), 1, 100_000_000),
        sequentialKeys,
        requireNonNullElse(deviceKeys, equilibrium),
        idempotencyKeys || (equilibrium && supportsIdempotencyKeys),
        /* watchedFraction= */ 0);
  }

  private Workload.Checks toChecks(Tables tables, Phases phases) {
    int timeToLiveSeconds = tables.timeToLiveSeconds();
    Workload.VerifyMode mode =
        requireNonNullElse(
            verifyMode,
            timeToLiveSeconds > 0 ? Workload.VerifyMode.SAMPLED : Workload.VerifyMode.ALL);
    if (timeToLiveSeconds > 0) {
      checkArgument(
          mode != Workload.VerifyMode.ALL,
          "--verify all cannot check puts that expire; use --verify sampled");
      checkArgument(
          mode == Workload.VerifyMode.NONE || verifyDelaySeconds + 10 <= timeToLiveSeconds,
          "--time-to-live=%s must be at least 10 s above --verify-delay=%s",
          timeToLiveSeconds,
          verifyDelaySeconds);
    }
    return new Workload.Checks(
        mode,
        requireRange("--sample-fraction", sampleFraction, 0, 1),
        requireRange("--verify-delay", verifyDelaySeconds, 0, MAX_SECONDS),
        watches.stream().map(text -> parseWatch(text, phases)).toList());
  }

  private static Watch parseWatch(String text, Phases phases) {
    Matcher matcher = WATCH.matcher(text);
    checkArgument(
        matcher.matches(), "--watch must be HOST:PORT or HOST:PORT@FROM-TO; got '%s'", text);
    if (matcher.group(2) == null) {
      return new Watch(
          COMMA.splitToList(text), phases.getMeasurementStartSecond(), phases.getEndSecond());
    }
    Watch watch =
        new Watch(
            COMMA.splitToList(matcher.group(1)),
            Integer.parseInt(matcher.group(2)),
            Integer.parseInt(matcher.group(3)));
    checkArgument(
        watch.fromSecond() < watch.toSecond() && watch.toSecond() <= phases.getEndSecond(),
        "--watch needs FROM < TO <= %s, the length of the run; got '%s'",
        phases.getEndSecond(),
        text);
    return watch;
  }
}
