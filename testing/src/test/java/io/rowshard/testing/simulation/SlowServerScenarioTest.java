package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ClientConfig;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * One of eight servers is slow for a minute, and every client writes to every server. It must stop
 * delaying them within 10 s. Times are virtual.
 */
@ForEachSeed
final class SlowServerScenarioTest {
  private static final String TABLE = "fleet";
  private static final Duration LINGER = ofMillis(200);
  private static final int FAULT_SECONDS = 60;
  private static final int GRACE_SECONDS = 10;
  private static final int WRITES_PER_SECOND = 500;
  private static final int INCREMENT_INTERVAL = 20;
  private static final int MAX_P99_MILLIS = 150;
  private static final int MAX_SLOW_SECOND_COUNT = 2;
  private static final int MAX_LATENCY_MILLIS = 2_000;

  @SuppressWarnings("ImmutableEnumChecker") // The lambdas have no state.
  enum Cause {
    CPU_RUNS_A_TENTH(machine -> machine.setCpuSteal(0.9, ofMillis(20), ofMillis(250))),
    CPU_RUNS_HALF(machine -> machine.setCpuSteal(0.5, ofMillis(20), ofMillis(250))),
    DISK_TAKES_200_MILLIS(machine -> machine.getDisk().setExtraLatency(ofMillis(200))),
    DISK_TAKES_A_SECOND(machine -> machine.getDisk().setExtraLatency(ofSeconds(1))),
    LINK_LOSES_5_PERCENT(machine -> machine.setPacketLossProbability(0.05)),
    LINK_LOSES_20_PERCENT(machine -> machine.setPacketLossProbability(0.2));

    private final Consumer<SimulatedMachine> injector;

    Cause(Consumer<SimulatedMachine> injector) {
      this.injector = injector;
    }
  }

  private final Scenario scenario;
  private final Simulation simulation;
  private final List<byte[]> keys = createKeys(80);
  private final List<ClientCore> clients;
  private final List<CompletableFuture<WriteResult>> writes = new ArrayList<>();

  SlowServerScenarioTest(long seed) {
    scenario =
        new Scenario(
            seed,
            Collections.nCopies(8, ""),
            server -> server.memoryBytes(64 << 20),
            /* isBalancing= */ true);
    simulation = scenario.simulation;
    new OpenBugSteps(scenario).createTable(TABLE, keys);
    clients =
        IntStream.range(0, 20)
            .mapToObj(
                index ->
                    SimulatedCluster.createClient(
                        simulation.addMachine("writer-" + index).startProcess(),
                        scenario.cluster.getServers(),
                        ClientConfig.builder().linger(LINGER),
                        ClientTuning.defaults()))
            .toList();
  }

  @ParameterizedTest
  @EnumSource
  void slowServerStopsDelayingWrites(Cause cause) {
    assertThat(listP99Millis(runLoad(15))).allMatch(millis -> millis < MAX_P99_MILLIS / 3);

    cause.injector.accept(scenario.cluster.getServers().get(4).getMachine());
    List<Histogram> seconds = runLoad(FAULT_SECONDS);

    List<Long> p99Millis = listP99Millis(seconds);
    assertThat(p99Millis.subList(GRACE_SECONDS, FAULT_SECONDS))
        .filteredOn(millis -> millis >= MAX_P99_MILLIS)
        .as("the slow seconds among the p99s %s", p99Millis)
        .hasSizeLessThanOrEqualTo(MAX_SLOW_SECOND_COUNT);
    assertThat(seconds.stream().mapToLong(Histogram::getMaxValue).max().orElseThrow())
        .as("the highest latency, with the p99s %s", p99Millis)
        .isLessThanOrEqualTo(MAX_LATENCY_MILLIS);
    assertThat(keys.stream().mapToLong(this::readCount).sum())
        .isEqualTo(writes.size() / INCREMENT_INTERVAL);
  }

  /** Returns the milliseconds beyond the linger of each second's writes, which must all succeed. */
  private List<Histogram> runLoad(int secondCount) {
    List<Histogram> seconds = Stream.generate(() -> new Histogram(2)).limit(secondCount).toList();
    for (Histogram millis : seconds) {
      for (int index = 0; index < WRITES_PER_SECOND; index++) {
        writes.add(startWrite(millis));
        simulation.runFor(ofSeconds(1).dividedBy(WRITES_PER_SECOND));
      }
    }
    writes.forEach(simulation::await);
    return seconds;
  }

  private CompletableFuture<WriteResult> startWrite(Histogram millis) {
    byte[] key = keys.get(simulation.getRandom().nextInt(keys.size()));
    Mutation mutation =
        writes.size() % INCREMENT_INTERVAL == 0
            ? new Increment(TABLE, key).add("count", 1)
            : new Put(TABLE, key).add("value", key);
    long dueNanos = simulation.getNowNanos() + LINGER.toNanos();
    return clients
        .get(simulation.getRandom().nextInt(clients.size()))
        .write(mutation)
        .whenComplete(
            (result, failure) ->
                millis.recordValue(
                    Math.max(0, NANOSECONDS.toMillis(simulation.getNowNanos() - dueNanos))));
  }

  private static List<Long> listP99Millis(List<Histogram> seconds) {
    return seconds.stream().map(millis -> millis.getValueAtPercentile(99)).toList();
  }

  private long readCount(byte[] key) {
    return simulation.await(scenario.observer.get(TABLE, key)).orElseThrow().getLong("count");
  }
}
