package io.rowshard.runtime;

/** Combines the {@link Connection#setMaxInputDelay} of a loop's connections. Confined to it. */
final class InputDelays {
  private int urgentCount;
  private int deferrableCount;

  /** The lowest positive delay since {@link #deferrableCount} was last zero. */
  private long minDelayNanos = Connection.NO_INPUT_EXPECTED;

  /** Replaces the delay of one connection. A connection starts and ends without expected input. */
  void replaceDelay(long oldDelayNanos, long newDelayNanos) {
    if (newDelayNanos == 0) {
      urgentCount++;
    } else if (newDelayNanos != Connection.NO_INPUT_EXPECTED) {
      deferrableCount++;
      minDelayNanos = Math.min(minDelayNanos, newDelayNanos);
    }
    if (oldDelayNanos == 0) {
      urgentCount--;
    } else if (oldDelayNanos != Connection.NO_INPUT_EXPECTED && --deferrableCount == 0) {
      minDelayNanos = Connection.NO_INPUT_EXPECTED;
    }
  }

  /** Returns how long the loop may ignore its sockets. */
  long getMaxDelayNanos() {
    return urgentCount > 0 || deferrableCount == 0 ? 0 : minDelayNanos;
  }
}
