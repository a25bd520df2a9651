package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.RowMutations;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Repeats a saved {@link RowMutations} after the timestamp of its put has expired. */
final class KeyedReplayScenarioTest {
  private static final byte[] ROW_KEY = "account".getBytes(UTF_8);
  private static final Duration TIME_TO_LIVE = Duration.ofHours(1);
  private static final Duration REMAINING_LIFETIME = Duration.ofMillis(200);
  private static final Duration REPEAT_DELAY = Duration.ofSeconds(2);

  private final Scenario scenario = new Scenario(1);
  private long timestampMillis;

  @BeforeEach
  void chooseTimestamp() {
    scenario.simulation.await(
        scenario.getAdmin().alterTable(TABLE, TableOptions.DEFAULT.withTimeToLive(TIME_TO_LIVE)));
    long nowMillis =
        scenario.save(new Increment(TABLE, ROW_KEY).add("n", 1).returnCells()).getTimestamp("n");
    timestampMillis = nowMillis - TIME_TO_LIVE.minus(REMAINING_LIFETIME).toMillis();
  }

  private RowMutations createMutation(String idempotencyKey) {
    return new RowMutations(TABLE, ROW_KEY)
        .add(new Put(TABLE, ROW_KEY).add("event", timestampMillis, new byte[1]))
        .add(new Increment(TABLE, ROW_KEY).add("cents", 7))
        .idempotencyKey(idempotencyKey.getBytes(UTF_8));
  }

  @Test
  void replayIsADuplicateAndANewKeyIsRejected() {
    scenario.save(createMutation("first"));
    scenario.simulation.runFor(REPEAT_DELAY);

    WriteException failure = scenario.awaitFailure(scenario.client.write(createMutation("second")));
    WriteResult replay = scenario.save(createMutation("first"));

    assertThat(failure).hasMessageContaining("has already expired");
    assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(failure.getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(replay.isDuplicate()).isTrue();
    assertThat(replay.getLong("cents")).isEqualTo(7);
  }

  @Test
  void retryGetsTheFirstResult() {
    scenario.blockReplies();
    CompletableFuture<WriteResult> write = scenario.client.write(createMutation("first"));
    scenario.simulation.runFor(REPEAT_DELAY);
    scenario.dropRepliesAndHeal();

    assertThat(scenario.simulation.await(write).getLong("cents")).isEqualTo(7);
  }
}
