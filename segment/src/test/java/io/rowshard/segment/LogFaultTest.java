package io.rowshard.segment;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.segment.TestCluster.Server;
import io.rowshard.simulator.SimulatedDisk.Snapshot;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A log under random faults. {@code -Drowshard.seedCount=N} runs more seeds. */
class LogFaultTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("rowshard.seedCount", 150));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void commitsAllGroupsOnceFaultsEnd(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.runLoad();
    scenario.heal();

    CompletableFuture<Void> confirmation = scenario.log.confirmOwnership();
    scenario.simulation.await(confirmation, ofSeconds(20));
    assertThat(scenario.log.committedLsn).isEqualTo(scenario.log.lastLsn);

    scenario.simulation.runFor(ofSeconds(20));
    assertThat(scenario.log.owner.process.getLiveBufferCount()).isZero();
    scenario.log.assertRecoverable(scenario.pickFollower());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void recoversEveryGroupThatEverCommitsAndConfirmsNoLaterBarrier(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.runLoad();
    TestLog log = scenario.log;
    log.close();
    if (scenario.random.nextInt(3) == 0) {
      Scenario.restart(log.owner, () -> {});
      scenario.ownerRunning = false;
    }

    // The first attempt races the former owner and the faults.
    CompletableFuture<List<Long>> recovery = log.recover(scenario.pickFollower(), 0);
    scenario.runLoad();
    scenario.heal();
    if (!recovery.isDone() || recovery.isCompletedExceptionally()) {
      recovery = log.recover(scenario.pickFollower(), 0);
      scenario.simulation.runUntil(recovery::isDone);
    }
    if (recovery.isCompletedExceptionally() && scenario.hasLostFiles) {
      // Without a running replica, a missing file blocks the recovery until an operator acts.
      log.declareReplicasLost(scenario.unreliableServer);
      recovery = log.recover(scenario.pickFollower(), 0);
    }
    List<Long> recoveredLsns = scenario.simulation.await(recovery);

    if (scenario.ownerRunning) {
      CompletableFuture<Void> confirmation = log.confirmOwnership();
      log.log.awaitBarrier(() -> confirmation.complete(null));
      log.append(10);
      scenario.simulation.runFor(ofSeconds(20));
      assertThat(confirmation).isNotDone();
    }
    log.assertComplete(recoveredLsns);
  }

  /** At most one disk loses synced data, and the owner's process is never ended by a fault. */
  private static final class Scenario {
    final TestCluster cluster;
    final Simulation simulation;
    final RandomGenerator random;
    final TestLog log;
    final Server unreliableServer;
    Snapshot oldDisk;
    boolean ownerRunning = true;
    boolean hasLostFiles;

    Scenario(long seed) {
      cluster = new TestCluster(seed, 3 + (int) (seed % 4), TestCluster.CONFIG);
      simulation = cluster.simulation;
      random = simulation.getRandom();
      log = cluster.openLog(cluster.getServer(1));
      unreliableServer = pickFollower();
      oldDisk = unreliableServer.getDisk().createSnapshot();
    }

    Server pickFollower() {
      return cluster.servers.get(random.nextInt(1, cluster.servers.size()));
    }

    void runLoad() {
      for (int step = 0; step < 150; step++) {
        if (ownerRunning && !log.owner.process.isPaused()) {
          switch (random.nextInt(10)) {
            case 0 -> log.log.confirmOwnership(() -> {});
            case 1 -> log.log.release(log.committedLsn / 2);
            default ->
                log.append(
                    random.nextInt(20) == 0 ? random.nextInt(400_000) : random.nextInt(9000));
          }
        }
        if (random.nextInt(12) == 0) {
          injectFault();
        }
        simulation.runFor(
            Duration.ofNanos(random.nextLong(random.nextInt(8) == 0 ? 150_000_000 : 1_000_000)));
      }
    }

    void heal() {
      simulation.getNetwork().heal();
      log.metadataAvailable = true;
      for (Server server : cluster.servers) {
        server.getDisk().setErrorProbability(0);
        server.getDisk().setExtraLatency(Duration.ZERO);
        if (server.process.isPaused()) {
          server.process.resume();
        }
        server.publish(info -> info.setLive(true));
      }
    }

    private void injectFault() {
      Server server = cluster.servers.get(random.nextInt(cluster.servers.size()));
      Server follower = pickFollower();
      switch (random.nextInt(15)) {
        case 0 -> server.process.pause();
        case 1 -> simulation.getNetwork().block(log.owner.machine, follower.machine);
        case 2 -> simulation.getNetwork().block(follower.machine, log.owner.machine);
        case 3 -> simulation.getNetwork().resetConnections(server.machine);
        case 4 -> server.getDisk().setErrorProbability(0.1);
        case 5 -> server.getDisk().setExtraLatency(ofMillis(random.nextInt(200)));
        case 6 -> log.metadataAvailable = false;
        case 7 -> server.publish(info -> info.setLive(false));
        case 8 -> restart(follower, () -> {});
        case 9 -> damageDisk(unreliableServer.getDisk()::erase);
        case 10 -> damageDisk(() -> unreliableServer.getDisk().restore(oldDisk));
        case 11 -> oldDisk = unreliableServer.getDisk().createSnapshot();
        default -> heal();
      }
    }

    private void damageDisk(Runnable damage) {
      hasLostFiles = true;
      restart(unreliableServer, damage);
    }

    private static void restart(Server server, Runnable whileDown) {
      server.getDisk().setErrorProbability(0);
      server.restart(whileDown);
    }
  }
}
