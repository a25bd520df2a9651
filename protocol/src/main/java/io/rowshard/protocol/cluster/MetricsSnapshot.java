package io.rowshard.protocol.cluster;

import io.micrometer.core.instrument.Measurement;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Statistic;
import io.micrometer.core.instrument.Tag;
import io.rowshard.protocol.proto.NodeMetrics;
import io.rowshard.runtime.Address;

/** Converts a node's meters to the response of {@link Methods#GET_METRICS}. */
public final class MetricsSnapshot {
  private MetricsSnapshot() {}

  /** Names each value by its meter, its tag values and, for a timer's sum or maximum, a suffix. */
  public static NodeMetrics capture(
      String role, Address address, long incarnation, MeterRegistry registry) {
    NodeMetrics.Builder metrics =
        NodeMetrics.newBuilder()
            .setRole(role)
            .setAddress(address.toString())
            .setIncarnation(incarnation);
    for (Meter meter : registry.getMeters()) {
      StringBuilder name = new StringBuilder(meter.getId().getName());
      for (Tag tag : meter.getId().getTagsAsIterable()) {
        name.append('.').append(tag.getValue());
      }
      for (Measurement measurement : meter.measure()) {
        Statistic statistic = measurement.getStatistic();
        boolean primary = statistic == Statistic.COUNT || statistic == Statistic.VALUE;
        metrics.putValues(
            primary ? name.toString() : name + "." + statistic.getTagValueRepresentation(),
            measurement.getValue());
      }
    }
    return metrics.build();
  }
}
