package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Put;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.Row;
import io.rowshard.client.internal.ClientCore;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reads beyond a server's capacity wait in their clients, and all succeed in the end. */
@ForEachSeed
final class ReadOverloadScenarioTest {
  private List<CompletableFuture<Optional<Row>>> gets = List.of();

  private void startGets(ClientCore client, int getCount) {
    gets = Stream.generate(() -> client.get(TABLE, KEY)).limit(getCount).toList();
  }

  private void assertGetsSucceed(Scenario scenario) {
    assertThat(gets.stream().map(scenario.simulation::await)).allMatch(Optional::isPresent);
  }

  private final long seed;

  ReadOverloadScenarioTest(long seed) {
    this.seed = seed;
  }

  @Test
  void burstOfOneClientCausesNoRefusal() {
    Scenario scenario = new Scenario(seed, Collections.nCopies(4, ""), 256 << 20);
    startGets(scenario.client, 5_000);

    assertGetsSucceed(scenario);
    assertThat(scenario.getCount("server.read.requests")).isEqualTo(5_000);
  }

  /** One response that a client does not read takes all of this server's memory for reads. */
  @Test
  void clientSendsNoReadUntilTheTimeThatARefusalNames() {
    Scenario scenario = new Scenario(seed);
    byte[] largeKey = Scenario.toBytes("large");
    scenario.save(new Put(TABLE, largeKey).add("value", new byte[1 << 20]));
    scenario.readRow();
    scenario.network.block(
        scenario.getOwner().getMachine(),
        requireNonNull(scenario.simulation.findMachine("observer")));
    CompletableFuture<Optional<Row>> largeGet = scenario.observer.get(TABLE, largeKey);
    scenario.simulation.runFor(Duration.ofMillis(200));
    assertThat(largeGet).isNotDone();

    // The server queues reads until their deadline, and refuses only those that exceed its memory.
    ReadOptions options =
        ReadOptions.DEFAULT.withColumns(
            IntStream.range(0, 250)
                .mapToObj(length -> "value" + "x".repeat(length))
                .toArray(String[]::new));
    long initialCount = scenario.client.getMetrics().getReadRequestCount();
    gets = Stream.generate(() -> scenario.client.get(TABLE, KEY, options)).limit(500).toList();
    scenario.simulation.runUntil(() -> scenario.getCount("server.read.refusals") > 0);
    scenario.simulation.runFor(Duration.ofMillis(20));
    long requestCount = scenario.client.getMetrics().getReadRequestCount();

    scenario.save(Scenario.createPut("second"));
    scenario.simulation.runFor(Duration.ofMillis(10));

    assertThat(requestCount - initialCount).as("one window of reads").isEqualTo(64);
    assertThat(scenario.client.getMetrics().getReadRequestCount()).isEqualTo(requestCount);
    assertGetsSucceed(scenario);
  }

  @Test
  void queuedReadsFollowTheirRangeAfterACrash() {
    Scenario scenario = new Scenario(seed, Collections.nCopies(5, ""), 256 << 20);
    Node owner = scenario.getOwner();
    owner.getMachine().cutPower();
    startGets(scenario.client, 1_000);

    assertGetsSucceed(scenario);
    assertThat(scenario.getOwner()).isNotEqualTo(owner);
  }
}
