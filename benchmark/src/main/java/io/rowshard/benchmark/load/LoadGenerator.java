package io.rowshard.benchmark.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import io.rowshard.benchmark.backend.Backend;
import io.rowshard.benchmark.backend.BackendClient;
import io.rowshard.benchmark.backend.RequestCounts;
import io.rowshard.benchmark.report.ClientCounters;
import io.rowshard.benchmark.report.Measurements;
import io.rowshard.benchmark.verify.Verifiers;
import io.rowshard.benchmark.workload.Slice;
import io.rowshard.benchmark.workload.Threads;
import io.rowshard.benchmark.workload.Watch;
import io.rowshard.benchmark.workload.Workload;
import io.rowshard.benchmark.workload.WriteKind;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.stream.IntStream;

/** Connects one process's clients, and drives them through the phases of a run. */
public final class LoadGenerator {
  private static final int CONNECT_THREAD_COUNT = 16;
  private static final double CONNECTS_PER_SECOND = 1_000;
  private static final double ROWS_PER_SECOND_PER_DRIVER = 50_000;

  /** How long before a watch's window its server's ranges are looked up. */
  private static final int OWNERSHIP_LEAD_SECONDS = 2;

  private static final int OWNER_REFRESH_SECONDS = 3;

  /** How long after the delivery timeout a missing outcome counts as a wrong answer. */
  private static final int DRAIN_MARGIN_SECONDS = 60;

  private final Workload workload;
  private final Slice clientSlice;
  private final Backend backend;
  private final Verifiers verifiers;
  private final ProgressListener listener;
  private final WatchedRanges watchedRanges;
  private final RangeOwners owners;
  private final BackendClient[] clients;
  private final Map<Long, Long> allocatedBytesByThread = new HashMap<>();

  public LoadGenerator(
      Workload workload,
      Slice clientSlice,
      Backend backend,
      Verifiers verifiers,
      ProgressListener listener) {
    this.workload = workload;
    this.clientSlice = clientSlice;
    this.backend = backend;
    this.verifiers = verifiers;
    this.listener = listener;
    watchedRanges = new WatchedRanges(workload, backend);
    owners = new RangeOwners(workload.tables(), backend);
    owners.refreshOwners();
    clients = new BackendClient[(int) clientSlice.getLength()];
  }

  /** Opens the clients at a bounded rate and fills their location caches. */
  public void connectClients() {
    RateLimiter limiter = RateLimiter.create(CONNECTS_PER_SECOND);
    Threads.runInParallel(
        "connect",
        CONNECT_THREAD_COUNT,
        clients.length,
        index -> {
          limiter.acquire();
          clients[index] = backend.connect(workload.client());
          for (WriteKind kind : WriteKind.values()) {
            clients[index].loadLocations(workload.tables().getName(kind));
          }
        });
  }

  /** Returns when every write has an outcome in the history. */
  public Measurements run(RunClock clock) {
    Recorder recorder = new Recorder(workload, clock);
    ExecutorService background = Threads.createPool("monitor", 3, 1);
    try (ReadIssuer reads =
        new ReadIssuer(workload, recorder, verifiers.answers(), watchedRanges, clock)) {
      WriteIssuer writes =
          new WriteIssuer(workload, clock, verifiers, recorder, reads, watchedRanges, owners);
      background.execute(() -> followOwners(clock));
      CompletableFuture<Void> sampler =
          CompletableFuture.runAsync(() -> sampleSeconds(clock, recorder), background);
      CompletableFuture<Void> refresher =
          CompletableFuture.runAsync(() -> refreshOwnership(clock), background);
      int driverCount = getDriverCount();
      Threads.runInParallel(
          "driver",
          driverCount,
          driverCount,
          index -> {
            Slice offsets = new Slice(0, clients.length).getPart(index, driverCount);
            List<BackendClient> part =
                Arrays.asList(clients).subList((int) offsets.start(), (int) offsets.end());
            int firstClientIndex = (int) (clientSlice.start() + offsets.start());
            recorder.recordUnissued(
                new Driver(workload, clock, firstClientIndex, part, writes, reads).run());
          });
      CompletableFuture.allOf(sampler, refresher).join();
      awaitPendingRequests(writes, reads);
      writes.resolveUnknownWrites(Duration.ofSeconds(workload.client().deliveryTimeoutSeconds()));
      return recorder.copyMeasurements();
    } finally {
      background.shutdownNow();
    }
  }

  private int getDriverCount() {
    Workload.Traffic traffic = workload.traffic();
    if (traffic.rowsPerSecond() == 0 || traffic.watchedFraction() > 0) {
      return clients.length; // A client that blocks for backpressure must not delay another.
    }
    double rate = traffic.rowsPerSecond() * clients.length / traffic.clientCount();
    return Math.min(clients.length, (int) Math.ceil(rate / ROWS_PER_SECOND_PER_DRIVER));
  }

  private void awaitPendingRequests(WriteIssuer writes, ReadIssuer reads) {
    long timeoutSeconds = (long) workload.client().deliveryTimeoutSeconds() + DRAIN_MARGIN_SECONDS;
    long deadlineNanos = System.nanoTime() + SECONDS.toNanos(timeoutSeconds);
    while ((writes.getPendingCount() > 0 || reads.hasPendingReads())
        && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
    if (writes.getPendingCount() != 0) {
      verifiers
          .findings()
          .reportWrong(
              writes.getPendingCount()
                  + " writes have no outcome "
                  + timeoutSeconds
                  + " s after the end of the load");
    }
  }

  private void refreshOwnership(RunClock clock) {
    List<Watch> watches = workload.checks().watches();
    IntStream.range(0, watches.size())
        .boxed()
        .filter(index -> watches.get(index).fromSecond() > OWNERSHIP_LEAD_SECONDS)
        .sorted(Comparator.comparingInt(index -> watches.get(index).fromSecond()))
        .forEach(
            index -> {
              clock.sleepUntil(watches.get(index).fromSecond() - OWNERSHIP_LEAD_SECONDS);
              try {
                watchedRanges.refreshOwnership(index);
              } catch (RuntimeException e) {
                listener.onStatus("keeping the initial ranges of " + watches.get(index) + ": " + e);
              }
            });
  }

  private void followOwners(RunClock clock) {
    for (int second = OWNER_REFRESH_SECONDS;
        second < workload.phases().getEndSecond() && !Thread.currentThread().isInterrupted();
        second = clock.toSecond(System.nanoTime()) + OWNER_REFRESH_SECONDS) {
      clock.sleepUntil(second);
      try {
        owners.refreshOwners();
      } catch (RuntimeException e) {
        listener.onStatus("attributing writes to the previous owners of their ranges: " + e);
      }
    }
  }

  private void sampleSeconds(RunClock clock, Recorder recorder) {
    clock.sleepUntil(0);
    ClientCounters previous = sampleResources();
    for (int second = 0; second < workload.phases().getEndSecond(); second++) {
      clock.sleepUntil(second + 1);
      ClientCounters current = sampleResources();
      listener.onSecond(second, recorder.endSecond(second, current.minus(previous)));
      previous = current;
    }
  }

  private ClientCounters sampleResources() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long[] threadIds = threads.getAllThreadIds();
    long[] allocatedBytes = threads.getThreadAllocatedBytes(threadIds);
    for (int index = 0; index < threadIds.length; index++) {
      // Threads that have ended keep their last value, so that the sum never decreases.
      allocatedBytesByThread.merge(threadIds[index], allocatedBytes[index], Math::max);
    }
    RequestCounts requests = backend.getRequestCounts();
    return new ClientCounters(
        0,
        NANOSECONDS.toMillis(
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()),
        allocatedBytesByThread.values().stream().mapToLong(Long::longValue).sum() / 1_024,
        requests.writeRequestCount(),
        requests.sentBytes(),
        requests.locationRequestCount());
  }
}
