package io.rowshard.benchmark.verify;

import io.rowshard.benchmark.backend.BackendClient;
import io.rowshard.benchmark.backend.Outcome;

/**
 * Compares the rows of one table, within a slice of key positions, with the history. Thread-safe.
 */
interface TableCheck {
  /** Returns whether {@code rowId} can identify a row of this table. */
  boolean isValidRowId(long rowId);

  /** First pass: called once for each stored row. */
  void visitRow(long rowId, BackendClient.StoredRow row);

  /** Second pass: called once for each write that is saved or of unknown outcome. */
  void visitWrite(long rowId, long writeId, Outcome outcome);

  /** Called once after both passes. */
  default void finish() {}
}
