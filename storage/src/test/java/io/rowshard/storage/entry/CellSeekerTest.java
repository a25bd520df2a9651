package io.rowshard.storage.entry;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches of a version that is too long for a hash table. Its names are the odd integers. */
class CellSeekerTest {
  private static final int CELL_COUNT = 200_000;
  private static final HeapVersion VERSION = createVersion();

  private static HeapVersion createVersion() {
    ByteBuilder bytes = new ByteBuilder();
    Version.appendHeader(bytes, 0, 1);
    for (int name = 1; name < 2 * CELL_COUNT; name += 2) {
      bytes.appendShort(Integer.BYTES).appendInt(Integer.BYTES).appendInt(name).appendInt(-name);
    }
    return new HeapVersion(Slice.of(bytes.toByteArray()));
  }

  @Test
  void indexHasFarFewerEntriesThanCells() {
    assertThat(VERSION.getCellIndex().length).isLessThan(CELL_COUNT / 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 50_000})
  void findsExactlyTheStoredCells(int maxStride) {
    SplittableRandom random = new SplittableRandom(1);
    CellSeeker cell = new CellSeeker().wrap(VERSION);
    for (int name = 0;
        name < 2 * CELL_COUNT + 3 * maxStride;
        name += 1 + random.nextInt(maxStride)) {
      Integer expected = name % 2 == 1 && name < 2 * CELL_COUNT ? -name : null;
      boolean isFound = cell.seek(Slice.of(Ints.toByteArray(name)));
      assertThat(isFound ? Ints.fromByteArray(cell.readValue()) : null).isEqualTo(expected);
    }
    assertThat(cell.wrap(VERSION).seek(Slice.of(Ints.toByteArray(1)))).isTrue();
  }
}
