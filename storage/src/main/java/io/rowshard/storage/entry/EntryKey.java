package io.rowshard.storage.entry;

import com.google.common.hash.Hashing;
import io.rowshard.protocol.client.MutationView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The key of an entry. Idempotency keys sort after all rows, so that scans never read them.
 *
 * <pre>
 * row:             0:u8  rowKey
 * idempotency key: 1:u8  rowKey  idempotencyKey  rowKeyLength:u16
 * hashed key:      2:u8  hash:u128
 * </pre>
 *
 * A hashed key replaces an idempotency key whose row a purge found absent. It is in the same
 * namespace, but has no row key, so it belongs to every range that holds it.
 */
public final class EntryKey {
  private static final byte HASHED_PREFIX = 2;
  private static final int HASH_BYTES = 16;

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
      byte lastPrefix = this == ROW ? prefix : HASHED_PREFIX;
      return endKey.length == 0 ? new byte[] {(byte) (lastPrefix + 1)} : getLowerBound(endKey);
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

  /** Returns the hashed key that replaces the entry key of an idempotency key. */
  public static EntryKey computeHashedKey(Slice key) {
    byte[] bytes = new byte[1 + HASH_BYTES];
    bytes[0] = HASHED_PREFIX;
    Hashing.sha256()
        .hashBytes(key.getArray(), key.getOffset(), key.getLength())
        .writeBytesTo(bytes, 1, HASH_BYTES);
    return new EntryKey(bytes);
  }

  public static boolean isHashed(Slice key) {
    return key.getArray()[key.getOffset()] == HASHED_PREFIX;
  }

  /** Points {@code view} at the row key within {@code key}, which must not be hashed. */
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
            || isHashed(key)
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
