package io.rowshard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.cli.certs.CertificateAuthority;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.runtime.PeerIdentity.Role;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A resumed handshake exchanges no certificates, so it would admit an expired chain. */
final class SessionResumptionTest {
  @TempDir private Path directory;

  @Test
  void eachConnectionToAJdkContextExchangesCertificates() throws Exception {
    Path nodeDirectory = directory.resolve("node");
    CertificateAuthority.create(directory.resolve("authority"), Duration.ofDays(10))
        .issueCertificate(
            new PeerIdentity(Role.NODE, "node"),
            List.of(),
            Instant.now().plus(Duration.ofDays(1)),
            nodeDirectory);
    TlsCredentials credentials = TlsCredentials.load(nodeDirectory);
    CountingTrustManager trustManager = new CountingTrustManager(credentials.getTrustManager(null));
    SSLContext clientContext = SSLContext.getInstance(TlsCredentials.PROTOCOL);
    clientContext.init(
        new KeyManager[] {credentials.getKeyManager()}, new TrustManager[] {trustManager}, null);

    try (SSLServerSocket listener =
        (SSLServerSocket)
            credentials
                .createSslContext(Role.MONITOR)
                .getServerSocketFactory()
                .createServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      listener.setNeedClientAuth(true);
      exchangeByte(clientContext, listener);
      exchangeByte(clientContext, listener);
    }

    assertThat(trustManager.serverChainCount).isEqualTo(2);
  }

  /** The client receives any session ticket before the byte. */
  private static void exchangeByte(SSLContext clientContext, ServerSocket listener)
      throws Exception {
    FutureTask<Void> server = new FutureTask<>(() -> echoByte(listener));
    new Thread(server, "tls-server").start();
    try (Socket socket =
        clientContext
            .getSocketFactory()
            .createSocket(listener.getInetAddress(), listener.getLocalPort())) {
      socket.getOutputStream().write(1);
      assertThat(socket.getInputStream().read()).isEqualTo(1);
      server.get();
    }
  }

  private static Void echoByte(ServerSocket listener) throws IOException {
    try (Socket socket = listener.accept()) {
      socket.getOutputStream().write(socket.getInputStream().read());
    }
    return null;
  }

  private static final class CountingTrustManager implements X509TrustManager {
    private final X509TrustManager delegate;
    private int serverChainCount;

    CountingTrustManager(X509TrustManager delegate) {
      this.delegate = delegate;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) {
      throw new UnsupportedOperationException("this manager belongs to a client");
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      serverChainCount++;
      delegate.checkServerTrusted(chain, authType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return delegate.getAcceptedIssuers();
    }
  }
}
