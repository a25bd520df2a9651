package io.rowshard.client;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tag;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.function.ToDoubleFunction;

/** Publishes one client's {@link ClientMetrics} as the meters {@code rowshard.client.*}. */
public final class MicrometerClientMetrics implements MeterBinder {
  private static final String PREFIX = "rowshard.client.";
  private static final double NANOS_PER_SECOND = 1e9;

  private final ClientMetrics metrics;
  private final Tags tags;

  /** Creates a binder; {@code tags} distinguish the clients that share a registry. */
  public MicrometerClientMetrics(ClientMetrics metrics, Iterable<Tag> tags) {
    this.metrics = metrics;
    this.tags = Tags.of(tags);
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    addCounter(registry, "write.requests", ClientMetrics::getWriteRequestCount);
    addCounter(registry, "credit.requests", ClientMetrics::getCreditRequestCount);
    addCounter(registry, "location.requests", ClientMetrics::getLocationRequestCount);
    addCounter(registry, "probe.requests", ClientMetrics::getProbeRequestCount);
    addCounter(registry, "read.requests", ClientMetrics::getReadRequestCount);
    addCounter(registry, "rows.sent", ClientMetrics::getSentRowCount);
    addCounter(registry, "sent.bytes", ClientMetrics::getSentBytes);
    addCounter(registry, "rows.retried", ClientMetrics::getRetriedRowCount);
    addCounter(registry, "rows.saved", ClientMetrics::getSavedRowCount);
    addCounter(registry, "rows.not.applied", ClientMetrics::getNotAppliedRowCount);
    addCounter(registry, "rows.unknown", ClientMetrics::getUnknownRowCount);
    addCounter(registry, "queue.seconds", source -> source.getQueueTimeNanos() / NANOS_PER_SECOND);
    addCounter(
        registry, "request.seconds", source -> source.getRequestTimeNanos() / NANOS_PER_SECOND);
    addCounter(
        registry, "blocked.seconds", source -> source.getBlockedTimeNanos() / NANOS_PER_SECOND);
    addGauge(registry, "buffered.bytes", ClientMetrics::getBufferedBytes);
    addGauge(registry, "unhealthy.servers", source -> source.getUnhealthyServers().size());
  }

  private void addCounter(
      MeterRegistry registry, String name, ToDoubleFunction<ClientMetrics> getter) {
    FunctionCounter.builder(PREFIX + name, metrics, getter).tags(tags).register(registry);
  }

  private void addGauge(
      MeterRegistry registry, String name, ToDoubleFunction<ClientMetrics> getter) {
    Gauge.builder(PREFIX + name, metrics, getter).tags(tags).register(registry);
  }
}
