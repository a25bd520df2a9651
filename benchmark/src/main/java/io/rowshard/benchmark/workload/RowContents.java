package io.rowshard.benchmark.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rowshard.benchmark.backend.BackendClient;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Derives the cells of a put and the suffix of an append from the write ID. Immutable. */
public final class RowContents {
  public static final byte[] APPEND_COLUMN = "log".getBytes(UTF_8);

  /** A row is at most this many times the mean size. */
  public static final int MAX_SIZE_FACTOR = 8;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /**
   * A compressible value repeats this text with the first 8 of every 32 bytes random. LZ4 needs 8
   * literals and at least 3 more bytes for each 32, so it cannot reach a ratio of 3.
   */
  private static final byte[] TEMPLATE =
      ("########,\"engine_temperature_c\":########,\"fuel_consumption_lph\":"
              + "########,\"tyre_pressure_fl_kpa\":########,\"odometer_distance_km\":")
          .getBytes(UTF_8);

  private static final int FIELD_BYTES = 32;

  private final Workload.Rows rows;
  private final byte[][] columns;
  private final long sizeSeed;
  private final long valueSeed;

  public RowContents(Workload workload) {
    rows = workload.rows();
    columns = new byte[2 * rows.meanColumnCount() - 1][];
    Arrays.setAll(columns, index -> String.format("field%03d", index).getBytes(UTF_8));
    sizeSeed = SplitMix.getLong(workload.seed(), -1);
    // Runs that share a table must not compress against each other.
    valueSeed = SplitMix.getLong(sizeSeed, workload.runId());
  }

  /** Returns the shared array of column names; a put uses a prefix of it. */
  public byte[][] getColumns() {
    return columns;
  }

  public byte[][] createValues(long writeId) {
    int rowBytes = rows.meanRowBytes();
    int columnCount = rows.meanColumnCount();
    if (!rows.fixedSize()) {
      long seed = SplitMix.getLong(sizeSeed, writeId);
      double factor = 0.25 - 0.75 * Math.log(1 - SplitMix.getDouble(seed, 0));
      rowBytes = (int) (rowBytes * Math.min(factor, MAX_SIZE_FACTOR));
      columnCount = 1 + SplitMix.getInt(seed, 1, columns.length);
    }
    long rowSeed = SplitMix.getLong(valueSeed, writeId);
    byte[][] values = new byte[columnCount][];
    for (int column = 0; column < columnCount; column++) {
      int valueBytes = Math.max(1, (rowBytes + column) / columnCount);
      values[column] = createValue(SplitMix.getLong(rowSeed, column), valueBytes);
    }
    return values;
  }

  /** Returns whether {@code row} has exactly the cells of put {@code writeId}. */
  public boolean matchesPut(BackendClient.StoredRow row, long writeId) {
    byte[][] values = createValues(writeId);
    for (int column = 0; column < values.length; column++) {
      if (!Arrays.equals(values[column], row.getValue(columns[column]))) {
        return false;
      }
    }
    return row.getColumnCount() == values.length;
  }

  /** Returns a record that starts with {@code writeId}. */
  public byte[] createSuffix(long writeId) {
    byte[] suffix = createValue(SplitMix.getLong(valueSeed, writeId), rows.appendBytes());
    LONGS.set(suffix, 0, writeId);
    return suffix;
  }

  private byte[] createValue(long seed, int length) {
    byte[] value = new byte[length];
    int stride = Long.BYTES;
    if (!rows.incompressible()) {
      stride = FIELD_BYTES;
      for (int offset = 0; offset < length; offset += TEMPLATE.length) {
        System.arraycopy(TEMPLATE, 0, value, offset, Math.min(TEMPLATE.length, length - offset));
      }
    }
    int offset = 0;
    for (; offset + Long.BYTES <= length; offset += stride) {
      LONGS.set(value, offset, SplitMix.getLong(seed, offset));
    }
    for (; offset < length; offset++) {
      value[offset] = (byte) SplitMix.getLong(seed, offset);
    }
    return value;
  }
}
