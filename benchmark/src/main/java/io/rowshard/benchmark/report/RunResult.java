package io.rowshard.benchmark.report;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElseGet;

import io.rowshard.benchmark.workload.Slice;
import io.rowshard.benchmark.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that some of a run's processes measured. Mergeable.
 *
 * @param clientSlices the clients of those processes
 * @param processP99Millis the p99 of each merged process's writes; empty before a merge
 */
public record RunResult(
    String backend,
    Workload workload,
    long startEpochMillis,
    List<Slice> clientSlices,
    List<Double> processP99Millis,
    Measurements measurements,
    Measurements smallBufferMeasurements,
    @Nullable ServerUsage serverUsage,
    Verification verification) {

  public RunResult {
    // Absent from the files of older versions.
    smallBufferMeasurements = requireNonNullElseGet(smallBufferMeasurements, Measurements::new);
    processP99Millis = requireNonNullElseGet(processP99Millis, List::of);
  }

  private List<Double> listProcessP99Millis() {
    return processP99Millis.isEmpty()
        ? List.of(measurements.getWriteLatency().getPercentileMillis(99))
        : processP99Millis;
  }

  public long getClientCount() {
    return clientSlices.stream().mapToLong(Slice::getLength).sum();
  }

  public boolean isComplete() {
    return getClientCount() == workload.traffic().clientCount();
  }

  /** Merges results of one run that have no client in common. */
  public static RunResult merge(List<RunResult> results) {
    RunResult first = results.get(0);
    Measurements measurements = new Measurements();
    Measurements smallBufferMeasurements = new Measurements();
    List<Slice> slices = new ArrayList<>();
    ServerUsage usage = null;
    for (RunResult result : results) {
      checkArgument(
          result.workload.equals(first.workload),
          "results are of different runs: %s and %s",
          first.workload,
          result.workload);
      measurements.add(result.measurements);
      smallBufferMeasurements.add(result.smallBufferMeasurements);
      slices.addAll(result.clientSlices);
      usage = result.serverUsage != null ? result.serverUsage : usage;
    }
    slices.sort(Comparator.comparingLong(Slice::start));
    for (int index = 1; index < slices.size(); index++) {
      checkArgument(
          slices.get(index - 1).end() <= slices.get(index).start(),
          "two results contain client %s",
          slices.get(index).start());
    }
    Verification verification =
        results.stream().map(RunResult::verification).reduce(Verification::plus).orElseThrow();
    return new RunResult(
        first.backend,
        first.workload,
        first.startEpochMillis,
        slices,
        results.stream()
            .flatMap(result -> result.listProcessP99Millis().stream())
            .sorted()
            .toList(),
        measurements,
        smallBufferMeasurements,
        usage,
        verification);
  }
}
