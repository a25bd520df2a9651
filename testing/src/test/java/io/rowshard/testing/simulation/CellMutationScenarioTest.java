package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createAppend;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Condition;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.RowMutations;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Timestamps, conditions and compound mutations through retries, crashes and expiry. */
@ForEachSeed
class CellMutationScenarioTest {
  private static final Duration RETENTION = Duration.ofSeconds(60);

  private final Scenario scenario;
  private final Simulation simulation;

  CellMutationScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(5, ""), 64 << 20);
    simulation = scenario.simulation;
  }

  @Test
  void retryRepeatsTheFirstAnswerOfACondition() {
    scenario.blockReplies();
    CompletableFuture<WriteResult> held =
        scenario.client.write(
            createAppend("a").returnCells().condition(Condition.isAbsent("list")));
    CompletableFuture<WriteResult> failed =
        scenario.client.write(createPut("late").condition(Condition.isPresent("count")));
    simulation.runFor(Duration.ofMillis(50));
    simulation.await(scenario.observer.write(createIncrement(1)));
    scenario.crashOwner();
    scenario.dropRepliesAndHeal();

    assertThat(simulation.await(held).getValue("list")).isEqualTo(toBytes("a"));
    assertThat(simulation.await(failed).isApplied()).isFalse();
    assertThat(scenario.readText("value")).isEqualTo("first");
  }

  @Test
  void resolveReportsAFailedConditionAsNotApplied() {
    scenario.blockReplies();
    CompletableFuture<WriteResult> held =
        scenario.client.write(
            createPut("held").condition(Condition.isEqual("value", toBytes("first"))));
    CompletableFuture<WriteResult> failed =
        scenario.client.write(createPut("failed").condition(Condition.isAbsent("value")));
    List<WriteException> failures =
        List.of(scenario.awaitFailure(held), scenario.awaitFailure(failed));
    scenario.flushTable();
    scenario.crashOwner();
    scenario.dropRepliesAndHeal();

    assertThat(failures).extracting(WriteException::getStatus).containsOnly(WriteStatus.UNKNOWN);
    assertThat(failures.stream().map(failure -> simulation.await(scenario.client.resolve(failure))))
        .containsExactly(WriteStatus.SAVED, WriteStatus.NOT_APPLIED);
    assertThat(scenario.readText("value")).isEqualTo("held");
  }

  @Test
  void keyIsCheckedBeforeTheCondition() {
    Mutation first =
        createIncrement(1).idempotencyKey(toBytes("key")).condition(Condition.isAbsent("count"));
    scenario.save(first);
    scenario.flushTable();

    WriteResult replay = scenario.save(first);

    assertThat(replay.isDuplicate()).isTrue();
    assertThat(replay.getLong("count")).isEqualTo(1);
    assertNotApplied(
        createIncrement(1).idempotencyKey(toBytes("key")).condition(Condition.isPresent("count")),
        ErrorCode.KEY_CONFLICT,
        "\"key\"");
  }

  @Test
  void replayAfterTheRetentionFailsInsteadOfDoubling() {
    setRetention();
    Mutation present = createIncrement(1).idempotencyKey(toBytes("a"), getNowMillis());
    Mutation future =
        createIncrement(1).idempotencyKey(toBytes("b"), getNowMillis() + RETENTION.toMillis());
    scenario.save(present);
    scenario.save(future);
    scenario.flushTable();
    simulation.runFor(RETENTION.plusSeconds(10));
    scenario.crashOwner();

    assertNotApplied(present, ErrorCode.KEY_EXPIRED, "\"a\"");
    assertThat(scenario.save(future).isDuplicate()).isTrue();
    simulation.runFor(RETENTION);
    assertNotApplied(future, ErrorCode.KEY_EXPIRED, "\"b\"");
  }

  @Test
  void failedStepUndoesTheEarlierOnes() {
    RowMutations row =
        new RowMutations(TABLE, KEY)
            .add(createPut("second"))
            .add(new Put(TABLE, KEY).add("count", toBytes("text")))
            .add(createIncrement(1));

    assertNotApplied(row, ErrorCode.INVALID_ARGUMENT, "is not numeric");
    assertThat(scenario.readText("value")).isEqualTo("first");
  }

  @Test
  void timestampsInAWrongUnitFailWithoutDelayingOtherWrites() {
    setRetention();
    long nowMillis = getNowMillis();
    List<CompletableFuture<WriteResult>> expired =
        IntStream.range(0, 500)
            .mapToObj(
                index -> scenario.client.write(createPut("seconds").timestamp(nowMillis / 1000)))
            .toList();

    scenario.save(createIncrement(1));

    assertThat(getNowMillis() - nowMillis).isLessThan(200);
    assertThat(expired)
        .extracting(write -> scenario.awaitFailure(write).getStatus())
        .containsOnly(WriteStatus.NOT_APPLIED);
    assertNotApplied(
        createPut("micros").timestamp(nowMillis * 1000), ErrorCode.INVALID_ARGUMENT, "a day ahead");
    assertNotApplied(createPut("negative").timestamp(-1), ErrorCode.INVALID_ARGUMENT, "negative");
    assertThat(scenario.readText("value")).isEqualTo("first");
  }

  @Test
  void retryOfAnExpiredPutIsNeitherSavedNorNotApplied() {
    setRetention();
    scenario.blockReplies();
    CompletableFuture<WriteResult> put = scenario.client.write(createPut("expired").timestamp(1));
    CompletableFuture<WriteResult> later = scenario.client.write(createIncrement(1));
    simulation.runFor(Duration.ofMillis(50));
    scenario.dropRepliesAndHeal();

    simulation.await(later);
    assertThat(scenario.awaitFailure(put).getStatus()).isEqualTo(WriteStatus.UNKNOWN);
  }

  @Test
  void largeResultsOfOneBatchArriveInOrder() {
    int baseBytes = 900 << 10;
    scenario.save(new Put(TABLE, KEY).add("list", new byte[baseBytes]));
    List<CompletableFuture<WriteResult>> appends =
        IntStream.range(0, 12)
            .mapToObj(index -> scenario.client.write(createAppend("x").returnCells()))
            .toList();

    for (int index = 0; index < appends.size(); index++) {
      assertThat(simulation.await(appends.get(index)).getValue("list"))
          .hasSize(baseBytes + index + 1);
    }
    assertNotApplied(
        createAppend("x".repeat(baseBytes)).returnCells(),
        ErrorCode.INVALID_ARGUMENT,
        "the result");
  }

  private void assertNotApplied(Mutation mutation, ErrorCode code, String reason) {
    WriteException failure = scenario.awaitFailure(scenario.client.write(mutation));
    assertThat(failure.getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(failure.getCode()).isEqualTo(code);
    assertThat(failure).hasMessageContaining(reason);
  }

  private void setRetention() {
    simulation.await(scenario.getAdmin().alterTable(TABLE, new TableOptions(RETENTION, RETENTION)));
  }

  private long getNowMillis() {
    return scenario.observerProcess.getWallClockMillis();
  }
}
