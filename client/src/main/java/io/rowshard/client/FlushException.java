package io.rowshard.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reports the failed writes of a {@code flush} or {@code close}. */
public final class FlushException extends RowshardException {
  private static final long serialVersionUID = 1;

  private final long failureCount;
  private final transient List<WriteException> failures;
  private final transient @Nullable Object source;

  /** Creates the exception from the total count and the listed failures. */
  public FlushException(long failureCount, List<WriteException> failures) {
    this(failureCount, failures, null);
  }

  /** For the client's implementation; {@code source} identifies the failures to dismiss. */
  public FlushException(long failureCount, List<WriteException> failures, @Nullable Object source) {
    super(ErrorCode.WRITES_FAILED, formatMessage(failureCount, failures));
    this.failureCount = failureCount;
    this.failures = List.copyOf(failures);
    this.source = source;
  }

  /** Returns the exact number of failed writes. */
  public long getFailureCount() {
    return failureCount;
  }

  /**
   * Returns the failures. Another exception may list the same ones; see {@link
   * WriteException#getMutation}.
   *
   * <p>The list is shorter than {@link #getFailureCount}, or even empty, if over 64 MiB of writes
   * have failed. A {@code failureListener} has then received them all. Without one, every later
   * flush throws too, until {@link RowWriter#dismissFailures} takes this exception.
   */
  public List<WriteException> getFailures() {
    return failures;
  }

  /** For the client's implementation. */
  public @Nullable Object getSource() {
    return source;
  }

  private static String formatMessage(long failureCount, List<WriteException> failures) {
    String message = "failure_count=" + failureCount;
    if (failures.size() < failureCount) {
      message +=
          "; only listed_count=%d fit in memory, so without a failureListener, flushes fail until dismissFailures is called"
              .formatted(failures.size());
    }
    return failures.isEmpty()
        ? message
        : message + "; the first is " + failures.get(0).getMessage();
  }
}
