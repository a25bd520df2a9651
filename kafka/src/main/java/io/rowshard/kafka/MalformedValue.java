package io.rowshard.kafka;

import java.util.AbstractMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/**
 * Stands for a key or value that {@link ExactJsonConverter} rejects. Connect commits past a
 * converter's exception without waiting for its dead letter, so the task must report the record.
 * Every access throws the cause, so no transformation can turn this into a valid value.
 */
final class MalformedValue extends AbstractMap<String, Object> {
  private final RuntimeException cause;

  MalformedValue(RuntimeException cause) {
    this.cause = cause;
  }

  /** Throws a {@link DataException} if {@code value} is malformed, or is a map around one. */
  static void checkAbsent(@Nullable Object value) {
    if (value instanceof Map<?, ?> map) {
      map.forEach((name, element) -> checkAbsent(element));
    }
  }

  @Override
  public Set<Entry<String, Object>> entrySet() {
    throw new DataException(cause.getMessage(), cause);
  }

  @Override
  public String toString() {
    return "a malformed value: " + cause.getMessage();
  }
}
