package io.rowshard.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.rowshard.benchmark.InMemoryStore.Behavior;
import io.rowshard.benchmark.backend.Backend;
import io.rowshard.benchmark.report.Report;
import io.rowshard.benchmark.report.Summary;
import io.rowshard.benchmark.report.Verification;
import io.rowshard.benchmark.workload.Threads;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Command;

final class BenchCommandTest {
  /** A closed loop makes no assumption about the speed of the test machine. */
  private static final String SHORT_RUN =
      "--clients 3 --rate 0 --ramp 0 --warm-up 0 --duration 1 --row-bytes 64 --increment-percent 30"
          + " --append-percent 30 --gets-per-write 0.05 --scans-per-write 0.005";

  @TempDir Path directory;

  @Command(name = "bench")
  private static final class InMemoryCommand extends AbstractBenchCommand {
    private final Backend backend;

    InMemoryCommand(Backend backend) {
      this.backend = backend;
    }

    @Override
    protected Backend openBackend() {
      return backend;
    }

    @Override
    protected List<String> getBackendArguments() {
      return List.of();
    }
  }

  private record Execution(int exitCode, String output) {}

  @Test
  void verifiesEveryWriteAndDetectsALaterLoss() throws IOException {
    InMemoryStore store = new InMemoryStore(Behavior.CORRECT, "");
    Summary summary = runToSummary(store, SHORT_RUN);
    Verification verification = summary.verification();
    assertThat(verification.putCount())
        .isBetween(summary.savedCount() * 3 / 10, summary.savedCount() / 2);
    assertThat(verification.counterCount()).isPositive();
    assertThat(verification.appendCount()).isPositive();
    assertThat(summary.server().rowsPerCpuSecond()).isPositive();
    assertThat(execute(store, "verify").exitCode()).isZero();

    store.deleteLastRow("bench_telemetry");
    Execution execution = execute(store, "verify");
    assertThat(execution.exitCode()).isEqualTo(AbstractBenchCommand.EXIT_WRONG_ANSWER);
    assertThat(execution.output()).contains("is missing", "1 wrong answers");
  }

  @ParameterizedTest
  @ValueSource(strings = {"all", "sampled"})
  void acceptsFailuresConsistentWithTheirEffects(String mode) throws IOException {
    Summary summary =
        runToSummary(
            new InMemoryStore(Behavior.CONSISTENT_FAILURES, ""), SHORT_RUN + " --verify " + mode);
    assertThat(summary.writeErrorCount()).isPositive();
    assertThat(summary.verification().unknownCount())
        .isPositive()
        .isLessThan(summary.writeErrorCount());
  }

  @ParameterizedTest
  @CsvSource({
    "LOST_WRITE, _telemetry, all, saved put",
    "LOST_WRITE, _telemetry, sampled, saved put",
    "LOST_WRITE, _billing, all, counter=",
    "LOST_WRITE, _events, all, was saved but is missing",
    "DOUBLED_WRITE, _billing, all, counter=",
    "DOUBLED_WRITE, _events, all, is stored twice",
    "APPLIED_BUT_REFUSED, _telemetry, all, no applied write created",
    "APPLIED_BUT_REFUSED, _telemetry, sampled, was not applied",
    "APPLIED_BUT_REFUSED, _billing, all, counter=",
    "APPLIED_BUT_REFUSED, _events, all, was not applied",
    "CORRUPT_VALUE, _telemetry, all, different cells",
    "CORRUPT_VALUE, _events, all, is corrupt",
    "REORDERED_APPEND, _events, all, is stored after"
  })
  void detectsDefect(Behavior behavior, String tableSuffix, String mode, String expectedMessage) {
    Execution execution =
        execute(
            new InMemoryStore(behavior, tableSuffix),
            SHORT_RUN + " --sample-fraction 1 --verify " + mode);
    assertThat(execution.exitCode())
        .as(execution.output())
        .isEqualTo(AbstractBenchCommand.EXIT_WRONG_ANSWER);
    assertThat(execution.output()).contains(expectedMessage);
  }

  @Test
  void attributesErrorsToTheWatchedServer() throws IOException {
    Summary summary =
        runToSummary(
            new InMemoryStore(Behavior.FIRST_SERVER_REFUSES, ""),
            SHORT_RUN + " --watch " + InMemoryStore.FIRST_SERVER);
    Summary.WatchSummary watch = summary.watches().get(0);
    assertThat(watch.watched().errorCount()).isPositive().isEqualTo(summary.writeErrorCount());
    assertThat(watch.watched().latency().count()).isZero();
    assertThat(watch.others().errorCount()).isZero();
    assertThat(watch.others().latency().count()).isEqualTo(summary.savedCount());
  }

  @Test
  void watchesSeveralServersAsOneGroup() throws IOException {
    Summary summary =
        runToSummary(
            new InMemoryStore(Behavior.CORRECT, ""),
            "--clients 3 --rate 3000 --ramp 0 --warm-up 0 --duration 1 --gets-per-write 0.1 --verify sampled --sample-fraction 0 --watch "
                + InMemoryStore.FIRST_SERVER
                + ","
                + InMemoryStore.SECOND_SERVER);
    Summary.WatchSummary watch = summary.watches().get(0);
    assertThat(watch.watched().latency().count()).isEqualTo(summary.savedCount());
    assertThat(watch.watched().longestGetMillis()).isPositive();
    assertThat(watch.others().longestGetMillis()).isZero();
    assertThat(summary.verification().putCount())
        .isBetween(summary.savedCount() / 3, summary.savedCount() * 2 / 3);
  }

  @Test
  void repeatsAFailedReadBack() throws IOException {
    Summary summary =
        runToSummary(
            new InMemoryStore(Behavior.FAILING_GETS, ""),
            "--clients 3 --rate 3000 --ramp 0 --warm-up 0 --duration 1 --increment-percent 0 --append-percent 0 --verify sampled --sample-fraction 1 --watch "
                + InMemoryStore.FIRST_SERVER);
    assertThat(summary.verification().putCount()).isPositive().isEqualTo(summary.savedCount());
  }

  @Test
  void directsSmallBufferClientsToTheWatchedServerAndReportsThemSeparately() throws IOException {
    Summary summary =
        runToSummary(
            new InMemoryStore(Behavior.FIRST_SERVER_REFUSES, ""),
            "--clients 3 --rate 100 --ramp 0 --warm-up 0 --duration 2 --small-buffer-clients 4 --watch "
                + InMemoryStore.FIRST_SERVER
                + "@0-1");
    Summary.WatchSummary watch = summary.watches().get(0);
    // The server owns half of the keys, and half of the rows are directed to it.
    assertThat(watch.smallBuffersWatched().errorCount())
        .isGreaterThan(2 * watch.smallBuffersOthers().latency().count());
    assertThat(watch.smallBuffersOthers().errorCount()).isZero();
    assertThat(summary.savedCount() + summary.writeErrorCount()).isLessThan(300);
    assertThat(summary.verification().putCount())
        .isGreaterThan(watch.smallBuffersWatched().errorCount());
  }

  @Test
  void mergesPartsThatShareCounters() throws IOException {
    InMemoryStore store = new InMemoryStore(Behavior.CORRECT, "");
    assertThat(execute(store, "create").exitCode()).isZero();
    Threads.runInParallel(
        "part",
        2,
        2,
        part -> {
          Execution execution =
              execute(
                  store,
                  "--clients 10 --rate 3000 --ramp 1 --warm-up 0 --duration 1 --run-id 7 --part "
                      + part
                      + "/2 --json "
                      + directory.resolve("part" + part));
          assertThat(execution.exitCode()).as(execution.output()).isZero();
        });
    Path first = directory.resolve("part0");
    Path second = directory.resolve("part1");

    Summary merged = runToSummary(store, "merge " + first + " " + second);
    assertThat(merged.slowestServers())
        .extracting(Summary.ServerWrites::address)
        .containsExactlyInAnyOrder(InMemoryStore.FIRST_SERVER, InMemoryStore.SECOND_SERVER);
    assertThat(
            merged.slowestServers().stream()
                .mapToLong(server -> server.writes().latency().count())
                .sum())
        .isEqualTo(merged.writeLatency().count());
    // 4,500 rows are due: half a second's for the ramp and one second's after it.
    assertThat(merged.savedCount() + merged.unissuedCount()).isBetween(4_200L, 4_800L);
    assertThat(merged.savedCount())
        .isEqualTo(
            Report.read(first).summary().savedCount() + Report.read(second).summary().savedCount());
    assertThat(execute(store, "merge " + first + " " + second).output())
        .containsPattern("p99 by generator .* \\(2 processes\\)")
        .containsPattern("slowest servers +\\S+: p50 ");
    assertThat(execute(store, "merge " + first).exitCode())
        .isEqualTo(AbstractBenchCommand.EXIT_INCOMPLETE);
    assertThat(execute(store, "merge " + first + " " + first).output())
        .contains("two results contain client 0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "--clients 0|--clients must be from 1 to 1000000; got 0",
        "--part 1/2|--part=1/2 requires --start-at or --run-id",
        "--part 2/2 --run-id 1|I of --part must be from 0 to 1; got 2",
        "--time-to-live 60 --verify all|cannot check puts that expire",
        "--watch first:1@5-500|--watch needs FROM < TO <= 80"
      })
  void rejectsInvalidOptions(String arguments, String expectedMessage) {
    Execution execution = execute(new InMemoryStore(Behavior.CORRECT, ""), arguments);
    assertThat(execution.exitCode()).isEqualTo(CommandLine.ExitCode.USAGE);
    assertThat(execution.output()).contains(expectedMessage);
  }

  private Summary runToSummary(Backend backend, String arguments) throws IOException {
    Path file = directory.resolve("report.json");
    Execution execution = execute(backend, arguments + " --json " + file);
    assertThat(execution.exitCode()).as(execution.output()).isZero();
    return Report.read(file).summary();
  }

  private static Execution execute(Backend backend, String arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int exitCode =
        new CommandLine(new InMemoryCommand(backend))
            .setOut(writer)
            .setErr(writer)
            .execute(Splitter.on(' ').splitToStream(arguments).toArray(String[]::new));
    return new Execution(exitCode, output.toString());
  }
}
