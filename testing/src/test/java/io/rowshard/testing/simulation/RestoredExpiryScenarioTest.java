package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.rowshard.client.Append;
import io.rowshard.client.Condition;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.TableOptions;
import io.rowshard.protocol.Methods;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The time between a snapshot and its restore prolongs the snapshot's cells, and no later put. */
@ForEachSeed
final class RestoredExpiryScenarioTest {
  private static final String SOURCE = "source";
  private static final String RESTORED = "restored";

  private final Scenario scenario;
  private final Simulation simulation;

  RestoredExpiryScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
    simulation.await(scenario.getAdmin().createTable(SOURCE, List.of()));
    setTimeToLive(SOURCE, 15);
  }

  private void setTimeToLive(String table, int seconds) {
    TableOptions options = TableOptions.DEFAULT.withTimeToLive(Duration.ofSeconds(seconds));
    simulation.await(scenario.getAdmin().alterTable(table, options));
  }

  private void runForSeconds(int seconds) {
    simulation.runFor(Duration.ofSeconds(seconds));
  }

  private void restoreAfterPause(String source, String target) {
    simulation.await(scenario.getAdmin().createSnapshot(source, List.of(source)));
    runForSeconds(45);
    simulation.await(scenario.getAdmin().restoreSnapshot(source, source, target));
  }

  private long getTimeMillis(int offsetSeconds) {
    return scenario.observerProcess.getWallClockMillis() + 1000L * offsetSeconds;
  }

  private Put createCounterPut(String table, int offsetSeconds) {
    return new Put(table, KEY)
        .add("count", Longs.toByteArray(5))
        .timestamp(getTimeMillis(offsetSeconds));
  }

  private Optional<Row> readRow() {
    return simulation.await(scenario.observer.get(RESTORED, KEY));
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "true, 300000"})
  void laterPutExpiresOneTimeToLiveAfterItsTimestamp(boolean isFlushed, int valueBytes) {
    scenario.save(new Put(SOURCE, KEY).add("count", Longs.toByteArray(3)).add("old", toBytes("a")));
    restoreAfterPause(SOURCE, RESTORED);
    long timestampMillis = getTimeMillis(-9);
    scenario.save(createCounterPut(RESTORED, -9).add("value", new byte[valueBytes]));
    if (isFlushed) {
      simulation.await(scenario.getAdmin().flushTable(RESTORED));
      simulation.await(scenario.getAdmin().startPurge(RESTORED)); // Merges both runs.
    }
    runForSeconds(4);
    Row row = readRow().orElseThrow();
    assertThat(row.getLong("count")).isEqualTo(5);
    assertThat(row.getTimestamp("count")).isEqualTo(timestampMillis);
    assertThat(row.getValue("value")).hasSize(valueBytes);

    runForSeconds(3);
    row = readRow().orElseThrow();
    assertThat(row.getValue("old")).isEqualTo(toBytes("a"));
    assertThat(row.getValue("count")).isNull();
    assertThat(scenario.save(new Increment(RESTORED, KEY).add("count", 1)).getLong("count"))
        .isOne();
  }

  @Test
  void snapshotKeepsCellsThatExpireBeforeItsFlush() {
    scenario.save(new Put(SOURCE, KEY).add("flushed", toBytes("a")).timestamp(getTimeMillis(-13)));
    simulation.await(scenario.getAdmin().flushTable(SOURCE));
    scenario.save(createCounterPut(SOURCE, -13));
    scenario.network.setFrameFilter(
        (source, target, content) ->
            Scenario.getMethodId(content) == Methods.CAPTURE.id() ? Verdict.HOLD : Verdict.DELIVER);
    simulation.runFor(Duration.ofMillis(1500));
    CompletableFuture<?> creation = scenario.getAdmin().createSnapshot(SOURCE, List.of(SOURCE));
    simulation.runFor(Duration.ofMillis(1800));
    assertThat(simulation.await(scenario.observer.get(SOURCE, KEY))).isEmpty();
    scenario.network.setFrameFilter(null);
    simulation.getMachines().forEach(scenario.network::releaseHeldFrames);
    simulation.await(creation);
    simulation.await(scenario.getAdmin().restoreSnapshot(SOURCE, SOURCE, RESTORED));

    Row row = readRow().orElseThrow();
    assertThat(row.getValue("flushed")).isEqualTo(toBytes("a"));
    assertThat(row.getLong("count")).isEqualTo(5);
  }

  /** Its flushes may need the disk space of the expired data that it retains. */
  @Test
  void snapshotAttemptWithoutProgressEnds() {
    scenario.save(createCounterPut(SOURCE, 0));
    scenario.network.setFrameFilter(
        (source, target, content) ->
            Scenario.getMethodId(content) == SegmentMethods.WRITE_RUN.id()
                ? Verdict.HOLD
                : Verdict.DELIVER);
    CompletableFuture<?> creation = scenario.getAdmin().createSnapshot(SOURCE, List.of(SOURCE));
    runForSeconds(305);
    scenario.network.setFrameFilter(null);
    simulation.getMachines().forEach(scenario.network::releaseHeldFrames);
    simulation.runUntil(creation::isDone);
    simulation.await(scenario.getAdmin().flushTable(SOURCE));
    runForSeconds(1);

    assertThat(simulation.await(scenario.getAdmin().listSnapshots()))
        .noneMatch(snapshot -> snapshot.time().toEpochMilli() < getTimeMillis(-300));
  }

  /** With one server down, two slow clocks determine the vote's lower bound. */
  @Test
  void slowClocksAtTheRestoreRemoveNoLifetime() {
    scenario.save(createCounterPut(SOURCE, 0));
    simulation.await(scenario.getAdmin().createSnapshot(SOURCE, List.of(SOURCE)));
    List<Node> servers = scenario.cluster.getServers();
    servers
        .subList(0, 2)
        .forEach(server -> server.getMachine().jumpWallClock(Duration.ofDays(-30)));
    servers.get(2).kill();
    runForSeconds(45);
    simulation.await(scenario.getAdmin().restoreSnapshot(SOURCE, SOURCE, RESTORED));
    servers.get(2).start();

    runForSeconds(13);
    assertThat(readRow()).isPresent();
    runForSeconds(4);
    assertThat(readRow()).isEmpty();
  }

  @Test
  void expiredPutIsRefused() {
    restoreAfterPause(SOURCE, RESTORED);

    assertThat(scenario.awaitFailure(scenario.client.write(createCounterPut(RESTORED, -17))))
        .hasMessageContaining("has already expired");
  }

  @Test
  void putFromThePauseIsSavedIfTheTimeToLiveWasRemovedBeforeTheSnapshot() {
    setTimeToLive(SOURCE, 0);
    restoreAfterPause(SOURCE, RESTORED);
    scenario.save(createCounterPut(RESTORED, -40));

    assertThat(readRow()).isPresent();
  }

  @Test
  void putFromASecondPauseIsSavedIfTheTimeToLiveWasRemovedAfterTheFirst() {
    restoreAfterPause(SOURCE, "intermediate");
    setTimeToLive("intermediate", 0);
    restoreAfterPause("intermediate", RESTORED);

    scenario.save(createCounterPut(RESTORED, -40));

    assertThat(readRow()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cellWithAFutureTimestampKeepsItsRemainingLifetime(boolean isRestoredTwice) {
    scenario.save(createCounterPut(SOURCE, 40));
    if (isRestoredTwice) {
      restoreAfterPause(SOURCE, "intermediate");
    }
    restoreAfterPause(isRestoredTwice ? "intermediate" : SOURCE, RESTORED);

    runForSeconds(52);
    assertThat(readRow()).isPresent();
    runForSeconds(6);
    assertThat(readRow()).isEmpty();
  }

  @Test
  void putWithoutATimestampExpiresOnTimeAfterRestoringAFutureTimestamp() {
    scenario.save(createCounterPut(SOURCE, 3600));
    restoreAfterPause(SOURCE, RESTORED);
    scenario.save(new Put(RESTORED, KEY).add("plain", toBytes("a")));

    runForSeconds(17);
    assertThat(readRow().orElseThrow().getValue("plain")).isNull();
  }

  /** Where the cells are when they expire. */
  enum CellLocation {
    MEMTABLE,
    REPLAYED_MEMTABLE,
    FLUSHED_RUN,
    MERGED_RUN
  }

  /** The increment hides a restored cell, which is live for another hour and must not return. */
  @ParameterizedTest
  @EnumSource
  void everyWriteExpiresOnTimeAfterRestoringAFutureTimestamp(CellLocation location) {
    scenario.save(createCounterPut(SOURCE, 3600).add("future", toBytes("a")));
    restoreAfterPause(SOURCE, RESTORED);
    scenario.save(new Append(RESTORED, KEY).add("appended", toBytes("a")));
    runForSeconds(5);
    long writeMillis = getTimeMillis(0);
    scenario.save(new Append(RESTORED, KEY).add("appended", toBytes("b")));
    scenario.save(new Increment(RESTORED, KEY).add("count", 1));
    scenario.save(new Put(RESTORED, KEY).add("large", new byte[300_000]));
    scenario.save(
        new Put(RESTORED, KEY)
            .add("conditional", toBytes("a"))
            .condition(Condition.isAbsent("conditional")));
    if (location == CellLocation.REPLAYED_MEMTABLE) {
      scenario.cluster.getServers().forEach(Node::kill);
      scenario.cluster.getServers().forEach(Node::start);
    } else if (location != CellLocation.MEMTABLE) {
      simulation.await(scenario.getAdmin().flushTable(RESTORED));
    }
    if (location == CellLocation.MERGED_RUN) {
      simulation.await(scenario.getAdmin().startPurge(RESTORED));
    }

    simulation.runFor(Duration.ofMillis(writeMillis - getTimeMillis(-14)));
    Row row = readRow().orElseThrow();
    assertThat(row.getColumns()).hasSize(5);
    assertThat(row.getValue("appended")).isEqualTo(toBytes("ab"));
    assertThat(row.getLong("count")).isEqualTo(6);
    assertThat(row.getValue("large")).hasSize(300_000);
    assertThat(row.getTimestamp("large")).isBetween(writeMillis - 1000, writeMillis + 1000);

    runForSeconds(3);
    assertThat(readRow().orElseThrow().getColumns()).containsExactly(toBytes("future"));
    simulation.await(scenario.getAdmin().flushTable(RESTORED));
    assertThat(readRow().orElseThrow().getValue("future")).isEqualTo(toBytes("a"));
    assertThat(scenario.save(new Increment(RESTORED, KEY).add("count", 1)).getLong("count"))
        .isOne();
  }
}
