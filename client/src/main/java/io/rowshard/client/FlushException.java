package io.rowshard.client;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reports the failed writes that no {@code flush} has thrown, and those of the calling thread that
 * were not thrown to it.
 */
public final class FlushException extends RowshardException {
  private static final long serialVersionUID = 1;

  private final long failureCount;
  private final transient Supplier<List<WriteException>> failures;

  /** Creates the exception from the total count and the first failures, at least one. */
  public FlushException(long failureCount, List<WriteException> failures) {
    super(
        ErrorCode.WRITES_FAILED,
        "failure_count=" + failureCount + "; the first is " + failures.get(0).getMessage());
    this.failureCount = failureCount;
    List<WriteException> candidates = List.copyOf(failures);
    // Lazy, so that an exception that nobody reads takes no failure from another.
    this.failures =
        Suppliers.memoize(() -> candidates.stream().filter(WriteException::markListed).toList());
  }

  /** Returns the number of failed writes, which may exceed the size of {@link #getFailures}. */
  public long getFailureCount() {
    return failureCount;
  }

  /**
   * Returns the first failures. The list is bounded; a {@code failureListener} gets every failure.
   *
   * <p>It omits the failures that this method has returned for another exception, so that nobody
   * repeats a write twice. It can therefore be empty.
   */
  public List<WriteException> getFailures() {
    return failures.get();
  }
}
