package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.encode;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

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

  private void createLargeTable() {
    test.cluster.createTable(
        "large", IntStream.range(0, 1_000).mapToObj("%04d"::formatted).toArray(String[]::new));
  }

  private void pauseOtherServers() {
    IntStream.range(1, SERVER_COUNT).forEach(index -> test.getProcess(index).pause());
  }

  /** Starts a client, which reads a row of server 0. */
  private Duration measureFirstRead() {
    ClientCore client =
        test.connect(test.configure().bootstrapServers(test.getServer(0).address.toString()));
    CompletableFuture<?> read = client.get("t", encode("a"));
    Duration duration = test.measureWait(read);
    assertThat(read).isCompleted();
    return duration;
  }
}
