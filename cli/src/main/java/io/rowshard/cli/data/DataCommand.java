package io.rowshard.cli.data;

import static java.util.Objects.requireNonNull;

import io.rowshard.client.Row;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A command on one table's rows. */
@Command(sortOptions = false, abbreviateSynopsis = true)
abstract class DataCommand implements Callable<Integer> {
  static final int EXIT_ROW_NOT_FOUND = 3;
  static final int EXIT_ROWS_REJECTED = 4;
  static final int EXIT_OUTCOME_UNKNOWN = 5;

  @Parameters(index = "0", paramLabel = "TABLE")
  String table = "";

  @Mixin KeyFormat keys = new KeyFormat();
  @Mixin CellFormat cells = new CellFormat();
  @Mixin Output output = new Output();
  @Mixin ClientOptions clientOptions = new ClientOptions();

  /** Formats a row as one JSON object, or as a line of key, column and value for each cell. */
  final String formatRow(Row row) {
    Map<String, Object> values = new LinkedHashMap<>();
    List<String> lines = new ArrayList<>();
    String key = keys.getEncoding().formatForDisplay(row.getKey());
    for (byte[] name : row.getColumns()) {
      String column = cells.columnEncoding.formatForDisplay(name);
      byte[] value = requireNonNull(row.getValue(name));
      Long counter = cells.findCounter(column, value);
      if (output.isJson()) {
        values.put(column, counter != null ? counter : cells.valueEncoding.toJson(value));
      } else {
        lines.add(
            key
                + "\t"
                + column
                + "\t"
                + (counter != null ? counter : cells.valueEncoding.formatForDisplay(value)));
      }
    }
    return output.isJson()
        ? Output.formatJson(
            Output.createObject("key", keys.getEncoding().toJson(row.getKey()), "cells", values))
        : String.join("\n", lines);
  }
}
