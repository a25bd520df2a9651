package io.rowshard.benchmark.report;

import com.fasterxml.jackson.annotation.JsonFormat;

/** What the client processes did in one second. {@code savedCount} is by time of completion. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record ClientCounters(
    long savedCount,
    long cpuMillis,
    long allocatedKibibytes,
    long writeRequestCount,
    long sentBytes,
    long locationRequestCount) {
  public static final ClientCounters ZERO = new ClientCounters(0, 0, 0, 0, 0, 0);

  public double getSentBytesPerRow() {
    return Summary.divide(sentBytes, savedCount);
  }

  public ClientCounters plus(ClientCounters other) {
    return plusScaled(other, 1);
  }

  public ClientCounters minus(ClientCounters other) {
    return plusScaled(other, -1);
  }

  private ClientCounters plusScaled(ClientCounters other, int factor) {
    return new ClientCounters(
        savedCount + factor * other.savedCount,
        cpuMillis + factor * other.cpuMillis,
        allocatedKibibytes + factor * other.allocatedKibibytes,
        writeRequestCount + factor * other.writeRequestCount,
        sentBytes + factor * other.sentBytes,
        locationRequestCount + factor * other.locationRequestCount);
  }
}
