package io.rowshard.storage;

import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.CompoundMutation.Check;
import io.rowshard.protocol.client.CompoundMutation.Step;
import io.rowshard.storage.ColumnLookup.Need;
import io.rowshard.storage.entry.Slice;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The distinct columns of a {@link CompoundMutation}, ascending, and what it must read of each. One
 * sort gives each step the index of its column, so evaluating a step compares no names.
 */
final class CompoundColumns {
  private final List<Slice> names = new ArrayList<>();

  /** Null for a column that is only overwritten. */
  private final List<@Nullable Need> needs = new ArrayList<>();

  /** By the index of each step, and then of the condition. */
  private final int[] columnIndexes;

  /** {@code listedColumns} are those that column ranges cover, in any order and with duplicates. */
  CompoundColumns(CompoundMutation compound, List<Slice> listedColumns) {
    List<Slice> usedNames = new ArrayList<>();
    compound.steps().forEach(step -> usedNames.add(Slice.of(step.column())));
    Check check = compound.check();
    if (check != null) {
      usedNames.add(Slice.of(check.column()));
    }
    usedNames.addAll(listedColumns);
    columnIndexes = new int[usedNames.size()];
    int[] order = IntStream.range(0, usedNames.size()).toArray();
    IntArrays.mergeSort(order, (left, right) -> usedNames.get(left).compare(usedNames.get(right)));
    for (int useIndex : order) {
      Slice name = usedNames.get(useIndex);
      if (names.isEmpty() || names.get(names.size() - 1).compare(name) != 0) {
        names.add(name);
        needs.add(null);
      }
      int index = names.size() - 1;
      columnIndexes[useIndex] = index;
      Need need = findNeed(compound, useIndex);
      if (need != null) {
        needs.set(index, needs.get(index) == null || needs.get(index) == need ? need : Need.VALUE);
      }
    }
  }

  private static @Nullable Need findNeed(CompoundMutation compound, int useIndex) {
    if (useIndex >= compound.steps().size()) {
      Check check = useIndex == compound.steps().size() ? compound.check() : null;
      return check != null && check.comparison().readsValue() ? Need.VALUE : Need.COUNTER;
    }
    Step step = compound.steps().get(useIndex);
    return switch (step.kind()) {
      case APPEND -> compound.returnsCells() ? Need.VALUE : Need.APPEND_BASE;
      case INCREMENT -> Need.COUNTER;
      default -> step.hasTimestamp() && !step.kind().hasColumnRange() ? Need.COUNTER : null;
    };
  }

  int getCount() {
    return names.size();
  }

  Slice getName(int index) {
    return names.get(index);
  }

  /** Returns the index of a step's column. The condition counts as the step after the last. */
  int getColumnIndex(int stepIndex) {
    return columnIndexes[stepIndex];
  }

  /** Returns the number of columns below {@code name}. */
  int countColumnsBelow(byte[] name) {
    int index = Collections.binarySearch(names, Slice.of(name), Slice::compare);
    return index < 0 ? -index - 1 : index;
  }

  boolean isRead(int index) {
    return needs.get(index) != null;
  }

  void forEachReadColumn(BiConsumer<Slice, Need> action) {
    for (int index = 0; index < names.size(); index++) {
      Need need = needs.get(index);
      if (need != null) {
        action.accept(names.get(index), need);
      }
    }
  }
}
