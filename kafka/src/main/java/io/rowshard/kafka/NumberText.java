package io.rowshard.kafka;

import com.google.common.collect.MapMaker;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.Set;

/**
 * Carries a number that neither a long nor a double holds. Without a schema, Connect's data model
 * has no decimal, and its transformations refuse one. So the number travels as a string, whose
 * identity tells it from a string that the record quotes. Thread-safe.
 */
final class NumberText {
  /** Weak keys are compared by identity. */
  private static final Set<String> NUMBERS =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  private NumberText() {}

  static String wrapNumber(BigDecimal number) {
    String text = String.valueOf(number.toString().toCharArray()); // Never a shared instance.
    NUMBERS.add(text);
    return text;
  }

  /** Returns the number of a result of {@link #wrapNumber}, and any other value unchanged. */
  static Object unwrapNumber(Object value) {
    return value instanceof String text && startsLikeNumber(text) && NUMBERS.contains(text)
        ? new BigDecimal(text)
        : value;
  }

  private static boolean startsLikeNumber(String text) {
    return !text.isEmpty() && (text.charAt(0) == '-' || Character.isDigit(text.charAt(0)));
  }
}
