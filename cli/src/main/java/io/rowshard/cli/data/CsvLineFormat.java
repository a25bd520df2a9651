package io.rowshard.cli.data;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;

/** Joins fields to a CSV record, with the quotes that import needs to restore them. */
final class CsvLineFormat {
  private final CSVFormat format;
  private final CSVFormat quotedFormat;

  CsvLineFormat(char delimiter) {
    format = CSVFormat.RFC4180.builder().setDelimiter(delimiter).get();
    quotedFormat = format.builder().setQuoteMode(QuoteMode.ALL).get();
  }

  String formatLine(List<String> fields) {
    StringBuilder line = new StringBuilder();
    try {
      for (int i = 0; i < fields.size(); i++) {
        String field = fields.get(i);
        // Import trims any whitespace from unquoted fields, and the library quotes only for ASCII.
        (field.strip().equals(field) ? format : quotedFormat).print(field, line, i == 0);
      }
      format.println(line);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return line.toString();
  }
}
