package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.append;
import static io.rowshard.storage.TestMutation.deleteRow;
import static io.rowshard.storage.TestMutation.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.rowshard.segment.RunFiles.WriteClass;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays logs from which records are missing, as after an accepted loss. */
class LostRecordTest {
  private final StoreFixture fixture = RunFormatTest.createFixture();

  static IntStream getSeeds() {
    return IntStream.range(0, 30);
  }

  @Test
  void suffixExtendsTheFlushedValueIfItsBaseIsLost() {
    fixture.apply(put("log", "text", "flushed,"));
    fixture.flush();
    fixture.apply(append("log", "text", "lost,"));
    fixture.apply(append("log", "text", "kept"));
    fixture.apply(put("row", "c", "value"));

    replayAndFlush(fixture.redoRecords.subList(2, 4));

    assertThat(fixture.scanAll())
        .isEqualTo(Map.of("log", Map.of("text", "flushed,kept"), "row", Map.of("c", "value")));
  }

  @Test
  void suffixDoesNotReviveAnExpiredValue() {
    fixture.setExpiry(Duration.ofMinutes(1), Duration.ofHours(1));
    fixture.apply(put("log", "text", "expired,"));
    fixture.simulation.runFor(Duration.ofSeconds(40));
    fixture.apply(put("row", "c", "keeps the run live"));
    fixture.flush();
    fixture.simulation.runFor(Duration.ofSeconds(40));
    fixture.apply(append("log", "text", "lost,"));
    fixture.apply(append("log", "text", "kept"));

    replayAndFlush(fixture.redoRecords.subList(3, 4));

    assertThat(fixture.get("log")).isEqualTo(Map.of("text", "kept"));
  }

  @Test
  void onlyTheFlushOfReplayedRecordsHasThePriorityOfARecovery() {
    fixture.apply(put("log", "text", "replayed"));
    fixture.reopen(1, "", "");
    fixture.simulation.await(fixture.store.replay(fixture.redoRecords));

    fixture.flush();
    fixture.apply(put("log", "text", "new"));
    fixture.flush();

    assertThat(fixture.files.writeClasses).containsExactly(WriteClass.RECOVERY, WriteClass.FLUSH);
  }

  @Test
  void replayReadsRunsOnlyForALostBaseAndFailsIfItCannot() {
    fixture.apply(put("log", "text", "flushed,"));
    fixture.flush();
    fixture.apply(append("log", "text", "first,"));
    fixture.apply(append("log", "text", "second"));

    fixture.reopen(1, "", "");
    fixture.files.failureProbability = 1;
    fixture.simulation.await(fixture.store.replay(fixture.redoRecords.subList(1, 3)));

    fixture.files.failureProbability = 0;
    fixture.reopen(1, "", "");
    fixture.files.failureProbability = 1;
    assertThatThrownBy(
            () -> fixture.simulation.await(fixture.store.replay(fixture.redoRecords.subList(2, 3))))
        .hasRootCauseInstanceOf(IOException.class);
    fixture.closeAndAssertNoLeak();
  }

  /** The first round of writes is flushed, the second is lost, and the third is replayed. */
  @ParameterizedTest
  @MethodSource("getSeeds")
  void onlyTheLostWritesVanish(int seed) {
    Random random = new Random(seed);
    Map<String, Map<String, String>> expectedRows = new TreeMap<>();
    applyRandomWrites(random, expectedRows);
    fixture.flush();
    // Every later append is logged as a suffix, and so holds no lost value.
    for (int cellIndex = 0; cellIndex < 9; cellIndex++) {
      fixture.apply(put("row" + cellIndex / 3, "c" + cellIndex % 3, "lost"));
    }
    fixture.redoRecords.clear();
    applyRandomWrites(random, expectedRows);

    replayAndFlush(fixture.redoRecords);

    assertThat(fixture.scanAll()).isEqualTo(expectedRows);
  }

  @Test
  void readsRunThatAnEarlierReleaseFlushedWithoutTheBaseOfASuffix() {
    List<byte[]> fileAndSummary = RunFormatTest.readResource("run-orphan-suffix.hex");
    fixture.simulation.await(
        RunFormatTest.open(fixture, fileAndSummary.get(0), fileAndSummary.get(1)));

    assertThat(fixture.get("row")).isEqualTo(Map.of("c", "value"));
    for (int flushCount = 0; flushCount < 3; flushCount++) {
      fixture.apply(append("log", "text", "+"));
      fixture.flush();
    }
    fixture.compact();
    assertThat(fixture.scanAll())
        .isEqualTo(Map.of("log", Map.of("text", "kept+++"), "row", Map.of("c", "value")));
  }

  private void applyRandomWrites(Random random, Map<String, Map<String, String>> expectedRows) {
    for (int index = 0; index < 25; index++) {
      String row = "row" + random.nextInt(3);
      String column = "c" + random.nextInt(3);
      String value = (index + ",").repeat(random.nextBoolean() ? 1 : 500);
      Map<String, String> cells = expectedRows.computeIfAbsent(row, unused -> new TreeMap<>());
      switch (random.nextInt(12)) {
        case 0 -> {
          fixture.apply(deleteRow(row));
          expectedRows.remove(row);
        }
        case 1 -> {
          fixture.apply(put(row, column, value));
          cells.put(column, value);
        }
        default -> {
          fixture.apply(append(row, column, value));
          cells.merge(column, value, String::concat);
        }
      }
      fixture.simulation.runFor(Duration.ofMillis(random.nextInt(2)));
    }
  }

  /** Ends with a store that has nothing in memory. */
  private void replayAndFlush(List<ByteBuf> redoRecords) {
    fixture.reopen(1, "", "");
    fixture.simulation.await(fixture.store.replay(new ArrayList<>(redoRecords)));
    fixture.flush();
    fixture.reopen(1, "", "");
  }
}
