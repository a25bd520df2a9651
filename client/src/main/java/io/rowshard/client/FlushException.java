package io.rowshard.client;

import java.util.List;

/**
 * Reports the failed writes that no {@code flush} has thrown, and those of the calling thread that
 * were not thrown to it.
 */
public final class FlushException extends RowshardException {
  private static final long serialVersionUID = 1;

  private final long failureCount;
  private final transient List<WriteException> failures;

  /** Creates the exception from the total count and the first failures, at least one. */
  public FlushException(long failureCount, List<WriteException> failures) {
    super(
        ErrorCode.WRITES_FAILED,
        "failure_count=" + failureCount + "; the first is " + failures.get(0).getMessage());
    this.failureCount = failureCount;
    this.failures = List.copyOf(failures);
  }

  /** Returns the number of failed writes, which may exceed the size of {@link #getFailures}. */
  public long getFailureCount() {
    return failureCount;
  }

  /**
   * Returns the first failures. The list is bounded; a {@code failureListener} gets every failure.
   * Another exception may list the same failure; see {@link WriteException#getMutation}.
   */
  public List<WriteException> getFailures() {
    return failures;
  }
}
