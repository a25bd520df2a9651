package io.rowshard.storage.entry;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;

/** A set of column names, as disjoint ranges. Immutable. */
public final class ColumnSet {
  static final ColumnSet ALL = new ColumnSet(List.of(ByteString.EMPTY));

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

  public boolean containsAll() {
    return bounds.length == 1 && bounds[0].length == 0;
  }

  boolean contains(Slice column) {
    return countBoundsUpTo(column, 0) % 2 == 1;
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
  Slice copySelectedCells(Slice version, ByteBuilder target) {
    int targetOffset = target.getLength();
    target.append(Version.sliceHeader(version));
    int cellOffset = version.getOffset() + Version.HEADER_BYTES;
    int boundCount = 0;
    for (VersionCursor cell = new VersionCursor().wrap(version); cell.next(); ) {
      if (boundCount < bounds.length && cell.getName().compare(bounds[boundCount]) >= 0) {
        boundCount = countBoundsUpTo(cell.getName(), boundCount + 1);
      }
      int endOffset = cell.getValue().getEndOffset();
      if (boundCount % 2 == 1) {
        target.append(version.getArray(), cellOffset, endOffset - cellOffset);
      } else if (boundCount == bounds.length) {
        break;
      }
      cellOffset = endOffset;
    }
    return target.slice(targetOffset, new Slice());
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
