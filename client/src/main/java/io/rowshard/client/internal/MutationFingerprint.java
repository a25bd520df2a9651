package io.rowshard.client.internal;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.rowshard.client.Condition;
import io.rowshard.client.Delete;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.RowMutations;
import org.jspecify.annotations.Nullable;

/**
 * Detects the modification of a mutation, also of its arrays and of the steps of a {@link
 * RowMutations}. Unlike the encoding, it also changes with an {@code add} that repeats a value.
 */
final class MutationFingerprint {
  private MutationFingerprint() {}

  static long computeFingerprint(Mutation mutation) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    putMutation(hasher, mutation);
    return hasher.hash().asLong();
  }

  private static void putMutation(Hasher hasher, Mutation mutation) {
    putArray(hasher, mutation.getRowKey());
    putArray(hasher, mutation.getIdempotencyKey());
    hasher
        .putLong(mutation.getEventTimeMillis())
        .putBoolean(mutation.returnsCells())
        .putInt(mutation.getColumnCount());
    for (int i = 0; i < mutation.getColumnCount(); i++) {
      putArray(hasher, mutation.getColumn(i));
      putArray(hasher, mutation.getValue(i));
      if (mutation instanceof Put put) {
        hasher.putLong(put.getTimestamp(i));
      }
    }
    Condition condition = mutation.getCondition();
    hasher.putBoolean(condition != null);
    if (condition != null) {
      hasher.putUnencodedChars(condition.getOperator());
      putArray(hasher, condition.getColumn());
      putArray(hasher, condition.getValue());
    }
    if (mutation instanceof Delete delete) {
      hasher.putLong(delete.getTimestamp()).putBoolean(delete.isTimestampExact());
      for (Delete.ColumnRange range : delete.getRanges()) {
        putArray(hasher, range.start());
        putArray(hasher, range.end());
      }
    } else if (mutation instanceof RowMutations row) {
      hasher.putBoolean(row.usesDeleteMarkers()).putBoolean(row.keepsFutureTimestamps());
      row.getMutations().forEach(step -> putMutation(hasher, step));
    }
  }

  private static void putArray(Hasher hasher, byte @Nullable [] array) {
    hasher.putInt(array == null ? -1 : array.length);
    if (array != null) {
      hasher.putBytes(array);
    }
  }
}
