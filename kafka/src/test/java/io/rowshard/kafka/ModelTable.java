package io.rowshard.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rowshard.client.Append;
import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Mutation;
import io.rowshard.client.RowMutations;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** A table of one column, with idempotency keys. An append is invalid beyond a short length. */
final class ModelTable {
  static final int MAX_VALUE_LENGTH = 20;

  final Map<String, String> values = new HashMap<>();

  /** The idempotency keys of the puts, deletes and appends that have taken effect. */
  final Set<String> appliedKeys = new HashSet<>();

  private final Map<String, Mutation> mutationsByKey = new HashMap<>();

  /** Returns the code with which {@code mutation} fails, or null. */
  ErrorCode applyMutation(Mutation mutation) {
    String key = new String(mutation.getIdempotencyKey(), UTF_8);
    Mutation step =
        mutation instanceof RowMutations compound ? compound.getMutations().get(0) : mutation;
    Mutation first = mutationsByKey.get(key);
    if (first != null) {
      return first.getClass() == step.getClass() ? null : ErrorCode.KEY_CONFLICT;
    }
    String row = new String(mutation.getRowKey(), UTF_8);
    if (step instanceof Delete delete) {
      if (delete.getRanges().isEmpty()) {
        values.remove(row);
        appliedKeys.add(key);
      }
    } else {
      String prefix = step instanceof Append ? values.getOrDefault(row, "") : "";
      String value = prefix + new String(step.getValue(0), UTF_8);
      if (value.length() > MAX_VALUE_LENGTH) {
        return ErrorCode.INVALID_ARGUMENT;
      }
      values.put(row, value);
      appliedKeys.add(key);
    }
    mutationsByKey.put(key, step);
    return null;
  }
}
