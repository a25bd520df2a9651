package io.rowshard.runtime;

import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.io.IOException;
import java.net.ConnectException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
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

  private static final class InvalidPeerException extends IOException {
    private static final long serialVersionUID = 1;

    InvalidPeerException(String problem, Throwable cause) {
      super("the peer's certificate " + problem + " (" + cause.getMessage() + ")", cause);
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

  /**
   * Keeps {@link SSLException} only for a refusal that every node would repeat. A silent peer says
   * nothing of certificates, and a peer whose own has expired is merely unavailable.
   */
  static IOException convertHandshakeFailure(Throwable failure) {
    if (!(failure instanceof SSLException refusal) || isTransportFailure(failure)) {
      return new IOException("the TLS handshake was interrupted: " + failure, failure);
    }
    List<Throwable> causes = Throwables.getCausalChain(failure);
    Throwable rootCause = Throwables.getRootCause(failure);
    if (rootCause instanceof CertificateExpiredException) {
      return new InvalidPeerException("has expired", rootCause);
    } else if (rootCause instanceof CertificateNotYetValidException) {
      return new InvalidPeerException("is not valid yet", rootCause);
    }
    // BoringSSL reports any rejection by the trust manager as "General OpenSslEngine problem".
    return causes.stream().anyMatch(CertificateException.class::isInstance)
        ? new SSLException(
            "the peer's certificate is not trusted: " + rootCause.getMessage(), failure)
        : refusal;
  }

  /** Netty also wraps a failed write of the handshake in an {@link SSLException}. */
  private static boolean isTransportFailure(Throwable failure) {
    return failure instanceof SslHandshakeTimeoutException
        || (failure instanceof SSLException
            && failure.getCause() instanceof IOException
            && !(failure.getCause() instanceof SSLException));
  }

  static boolean isCertificateFailure(IOException failure) {
    return failure instanceof SSLException || failure instanceof InvalidPeerException;
  }

  /** Returns the I/O or TLS failure in {@code failure}, or null for a programming error. */
  static @Nullable IOException findIoFailure(Throwable failure) {
    if (failure instanceof DecoderException) { // Only the TLS handler decodes.
      if (failure.getCause() instanceof SSLHandshakeException cause) {
        return convertHandshakeFailure(cause);
      }
      return failure.getCause() instanceof IOException cause ? cause : new IOException(failure);
    }
    if (isTransportFailure(failure)) {
      return convertHandshakeFailure(failure);
    }
    return failure instanceof IOException expected ? expected : null;
  }
}
