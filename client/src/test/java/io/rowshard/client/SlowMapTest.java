package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.encode;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.internal.CallbackDispatcher;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client whose replies are slow must still learn of a rack's loss, whose map update is large. */
class SlowMapTest {
  private static final String TABLE = "large";
  private static final int SERVER_COUNT = 30;
  private static final int RANGE_COUNT = 900;
  private static final int KEY_BYTES = 3_000;
  private static final int UPDATE_BYTES = RANGE_COUNT / 3 * KEY_BYTES;

  @ParameterizedTest
  @CsvSource({"0, 100000", "1000, 300000", "2000, 100000000", "2000, 300000"})
  void slowMapUpdateIsAppliedAndRarelyRequestedAgain(int delayMillis, int bytesPerSecond) {
    Duration fetchTime = ofMillis(delayMillis + 1000L * UPDATE_BYTES / bytesPerSecond);
    for (long seed = 1; seed <= 2; seed++) {
      Run run = new Run(seed);
      run.writeFor(ofSeconds(3));
      run.downlink.setLimits(ofMillis(delayMillis), bytesPerSecond);
      run.writeFor(ofSeconds(5));
      long startBytes = run.downlink.getReceivedBytes();

      run.loseRack();
      run.writeFor(ofSeconds(10));
      run.test.simulation.runUntil(() -> run.writes.stream().allMatch(CompletableFuture::isDone));

      assertThat(run.maxLatency).isLessThan(fetchTime.multipliedBy(3).plusMillis(2L * delayMillis));
      assertThat(run.writes).noneMatch(CompletableFuture::isCompletedExceptionally);
      assertThat(run.downlink.getReceivedBytes() - startBytes).isLessThan(4L * UPDATE_BYTES);
    }
  }

  private static String createKey(int rangeIndex, int suffixBytes) {
    return "%03d".formatted(rangeIndex) + "x".repeat(suffixBytes);
  }

  private static final class Run {
    final ClientSimulation test;
    final SlowDownlink downlink;
    final ClientCore client;
    final List<CompletableFuture<?>> writes = new ArrayList<>();
    final SplittableRandom random;
    Duration maxLatency = Duration.ZERO;

    Run(long seed) {
      test = new ClientSimulation(seed, SERVER_COUNT);
      random = new SplittableRandom(seed);
      test.cluster.createTable(
          TABLE,
          IntStream.range(1, RANGE_COUNT)
              .mapToObj(index -> createKey(index, KEY_BYTES))
              .toArray(String[]::new));
      SimulatedProcess process = test.simulation.addMachine("remote").startProcess();
      downlink = new SlowDownlink(process, process.getNetwork());
      client =
          new ClientCore(
              test.configure().build(),
              ClientTuning.defaults(),
              process,
              downlink,
              new CallbackDispatcher(process, process));
    }

    void loseRack() {
      IntStream.range(0, SERVER_COUNT / 3).forEach(index -> test.getProcess(index).pause());
      writeFor(ofMillis(500));
      test.cluster.failOver(test.cluster.servers.subList(0, SERVER_COUNT / 3));
    }

    /** Writes 50 rows a second, while a range of another table moves twice a second. */
    void writeFor(Duration duration) {
      for (int step = 0; step < duration.toMillis() / 20; step++) {
        if (step % 25 == 0) {
          test.cluster.moveRange("t", "a", SERVER_COUNT - random.nextInt(2));
        }
        long startNanos = test.simulation.getNowNanos();
        byte[] key = encode(createKey(random.nextInt(RANGE_COUNT), 0));
        writes.add(
            client
                .write(new Put(TABLE, key).add("c", key))
                .whenComplete((result, failure) -> recordLatency(startNanos)));
        test.simulation.runFor(ofMillis(20));
      }
    }

    private void recordLatency(long startNanos) {
      Duration latency = Duration.ofNanos(test.simulation.getNowNanos() - startNanos);
      maxLatency = latency.compareTo(maxLatency) > 0 ? latency : maxLatency;
    }
  }
}
