package io.rowshard.gateway;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.RowshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Translates the client's failures for gRPC callers. */
final class Errors {
  private static final Logger LOG = LoggerFactory.getLogger(Errors.class);

  private Errors() {}

  /** Returns whether the same request can succeed later, or through another gateway. */
  static boolean isRetryable(ErrorCode code) {
    return toStatus(code).getCode() == Status.Code.UNAVAILABLE;
  }

  /** The description of a client's failure starts with its {@link ErrorCode} and a colon. */
  static Status toStatus(Throwable failure) {
    if (failure instanceof RowshardException known) {
      return toStatus(known.getCode()).withDescription(known.getCode() + ": " + known.getMessage());
    } else if (failure instanceof StatusRuntimeException explicit) {
      return explicit.getStatus();
    } else if (failure instanceof IllegalArgumentException) {
      return Status.INVALID_ARGUMENT.withDescription(failure.getMessage());
    } else if (failure instanceof OutOfMemoryError) {
      return Status.UNAVAILABLE.withDescription(
          "the gateway is out of memory: " + failure.getMessage());
    }
    LOG.error("A call failed", failure);
    return Status.INTERNAL.withDescription(failure.toString());
  }

  private static Status toStatus(ErrorCode code) {
    return switch (code) {
      case TABLE_NOT_FOUND -> Status.NOT_FOUND;
      case INVALID_ARGUMENT -> Status.INVALID_ARGUMENT;
      case PERMISSION_DENIED -> Status.PERMISSION_DENIED;
      case TIMEOUT,
          BUFFER_FULL,
          CLIENT_CLOSED,
          RESOURCE_EXHAUSTED,
          TIME_UNCONFIRMED,
          REPAIR_PENDING ->
          Status.UNAVAILABLE;
      case UNSUPPORTED -> Status.UNIMPLEMENTED;
      case INTERNAL -> Status.INTERNAL;
      default -> Status.FAILED_PRECONDITION;
    };
  }
}
