package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The outcomes of a client's last batch for a range, which no later batch acknowledges. */
@ForEachSeed
class RetainedOutcomeScenarioTest {
  private final Scenario scenario;

  RetainedOutcomeScenarioTest(long seed) {
    scenario = new Scenario(seed);
  }

  @Test
  void closedClientWithAnUnansweredAttemptLeavesItsMarkButNoOutcome() {
    byte[] request = saveAndRecordRequest(createIncrement(5));
    assertThat(repeatRequest(request)).containsExactly(WriteOutcome.SAVED);

    scenario.simulation.await(scenario.client.close(Scenario.DELIVERY_TIMEOUT));
    assertThat(repeatRequest(request)).containsExactly(WriteOutcome.UNKNOWN);

    scenario.crashOwner();
    assertThat(repeatRequest(request)).containsExactly(WriteOutcome.UNKNOWN);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(5);
  }

  @Test
  void closedClientReleasesItsMarkEvenAfterRecovery() {
    scenario.save(createIncrement(5));
    scenario.flushTable();
    scenario.simulation.await(scenario.client.close(Scenario.DELIVERY_TIMEOUT));
    scenario.simulation.runFor(Duration.ofSeconds(1));
    scenario.crashOwner();

    scenario.simulation.runFor(Duration.ofMinutes(12));
    assertThat(scenario.getCount("server.session.expirations")).isZero();
    assertThat(scenario.readRow().getLong("count")).isEqualTo(5);
  }

  @Test
  void idleClientLeavesNoSmallOutcome() {
    byte[] request = saveAndRecordRequest(createIncrement(5));
    assertThat(repeatRequest(request)).containsExactly(WriteOutcome.SAVED);
    scenario.simulation.runFor(Duration.ofSeconds(1));
    assertThat(repeatRequest(request)).containsExactly(WriteOutcome.UNKNOWN);
  }

  @Test
  void clientThatWritesPutsBetweenItsIncrementsSendsNoAcknowledgementUntilItIsIdle() {
    AtomicInteger acknowledgementCount = new AtomicInteger();
    scenario.network.setFrameFilter(
        (source, target, content) -> {
          if (source == scenario.clientMachine
              && Scenario.getMethodId(content) == Methods.ACKNOWLEDGE.id()) {
            acknowledgementCount.incrementAndGet();
          }
          return Verdict.DELIVER;
        });
    for (int second = 0; second < 20; second++) {
      scenario.save(second % 5 == 0 ? createIncrement(1) : createPut("busy"));
      scenario.simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(acknowledgementCount).hasValue(0);

    scenario.simulation.runFor(Duration.ofSeconds(2));
    assertThat(acknowledgementCount).hasValue(1);
  }

  @Test
  void acknowledgementSharesTheGroupOfTheNextWrite() {
    scenario.simulation.await(scenario.observer.write(createPut("opens a connection")));
    scenario.save(createIncrement(5));
    long groupCount = scenario.getCount("server.log.groups");

    scenario.simulation.await(scenario.client.close(Scenario.DELIVERY_TIMEOUT));
    scenario.simulation.runFor(Duration.ofMillis(20));
    scenario.simulation.await(scenario.observer.write(createPut("next")));
    scenario.simulation.runFor(Duration.ofSeconds(1));
    assertThat(scenario.getCount("server.log.groups")).isEqualTo(groupCount + 1);
  }

  @Test
  void idleClientLeavesNoLargeOutcome() {
    byte[] request = saveAndRecordRequest(createWideIncrement());
    assertThat(repeatRequest(request)).containsExactly(WriteOutcome.UNKNOWN);
  }

  @Test
  void acknowledgementKeepsOutcomeOfUnknownWrite() {
    scenario.blockReplies();
    WriteException first = scenario.awaitFailure(scenario.client.write(createIncrement(5)));
    scenario.dropRepliesAndHeal();
    scenario.save(createPut("opens a connection"));
    scenario.blockReplies();
    WriteException second = scenario.awaitFailure(scenario.client.write(createIncrement(5)));
    scenario.dropRepliesAndHeal();

    byte[] request = saveAndRecordRequest(createWideIncrement());
    assertThat(repeatRequest(request)).containsExactly(WriteOutcome.UNKNOWN);

    assertThat(resolveWrite(first)).isEqualTo(WriteStatus.SAVED);
    scenario.crashOwner();
    assertThat(resolveWrite(second)).isEqualTo(WriteStatus.SAVED);
  }

  @Test
  void splitsDoNotMultiplyOutcomesAndEachStaysWithItsRow() {
    List<byte[]> keys =
        IntStream.range(0, 200).mapToObj("key-%03d"::formatted).map(Scenario::toBytes).toList();
    scenario.blockReplies();
    List<CompletableFuture<WriteResult>> writes =
        keys.stream()
            .map(key -> scenario.client.write(new Increment(TABLE, key).add("count", 1)))
            .toList();
    List<WriteException> failures = writes.stream().map(scenario::awaitFailure).toList();
    scenario.flushTable();
    long initialBytes = scenario.getRange().getManifest().getSessionBytes();

    for (int index = 25; index < keys.size(); index += 25) {
      scenario.simulation.await(scenario.getAdmin().splitRange(TABLE, keys.get(index)));
    }
    keys.forEach(
        key ->
            scenario.simulation.await(
                scenario.observer.write(new Put(TABLE, key).add("value", key))));
    scenario.flushTable();
    assertThat(
            scenario.cluster.getMetadata().getRanges().stream()
                .mapToLong(range -> range.getManifest().getSessionBytes())
                .sum())
        .isBetween(initialBytes, initialBytes * 3 / 2);

    scenario.dropRepliesAndHeal();
    assertThat(failures).map(this::resolveWrite).containsOnly(WriteStatus.SAVED);
  }

  @Test
  void retryOfEvictedOutcomeIsUnknownAndNotAppliedAgain() {
    long sentRowCount = scenario.client.getMetrics().getSentRowCount();
    List<CompletableFuture<WriteResult>> writes =
        Stream.generate(() -> scenario.client.write(createIncrement(1))).limit(2_000).toList();
    // The rows leave only after the reply that grants their credit.
    scenario.simulation.runUntil(
        () -> scenario.client.getMetrics().getSentRowCount() == sentRowCount + 2_000);
    scenario.blockReplies();
    scenario.simulation.runFor(Duration.ofSeconds(6));
    Increment other = new Increment(TABLE, KEY).add("other", 1);
    Stream.generate(() -> scenario.observer.write(other))
        .limit(2_000)
        .toList()
        .forEach(scenario.simulation::await);
    assertThat(scenario.getCount("server.session.evictions")).isPositive();

    scenario.flushTable();
    scenario.crashOwner();
    CompletableFuture<WriteResult> laterWrite = scenario.client.write(other);
    scenario.dropRepliesAndHeal();
    assertThat(scenario.simulation.await(laterWrite, Duration.ofSeconds(5)).getLong("other"))
        .isEqualTo(2_001);
    List<WriteException> failures = writes.stream().map(scenario::awaitFailure).toList();
    assertThat(failures).map(WriteException::getStatus).containsOnly(WriteStatus.UNKNOWN);
    assertThat(failures).map(this::resolveWrite).containsOnly(WriteStatus.UNKNOWN);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(2_000);
  }

  private static Increment createWideIncrement() {
    Increment increment = new Increment(TABLE, KEY);
    IntStream.range(0, 1 << 15).forEach(index -> increment.add("c" + index, 1));
    return increment;
  }

  private byte[] saveAndRecordRequest(Increment increment) {
    List<byte[]> requests = scenario.interceptRequests();
    CompletableFuture<WriteResult> write = scenario.client.write(increment);
    scenario.simulation.runUntil(() -> !requests.isEmpty());
    scenario.network.setFrameFilter(null);
    scenario.dropRepliesAndHeal(); // The client retries before it counts as idle.
    scenario.simulation.await(write);
    return requests.get(0);
  }

  /** A repeated increment is {@code UNKNOWN} if its outcome is no longer retained. */
  private List<WriteOutcome> repeatRequest(byte[] request) {
    scenario.simulation.runFor(Duration.ofSeconds(1));
    return scenario.simulation.await(scenario.deliverRequest(request));
  }

  private WriteStatus resolveWrite(WriteException failure) {
    return scenario.simulation.await(scenario.client.resolve(failure));
  }
}
