package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowMutations;
import io.rowshard.client.WriteResult;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Puts and deletes with idempotency keys are replayed after the loss of a run. */
@ForEachSeed
final class RepairReplayScenarioTest {
  private static final int ROW_COUNT = 12;

  private final long seed;
  private final Scenario scenario;
  private final Simulation simulation;
  private int keyCount;

  RepairReplayScenarioTest(long seed) {
    this.seed = seed;
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
  }

  @Test
  void replayInOrderRestoresEveryRowAndFurtherRepeatsChangeNothing() {
    Random random = new Random(seed);
    List<Mutation> input = new ArrayList<>();
    for (int runIndex = 0; runIndex < 3; runIndex++) {
      List<Mutation> writes = new ArrayList<>();
      for (int index = 0; index < (runIndex == 1 ? 30 : 8); index++) {
        byte[] row = toBytes("row-" + random.nextInt(ROW_COUNT));
        writes.add(
            addKey(
                switch (random.nextInt(5)) {
                  case 0 -> new RowMutations(TABLE, row).add(new Delete(TABLE, row));
                  case 1 -> new RowMutations(TABLE, row).add(new Delete(TABLE, row).add("value"));
                  default -> createPut(row, runIndex + "-" + index);
                },
                random.nextBoolean()));
      }
      saveRun(writes);
      input.addAll(writes);
    }
    List<String> expectedValues = readValues();
    loseRun(1);
    assertThat(readValues()).isNotEqualTo(expectedValues);

    input.forEach(this::replayMutation);
    assertThat(readValues()).isEqualTo(expectedValues);

    scenario.flushTable();
    scenario.crashOwner();
    input.forEach(this::replayMutation);
    assertThat(readValues()).isEqualTo(expectedValues);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateRepeatKeepsALaterPut(boolean followsAcceptance) {
    Mutation lost = addKey(createPut(KEY, "lost"), /* hasEventTime= */ true);
    saveRun(List.of(Scenario.createPut("earlier")));
    saveRun(List.of(lost));
    if (!followsAcceptance) {
      saveRun(List.of(Scenario.createPut("later")));
    }
    loseRun(1);
    if (followsAcceptance) {
      scenario.save(Scenario.createPut("later"));
    }

    assertThat(scenario.awaitFailure(scenario.client.write(lost)).getCode())
        .isEqualTo(ErrorCode.KEY_EXPIRED);
    assertThat(scenario.readText("value")).isEqualTo("later");
  }

  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void lateRepeatKeepsALaterDelete() {
    Mutation lost = addKey(createPut(KEY, "lost"), /* hasEventTime= */ true);
    saveRun(List.of(Scenario.createPut("earlier")));
    saveRun(List.of(lost));
    saveRun(List.of(new Delete(TABLE, KEY)));
    loseRun(1);

    replayMutation(lost);

    Optional<Row> row = simulation.await(scenario.client.get(TABLE, KEY));
    row.ifPresent(cells -> assertThat(cells.getValue("value")).isEqualTo(toBytes("lost")));
    assertSoftly(softly -> softly.assertThat(row).isEmpty());
  }

  @Test
  void lateRepeatKeepsARestoredPut() {
    List<Mutation> input =
        Stream.of("earlier", "first", "second")
            .map(value -> addKey(createPut(KEY, value), /* hasEventTime= */ false))
            .toList();
    saveRun(input.subList(0, 1));
    saveRun(input.subList(1, 3));
    loseRun(1);
    input.subList(1, 3).forEach(scenario::save);

    for (Mutation repeat : input.subList(0, 2)) {
      assertThat(scenario.save(repeat).isDuplicate()).isTrue();
    }
    assertThat(scenario.readText("value")).isEqualTo("second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayOfATimestampedPutKeepsLaterWrites(boolean isDeleted) {
    long timestampMillis = scenario.observerProcess.getWallClockMillis();
    Mutation lost = createTimestampedPut(timestampMillis, "lost");
    Mutation later =
        isDeleted ? createKeyedDelete() : createTimestampedPut(timestampMillis, "later");
    loseWrites(List.of(lost), List.of(later));

    Stream.of(lost, later).forEach(this::replayMutation);

    assertThat(readValue()).isEqualTo(isDeleted ? "absent" : "later");
  }

  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void replayKeepsAPutThatWasSavedDuringTheRepair() {
    Mutation lost = addKey(createPut(KEY, "lost"), /* hasEventTime= */ true);
    loseWrites(List.of(lost), List.of(createPut(toBytes("other"), "later")));
    replayMutation(addKey(createPut(KEY, "new"), /* hasEventTime= */ false));
    boolean isSaved = readValue().equals("new");

    replayMutation(lost);

    assertValueSoftly(isSaved ? "new" : "lost");
  }

  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void replayAfterAnEarlyRepeatKeepsALaterDelete() {
    Mutation lost = addKey(createPut(KEY, "lost"), /* hasEventTime= */ true);
    Mutation later = createKeyedDelete();
    loseWrites(List.of(lost), List.of(later));

    Stream.of(later, lost, later).forEach(this::replayMutation);

    assertValueSoftly("absent");
  }

  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void replayKeepsADeleteThatAlsoIncrements() {
    Mutation lost = addKey(createPut(KEY, "lost"), /* hasEventTime= */ true);
    Mutation later =
        addKey(
            new RowMutations(TABLE, KEY)
                .add(new Delete(TABLE, KEY).add("value"))
                .add(new Increment(TABLE, KEY).add("count", 1)),
            /* hasEventTime= */ true);
    loseWrites(List.of(lost), List.of(later));

    Stream.of(lost, later).forEach(this::replayMutation);

    assertValueSoftly("absent");
  }

  /** The only permitted other value is that of the lost put. */
  private void assertValueSoftly(String expectedValue) {
    String value = readValue();
    assertThat(value).isIn(expectedValue, "lost");
    assertSoftly(softly -> softly.assertThat(value).isEqualTo(expectedValue));
  }

  private String readValue() {
    return simulation
        .await(scenario.client.get(TABLE, KEY))
        .map(row -> row.getValue("value"))
        .map(value -> new String(value, UTF_8))
        .orElse("absent");
  }

  private void loseWrites(List<Mutation> lostWrites, List<Mutation> laterWrites) {
    saveRun(List.of(createPut(toBytes("other"), "earlier")));
    saveRun(lostWrites);
    saveRun(laterWrites);
    loseRun(1);
  }

  private Mutation createKeyedDelete() {
    return addKey(
        new RowMutations(TABLE, KEY).add(new Delete(TABLE, KEY)), /* hasEventTime= */ true);
  }

  private Mutation createTimestampedPut(long timestampMillis, String value) {
    Put put = new Put(TABLE, KEY).add("value", timestampMillis, toBytes(value));
    return addKey(new RowMutations(TABLE, KEY).add(put), /* hasEventTime= */ true);
  }

  private static RowMutations createPut(byte[] row, String value) {
    return new RowMutations(TABLE, row).add(new Put(TABLE, row).add("value", toBytes(value)));
  }

  private Mutation addKey(RowMutations mutation, boolean hasEventTime) {
    byte[] key = toBytes("event-" + keyCount++);
    return hasEventTime
        ? mutation.idempotencyKey(key, scenario.observerProcess.getWallClockMillis() - 60_000)
        : mutation.idempotencyKey(key);
  }

  private void saveRun(List<Mutation> writes) {
    writes.forEach(scenario::save);
    scenario.flushTable();
    simulation.runFor(Duration.ofSeconds(1));
  }

  private void loseRun(int index) {
    RunInfo run = Manifests.listRuns(scenario.getRange().getManifest()).get(index);
    new OpenBugSteps(scenario).deleteReplicas(Set.of(run.getFile().getFileId()));
    simulation.await(
        scenario.getAdmin().findDataLoss().thenCompose(scenario.getAdmin()::acceptDataLoss));
    simulation.await(scenario.client.get(TABLE, KEY)); // The client learns of the new epoch.
  }

  /** Ignores the refusals that the manual's replay ignores. */
  private void replayMutation(Mutation mutation) {
    CompletableFuture<WriteResult> write = scenario.client.write(mutation);
    simulation.runUntil(write::isDone);
    if (write.isCompletedExceptionally()) {
      assertThat(scenario.awaitFailure(write).getCode())
          .isIn(ErrorCode.KEY_EXPIRED, ErrorCode.REPAIR_PENDING);
    }
  }

  private List<String> readValues() {
    return IntStream.range(0, ROW_COUNT)
        .mapToObj(index -> simulation.await(scenario.client.get(TABLE, toBytes("row-" + index))))
        .map(row -> row.map(cells -> new String(cells.getValue("value"), UTF_8)).orElse("absent"))
        .toList();
  }
}
