package io.rowshard.cli.data;

import java.util.List;
import picocli.CommandLine.Option;

/** The flags of {@code import} that settle what a CSV file without metadata leaves ambiguous. */
final class CsvReadOptions {
  /** The meaning of a double quote at the start of a field. */
  enum Quoting {
    /** As {@link #STANDARD}, except for a line break in a tab-separated file. */
    CHECKED,
    /** It starts a quoted field, as in RFC 4180. */
    STANDARD,
    /** It is text. */
    NONE
  }

  @Option(
      names = "--quoting",
      paramLabel = "MODE",
      description =
          "Of CSV: standard (quotes enclose values), none (quotes are text), or checked (default),"
              + " which is standard but rejects a quoted line break in a tab-separated file.")
  Quoting quoting = Quoting.CHECKED;

  @Option(
      names = "--legacy-export",
      description =
          "Reads a CSV file without _rowshard as an export of an earlier release or with --plain:"
              + " removes the apostrophe before a formula, and accepts quoted line breaks.")
  boolean isLegacyExport;

  @Option(
      names = "--single-header",
      description =
          "Reads a CSV line that contains the key column's name as a record. By default, such a"
              + " line stops the import, because it may be another header.")
  boolean hasSingleHeader;

  @Option(
      names = "--allow-short-records",
      description =
          "Reads the fields that a CSV record lacks at its end as empty. By default, it is rejected.")
  boolean allowsShortRecords;

  /** Returns whether export's conventions apply to the file with this {@code header}. */
  boolean isExport(List<String> header) {
    return isLegacyExport || CsvHeader.hasMetadata(header);
  }

  /** Returns the escaping of {@code header}, and of each record that does not name its own. */
  FormulaEscaping getEscaping(List<String> header) {
    return isExport(header) ? FormulaEscaping.START : FormulaEscaping.NONE;
  }
}
