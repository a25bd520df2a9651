package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Writes CSV in two passes. The header depends on all records, so the caller passes them to {@link
 * #inspectRecord} while {@link #needsInspection} holds, and then calls {@link #writeHeader}.
 */
final class CsvRecordWriter implements RecordWriter {
  /** The most that a spreadsheet shows. */
  static final int MAX_COLUMN_COUNT = 16_384;

  private final Writer writer;
  private final FileOptions options;
  private final char delimiter;
  private final CsvLineFormat lineFormat;
  private final boolean hasSelectedColumns;

  /** Omits the metadata column. Formulas are still escaped. */
  private final boolean isPlain;

  private final Set<String> columns;

  /** The key column and then the other columns, without the metadata column. */
  private final Set<String> header = new LinkedHashSet<>();

  private final FormulaEscaping defaultEscaping;

  /** Applies, and is named in the metadata, where the default would be unsafe or misread. */
  private final FormulaEscaping explicitEscaping;

  private boolean headerNeedsExplicitEscaping;

  CsvRecordWriter(
      Writer writer, FileOptions options, Set<String> selectedColumns, boolean isPlain) {
    this.isPlain = isPlain;
    this.writer = writer;
    this.options = options;
    delimiter = options.getDelimiters().get(0);
    lineFormat = new CsvLineFormat(delimiter);
    hasSelectedColumns = !selectedColumns.isEmpty();
    columns = hasSelectedColumns ? new LinkedHashSet<>(selectedColumns) : new TreeSet<>();
    defaultEscaping = options.isRaw ? FormulaEscaping.NONE : FormulaEscaping.START;
    explicitEscaping = options.isRaw ? FormulaEscaping.NONE : FormulaEscaping.ALL;
  }

  /** Returns whether another record could change the header. */
  boolean needsInspection() {
    return !hasSelectedColumns;
  }

  void inspectRecord(FileRecord record) {
    columns.addAll(record.fields().keySet());
    checkArgument(
        hasSelectedColumns || columns.size() <= MAX_COLUMN_COUNT,
        "the rows have over %s columns; pass --columns, or use JSON Lines",
        MAX_COLUMN_COUNT);
  }

  void writeHeader() throws IOException {
    header.add(options.keyColumn);
    header.addAll(columns);
    checkArgument(
        !header.contains(""), "a CSV header cannot hold an empty column name; use JSON Lines");
    headerNeedsExplicitEscaping = header.stream().anyMatch(this::dependsOnEscaping);
    writeLine(
        header,
        RecordMetadata.FIELD,
        headerNeedsExplicitEscaping ? explicitEscaping : defaultEscaping);
  }

  @Override
  public void writeRecord(FileRecord record) throws IOException {
    String metadataText = completeMetadata(record);
    if (!header.containsAll(record.fields().keySet())) {
      throw new IOException(
          "row %s changed during the export and needs a column that the header lacks; list the columns in --columns, or use JSON Lines"
              .formatted(ByteEncoding.abbreviate(getKey(record))));
    }
    List<String> texts = new ArrayList<>(header.size());
    header.forEach(name -> texts.add(record.fields().getOrDefault(name, "")));
    writeLine(
        texts,
        metadataText,
        record.metadata().escaping == null ? defaultEscaping : explicitEscaping);
  }

  /** A header without cell columns already shows that there are no rows. */
  @Override
  public void writeEmptyExport() throws IOException {
    if (!isPlain && header.size() > 1) {
      writeLine(Collections.nCopies(header.size(), ""), ExportMarks.EMPTY_EXPORT, defaultEscaping);
    }
  }

  /** Adds what only CSV needs to the metadata of {@code record}, and returns its text. */
  private String completeMetadata(FileRecord record) {
    RecordMetadata metadata = record.metadata();
    Map<String, String> fields = record.fields();
    // Naming the escaping also distinguishes a record from a blank line.
    boolean isExplicit =
        headerNeedsExplicitEscaping
            || CsvHeader.isBlank(fields.values())
            || (!options.isRaw && FormulaEscaping.isUnsafeAsFirstField(getKey(record)));
    for (Map.Entry<String, String> field : fields.entrySet()) {
      String text = field.getValue();
      if (text.isEmpty()) {
        metadata.emptyColumns.add(field.getKey());
      }
      isExplicit |=
          options.isRaw
              ? dependsOnEscaping(text)
              : FormulaEscaping.hasInnerFormula(text, delimiter);
    }
    if (isExplicit) {
      metadata.escaping = explicitEscaping;
    }
    return metadata.format();
  }

  /** Returns whether import must know the escaping in use to restore {@code text}. */
  private boolean dependsOnEscaping(String text) {
    return options.isRaw
        ? !FormulaEscaping.START.unescape(text).equals(text)
        : FormulaEscaping.isEscapedDifferently(text);
  }

  private String getKey(FileRecord record) {
    return record.fields().getOrDefault(options.keyColumn, "");
  }

  private void writeLine(Collection<String> texts, String metadataText, FormulaEscaping escaping)
      throws IOException {
    List<String> fields = new ArrayList<>(texts.size() + 1);
    for (String text : texts) {
      fields.add(fields.isEmpty() ? escaping.escapeFirstField(text) : escaping.escape(text));
    }
    if (!isPlain) {
      fields.add(metadataText);
    }
    writer.write(lineFormat.formatLine(fields));
  }
}
