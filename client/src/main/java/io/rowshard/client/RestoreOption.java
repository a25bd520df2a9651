package io.rowshard.client;

/** Permits a restore that {@link Admin#restoreSnapshot} otherwise refuses. */
public enum RestoreOption {
  /**
   * Accepts a copy that has lost runs. The new table may then lack rows, and have overwritten or
   * deleted cells.
   */
  ALLOW_DAMAGED,

  /**
   * Accepts a snapshot whose time is over 5 s ahead of the cluster's. Until the cluster reaches
   * that time, the new table treats it as the present: a put with an earlier timestamp fails with
   * {@link ErrorCode#TIME_UNCONFIRMED}, and so does a current event whose key may have expired by
   * then.
   */
  ALLOW_FUTURE_SNAPSHOT
}
