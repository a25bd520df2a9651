package io.rowshard.client;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A range of a table and its server.
 *
 * @param startKey the first key; empty for the table's first range
 * @param endKey the exclusive end; empty for the table's last range
 * @param serverAddress {@code host:port}, or null while the range is unassigned
 */
@SuppressWarnings("ArrayRecordComponent") // equals and hashCode compare contents.
public record RangeLocation(byte[] startKey, byte[] endKey, @Nullable String serverAddress) {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RangeLocation location
        && Arrays.equals(startKey, location.startKey)
        && Arrays.equals(endKey, location.endKey)
        && Objects.equals(serverAddress, location.serverAddress);
  }

  @Override
  public int hashCode() {
    return Objects.hash(Arrays.hashCode(startKey), Arrays.hashCode(endKey), serverAddress);
  }

  @Override
  public String toString() {
    return "["
        + RowKeys.abbreviate(startKey)
        + ", "
        + RowKeys.abbreviate(endKey)
        + ") on "
        + serverAddress;
  }
}
