package io.rowshard.runtime;

import io.rowshard.runtime.PeerIdentity.Role;
import java.security.SecureRandom;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/**
 * Takes each engine and socket factory from the current {@link TlsMaterial}, for libraries that
 * keep one context. No session resumes across a reload.
 */
final class ReloadingContextSpi extends SSLContextSpi {
  private final Supplier<SSLContext> current;

  private ReloadingContextSpi(Supplier<SSLContext> current) {
    this.current = current;
  }

  static SSLContext createContext(Supplier<TlsMaterial> material, Role minimumCallerRole) {
    Supplier<SSLContext> current = () -> material.get().getSslContext(minimumCallerRole);
    return new SSLContext(
        new ReloadingContextSpi(current), current.get().getProvider(), TlsCredentials.PROTOCOL) {};
  }

  @Override
  protected void engineInit(KeyManager[] keys, TrustManager[] trust, SecureRandom random) {
    throw new UnsupportedOperationException("the context is already initialized");
  }

  @Override
  protected SSLSocketFactory engineGetSocketFactory() {
    return current.get().getSocketFactory();
  }

  @Override
  protected SSLServerSocketFactory engineGetServerSocketFactory() {
    return current.get().getServerSocketFactory();
  }

  @Override
  protected SSLEngine engineCreateSSLEngine() {
    return current.get().createSSLEngine();
  }

  @Override
  protected SSLEngine engineCreateSSLEngine(String host, int port) {
    return current.get().createSSLEngine(host, port);
  }

  @Override
  protected SSLSessionContext engineGetServerSessionContext() {
    return current.get().getServerSessionContext();
  }

  @Override
  protected SSLSessionContext engineGetClientSessionContext() {
    return current.get().getClientSessionContext();
  }
}
