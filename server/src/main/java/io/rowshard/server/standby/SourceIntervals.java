package io.rowshard.server.standby;

import static java.util.Objects.requireNonNull;

import io.rowshard.runtime.Address;
import io.rowshard.server.range.Range;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Groups the keys of a standby's ranges by their owners in the primary. A range is cut again only
 * when the primary's map changes. Confined to the event loop.
 */
final class SourceIntervals {
  private final SourceRoutes routes;

  /** Its order has no effect. */
  private final Map<Range, List<SourceInterval>> intervalsByRange = new HashMap<>();

  /** The ranges with keys that have no owner. Not iterated. */
  private final Set<Range> unroutedRanges = new HashSet<>();

  private final Map<Address, SourceServer> servers = new LinkedHashMap<>();
  private List<Range> ranges = List.of();
  private long routeRevision;

  SourceIntervals(SourceRoutes routes) {
    this.routes = routes;
  }

  void setRanges(List<Range> openRanges) {
    Set<Range> retainedRanges = new HashSet<>(openRanges);
    for (Range range : ranges) {
      if (!retainedRanges.contains(range)) {
        requireNonNull(intervalsByRange.remove(range)).forEach(this::removeInterval);
        unroutedRanges.remove(range);
      }
    }
    ranges = openRanges;
    ranges.stream().filter(range -> !intervalsByRange.containsKey(range)).forEach(this::cutRange);
  }

  /** Applies the changes of the primary's map, and asks for more while a key has no owner. */
  void updateRoutes() {
    if (routeRevision != routes.getRevision()) {
      routeRevision = routes.getRevision();
      ranges.forEach(this::cutRange);
    }
    if (!unroutedRanges.isEmpty()) {
      routes.requestRefresh();
    }
    servers.values().removeIf(server -> server.intervals.isEmpty() && !server.hasRunningCall);
  }

  /** An unchanged interval keeps its state. */
  private void cutRange(Range range) {
    Map<Long, SourceInterval> previousIntervals = new LinkedHashMap<>();
    listIntervals(range).forEach(each -> previousIntervals.put(each.part.rangeId(), each));
    List<SourceInterval> intervals = new ArrayList<>(1);
    boolean isRouted =
        routes.cutKeys(
            range.getRecord().getStartKey(),
            range.getRecord().getEndKey(),
            part -> {
              SourceInterval interval = previousIntervals.get(part.rangeId());
              if (interval != null && interval.part.equals(part)) {
                previousIntervals.remove(part.rangeId());
              } else {
                interval = new SourceInterval(range, part);
                servers.computeIfAbsent(part.owner(), SourceServer::new).intervals.add(interval);
              }
              intervals.add(interval);
            });
    previousIntervals.values().forEach(this::removeInterval);
    intervalsByRange.put(range, intervals);
    if (isRouted) {
      unroutedRanges.remove(range);
    } else {
      unroutedRanges.add(range);
    }
  }

  private void removeInterval(SourceInterval interval) {
    getServer(interval).intervals.remove(interval);
  }

  private SourceServer getServer(SourceInterval interval) {
    return requireNonNull(servers.get(interval.part.owner()));
  }

  Collection<SourceServer> getServers() {
    return servers.values();
  }

  List<SourceInterval> listIntervals(Range range) {
    return intervalsByRange.getOrDefault(range, List.of());
  }

  /** Returns why some keys of {@code range} do not advance, or an empty string. */
  String findProblem(Range range) {
    return listIntervals(range).stream()
        .flatMap(interval -> Stream.of(getServer(interval).problem, interval.problem))
        .filter(problem -> !problem.isEmpty())
        .findFirst()
        .orElseGet(() -> unroutedRanges.contains(range) ? routes.getProblem() : "");
  }
}
