package io.rowshard.testing.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.rowshard.protocol.rpc.AuditLog;
import io.rowshard.testing.history.Violation;
import io.rowshard.testing.history.ViolationError;
import java.io.PrintStream;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs a range of seeds on a pool of threads. Exits with 1 if any seed fails. */
@Command(
    name = "rowshard-simulate",
    description = "Runs the cluster simulation for a range of seeds.",
    showDefaultValues = true,
    sortOptions = false,
    subcommands = FleetCommand.class)
public final class SimulateCommand implements Callable<Integer> {
  private static final int SEED_TIMEOUT_MINUTES = 5;
  private static final int QUEUED_SEEDS_PER_THREAD = 64;
  private static final int PROGRESS_INTERVAL = 1_000;

  private record RunningSeed(long seed, Future<SeedRunner.Result> result) {}

  @Option(names = "--first-seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--count", description = "How many consecutive seeds to run.")
  private long seedCount = 1;

  @Option(names = "--threads", description = "How many seeds run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "TYPE",
      showDefaultValue = Visibility.NEVER,
      description = "Restricts the faults to some of: ${COMPLETION-CANDIDATES}.")
  private List<FaultType> faultTypes = List.of(FaultType.values());

  @Option(
      names = "--bug",
      description = "Injects a bug that seeds should fail on: ${COMPLETION-CANDIDATES}.")
  private @Nullable InjectedBug bug;

  @Option(
      names = "--trace",
      description = "Prints the nodes' logs and the faults, in virtual time.")
  private boolean isTracing;

  @Option(names = "--standby", description = "Runs two clusters, one of them with a standby table.")
  private boolean hasStandby;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Prints this help.")
  @SuppressWarnings("UnusedVariable") // Read by picocli.
  private boolean isHelpRequested;

  @Spec
  @SuppressWarnings("NullAway.Init") // Set by picocli.
  private CommandSpec spec;

  private final PrintStream out = System.out;
  private final Counts totals = new Counts();
  private final Counts reachingSeedCounts = new Counts();
  private long finishedCount;
  private long failedCount;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    if (seedCount < 1 || threadCount < 1) {
      throw new ParameterException(
          spec.commandLine(),
          "--count=%d and --threads=%d must be at least 1".formatted(seedCount, threadCount));
    }
    configureLogging(isTracing);
    SeedRunner runner =
        SeedRunner.create(
            hasStandby ? StandbySimulation.class : ClusterSimulation.class,
            bug == null ? List.of() : bug.createRewrites());
    long startNanos = System.nanoTime();
    ExecutorService pool =
        Executors.newFixedThreadPool(
            threadCount, new ThreadFactoryBuilder().setDaemon(true).build());
    Queue<RunningSeed> runningSeeds = new ArrayDeque<>();
    for (long index = 0; index < seedCount; index++) {
      long seed = firstSeed + index;
      runningSeeds.add(new RunningSeed(seed, pool.submit(() -> runner.runSeed(seed, faultTypes))));
      if (runningSeeds.size() > threadCount * QUEUED_SEEDS_PER_THREAD) {
        awaitSeed(runningSeeds.remove());
      }
    }
    while (!runningSeeds.isEmpty()) {
      awaitSeed(runningSeeds.remove());
    }
    out.printf("%-56s %16s %8s%n", "counter", "total", "seeds");
    totals
        .asMap()
        .forEach(
            (name, total) ->
                out.printf("%-56s %16d %8d%n", name, total, reachingSeedCounts.get(name)));
    out.printf(
        "first_seed=%d passed=%d failed=%d elapsed_seconds=%.1f%n",
        firstSeed,
        finishedCount - failedCount,
        failedCount,
        (System.nanoTime() - startNanos) / 1e9);
    return failedCount == 0 ? 0 : 1;
  }

  /** Must precede the first use of a logger. */
  static void configureLogging(boolean isTracing) {
    System.setProperty("rowshard.simulator.trace", String.valueOf(isTracing));
    System.getProperties()
        .putIfAbsent("org.slf4j.simpleLogger.defaultLogLevel", isTracing ? "info" : "off");
    System.setProperty(
        "org.slf4j.simpleLogger.log." + AuditLog.class.getName(),
        System.getProperty("org.slf4j.simpleLogger.defaultLogLevel"));
    System.setProperty("org.slf4j.simpleLogger.showDateTime", "false");
    System.setProperty("org.slf4j.simpleLogger.showThreadName", "true");
    System.setProperty("org.slf4j.simpleLogger.showShortLogName", "true");
    System.setProperty("org.slf4j.simpleLogger.logFile", "System.out");
  }

  private void awaitSeed(RunningSeed running) throws InterruptedException {
    try {
      running.result.get(SEED_TIMEOUT_MINUTES, MINUTES).counts().forEach(this::addCount);
    } catch (ExecutionException e) {
      failedCount++;
      Throwable failure = requireNonNull(e.getCause());
      Set<Violation.Kind> kinds = ViolationError.findKinds(failure);
      kinds.forEach(kind -> addCount("violation." + kind.name().toLowerCase(Locale.ROOT), 1));
      String details = Throwables.getStackTraceAsString(failure);
      out.printf(
          "FAILED seed=%d %s %s%n",
          running.seed, kinds, seedCount == 1 ? details : summarizeFailure(failure));
    } catch (TimeoutException e) {
      failedCount++;
      out.printf("FAILED seed=%d no result after %d minutes%n", running.seed, SEED_TIMEOUT_MINUTES);
    }
    if (++finishedCount % PROGRESS_INTERVAL == 0) {
      out.printf("progress: finished=%d failed=%d%n", finishedCount, failedCount);
    }
  }

  /** A history's report starts with its statistics, and its first violation follows. */
  private static String summarizeFailure(Throwable failure) {
    List<String> lines = failure.toString().lines().limit(2).toList();
    return lines.get(failure instanceof ViolationError ? lines.size() - 1 : 0);
  }

  private void addCount(String name, long amount) {
    totals.add(name, amount);
    reachingSeedCounts.add(name, Long.signum(amount));
  }
}
