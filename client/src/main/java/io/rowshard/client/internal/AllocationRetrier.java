package io.rowshard.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Repeats the few actions that no caller could repeat, until the heap has space for them. */
final class AllocationRetrier {
  /** Each failed allocation costs the application a full garbage collection. */
  static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

  static {
    LockSupport.parkNanos(0); // Linking the call later could need memory.
  }

  private AllocationRetrier() {}

  /**
   * Runs {@code action} until it throws no {@link OutOfMemoryError}. It must be idempotent, and
   * must have been created in advance, because evaluating a lambda expression can allocate.
   */
  static <T> void runWithRetries(Consumer<T> action, T argument) {
    while (true) {
      try {
        action.accept(argument);
        return;
      } catch (OutOfMemoryError e) {
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
    }
  }
}
