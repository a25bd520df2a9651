package io.rowshard.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.LongMath;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Slice;
import org.jspecify.annotations.Nullable;

/** The reasons for which an existing cell cannot be incremented or appended to. */
final class CellChecks {
  private CellChecks() {}

  static @Nullable String findIncrementViolation(
      Slice column, int valueLength, byte[] value, long delta) {
    if (valueLength != Long.BYTES) {
      return "%s is not numeric: its cell has %d bytes, expected 8"
          .formatted(describeColumn(column), valueLength);
    }
    long counter = Bytes.getLong(value, 0);
    return LongMath.saturatedAdd(counter, delta) == counter + delta
        ? null
        : "%s would overflow: its value is %d and the delta is %d"
            .formatted(describeColumn(column), counter, delta);
  }

  static @Nullable String findAppendViolation(Slice column, int newValueLength) {
    return newValueLength <= Limits.MAX_CELL_BYTES
        ? null
        : MutationView.describeExcess(
            "after the append, " + describeColumn(column) + "'s cell",
            newValueLength,
            Limits.MAX_CELL_BYTES);
  }

  private static String describeColumn(Slice column) {
    return "column \"" + new String(column.toByteArray(), UTF_8) + "\"";
  }
}
