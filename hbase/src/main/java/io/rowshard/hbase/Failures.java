package io.rowshard.hbase;

import static java.util.Objects.requireNonNullElse;

import io.rowshard.client.RowshardException;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import io.rowshard.runtime.FutureWaits;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.HBaseIOException;
import org.apache.hadoop.hbase.TableExistsException;
import org.apache.hadoop.hbase.TableNotEnabledException;
import org.apache.hadoop.hbase.TableNotFoundException;
import org.apache.hadoop.hbase.regionserver.NoSuchColumnFamilyException;
import org.apache.hadoop.hbase.security.AccessDeniedException;

/** Converts Rowshard's unchecked exceptions to HBase's. The original is always the cause. */
final class Failures {
  // The suffixes of the messages of a server's WriteFences.
  private static final Pattern TABLE_FENCE_DENIAL = Pattern.compile("' has been disabled$");
  private static final Pattern COLUMN_FENCE_DENIAL =
      Pattern.compile("' (have been deleted from|has no family in) the schema of table '[^']+'$");

  private Failures() {}

  static <T> T call(Supplier<T> operation) throws IOException {
    try {
      return operation.get();
    } catch (RowshardException e) {
      throw toIoException(e);
    }
  }

  static void run(Runnable operation) throws IOException {
    try {
      operation.run();
    } catch (RowshardException e) {
      throw toIoException(e);
    }
  }

  static <T> T await(CompletableFuture<T> future) throws IOException {
    try {
      return FutureWaits.get(future);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof UnsupportedOperationException unsupported) {
        throw unsupported;
      }
      throw toIoException(requireNonNullElse(e.getCause(), e));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted; the operation may still take effect");
    }
  }

  /** Completes after all {@code parts} of one HBase mutation, with the result of the first. */
  static <T> CompletableFuture<T> combineParts(List<CompletableFuture<T>> parts) {
    if (parts.size() == 1) {
      return parts.get(0);
    }
    return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    new DoNotRetryIOException(
                        "one of the %d parts of a mutation failed; the others may have been applied: %s"
                            .formatted(parts.size(), failure.getMessage()),
                        failure)))
        .thenCompose(unused -> parts.get(0));
  }

  /** Like {@link #toIoException}, but keeps the exceptions that report a misuse of this library. */
  static Throwable convertFailure(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException
            ? requireNonNullElse(failure.getCause(), failure)
            : failure;
    return cause instanceof UnsupportedOperationException
            || cause instanceof IllegalArgumentException
        ? cause
        : toIoException(cause);
  }

  static IOException toIoException(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return toIoException(failure.getCause());
    }
    if (failure instanceof IOException exception) {
      return exception;
    }
    IOException converted = createException(failure);
    converted.initCause(failure);
    return converted;
  }

  private static IOException createException(Throwable failure) {
    String message = failure.getMessage();
    // Repeating a write of unknown outcome could apply it twice.
    if (!(failure instanceof RowshardException exception)
        || (failure instanceof WriteException write && write.getStatus() == WriteStatus.UNKNOWN)) {
      return new DoNotRetryIOException(message);
    }
    return switch (exception.getCode()) {
      case TABLE_NOT_FOUND -> new TableNotFoundException(message);
      case TABLE_EXISTS -> new TableExistsException(message);
      case PERMISSION_DENIED -> new AccessDeniedException(message);
      case REFUSED -> convertRefusal(String.valueOf(message));
      case INTERRUPTED -> new InterruptedIOException(message);
      case INVALID_ARGUMENT, CLIENT_CLOSED, UNSUPPORTED, INCOMPATIBLE_CLUSTER, INTERNAL ->
          new DoNotRetryIOException(message);
      default -> new HBaseIOException(message);
    };
  }

  private static IOException convertRefusal(String message) {
    if (TABLE_FENCE_DENIAL.matcher(message).find()) {
      return new TableNotEnabledException(message);
    }
    return COLUMN_FENCE_DENIAL.matcher(message).find()
        ? new NoSuchColumnFamilyException(message)
        : new HBaseIOException(message);
  }
}
