package io.rowshard.storage;

import io.rowshard.protocol.proto.LossBound;
import java.util.function.BooleanSupplier;

/**
 * Describes the idempotency keys that a range may lack since an operator accepted a loss.
 *
 * @param isRepairPending whether the operator has yet to declare that no lost key is replayed
 */
public record LostKeys(LossBound bound, BooleanSupplier isRepairPending) {
  static final LostKeys NONE = new LostKeys(LossBound.getDefaultInstance(), () -> false);

  /** No lost key has a later event time, or was used later without one. */
  long eventTimeMillis() {
    return bound.getEventTimeMillis();
  }

  /** Returns whether the repair is pending, and a lost key would not have expired. */
  boolean awaitsRepair(long keyCutoffMillis) {
    return eventTimeMillis() > keyCutoffMillis && isRepairPending.getAsBoolean();
  }
}
