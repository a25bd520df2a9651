package io.rowshard.benchmark.report;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * A mergeable histogram of durations whose JSON form is compressed HdrHistogram. Not thread-safe.
 */
public final class LatencyHistogram {
  private final Histogram micros;

  private LatencyHistogram(Histogram micros) {
    this.micros = micros;
    micros.setAutoResize(true);
  }

  /** Resolves 1 µs or 1%, whichever is larger. */
  public static LatencyHistogram createPrecise() {
    return new LatencyHistogram(new Histogram(2));
  }

  /** Resolves 1 ms or 6%, whichever is larger, and encodes to about 100 bytes. */
  public static LatencyHistogram createCompact() {
    return new LatencyHistogram(new Histogram(1_024, 1 << 16, 1));
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static LatencyHistogram decode(byte[] encoded) throws DataFormatException {
    return new LatencyHistogram(
        Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0));
  }

  @JsonValue
  byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity() + 64);
    return Arrays.copyOf(buffer.array(), micros.encodeIntoCompressedByteBuffer(buffer));
  }

  /** Records a negative duration as zero. */
  public void recordNanos(long nanos) {
    micros.recordValue(Math.max(0, nanos / 1_000));
  }

  public void add(LatencyHistogram other) {
    micros.add(other.micros);
  }

  public long getCount() {
    return micros.getTotalCount();
  }

  /** Returns the upper bound of the bucket that holds {@code percentile}, or zero if empty. */
  public double getPercentileMillis(double percentile) {
    return getCount() == 0 ? 0 : micros.getValueAtPercentile(percentile) / 1e3;
  }
}
