package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.append;
import static io.rowshard.storage.TestMutation.put;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads a stored large row, which is one block in format version 1 and fragments in version 2. */
class LargeEntryFormatTest {
  /** In the small configuration, the row has many windows, and a few cells are larger than one. */
  private static Map<String, String> createCells() {
    Map<String, String> cells = new TreeMap<>();
    for (int index = 0; index < 40; index++) {
      String column = index == 0 ? "" : "c%02d".formatted(index);
      cells.put(column, "%02d".formatted(index).repeat(index % 13 == 0 ? 2_500 : 250));
    }
    return cells;
  }

  @ParameterizedTest
  @ValueSource(strings = {"large-entry-v1.hex", "large-entry-v2.hex"})
  void readsUpdatesAndRewritesStoredRow(String resource) {
    StoreFixture fixture = RunFormatTest.createFixture();
    List<byte[]> run = RunFormatTest.readResource(resource);
    fixture.simulation.await(RunFormatTest.open(fixture, run.get(0), run.get(1)));
    Map<String, String> expected = createCells();
    assertThat(fixture.get("row")).isEqualTo(expected);

    for (String column : List.of("", "c09", "c13", "c39")) {
      fixture.apply(put("row", column, "new"));
      expected.put(column, "new");
    }
    for (String column : List.of("c01", "c26", "missing")) {
      fixture.apply(append("row", column, "suffix"));
      expected.merge(column, "suffix", String::concat);
    }
    assertThat(fixture.scanAll()).isEqualTo(Map.of("row", expected));

    fixture.files.damagedFileIds.add(fixture.store.getRuns().get(0).getFile().getFileId());
    fixture.simulation.runUntil(() -> fixture.getCount("repair.runs") == 1);
    assertThat(fixture.get("row")).isEqualTo(expected);
    fixture.closeAndAssertNoLeak();
  }

  /** A block of format version 1 may take 64 MiB when it is decoded. */
  @Test
  void readsOneUnindexedEntryAtATime() {
    StoreFixture fixture = RunFormatTest.createFixture();
    List<byte[]> run = RunFormatTest.readResource("large-entry-v1.hex");
    fixture.simulation.await(RunFormatTest.open(fixture, run.get(0), run.get(1)));
    fixture.files.largeReadBytes = run.get(0).length / 2;

    List.of(
            fixture.getAsync("row"),
            fixture.scanAsync("", "", 1, 1 << 20),
            fixture.applyAsync(append("row", "c01", "suffix").encode()))
        .forEach(fixture.simulation::await);

    assertThat(fixture.files.maxConcurrentLargeReadCount).isOne();
    fixture.closeAndAssertNoLeak();
  }

  /** Prints the fixture for the current format version. */
  public static void main(String[] arguments) {
    StoreFixture fixture = RunFormatTest.createFixture();
    createCells().forEach((column, value) -> fixture.apply(put("row", column, value)));
    fixture.flush();
    RunFormatTest.printRun(fixture);
  }
}
