package io.rowshard.testing.process;

import io.rowshard.cli.LocalNode;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Scenarios in which servers lose their CPUs in short pauses, as on a busy hypervisor. */
final class CpuFaults {
  private static final int MIN_PAUSE_MILLIS = 5;
  private static final int MAX_PAUSE_MILLIS = 150;

  private CpuFaults() {}

  /** The server runs for a tenth of the time, and must lose its ranges. */
  static void starveServerInShortPauses(FaultRun run) {
    LocalNode server = run.chooseOwner();
    stealCpu(
        run,
        List.of(server),
        0.9,
        () -> {
          run.waitUntilRangesMoveOff(server);
          run.waitUntilAvailable();
        });
  }

  /** Logs switch segments all the time, and one server crashes meanwhile. */
  static void stealCpuOfAllServers(FaultRun run) {
    TestCluster cluster = run.getCluster();
    stealCpu(run, cluster.getServers(), 0.3, () -> run.holdFault(15_000, 20_000));
    LocalNode victim = run.chooseOwner();
    stealCpu(
        run,
        cluster.getServers().stream().filter(server -> !server.equals(victim)).toList(),
        0.3,
        () -> {
          cluster.kill(victim);
          run.waitUntilAvailable();
        });
    cluster.start(victim);
  }

  /** Pauses each of {@code servers} for about {@code share} of the time that {@code task} takes. */
  private static void stealCpu(FaultRun run, List<LocalNode> servers, double share, Runnable task) {
    AtomicBoolean isFinished = new AtomicBoolean();
    SplittableRandom seeds = new SplittableRandom(run.getRandom().nextLong());
    List<CompletableFuture<Void>> pausers =
        servers.stream()
            .map(
                server -> {
                  SplittableRandom random = seeds.split();
                  return CompletableFuture.runAsync(
                      () -> pauseRepeatedly(run.getCluster(), server, share, random, isFinished),
                      pauser -> new Thread(pauser, "pauser-" + server).start());
                })
            .toList();
    try {
      task.run();
    } finally {
      isFinished.set(true);
    }
    pausers.forEach(CompletableFuture::join);
  }

  private static void pauseRepeatedly(
      TestCluster cluster,
      LocalNode server,
      double share,
      SplittableRandom random,
      AtomicBoolean isFinished) {
    while (!isFinished.get()) {
      long pauseMillis = random.nextLong(MIN_PAUSE_MILLIS, MAX_PAUSE_MILLIS + 1);
      cluster.pause(server);
      Waits.sleep(Duration.ofMillis(pauseMillis));
      cluster.resume(server);
      Waits.sleep(Duration.ofMillis((long) (pauseMillis * (1 - share) / share)));
    }
  }
}
