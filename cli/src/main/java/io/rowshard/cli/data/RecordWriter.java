package io.rowshard.cli.data;

import java.io.IOException;
import java.util.Iterator;

/** Writes the records of an export file. */
interface RecordWriter {
  void writeRecord(FileRecord record) throws IOException;

  /** Writes whatever distinguishes an export without rows from a truncated one. */
  default void writeEmptyExport() throws IOException {}

  /** Writes all records of an export, with the {@link ExportMarks}. */
  default void writeExport(Iterator<FileRecord> records) throws IOException {
    if (!records.hasNext()) {
      writeEmptyExport();
    }
    for (boolean isFirst = true; records.hasNext(); isFirst = false) {
      FileRecord record = records.next();
      record.metadata().isFirst = isFirst;
      record.metadata().isLast = !records.hasNext();
      writeRecord(record);
    }
  }
}
