package io.rowshard.storage.memtable;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.CellSeeker;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.SeekableVersion;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The work for a hot row stays bounded as its versions accumulate. */
class MemtableTest {
  private static final EntryKey KEY = EntryKey.forRow(new byte[] {1});
  private static final int WRITE_COUNT = 20_000;

  private final Memtable memtable = new Memtable(new ChunkPool(4096, true));
  private final Memtable.Workspace workspace = new Memtable.Workspace();

  private void addCell(int cellFlags, int column, int valueLength) {
    ByteBuilder version = new ByteBuilder();
    Version.appendHeader(version, cellFlags == 0 ? 0 : Version.HAS_CELL_FLAGS, 1);
    version.appendShort(cellFlags | Integer.BYTES).appendInt(valueLength);
    version.append(Slice.of(Ints.toByteArray(column))).extend(valueLength);
    memtable.add(KEY.getBytes(), version.slice(0, new Slice()), workspace);
  }

  /** Returns the length of each version that a lookup of a missing column searches. */
  private List<Integer> getVisitedLengths() {
    List<Integer> lengths = new ArrayList<>();
    memtable.visitVersions(KEY, workspace, version -> !lengths.add(version.getLength()));
    return lengths;
  }

  /** Returns how much a search of all versions for {@code column} copies from the arena. */
  private int countCopiedBytes(int column) {
    AtomicInteger copiedBytes = new AtomicInteger();
    memtable.visitVersions(
        KEY,
        workspace,
        version -> {
          new CellSeeker()
              .wrap(new CountingVersion(version, copiedBytes))
              .seek(Slice.of(Ints.toByteArray(column)));
          return false;
        });
    return copiedBytes.get();
  }

  private record CountingVersion(SeekableVersion version, AtomicInteger copiedBytes)
      implements SeekableVersion {
    @Override
    public int getLength() {
      return version.getLength();
    }

    @Override
    public void copyTo(int offset, int byteCount, ByteBuilder target) {
      copiedBytes.addAndGet(byteCount);
      version.copyTo(offset, byteCount, target);
    }

    @Override
    public int[] getCellIndex() {
      int[] index = version.getCellIndex();
      assertThat(version.getCellIndex()).as("an index is built once").isSameAs(index);
      return index;
    }
  }

  @Test
  void searchesWideRowWithoutCopyingIt() {
    for (int count = 0; count < 100_000; count++) {
      addCell(0, Integer.reverse(count), Long.BYTES);
    }
    long bytesBeforeSearch = memtable.getMemoryBytes();
    for (int count = 0; count < 200_000; count += 997) {
      assertThat(countCopiedBytes(Integer.reverse(count))).isLessThan(1024);
    }
    assertThat(memtable.getMemoryBytes() - bytesBeforeSearch).isBetween(590_000L, 610_000L);
  }

  @Test
  void keepsChainOfHotCounterShort() {
    for (int count = 0; count < WRITE_COUNT; count++) {
      addCell(0, 0, Long.BYTES);
      assertThat(getVisitedLengths()).hasSizeLessThanOrEqualTo(8);
    }
    assertThat(memtable.getMemoryBytes()).isLessThan(50L * WRITE_COUNT);
  }

  @Test
  void copiesGrowingRowLogarithmically() {
    for (int column = 0; column < WRITE_COUNT; column++) {
      addCell(0, column, 100);
    }
    assertThat(getVisitedLengths()).hasSizeLessThan(20);
    int rowBytes = memtable.read(KEY, workspace).length;
    assertThat(rowBytes).isEqualTo(Version.HEADER_BYTES + 110 * WRITE_COUNT);
    assertThat(memtable.getMemoryBytes()).isLessThan(12L * rowBytes);
  }

  @Test
  void findsLengthOfAppendedCellWithoutCopyingIt() {
    addCell(0, 0, 100);
    for (int count = 1; count < WRITE_COUNT; count++) {
      addCell(Version.CELL_SUFFIX, 0, 100);
    }
    assertThat(getVisitedLengths()).hasSizeLessThan(20);
    assertThat(countCopiedBytes(0)).isLessThan(4096);
    assertThat(memtable.read(KEY, workspace))
        .hasSize(Version.HEADER_BYTES + 10 + 100 * WRITE_COUNT);
  }
}
