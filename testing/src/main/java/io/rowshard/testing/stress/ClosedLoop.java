package io.rowshard.testing.stress;

import io.rowshard.client.RowshardException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;

/** Threads that each repeat an iteration for {@link #DURATION}, beside a {@link Probe}. */
final class ClosedLoop {
  static final Duration DURATION = Duration.ofSeconds(20);

  interface Iteration {
    /** A {@link RowshardException}, also from a future, counts the iteration as failed. */
    void run(int threadIndex, int iterationIndex);
  }

  private final Iteration iteration;
  private final AtomicLong completedCount = new AtomicLong();
  private final AtomicLong failedCount = new AtomicLong();

  private ClosedLoop(Iteration iteration) {
    this.iteration = iteration;
  }

  static void measureWithProbe(StressRun run, int threadCount, Iteration iteration) {
    ClosedLoop loop = new ClosedLoop(iteration);
    run.measureWithProbe(() -> StressRun.runInParallel(threadCount, loop::repeatIteration));
    run.addFigure("iterations", loop.completedCount.get());
    run.addFigure("failed_iterations", loop.failedCount.get());
    if (loop.completedCount.get() == 0) {
      throw new AssertionError("no iteration completed");
    }
  }

  private void repeatIteration(int threadIndex) {
    long startNanos = System.nanoTime();
    for (int index = 0; System.nanoTime() - startNanos < DURATION.toNanos(); index++) {
      try {
        iteration.run(threadIndex, index);
        completedCount.incrementAndGet();
      } catch (RowshardException e) {
        countFailure(e);
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof RowshardException cause)) {
          throw e;
        }
        countFailure(cause);
      }
    }
  }

  private void countFailure(RowshardException failure) {
    if (failedCount.incrementAndGet() == 1) {
      System.out.println("first failure: " + failure.getMessage());
    }
  }
}
