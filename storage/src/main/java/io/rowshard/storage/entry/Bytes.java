package io.rowshard.storage.entry;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Big-endian access to byte arrays. */
public final class Bytes {
  public static final byte[] EMPTY = {};

  private static final VarHandle SHORT = createView(short[].class);
  private static final VarHandle INT = createView(int[].class);
  private static final VarHandle LONG = createView(long[].class);

  private Bytes() {}

  private static VarHandle createView(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.BIG_ENDIAN);
  }

  public static int getUnsignedShort(byte[] array, int offset) {
    return Short.toUnsignedInt((short) SHORT.get(array, offset));
  }

  public static int getInt(byte[] array, int offset) {
    return (int) INT.get(array, offset);
  }

  public static long getLong(byte[] array, int offset) {
    return (long) LONG.get(array, offset);
  }

  public static void setShort(byte[] array, int offset, int value) {
    SHORT.set(array, offset, (short) value);
  }

  public static void setInt(byte[] array, int offset, int value) {
    INT.set(array, offset, value);
  }

  public static void setLong(byte[] array, int offset, long value) {
    LONG.set(array, offset, value);
  }
}
