package io.rowshard.storage;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Signs the cursors of {@link RowPartReader}. A forged one could skip the run that deletes a row.
 * The key lives only in this process, so a read starts again on a new owner.
 */
final class CursorSigner {
  private static final int SIGNATURE_BYTES = 32;

  private final Supplier<HashFunction> hmac;

  CursorSigner(RandomGenerator random) {
    hmac =
        Suppliers.memoize(
            () -> {
              byte[] key = new byte[SIGNATURE_BYTES];
              random.nextBytes(key);
              return Hashing.hmacSha256(key);
            });
  }

  /** Returns {@code cursor} followed by a signature that is valid only for {@code rowKey}. */
  byte[] sign(byte[] rowKey, byte[] cursor) {
    return Bytes.concat(
        cursor,
        hmac.get()
            .newHasher()
            .putInt(rowKey.length)
            .putBytes(rowKey)
            .putBytes(cursor)
            .hash()
            .asBytes());
  }

  /** Returns the cursor without its signature, or an empty one if the signature is invalid. */
  byte[] verify(byte[] rowKey, byte[] signedCursor) {
    byte[] cursor = Arrays.copyOf(signedCursor, Math.max(0, signedCursor.length - SIGNATURE_BYTES));
    return MessageDigest.isEqual(sign(rowKey, cursor), signedCursor) ? cursor : new byte[0];
  }
}
