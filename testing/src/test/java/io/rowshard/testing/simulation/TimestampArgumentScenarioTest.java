package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createAppend;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.RowMutations;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TimestampArgumentScenarioTest {
  private final Scenario scenario = new Scenario(1);

  @Test
  void minimumLongIsRejectedLikeAnyNegativeTimestamp() {
    for (Mutation mutation :
        List.of(
            new Delete(TABLE, KEY).maxTimestamp(Long.MIN_VALUE),
            new Delete(TABLE, KEY).add("value").exactTimestamp(Long.MIN_VALUE),
            createPut("second").timestamp(Long.MIN_VALUE),
            new Put(TABLE, KEY).add("value", Long.MIN_VALUE, KEY),
            new RowMutations(TABLE, KEY)
                .add(new Delete(TABLE, KEY).maxTimestamp(Long.MIN_VALUE)))) {
      WriteException failure = scenario.awaitFailure(scenario.client.write(mutation));

      assertThat(failure).hasMessageContaining("is negative");
      assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
      assertThat(failure.getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
      assertThat(scenario.awaitFailure(scenario.client.write(failure.getMutation())))
          .hasMessageContaining("is negative");
    }
    assertThat(scenario.readRow().getColumns()).containsExactly(toBytes("value"));
    assertThat(scenario.readText("value")).isEqualTo("first");
  }

  @Test
  void eventTimeMayBePassedAsNotSet() {
    for (Mutation mutation :
        List.of(
            createIncrement(1).idempotencyKey(toBytes("a"), Mutation.NO_TIMESTAMP),
            createAppend("a").idempotencyKey(toBytes("b"), Mutation.NO_TIMESTAMP),
            new RowMutations(TABLE, KEY)
                .add(createPut("a"))
                .idempotencyKey(KEY, Mutation.NO_TIMESTAMP))) {
      assertThat(scenario.save(mutation).isDuplicate()).isFalse();
      assertThat(scenario.save(mutation).isDuplicate()).isTrue();
    }
  }

  @Test
  void valuesOfOneColumnTakeEffectLikeSeparatePuts() {
    long nowMillis = scenario.observerProcess.getWallClockMillis();
    long pastMillis = nowMillis - Duration.ofHours(1).toMillis();
    long futureMillis = nowMillis + Duration.ofHours(1).toMillis();

    scenario.save(createPut("current").add("value", pastMillis, toBytes("past")).add("z", KEY));
    assertThat(scenario.readText("value")).isEqualTo("current");
    assertThat(scenario.readRow().getValue("z")).isEqualTo(KEY);

    scenario.save(
        createPut("current")
            .add("value", futureMillis, toBytes("future"))
            .add("value", pastMillis, toBytes("past")));
    assertThat(scenario.readText("value")).isEqualTo("future");

    scenario.save(
        new RowMutations(TABLE, KEY)
            .add(
                createPut("replaced")
                    .add("value", futureMillis, toBytes("future"))
                    .add("value", toBytes("last"))
                    .add("value", pastMillis, toBytes("past"))));
    assertThat(scenario.readText("value")).isEqualTo("last");
  }
}
