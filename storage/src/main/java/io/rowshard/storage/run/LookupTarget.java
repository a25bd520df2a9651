package io.rowshard.storage.run;

import io.rowshard.storage.entry.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;

/**
 * A section of a run, with the requests that it may answer. It keeps no index in memory.
 *
 * @param isFragment whether the section is a part of a large entry
 * @param requests in ascending order
 */
record LookupTarget(
    long offset,
    int length,
    SectionIndex.Kind kind,
    boolean isFragment,
    List<CellRequest> requests) {

  /** Returns the target for section {@code index} of {@code sections}. */
  static LookupTarget of(
      SectionIndex sections, int index, boolean isFragment, List<CellRequest> requests) {
    return new LookupTarget(
        sections.getOffset(index),
        sections.getLength(index),
        sections.getKind(index),
        isFragment,
        requests);
  }

  /** Moves the requests that {@code selector} accepts to a new target for the same section. */
  LookupTarget takeRequests(Predicate<CellRequest> selector) {
    List<CellRequest> taken = new ArrayList<>();
    requests.removeIf(request -> selector.test(request) && taken.add(request));
    return new LookupTarget(offset, length, kind, isFragment, taken);
  }

  /**
   * Passes the ascending {@code requests} to {@code consumer}, grouped by the section that may hold
   * their key. Returns the requests that no section can hold.
   */
  static List<CellRequest> groupBySection(
      SectionIndex sections,
      List<CellRequest> requests,
      Function<CellId, Slice> keyFunction,
      ObjIntConsumer<List<CellRequest>> consumer) {
    List<CellRequest> absent = new ArrayList<>();
    for (int start = 0, end; start < requests.size(); start = end) {
      Slice key = keyFunction.apply(requests.get(start).id);
      int index = sections.find(key);
      end = start + 1;
      if (index == sections.getCount()
          || (sections.isLarge(index) && sections.getLastKey(index).compare(key) != 0)) {
        absent.add(requests.get(start));
        continue;
      }
      Slice lastKey = sections.getLastKey(index);
      while (end < requests.size()
          && keyFunction.apply(requests.get(end).id).compare(lastKey) <= 0) {
        end++;
      }
      consumer.accept(new ArrayList<>(requests.subList(start, end)), index);
    }
    return absent;
  }

  boolean isLarge() {
    return kind != SectionIndex.Kind.REGULAR;
  }

  long getEndOffset() {
    return offset + length;
  }

  /** Returns what distinguishes this part of a key's version in the cache. */
  long getCacheOffset() {
    return isFragment ? offset : RunCache.WHOLE_VERSION;
  }
}
