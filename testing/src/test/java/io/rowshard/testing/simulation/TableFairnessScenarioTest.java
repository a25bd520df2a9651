package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.DELIVERY_TIMEOUT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.google.common.math.Quantiles;
import com.google.common.primitives.Bytes;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.Put;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** One table's burst overloads the servers while a client uses another. Durations are virtual. */
@ForEachSeed
final class TableFairnessScenarioTest {
  private static final String BURST_TABLE = "burst";
  private static final String STEADY_TABLE = "steady";
  private static final List<byte[]> START_KEYS = OpenBugSteps.createKeys(10);
  private static final int BURST_CLIENT_COUNT = 90;
  private static final int ROW_BYTES = 3_000;
  private static final Duration BYTE_COST = Duration.ofNanos(150);

  /** Each client of the burst writes a row at this interval. */
  private static final Duration INTERVAL = ofMillis(10);

  private final Scenario scenario;
  private final Simulation simulation;
  private final OpenBugSteps steps;
  private final List<ClientCore> burstClients;
  private final List<CompletableFuture<WriteResult>> burstWrites = new ArrayList<>();
  private final List<CompletableFuture<Long>> writeMillis = new ArrayList<>();
  private final List<CompletableFuture<Long>> readMillis = new ArrayList<>();
  private int keyCount;

  TableFairnessScenarioTest(long seed) {
    scenario =
        new Scenario(
            seed,
            Collections.nCopies(5, ""),
            server -> server.memoryBytes(1 << 30).segment(SegmentConfig.builder().build()));
    simulation = scenario.simulation;
    steps = new OpenBugSteps(scenario);
    steps.createTable(BURST_TABLE, START_KEYS);
    steps.createTable(STEADY_TABLE, START_KEYS);
    burstClients = IntStream.range(0, BURST_CLIENT_COUNT).mapToObj(this::addBurstClient).toList();
    scenario
        .cluster
        .getServers()
        .forEach(server -> server.getMachine().setReceiveCost(Duration.ZERO, BYTE_COST));
    runLoad(ofSeconds(5), List.of());
  }

  private ClientCore addBurstClient(int index) {
    return SimulatedCluster.createClient(
        simulation.addMachine("burst-" + index).startProcess(),
        scenario.cluster.getServers(),
        ClientConfig.builder().linger(ofMillis(200)).deliveryTimeout(DELIVERY_TIMEOUT),
        ClientTuning.defaults());
  }

  @Test
  @ExpectedToFail(
      value = "Credits are fair, but a burst still fills the queues of a saturated server",
      withExceptions = MultipleFailuresError.class)
  void otherTableStaysFastBesideThreeTimesThePeak() {
    runLoad(ofSeconds(1), burstClients);
    runLoad(ofSeconds(4), burstClients);
    long savedCount = burstWrites.stream().filter(CompletableFuture::isDone).count();
    long startNanos = simulation.getNowNanos();

    double writeP99 = computeP99(writeMillis);
    double readP99 = computeP99(readMillis);
    burstWrites.forEach(simulation::await);
    double burstRate = savedCount / 5.0;
    double catchUpRate =
        (burstWrites.size() - savedCount) * 1e9 / (simulation.getNowNanos() - startNanos);

    assertThat(burstWrites.size() / 5.0)
        .as("the offered rate")
        .isGreaterThan(3 * Math.max(burstRate, catchUpRate));
    assertThat(burstRate).as("the burst's rate").isGreaterThan(catchUpRate / 2);
    assertThat(writeP99).as("the other table's writes with the known issue").isLessThan(4_000);
    assertThat(readP99).as("the other table's reads with the known issue").isLessThan(4_000);
    assertAll(
        () -> assertThat(writeP99).as("the other table's writes").isLessThan(100),
        () -> assertThat(readP99).as("the other table's reads").isLessThan(100));
  }

  @Test
  void failoverDuringBurstFailsNoWrite() {
    runLoad(ofSeconds(1), burstClients);
    scenario.getOwner().getMachine().cutPower();
    runLoad(ofSeconds(2), burstClients);
    runLoad(ofSeconds(10), List.of());

    simulation.runUntil(
        CompletableFuture.allOf(burstWrites.toArray(CompletableFuture[]::new))::isDone);
    assertThat(burstWrites).noneMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(writeMillis).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  /** Measures the steady client for {@code duration}, while {@code clients} write the burst. */
  private void runLoad(Duration duration, List<ClientCore> clients) {
    writeMillis.clear();
    readMillis.clear();
    for (long i = duration.dividedBy(INTERVAL); i > 0; i--) {
      for (ClientCore client : clients) {
        byte[] key = createKey(keyCount++);
        burstWrites.add(
            client.write(new Put(BURST_TABLE, key).add("v", steps.createRandomBytes(ROW_BYTES))));
      }
      byte[] key = createKey(keyCount++);
      readMillis.add(measureMillis(scenario.client.get(STEADY_TABLE, key)));
      writeMillis.add(
          measureMillis(scenario.client.write(new Put(STEADY_TABLE, key).add("v", new byte[100]))));
      simulation.runFor(INTERVAL);
    }
  }

  private static byte[] createKey(int index) {
    return Bytes.concat(START_KEYS.get(index % START_KEYS.size()), OpenBugSteps.createKey(index));
  }

  private CompletableFuture<Long> measureMillis(CompletableFuture<?> call) {
    long startNanos = simulation.getNowNanos();
    return call.thenApply(
        result -> Duration.ofNanos(simulation.getNowNanos() - startNanos).toMillis());
  }

  private double computeP99(List<CompletableFuture<Long>> millis) {
    return Quantiles.percentiles()
        .index(99)
        .compute(millis.stream().map(simulation::await).toList());
  }
}
