package io.rowshard.benchmark;

import static com.google.common.base.Preconditions.checkArgument;
import static io.rowshard.benchmark.OptionRanges.requireRange;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.math.IntMath;
import com.sun.management.UnixOperatingSystemMXBean;
import io.rowshard.benchmark.workload.Slice;
import io.rowshard.benchmark.workload.Workload;
import java.lang.management.ManagementFactory;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that distribute a run over machines and processes. */
final class ProcessOptions {
  private static final Pattern PART = Pattern.compile("(\\d{1,6})/(\\d{1,6})");

  /** Descriptors for jars, selectors and the bookkeeping clients, beyond each client's sockets. */
  private static final int RESERVED_DESCRIPTOR_COUNT = 1_000;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description =
          "Runs part I (from 0) of N, with equal options on every machine. Run 'create' first.")
  private String part = "0/1";

  @Option(
      names = "--start-at",
      paramLabel = "EPOCH_SECONDS",
      description = "Start of the load. Default: when all clients of all parts are connected.")
  private @Nullable Integer startEpochSeconds;

  @Option(
      names = "--run-id",
      paramLabel = "N",
      description = "A new positive number, equal in all parts. Default: --start-at, or the time.")
  private @Nullable Integer runId;

  @Option(
      names = "--processes",
      paramLabel = "N",
      description = "Processes on this machine. Default: the fewest within the descriptor limit.")
  private @Nullable Integer processCount;

  @Option(
      names = "--java-option",
      paramLabel = "OPTION",
      description = "A JVM option of the child processes. Repeatable.")
  private List<String> javaOptions = new ArrayList<>();

  @Option(
      names = "--wait-timeout",
      paramLabel = "SECONDS",
      description =
          "Longest wait for other processes or a restarting cluster. Default: ${DEFAULT-VALUE}.")
  private int waitTimeoutSeconds = 300;

  boolean isDistributed() {
    return parsePartField(2) > 1;
  }

  List<String> getJavaOptions() {
    return javaOptions;
  }

  int getRunId() {
    Integer commonId = runId != null ? runId : startEpochSeconds;
    if (commonId != null) {
      return requireRange("--run-id or --start-at", commonId, 1, Integer.MAX_VALUE);
    }
    checkArgument(!isDistributed(), "--part=%s requires --start-at or --run-id", part);
    return (int) Instant.now().getEpochSecond();
  }

  /** Returns one task for each process of this machine. */
  List<Worker.Task> toTasks(Workload workload) {
    int clientCount = workload.traffic().clientCount();
    int partCount = requireRange("N of --part", parsePartField(2), 1, clientCount);
    int partIndex = requireRange("I of --part", parsePartField(1), 0, partCount - 1L);
    Slice clients = new Slice(0, clientCount).getPart(partIndex, partCount);
    Workload.SmallBuffers smallBuffers = workload.smallBuffers();
    int smallBufferClientCount =
        smallBuffers == null
            ? 0
            : IntMath.divide(smallBuffers.clientCount(), partCount, RoundingMode.CEILING);
    int count =
        requireRange(
            "--processes",
            processCount != null
                ? processCount
                : computeProcessCount(
                    clients.getLength() + smallBufferClientCount, workload.tables().serverCount()),
            1,
            clients.getLength());
    requireRange("--wait-timeout", waitTimeoutSeconds, 1, Integer.MAX_VALUE);
    Long startEpochMillis = startEpochSeconds == null ? null : SECONDS.toMillis(startEpochSeconds);
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                new Worker.Task(
                    workload, clients.getPart(index, count), startEpochMillis, waitTimeoutSeconds))
        .toList();
  }

  private int parsePartField(int field) {
    Matcher matcher = PART.matcher(part);
    checkArgument(matcher.matches(), "--part must be I/N, such as 0/4; got '%s'", part);
    return Integer.parseInt(matcher.group(field));
  }

  private static int computeProcessCount(long clientCount, int serverCount) {
    if (!(ManagementFactory.getOperatingSystemMXBean()
        instanceof UnixOperatingSystemMXBean system)) {
      return 1;
    }
    long available = system.getMaxFileDescriptorCount() - RESERVED_DESCRIPTOR_COUNT;
    // A client has a TCP socket for each server, and one UDP socket.
    long clientsPerProcess = Math.max(1, available / (serverCount + 1) - 2);
    return (int) ((clientCount + clientsPerProcess - 1) / clientsPerProcess);
  }
}
