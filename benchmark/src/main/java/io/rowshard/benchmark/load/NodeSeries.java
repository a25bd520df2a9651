package io.rowshard.benchmark.load;

import static java.util.Objects.requireNonNullElse;

import io.rowshard.benchmark.backend.Backend;
import io.rowshard.benchmark.backend.NodeCounters;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The counters of one node over time, made monotonic across restarts. Not thread-safe. */
final class NodeSeries {
  private final NavigableMap<Double, NodeCounters> totalsBySecond = new TreeMap<>();
  private Backend.@Nullable NodeSample lastSample;
  private NodeCounters total = NodeCounters.ZERO;
  private int restartCount;

  /** The work between a process's last sample and its death is not counted. */
  void addSample(double second, Backend.NodeSample sample) {
    total = total.plus(sample.counters());
    if (lastSample != null && lastSample.incarnation() == sample.incarnation()) {
      total = total.minus(lastSample.counters());
    } else if (lastSample != null) {
      restartCount++;
    }
    lastSample = sample;
    totalsBySecond.put(second, total);
  }

  int getRestartCount() {
    return restartCount;
  }

  NodeCounters getWork(double fromSecond, double toSecond) {
    return interpolateTotal(toSecond).minus(interpolateTotal(fromSecond));
  }

  private NodeCounters interpolateTotal(double second) {
    Map.Entry<Double, NodeCounters> before = totalsBySecond.floorEntry(second);
    Map.Entry<Double, NodeCounters> after = totalsBySecond.higherEntry(second);
    if (before == null || after == null) {
      return requireNonNullElse(before, after).getValue();
    }
    double fraction = (second - before.getKey()) / (after.getKey() - before.getKey());
    return before.getValue().plusScaled(after.getValue().minus(before.getValue()), fraction);
  }
}
