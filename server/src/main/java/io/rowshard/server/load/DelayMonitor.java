package io.rowshard.server.load;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Ints;
import io.micrometer.core.instrument.Timer;
import io.rowshard.protocol.proto.DelayReport;
import io.rowshard.protocol.proto.LatencySummary;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.runtime.EventLoop;
import io.rowshard.server.ServerMetrics;
import org.HdrHistogram.Histogram;

/**
 * Measures requests from their arrival at the machine to their replies. The wait before the loop
 * reads a request is estimated from the loop's lag. Confined to the loop.
 */
public final class DelayMonitor {
  /** Adding this modulo 1 gives fractions that are evenly spread over any run of requests. */
  private static final double GOLDEN_FRACTION = (Math.sqrt(5) - 1) / 2;

  private static final int SIGNIFICANT_DIGITS = 1;

  private final EventLoop loop;
  private final ServerMetrics metrics;
  private final CpuPressure cpuPressure;
  private final LagSampler sampler;
  private final DelayReport.Builder report = DelayReport.newBuilder();
  private double arrivalFraction;

  // Since the last heartbeat status.
  private final Histogram recentWriteMicros = new Histogram(SIGNIFICANT_DIGITS);
  private long maxUnqueuedNanos;
  private long maxLagNanos;

  // The current load window.
  private final Histogram writeMicros = new Histogram(SIGNIFICANT_DIGITS);
  private final Histogram readMicros = new Histogram(SIGNIFICANT_DIGITS);

  public DelayMonitor(EventLoop loop, ServerMetrics metrics, CpuPressure cpuPressure) {
    this.loop = loop;
    this.metrics = metrics;
    this.cpuPressure = cpuPressure;
    sampler = new LagSampler(loop, this::recordLag);
    metrics.registerGauge(
        "cpu.pressure",
        "Share of the last seconds in which the process could not run",
        cpuPressure::getShare);
  }

  private void recordLag(long lagNanos) {
    maxLagNanos = Math.max(maxLagNanos, lagNanos);
    metrics.loopLag.record(lagNanos, NANOSECONDS);
  }

  /**
   * Returns how long a request that the loop reads at {@code nowNanos} has waited already. The
   * requests after a stall are taken to have arrived evenly during it.
   */
  public long estimateWaitNanos(long nowNanos) {
    arrivalFraction += GOLDEN_FRACTION;
    arrivalFraction -= (int) arrivalFraction;
    return (long) (sampler.getBacklogNanos(nowNanos) * arrivalFraction);
  }

  /**
   * Records a committed write.
   *
   * @param latencyNanos the time since its arrival
   * @param exemptNanos the part of that time that is no sign of a slow owner: the client let it
   *     wait for its group, or it waited for run reads or flushes
   * @param queuedNanos the part in which the scheduler served others
   */
  public void recordWrite(long latencyNanos, long exemptNanos, long queuedNanos) {
    recordLatency(metrics.writeLatency, writeMicros, latencyNanos);
    long delayNanos = Math.max(0, latencyNanos - exemptNanos);
    recentWriteMicros.recordValue(NANOSECONDS.toMicros(delayNanos));
    maxUnqueuedNanos = Math.max(maxUnqueuedNanos, delayNanos - queuedNanos);
  }

  /** Records the read of {@code responder} when it succeeds. */
  public void trackRead(Responder<?> responder) {
    long nowNanos = loop.getMonotonicNanos();
    long arrivalNanos = nowNanos - estimateWaitNanos(nowNanos);
    responder.setResponseListener(
        () ->
            recordLatency(
                metrics.readLatency, readMicros, loop.getMonotonicNanos() - arrivalNanos));
  }

  private static void recordLatency(Timer timer, Histogram histogram, long latencyNanos) {
    timer.record(latencyNanos, NANOSECONDS);
    histogram.recordValue(NANOSECONDS.toMicros(latencyNanos));
  }

  /**
   * Returns the longest delay of a write since the last call. Time in the scheduler counts only
   * through the median, or one expensive client would make the whole server appear slow.
   */
  public long takeWriteDelayNanos() {
    long delayNanos = Math.max(maxUnqueuedNanos, getMedianWriteDelayNanos());
    maxUnqueuedNanos = 0;
    recentWriteMicros.reset();
    return delayNanos;
  }

  /** Returns the median delay of the writes since {@link #takeWriteDelayNanos}, or 0. */
  public long getMedianWriteDelayNanos() {
    return MICROSECONDS.toNanos(recentWriteMicros.getValueAtPercentile(50));
  }

  /** Returns the loop's longest lag since the last call. */
  public long takeLoopDelayNanos() {
    long lagNanos = maxLagNanos;
    maxLagNanos = 0;
    return lagNanos;
  }

  /** Ends the window that {@link #getReport} covers, and starts the next. */
  public void endWindow() {
    report.setWrites(takeSummary(writeMicros)).setReads(takeSummary(readMicros));
  }

  public DelayReport getReport() {
    return report
        .setCpuPressure((float) cpuPressure.getShare())
        .setRecentCpuPressure((float) cpuPressure.getRecentShare())
        .build();
  }

  private static LatencySummary takeSummary(Histogram micros) {
    LatencySummary summary =
        LatencySummary.newBuilder()
            .setRequestCount(micros.getTotalCount())
            .setP50Micros(Ints.saturatedCast(micros.getValueAtPercentile(50)))
            .setP99Micros(Ints.saturatedCast(micros.getValueAtPercentile(99)))
            .build();
    micros.reset();
    return summary;
  }
}
