package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One client saves a failed write and its copy once, also if the write has an idempotency key. */
final class KeyedCopyScenarioTest {
  private final Scenario scenario = new Scenario(1);

  @Test
  void copyOfAResolvedIncrementCountsOnceAfterItsKeyHasExpired() {
    WriteException failure = loseReply();
    assertThat(resolveFailure(failure)).isEqualTo(WriteStatus.SAVED);
    scenario.simulation.runFor(Duration.ofMinutes(2));

    WriteResult result = scenario.simulation.await(scenario.client.write(failure.getMutation()));

    assertThat(result.isDuplicate()).isTrue();
    assertThat(result.getLong("count")).isOne();
    assertThat(scenario.readRow().getLong("count")).isOne();
  }

  @Test
  void unresolvedCopyIsSentWithinTheRetention() {
    WriteException failure = loseReply();

    WriteResult result = scenario.simulation.await(scenario.client.write(failure.getMutation()));

    assertThat(result.isDuplicate()).isTrue();
    assertThat(scenario.readRow().getLong("count")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unresolvedCopyIsRefusedAfterTheRetentionUntilItIsResolved(boolean raisesRetention) {
    WriteException failure = loseReply();
    scenario.simulation.runFor(Duration.ofMinutes(2));
    if (raisesRetention) {
      setRetention(Duration.ofDays(1));
    }

    WriteException refusal = scenario.awaitFailure(scenario.client.write(failure.getMutation()));
    WriteException second = scenario.awaitFailure(scenario.client.write(refusal.getMutation()));

    assertThat(second.getCode()).isEqualTo(ErrorCode.KEY_EXPIRED);
    assertThat(second.getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(resolveFailure(second)).isEqualTo(WriteStatus.SAVED);
    scenario.save(second.getMutation());
    assertThat(scenario.readRow().getLong("count")).isOne();
  }

  private WriteException loseReply() {
    setRetention(Duration.ofSeconds(100));
    scenario.save(Scenario.createPut("connected"));
    scenario.blockReplies();
    WriteException failure =
        scenario.awaitFailure(
            scenario.client.write(Scenario.createIncrement(1).idempotencyKey(Scenario.KEY)));
    scenario.dropRepliesAndHeal();
    return failure;
  }

  private WriteStatus resolveFailure(WriteException failure) {
    return scenario.simulation.await(scenario.client.resolve(failure));
  }

  private void setRetention(Duration retention) {
    TableOptions options = new TableOptions(Duration.ZERO, retention);
    scenario.simulation.await(scenario.getAdmin().alterTable(Scenario.TABLE, options));
  }
}
