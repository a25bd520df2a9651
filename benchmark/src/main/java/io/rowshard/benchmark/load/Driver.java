package io.rowshard.benchmark.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.rowshard.benchmark.backend.BackendClient;
import io.rowshard.benchmark.workload.Phases;
import io.rowshard.benchmark.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One thread's arrival process, for a slice of the clients. */
final class Driver {
  /** Bounds the generator's wake-ups at high rates. The delay it adds counts as latency. */
  private static final long MIN_SLEEP_NANOS = 200_000;

  /** How long after the end of the run a delayed driver still issues writes. */
  private static final int CATCH_UP_SECONDS = 1;

  private final Workload workload;
  private final RunClock clock;
  private final int firstClientIndex;
  private final List<BackendClient> clients;
  private final WriteIssuer writes;
  private final ReadIssuer reads;
  private final SplittableRandom random;

  Driver(
      Workload workload,
      RunClock clock,
      int firstClientIndex,
      List<BackendClient> clients,
      WriteIssuer writes,
      ReadIssuer reads) {
    this.workload = workload;
    this.clock = clock;
    this.firstClientIndex = firstClientIndex;
    this.clients = clients;
    this.writes = writes;
    this.reads = reads;
    random = new SplittableRandom(workload.seed() + firstClientIndex).split();
  }

  /** Runs until the end of the last phase, and returns the number of writes left unissued. */
  long run() {
    if (workload.traffic().rowsPerSecond() > 0) {
      return runOpenLoop();
    }
    runClosedLoop();
    return 0;
  }

  /** One Poisson process with a random client for each arrival equals one process per client. */
  private long runOpenLoop() {
    Phases phases = workload.phases();
    double rate =
        workload.traffic().rowsPerSecond() * clients.size() / workload.traffic().clientCount();
    long endNanos = clock.toNanos(phases.getEndSecond());
    long abandonNanos = clock.toNanos(phases.getEndSecond() + CATCH_UP_SECONDS);
    // A process that joins late omits what was due earlier instead of sending it in a burst.
    long joinNanos = System.nanoTime() - SECONDS.toNanos(CATCH_UP_SECONDS);
    long unissuedCount = 0;
    double fullRateSeconds = 0;
    while (true) {
      fullRateSeconds += random.nextExponential() / rate;
      long scheduledNanos = clock.toNanos(phases.toElapsedSeconds(fullRateSeconds));
      if (scheduledNanos - endNanos >= 0) {
        return unissuedCount;
      }
      long nowNanos = System.nanoTime();
      for (; scheduledNanos - nowNanos > 0; nowNanos = System.nanoTime()) {
        LockSupport.parkNanos(Math.max(scheduledNanos - nowNanos, MIN_SLEEP_NANOS));
      }
      if (scheduledNanos - joinNanos < 0 || nowNanos - abandonNanos >= 0) {
        unissuedCount++;
      } else {
        issueOperations(scheduledNanos, null);
      }
    }
  }

  private void runClosedLoop() {
    Semaphore completion = workload.traffic().synchronous() ? new Semaphore(0) : null;
    Duration timeout = Duration.ofSeconds(2L * workload.client().deliveryTimeoutSeconds());
    long endNanos = clock.toNanos(workload.phases().getEndSecond());
    clock.sleepUntil(0);
    for (long nowNanos = System.nanoTime(); nowNanos - endNanos < 0; nowNanos = System.nanoTime()) {
      issueOperations(nowNanos, completion);
      if (completion != null && !Uninterruptibles.tryAcquireUninterruptibly(completion, timeout)) {
        return; // The drain reports the missing outcome.
      }
    }
  }

  private void issueOperations(long scheduledNanos, @Nullable Semaphore completion) {
    int offset = random.nextInt(clients.size());
    BackendClient client = clients.get(offset);
    writes.issueWrite(client, firstClientIndex + offset, scheduledNanos, completion);
    reads.issueReads(client, random, scheduledNanos);
  }
}
