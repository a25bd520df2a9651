package io.rowshard.benchmark.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;

/** Relates {@link System#nanoTime} to the start of the run, which all processes share. */
public record RunClock(long startNanos) {
  public static RunClock startingAt(long startEpochMillis) {
    return new RunClock(
        System.nanoTime() + MILLISECONDS.toNanos(startEpochMillis - System.currentTimeMillis()));
  }

  public long toNanos(double second) {
    return startNanos + (long) (second * 1e9);
  }

  public int toSecond(long nanos) {
    return (int) NANOSECONDS.toSeconds(nanos - startNanos);
  }

  public double getElapsedSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  public void sleepUntil(double second) {
    Uninterruptibles.sleepUninterruptibly(
        Duration.ofNanos(Math.max(0, toNanos(second) - System.nanoTime())));
  }
}
