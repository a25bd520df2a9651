package io.rowshard.cli.data;

import java.io.IOException;
import java.util.Iterator;

/** Writes the records of an export file. */
interface RecordWriter {
  void writeRecord(FileRecord record) throws IOException;

  /** Writes whatever distinguishes an export without rows from a truncated one. */
  void writeEmptyExport() throws IOException;

  /** Writes all records of an export, with the {@link ExportMarks}. */
  default void writeExport(Iterator<FileRecord> records) throws IOException {
    if (!records.hasNext()) {
      writeEmptyExport();
    }
    String exportId = "";
    for (long recordCount = 1; records.hasNext(); recordCount++) {
      FileRecord record = records.next();
      if (recordCount == 1) {
        exportId = ExportMarks.computeExportId(record);
        record.metadata().firstMark = ExportMarks.formatFirst(exportId, !records.hasNext());
      }
      if (!records.hasNext()) {
        record.metadata().lastMark = ExportMarks.formatLast(exportId, recordCount);
      }
      writeRecord(record);
    }
  }
}
