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

  /** A character takes up to 9 bytes in gRPC's trailers, and callers accept 8 KiB of those. */
  private static final int MAX_MESSAGE_LENGTH = 800;

  private Errors() {}

  /** Returns the message of {@code failure}, without its middle if it quotes a long argument. */
  static String abbreviateMessage(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    int partLength = MAX_MESSAGE_LENGTH / 2;
    return message.length() <= MAX_MESSAGE_LENGTH
        ? message
        : message.substring(0, partLength)
            + "..."
            + message.substring(message.length() - partLength);
  }

  /** Returns whether the same request can succeed later, or through another gateway. */
  static boolean isRetryable(ErrorCode code) {
    return toStatus(code).getCode() == Status.Code.UNAVAILABLE;
  }

  /** The description of a client's failure starts with its {@link ErrorCode} and a colon. */
  static Status toStatus(Throwable failure) {
    if (failure instanceof RowshardException known) {
      return toStatus(known.getCode())
          .withDescription(known.getCode() + ": " + abbreviateMessage(known));
    } else if (failure instanceof StatusRuntimeException explicit) {
      return explicit.getStatus();
    } else if (failure instanceof IllegalArgumentException) {
      return Status.INVALID_ARGUMENT.withDescription(abbreviateMessage(failure));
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
      case INTERRUPTED -> Status.CANCELLED;
      case UNSUPPORTED -> Status.UNIMPLEMENTED;
      case INTERNAL -> Status.INTERNAL;
      default -> Status.FAILED_PRECONDITION;
    };
  }
}
