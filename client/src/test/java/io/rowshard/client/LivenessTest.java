package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.createIncrement;
import static io.rowshard.client.ClientSimulation.encode;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.internal.ClientCore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** States of a client that must not stop its progress on a healthy cluster. */
class LivenessTest {
  @Test
  void writesToADeniedTableDoNotDelayTheFailoverOfAnother() {
    ClientSimulation test = new ClientSimulation(4);
    test.cluster.createTable("denied");
    test.cluster.deniedTables.add("denied");
    ClientCore client = test.warmUp(test.connect());
    test.getProcess(0).kill();
    var write = client.write(createIncrement("a"));
    List<CompletableFuture<WriteResult>> deniedWrites = new ArrayList<>();

    for (int i = 0; i < 1_500; i++) {
      if (i == 500) {
        test.cluster.failOver(test.getServer(0));
      }
      deniedWrites.add(client.write(createTablePut("denied")));
      test.simulation.runFor(ofMillis(1).dividedBy(5));
    }

    assertThat(write).isCompleted();
    assertThat(deniedWrites)
        .allMatch(denied -> test.awaitFailure(denied).getCode() == ErrorCode.PERMISSION_DENIED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void tableNamesMayExceedOneMapRequest(boolean isConcurrent) {
    ClientSimulation test = new ClientSimulation(3);
    List<String> tables = IntStream.range(0, 1_100).mapToObj(i -> "x".repeat(246) + i).toList();
    tables.forEach(test.cluster::createTable);
    ClientCore client = test.connect();
    for (String table : tables) {
      var write = client.write(createTablePut(table));
      if (!isConcurrent) {
        test.await(write);
      }
    }
    test.await(client.flush());

    for (int index : new int[] {1_099, 0, 550, 1_098}) {
      test.cluster.moveRange(tables.get(index), "a", 2);
      var write = client.write(createTablePut(tables.get(index)));

      assertThat(test.measureWait(write)).isLessThan(ofSeconds(1));
      assertThat(write).isCompleted();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 16})
  void oneLiveBootstrapServerAmongSilentOnesSuffices(int serverCount) {
    ClientSimulation test = new ClientSimulation(serverCount);
    for (int i = 1; i < serverCount; i++) {
      if (i % 2 == 0) {
        test.getProcess(i).pause();
      } else {
        test.getProcess(i).getMachine().setDroppingConnectRequests(true);
      }
    }

    var writes =
        IntStream.range(0, 60).mapToObj(i -> test.connect().write(createIncrement("a"))).toList();

    writes.forEach(test::await);
    assertThat(test.getCounter("a")).isEqualTo(60);
  }

  @Test
  void oneLiveBootstrapServerAmongFortySuffices() {
    oneLiveBootstrapServerAmongSilentOnesSuffices(40);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void earliestDeadlineOfConcurrentClosesApplies(boolean isFirstEarlier) {
    ClientSimulation test = new ClientSimulation(1);
    ClientCore client = test.warmUp(test.connect(test.configure().deliveryTimeout(ofMinutes(10))));
    test.getProcess(0).kill();
    var write = client.write(createIncrement("a"));

    var first = client.closeWithoutReport(isFirstEarlier ? ofSeconds(1) : ofMinutes(10));
    test.simulation.runFor(ofMillis(10));
    var second = client.closeWithoutReport(isFirstEarlier ? ofMinutes(10) : ofSeconds(1));

    assertThat(test.measureWait(second)).isBetween(ofMillis(900), ofMillis(1_100));
    assertThat(first).isCompleted();
    assertThat(test.awaitFailure(write)).hasMessageContaining("timeout=PT1S");
  }

  @Test
  void unknownWritesDoNotDisplaceTheRowsOfLaterRequests() {
    ClientSimulation test = new ClientSimulation(1);
    FakeServer server = test.getServer(0);
    ClientCore client =
        test.connect(test.configure().bufferBytes(64 << 10).deliveryTimeout(ofSeconds(2)));
    // The list of 2,048 sequences has the size limit of a request, a quarter of the buffer.
    for (int round = 0; round < 200 && client.getMetrics().getUnknownRowCount() < 2_048; round++) {
      server.dropsRequests = false;
      test.await(client.write(createIncrement("a")));
      server.dropsRequests = true;
      test.awaitFailure(writeIncrements(client, 300), FlushException.class);
      test.simulation.runFor(ofSeconds(3));
    }
    assertThat(client.getMetrics().getUnknownRowCount()).isGreaterThanOrEqualTo(2_048);
    server.dropsRequests = false;
    server.requests.clear();

    test.await(writeIncrements(client, 300));

    assertThat(server.requests.size()).isLessThanOrEqualTo(3);
  }

  private static CompletableFuture<Void> writeIncrements(ClientCore client, int rowCount) {
    for (int i = 0; i < rowCount; i++) {
      var unused = client.write(createIncrement("a"));
    }
    return client.flush();
  }

  private static Put createTablePut(String table) {
    return new Put(table, encode("a")).add("c", encode("value"));
  }
}
