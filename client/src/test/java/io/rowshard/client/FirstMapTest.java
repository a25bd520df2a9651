package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.encode;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rowshard.client.internal.ClientCore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Where a new client gets its first routes. Server 0 is the only bootstrap server. */
class FirstMapTest {
  private static final int SERVER_COUNT = 6;
  private static final int CLIENT_COUNT = 50;

  private final ClientSimulation test = new ClientSimulation(SERVER_COUNT);

  @Test
  void routesOfALargeMapComeFromTheOtherServers() {
    createLargeTable();

    for (int index = 0; index < CLIENT_COUNT; index++) {
      assertThat(measureFirstRead()).isLessThan(ofMillis(50));
    }

    assertThat(test.getServer(0).mapRequestCount).isEqualTo(CLIENT_COUNT);
    assertThat(test.getServer(0).sentRouteCount).isZero();
    assertThat(test.cluster.servers.subList(1, SERVER_COUNT))
        .allSatisfy(server -> assertThat(server.mapRequestCount).isBetween(1, CLIENT_COUNT / 2));
  }

  @Test
  void smallMapNeedsNoOtherServer() {
    pauseOtherServers();

    assertThat(measureFirstRead()).isLessThan(ofMillis(10));
    assertThat(test.getServer(0).mapRequestCount).isEqualTo(2);
  }

  @Test
  void silentServersDelayTheStartOnlyOnce() {
    createLargeTable();
    pauseOtherServers();

    assertThat(measureFirstRead()).isLessThan(ofMillis(450));
  }

  @Test
  void stoppedServersCostOnlyOneAttempt() {
    createLargeTable();
    IntStream.range(1, SERVER_COUNT).forEach(index -> test.getProcess(index).kill());

    assertThat(measureFirstRead()).isLessThan(ofMillis(50));
  }

  @Test
  void bootstrapServerThatStopsAfterTheServerListIsNotNeeded() {
    createLargeTable();
    test.cluster.moveRange("t", "a", test.getServer(5).id);
    IntStream.range(1, 3).forEach(index -> test.getProcess(index).pause());

    for (int index = 0; index < CLIENT_COUNT; index++) {
      CompletableFuture<?> read = startReadUntilServerList();
      test.simulation.runFor(Duration.ofNanos(100_000)); // The response leaves.
      test.getProcess(0).pause();

      assertThat(test.measureWait(read)).isLessThan(Duration.ofSeconds(10));
      assertThat(read).isCompleted();
      test.getProcess(0).resume();
      test.simulation.runFor(ofMillis(10));
    }
  }

  @Test
  void tableThatIsDroppedAfterTheServerListIsNotFound() {
    createLargeTable();

    CompletableFuture<?> read = startReadUntilServerList();
    test.cluster.dropTable("t");

    assertThat(awaitErrorCode(read)).isEqualTo(ErrorCode.TABLE_NOT_FOUND);
  }

  @Test
  void tableThatIsCreatedAgainAfterTheServerListIsRead() {
    createLargeTable();

    CompletableFuture<?> read = startReadUntilServerList();
    test.cluster.dropTable("t");
    test.cluster.createTable("t", "m");

    assertThat(test.measureWait(read)).isLessThan(ofMillis(50));
    assertThat(read).isCompleted();
  }

  @Test
  void firstCallToADeniedTableNamesTheMissingGrant() {
    createLargeTable();
    test.cluster.deniedTables.add("t");

    assertThat(awaitErrorCode(startReadUntilServerList())).isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  private CompletableFuture<?> startReadUntilServerList() {
    int requestCount = test.getServer(0).mapRequestCount;
    CompletableFuture<?> read = startFirstRead();
    test.simulation.runUntil(() -> test.getServer(0).mapRequestCount > requestCount);
    return read;
  }

  private ErrorCode awaitErrorCode(CompletableFuture<?> read) {
    assertThat(test.measureWait(read)).isLessThan(ofMillis(500));
    return ((RowshardException) catchThrowable(read::join).getCause()).getCode();
  }

  private void createLargeTable() {
    test.cluster.createTable(
        "large", IntStream.range(0, 1_000).mapToObj("%04d"::formatted).toArray(String[]::new));
  }

  private void pauseOtherServers() {
    IntStream.range(1, SERVER_COUNT).forEach(index -> test.getProcess(index).pause());
  }

  /** Starts a client, which reads a row of server 0. */
  private CompletableFuture<?> startFirstRead() {
    ClientCore client =
        test.connect(test.configure().bootstrapServers(test.getServer(0).address.toString()));
    return client.get("t", encode("a"));
  }

  private Duration measureFirstRead() {
    CompletableFuture<?> read = startFirstRead();
    Duration duration = test.measureWait(read);
    assertThat(read).isCompleted();
    return duration;
  }
}
