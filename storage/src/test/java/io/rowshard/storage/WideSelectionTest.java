package io.rowshard.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.client.Comparison;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.proto.CellSelection;
import io.rowshard.protocol.proto.ScanRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Selections of columns from rows of about 70 KB, and the cache of repeated scans. */
class WideSelectionTest {
  private static final int COLUMN_COUNT = 1_000;

  /** Scans may cache about 2 MB, or 28 rows. */
  private final StoreFixture fixture = new StoreFixture(1, StorageConfig.forMemory(4 << 20));

  private final Random random = new Random(1);
  private final NavigableMap<String, NavigableMap<String, String>> rows = new TreeMap<>();

  @AfterEach
  void assertNoLeak() {
    fixture.closeAndAssertNoLeak();
  }

  private static String formatColumn(int index) {
    return "c%04d".formatted(index) + "-".repeat(index % 3 == 0 ? 70 : index % 7);
  }

  private void mutateRows(MutationType type, String prefix, int rowCount, int percent) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      NavigableMap<String, String> cells = new TreeMap<>();
      for (int index = 0; index < COLUMN_COUNT; index++) {
        if (random.nextInt(100) < percent) {
          String value = Integer.toHexString(random.nextInt()).repeat(random.nextInt(10));
          cells.put(formatColumn(index), type == MutationType.PUT ? value : "");
        }
      }
      String key = prefix + rowIndex;
      fixture.apply(new TestMutation(type, key, cells, ""));
      NavigableMap<String, String> row = rows.computeIfAbsent(key, unused -> new TreeMap<>());
      row.putAll(cells);
      if (type == MutationType.DELETE) {
        row.keySet().removeAll(cells.keySet());
      }
    }
  }

  private static CellSelection createSelection(List<String> bounds) {
    List<ByteString> encoded = bounds.stream().map(ByteString::copyFromUtf8).toList();
    return CellSelection.newBuilder().setColumns(StoreFixture.encodeBounds(encoded)).build();
  }

  private Map<String, Map<String, String>> scanRows(
      String prefix, List<String> bounds, boolean isReversed) {
    ScanRequest request =
        StoreFixture.createScanRequest(
                prefix.getBytes(UTF_8), (prefix + "~").getBytes(UTF_8), 1_000, 4 << 20)
            .toBuilder()
            .setSelection(createSelection(bounds))
            .setReversed(isReversed)
            .build();
    return fixture.simulation.await(fixture.scanAsync(request)).rows();
  }

  private Map<String, Map<String, String>> selectExpected(String prefix, List<String> bounds) {
    Map<String, Map<String, String>> expected = new HashMap<>();
    rows.subMap(prefix, prefix + "~")
        .forEach(
            (key, row) -> {
              Map<String, String> cells = new TreeMap<>();
              for (int index = 0; index < bounds.size(); index += 2) {
                String end = index + 1 < bounds.size() ? bounds.get(index + 1) : "~";
                cells.putAll(row.subMap(bounds.get(index), end));
              }
              if (!cells.isEmpty()) {
                expected.put(key, cells);
              }
            });
    return expected;
  }

  /** Returns columns, ranges and names between columns, from one bound to about 60. */
  private List<String> chooseBounds() {
    return random
        .ints(1 + random.nextInt(1 << random.nextInt(6)), 0, COLUMN_COUNT + 1)
        .boxed()
        .flatMap(index -> IntStream.rangeClosed(index, index + random.nextInt(2)).boxed())
        .map(index -> formatColumn(index) + (random.nextInt(4) == 0 ? "!" : ""))
        .distinct()
        .sorted()
        .toList();
  }

  private void assertRandomSelections() {
    for (int count = 0; count < 100; count++) {
      List<String> bounds = chooseBounds();
      Map<String, Map<String, String>> expected = selectExpected("a", bounds);
      assertThat(scanRows("a", bounds, random.nextBoolean())).isEqualTo(expected);
      assertThat(fixture.simulation.await(fixture.getAsync("a0", createSelection(bounds))))
          .isEqualTo(expected.getOrDefault("a0", Map.of()));
    }
  }

  @Test
  void selectsColumnsOfMemtablesAndRuns() {
    mutateRows(MutationType.PUT, "a", 4, 100);
    assertRandomSelections();
    mutateRows(MutationType.DELETE, "a", 3, 30);
    mutateRows(MutationType.PUT, "a", 2, 50);
    assertRandomSelections();
    fixture.flush();
    mutateRows(MutationType.DELETE, "a", 2, 50);
    assertRandomSelections();
  }

  @Test
  @SuppressWarnings("EnumOrdinal") // The ordinal of a comparison is its ID on the wire.
  void scanOmitsExcludedRows() {
    fixture.apply(TestMutation.put("lacking", "other", "1"));
    fixture.apply(TestMutation.put("low", "speed", "1"));
    fixture.apply(TestMutation.put("replaced", "speed", "9"));
    fixture.flush();
    fixture.apply(TestMutation.put("replaced", "speed", "2"));
    fixture.apply(TestMutation.put("top", "other", "1"));
    fixture.apply(TestMutation.put("top", "speed", "9"));
    ScanRequest.Builder request =
        StoreFixture.createScanRequest(new byte[0], new byte[0], 2, 1 << 20).toBuilder();
    request
        .addExclusionsBuilder()
        .setColumn(ByteString.copyFromUtf8("speed"))
        .setComparison(Comparison.LESS.ordinal())
        .setOperand(ByteString.copyFromUtf8("5"));
    request.addExclusionsBuilder().setComparison(-1);

    assertThat(fixture.simulation.await(fixture.scanAsync(request.build())).rows())
        .containsOnlyKeys("lacking", "top");
  }

  private long countBytesReadByScan(String prefix, boolean isReversed) {
    long startBytes = fixture.getCount("run.read.bytes");
    List<String> bounds = List.of(formatColumn(500), formatColumn(503));
    assertThat(scanRows(prefix, bounds, isReversed)).isEqualTo(selectExpected(prefix, bounds));
    return fixture.getCount("run.read.bytes") - startBytes;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedScanIsCachedAndSurvivesLongerScans(boolean isReversed) {
    mutateRows(MutationType.PUT, "a", 15, 100);
    mutateRows(MutationType.PUT, "b", 45, 100);
    fixture.flush();

    assertThat(countBytesReadByScan("a", isReversed)).isPositive();
    assertThat(countBytesReadByScan("a", isReversed)).isPositive();
    assertThat(countBytesReadByScan("a", isReversed)).isZero();
    long longScanBytes = countBytesReadByScan("b", isReversed);
    for (int count = 0; count < 3; count++) {
      assertThat(countBytesReadByScan("b", isReversed)).isGreaterThan(longScanBytes * 9 / 10);
    }
    assertThat(countBytesReadByScan("a", isReversed)).isZero();
  }
}
