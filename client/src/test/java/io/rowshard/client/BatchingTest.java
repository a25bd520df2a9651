package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.createIncrement;
import static io.rowshard.client.ClientSimulation.createPut;
import static io.rowshard.client.ClientSimulation.encode;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.FakeServer.ReceivedRequest;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.protocol.client.WriteOutcome;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BatchingTest {
  private final ClientSimulation test = new ClientSimulation(2);

  @Test
  void oldestRowsLingerSendsAllTablesOfItsServerInOneRequest() {
    test.cluster.createTable("u");
    ClientCore client = test.warmUp(test.connect(test.configure().linger(ofMillis(200))));
    test.await(client.get("u", encode("a")));

    var first = client.write(createPut("a1", "x"));
    test.simulation.runFor(ofMillis(150));
    var otherTable = client.write(new Put("u", encode("k")).add("c", encode("y")));
    var otherServer = client.write(createPut("b1", "z"));

    assertThat(test.measureWait(CompletableFuture.allOf(first, otherTable)))
        .isBetween(ofMillis(16), ofMillis(22)); // A sixth of the linger is left to the server.
    assertThat(test.measureWait(otherServer)).isBetween(ofMillis(145), ofMillis(155));
    assertThat(test.getServer(0).requests).extracting(ReceivedRequest::rowCount).containsExactly(2);
    assertThat(test.getServer(0).requests).noneMatch(ReceivedRequest::isUrgent);
    assertThat(client.getMetrics().getWriteRequestCount()).isEqualTo(2);
  }

  @Test
  void flushEndsTheLingerAndMarksRequestsUrgent() {
    ClientCore client = test.warmUp(test.connect(test.configure().linger(ofSeconds(10))));
    var write = client.write(createPut("a", "x"));
    test.simulation.runFor(ofMillis(10));

    assertThat(test.measureWait(client.flush())).isLessThan(ofMillis(5));
    assertThat(write).isCompleted();
    assertThat(test.getServer(0).requests).singleElement().matches(ReceivedRequest::isUrgent);
  }

  @Test
  void rowsShareRequestsWhileAllRepliesAreLate() {
    test.cluster.createTable(
        "u", IntStream.range(1, 100).mapToObj("%02d"::formatted).toArray(String[]::new));
    ClientCore client = test.warmUp(test.connect(test.configure().linger(ofMillis(50))));
    test.cluster.servers.forEach(server -> server.replyDelay = ofSeconds(1));
    long startRequestCount = 0;
    for (int index = 0; index < 300; index++) {
      if (index == 200) {
        startRequestCount = client.getMetrics().getWriteRequestCount();
      }
      var unused =
          client.write(new Put("u", encode("%02d".formatted(index % 100))).add("c", encode("x")));
      test.simulation.runFor(ofMillis(100));
    }

    // In 10 s, each of the two servers answers ten consecutive requests.
    assertThat(client.getMetrics().getWriteRequestCount() - startRequestCount).isBetween(18L, 22L);
    test.await(client.flush());
  }

  @Test
  void zeroLingerSendsAtOnce() {
    ClientCore client = test.warmUp(test.connect(test.configure().linger(Duration.ZERO)));

    assertThat(test.measureWait(client.write(createPut("a", "x")))).isLessThan(ofMillis(5));
    assertThat(test.getServer(0).requests).singleElement().matches(ReceivedRequest::isUrgent);
  }

  @Test
  void hotCounterSharesRequestsAndGetsConsecutiveResults() {
    ClientCore client = test.connect();
    var writes =
        IntStream.range(0, 5_000).mapToObj(i -> client.write(createIncrement("a"))).toList();
    test.await(client.flush());

    assertThat(writes.stream().map(write -> write.join().getLong("n")).toList())
        .isEqualTo(LongStream.rangeClosed(1, 5_000).boxed().toList());
    assertThat(client.getMetrics().getWriteRequestCount()).isEqualTo(1);
  }

  @Test
  void columnsAreSortedAndRepeatedOnesCombined() {
    ClientCore client = test.connect();
    byte[] key = encode("a");
    var increment = client.write(new Increment("t", key).add("z", 1).add("n", 2).add("z", 4));
    var put = client.write(new Put("t", key).add("p", encode("old")).add("p", encode("new")));
    var append = client.write(new Append("t", key).add("s", encode("1")).add("s", encode("2")));
    test.await(CompletableFuture.allOf(increment, put, append));

    assertThat(increment.join().getLong("z")).isEqualTo(5);
    assertThat(increment.join().getLong("n")).isEqualTo(2);
    Row row = test.await(client.get("t", key)).orElseThrow();
    assertThat(row.getValue("p")).isEqualTo(encode("new"));
    assertThat(row.getValue("s")).isEqualTo(encode("12"));
    assertThat(row.getValue("absent")).isNull();
  }

  @Test
  void changingArraysAfterWriteChangesNothing() {
    byte[] key = encode("a");
    byte[] value = encode("x");
    var write = test.connect().write(new Put("t", key).add("c", value));
    key[0] = 'b';
    value[0] = 'y';
    test.await(write);

    assertThat(test.cluster.getCell("t", "a", "c")).isEqualTo(encode("x"));
  }

  @Test
  void invalidMutationsFailAloneAndNameTheCause() {
    ClientCore client = test.connect();
    byte[] key = encode("a");
    byte[] cell = new byte[9 << 20];
    Map<String, Mutation> invalid =
        Map.of(
            "row key is empty", new Delete("t", new byte[0]),
            "row key of 4097 bytes", new Delete("t", new byte[4097]),
            "column name of 70000 bytes", new Delete("t", key).add(new byte[70_000]),
            "cell of 10485761 bytes", new Put("t", key).add("c", new byte[(10 << 20) + 1]),
            "limit of 16777216 bytes", new Put("t", key).add("c", cell).add("d", cell),
            "no column", new Put("t", key),
            "overflows", new Increment("t", key).add("n", Long.MAX_VALUE).add("n", 1),
            "idempotency key is empty", createIncrement("a").idempotencyKey(new byte[0]),
            "table 'missing' does not exist", new Delete("missing", key));
    var valid = client.write(createPut("a", "x"));

    invalid.forEach(
        (cause, mutation) -> {
          WriteException failure = test.awaitFailure(client.write(mutation));
          assertThat(failure).hasMessageContaining(cause);
          assertThat(failure.getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
          assertThat(failure.getMutation()).isEqualTo(mutation);
        });
    assertThat(test.awaitFailure(client.flush(), FlushException.class).getFailures())
        .hasSize(invalid.size());
    assertThat(valid).isCompleted();
    assertThat(test.await(client.flush())).as("a failure is reported once").isNull();
  }

  @Test
  void flushCountsAndListsEveryFailure() {
    ClientCore client = test.connect();
    test.getServer(0).refusal = WriteOutcome.DENIED;
    var writes =
        IntStream.range(0, 3_000).mapToObj(i -> client.write(createIncrement("a"))).toList();

    FlushException report = test.awaitFailure(client.flush(), FlushException.class);

    assertThat(report.getFailureCount()).isEqualTo(3_000);
    assertThat(report.getFailures()).hasSize(3_000);
    assertThat(writes).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(client.getMetrics().getBufferedBytes()).isZero();
  }

  @Test
  void closeTimeoutFailsPendingRowsWithTheirStatus() {
    ClientCore client = test.warmUp(test.connect());
    test.getServer(0).dropsRequests = true;
    var sent = client.write(createPut("a1", "x"));
    test.simulation.runFor(ofMillis(50));
    var queued = client.write(createPut("a2", "x"));
    var healthy = client.write(createPut("b", "x"));

    FlushException report = test.awaitFailure(client.close(ofMillis(100)), FlushException.class);

    assertThat(report.getFailureCount()).isEqualTo(2);
    assertThat(test.awaitFailure(sent).getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(test.awaitFailure(queued).getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(healthy).isCompleted();
    assertThat(test.awaitFailure(client.write(createPut("b", "y"))).getCode())
        .isEqualTo(ErrorCode.CLIENT_CLOSED);
  }

  @Test
  void idleClientSchedulesNothing() {
    ClientCore client = test.connect();
    test.await(client.write(createPut("a", "x")));
    test.simulation.runFor(ofSeconds(60));
    long eventCount = test.simulation.getEventCount();

    test.simulation.runFor(Duration.ofHours(1));

    assertThat(test.simulation.getEventCount() - eventCount).isLessThanOrEqualTo(1);
  }
}
