package io.rowshard.testing.stress;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.cli.LocalNode;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.OverflowPolicy;
import io.rowshard.client.RowshardClient;
import io.rowshard.testing.process.TestCluster;
import io.rowshard.testing.process.Waits;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** Writers fill their buffers while one server has a fault for 10 s. */
final class FullBuffers {
  /** What happens to the server. */
  enum Fault {
    KILL,
    PAUSE,
    /** Stops the process for 400 ms of every 500 ms. */
    THROTTLE
  }

  private static final Duration PHASE = Duration.ofSeconds(10);
  private static final int RANGES_PER_SERVER = 50;
  private static final int BURST_CLIENT_COUNT = 4;
  private static final int BURST_ROW_COUNT = 3_000;
  private static final int BULK_CLIENT_COUNT = 2;

  private FullBuffers() {}

  /** Each client writes bursts of three times its 1 MiB buffer, with 0 to 1 s between them. */
  static void writeBursts(StressRun run, Fault fault) {
    ClientConfig.Builder config = ClientConfig.builder().bufferBytes(1 << 20);
    writeThroughFault(run, fault, config, BURST_CLIENT_COUNT, Duration.ofSeconds(1));
  }

  /** Each client writes as fast as {@link OverflowPolicy#BLOCK} lets it. */
  static void writeInBulk(StressRun run, Fault fault) {
    ClientConfig.Builder config = ClientConfig.builder().overflowPolicy(OverflowPolicy.BLOCK);
    writeThroughFault(run, fault, config, BULK_CLIENT_COUNT, Duration.ZERO);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The tracker tracks the outcomes.
  private static void writeThroughFault(
      StressRun run, Fault fault, ClientConfig.Builder config, int clientCount, Duration maxGap) {
    TestCluster cluster = run.getCluster();
    RowTracker tracker = new RowTracker(run, RANGES_PER_SERVER * cluster.getServers().size());
    List<RowshardClient> clients =
        Stream.generate(() -> run.connectClient(config)).limit(clientCount).toList();
    AtomicBoolean isStopped = new AtomicBoolean();
    LongAccumulator maxBlockNanos = new LongAccumulator(Math::max, 0);
    IntConsumer writer =
        index -> {
          SplittableRandom random = new SplittableRandom(index);
          while (!isStopped.get()) {
            for (int i = 0; i < BURST_ROW_COUNT; i++) {
              long startNanos = System.nanoTime();
              tracker.writeRow(clients.get(index));
              maxBlockNanos.accumulate(System.nanoTime() - startNanos);
            }
            Waits.sleep(Duration.ofNanos(random.nextLong(maxGap.toNanos() + 1)));
          }
        };
    CompletableFuture<Void> load =
        StressRun.startThread(() -> StressRun.runInParallel(clientCount, writer));
    LocalNode target = cluster.getServers().get(0);
    List<String> owners;
    try {
      Waits.sleep(PHASE);
      owners = tracker.listOwners();
      run.allowEviction();
      injectFault(cluster, target, fault);
      Waits.sleep(PHASE.dividedBy(2));
    } finally {
      isStopped.set(true);
    }
    load.join();
    tracker.awaitOutcomes();
    run.addFigure(
        "failed_in_unaffected_ranges",
        tracker.countFailedRows(index -> !owners.get(index).equals(cluster.getAddress(target))));
    run.addFigure("max_block_ms", NANOSECONDS.toMillis(maxBlockNanos.get()));
    tracker.verifyRows();
  }

  private static void injectFault(TestCluster cluster, LocalNode target, Fault fault) {
    switch (fault) {
      case KILL -> {
        cluster.kill(target);
        Waits.sleep(PHASE);
      }
      case PAUSE -> pauseFor(cluster, target, PHASE);
      case THROTTLE -> {
        for (int i = 0; i < 2 * PHASE.toSeconds(); i++) {
          pauseFor(cluster, target, Duration.ofMillis(400));
          Waits.sleep(Duration.ofMillis(100));
        }
      }
    }
  }

  private static void pauseFor(TestCluster cluster, LocalNode target, Duration duration) {
    cluster.pause(target);
    Waits.sleep(duration);
    cluster.resume(target);
  }
}
