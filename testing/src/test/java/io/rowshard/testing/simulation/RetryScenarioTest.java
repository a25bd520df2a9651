package io.rowshard.testing.simulation;

import static io.rowshard.protocol.client.WriteOutcome.DENIED;
import static io.rowshard.protocol.client.WriteOutcome.RETRY;
import static io.rowshard.protocol.client.WriteOutcome.SAVED;
import static io.rowshard.protocol.client.WriteOutcome.UNKNOWN;
import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createAppend;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Retries and delayed requests that meet a range whose session state has moved or expired. */
@SuppressWarnings("FutureReturnValueIgnored") // The tests read the effects of these writes.
@ForEachSeed
class RetryScenarioTest {
  private static final Duration ROUND_TRIP_TIME = Duration.ofMillis(100);

  /** What happens to the range between an attempt and its repetition. */
  enum Transition {
    NONE,
    CRASH,
    FLUSH_AND_CRASH,
    TWO_CRASHES,
    MOVE,
    SPLIT,
    CLUSTER_POWER_LOSS
  }

  private final Scenario scenario;
  private final Simulation simulation;

  RetryScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
  }

  @ParameterizedTest
  @EnumSource
  void retryReturnsOriginalOutcomes(Transition transition) {
    scenario.blockReplies();
    CompletableFuture<WriteResult> increment = scenario.client.write(createIncrement(5));
    CompletableFuture<WriteResult> invalid =
        scenario.client.write(new Increment(TABLE, KEY).add("value", 1));
    CompletableFuture<WriteResult> append = scenario.client.write(createAppend("a"));
    CompletableFuture<WriteResult> put = scenario.client.write(createPut("stale"));
    simulation.runFor(ROUND_TRIP_TIME);
    assertThat(scenario.readText("value")).isEqualTo("stale");
    // Evaluating the retries again would change every outcome: the invalid increment is now valid.
    scenario.observer.write(new Delete(TABLE, KEY).add("value"));
    simulation.await(scenario.observer.write(createIncrement(100)));

    runTransition(transition);
    scenario.dropRepliesAndHeal();

    assertThat(simulation.await(increment).getLong("count")).isEqualTo(5);
    assertThat(scenario.awaitFailure(invalid).getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
    simulation.await(CompletableFuture.allOf(append, put));
    assertThat(scenario.getCount("server.write.duplicates")).isGreaterThanOrEqualTo(4);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(105);
    assertThat(scenario.readText("list")).isEqualTo("a");
    assertThat(scenario.readText("value")).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void resolveFindsSavedIncrementNineMinutesLater(Transition transition) {
    scenario.blockReplies();
    WriteException failure = scenario.awaitFailure(scenario.client.write(createIncrement(5)));
    scenario.dropRepliesAndHeal();
    scenario.save(createIncrement(100));

    runTransition(transition);
    simulation.runFor(Duration.ofMinutes(9));

    assertThat(failure.getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(simulation.await(scenario.client.resolve(failure))).isEqualTo(WriteStatus.SAVED);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(105);
  }

  @ParameterizedTest
  @EnumSource
  void delayedPutDoesNotOverwriteLaterPut(Transition transition) {
    List<byte[]> requests = scenario.interceptRequests();
    CompletableFuture<WriteResult> first = scenario.client.write(createPut("A"));
    simulation.runUntil(() -> !requests.isEmpty());
    scenario.network.setFrameFilter(null);
    simulation.await(first);
    scenario.save(createPut("B"));

    runTransition(transition);

    assertThat(simulation.await(scenario.deliverRequest(requests.get(0)))).hasSize(1);
    assertThat(scenario.readText("value")).isEqualTo("B");
  }

  @ParameterizedTest
  @EnumSource
  void failedPutDoesNotOverwriteLaterPut(Transition transition) {
    List<byte[]> requests = scenario.interceptRequests();
    WriteException failure = scenario.awaitFailure(scenario.client.write(createPut("A")));
    scenario.network.setFrameFilter(null);
    scenario.save(createPut("B"));

    runTransition(transition);

    assertThat(failure.getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(simulation.await(scenario.deliverRequest(requests.get(0)))).hasSize(1);
    assertThat(scenario.readText("value")).isEqualTo("B");
  }

  @ParameterizedTest
  @EnumSource
  void putAfterItsDeadlineDoesNotOverwritePutOfAnotherClient(Transition transition) {
    List<byte[]> requests = scenario.interceptRequests();
    WriteException failure = scenario.awaitFailure(scenario.client.write(createPut("older")));
    simulation.await(scenario.observer.write(createPut("newer")));
    simulation.runFor(Duration.ofSeconds(3));

    runTransition(transition);

    assertThat(failure.getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(simulation.await(scenario.deliverRequest(requests.get(0)))).containsExactly(DENIED);
    assertThat(scenario.readText("value")).isEqualTo("newer");
  }

  @Test
  void unknownPutIsRefusedTwoSecondsAfterItsTimeout() {
    List<byte[]> requests = scenario.interceptRequests();
    CompletableFuture<WriteResult> put = scenario.client.write(createPut("late"));
    simulation.runFor(Scenario.DELIVERY_TIMEOUT.plusMillis(2_002)); // Two clocks round to 1 ms.

    assertThat(scenario.awaitFailure(put).getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(simulation.await(scenario.deliverRequest(requests.get(0)))).containsExactly(DENIED);
  }

  /** The clocks jump past the deadline while the first attempt is unanswered. */
  @Test
  void duplicateAfterItsDeadlineGetsItsOutcome() {
    setAllClocksBack();
    scenario.blockReplies();
    CompletableFuture<WriteResult> increment = scenario.client.write(createIncrement(5));
    simulation.runFor(ROUND_TRIP_TIME);
    advanceAllClocksPastDeadline();
    scenario.dropRepliesAndHeal();

    assertThat(simulation.await(increment).getLong("count")).isEqualTo(5);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(5);
  }

  @Test
  void deadlineRefusalAfterUnansweredAttemptIsUnknown() {
    setAllClocksBack();
    scenario.interceptRequests();
    CompletableFuture<WriteResult> increment = scenario.client.write(createIncrement(5));
    advanceAllClocksPastDeadline();
    scenario.network.setFrameFilter(null);

    WriteException failure = scenario.awaitFailure(increment);
    assertThat(failure).hasMessageContaining("has passed");
    assertThat(failure.getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(simulation.await(scenario.client.resolve(failure)))
        .isEqualTo(WriteStatus.NOT_APPLIED);
  }

  /** The cluster time follows a forward step only if it ends a backward step. */
  private void setAllClocksBack() {
    Duration backwardStep = Scenario.DELIVERY_TIMEOUT.multipliedBy(2);
    simulation.runFor(backwardStep.multipliedBy(2)); // Keeps new deadlines above the range's floor.
    jumpAllClocks(backwardStep.negated());
    scenario.save(createPut("updates the client's estimate of the time"));
  }

  private void advanceAllClocksPastDeadline() {
    jumpAllClocks(Scenario.DELIVERY_TIMEOUT.multipliedBy(2));
  }

  private void jumpAllClocks(Duration offset) {
    scenario.cluster.getNodes().forEach(node -> node.getMachine().jumpWallClock(offset));
    simulation.runFor(Duration.ofSeconds(3));
  }

  @ParameterizedTest
  @EnumSource
  void resolveFencesDelayedIncrement(Transition transition) {
    List<byte[]> requests = scenario.interceptRequests();
    WriteException failure = scenario.awaitFailure(scenario.client.write(createIncrement(5)));
    scenario.network.setFrameFilter(null);
    assertThat(simulation.await(scenario.client.resolve(failure)))
        .isEqualTo(WriteStatus.NOT_APPLIED);

    runTransition(transition);

    assertThat(simulation.await(scenario.deliverRequest(requests.get(0)))).containsExactly(UNKNOWN);
    assertThat(scenario.readRow().getLong("count")).isZero();
  }

  /** The clocks go back too, so that only the persisted floor shows that the request is too old. */
  @ParameterizedTest
  @EnumSource
  void requestOlderThanSessionStateIsRefused(Transition transition) {
    List<byte[]> requests = scenario.interceptRequests();
    CompletableFuture<WriteResult> increment = scenario.client.write(createIncrement(5));
    simulation.runUntil(() -> !requests.isEmpty());
    scenario.network.setFrameFilter(null);
    simulation.await(increment);
    scenario.save(createPut("acknowledges the increment"));
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(scenario.getCount("server.session.expirations")).isEqualTo(1);
    simulation.await(scenario.observer.write(createAppend("a")));
    scenario.flushTable();

    scenario
        .cluster
        .getNodes()
        .forEach(node -> node.getMachine().jumpWallClock(Duration.ofMinutes(-2)));
    simulation.runFor(Duration.ofSeconds(3));
    runTransition(transition);

    assertThat(simulation.await(scenario.deliverRequest(requests.get(0)))).containsExactly(DENIED);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(5);
  }

  @Test
  void resolveOfExpiredOutcomeIsUnknown() {
    scenario.blockReplies();
    WriteException failure = scenario.awaitFailure(scenario.client.write(createIncrement(5)));
    scenario.dropRepliesAndHeal();
    // The server drops the outcome about 10 minutes from now; the client lists it for 30 s longer.
    simulation.runFor(Duration.ofSeconds(615));

    assertThat(simulation.await(scenario.client.resolve(failure))).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(scenario.getCount("server.write.resolves")).isEqualTo(1);
  }

  @Test
  void refusalExtendsToRestOfBatch() {
    scenario.save(createIncrement(1));
    simulation.await(scenario.startMove(scenario.findOtherServer()));
    scenario.save(createPut("locates the new owner"));
    List<byte[]> requests = scenario.interceptRequests();
    scenario.client.write(createPut("before"));
    scenario.client.write(createIncrement(10));
    CompletableFuture<WriteResult> last = scenario.client.write(createPut("after"));
    simulation.runUntil(() -> !requests.isEmpty());

    // The increment needs a run, which the new owner cannot read in time.
    scenario
        .cluster
        .getServers()
        .forEach(server -> server.getMachine().getDisk().setExtraLatency(Duration.ofMillis(300)));
    assertThat(simulation.await(scenario.deliverRequest(requests.get(0))))
        .containsExactly(SAVED, RETRY, RETRY);
    assertThat(scenario.readText("value")).isEqualTo("before");

    scenario.network.setFrameFilter(null);
    simulation.await(last);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(11);
    assertThat(scenario.readText("value")).isEqualTo("after");
  }

  @Test
  void twoAttemptsThatWaitForSameRunReadApplyOnce() {
    scenario.save(createIncrement(1));
    simulation.await(scenario.startMove(scenario.findOtherServer()));
    scenario.save(createPut("locates the new owner"));
    List<byte[]> requests = scenario.interceptRequests();
    scenario.client.write(createIncrement(10));
    simulation.runUntil(() -> !requests.isEmpty());
    scenario
        .cluster
        .getServers()
        .forEach(server -> server.getMachine().getDisk().setExtraLatency(Duration.ofMillis(10)));

    simulation.await(
        CompletableFuture.allOf(
            scenario.deliverRequest(requests.get(0)), scenario.deliverRequest(requests.get(0))));

    assertThat(scenario.getCount("server.write.parks")).isEqualTo(2);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(11);
  }

  /** The simulator overwrites each buffer on release, so a retained request buffer would show. */
  @Test
  void disconnectWithQueuedAppendsCorruptsNothing() {
    scenario
        .cluster
        .getServers()
        .forEach(server -> server.getMachine().getDisk().setExtraLatency(Duration.ofMillis(20)));
    StringBuilder expectedList = new StringBuilder();
    for (int i = 0; i < 30; i++) {
      expectedList.append(i).append(',');
      scenario.client.write(createAppend(i + ","));
      simulation.runFor(Duration.ofMillis(5));
      scenario.network.resetConnections(scenario.clientMachine);
      simulation.runFor(Duration.ofMillis(10L * i));
    }
    simulation.await(scenario.client.flush());

    scenario.crashOwner();

    assertThat(scenario.getCount("server.write.duplicates")).isPositive();
    assertThat(scenario.readText("list")).isEqualTo(expectedList.toString());
  }

  private void runTransition(Transition transition) {
    switch (transition) {
      case NONE -> {}
      case CRASH -> scenario.crashOwner();
      case FLUSH_AND_CRASH -> {
        scenario.flushTable();
        scenario.crashOwner();
      }
      case TWO_CRASHES -> {
        scenario.crashOwner();
        scenario.crashOwner();
      }
      case MOVE -> simulation.await(scenario.startMove(scenario.findOtherServer()));
      case SPLIT -> simulation.await(scenario.startSplit());
      case CLUSTER_POWER_LOSS -> {
        scenario.cluster.getNodes().forEach(node -> node.getMachine().cutPower());
        scenario.cluster.getNodes().forEach(Node::start);
      }
    }
    scenario.readRow(); // Waits until the range is served again.
  }
}
