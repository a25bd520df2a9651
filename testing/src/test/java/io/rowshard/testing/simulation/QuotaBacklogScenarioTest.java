package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKey;
import static io.rowshard.testing.simulation.Scenario.DELIVERY_TIMEOUT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.Put;
import io.rowshard.client.Quota;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A quota may slow its table's writers down, but must fail no write. Durations are virtual. */
final class QuotaBacklogScenarioTest {
  private static final String TABLE = "limited";
  private static final String QUOTA_ERROR = "exceed its quota|TIMEOUT|delivery_timeout";

  // The two ranges are on different servers.
  private static final byte[] LOWER_KEY = createKey(0);
  private static final byte[] UPPER_KEY = createKey(1);

  private final Scenario scenario = new Scenario(1, Collections.nCopies(5, ""), 256 << 20);
  private final Simulation simulation = scenario.simulation;
  private final OpenBugSteps steps = new OpenBugSteps(scenario);
  private final List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
  private int activeProducerCount;

  @BeforeEach
  void createTable() {
    steps.createTable(TABLE, List.of(LOWER_KEY, UPPER_KEY));
    assertThat(findOwner(LOWER_KEY)).isNotEqualTo(findOwner(UPPER_KEY));
  }

  @Test
  @ExpectedToFail(
      value = "The coordinator keeps the claim of a server that has removed its throttle",
      withExceptions = MultipleFailuresError.class)
  void idleServerReturnsItsShareOfAChangedQuota() {
    setQuota(100);
    scenario.save(createPut(LOWER_KEY, 1));
    simulation.runFor(ofSeconds(5));
    setQuota(200);

    for (int index = 0; index < 200; index++) {
      writes.add(scenario.client.write(createPut(UPPER_KEY, 1)));
      simulation.runFor(ofMillis(50));
    }

    steps.assertAllSucceedSoftly(writes, QUOTA_ERROR);
  }

  @Test
  @ExpectedToFail(
      value = "A stalled range's rows count against the table's backlog",
      withExceptions = MultipleFailuresError.class)
  void unreachableServerFailsNoWriteOfAnotherRange() {
    setQuota(1000);
    scenario.save(createPut(UPPER_KEY, 1));
    scenario.network.block(scenario.clientMachine, findOwner(LOWER_KEY).getMachine());

    for (int index = 0; index < 2500; index++) {
      var unused = scenario.client.tryWrite(createPut(LOWER_KEY, 100));
      writes.add(scenario.client.tryWrite(createPut(UPPER_KEY, 100)));
      simulation.runFor(ofMillis(4));
    }

    steps.assertAllSucceedSoftly(writes, QUOTA_ERROR);
  }

  @Test
  @ExpectedToFail(
      value = "A stalled range's rows count against the table's backlog",
      withExceptions = MultipleFailuresError.class)
  void unreachableServerBlocksNoWriterBelowItsQuota() {
    setQuota(1000);
    ClientCore client = scenario.addClient("producer", Duration.ofMinutes(2));
    simulation.await(client.write(createPut(UPPER_KEY, 1)));
    scenario.network.block(simulation.findMachine("producer"), findOwner(LOWER_KEY).getMachine());

    long startNanos = simulation.getNowNanos();
    for (int index = 0; index < 5000; index++) {
      var unused = client.write(createPut(LOWER_KEY, 100));
      writes.add(client.write(createPut(UPPER_KEY, 100)));
      simulation.await(client.whenWritable(TABLE));
      simulation.runFor(ofMillis(4));
    }
    Duration blockedTime = Duration.ofNanos(simulation.getNowNanos() - startNanos).minusSeconds(20);

    steps.assertAllSucceed(writes);
    assertSoftly(softly -> softly.assertThat(blockedTime).isLessThan(ofSeconds(1)));
  }

  @Test
  @ExpectedToFail(
      value = "Each client may buffer a quarter of a second of the whole quota",
      withExceptions = MultipleFailuresError.class)
  void manyClientsBlockInsteadOfTimingOut() {
    setQuota(200);
    for (int index = 0; index < 200; index++) {
      startProducer(scenario.addClient("producer-" + index, DELIVERY_TIMEOUT), 60, row -> 1000);
    }

    assertProducersFailNoWrite();
  }

  @Test
  @ExpectedToFail(
      value = "A client fetches no map while its requests succeed",
      withExceptions = MultipleFailuresError.class)
  void clientForgetsADeletedQuota() {
    setQuota(100);
    ClientCore client = scenario.addClient("producer", DELIVERY_TIMEOUT);
    simulation.await(client.write(createPut(UPPER_KEY, 1)));
    simulation.await(scenario.getAdmin().deleteQuota(TABLE));
    for (int round = 0; round < 12; round++) {
      simulation.runFor(ofSeconds(5));
      writes.clear();
      for (int index = 0; index < 500; index++) {
        writes.add(client.tryWrite(createPut(UPPER_KEY, 1)));
      }
    }

    steps.assertAllSucceedSoftly(writes, "exceed its quota");
  }

  @Test
  @ExpectedToFail(
      value = "A client fetches no map while its requests succeed",
      withExceptions = MultipleFailuresError.class)
  void connectedClientLearnsOfANewQuota() {
    scenario.save(createPut(UPPER_KEY, 1));
    setQuota(100);
    for (int index = 0; index < 10; index++) {
      scenario.save(createPut(UPPER_KEY, 1));
      simulation.runFor(ofSeconds(1));
    }

    startProducer(scenario.client, 6000, row -> 10);

    assertProducersFailNoWrite();
  }

  @Test
  @ExpectedToFail(
      value = "The backlog is limited in bytes, although the quota counts rows",
      withExceptions = MultipleFailuresError.class)
  void smallRowsAfterLargeOnesBlockInsteadOfTimingOut() {
    setQuota(200);

    startProducer(
        scenario.addClient("producer", DELIVERY_TIMEOUT), 13_000, row -> row < 3000 ? 5000 : 20);

    assertProducersFailNoWrite();
  }

  @Test
  @ExpectedToFail(
      value = "A new quota applies at once to the rows that are already buffered",
      withExceptions = MultipleFailuresError.class)
  void newQuotaFailsNoBufferedWrite() {
    scenario.save(createPut(UPPER_KEY, 1));
    scenario.network.block(scenario.clientMachine, findOwner(UPPER_KEY).getMachine());
    startProducer(scenario.client, 6000, row -> 10);

    setQuota(100);
    scenario.network.heal();

    assertProducersFailNoWrite();
  }

  @Test
  void connectedClientLearnsTheQuotaOfATableAtItsFirstWrite() {
    steps.createTable("other", List.of(LOWER_KEY));
    ClientCore client = scenario.addClient("producer", DELIVERY_TIMEOUT);
    simulation.await(client.write(new Put("other", UPPER_KEY).add("v", new byte[1])));
    setQuota(100);

    startProducer(client, 6000, row -> 10);

    assertProducersFailNoWrite();
  }

  @Test
  void failedLookupBlocksNoFurtherWriteUntilItsTimeout() {
    ClientCore client = scenario.addClient("producer", DELIVERY_TIMEOUT);
    Put put = new Put("missing", UPPER_KEY).add("v", new byte[20_000]);
    for (int index = 0; index < 10; index++) {
      CompletableFuture<WriteResult> write = client.write(put);
      assertThat(client.whenWritable("missing").isDone()).isEqualTo(index > 0);
      assertThat(scenario.awaitFailure(write).getCode()).isEqualTo(ErrorCode.TABLE_NOT_FOUND);
      simulation.runFor(ofMillis(100));
    }

    simulation.runFor(DELIVERY_TIMEOUT);
    writes.add(client.write(put));

    assertThat(client.whenWritable("missing")).isNotDone();
  }

  private void setQuota(int rowsPerSecond) {
    simulation.await(scenario.getAdmin().setQuota(TABLE, Quota.ofRowsPerSecond(rowsPerSecond)));
  }

  private Node findOwner(byte[] key) {
    CommittedMetadata metadata = scenario.cluster.getMetadata();
    return scenario.cluster.findNode(metadata.findOwnerHost(metadata.getRange(TABLE, key)));
  }

  private static Put createPut(byte[] key, int valueBytes) {
    return new Put(TABLE, key).add("v", new byte[valueBytes]);
  }

  /** Writes rows of the upper range as a thread does that blocks in {@code write}. */
  private void startProducer(ClientCore client, int rowCount, IntUnaryOperator valueBytesByRow) {
    activeProducerCount++;
    writeRows(client, 0, rowCount, valueBytesByRow);
  }

  private void writeRows(
      ClientCore client, int firstRow, int rowCount, IntUnaryOperator valueBytesByRow) {
    for (int row = firstRow; row < rowCount; row++) {
      writes.add(client.write(createPut(createKey(1 + row), valueBytesByRow.applyAsInt(row))));
      CompletableFuture<Void> writable = client.whenWritable(TABLE);
      if (!writable.isDone()) {
        int nextRow = row + 1;
        Runnable continuation = () -> writeRows(client, nextRow, rowCount, valueBytesByRow);
        var unused = writable.thenRun(() -> simulation.schedule(Duration.ZERO, continuation));
        return;
      }
    }
    activeProducerCount--;
  }

  private void assertProducersFailNoWrite() {
    simulation.runUntil(() -> activeProducerCount == 0, Duration.ofMinutes(5));
    steps.assertAllSucceedSoftly(writes, QUOTA_ERROR);
  }
}
