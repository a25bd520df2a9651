package io.rowshard.testing.process;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.rowshard.client.RowshardException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waits for conditions that a correct cluster must reach. */
public final class Waits {
  /** A condition that takes longer is taken to be unreachable, even on an overloaded machine. */
  public static final Duration LIVENESS_TIMEOUT = Duration.ofMinutes(3);

  /** How long a range may stay unavailable while the cluster is able to recover it (P5). */
  static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private Waits() {}

  /**
   * Polls {@code condition} until it holds. A {@link RowshardException} counts as false.
   *
   * @throws AssertionError after {@link #LIVENESS_TIMEOUT}
   */
  public static void waitUntil(String description, BooleanSupplier condition) {
    waitForValue(
        description, () -> condition.getAsBoolean() ? Optional.of(true) : Optional.empty());
  }

  /** Like {@link #waitUntil}, and returns the first value that {@code supplier} provides. */
  public static <T> T waitForValue(String description, Supplier<Optional<T>> supplier) {
    long deadlineNanos = System.nanoTime() + LIVENESS_TIMEOUT.toNanos();
    RowshardException lastFailure = null;
    do {
      try {
        Optional<T> value = supplier.get();
        if (value.isPresent()) {
          return value.get();
        }
      } catch (RowshardException e) {
        lastFailure = e;
      }
      sleep(POLL_INTERVAL);
    } while (System.nanoTime() - deadlineNanos < 0);
    throw new AssertionError(
        "timeout=" + LIVENESS_TIMEOUT + " expired before " + description, lastFailure);
  }

  /** Repeats {@code call} until it does not throw {@link RowshardException}. */
  public static void retryUntilSuccess(String description, Runnable call) {
    waitUntil(
        description,
        () -> {
          call.run();
          return true;
        });
  }

  /**
   * Like {@link #retryUntilSuccess}, but {@code call} must have returned within {@code timeout}.
   */
  static void retryUntilSuccessWithin(Duration timeout, String description, Runnable call) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    retryUntilSuccess(description, call);
    Duration elapsed = stopwatch.elapsed();
    if (elapsed.compareTo(timeout) > 0) {
      throw new AssertionError(
          "it took %s, over timeout=%s, until %s".formatted(elapsed, timeout, description));
    }
  }

  public static void sleep(Duration duration) {
    Uninterruptibles.sleepUninterruptibly(duration);
  }
}
