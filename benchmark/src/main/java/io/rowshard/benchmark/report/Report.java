package io.rowshard.benchmark.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The JSON file of a run.
 *
 * @param timeline empty unless {@code result} is complete, which keeps the files of parts small
 * @param result the input of {@code bench merge}
 */
public record Report(int formatVersion, Summary summary, List<Second> timeline, RunResult result) {
  private static final int FORMAT_VERSION = 2;

  /**
   * One second of the run. {@code savedCount} is by time of completion; the groups hold the writes
   * that were scheduled in this second.
   */
  public record Second(
      int second,
      String phase,
      long savedCount,
      long writeRequestCount,
      long sentBytes,
      long locationRequestCount,
      double clientCores,
      double serverCores,
      Summary.Group watched,
      Summary.Group others) {}

  public static Report from(RunResult result) {
    int secondCount = result.isComplete() ? result.workload().phases().getEndSecond() : 0;
    List<Second> timeline =
        IntStream.range(0, secondCount)
            .mapToObj(second -> summarizeSecond(result, second))
            .toList();
    return new Report(FORMAT_VERSION, Summary.from(result), timeline, result);
  }

  public static Report read(Path file) throws IOException {
    Report report = Json.parse(Files.readString(file), Report.class);
    if (report.formatVersion != FORMAT_VERSION) {
      throw new IOException(
          file + " has format_version=" + report.formatVersion + "; expected " + FORMAT_VERSION);
    }
    return report;
  }

  private static Second summarizeSecond(RunResult result, int second) {
    Measurements measurements = result.measurements();
    ClientCounters counters = measurements.sumCounters(second, second + 1);
    ServerUsage usage = result.serverUsage();
    return new Second(
        second,
        result.workload().phases().getPhaseName(second),
        counters.savedCount(),
        counters.writeRequestCount(),
        counters.sentBytes(),
        counters.locationRequestCount(),
        counters.cpuMillis() / 1e3,
        usage == null ? 0 : usage.cpuMillisBySecond().get(second) / 1e3,
        Summary.Group.from(measurements.sumWrites(1, Integer.MAX_VALUE, second, second + 1)),
        Summary.Group.from(measurements.sumWrites(0, 1, second, second + 1)));
  }
}
