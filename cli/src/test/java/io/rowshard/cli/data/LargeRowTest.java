package io.rowshard.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

final class LargeRowTest {
  /** An import can be interrupted after any mutation. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void everyPrefixOfTheMutationsOfALargeRowStoresAllCellsOrNone() {
    String value = "x".repeat(9_000_000);
    FileRecord record =
        new FileRecord(
            Map.of("key", "row", "a", value, "b", value, "c", value), new RecordMetadata());
    RowDecoder decoder =
        new RowDecoder(
            "table", "key", ByteEncoding.TEXT, new CellFormat(), /* resetsTimestamps= */ false);
    List<String> storedColumns = new ArrayList<>();
    List<Integer> storedCounts = new ArrayList<>();

    for (Mutation mutation : decoder.decodeRecord(record)) {
      Put put = (Put) mutation;
      for (int index = 0; index < put.getColumnCount(); index++) {
        storedColumns.add(new String(put.getColumn(index), UTF_8));
      }
      storedCounts.add(storedColumns.size());
    }

    assertThat(storedColumns).containsExactlyInAnyOrder("a", "b", "c");
    assertSoftly(softly -> softly.assertThat(storedCounts).isSubsetOf(0, 3));
  }
}
