package io.rowshard.cli.data;

import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The records of an import file. */
interface RecordReader {
  /** The field that a file of rejected rows adds before all others. */
  String ERROR_FIELD = "_error";

  /** One record, which may be malformed. */
  interface InputRecord {
    long getLineNumber();

    /**
     * Returns the fields that have a value, by name.
     *
     * @throws IllegalArgumentException if the record is malformed
     */
    Map<String, String> parseFields();

    /** Returns this record as a line of the file of rejected rows. */
    String formatRejection(String reason);
  }

  /** Returns the next record that is not blank, or null at the end. */
  @Nullable InputRecord readRecord() throws IOException;

  /** Returns whether a record can have a field with this name. */
  boolean allowsField(String name);

  /** Returns what a file of rejected rows starts with. */
  String formatRejectionHeader();
}
