package io.rowshard.server.range;

import com.google.common.primitives.Doubles;
import io.rowshard.protocol.client.MutationView;

/** Measures one range's request rates. */
public final class RangeLoadTracker {
  private final LoadSplitDetector splitDetector = new LoadSplitDetector();
  private long rowCount;
  private long byteCount;
  private long readCount;
  private long maxReaderLagMillis;
  private double rowsPerSecond;
  private double bytesPerSecond;
  private double readsPerSecond;

  public void addWrite(MutationView mutation, long clusterMillis) {
    rowCount++;
    byteCount += mutation.getLength();
    splitDetector.addWrite(mutation, clusterMillis);
  }

  public void addRead() {
    readCount++;
  }

  /**
   * Ends a window. The write rates cover only the range's {@code openSeconds}, or a new part of a
   * split would look idle to the balancer.
   */
  public void endWindow(double windowSeconds, double openSeconds) {
    double writeSeconds =
        Doubles.constrainToRange(
            openSeconds, windowSeconds / LoadSplitDetector.MAX_PERIOD_STEP_COUNT, windowSeconds);
    rowsPerSecond = rowCount / writeSeconds;
    bytesPerSecond = byteCount / writeSeconds;
    readsPerSecond = readCount / windowSeconds;
    rowCount = 0;
    byteCount = 0;
    readCount = 0;
  }

  public LoadSplitDetector getSplitDetector() {
    return splitDetector;
  }

  public double getRowsPerSecond() {
    return rowsPerSecond;
  }

  public double getReadsPerSecond() {
    return readsPerSecond;
  }

  public double getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Notes the age of a change at its delivery to a reader. */
  public void recordReaderLag(long lagMillis) {
    maxReaderLagMillis = Math.max(maxReaderLagMillis, lagMillis);
  }

  /** Returns the highest lag since the previous call, or 0 if no change was delivered. */
  public long takeMaxReaderLagMillis() {
    long lagMillis = maxReaderLagMillis;
    maxReaderLagMillis = 0;
    return lagMillis;
  }
}
