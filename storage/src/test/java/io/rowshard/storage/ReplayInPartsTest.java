package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.append;
import static io.rowshard.storage.TestMutation.deleteRow;
import static io.rowshard.storage.TestMutation.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A replay restores the same rows wherever flushes divide it. */
class ReplayInPartsTest {
  private final StoreFixture fixture =
      new StoreFixture(1, StoreFixture.createSmallConfig(4096).build());

  private boolean flushesParts = true;

  static IntStream getSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void restoresTheRowsOfTheWriterWithoutFlushes(int seed) {
    flushesParts = false;
    restoresTheRowsOfTheWriter(seed);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void restoresTheRowsOfTheWriter(int seed) {
    Random random = new Random(seed);
    fixture.showsTimestamps = true;
    fixture.setExpiry(Duration.ofSeconds(20), Duration.ofHours(1));
    for (int index = 0; index < 400; index++) {
      String row = "row" + random.nextInt(3);
      String column = "c" + random.nextInt(4);
      String value = (index + ",").repeat(random.nextInt(8) == 0 ? 600 : random.nextInt(3));
      long timestampMillis = fixture.process.getWallClockMillis() + random.nextInt(-10_000, 10_000);
      fixture.apply(
          switch (random.nextInt(20)) {
            case 0 -> deleteRow(row);
            case 1, 2 -> put(row, column, value);
            case 3, 4, 5, 6, 7 -> put(row, column, timestampMillis, value);
            default -> append(row, column, value);
          });
      if (random.nextInt(150) == 0) {
        fixture.flush();
      }
      fixture.simulation.runFor(Duration.ofMillis(random.nextInt(1_000)));
    }
    RangeStore writer = fixture.store;

    replayInParts(1 + random.nextInt(60));

    Map<String, Map<String, String>> replayedRows = fixture.scanAll();
    fixture.store = writer;
    assertThat(replayedRows).isNotEmpty().isEqualTo(fixture.scanAll());
  }

  @Test
  void suffixKeepsABaseWhoseOwnTimestampHasExpired() {
    fixture.setExpiry(Duration.ofMinutes(1), Duration.ofHours(1));
    fixture.apply(put("log", "text", "base,"));
    for (int index = 0; index < 10; index++) {
      fixture.apply(put("expired", "c", "causes merges"));
    }
    fixture.simulation.runFor(Duration.ofSeconds(40));
    fixture.apply(append("log", "text", "suffix"));
    fixture.simulation.runFor(Duration.ofSeconds(40));

    replayInParts(1);

    assertThat(fixture.scanAll()).isEqualTo(Map.of("log", Map.of("text", "base,suffix")));
  }

  @Test
  void replayFailsIfAFlushedBaseCannotBeRead() {
    fixture.apply(put("log", "text", "base,"));
    fixture.apply(append("log", "text", "suffix"));
    fixture.reopen(1, "", "");
    fixture.simulation.await(fixture.store.replayPart(fixture.redoRecords.subList(0, 1)));
    fixture.flush();
    fixture.files.failureProbability = 1;

    assertThatThrownBy(
            () -> fixture.simulation.await(fixture.store.replay(fixture.redoRecords.subList(1, 2))))
        .hasRootCauseInstanceOf(IOException.class);
    fixture.closeAndAssertNoLeak();
  }

  /** Replaces the store, without closing it, with one that has replayed all its records. */
  private void replayInParts(int recordsPerPart) {
    fixture.store = fixture.simulation.await(fixture.open(1, "", "", List.of()));
    List<List<ByteBuf>> parts = Lists.partition(fixture.redoRecords, recordsPerPart);
    for (List<ByteBuf> part : parts.subList(0, parts.size() - 1)) {
      fixture.simulation.await(fixture.store.replayPart(part));
      if (flushesParts) {
        fixture.flush();
        fixture.compact();
      }
    }
    fixture.simulation.await(fixture.store.replay(parts.get(parts.size() - 1)));
    if (flushesParts) {
      fixture.flush();
    }
  }
}
