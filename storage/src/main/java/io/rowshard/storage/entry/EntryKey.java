package io.rowshard.storage.entry;

import io.rowshard.protocol.client.MutationView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The key of an entry. Idempotency keys sort after all rows, so that scans never read them.
 *
 * <pre>
 * row:             0:u8  rowKey
 * idempotency key: 1:u8  rowKey  idempotencyKey  rowKeyLength:u16
 * </pre>
 */
public final class EntryKey {
  /** What an entry holds. Each namespace expires on its own schedule. */
  public enum Namespace {
    ROW(0),
    IDEMPOTENCY_KEY(1);

    private final byte prefix;

    Namespace(int prefix) {
      this.prefix = (byte) prefix;
    }

    public static Namespace of(Slice key) {
      return key.getArray()[key.getOffset()] == ROW.prefix ? ROW : IDEMPOTENCY_KEY;
    }

    /** Returns the least entry key of this namespace whose row key may be {@code rowKey}. */
    public byte[] getLowerBound(byte[] rowKey) {
      byte[] bound = new byte[1 + rowKey.length];
      bound[0] = prefix;
      System.arraycopy(rowKey, 0, bound, 1, rowKey.length);
      return bound;
    }

    /** As {@link #getLowerBound}, but an empty {@code endKey} means the end of the namespace. */
    public byte[] getUpperBound(byte[] endKey) {
      return endKey.length == 0 ? new byte[] {(byte) (prefix + 1)} : getLowerBound(endKey);
    }
  }

  private final Slice bytes;
  private final long hash;

  private EntryKey(byte[] bytes) {
    this.bytes = Slice.of(bytes);
    hash = this.bytes.computeHash();
  }

  public static EntryKey copyOf(Slice key) {
    return new EntryKey(key.toByteArray());
  }

  public static EntryKey forRow(byte[] rowKey) {
    return new EntryKey(Namespace.ROW.getLowerBound(rowKey));
  }

  public static EntryKey forMutation(Namespace namespace, MutationView mutation) {
    ByteBuilder key = new ByteBuilder();
    append(key, namespace, mutation);
    return new EntryKey(key.toByteArray());
  }

  /** Appends the key of {@code mutation}'s entry in {@code namespace}. */
  public static void append(ByteBuilder target, Namespace namespace, MutationView mutation) {
    target
        .appendByte(namespace.prefix)
        .append(mutation.getBuffer(), mutation.getKeyOffset(), mutation.getKeyLength());
    if (namespace == Namespace.IDEMPOTENCY_KEY) {
      target
          .append(
              mutation.getBuffer(),
              mutation.getIdempotencyKeyOffset(),
              mutation.getIdempotencyKeyLength())
          .appendShort(mutation.getKeyLength());
    }
  }

  /** Points {@code view} at the row key within {@code key}. */
  public static Slice sliceRowKey(Slice key, Slice view) {
    int length =
        Namespace.of(key) == Namespace.ROW
            ? key.getLength() - 1
            : Bytes.getUnsignedShort(key.getArray(), key.getEndOffset() - Short.BYTES);
    return view.wrap(key.getArray(), key.getOffset() + 1, length);
  }

  public static boolean isValid(Slice key) {
    return key.getLength() > 1
        && (Namespace.of(key) == Namespace.ROW
            || Bytes.getUnsignedShort(key.getArray(), key.getEndOffset() - Short.BYTES)
                < key.getLength() - 1 - Short.BYTES);
  }

  public Slice getBytes() {
    return bytes;
  }

  public long getHash() {
    return hash;
  }

  public Namespace getNamespace() {
    return Namespace.of(bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EntryKey key && Arrays.equals(bytes.getArray(), key.bytes.getArray());
  }

  @Override
  public int hashCode() {
    return Long.hashCode(hash);
  }
}
