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
   * that time, the new table treats it as the present: a current event time can fail with {@link
   * ErrorCode#KEY_EXPIRED}, and a put with a current timestamp can fail or have no effect.
   */
  ALLOW_FUTURE_SNAPSHOT
}
