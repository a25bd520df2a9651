package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.createIncrement;
import static io.rowshard.client.ClientSimulation.createPut;
import static io.rowshard.client.ClientSimulation.encode;
import static io.rowshard.client.ClientSimulation.getRangeKey;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.internal.ClientCore;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A brief shortage of memory or threads may cost time, but no outcome and no later write. */
class ResourceShortageTest {
  private static final int SERVER_COUNT = 3;

  private ClientSimulation test;
  private SimulatedMachine clientMachine;
  private FailingLoop loop;
  private ClientCore client;
  private boolean canStartThreads = true;
  private final List<WriteException> reportedFailures = new ArrayList<>();

  static LongStream listSeeds() {
    return LongStream.range(0, 40);
  }

  /** A counter's results show that each increment was applied once, and in call order. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyAcceptedWriteIsSavedOnceAndInOrder(long seed) {
    connect(seed, 30);
    loop.failureProbability = seed % 2 == 0 ? 0.003 : 0.03;
    test.simulation.schedule(ofSeconds(1), () -> test.cluster.splitRange("t", "a5", 2));
    test.simulation.schedule(ofSeconds(2), () -> test.cluster.moveRange("t", "b", 3));

    List<List<CompletableFuture<WriteResult>>> writesByKey = writeIncrements();
    loop.failureProbability = 0;
    test.await(client.flush());

    assertThat(loop.abortCount).isPositive();
    for (int index = 0; index < SERVER_COUNT; index++) {
      List<CompletableFuture<WriteResult>> writes = writesByKey.get(index);
      assertThat(writes.stream().map(write -> write.getNow(null).getLong("n")))
          .containsExactlyElementsOf(LongStream.rangeClosed(1, writes.size()).boxed().toList());
      assertThat(test.getCounter(getRangeKey(index))).isEqualTo(writes.size());
    }
    assertThat(client.getMetrics().getBufferedBytes()).isZero();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void writesThatExpireDuringAShortageGetCorrectOutcomes(long seed) {
    connect(seed, 1);
    test.cluster.servers.forEach(server -> server.replyDelay = ofMillis(200));
    loop.failureProbability = 0.01;

    List<List<CompletableFuture<WriteResult>>> writesByKey = writeIncrements();
    loop.failureProbability = 0;
    test.cluster.servers.forEach(server -> server.replyDelay = ofMillis(1));
    test.simulation.runFor(ofSeconds(2));

    long failureCount = 0;
    for (int index = 0; index < SERVER_COUNT; index++) {
      long savedCount = 0;
      for (CompletableFuture<WriteResult> write : writesByKey.get(index)) {
        assertThat(write).isDone();
        WriteStatus status = WriteStatus.SAVED;
        if (write.isCompletedExceptionally()) {
          failureCount++;
          status = test.await(client.resolve(test.awaitFailure(write)));
        }
        assertThat(status).isNotEqualTo(WriteStatus.UNKNOWN);
        savedCount += status == WriteStatus.SAVED ? 1 : 0;
      }
      assertThat(test.getCounter(getRangeKey(index))).isEqualTo(savedCount);
    }
    assertThat(reportedFailures).hasSize((int) failureCount).doesNotHaveDuplicates();
    assertThat(test.awaitFailure(client.flush(), FlushException.class).getFailureCount())
        .isEqualTo(failureCount);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyAdministrativeCallCompletes(long seed) {
    connect(seed, 5);
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      loop.failureProbability = 0;
      calls.add(client.getAdmin().flushTable("absent"));
      calls.add(client.getAdmin().findDataLoss());
      loop.failureProbability = 0.01;
      test.simulation.runFor(ofMillis(500));
    }
    loop.failureProbability = 0;
    test.simulation.runFor(ofSeconds(6));

    assertThat(calls).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void restartFailsReadsAndCompletesFlushes() {
    connect(1, 30);
    var read = client.get("t", encode("a"));
    var write = client.write(createPut("a", "v"));
    var flush = client.flush();

    loop.abort(new OutOfMemoryError("injected"));

    assertThat(test.awaitFailure(read, RowshardException.class).getCode())
        .isEqualTo(ErrorCode.RESOURCE_EXHAUSTED);
    test.await(flush);
    assertThat(write).isCompleted();
    assertThat(test.await(client.get("t", encode("a")))).isPresent();
    assertThat(test.await(client.getAdmin().listTables())).hasSize(1);
  }

  @Test
  void closeKeepsItsTimeoutThroughARestart() {
    connect(1, 30);
    test.getServer(0).replyDelay = ofSeconds(20);
    var write = client.write(createIncrement("a"));
    var closed = client.close(ofSeconds(1));
    test.simulation.schedule(ofMillis(500), () -> loop.abort(new OutOfMemoryError("injected")));

    assertThat(test.measureWait(closed)).isBetween(ofSeconds(1), ofMillis(1_100));
    assertThat(test.awaitFailure(write).getStatus()).isEqualTo(WriteStatus.UNKNOWN);
  }

  @Test
  void restartSendsNoUnansweredWriteToANewTableOfTheSameName() {
    connect(1, 30);
    test.getServer(0).replyDelay = ofSeconds(20);
    var write = client.write(createIncrement("a"));
    test.simulation.runFor(ofMillis(100));
    test.cluster.dropTable("t");
    test.cluster.createTable("t");

    loop.abort(new OutOfMemoryError("injected"));

    assertThat(test.awaitFailure(write).getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(test.getCounter("a")).isZero();
  }

  @Test
  void restartsKeepTheServersThatReplacedADeadBootstrapServer() {
    test = new ClientSimulation(SERVER_COUNT);
    connect(test.configure().bootstrapServers(test.getServer(0).address.toString()));
    test.getProcess(0).kill();
    test.cluster.failOver(test.getServer(0));

    loop.abort(new OutOfMemoryError("injected"));
    test.simulation.runFor(ofSeconds(1));
    loop.abort(new OutOfMemoryError("injected before the next map request"));

    assertThat(test.await(client.write(createIncrement("a"))).getLong("n")).isEqualTo(1);
  }

  @Test
  void unknownWriteIsResolvedAfterARestartDuringALongOutage() {
    connect(1, 1);
    test.getServer(0).replyDelay = ofSeconds(20);
    WriteException failure = test.awaitFailure(client.write(createIncrement("a")));
    test.getServer(0).replyDelay = Duration.ZERO;
    test.simulation.getNetwork().isolate(clientMachine);

    loop.abort(new OutOfMemoryError("injected"));
    test.simulation.runFor(ofSeconds(60));
    test.simulation.getNetwork().heal();
    test.simulation.runFor(ofSeconds(5));

    assertThat(failure.getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(test.await(client.resolve(failure))).isEqualTo(WriteStatus.SAVED);
  }

  @Test
  void futuresCompleteOnceAThreadCanStartAgain() {
    connect(1, 30);
    canStartThreads = false;
    var write = client.write(createPut("a", "v"));
    test.simulation.runFor(ofSeconds(2));
    assertThat(write).isNotDone();

    canStartThreads = true;

    assertThat(test.measureWait(write)).isLessThan(ofMillis(20));
    assertThat(write).isCompleted();
    assertThat(loop.abortCount).isZero();
  }

  private void connect(long seed, int deliveryTimeoutSeconds) {
    test = new ClientSimulation(seed, SERVER_COUNT);
    connect(test.configure().deliveryTimeout(ofSeconds(deliveryTimeoutSeconds)));
  }

  private void connect(ClientConfig.Builder config) {
    clientMachine = test.simulation.addMachine("client");
    SimulatedProcess process = clientMachine.startProcess();
    loop = new FailingLoop(process);
    client =
        loop.createClient(
            config.failureListener(reportedFailures::add),
            task -> {
              if (!canStartThreads) {
                throw new OutOfMemoryError("unable to create native thread");
              }
              process.execute(task);
            });
    test.warmUp(client);
  }

  /** Returns the accepted increments of each server's counter. */
  private List<List<CompletableFuture<WriteResult>>> writeIncrements() {
    List<List<CompletableFuture<WriteResult>>> writesByKey =
        List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (int i = 0; i < 1_000; i++) {
      test.simulation.runFor(ofMillis(5));
      int index = test.simulation.getRandom().nextInt(SERVER_COUNT);
      try {
        writesByKey.get(index).add(client.write(createIncrement(getRangeKey(index))));
      } catch (OutOfMemoryError e) {
        // A write that throws must have no effect, which the counters check.
      }
    }
    return writesByKey;
  }
}
