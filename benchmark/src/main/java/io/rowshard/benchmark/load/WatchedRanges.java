package io.rowshard.benchmark.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.rowshard.benchmark.backend.Backend;
import io.rowshard.benchmark.workload.RowKeys;
import io.rowshard.benchmark.workload.Tables;
import io.rowshard.benchmark.workload.Watch;
import io.rowshard.benchmark.workload.Workload;
import io.rowshard.benchmark.workload.WriteKind;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/** Maps a write to its group: 0, or 1 plus the index of the watch that selects it. Thread-safe. */
final class WatchedRanges {
  private final List<Watch> watches;
  private final Tables tables;
  private final Backend backend;

  /** For each watch, the key positions that its servers own in each table. */
  private final AtomicReferenceArray<Map<WriteKind, RangeSet<Long>>> ownedPositions;

  WatchedRanges(Workload workload, Backend backend) {
    this.backend = backend;
    watches = workload.checks().watches();
    tables = workload.tables();
    ownedPositions = new AtomicReferenceArray<>(watches.size());
    for (int index = 0; index < watches.size(); index++) {
      checkArgument(
          refreshOwnership(index),
          "--watch names server=%s, which owns no range",
          watches.get(index).formatServers());
    }
  }

  /** Looks up the ranges of a watch's servers, and keeps the previous ones if they own none. */
  boolean refreshOwnership(int watchIndex) {
    List<String> serverAddresses = watches.get(watchIndex).serverAddresses();
    Map<WriteKind, RangeSet<Long>> owned = new EnumMap<>(WriteKind.class);
    for (WriteKind kind : WriteKind.values()) {
      RangeSet<Long> positions = TreeRangeSet.create();
      long end = RowKeys.POSITION_COUNT;
      for (Backend.RangeOwner range : Lists.reverse(backend.listRanges(tables.getName(kind)))) {
        long start = RowKeys.getPosition(range.startKey());
        if (range.serverAddress() != null && serverAddresses.contains(range.serverAddress())) {
          positions.add(Range.closedOpen(start, end));
        }
        end = start;
      }
      if (!positions.isEmpty()) {
        owned.put(kind, ImmutableRangeSet.copyOf(positions));
      }
    }
    if (!owned.isEmpty()) {
      ownedPositions.set(watchIndex, owned);
    }
    return !owned.isEmpty();
  }

  /** Returns whether a watch selects any put in {@code second}. */
  boolean selectsPuts(int second) {
    return IntStream.range(0, watches.size())
        .anyMatch(
            index ->
                watches.get(index).containsSecond(second)
                    && ownedPositions.get(index).containsKey(WriteKind.PUT));
  }

  boolean isReadBack(int group, long writeId) {
    return group != 0 && watches.get(group - 1).isReadBack(writeId);
  }

  int getGroup(WriteKind kind, long position, int second) {
    for (int index = 0; index < watches.size(); index++) {
      if (watches.get(index).containsSecond(second)) {
        RangeSet<Long> positions = ownedPositions.get(index).get(kind);
        if (positions != null && positions.contains(position)) {
          return index + 1;
        }
      }
    }
    return 0;
  }
}
