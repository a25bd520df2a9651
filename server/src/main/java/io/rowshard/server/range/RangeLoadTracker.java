package io.rowshard.server.range;

import io.netty.buffer.ByteBufUtil;
import io.rowshard.protocol.client.MutationView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Measures one range's request rates, and finds a key that divides a high write rate.
 *
 * <p>The median key of one window is only a candidate. It must also divide the next window's load,
 * so neither one hot row nor ascending keys cause a split that would not help.
 */
public final class RangeLoadTracker {
  private static final int SAMPLE_COUNT = 64;
  private static final double MIN_SHARE = 0.2;

  private long rowCount;
  private long byteCount;
  private long readCount;
  private long maxReaderLagMillis;
  private double rowsPerSecond;
  private double bytesPerSecond;
  private double readsPerSecond;

  /** Every this many rows, a key is sampled. Zero while the range is not busy. */
  private long sampleStride;

  private final List<byte[]> sampledKeys = new ArrayList<>(0);
  private byte @Nullable [] candidateKey;

  public void addWrite(MutationView mutation) {
    rowCount++;
    byteCount += mutation.getLength();
    if (sampleStride > 0 && rowCount % sampleStride == 0 && sampledKeys.size() < 4 * SAMPLE_COUNT) {
      sampledKeys.add(
          ByteBufUtil.getBytes(
              mutation.getBuffer(), mutation.getKeyOffset(), mutation.getKeyLength()));
    }
  }

  public void addRead() {
    readCount++;
  }

  /** Ends a window, and returns a split key if the rate is at least {@code splitRowsPerSecond}. */
  public byte @Nullable [] endWindow(double windowSeconds, double splitRowsPerSecond) {
    rowsPerSecond = rowCount / windowSeconds;
    bytesPerSecond = byteCount / windowSeconds;
    readsPerSecond = readCount / windowSeconds;
    boolean busy = rowsPerSecond >= splitRowsPerSecond;
    byte[] splitKey =
        busy && candidateKey != null && dividesSample(candidateKey) ? candidateKey : null;
    sampledKeys.sort(Arrays::compareUnsigned);
    candidateKey = busy && !sampledKeys.isEmpty() ? sampledKeys.get(sampledKeys.size() / 2) : null;
    sampleStride = busy ? 1 + rowCount / SAMPLE_COUNT : 0;
    sampledKeys.clear();
    rowCount = 0;
    byteCount = 0;
    readCount = 0;
    return splitKey;
  }

  private boolean dividesSample(byte[] key) {
    long leftCount =
        sampledKeys.stream().filter(sample -> Arrays.compareUnsigned(sample, key) < 0).count();
    return Math.min(leftCount, sampledKeys.size() - leftCount) > MIN_SHARE * sampledKeys.size();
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
