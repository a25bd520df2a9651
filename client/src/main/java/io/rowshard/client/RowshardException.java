package io.rowshard.client;

import org.jspecify.annotations.Nullable;

/** The base type of the client's failures. */
public class RowshardException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public RowshardException(ErrorCode code, String message) {
    this(code, message, null, true);
  }

  public RowshardException(ErrorCode code, String message, @Nullable Throwable cause) {
    this(code, message, cause, true);
  }

  RowshardException(
      ErrorCode code, String message, @Nullable Throwable cause, boolean hasStackTrace) {
    super(message, cause, true, hasStackTrace);
    this.code = code;
  }

  public final ErrorCode getCode() {
    return code;
  }
}
