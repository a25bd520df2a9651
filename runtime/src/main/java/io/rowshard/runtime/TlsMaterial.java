package io.rowshard.runtime;

import static io.rowshard.runtime.TlsCredentials.PROTOCOL;

import com.google.common.base.Suppliers;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslCachingX509KeyManagerFactory;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.ImmediateExecutor;
import io.rowshard.runtime.PeerIdentity.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509KeyManager;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/** One immutable version of the files of {@link TlsCredentials}. */
final class TlsMaterial {
  /** A node issues no stateless tickets, so the JDK would cache a session for each HTTP probe. */
  private static final int MAX_CACHED_SESSION_COUNT = 64;

  /**
   * Disables resumption, which would admit an expired chain. The JDK has no switch for that, but it
   * issues no ticket if sessions outlast the seven days that TLS 1.3 permits for one.
   */
  private static final int SESSION_TIMEOUT_SECONDS = 8 * 24 * 3600;

  private final List<X509Certificate> authorities;
  private final Instant expiry;

  private final List<X509Certificate> chain;
  private final PrivateKey key;
  private final PeerIdentity identity;
  private final KeyManagerFactory keyManagers;
  private final ChainValidator chainValidator;
  private final Map<Role, SSLContext> jdkContexts = new ConcurrentHashMap<>();
  private final Supplier<SslContext> clientContext = Suppliers.memoize(this::createClientContext);
  private final Supplier<SslContext> serverContext = Suppliers.memoize(this::createServerContext);

  private TlsMaterial(
      List<X509Certificate> authorities, List<X509Certificate> chain, PrivateKey key)
      throws GeneralSecurityException, IOException {
    this.authorities = authorities;
    this.chain = chain;
    expiry = ChainValidator.computeExpiry(chain);
    this.key = key;
    identity = TlsCredentials.parseIdentity(chain.get(0));

    KeyStore keys = createKeyStore();
    keys.setKeyEntry(
        TlsCredentials.KEY_ALIAS, key, new char[0], chain.toArray(X509Certificate[]::new));
    keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keyManagers.init(keys, new char[0]);

    chainValidator = new ChainValidator(authorities, InstantSource.system());
  }

  /** An in-memory store. Unlike PKCS #12, this type runs no slow password derivation. */
  private static KeyStore createKeyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }

  /** Reads three PEM files, and returns {@code previous} if their certificates are unchanged. */
  static TlsMaterial load(
      Path authorityFile, Path certificateFile, Path keyFile, @Nullable TlsMaterial previous)
      throws IOException {
    for (Path file : List.of(authorityFile, certificateFile, keyFile)) {
      if (!Files.isReadable(file)) {
        throw new IOException("TLS file " + file + " is missing or not readable");
      }
    }
    List<X509Certificate> chain = PemFiles.readCertificates(certificateFile);
    List<X509Certificate> authorities = PemFiles.readCertificates(authorityFile);
    TlsMaterial unchanged =
        previous != null && previous.chain.equals(chain) && previous.authorities.equals(authorities)
            ? previous
            : null;
    PrivateKey key =
        PemFiles.readPrivateKey(keyFile, chain.get(0), unchanged == null ? null : unchanged.key);
    try {
      return unchanged != null ? unchanged : new TlsMaterial(authorities, chain, key);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use " + certificateFile + ": " + e.getMessage(), e);
    }
  }

  PeerIdentity getIdentity() {
    return identity;
  }

  Instant getExpiry() {
    return expiry;
  }

  Instant getAuthorityExpiry() {
    X500Principal issuer = chain.get(chain.size() - 1).getIssuerX500Principal();
    return authorities.stream()
        .filter(authority -> authority.getSubjectX500Principal().equals(issuer))
        .map(authority -> authority.getNotAfter().toInstant())
        .max(Instant::compareTo)
        .orElse(expiry);
  }

  ChainValidator getChainValidator() {
    return chainValidator;
  }

  /** Checks that a peer which trusts the same authorities would accept this identity now. */
  void verify(Role requiredRole) throws CertificateException {
    getTrustManager(requiredRole)
        .checkClientTrusted(chain.toArray(X509Certificate[]::new), key.getAlgorithm());
  }

  X509KeyManager getKeyManager() {
    return (X509KeyManager) keyManagers.getKeyManagers()[0];
  }

  private X509ExtendedTrustManager getTrustManager(@Nullable Role minimumCallerRole) {
    return new RoleTrustManager(() -> chainValidator, minimumCallerRole);
  }

  /** Returns a JDK context that trusts as {@link #getTrustManager} does. */
  SSLContext getSslContext(Role minimumCallerRole) {
    return jdkContexts.computeIfAbsent(minimumCallerRole, this::createSslContext);
  }

  private SSLContext createSslContext(Role minimumCallerRole) {
    try {
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      TrustManager[] trustManagers = {getTrustManager(minimumCallerRole)};
      context.init(keyManagers.getKeyManagers(), trustManagers, null);
      context.getServerSessionContext().setSessionCacheSize(MAX_CACHED_SESSION_COUNT);
      context.getServerSessionContext().setSessionTimeout(SESSION_TIMEOUT_SECONDS);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK does not support " + PROTOCOL, e);
    }
  }

  SslHandler createClientHandler(ByteBufAllocator allocator) {
    return TlsHandler.create(clientContext.get(), allocator, ImmediateExecutor.INSTANCE);
  }

  SslHandler createServerHandler(ByteBufAllocator allocator, Executor taskExecutor) {
    return TlsHandler.create(serverContext.get(), allocator, taskExecutor);
  }

  private SslContext createClientContext() {
    return buildContext(
        SslContextBuilder.forClient()
            .keyManager(createKeyCache())
            .endpointIdentificationAlgorithm(null));
  }

  private SslContext createServerContext() {
    return buildContext(
        SslContextBuilder.forServer(createKeyCache()).clientAuth(ClientAuth.REQUIRE));
  }

  /** Given the key itself, Netty would encrypt and decrypt it in a PKCS #12 store. */
  private KeyManagerFactory createKeyCache() {
    return new OpenSslCachingX509KeyManagerFactory(keyManagers);
  }

  /** Netty uses BoringSSL where its library loads, and the JDK's implementation elsewhere. */
  private SslContext buildContext(SslContextBuilder builder) {
    try {
      // Compressing a certificate costs more than signing the handshake, and saves no packet.
      return builder
          .protocols(PROTOCOL)
          .trustManager(getTrustManager(null))
          .option(
              OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
              OpenSslCertificateCompressionConfig.newBuilder().build())
          .build();
    } catch (SSLException e) {
      throw new IllegalStateException("cannot use certificate '" + identity.name() + "'", e);
    }
  }
}
