package io.rowshard.cli.data;

import java.io.IOException;

/** Writes the records of an export file. */
interface RecordWriter {
  void writeRecord(FileRecord record) throws IOException;
}
