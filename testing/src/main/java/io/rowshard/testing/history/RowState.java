package io.rowshard.testing.history;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The decoded content of a row.
 *
 * @param writeMask bit {@code i} is set if the effect of write {@code i} is visible
 * @param writeOrder the last visible writes in the order of application, as far as the content
 *     reveals it: all of them for a list, the last one for a put or for an increment's result, and
 *     none for a read of a counter
 * @param defect why no sequence of distinct writes produces the content; null if one does
 */
record RowState(long writeMask, List<Integer> writeOrder, @Nullable Defect defect) {
  static final RowState ABSENT = new RowState(0, List.of(), null);

  record Defect(Violation.Kind kind, String description) {}

  static RowState ofLastWrite(long writeMask, int lastWriteIndex) {
    return new RowState(writeMask, List.of(lastWriteIndex), null);
  }

  static RowState ofDefect(Violation.Kind kind, String description) {
    return new RowState(0, List.of(), new Defect(kind, description));
  }

  int getWriteCount() {
    return Long.bitCount(writeMask);
  }

  boolean containsWrite(int index) {
    return (writeMask >>> index & 1) != 0;
  }

  @Override
  public String toString() {
    if (defect != null) {
      return defect.description();
    }
    if (writeMask == 0) {
      return "absent";
    }
    List<Integer> writes =
        IntStream.range(0, Long.SIZE).filter(this::containsWrite).boxed().toList();
    return "writes=" + writes + (writeOrder.isEmpty() ? "" : " ending with " + writeOrder);
  }
}
