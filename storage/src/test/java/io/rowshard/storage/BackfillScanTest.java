package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.deleteRow;
import static io.rowshard.storage.TestMutation.put;
import static io.rowshard.storage.TestMutation.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.CompoundMutation.Kind;
import io.rowshard.protocol.client.CompoundMutation.Step;
import io.rowshard.protocol.proto.CellSelection;
import io.rowshard.protocol.proto.ExpiryPause;
import java.time.Duration;
import java.util.List;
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
    assertThat(scanSince(fixture, nowMillis - DAY_MILLIS, /* isReversed= */ false))
        .containsOnlyKeys("row-live");
    long windowBytes = fixture.files.readBytes;
    assertThat(scanSince(fixture, nowMillis - 5L * DAY_MILLIS, /* isReversed= */ false))
        .hasSize(2001);

    assertThat(windowBytes).isLessThan(fixture.files.readBytes / 20);
    fixture.closeAndAssertNoLeak();
  }

  @Property(tries = 500, seed = "1")
  void scanEqualsTheFilteredTable(@ForAll long seed) {
    Random random = new Random(seed);
    StoreFixture fixture =
        random.nextBoolean()
            ? createFixture(seed)
            : new StoreFixture(seed, StoreFixture.createSmallConfig(1 << 20).build());
    fixture.showsTimestamps = true;
    if (random.nextBoolean()) {
      fixture.setExpiry(Duration.ofMillis(2_000 + random.nextInt(1_000)), Duration.ofHours(1));
    }
    long nowMillis = fixture.process.getWallClockMillis();
    if (random.nextInt(3) == 0) {
      // As after a restore, cells below its end get expiry timestamps.
      fixture.table =
          fixture.table.toBuilder()
              .setMinTimestampMillis(0)
              .addExpiryPauses(
                  ExpiryPause.newBuilder().setStartMillis(nowMillis - 700).setEndMillis(nowMillis))
              .build();
    }
    for (int run = 0; run < 8; run++) {
      // A future timestamp is in every window, so that omitting its replacement would show.
      long baseMillis = nowMillis + random.nextInt(-20, 5) * 100L;
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        fixture.apply(generateMutation(random, baseMillis + random.nextInt(2), run));
      }
      fixture.flush();
      if (random.nextInt(6) == 0) {
        fixture.reopen(1, "", "");
      }
      fixture.simulation.runFor(Duration.ofMillis((long) random.nextInt(2) * random.nextInt(400)));
      long startMillis = nowMillis + random.nextInt(-20, 5) * 100L + random.nextInt(3);
      var before = filterTable(fixture, startMillis);
      var actual = scanSince(fixture, startMillis, random.nextBoolean());

      // Cells may expire between the scans.
      assertThat(actual).isIn(before, filterTable(fixture, startMillis));
    }
    fixture.closeAndAssertNoLeak();
  }

  private static TestMutation generateMutation(Random random, long timestampMillis, int run) {
    String row = "row-" + random.nextInt(3);
    String column = "c" + random.nextInt(2);
    String value = run + "v".repeat(random.nextInt(6) == 0 ? 5_000 : 1);
    return switch (random.nextInt(16)) {
      case 0 -> deleteRow(row);
      case 1 -> put(row, column, value);
      case 2 -> TestMutation.append(row, column, value);
      case 3, 4, 5 -> {
        Step step =
            random.nextBoolean()
                ? new Step(Kind.PUT, timestampMillis, toBytes(column), toBytes(value))
                : new Step(Kind.DELETE, timestampMillis, toBytes(column), new byte[0]);
        boolean usesDeleteMarkers = random.nextBoolean();
        yield TestMutation.of(
            row, new CompoundMutation(null, List.of(step), false, usesDeleteMarkers, false));
      }
      default -> put(row, column, timestampMillis, value);
    };
  }

  private static Map<String, Map<String, String>> filterTable(
      StoreFixture fixture, long startMillis) {
    return Maps.filterValues(
        Maps.transformValues(
            fixture.scanAll(),
            cells -> Maps.filterValues(cells, cell -> parseTimestamp(cell) >= startMillis)),
        cells -> !cells.isEmpty());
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
      StoreFixture fixture, long startMillis, boolean isReversed) {
    NavigableMap<String, Map<String, String>> rows = new TreeMap<>();
    String resumeKey = "";
    do {
      StoreFixture.Page page =
          fixture.simulation.await(
              fixture.scanAsync(
                  StoreFixture.createScanRequest(
                          toBytes(isReversed ? "" : resumeKey),
                          toBytes(isReversed ? resumeKey : ""),
                          10_000,
                          1 << 20)
                      .toBuilder()
                      .setReversed(isReversed)
                      .setSelection(CellSelection.newBuilder().setStartMillis(startMillis))
                      .build()));
      rows.putAll(page.rows());
      resumeKey = page.resumeKey();
    } while (!resumeKey.isEmpty());
    return rows;
  }
}
