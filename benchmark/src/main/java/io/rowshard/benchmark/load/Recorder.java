package io.rowshard.benchmark.load;

import static java.util.Objects.requireNonNull;

import io.rowshard.benchmark.report.ClientCounters;
import io.rowshard.benchmark.report.LatencyHistogram;
import io.rowshard.benchmark.report.Measurements;
import io.rowshard.benchmark.report.WriteStatistics;
import io.rowshard.benchmark.workload.Phases;
import io.rowshard.benchmark.workload.RowKeys;
import io.rowshard.benchmark.workload.Workload;
import io.rowshard.benchmark.workload.WriteKind;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Records the outcomes of one process's operations. Thread-safe. */
final class Recorder {
  private final Phases phases;
  private final long lingerNanos;
  private final RunClock clock;
  private final Measurements measurements = new Measurements();

  /** For each table and initial range, when it last saved a write of this process. */
  private final Map<WriteKind, long[]> lastSavedNanos = new EnumMap<>(WriteKind.class);

  private final WriteStatistics discardedWrites = new WriteStatistics();
  private WriteStatistics recentWrites = new WriteStatistics();
  private volatile long completedCount;

  Recorder(Workload workload, RunClock clock) {
    this.clock = clock;
    phases = workload.phases();
    lingerNanos = workload.client().getLingerNanos();
    for (WriteKind kind : WriteKind.values()) {
      long[] times = new long[workload.tables().getRangeCount(kind)];
      Arrays.fill(times, clock.startNanos());
      lastSavedNanos.put(kind, times);
    }
  }

  /**
   * Records a write, which was saved unless {@code failure} is given. Its stall is the time for
   * which it was overdue while its range saved nothing.
   */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only written under the lock.
  synchronized void recordWrite(
      WriteKind kind,
      long position,
      int group,
      @Nullable String serverAddress,
      long scheduledNanos,
      long nowNanos,
      @Nullable Throwable failure) {
    long[] savedNanos = requireNonNull(lastSavedNanos.get(kind));
    int range = RowKeys.getPartIndex(position, savedNanos.length);
    long latencyNanos = nowNanos - scheduledNanos - lingerNanos;
    long stallNanos = Math.min(latencyNanos, nowNanos - savedNanos[range]);
    int second = clock.toSecond(scheduledNanos);
    WriteStatistics writes = measurements.getWrites(group, second);
    WriteStatistics serverWrites =
        serverAddress != null && phases.isMeasured(second)
            ? measurements.getServerWrites(serverAddress)
            : discardedWrites;
    if (failure == null) {
      serverWrites.recordSaved(kind, latencyNanos, stallNanos);
      savedNanos[range] = nowNanos;
      writes.recordSaved(kind, latencyNanos, stallNanos);
      recentWrites.recordSaved(kind, latencyNanos, stallNanos);
      if (phases.isMeasured(second)) {
        measurements.getWriteLatency().recordNanos(latencyNanos);
      }
    } else {
      serverWrites.recordError(kind, stallNanos);
      writes.recordError(kind, stallNanos);
      recentWrites.recordError(kind, stallNanos);
      measurements.recordErrorMessage(failure);
    }
    completedCount++;
  }

  synchronized void recordRead(
      Function<Measurements, LatencyHistogram> histogram,
      long scheduledNanos,
      @Nullable Throwable failure) {
    if (failure != null) {
      measurements.recordReadError(failure);
    } else if (phases.isMeasured(clock.toSecond(scheduledNanos))) {
      histogram.apply(measurements).recordNanos(System.nanoTime() - scheduledNanos);
    }
  }

  /** Records the end of a get, also of one that failed. */
  synchronized void recordGet(int group, long scheduledNanos) {
    measurements
        .getWrites(group, clock.toSecond(scheduledNanos))
        .recordGet(System.nanoTime() - scheduledNanos);
  }

  synchronized void recordUnissued(long count) {
    measurements.addUnissued(count);
  }

  /** Records the process's resource use in {@code second}, and returns its completed writes. */
  synchronized WriteStatistics endSecond(int second, ClientCounters resources) {
    WriteStatistics writes = recentWrites;
    recentWrites = new WriteStatistics();
    measurements.addCounters(
        second, resources.plus(new ClientCounters(writes.getLatency().getCount(), 0, 0, 0, 0, 0)));
    return writes;
  }

  long getCompletedWriteCount() {
    return completedCount;
  }

  synchronized Measurements copyMeasurements() {
    Measurements copy = new Measurements();
    copy.add(measurements);
    return copy;
  }
}
