package io.rowshard.client.internal;

import io.rowshard.client.ClientMetrics;
import io.rowshard.client.internal.write.WriteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The counters behind {@link ClientMetrics}. Thread-safe. */
public final class MetricCounters implements ClientMetrics {
  public final AtomicLong writeRequestCount = new AtomicLong();
  public final AtomicLong creditRequestCount = new AtomicLong();
  public final AtomicLong locationRequestCount = new AtomicLong();
  public final AtomicLong probeRequestCount = new AtomicLong();
  public final AtomicLong readRequestCount = new AtomicLong();
  public final AtomicLong sentRowCount = new AtomicLong();
  public final AtomicLong sentBytes = new AtomicLong();
  public final AtomicLong retriedRowCount = new AtomicLong();
  public final AtomicLong savedRowCount = new AtomicLong();
  public final AtomicLong notAppliedRowCount = new AtomicLong();
  public final AtomicLong unknownRowCount = new AtomicLong();
  public final AtomicLong queueTimeNanos = new AtomicLong();
  public final AtomicLong requestTimeNanos = new AtomicLong();
  final AtomicLong blockedTimeNanos = new AtomicLong();
  public volatile List<String> unhealthyServers = List.of();

  /** Written under the lock of {@link WriteBuffer}. */
  public final AtomicLong bufferedBytes = new AtomicLong();

  @Override
  public long getWriteRequestCount() {
    return writeRequestCount.get();
  }

  @Override
  public long getCreditRequestCount() {
    return creditRequestCount.get();
  }

  @Override
  public long getLocationRequestCount() {
    return locationRequestCount.get();
  }

  @Override
  public long getProbeRequestCount() {
    return probeRequestCount.get();
  }

  @Override
  public long getReadRequestCount() {
    return readRequestCount.get();
  }

  @Override
  public long getSentRowCount() {
    return sentRowCount.get();
  }

  @Override
  public long getSentBytes() {
    return sentBytes.get();
  }

  @Override
  public long getRetriedRowCount() {
    return retriedRowCount.get();
  }

  @Override
  public long getSavedRowCount() {
    return savedRowCount.get();
  }

  @Override
  public long getNotAppliedRowCount() {
    return notAppliedRowCount.get();
  }

  @Override
  public long getUnknownRowCount() {
    return unknownRowCount.get();
  }

  @Override
  public long getQueueTimeNanos() {
    return queueTimeNanos.get();
  }

  @Override
  public long getRequestTimeNanos() {
    return requestTimeNanos.get();
  }

  @Override
  public long getBlockedTimeNanos() {
    return blockedTimeNanos.get();
  }

  @Override
  public long getBufferedBytes() {
    return bufferedBytes.get();
  }

  @Override
  public List<String> getUnhealthyServers() {
    return unhealthyServers;
  }
}
