package io.rowshard.cli.data;

import java.io.IOException;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The records of an import file. */
interface RecordReader {
  /** The field that a file of rejected rows adds before all others. */
  String ERROR_FIELD = "_error";

  /** One record, which may be malformed. */
  interface InputRecord {
    long getLineNumber();

    /**
     * Returns the fields that have a value, and the metadata.
     *
     * @throws IllegalArgumentException if the record is malformed
     */
    FileRecord parseFields();

    /** Returns this record as a line of the file of rejected rows. */
    String formatRejection(String reason, UnaryOperator<String> metadataCompleter);

    /** Returns an upper estimate of the heap that this record retains. */
    long getMemoryBytes();
  }

  /** Returns the next record that is not blank, or null at the end. */
  @Nullable InputRecord readRecord() throws IOException;

  /** Returns the next record that may have metadata, or null if none follows. */
  @Nullable InputRecord skipToMetadata() throws IOException;

  /** Returns why the input is an incomplete export, or null. Call it after the last record. */
  @Nullable String findTruncation();

  /** Returns the name of the key column as the file spells it. */
  String getKeyField();

  /** Returns whether a record can have a field with this name. */
  boolean allowsField(String name);

  /** Returns what a file of rejected rows starts with. */
  String formatRejectionHeader();
}
