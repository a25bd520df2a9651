package io.rowshard.segment;

import io.rowshard.segment.recovery.RecoveryBlockedException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Interprets the failures of log recoveries for other modules. */
public final class RecoveryFailures {
  private RecoveryFailures() {}

  /**
   * Returns the holders that have not shown their replica to be missing or corrupt, or null if
   * {@code failure} is not that of a blocked recovery.
   */
  public static @Nullable List<Integer> findUnreachableServerIds(IOException failure) {
    return failure instanceof RecoveryBlockedException blocked
        ? blocked.getUnreachableServerIds()
        : null;
  }
}
