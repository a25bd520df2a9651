package io.rowshard.runtime;

import com.google.common.base.Strings;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.io.IOException;
import java.net.ConnectException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Converts Netty's exceptions to those that {@link Connection.Handler#onClose} specifies. */
final class NetworkErrors {
  /** Has no stack trace, because refusals are routine during an outage. */
  private static final class RefusedException extends ConnectException {
    private static final long serialVersionUID = 1;

    RefusedException() {
      super("Connection refused");
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }

  private NetworkErrors() {}

  /**
   * Keeps {@link ConnectException} only for a refusal, which is evidence that no process listens.
   * The JDK and Netty also use that type for timeouts and for local errors.
   */
  static IOException convertConnectFailure(Throwable failure) {
    String message = Strings.nullToEmpty(failure.getMessage());
    boolean refused = message.contains("refused") || message.contains("(-111)");
    return failure instanceof ConnectException && refused
        ? new RefusedException()
        : new IOException("cannot connect: " + message, failure);
  }

  /** Keeps {@link SSLException} only for a refusal: a silent peer says nothing of certificates. */
  static IOException convertHandshakeFailure(Throwable failure) {
    return failure instanceof SSLException refusal
            && !(failure instanceof SslHandshakeTimeoutException)
        ? refusal
        : new IOException("the TLS handshake was interrupted: " + failure, failure);
  }

  /** Returns the I/O or TLS failure in {@code failure}, or null for a programming error. */
  static @Nullable IOException findIoFailure(Throwable failure) {
    if (failure instanceof DecoderException) { // Only the TLS handler decodes.
      return failure.getCause() instanceof IOException cause ? cause : new IOException(failure);
    }
    if (failure instanceof SslHandshakeTimeoutException) {
      return convertHandshakeFailure(failure);
    }
    return failure instanceof IOException expected ? expected : null;
  }
}
