package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.createIncrement;
import static io.rowshard.client.ClientSimulation.createPut;
import static io.rowshard.client.ClientSimulation.encode;
import static io.rowshard.client.ClientSimulation.getRangeKey;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.internal.ClientCore;
import io.rowshard.protocol.client.WriteOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void serverFailureCostsAtMostTwoSpreadOutLocationRequestsPerClient(boolean isKilled) {
    ClientSimulation test = new ClientSimulation(20);
    List<ClientCore> clients =
        IntStream.range(0, 200).mapToObj(i -> test.warmUp(test.connect())).toList();
    test.cluster.createTable("unrelated-change");
    test.cluster.servers.forEach(server -> server.mapRequestCount = 0);
    long[] countsBefore =
        clients.stream()
            .mapToLong(client -> client.getMetrics().getLocationRequestCount())
            .toArray();
    if (isKilled) {
      test.getProcess(0).kill();
    } else {
      test.getProcess(0).pause();
    }
    var writes =
        clients.stream()
            .map(client -> client.write(createIncrement("a")))
            .toArray(CompletableFuture<?>[]::new);
    test.simulation.runFor(ofSeconds(2));

    test.cluster.failOver(test.getServer(0));

    assertThat(test.measureWait(CompletableFuture.allOf(writes))).isLessThan(ofMillis(100));
    test.simulation.runFor(ofSeconds(30));
    assertThat(test.getCounter("a")).isEqualTo(200);
    for (int i = 0; i < clients.size(); i++) {
      assertThat(clients.get(i).getMetrics().getLocationRequestCount() - countsBefore[i])
          .isBetween(1L, 2L);
    }
    assertThat(test.cluster.servers).allMatch(server -> server.mapRequestCount <= 40);
  }

  @Test
  void getLeavesAFormerOwnerThatStaysOverloaded() {
    ClientSimulation test = new ClientSimulation(3);
    ClientCore client = test.warmUp(test.connect());
    test.await(client.write(createIncrement("a")));
    test.getServer(0).refusal = WriteOutcome.OVERLOADED;
    test.cluster.failOver(test.getServer(0));

    assertThat(test.await(client.get("t", ClientSimulation.encode("a")))).isPresent();
  }

  @Test
  void openingRangeGetsEachRefusedRowOnceMoreAsSoonAsItOpens() {
    ClientSimulation test = new ClientSimulation(2);
    FakeServer server = test.getServer(0);
    List<ClientCore> clients =
        IntStream.range(0, 100).mapToObj(i -> test.warmUp(test.connect())).toList();
    server.refusal = WriteOutcome.RETRY;
    var writes =
        clients.stream()
            .map(client -> client.write(createIncrement("a")))
            .toArray(CompletableFuture<?>[]::new);
    test.simulation.runFor(ofSeconds(1));
    assertThat(server.requests).hasSize(100);

    server.refusal = null;

    assertThat(test.measureWait(CompletableFuture.allOf(writes))).isLessThan(ofMillis(10));
    assertThat(server.requests).hasSize(200);
  }

  @Test
  void gracefulMovesStallBriefly() {
    ClientSimulation test = new ClientSimulation(3);
    ClientCore client = test.warmUp(test.connect());

    for (int serverId : new int[] {2, 1, 2, 3, 1}) {
      test.cluster.moveRange("t", "a", serverId);
      assertThat(test.measureWait(client.write(createIncrement("a")))).isLessThan(ofMillis(50));
    }
    assertThat(test.getCounter("a")).isEqualTo(5);
  }

  @Test
  void rangeThatKeptRefusingLeavesItsServerWhenThatGoesSilent() {
    ClientSimulation test = new ClientSimulation(3);
    ClientCore client = test.warmUp(test.connect());
    test.getServer(0).refusal = WriteOutcome.RETRY;
    var write = client.write(createIncrement("a"));
    test.simulation.runFor(ofSeconds(11));
    test.getProcess(0).pause();
    test.simulation.runFor(ofSeconds(10));

    test.cluster.failOver(test.getServer(0));

    assertThat(test.measureWait(write)).isLessThan(ofMillis(200));
  }

  @Test
  void longPollLeavesAServerThatFailedTogetherWithTheOwner() {
    ClientSimulation test = new ClientSimulation(3);
    List<ClientCore> clients =
        IntStream.range(0, 20).mapToObj(i -> test.warmUp(test.connect())).toList();
    test.getProcess(0).pause();
    test.getProcess(1).pause();
    var writes =
        clients.stream()
            .map(client -> client.write(createIncrement("a")))
            .toArray(CompletableFuture<?>[]::new);
    test.simulation.runFor(ofMillis(1_500));

    test.cluster.moveRange("t", "a", 3);

    assertThat(test.measureWait(CompletableFuture.allOf(writes))).isLessThan(ofMillis(1_500));
  }

  @Test
  void unassignedRangeWaitsForItsOwner() {
    ClientSimulation test = new ClientSimulation(2);
    test.cluster.moveRange("t", "a", 0);
    ClientCore client = test.connect();
    var write = client.write(createIncrement("a"));
    var read = client.get("t", encode("a0"));
    test.simulation.runFor(ofSeconds(10));

    test.cluster.moveRange("t", "a", 2);

    assertThat(test.measureWait(CompletableFuture.allOf(write, read))).isLessThan(ofMillis(100));
    assertThat(write.join().getLong("n")).isEqualTo(1);
    assertThat(client.getMetrics().getLocationRequestCount()).isLessThanOrEqualTo(5);
  }

  @Test
  void readLeavesASilentServerWhenItsRangeMoves() {
    ClientSimulation test = new ClientSimulation(3);
    ClientCore client = test.connect();
    test.await(client.write(createIncrement("a")));
    test.getProcess(0).pause();
    var read = client.get("t", encode("a"));
    test.simulation.runFor(ofMillis(1_500));

    test.cluster.failOver(test.getServer(0));

    assertThat(test.measureWait(read)).isLessThan(ofMillis(100));
    assertThat(read.join().orElseThrow().getLong("n")).isEqualTo(1);
  }

  @Test
  void staleClientWritesToARecreatedTable() {
    ClientSimulation test = new ClientSimulation(3);
    ClientCore client = test.warmUp(test.connect());
    test.cluster.dropTable("t");
    test.cluster.createTable("t");

    test.await(
        CompletableFuture.allOf(
            client.write(createIncrement("c")),
            client.write(createIncrement("a")),
            client.write(createIncrement("c"))));

    assertThat(test.getCounter("c")).isEqualTo(2);
    test.cluster.dropTable("t");
    assertThat(test.awaitFailure(client.write(createIncrement("a"))).getCode())
        .isEqualTo(ErrorCode.TABLE_NOT_FOUND);
    assertThat(test.awaitFailure(client.get("t", encode("a")), RowshardException.class).getCode())
        .isEqualTo(ErrorCode.TABLE_NOT_FOUND);
  }

  @Test
  void incrementsInFlightWhenTheClientLearnsOfARecreationAreSavedInOrder() {
    ClientSimulation test = new ClientSimulation(3);
    ClientCore client = test.warmUp(test.connect());
    test.cluster.dropTable("t");
    test.cluster.createTable("t");
    test.getServer(2).replyDelay = ofMillis(200);
    var refusedAtOnce = client.write(createIncrement("a"));
    var inFlight = client.write(createIncrement("c"));
    test.simulation.runFor(ofMillis(100));

    var later = client.write(createIncrement("c"));

    assertThat(test.await(refusedAtOnce).getLong("n")).isEqualTo(1);
    assertThat(test.await(inFlight).getLong("n")).isEqualTo(1);
    assertThat(test.await(later).getLong("n")).isEqualTo(2);
  }

  @Test
  void incrementThatMayHaveReachedADroppedTableDoesNotReachItsSuccessor() {
    ClientSimulation test = new ClientSimulation(3);
    ClientCore client = test.warmUp(test.connect());
    test.getServer(0).filterNextReply(answers -> null);
    var write = client.write(createIncrement("a"));
    test.simulation.runUntil(() -> test.getCounter("a") == 1);

    test.cluster.dropTable("t");
    test.cluster.createTable("t");

    assertThat(test.awaitFailure(write).getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(test.await(client.write(createIncrement("a"))).getLong("n")).isEqualTo(1);
  }

  @Test
  void mapOfSeveralPagesIsFetchedWhole() {
    ClientSimulation test = new ClientSimulation(3);
    String padding = "x".repeat(200);
    test.cluster.createTable(
        "big", IntStream.range(100_000, 160_000).mapToObj(i -> i + padding).toArray(String[]::new));
    ClientCore client = test.connect();

    List<RangeLocation> ranges = test.await(client.getAdmin().listRanges("big"));

    assertThat(ranges).hasSize(60_001);
    assertThat(ranges.get(60_000))
        .isEqualTo(new RangeLocation(encode(159_999 + padding), new byte[0], "server-0:7400"));
    assertThat(client.getMetrics().getLocationRequestCount()).isGreaterThan(1);
  }

  @Test
  void unreachableClusterFailsCallsAtTheDeliveryTimeout() {
    ClientSimulation test = new ClientSimulation(1);
    test.getProcess(0).kill();
    ClientCore client = test.connect();
    var write = client.write(createIncrement("a"));

    assertThat(test.awaitFailure(client.get("t", encode("a")), RowshardException.class))
        .hasMessageContainingAll(
            "get of table=t row=a", "delivery_timeout_ms=30000", "server-0:7400");
    assertThat(test.awaitFailure(write))
        .hasMessageContainingAll("NOT_APPLIED", "while locating", "server-0:7400");
    assertThat(client.getMetrics().getLocationRequestCount()).isLessThan(100);
  }

  @Test
  void scanContinuesAcrossMovesAndSplits() {
    ClientSimulation test = new ClientSimulation(3);
    ClientCore client = test.connect();
    List<String> keys = IntStream.range(0, 30).mapToObj(i -> getRangeKey(i / 10) + i % 10).toList();
    test.await(
        CompletableFuture.allOf(
            keys.stream()
                .map(key -> client.write(createPut(key, key)))
                .toArray(CompletableFuture<?>[]::new)));

    List<String> scanned = new ArrayList<>();
    for (byte[] startKey = encode("a2"); startKey != null; ) {
      RowPage page = test.await(client.scanPage("t", startKey, encode("c7"), 3));
      page.rows().forEach(row -> scanned.add(new String(row.getValue("c"), UTF_8)));
      startKey = page.nextStartKey();
      test.cluster.splitRange("t", keys.get(scanned.size() + 3), 1 + scanned.size() % 3);
    }

    assertThat(scanned).isEqualTo(keys.subList(2, 27));
  }
}
