package io.rowshard.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.rowshard.runtime.PeerIdentity.Role;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509KeyManager;

/** Finds out whether a loopback port accepts one certificate. */
final class TlsProbe {
  private static final int REFUSAL_TIMEOUT_MILLIS = 20_000;
  private static final int ACCEPTANCE_WAIT_MILLIS = 200;

  private final SSLContext context = SSLContext.getInstance(TlsCredentials.PROTOCOL);

  /** Presents {@code identity}, or no certificate if it is null, and trusts as {@code trusted}. */
  TlsProbe(TlsCredentials identity, TlsCredentials trusted) throws GeneralSecurityException {
    KeyManager[] keys =
        identity == null
            ? new KeyManager[0]
            : new KeyManager[] {new UnconditionalKeyManager(identity.getKeyManager())};
    context.init(keys, new TrustManager[] {trusted.getTrustManager(Role.NODE)}, null);
  }

  /** In TLS 1.3, a refusal follows the client's side of the handshake, as an alert or a reset. */
  boolean isRefused(int port) throws IOException {
    try (SSLSocket socket = connect(port)) {
      try {
        socket.startHandshake();
        socket.getInputStream().read();
        return false;
      } catch (SSLException | SocketException e) {
        return true;
      }
    }
  }

  /** Returns whether the handshake completes and the port then waits for a request. */
  boolean isAccepted(int port) throws IOException {
    try (SSLSocket socket = connect(port)) {
      socket.startHandshake();
      socket.setSoTimeout(ACCEPTANCE_WAIT_MILLIS);
      return socket.getInputStream().read() >= 0;
    } catch (SocketTimeoutException e) {
      return true;
    }
  }

  /** Returns the response to a request for metrics; empty if there is none. */
  String requestMetrics(int port) throws IOException {
    try (SSLSocket socket = connect(port)) {
      try {
        socket.getOutputStream().write("GET /metrics HTTP/1.0\r\n\r\n".getBytes(US_ASCII));
        return new String(socket.getInputStream().readAllBytes(), US_ASCII);
      } catch (SSLException | SocketException e) {
        return "";
      }
    }
  }

  private SSLSocket connect(int port) throws IOException {
    SSLSocket socket =
        (SSLSocket) context.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(REFUSAL_TIMEOUT_MILLIS);
    return socket;
  }

  /** The JDK withholds a certificate whose issuer the server did not list; this presents it. */
  private record UnconditionalKeyManager(X509KeyManager delegate) implements X509KeyManager {
    @Override
    public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
      return delegate.chooseClientAlias(keyTypes, null, socket);
    }

    @Override
    public String[] getClientAliases(String keyType, Principal[] issuers) {
      return delegate.getClientAliases(keyType, null);
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
      return delegate.getCertificateChain(alias);
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
      return delegate.getPrivateKey(alias);
    }

    @Override
    public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
      throw new UnsupportedOperationException("a probe does not serve");
    }

    @Override
    public String[] getServerAliases(String keyType, Principal[] issuers) {
      throw new UnsupportedOperationException("a probe does not serve");
    }
  }
}
