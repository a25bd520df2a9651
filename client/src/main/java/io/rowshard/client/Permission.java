package io.rowshard.client;

/** What a client identity may do with a table when the cluster uses TLS. */
public enum Permission {
  /** Gets and scans. With {@link #WRITE}, it permits every mutation. */
  READ,
  /** Puts and deletes without a condition. Revoking it also revokes {@link #UPDATE}. */
  WRITE,
  /**
   * Increments and appends without {@link #READ}. Their outcomes reveal counters and the lengths of
   * other cells. It needs {@link #WRITE}. Until an upgrade from 0.2.0 is finalized, every writer
   * has it.
   */
  UPDATE
}
