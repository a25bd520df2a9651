package io.rowshard.storage;

import java.util.function.BooleanSupplier;

/**
 * Describes the idempotency keys that a range may lack since an operator accepted a loss.
 *
 * @param eventTimeMillis no lost key has a later event time, or was used later without one
 * @param isRepairPending whether the operator has yet to declare that no lost key is replayed
 */
public record LostKeys(long eventTimeMillis, BooleanSupplier isRepairPending) {
  static final LostKeys NONE = new LostKeys(0, () -> false);
}
