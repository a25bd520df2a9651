package io.rowshard.testing.history;

import com.google.errorprone.annotations.FormatMethod;

/** Ends the check of one row at its first violation, because later ones are usually its effects. */
final class ViolationException extends Exception {
  private static final long serialVersionUID = 1;

  private final transient Violation violation;

  @FormatMethod
  ViolationException(Violation.Kind kind, String format, Object... arguments) {
    super(null, null, false, false);
    this.violation = new Violation(kind, format.formatted(arguments));
  }

  Violation getViolation() {
    return violation;
  }
}
