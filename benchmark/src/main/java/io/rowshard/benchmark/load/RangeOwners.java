package io.rowshard.benchmark.load;

import io.rowshard.benchmark.backend.Backend;
import io.rowshard.benchmark.workload.RowKeys;
import io.rowshard.benchmark.workload.Tables;
import io.rowshard.benchmark.workload.WriteKind;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Maps a write to the server that owned its range at the last refresh. Thread-safe. */
final class RangeOwners {
  @SuppressWarnings("ArrayRecordComponent")
  private record Layout(long[] startPositions, List<@Nullable String> serverAddresses) {}

  private final Tables tables;
  private final Backend backend;
  private final Map<WriteKind, Layout> layouts = new ConcurrentHashMap<>();

  RangeOwners(Tables tables, Backend backend) {
    this.tables = tables;
    this.backend = backend;
  }

  void refreshOwners() {
    for (WriteKind kind : WriteKind.values()) {
      List<Backend.RangeOwner> ranges = backend.listRanges(tables.getName(kind));
      layouts.put(
          kind,
          new Layout(
              ranges.stream().mapToLong(range -> RowKeys.getPosition(range.startKey())).toArray(),
              ranges.stream().<@Nullable String>map(Backend.RangeOwner::serverAddress).toList()));
    }
  }

  /** Returns null if the range was unassigned. */
  @Nullable String findOwner(WriteKind kind, long position) {
    Layout layout = layouts.get(kind);
    if (layout == null) {
      return null;
    }
    int index = Arrays.binarySearch(layout.startPositions, position);
    return layout.serverAddresses.get(index >= 0 ? index : -index - 2);
  }
}
