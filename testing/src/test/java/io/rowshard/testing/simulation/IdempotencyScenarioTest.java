package io.rowshard.testing.simulation;

import static io.rowshard.protocol.client.WriteOutcome.DUPLICATE;
import static io.rowshard.protocol.client.WriteOutcome.KEY_CONFLICT;
import static io.rowshard.protocol.client.WriteOutcome.SAVED;
import static io.rowshard.testing.simulation.Scenario.createAppend;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Increment;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The outcomes of mutations whose idempotency key has been used. */
@ForEachSeed
class IdempotencyScenarioTest {
  private static final byte[] EVENT_ID = toBytes("event-1");

  private final Scenario scenario;

  IdempotencyScenarioTest(long seed) {
    scenario = new Scenario(seed);
  }

  @Test
  void differentMutationIsNotApplied() {
    scenario.save(createIncrement(7).idempotencyKey(EVENT_ID));

    WriteException failure =
        scenario.awaitFailure(scenario.observer.write(createAppend("x").idempotencyKey(EVENT_ID)));

    assertThat(failure.getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(failure).hasMessageContaining("idempotency key \"event-1\"");
    assertThat(scenario.readText("list")).isEmpty();
  }

  @Test
  void duplicateWithColumnsInAnotherOrderGetsValueOfEachColumn() {
    scenario.save(createIncrement(7).add("cents", 500).idempotencyKey(EVENT_ID));
    scenario.save(createIncrement(1).add("cents", 1));

    WriteResult result =
        scenario.save(
            new Increment(Scenario.TABLE, Scenario.KEY)
                .add("cents", 500)
                .add("count", 7)
                .idempotencyKey(EVENT_ID));

    assertThat(List.of(result.getLong("count"), result.getLong("cents"))).containsExactly(7L, 500L);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryAfterFailoverRepeatsEachOutcome(boolean isFlushed) {
    List<byte[]> requests = scenario.interceptRequests();
    CompletableFuture<?> writes =
        CompletableFuture.allOf(
            scenario.client.write(createIncrement(7).idempotencyKey(EVENT_ID)),
            scenario.client.write(createIncrement(7).idempotencyKey(EVENT_ID)),
            scenario.client.write(createIncrement(8).idempotencyKey(EVENT_ID)));
    scenario.simulation.runUntil(() -> !requests.isEmpty());
    assertThat(scenario.simulation.await(scenario.deliverRequest(requests.get(0))))
        .containsExactly(SAVED, DUPLICATE, KEY_CONFLICT);

    if (isFlushed) {
      scenario.flushTable();
    }
    scenario.crashOwner();

    assertThat(scenario.simulation.await(scenario.deliverRequest(requests.get(0))))
        .containsExactly(SAVED, DUPLICATE, KEY_CONFLICT);
    assertThat(writes).as("the client has acknowledged no outcome").isNotDone();
    assertThat(scenario.readRow().getLong("count")).isEqualTo(7);
  }

  @Test
  void resolveReportsDuplicateAsSavedAndDifferentMutationAsNotApplied() {
    scenario.save(createIncrement(7).idempotencyKey(EVENT_ID));
    scenario.blockReplies();
    List<WriteException> failures =
        List.of(
                scenario.client.write(createIncrement(7).idempotencyKey(EVENT_ID)),
                scenario.client.write(createIncrement(8).idempotencyKey(EVENT_ID)))
            .stream()
            .map(scenario::awaitFailure)
            .toList();
    assertThat(failures).map(WriteException::getStatus).containsOnly(WriteStatus.UNKNOWN);
    scenario.dropRepliesAndHeal();
    scenario.crashOwner();

    assertThat(failures)
        .map(failure -> scenario.simulation.await(scenario.client.resolve(failure)))
        .containsExactly(WriteStatus.SAVED, WriteStatus.NOT_APPLIED);
  }
}
