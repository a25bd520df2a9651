package io.rowshard.benchmark.verify;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Doubles;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Reads puts back in the order of their outcomes, after a delay and at a bounded rate. A failed
 * read is repeated until its put may have expired, or until all reads have failed for {@code
 * retryTimeout}. Each put is either checked or reported as incomplete. Thread-safe.
 */
final class ReadBackQueue {
  /** What the queue does with a put. */
  interface Reader {
    /** Reads and checks {@code put}. The result fails if the store gave no answer. */
    CompletableFuture<?> checkPut(CompletedPut put);

    boolean mayHaveExpired(CompletedPut put);

    void reportIncomplete(CompletedPut put, String reason);
  }

  private record FailedRead(CompletedPut put, long failureNanos) {}

  private static final int MAX_PENDING_COUNT = 2_000_000;
  private static final int MIN_CONCURRENT_READS = 4;
  private static final int MAX_CONCURRENT_READS = 512;
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final Reader reader;
  private final long delayNanos;
  private final Duration retryTimeout;
  private final RateLimiter limiter;
  private final Semaphore readPermits;
  private final Queue<CompletedPut> unreadPuts = new ConcurrentLinkedQueue<>();
  private final Queue<FailedRead> failedReads = new ConcurrentLinkedQueue<>();
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final Thread thread = new Thread(this::readPuts, "bench-read-back");
  private volatile boolean isFinishing;

  /** The first failure since the last successful read. */
  private volatile @Nullable FailedRead firstFailure;

  ReadBackQueue(Reader reader, int delaySeconds, double readsPerSecond, Duration retryTimeout) {
    this.reader = reader;
    this.retryTimeout = retryTimeout;
    delayNanos = SECONDS.toNanos(delaySeconds);
    limiter = RateLimiter.create(readsPerSecond);
    // A server that resumes after a stall finds at most one second of reads waiting.
    readPermits =
        new Semaphore(
            (int)
                Doubles.constrainToRange(
                    readsPerSecond, MIN_CONCURRENT_READS, MAX_CONCURRENT_READS));
  }

  void start() {
    thread.setDaemon(true);
    thread.start();
  }

  void enqueue(CompletedPut put) {
    if (pendingCount.incrementAndGet() > MAX_PENDING_COUNT) {
      abandonPut(
          put, MAX_PENDING_COUNT + " puts are waiting; lower --sample-fraction or shorten --watch");
    } else {
      unreadPuts.add(put);
    }
  }

  /** Reads the remaining puts without their delay, at {@code readsPerSecond}. */
  void startFinishing(double readsPerSecond) {
    limiter.setRate(readsPerSecond);
    isFinishing = true;
  }

  void awaitTermination() {
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void readPuts() {
    while (!isFinishing || pendingCount.get() > 0) {
      CompletedPut put = pollDuePut(System.nanoTime());
      if (put == null) {
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      } else if (isFinishing && hasTimedOut()) {
        abandonPut(put, "no get has succeeded for " + retryTimeout.toSeconds() + " s");
      } else {
        readPut(put);
      }
    }
  }

  private @Nullable CompletedPut pollDuePut(long nowNanos) {
    FailedRead failed = failedReads.peek();
    if (failed != null && nowNanos - failed.failureNanos() >= RETRY_DELAY_NANOS) {
      return failedReads.remove().put();
    }
    CompletedPut put = unreadPuts.peek();
    return put != null && (isFinishing || nowNanos - put.completedNanos() >= delayNanos)
        ? unreadPuts.remove()
        : null;
  }

  private void readPut(CompletedPut put) {
    readPermits.acquireUninterruptibly();
    limiter.acquire();
    var unused =
        reader
            .checkPut(put)
            .whenComplete(
                (ignored, failure) -> {
                  if (failure == null) {
                    firstFailure = null;
                    pendingCount.decrementAndGet();
                  } else {
                    handleFailure(put, failure);
                  }
                  readPermits.release();
                });
  }

  private void handleFailure(CompletedPut put, Throwable failure) {
    FailedRead failed = new FailedRead(put, System.nanoTime());
    if (firstFailure == null) {
      firstFailure = failed;
    }
    if (reader.mayHaveExpired(put) || hasTimedOut()) {
      abandonPut(put, failure.toString());
    } else {
      failedReads.add(failed);
    }
  }

  private boolean hasTimedOut() {
    FailedRead failed = firstFailure;
    return failed != null && System.nanoTime() - failed.failureNanos() >= retryTimeout.toNanos();
  }

  private void abandonPut(CompletedPut put, String reason) {
    reader.reportIncomplete(put, reason);
    pendingCount.decrementAndGet();
  }
}
