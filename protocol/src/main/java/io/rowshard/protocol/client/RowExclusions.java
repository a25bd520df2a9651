package io.rowshard.protocol.client;

import io.rowshard.protocol.proto.ScanRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parsed {@link ScanRequest#getExclusionsList exclusions} of a scan. Immutable. */
public final class RowExclusions {
  /** The selected cells of a row. */
  public interface Cells {
    byte @Nullable [] findValue(byte[] column);
  }

  @SuppressWarnings("ArrayRecordComponent") // Exclusions are not compared.
  private record Exclusion(byte[] column, Comparison comparison, byte[] operand) {}

  private final List<Exclusion> exclusions = new ArrayList<>(0);

  /** Ignores a comparison of a later release, which the client then applies. */
  @SuppressWarnings("EnumOrdinal") // The ordinal of a comparison is its ID on the wire.
  public RowExclusions(List<ScanRequest.Exclusion> encoded) {
    for (ScanRequest.Exclusion exclusion : encoded) {
      if (Integer.compareUnsigned(exclusion.getComparison(), Comparison.values().length) < 0) {
        exclusions.add(
            new Exclusion(
                exclusion.getColumn().toByteArray(),
                Comparison.values()[exclusion.getComparison()],
                exclusion.getOperand().toByteArray()));
      }
    }
  }

  public boolean isEmpty() {
    return exclusions.isEmpty();
  }

  public boolean excludesRow(Cells cells) {
    for (Exclusion exclusion : exclusions) {
      byte[] value = cells.findValue(exclusion.column);
      if (value == null
          ? exclusion.comparison.holdsForAbsentCell()
          : exclusion.comparison.holdsForCell(value.length, value, exclusion.operand)) {
        return true;
      }
    }
    return false;
  }
}
