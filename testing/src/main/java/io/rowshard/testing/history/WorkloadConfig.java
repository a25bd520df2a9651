package io.rowshard.testing.history;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The shape of a {@link Workload}.
 *
 * @param tables the tables to write, which must exist and be empty
 * @param activeRowCount how many rows receive writes at any time; a few receive most of them
 * @param maxValueBytes the longest value of a put, at least 1; an appended entry is an eighth of it
 */
public record WorkloadConfig(List<String> tables, int activeRowCount, int maxValueBytes) {
  public WorkloadConfig {
    tables = List.copyOf(tables);
    checkArgument(!tables.isEmpty(), "tables must not be empty");
    checkArgument(activeRowCount > 0, "activeRowCount=%s must be positive", activeRowCount);
    checkArgument(maxValueBytes > 0, "maxValueBytes=%s must be positive", maxValueBytes);
  }

  /** Returns the keys that split a table into {@code rangeCount} equal parts of the key space. */
  public static List<byte[]> createSplitKeys(int rangeCount) {
    long stride = Long.divideUnsigned(-1L, rangeCount);
    return IntStream.range(1, rangeCount)
        .mapToObj(index -> Longs.toByteArray(stride * index))
        .toList();
  }
}
