package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.createIncrement;
import static io.rowshard.client.ClientSimulation.createPut;
import static io.rowshard.client.ClientSimulation.encode;
import static io.rowshard.client.ClientSimulation.getRangeKey;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.client.FakeCluster.Answer;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RetryTest {
  private final ClientSimulation test = new ClientSimulation(3);
  private final FakeServer server = test.getServer(0);
  private final ClientCore client =
      test.warmUp(test.connect(test.configure().deliveryTimeout(ofSeconds(6))));

  @Test
  void lostReplyIsRetriedWithTheSameNoncesAndResults() {
    server.filterNextReply(answers -> null);
    var first = client.write(createIncrement("a"));
    var text = client.write(new Put("t", encode("a2")).add("n", encode("text")));
    var rejected = client.write(createIncrement("a2"));
    var second = client.write(createIncrement("a"));

    assertThat(test.await(second).getLong("n")).isEqualTo(2);
    assertThat(first.join().getLong("n")).isEqualTo(1);
    assertThat(text).isCompleted();
    assertThat(test.awaitFailure(rejected))
        .hasMessageContaining("NOT_APPLIED")
        .hasMessageContaining("not a counter");
    assertThat(test.getCounter("a")).isEqualTo(2);
    assertThat(client.getMetrics().getRetriedRowCount()).isEqualTo(4);
  }

  @Test
  void writeIsNotSentAfterTheCallersDeadline() {
    server.refusal = WriteOutcome.RETRY;
    var earlier = client.write(createIncrement("a"));
    var expiring =
        client.addWrite(
            client.getFailureLog().getThreadOwner(),
            createIncrement("a"),
            true,
            client.getNowNanos() + ofSeconds(1).toNanos());
    var later = client.write(createIncrement("a"));

    assertThat(test.measureWait(expiring)).isBetween(ofSeconds(1), ofMillis(1_100));
    assertThat(test.awaitFailure(expiring).getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
    server.refusal = null;

    assertThat(test.await(earlier).getLong("n")).isEqualTo(1);
    assertThat(test.await(later).getLong("n")).isEqualTo(2);
  }

  static Stream<UnaryOperator<List<Answer>>> listCorruptions() {
    return Stream.of(
        answers -> List.of(),
        answers -> answers.subList(0, 1),
        answers -> List.of(answers.get(0), answers.get(0)),
        answers -> List.of(answers.get(0), answers.get(1), answers.get(1)),
        answers -> List.of(answers.get(0), new Answer(99, WriteOutcome.SAVED, new byte[8])),
        answers -> List.of(answers.get(0), new Answer(2, WriteOutcome.SAVED, new byte[7])),
        answers -> List.of(new Answer(1, WriteOutcome.RETRY, new byte[0]), answers.get(1)));
  }

  @ParameterizedTest
  @MethodSource("listCorruptions")
  void invalidReplyNeverYieldsSuccessOrNotApplied(UnaryOperator<List<Answer>> corruption) {
    server.replyFilter = corruption;
    var writes = List.of(client.write(createIncrement("a")), client.write(createIncrement("a")));

    assertThat(writes)
        .allSatisfy(
            write ->
                assertThat(test.awaitFailure(write).getStatus()).isEqualTo(WriteStatus.UNKNOWN));
    assertThat(test.getCounter("a")).isEqualTo(2);
  }

  @Test
  void unknownOutcomeIsNeverReportedAsNotApplied() {
    server.replyFilter = answers -> List.of(new Answer(1, WriteOutcome.UNKNOWN, new byte[0]));

    WriteException failure = test.awaitFailure(client.write(createIncrement("a")));

    assertThat(failure.getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(failure.getCode()).isEqualTo(ErrorCode.REFUSED);
    assertThat(test.getCounter("a")).isEqualTo(1);
  }

  @Test
  void rangesOfAReplyMayComeInAnyOrder() {
    test.cluster.moveRange("t", "b", server.id);
    ClientCore fresh = test.connect();
    test.await(fresh.write(new Increment("t", encode("b")).add("n", 10)));
    server.replyFilter = answers -> List.of(answers.get(1), answers.get(0));
    var first = fresh.write(createIncrement("a"));
    var second = fresh.write(createIncrement("b"));

    assertThat(test.await(first).getLong("n")).isEqualTo(1);
    assertThat(test.await(second).getLong("n")).isEqualTo(11);
  }

  @Test
  void refusedAttemptsEndAsNotAppliedAtTheDeadline() {
    server.refusal = WriteOutcome.RETRY;
    var write = client.write(createIncrement("a"));

    assertThat(test.measureWait(write)).isBetween(ofSeconds(6), ofMillis(6_005));
    assertThat(test.awaitFailure(write))
        .hasMessageContainingAll(
            "NOT_APPLIED",
            "table=t row=a",
            "delivery_timeout_ms=6000",
            "server-0:7400",
            "scripted refusal");
  }

  @Test
  void unsupportedRequestFailsAtOnce() {
    server.callFailure = RpcException.Code.UNSUPPORTED;

    WriteException failure = test.awaitFailure(client.write(createIncrement("a")));

    assertThat(failure.getCode()).isEqualTo(ErrorCode.UNSUPPORTED);
    assertThat(failure).hasMessageContainingAll("NOT_APPLIED", "scripted failure");
    assertThat(test.awaitFailure(client.get("t", encode("a")), RowshardException.class).getCode())
        .isEqualTo(ErrorCode.UNSUPPORTED);
  }

  @Test
  void closedPortEndsAsNotApplied() {
    test.getProcess(0).kill();
    test.simulation.runFor(ofMillis(10));

    assertThat(test.awaitFailure(client.write(createIncrement("a"))).getStatus())
        .isEqualTo(WriteStatus.NOT_APPLIED);
  }

  @Test
  void refusalAfterAnUnansweredAttemptIsUnknown() {
    server.filterNextReply(
        answers -> {
          server.refusal = WriteOutcome.DENIED;
          return null;
        });

    assertThat(test.awaitFailure(client.write(createIncrement("a"))).getStatus())
        .isEqualTo(WriteStatus.UNKNOWN);
  }

  @Test
  void resolveFindsASavedWriteAfterLaterWritesASplitAndTenMinutes() {
    server.replyFilter = answers -> null;
    WriteException failure = test.awaitFailure(client.write(createIncrement("a5")));
    server.replyFilter = UnaryOperator.identity();
    test.await(client.write(createIncrement("a5")));
    test.cluster.splitRange("t", "a3", 2);
    test.simulation.runFor(Duration.ofMinutes(10));
    test.await(client.write(createIncrement("a5")));

    var concurrent = List.of(client.resolve(failure), client.resolve(failure));

    assertThat(concurrent)
        .allSatisfy(status -> assertThat(test.await(status)).isEqualTo(WriteStatus.SAVED));
    test.await(client.write(createIncrement("a5")));
    assertThat(test.await(client.resolve(failure))).isEqualTo(WriteStatus.SAVED);
    assertThat(test.getCounter("a5")).isEqualTo(4);
  }

  @Test
  void resolveIsUnknownWhileUnreachableAndThenNotApplied() {
    server.dropsRequests = true;
    WriteException failure = test.awaitFailure(client.write(createIncrement("a")));
    assertThat(test.await(client.resolve(failure))).isEqualTo(WriteStatus.UNKNOWN);

    test.cluster.moveRange("t", "a", 2);

    assertThat(test.await(client.resolve(failure))).isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(test.getCounter("a")).isZero();
    assertThatThrownBy(() -> test.connect().resolve(failure))
        .hasMessageContaining("needs the client that made");
  }

  @Test
  void resolveOfAnAcknowledgedOutcomeIsUnknown() {
    server.replyFilter = answers -> null;
    WriteException failure = test.awaitFailure(client.write(createIncrement("a")));
    server.replyFilter = UnaryOperator.identity();
    test.simulation.runFor(Duration.ofMinutes(11));
    test.await(client.write(createIncrement("a")));

    assertThat(test.await(client.resolve(failure))).isEqualTo(WriteStatus.UNKNOWN);
  }

  @Test
  void wrongLocalClockIsIgnored() {
    IntStream.range(0, 3)
        .forEach(i -> test.getProcess(i).getMachine().jumpWallClock(Duration.ofDays(9)));

    assertThat(test.await(test.connect().write(createIncrement("a"))).getLong("n")).isEqualTo(1);
  }

  @Test
  void firstBatchAfterTheClientsMachineWasSuspendedIsSaved() {
    // A suspended machine's monotonic clock stops, so the cluster time seems to jump.
    IntStream.range(0, 3)
        .forEach(i -> test.getProcess(i).getMachine().jumpWallClock(Duration.ofHours(2)));
    CompletableFuture<WriteResult> first = client.write(createIncrement("a"));
    CompletableFuture<WriteResult> second = client.write(createIncrement("a"));

    assertThat(test.await(first).getLong("n")).isEqualTo(1);
    assertThat(test.await(second).getLong("n")).isEqualTo(2);
  }

  @Test
  void clientFollowsTheClusterClockForwardAndBack() {
    for (int offsetDays : new int[] {365, -365}) {
      IntStream.range(0, 3)
          .forEach(i -> test.getProcess(i).getMachine().jumpWallClock(Duration.ofDays(offsetDays)));
      for (int i = 0; i < 5; i++) {
        test.measureWait(client.write(createPut("a", "may be refused")));
        test.simulation.runFor(ofSeconds(1));
      }
      test.await(client.write(createIncrement("a")));
    }
    assertThat(test.getCounter("a")).isEqualTo(2);
  }

  @Test
  void appendsKeepTheirOrderUnderRandomFaults() {
    for (int seed = 0; seed < 150; seed++) {
      checkRandomFaults(new ClientSimulation(seed, 3));
    }
  }

  /** Each row must hold exactly its saved appends, in the order of the write calls. */
  private static void checkRandomFaults(ClientSimulation test) {
    RandomGenerator random = test.simulation.getRandom();
    ClientCore client =
        test.connect(
            test.configure().deliveryTimeout(ofSeconds(2)).bufferBytes(16 << 10),
            ClientTuning.defaults().toBuilder().maxRequestBytes(300).build());
    Map<Append, CompletableFuture<WriteResult>> writes = new LinkedHashMap<>();
    for (int i = 0; i < 400; i++) {
      String key = getRangeKey(random.nextInt(3)) + random.nextInt(4);
      Append append = new Append("t", encode(key)).add("s", encode(i + ","));
      writes.put(append, client.tryWrite(append));
      if (random.nextInt(12) == 0) {
        injectFault(test, key, test.getServer(random.nextInt(3)), random);
      }
      test.simulation.runFor(ofMillis(random.nextInt(40)));
    }
    for (FakeServer server : test.cluster.servers) {
      heal(server);
    }
    Map<String, String> expected = new TreeMap<>();
    writes.forEach(
        (append, write) -> {
          test.measureWait(write);
          boolean isSaved = !write.isCompletedExceptionally();
          if (!isSaved) {
            WriteException failure = test.awaitFailure(write);
            WriteStatus status = WriteStatus.UNKNOWN;
            for (int attempt = 0; attempt < 10 && status == WriteStatus.UNKNOWN; attempt++) {
              status = test.await(client.resolve(failure));
            }
            assertThat(status)
                .as("seed %d", test.simulation.getSeed())
                .isNotEqualTo(WriteStatus.UNKNOWN);
            isSaved = status == WriteStatus.SAVED;
          }
          expected.merge(
              new String(append.getRowKey(), UTF_8),
              isSaved ? new String(append.getValue(0), UTF_8) : "",
              String::concat);
        });
    test.simulation.runFor(ofSeconds(10));
    expected.forEach(
        (key, value) ->
            assertThat(Objects.requireNonNullElse(test.cluster.getCell("t", key, "s"), new byte[0]))
                .asString(UTF_8)
                .as("seed %d", test.simulation.getSeed())
                .isEqualTo(value));
    assertThat(client.getMetrics().getBufferedBytes()).isZero();
  }

  private static void injectFault(
      ClientSimulation test, String key, FakeServer server, RandomGenerator random) {
    SimulatedMachine machine = ((SimulatedProcess) server.loop).getMachine();
    switch (random.nextInt(10)) {
      case 0 -> test.cluster.moveRange("t", key, server.id);
      case 1 -> test.cluster.splitRange("t", key, server.id);
      case 2 -> server.replyFilter = answers -> null;
      case 3 -> server.refusal = server.id % 2 == 0 ? WriteOutcome.RETRY : WriteOutcome.OVERLOADED;
      case 4 -> server.replyDelay = ofMillis(random.nextInt(3_000));
      case 5 -> test.simulation.getNetwork().resetConnections(machine);
      case 6 -> {
        ((SimulatedProcess) server.loop).pause();
        test.simulation.schedule(
            ofMillis(random.nextInt(3_000)), ((SimulatedProcess) server.loop)::resume);
      }
      default -> heal(server);
    }
  }

  private static void heal(FakeServer server) {
    server.replyFilter = UnaryOperator.identity();
    server.refusal = null;
    server.replyDelay = Duration.ZERO;
  }
}
