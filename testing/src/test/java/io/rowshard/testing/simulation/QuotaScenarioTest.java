package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.DELIVERY_TIMEOUT;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.rowshard.client.Append;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.Quota;
import io.rowshard.client.Row;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.simulator.SimulatedMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;

/** A quota limits one table in the whole cluster, by backpressure on that table's writers. */
@ForEachSeed
class QuotaScenarioTest {
  private static final String LIMITED = "limited";
  private static final int RANGE_COUNT = 10;
  private static final int ROWS_PER_SECOND = 500;

  @Parameter private long seed;

  /** Writes as fast as a thread that blocks in {@code write} could. */
  private static final class Producer {
    private final Scenario scenario;
    private final ClientCore client;
    private final SimulatedMachine machine;
    private final IntFunction<Mutation> mutations;
    private final List<Throwable> failures = new ArrayList<>();
    private int writeCount;
    private int savedCount;
    private boolean isStopped;

    Producer(Scenario scenario, String host, IntFunction<Mutation> mutations) {
      this.scenario = scenario;
      this.mutations = mutations;
      client = scenario.addClient(host, DELIVERY_TIMEOUT);
      machine = Iterables.getLast(scenario.simulation.getMachines());
      writeRows();
    }

    private void writeRows() {
      CompletableFuture<Void> writable = CompletableFuture.completedFuture(null);
      for (int i = 0; i < 100 && writable.isDone() && !isStopped; i++) {
        var unused =
            client
                .write(mutations.apply(writeCount++))
                .handle(
                    (result, failure) -> failure == null ? savedCount++ : failures.add(failure));
        writable = client.whenWritable(LIMITED);
      }
      if (!isStopped) {
        var unused =
            writable.thenRun(() -> scenario.simulation.schedule(ofMillis(1), this::writeRows));
      }
    }

    void stop() {
      isStopped = true;
      scenario.simulation.runUntil(() -> savedCount + failures.size() == writeCount);
      assertThat(failures).isEmpty();
    }
  }

  private static Scenario createScenario(long seed, Quota quota) {
    Scenario scenario = new Scenario(seed, Collections.nCopies(5, ""), 64 << 20);
    List<byte[]> splitKeys =
        IntStream.range(1, RANGE_COUNT).mapToObj(index -> createKey(index, 0)).toList();
    scenario.simulation.await(scenario.getAdmin().createTable(LIMITED, splitKeys));
    scenario.simulation.await(scenario.getAdmin().setQuota(LIMITED, quota));
    return scenario;
  }

  private static byte[] createKey(int rangeIndex, int rowIndex) {
    return Ints.toByteArray(rangeIndex << 24 | rowIndex);
  }

  private static Put createPut(int rangeIndex, int rowIndex, int valueBytes) {
    return new Put(LIMITED, createKey(rangeIndex, rowIndex)).add("v", new byte[valueBytes]);
  }

  private static Put createEvenPut(int index) {
    return createPut(index % RANGE_COUNT, index, 10);
  }

  private static double measureRate(Scenario scenario, List<Producer> producers, int seconds) {
    int startCount = producers.stream().mapToInt(producer -> producer.savedCount).sum();
    scenario.simulation.runFor(ofSeconds(seconds));
    int endCount = producers.stream().mapToInt(producer -> producer.savedCount).sum();
    return (double) (endCount - startCount) / seconds;
  }

  @Test
  void quotaHoldsAndIsUsedWhereverTheLoadIs() {
    Scenario scenario = createScenario(seed, Quota.ofRowsPerSecond(ROWS_PER_SECOND));
    List<IntFunction<Mutation>> loads =
        List.of(
            QuotaScenarioTest::createEvenPut,
            index -> createPut(3, index, 10),
            index -> createPut(index % 5 == 0 ? index / 5 % RANGE_COUNT : 7, index, 10));
    for (IntFunction<Mutation> load : loads) {
      Producer producer = new Producer(scenario, "producer-" + loads.indexOf(load), load);
      scenario.simulation.runFor(ofSeconds(5));

      assertThat(measureRate(scenario, List.of(producer), 20))
          .as("load %d", loads.indexOf(load))
          .isCloseTo(ROWS_PER_SECOND, withinPercentage(5));
      producer.stop();
      assertThat((double) producer.client.getMetrics().getSentRowCount())
          .as("rows cross the network about once")
          .isLessThan(1.1 * producer.savedCount);
    }
  }

  @Test
  void manyClientsShareByteQuotaEquallyAndNoServerIsSlow() {
    Scenario scenario = createScenario(seed, Quota.ofBytesPerSecond(500_000));
    List<Producer> producers =
        IntStream.range(0, 40)
            .mapToObj(
                client ->
                    new Producer(
                        scenario,
                        "producer-" + client,
                        index -> createPut(index % RANGE_COUNT, index, 960)))
            .toList();
    scenario.simulation.runFor(ofSeconds(15));
    int startCount = producers.get(0).savedCount;

    double rate = measureRate(scenario, producers, 30);

    assertThat(rate).isCloseTo(500, withinPercentage(5));
    assertThat((producers.get(0).savedCount - startCount) / 30.0)
        .isCloseTo(rate / producers.size(), withinPercentage(30));
    assertThat(scenario.simulation.await(scenario.getAdmin().getClusterStatus()).getServersList())
        .allSatisfy(server -> assertThat(server.getMaxWriteLatencyMillis()).isLessThan(100))
        .noneMatch(server -> server.getSlow());
    producers.forEach(producer -> producer.isStopped = true);
    producers.forEach(Producer::stop);
  }

  @Test
  void throttledTableDoesNotDelayTheSameClientsOtherTable() {
    Scenario scenario = createScenario(seed, Quota.ofRowsPerSecond(ROWS_PER_SECOND));
    Producer producer = new Producer(scenario, "producer", QuotaScenarioTest::createEvenPut);
    scenario.simulation.await(producer.client.write(Scenario.createPut("located")));
    scenario.simulation.runFor(ofSeconds(5));

    for (int i = 0; i < 100; i++) {
      CompletableFuture<WriteResult> write = producer.client.write(Scenario.createPut("other"));
      assertThat(producer.client.whenWritable(TABLE)).isCompleted();
      scenario.simulation.runFor(ofMillis(50));
      assertThat(write).isCompleted();
    }
    producer.stop();
  }

  @Test
  void throttledWritesKeepTheirOrderAndApplyOnceThroughFaults() {
    Scenario scenario = createScenario(seed, Quota.ofRowsPerSecond(100));
    byte[] counterKey = createKey(2, 0);
    byte[] listKey = createKey(RANGE_COUNT - 1, 0);
    Producer producer =
        new Producer(
            scenario,
            "producer",
            index ->
                index % 2 == 0
                    ? new Increment(LIMITED, counterKey).add("count", 1)
                    : new Append(LIMITED, listKey).add("list", toBytes(index + ",")));
    for (Node server : scenario.cluster.getServers()) {
      scenario.simulation.runFor(ofSeconds(3));
      server.getMachine().cutPower();
      scenario.simulation.runFor(ofSeconds(4));
      server.start();
      scenario.simulation.runUntil(() -> scenario.cluster.isReady(server));
      scenario.network.resetConnections(scenario.findOtherServer().getMachine());
    }
    producer.stop();

    Row counter =
        scenario.simulation.await(scenario.observer.get(LIMITED, counterKey)).orElseThrow();
    Row list = scenario.simulation.await(scenario.observer.get(LIMITED, listKey)).orElseThrow();
    assertThat(counter.getLong("count")).isEqualTo((producer.writeCount + 1) / 2);
    assertThat(new String(list.getValue("list"), UTF_8))
        .isEqualTo(
            IntStream.range(0, producer.writeCount)
                .filter(index -> index % 2 == 1)
                .mapToObj(index -> index + ",")
                .collect(Collectors.joining()));
  }

  @Test
  void unreachableRangesBlockThrottledWriterOnlyBriefly() {
    Scenario scenario = createScenario(seed, Quota.ofRowsPerSecond(ROWS_PER_SECOND));
    Producer producer = new Producer(scenario, "producer", QuotaScenarioTest::createEvenPut);
    scenario.simulation.runFor(ofSeconds(5));

    scenario.network.block(scenario.getOwner().getMachine(), producer.machine);
    scenario.simulation.runFor(ofSeconds(10));

    assertThat(measureRate(scenario, List.of(producer), 15)).isGreaterThan(ROWS_PER_SECOND / 2.0);
  }

  @Test
  void quotaHoldsWithoutCoordinatorsAndAfterTheirRestart() {
    Scenario scenario = createScenario(seed, Quota.ofRowsPerSecond(ROWS_PER_SECOND));
    Producer producer = new Producer(scenario, "producer", index -> createPut(3, index, 10));
    scenario.simulation.runFor(ofSeconds(5));

    scenario.cluster.getCoordinators().forEach(node -> node.getMachine().cutPower());
    assertThat(measureRate(scenario, List.of(producer), 3))
        .isCloseTo(ROWS_PER_SECOND, withinPercentage(10));
    scenario.cluster.getCoordinators().forEach(Node::start);

    assertThat(measureRate(scenario, List.of(producer), 20))
        .isCloseTo(ROWS_PER_SECOND, withinPercentage(10));
    producer.stop();
  }

  @Test
  void errorsNameTheQuotaAndItsRemovalEndsTheWait() {
    Scenario scenario = createScenario(seed, Quota.ofRowsPerSecond(2));
    ClientCore client = scenario.addClient("producer", Duration.ofSeconds(5));
    List<CompletableFuture<WriteResult>> writes =
        IntStream.range(0, 50).mapToObj(index -> client.write(createPut(0, index, 10))).toList();
    scenario.simulation.runFor(ofSeconds(1));

    WriteException refusal = scenario.awaitFailure(client.tryWrite(createPut(0, 50, 10)));
    WriteException timeout = scenario.awaitFailure(writes.get(49));

    assertThat(refusal.getCode()).isEqualTo(ErrorCode.BUFFER_FULL);
    assertThat(timeout.getCode()).isEqualTo(ErrorCode.TIMEOUT);
    for (WriteException failure : List.of(refusal, timeout)) {
      assertThat(failure.getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
      assertThat(failure).hasMessageContaining("'limited' exceed its quota of rows_per_second=2");
    }
    assertThat(scenario.simulation.await(scenario.getAdmin().listQuotas()))
        .isEqualTo(Map.of(LIMITED, Quota.ofRowsPerSecond(2)));

    writes = IntStream.range(0, 50).mapToObj(index -> client.write(createEvenPut(index))).toList();
    scenario.simulation.runFor(ofSeconds(1));
    scenario.simulation.await(scenario.getAdmin().deleteQuota(LIMITED));
    scenario.simulation.runFor(ofSeconds(1));

    assertThat(writes).allSatisfy(write -> assertThat(write).isCompleted());
    assertThat(scenario.simulation.await(scenario.getAdmin().listQuotas())).isEmpty();
  }

  @Test
  void quotaNeedsFinalizedUpgrade() {
    Scenario scenario = new Scenario(seed, ClusterVersion.V1);
    Quota quota = Quota.ofRowsPerSecond(1);

    assertThatThrownBy(() -> scenario.simulation.await(scenario.getAdmin().setQuota(TABLE, quota)))
        .hasMessageContaining("finalize");
    scenario.finalizeUpgrade();
    scenario.simulation.await(scenario.getAdmin().setQuota(TABLE, quota));

    assertThat(scenario.simulation.await(scenario.getAdmin().listQuotas())).containsKey(TABLE);
  }
}
