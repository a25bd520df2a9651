package io.rowshard.cli.data;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.Collection;
import java.util.List;

/**
 * Recognizes CSV records that may be several, merged by two quotes that were meant as text. The
 * result is valid CSV, so only the shape of the quoted lines can reveal it.
 */
final class StrayQuotes {
  private StrayQuotes() {}

  /** Returns whether a field has a line break and a delimiter, as merged records would have. */
  static boolean arePossible(Collection<String> fields, char delimiter) {
    for (String field : fields) {
      if (field.indexOf(delimiter) >= 0 && (field.indexOf('\n') >= 0 || field.indexOf('\r') >= 0)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether the record's lines look like records: most have the header's field count, or
   * all could be records without their last fields. In the second case, a space after a delimiter
   * indicates prose, such as a postal address.
   */
  static boolean areLikely(
      List<String> fields, char delimiter, String lineEnding, int headerFieldCount) {
    String text = String.join(String.valueOf(delimiter), fields);
    List<Integer> fieldCounts =
        Splitter.on(lineEnding)
            .splitToStream(text)
            .filter(line -> !line.isBlank())
            .map(line -> CharMatcher.is(delimiter).countIn(line) + 1)
            .toList();
    if (fieldCounts.size() < 2) {
      return false;
    }
    long completeCount = fieldCounts.stream().filter(count -> count == headerFieldCount).count();
    return 2 * completeCount > fieldCounts.size()
        || (fieldCounts.stream().allMatch(count -> count > 1 && count <= headerFieldCount)
            && !text.contains(delimiter + " "));
  }

  /** Returns the number of lines that a record with these fields occupies. */
  static int countLines(Collection<String> fields) {
    // The final delimiter makes an empty last line count.
    return (int) (String.join(",", fields) + ",").lines().count();
  }
}
