package io.rowshard.testing.history;

import io.rowshard.client.RowshardException;
import io.rowshard.client.WriteException;
import java.util.concurrent.CompletionException;

/** The failures that faults may cause in a valid call on an existing table. */
final class ExpectedFailures {
  private ExpectedFailures() {}

  static boolean isExpected(Throwable error, boolean mayBeClosed) {
    if (!(unwrapError(error) instanceof RowshardException failure)) {
      return false;
    }
    return switch (failure.getCode()) {
      case TIMEOUT, BUFFER_FULL -> true;
      case REFUSED -> failure instanceof WriteException;
      case CLIENT_CLOSED -> mayBeClosed;
      default -> false;
    };
  }

  static Throwable unwrapError(Throwable error) {
    Throwable cause = error.getCause();
    return error instanceof CompletionException && cause != null ? cause : error;
  }
}
