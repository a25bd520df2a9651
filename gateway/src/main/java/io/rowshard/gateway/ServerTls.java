package io.rowshard.gateway;

import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufAllocator;
import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.rowshard.runtime.TlsCredentials;
import java.io.UncheckedIOException;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.X509KeyManager;

/**
 * Mutual TLS for the gRPC port, with the same files and trust as a node. New files get a new
 * context, because a resumed session would skip the check of its authority.
 */
final class ServerTls extends SslContext {
  private final TlsCredentials credentials;
  private X509KeyManager currentKeys;
  private volatile SslContext current;

  ServerTls(TlsCredentials credentials) {
    this.credentials = credentials;
    currentKeys = credentials.getKeyManager();
    current = createContext(credentials, currentKeys);
  }

  /** Admits monitors too, for health checks. Each call of the gateway checks the role itself. */
  private static SslContext createContext(TlsCredentials credentials, X509KeyManager keys) {
    try {
      return GrpcSslContexts.configure(
              SslContextBuilder.forServer(
                  keys.getPrivateKey(TlsCredentials.KEY_ALIAS),
                  keys.getCertificateChain(TlsCredentials.KEY_ALIAS)))
          .protocols(TlsCredentials.PROTOCOL)
          .clientAuth(ClientAuth.REQUIRE)
          .trustManager(credentials.getTrustManager(null))
          .build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Applies renewed files to later connections. */
  void reloadFiles() {
    credentials.reloadFiles();
    // A change of any of the files replaces the key manager.
    X509KeyManager keys = credentials.getKeyManager();
    if (!keys.equals(currentKeys)) {
      current = createContext(credentials, keys);
      currentKeys = keys;
    }
  }

  @Override
  public boolean isClient() {
    return false;
  }

  @Override
  public List<String> cipherSuites() {
    return current.cipherSuites();
  }

  @Override
  @SuppressWarnings("deprecation") // The method is abstract, and gRPC calls it.
  public io.grpc.netty.shaded.io.netty.handler.ssl.ApplicationProtocolNegotiator
      applicationProtocolNegotiator() {
    return current.applicationProtocolNegotiator();
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator) {
    return current.newEngine(allocator);
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator, String peerHost, int peerPort) {
    return current.newEngine(allocator, peerHost, peerPort);
  }

  @Override
  public SSLSessionContext sessionContext() {
    return current.sessionContext();
  }
}
