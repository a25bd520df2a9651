package io.rowshard.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares the records of a file with the marks on the first and the last record of each export in
 * it. They agree in any order of the records and for any number of exports, unless some are
 * missing.
 */
final class ExportMarks {
  /** Starts a metadata field, so that a truncated field has it if it has any property. */
  static final String FIRST = "first=true";

  /** Ends a metadata field, so that a truncated field lacks it. */
  static final String LAST = "last=true";

  /** The metadata field of the only record of an export without rows. */
  static final String EMPTY_EXPORT = FIRST + "&" + LAST;

  /** Earlier releases ignore a property of this name, and refuse any new one. */
  private static final String LINES_PREFIX = "lines=";

  private static final Pattern LINES =
      Pattern.compile("(?:^|&)" + LINES_PREFIX + "([0-9a-f]{8})(?:\\.(\\d{1,18}))?(?:&|$)");
  private static final Splitter PROPERTIES = Splitter.on('&');

  /** The IDs of the exports whose marks were read. Those of release 0.3.0 have an empty ID. */
  private final Multiset<String> firstIds = HashMultiset.create();

  private final Multiset<String> lastIds = HashMultiset.create();
  private long expectedRecordCount;

  /** Omits the records that a user has added, which have no timestamp. */
  private long exportedRecordCount;

  private boolean hasDamagedMark;
  private boolean hasFragment;

  /** Depends only on the content, so that equal tables have equal exports. */
  static String computeExportId(FileRecord firstRecord) {
    String content = firstRecord.fields() + firstRecord.metadata().format();
    return Hashing.crc32c().hashString(content, UTF_8).toString();
  }

  /** Returns the properties that start the metadata field of an export's first record. */
  static String formatFirst(String exportId, boolean isLast) {
    return isLast ? FIRST : FIRST + "&" + LINES_PREFIX + exportId;
  }

  /** Returns the properties that end the metadata field of an export's last record. */
  static String formatLast(String exportId, long recordCount) {
    return LINES_PREFIX + exportId + "." + recordCount + "&" + LAST;
  }

  /** Counts a record with the metadata field {@code text}, which may be invalid or empty. */
  void countRecord(String text) {
    exportedRecordCount += isExported(text) ? 1 : 0;
    if (!text.contains("=true") && !text.contains(LINES_PREFIX)) {
      return;
    }
    Matcher lines = LINES.matcher(text);
    boolean hasLines = lines.find();
    String exportId = hasLines ? lines.group(1) : "";
    hasDamagedMark |= hasLines && !text.contains(FIRST) && !text.contains(LAST);
    for (String property : PROPERTIES.split(text)) {
      if (property.equals(FIRST)) {
        firstIds.add(exportId);
      } else if (property.equals(LAST)) {
        lastIds.add(exportId);
        if (hasLines && lines.group(2) != null) {
          expectedRecordCount += Long.parseLong(lines.group(2));
        }
      }
    }
  }

  /** Records a line that cannot be parsed. */
  void countInvalidLine(String line) {
    hasDamagedMark |= line.contains(FIRST) || line.contains(LAST);
  }

  /** Records text that, in a file of exports, is the start of one that lacks all its records. */
  void countFragment() {
    hasFragment = true;
  }

  boolean isLastRecordMissing() {
    return firstIds.size() > lastIds.size();
  }

  /** Returns the cause for {@link RecordReader#findTruncation}, or null. */
  @Nullable String findTruncation() {
    if (firstIds.size() < lastIds.size()) {
      return "an export's first record, whose field %s starts with '%s', is missing"
          .formatted(RecordMetadata.FIELD, FIRST);
    } else if (!firstIds.equals(lastIds)) {
      return "an export's last record, whose field %s ends with '%s', is missing"
          .formatted(RecordMetadata.FIELD, LAST);
    } else if (exportedRecordCount < expectedRecordCount) {
      return "it has %d of the %d exported records"
          .formatted(exportedRecordCount, expectedRecordCount);
    } else if (expectedRecordCount > 0
        && exportedRecordCount > expectedRecordCount
        && !firstIds.contains("")) {
      return "%d records have a timestamp in %s, but belong to no export with a first and a last record"
          .formatted(exportedRecordCount - expectedRecordCount, RecordMetadata.FIELD);
    } else if (hasDamagedMark || (hasFragment && !firstIds.isEmpty())) {
      return "an export ends inside a record or after its header";
    }
    return null;
  }

  static boolean isExported(String metadataText) {
    return metadataText.startsWith("timestamp=") || metadataText.contains("&timestamp=");
  }

  static boolean isMark(String property) {
    return property.equals(FIRST) || property.equals(LAST) || property.startsWith(LINES_PREFIX);
  }

  static String removeMarks(String text) {
    return PROPERTIES
        .splitToStream(text)
        .filter(property -> !isMark(property))
        .collect(Collectors.joining("&"));
  }
}
