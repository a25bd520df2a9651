package io.rowshard.gateway;

import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.util.AdvancedTlsX509KeyManager;
import io.rowshard.runtime.TlsCredentials;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509KeyManager;
import org.jspecify.annotations.Nullable;

/** Mutual TLS for the gRPC port, with the same files and trust as a node. */
final class ServerTls {
  private final TlsCredentials credentials;
  private final AdvancedTlsX509KeyManager keyManager = new AdvancedTlsX509KeyManager();
  private @Nullable X509KeyManager currentKeys;

  ServerTls(TlsCredentials credentials) {
    this.credentials = credentials;
    updateKeys();
  }

  /** Admits monitors too, for health checks. Each call of the gateway checks the role itself. */
  SslContext createContext() throws SSLException {
    return GrpcSslContexts.configure(SslContextBuilder.forServer(keyManager))
        .protocols(TlsCredentials.PROTOCOL)
        .clientAuth(ClientAuth.REQUIRE)
        .trustManager(credentials.getTrustManager(null))
        .build();
  }

  /** Applies renewed files to later connections. */
  void reloadFiles() {
    credentials.reloadFiles();
    updateKeys();
  }

  private void updateKeys() {
    X509KeyManager keys = credentials.getKeyManager();
    if (!keys.equals(currentKeys)) {
      currentKeys = keys;
      keyManager.updateIdentityCredentials(
          keys.getCertificateChain(TlsCredentials.KEY_ALIAS),
          keys.getPrivateKey(TlsCredentials.KEY_ALIAS));
    }
  }
}
