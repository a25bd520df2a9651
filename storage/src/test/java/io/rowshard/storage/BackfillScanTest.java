package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.deleteRow;
import static io.rowshard.storage.TestMutation.put;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.rowshard.protocol.proto.CellSelection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** A time-range scan omits the runs whose cells were written later than their timestamps. */
class BackfillScanTest {
  private static final int DAY_MILLIS = 86_400_000;

  @Test
  void scanReadsNoBlockOfBackfilledRuns() {
    StoreFixture fixture = createFixture(1);
    long nowMillis = fixture.process.getWallClockMillis();
    Random random = new Random(1);
    fixture.apply(put("row-live", "c", "v"));
    for (int run = 0; run < 10; run++) {
      fixture.flush();
      for (int row = 0; row < 2000; row++) {
        String value = Long.toString(random.nextLong());
        fixture.apply(put("row-" + row, "c" + run, nowMillis - 5L * DAY_MILLIS, value));
      }
    }
    fixture.flush();
    fixture.reopen(1, "", "");

    fixture.files.readBytes = 0;
    assertThat(scanSince(fixture, nowMillis - DAY_MILLIS)).containsOnlyKeys("row-live");
    long windowBytes = fixture.files.readBytes;
    assertThat(scanSince(fixture, nowMillis - 5L * DAY_MILLIS)).hasSize(2001);

    assertThat(windowBytes).isLessThan(fixture.files.readBytes / 20);
    fixture.closeAndAssertNoLeak();
  }

  @Property(tries = 200)
  void scanEqualsTheFilteredTable(@ForAll long seed) {
    StoreFixture fixture = createFixture(seed);
    fixture.showsTimestamps = true;
    Random random = new Random(seed);
    long nowMillis = fixture.process.getWallClockMillis();
    for (int run = 0; run < 8; run++) {
      // A future timestamp is in every window, so that omitting its replacement would show.
      long baseMillis = nowMillis + random.nextInt(-20, 5) * 100L;
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        String row = "row-" + random.nextInt(3);
        String column = "c" + random.nextInt(2);
        fixture.apply(
            switch (random.nextInt(12)) {
              case 0 -> deleteRow(row);
              case 1 -> put(row, column, "live-" + run);
              default -> put(row, column, baseMillis + random.nextInt(2), "late-" + run);
            });
      }
      fixture.flush();
      if (random.nextInt(6) == 0) {
        fixture.reopen(1, "", "");
      }
      long startMillis = nowMillis + random.nextInt(-20, 5) * 100L + random.nextInt(3);
      var actual = scanSince(fixture, startMillis);

      Map<String, Map<String, String>> expected = new TreeMap<>();
      fixture
          .scanAll()
          .forEach(
              (row, cells) ->
                  expected.put(
                      row, Maps.filterValues(cells, cell -> parseTimestamp(cell) >= startMillis)));
      assertThat(actual).isEqualTo(Maps.filterValues(expected, cells -> !cells.isEmpty()));
    }
    fixture.closeAndAssertNoLeak();
  }

  private static StoreFixture createFixture(long seed) {
    StoreFixture fixture = new StoreFixture(seed, StorageConfig.forMemory(16 << 20));
    fixture.files.isClusterFull = true; // Prevents merges.
    return fixture;
  }

  private static long parseTimestamp(String cell) {
    return Long.parseLong(cell.substring(cell.indexOf('@') + 1));
  }

  private static NavigableMap<String, Map<String, String>> scanSince(
      StoreFixture fixture, long startMillis) {
    NavigableMap<String, Map<String, String>> rows = new TreeMap<>();
    String startKey = "";
    do {
      StoreFixture.Page page =
          fixture.simulation.await(
              fixture.scanAsync(
                  StoreFixture.createScanRequest(
                          TestMutation.toBytes(startKey), new byte[0], 10_000, 1 << 20)
                      .toBuilder()
                      .setSelection(CellSelection.newBuilder().setStartMillis(startMillis))
                      .build()));
      rows.putAll(page.rows());
      startKey = page.resumeKey();
    } while (!startKey.isEmpty());
    return rows;
  }
}
