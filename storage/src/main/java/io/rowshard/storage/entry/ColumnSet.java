package io.rowshard.storage.entry;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** A set of column names, as disjoint ranges. Immutable. */
public final class ColumnSet {
  public static final ColumnSet ALL = new ColumnSet(List.of(ByteString.EMPTY));

  /** A search compares the name of at least one cell in this many. */
  private static final int MAX_STRIDE = 32;

  private static final long HEAP_BYTES_PER_BOUND = 24;

  /** A column is in the set if an odd number of these are at most its name. */
  private final byte[][] bounds;

  ColumnSet(List<ByteString> boundList) {
    bounds = boundList.stream().map(ByteString::toByteArray).toArray(byte[][]::new);
    for (int index = 1; index < bounds.length; index++) {
      checkArgument(
          Arrays.compareUnsigned(bounds[index - 1], bounds[index]) < 0,
          "column bound %s is not above the previous one",
          index);
    }
  }

  /** Returns the set of {@code startColumn} and all higher columns. */
  public static ColumnSet createFrom(ByteString startColumn) {
    return new ColumnSet(List.of(startColumn));
  }

  public boolean containsAll() {
    return bounds.length == 1 && bounds[0].length == 0;
  }

  long estimateHeapBytes() {
    return Arrays.stream(bounds).mapToLong(bound -> HEAP_BYTES_PER_BOUND + bound.length).sum();
  }

  int getRangeCount() {
    return (bounds.length + 1) / 2;
  }

  boolean contains(Slice column) {
    return countBoundsUpTo(column, 0) % 2 == 1;
  }

  /** Returns the columns of this set from {@code startColumn} on. */
  ColumnSet selectFrom(Slice startColumn) {
    int boundCount = countBoundsUpTo(startColumn, 0);
    Stream<byte[]> start =
        boundCount % 2 == 1 ? Stream.of(startColumn.toByteArray()) : Stream.empty();
    return new ColumnSet(
        Stream.concat(start, Arrays.stream(bounds).skip(boundCount))
            .map(ByteString::copyFrom)
            .toList());
  }

  /** Receives a range whose {@code end} is exclusive, or empty if it has none. */
  public interface RangeVisitor {
    void visitRange(Slice start, Slice end);
  }

  /** Visits the ranges in ascending order. */
  public void visitRanges(RangeVisitor visitor) {
    for (int index = 0; index < bounds.length; index += 2) {
      visitor.visitRange(
          Slice.of(bounds[index]),
          Slice.of(index + 1 < bounds.length ? bounds[index + 1] : Bytes.EMPTY));
    }
  }

  /** Returns sources that skip the other columns, if possible without reading them. */
  public List<FragmentSource> restrictSources(List<FragmentSource> versions) {
    return containsAll()
        ? versions
        : versions.stream()
            .<FragmentSource>map(version -> new SelectedFragmentSource(version, this))
            .toList();
  }

  /** Appends {@code version} without the cells of other columns, and returns that copy. */
  public Slice copySelectedCells(Slice version, ByteBuilder target) {
    int targetOffset = target.getLength();
    target.append(Version.sliceHeader(version));
    Slice name = new Slice();
    int offset = version.getOffset() + Version.HEADER_BYTES;
    for (int boundCount = 0; offset < version.getEndOffset(); ) {
      boundCount = countBoundsUpTo(Version.sliceName(version.getArray(), offset, name), boundCount);
      int endOffset =
          boundCount == bounds.length
              ? version.getEndOffset()
              : findCell(version, offset, bounds[boundCount], name);
      if (boundCount % 2 == 1) {
        target.append(version.getArray(), offset, endOffset - offset);
      }
      offset = endOffset;
    }
    return target.slice(targetOffset, name);
  }

  /**
   * Returns the offset of the first cell after the one at {@code cellOffset} whose name is at least
   * {@code bound}, or the end of {@code version}. Skipping a cell costs a fraction of comparing its
   * name, so the comparisons gallop.
   */
  private static int findCell(Slice version, int cellOffset, byte[] bound, Slice name) {
    byte[] array = version.getArray();
    int endOffset = version.getEndOffset();
    int offset = Version.skipCell(array, cellOffset);
    for (int stride = 1; offset < endOffset; ) {
      int probeOffset = offset;
      int nextOffset = Version.skipCell(array, offset);
      for (int count = 1; count < stride && nextOffset < endOffset; count++) {
        probeOffset = nextOffset;
        nextOffset = Version.skipCell(array, nextOffset);
      }
      if (Version.sliceName(array, probeOffset, name).compare(bound) < 0) {
        offset = nextOffset;
        stride = Math.min(2 * stride, MAX_STRIDE);
      } else if (probeOffset == offset) {
        break;
      } else {
        stride = 1;
      }
    }
    return offset;
  }

  /**
   * Returns the number of bounds that are at most {@code column}, which is at least {@code low}.
   */
  private int countBoundsUpTo(Slice column, int low) {
    int high = bounds.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (column.compare(bounds[middle]) >= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
