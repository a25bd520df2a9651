package io.rowshard.testing.history;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableSet;
import com.google.errorprone.annotations.FormatMethod;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A failed check. Its kinds let a test tell the violation that it expects from any other error. */
public final class ViolationError extends AssertionError {
  private static final long serialVersionUID = 1;

  private final ImmutableSet<Violation.Kind> kinds;

  public ViolationError(Violation.Kind kind, String description) {
    this(List.of(kind), new Violation(kind, description).toString());
  }

  public ViolationError(List<Violation.Kind> kinds, String message) {
    super(message);
    this.kinds = ImmutableSet.copyOf(kinds);
  }

  /** Throws a violation of {@code kind} unless {@code condition} holds. */
  @FormatMethod
  public static void checkInvariant(
      boolean condition, Violation.Kind kind, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new ViolationError(kind, format.formatted(arguments));
    }
  }

  /** Returns the kinds of the violations that caused {@code failure}; none for a node's abort. */
  public static Set<Violation.Kind> findKinds(Throwable failure) {
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      if (cause instanceof ViolationError error) {
        return error.kinds;
      }
    }
    return Set.of();
  }
}
