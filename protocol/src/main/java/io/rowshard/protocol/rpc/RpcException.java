package io.rowshard.protocol.rpc;

import io.rowshard.protocol.Release;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A failed call. It has no stack trace, because failures are routine and the code names them. */
public final class RpcException extends IOException {
  private static final long serialVersionUID = 1;

  /** The cause of a failure. */
  public enum Code {
    /** No response came in time. The call may have run, or may still run. */
    TIMEOUT(1),
    /** The connection ended after the request may have been sent. */
    DISCONNECTED(2),
    /** The connection never opened, so the request was not sent. */
    UNREACHABLE(3),
    /** No process of this cluster and protocol listens on the port, so the request did not run. */
    CONNECTION_REFUSED(4),
    /** The request can never succeed. */
    INVALID_ARGUMENT(5),
    PERMISSION_DENIED(6),
    NOT_FOUND(7),
    ALREADY_EXISTS(8),
    /** The peer cannot serve the request now. Retry later. */
    UNAVAILABLE(9),
    /** The server does not own the range in the request's epoch. */
    WRONG_OWNER(10),
    /** The coordinator is a standby. */
    NOT_ACTIVE(11),
    /** The log segment accepts no more appends. */
    FENCED(12),
    DISK_FULL(13),
    /** A checksum does not match. */
    CORRUPT(14),
    /** Any other I/O error on the peer. */
    IO_ERROR(15),
    /** The server has too many reads. See {@link RpcException#getRetryAfterMillis}. */
    OVERLOADED(17),
    /** The peer's release lacks the method or an option, so no part of the request ran. */
    UNSUPPORTED(30),
    /** The request exceeds a capacity that only an operator can raise. */
    RESOURCE_EXHAUSTED(31),
    /** The answer depends on a step of the clocks that no operator has confirmed. */
    TIME_UNCONFIRMED(32);

    final int id;

    Code(int id) {
      this.id = id;
    }

    /**
     * A code of a later release becomes {@link #IO_ERROR}, which implies nothing about the call.
     */
    static Code fromId(int id) {
      for (Code code : values()) {
        if (code.id == id) {
          return code;
        }
      }
      return IO_ERROR;
    }
  }

  private final Code code;
  private final int retryAfterMillis;

  public RpcException(Code code, String message) {
    this(code, message, null);
  }

  public RpcException(Code code, String message, @Nullable Throwable cause) {
    this(code, message, cause, 0);
  }

  RpcException(Code code, String message, @Nullable Throwable cause, int retryAfterMillis) {
    super(message, cause);
    this.code = code;
    this.retryAfterMillis = retryAfterMillis;
  }

  /** Creates the reply to a request that uses {@code feature} of a later release. */
  public static RpcException createUnsupported(String feature) {
    return new RpcException(
        Code.UNSUPPORTED,
        "this node runs Rowshard %s with protocol version %d, which does not know %s"
            .formatted(Release.VERSION, ClusterNetwork.PROTOCOL_VERSION, feature));
  }

  /** Returns the code of {@code failure}, which is {@link Code#IO_ERROR} for other exceptions. */
  public static Code getCode(IOException failure) {
    return failure instanceof RpcException rpcFailure ? rpcFailure.code : Code.IO_ERROR;
  }

  public Code getCode() {
    return code;
  }

  /** Returns how long an overloaded server asks to be left alone, or 0 for any other failure. */
  public int getRetryAfterMillis() {
    return retryAfterMillis;
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
