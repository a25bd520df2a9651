package io.rowshard.testing.simulation;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tag;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** Named totals that show which faults and code paths a simulation reached. */
public final class Counts {
  private final SortedMap<String, Long> totals = new TreeMap<>();

  public long get(String name) {
    return totals.getOrDefault(name, 0L);
  }

  public SortedMap<String, Long> asMap() {
    return Collections.unmodifiableSortedMap(totals);
  }

  public void add(String name, long amount) {
    totals.merge(name, amount, Long::sum);
  }

  public void increment(String name) {
    add(name, 1);
  }

  public void addCounters(MeterRegistry registry) {
    for (Meter meter : registry.getMeters()) {
      if (meter instanceof Counter counter) {
        StringBuilder name = new StringBuilder(counter.getId().getName());
        for (Tag tag : counter.getId().getTags()) {
          name.append('.').append(tag.getValue());
        }
        add(name.toString(), (long) counter.count());
      } else if (meter instanceof FunctionCounter counter) {
        add(counter.getId().getName(), (long) counter.count());
      }
    }
  }
}
