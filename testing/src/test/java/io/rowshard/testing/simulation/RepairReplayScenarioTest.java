package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.RowMutations;
import io.rowshard.client.WriteResult;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After the loss of a run, no repeat with an idempotency key changes a row, and the manual's replay
 * with new writes restores all puts and deletes.
 */
@ForEachSeed
final class RepairReplayScenarioTest {
  private static final int ROW_COUNT = 12;

  /** A put or delete of the input, and the mutation that a worker sends for it. */
  private record Event(Mutation unkeyedWrite, Mutation keyedWrite) {}

  private final long seed;
  private final Scenario scenario;
  private final Simulation simulation;
  private int keyCount;

  RepairReplayScenarioTest(long seed) {
    this.seed = seed;
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsInAnyOrderChangeNothingAndTheReplayRestoresEveryRow(boolean usesNewKeys) {
    Random random = new Random(seed);
    List<Event> input = new ArrayList<>();
    for (int runIndex = 0; runIndex < 3; runIndex++) {
      List<Event> events =
          Stream.generate(() -> createRandomEvent(random)).limit(runIndex == 1 ? 30 : 8).toList();
      saveRun(events);
      input.addAll(events);
    }
    List<String> expectedValues = readValues();
    loseRun(1);
    List<String> remainingValues = readValues();
    assertThat(remainingValues).isNotEqualTo(expectedValues);

    List<Event> repeats = new ArrayList<>(input);
    Collections.shuffle(repeats, random);
    for (Event repeat : repeats) {
      repeatEvent(repeat);
      assertThat(readValues()).isEqualTo(remainingValues);
    }

    for (Event event : input) {
      Mutation write = event.unkeyedWrite();
      scenario.save(
          usesNewKeys
              ? new RowMutations(TABLE, write.getRowKey())
                  .add(write)
                  .idempotencyKey(
                      toBytes("repair-" + keyCount++),
                      scenario.observerProcess.getWallClockMillis())
              : write);
      repeatEvent(input.get(random.nextInt(input.size())));
    }
    assertThat(readValues()).isEqualTo(expectedValues);

    scenario.flushTable();
    scenario.crashOwner();
    for (Event repeat : repeats) {
      repeatEvent(repeat);
      assertThat(readValues()).isEqualTo(expectedValues);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateRepeatKeepsALaterPut(boolean followsAcceptance) {
    Event lost = createEvent(createPut(KEY, "lost"));
    saveRun(List.of(createEvent(createPut(KEY, "earlier"))));
    saveRun(List.of(lost));
    if (!followsAcceptance) {
      saveRun(List.of(createEvent(createPut(KEY, "later"))));
    }
    loseRun(1);
    if (followsAcceptance) {
      scenario.save(createPut(KEY, "later"));
    }

    assertThat(scenario.awaitFailure(scenario.client.write(lost.keyedWrite())).getCode())
        .isEqualTo(ErrorCode.KEY_EXPIRED);
    assertThat(readValue(KEY)).isEqualTo("later");
  }

  @Test
  void lateRepeatKeepsALaterDelete() {
    Event lost = createEvent(createPut(KEY, "lost"));
    loseEvent(lost, createEvent(new Delete(TABLE, KEY)));

    repeatEvent(lost);

    assertThat(readValue(KEY)).isEqualTo("absent");
  }

  @Test
  void lateRepeatKeepsALaterPutWithAnOldTimestamp() {
    long timestampMillis = scenario.observerProcess.getWallClockMillis();
    saveRun(List.of(createEvent(new Delete(TABLE, KEY))));
    Event lost = createEvent(createPut(KEY, "lost"));
    saveRun(List.of(lost, createEvent(new Delete(TABLE, KEY))));
    saveRun(List.of(createEvent(createTimestampedPut(timestampMillis - 60_000, "later"))));
    loseRun(1);

    repeatEvent(lost);

    assertThat(readValue(KEY)).isEqualTo("later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayOfATimestampedPutKeepsLaterWrites(boolean isDeleted) {
    long timestampMillis = scenario.observerProcess.getWallClockMillis();
    Event lost = createEvent(createTimestampedPut(timestampMillis, "lost"));
    Event later =
        createEvent(
            isDeleted ? new Delete(TABLE, KEY) : createTimestampedPut(timestampMillis, "later"));
    loseEvent(lost, later);

    Stream.of(lost, later).forEach(this::repeatEvent);
    assertThat(readValue(KEY)).isEqualTo(isDeleted ? "absent" : "later");

    replayInput(List.of(lost, later));
    assertThat(readValue(KEY)).isEqualTo(isDeleted ? "absent" : "later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newPutDuringTheRepairIsRefusedOrOutlastsEachRepeat(boolean hasEventTime) {
    Event lost = createEvent(createPut(KEY, "lost"));
    loseEvent(lost, createEvent(createPut(toBytes("other"), "later")));
    String remainingValue = readValue(KEY);
    RowMutations put = new RowMutations(TABLE, KEY).add(createPut(KEY, "new"));

    if (hasEventTime) {
      scenario.save(put.idempotencyKey(KEY, scenario.observerProcess.getWallClockMillis()));
    } else {
      assertThat(scenario.awaitFailure(scenario.client.write(put.idempotencyKey(KEY))).getCode())
          .isEqualTo(ErrorCode.REPAIR_PENDING);
    }
    repeatEvent(lost);

    assertThat(readValue(KEY)).isEqualTo(hasEventTime ? "new" : remainingValue);
  }

  @Test
  void replayAfterAnEarlyRepeatKeepsALaterDelete() {
    Event lost = createEvent(createPut(KEY, "lost"));
    Event later = createEvent(new Delete(TABLE, KEY));
    loseEvent(lost, later);

    Stream.of(later, lost, later).forEach(this::repeatEvent);
    assertThat(readValue(KEY)).isEqualTo("absent");

    replayInput(List.of(lost, later));
    assertThat(readValue(KEY)).isEqualTo("absent");
  }

  @Test
  void replayKeepsADeleteThatAlsoIncrements() {
    Event lost = createEvent(createPut(KEY, "lost"));
    Event later =
        createEvent(
            new Delete(TABLE, KEY).add("value"),
            /* hasIncrement= */ true,
            /* hasEventTime= */ true);
    loseEvent(lost, later);

    Stream.of(lost, later).forEach(this::repeatEvent);
    assertThat(readValue(KEY)).isEqualTo("absent");

    replayInput(List.of(lost, later));
    assertThat(readValue(KEY)).isEqualTo("absent");
    assertThat(scenario.save(new Increment(TABLE, KEY).add("count", 0)).getLong("count")).isOne();
  }

  private Event createRandomEvent(Random random) {
    byte[] row = toBytes("row-" + random.nextInt(ROW_COUNT));
    Mutation write =
        switch (random.nextInt(5)) {
          case 0 -> new Delete(TABLE, row);
          case 1 -> new Delete(TABLE, row).add("value");
          default -> createPut(row, "value-" + keyCount);
        };
    return createEvent(write, /* hasIncrement= */ random.nextInt(4) == 0, random.nextBoolean());
  }

  private Event createEvent(Mutation write) {
    return createEvent(write, /* hasIncrement= */ false, /* hasEventTime= */ true);
  }

  private Event createEvent(Mutation write, boolean hasIncrement, boolean hasEventTime) {
    RowMutations steps = new RowMutations(TABLE, write.getRowKey()).add(write);
    if (hasIncrement) {
      steps.add(new Increment(TABLE, write.getRowKey()).add("count", 1));
    }
    byte[] key = toBytes("event-" + keyCount++);
    return new Event(
        write,
        hasEventTime
            ? steps.idempotencyKey(key, scenario.observerProcess.getWallClockMillis() - 60_000)
            : steps.idempotencyKey(key));
  }

  private static Put createPut(byte[] row, String value) {
    return new Put(TABLE, row).add("value", toBytes(value));
  }

  private static Put createTimestampedPut(long timestampMillis, String value) {
    return new Put(TABLE, KEY).add("value", timestampMillis, toBytes(value));
  }

  private void loseEvent(Event lost, Event later) {
    saveRun(List.of(createEvent(createPut(toBytes("other"), "earlier"))));
    saveRun(List.of(lost));
    saveRun(List.of(later));
    loseRun(1);
  }

  private void saveRun(List<Event> events) {
    events.forEach(event -> scenario.save(event.keyedWrite()));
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

  /** Repeats {@code event} with its key, as a worker does. */
  private void repeatEvent(Event event) {
    CompletableFuture<WriteResult> write = scenario.client.write(event.keyedWrite());
    simulation.runUntil(write::isDone);
    if (write.isCompletedExceptionally()) {
      assertThat(scenario.awaitFailure(write).getCode())
          .isIn(ErrorCode.KEY_EXPIRED, ErrorCode.REPAIR_PENDING);
    }
  }

  /** Step 2 of the manual's repair. */
  private void replayInput(List<Event> input) {
    input.forEach(event -> scenario.save(event.unkeyedWrite()));
  }

  private String readValue(byte[] key) {
    return simulation
        .await(scenario.client.get(TABLE, key))
        .map(row -> row.getValue("value"))
        .map(value -> new String(value, UTF_8))
        .orElse("absent");
  }

  private List<String> readValues() {
    return IntStream.range(0, ROW_COUNT)
        .mapToObj(index -> readValue(toBytes("row-" + index)))
        .toList();
  }
}
