package io.rowshard.cli.data;

import com.google.common.base.Splitter;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Counts the marks on the first and the last record of each export in a file. The counts are equal
 * in any order of the records and for any number of exports, unless one has lost its end.
 */
final class ExportMarks {
  /** Starts a metadata field, so that a truncated field has it if it has any property. */
  static final String FIRST = "first=true";

  /** Ends a metadata field, so that a truncated field lacks it. */
  static final String LAST = "last=true";

  /** The metadata field of the only record of an export without rows. */
  static final String EMPTY_EXPORT = FIRST + "&" + LAST;

  private static final Splitter PROPERTIES = Splitter.on('&');

  private long openExportCount;

  /** Counts the marks of the metadata field {@code text}, which may be invalid. */
  void countMarks(String text) {
    for (String property : PROPERTIES.split(text)) {
      if (property.equals(FIRST)) {
        openExportCount++;
      } else if (property.equals(LAST)) {
        openExportCount--;
      }
    }
  }

  boolean isLastRecordMissing() {
    return openExportCount > 0;
  }

  /** Returns the cause for {@link RecordReader#findTruncation}, or null. */
  @Nullable String findTruncation() {
    return isLastRecordMissing()
        ? "an export's last record, whose field %s ends with '%s', is missing"
            .formatted(RecordMetadata.FIELD, LAST)
        : null;
  }

  static boolean isMark(String property) {
    return property.equals(FIRST) || property.equals(LAST);
  }

  static String removeMarks(String text) {
    return PROPERTIES
        .splitToStream(text)
        .filter(property -> !isMark(property))
        .collect(Collectors.joining("&"));
  }
}
