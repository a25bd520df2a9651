package io.rowshard.storage.entry;

import io.rowshard.storage.entry.EntryKey.Namespace;

/**
 * A range's clock at one moment, and the timestamps below which its entries are then expired.
 *
 * @param nowMillis the timestamp of a write at that moment
 */
public record Cutoffs(long nowMillis, long rowMillis, long idempotencyKeyMillis) {
  /** Returns cutoffs at which no row is expired. */
  public Cutoffs withoutRowExpiry() {
    return new Cutoffs(nowMillis, 0, idempotencyKeyMillis);
  }

  public long getCutoffMillis(Namespace namespace) {
    return namespace == Namespace.ROW ? rowMillis : idempotencyKeyMillis;
  }
}
