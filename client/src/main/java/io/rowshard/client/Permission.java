package io.rowshard.client;

/** What a client identity may do with a table when the cluster uses TLS. */
public enum Permission {
  /** Gets and scans. With {@link #WRITE}, it permits every mutation. */
  READ,
  /**
   * Puts and deletes that do not read the row, so without a condition. Revoking it also revokes
   * {@link #UPDATE}.
   */
  WRITE,
  /**
   * Increments, appends, and deletes with a column range or a timestamp, without {@link #READ}.
   * Their outcomes reveal counters, and the names, lengths and timestamps of other cells. It needs
   * {@link #WRITE}. Until an upgrade from 0.2.0 is finalized, every writer has it.
   */
  UPDATE
}
