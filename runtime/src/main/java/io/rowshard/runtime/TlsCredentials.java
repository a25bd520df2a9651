package io.rowshard.runtime;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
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
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509KeyManager;
import javax.net.ssl.X509TrustManager;

/**
 * One identity for mutual TLS 1.3, and the authorities that it trusts. A certificate's subject has
 * the role as its organizational unit (OU) and the name as its common name (CN). Thread-safe.
 */
public final class TlsCredentials {
  public static final String AUTHORITY_FILE = "ca.crt";
  public static final String CERTIFICATE_FILE = "tls.crt";
  public static final String KEY_FILE = "tls.key";
  public static final String PROTOCOL = "TLSv1.3";

  private final List<X509Certificate> chain;
  private final PrivateKey key;
  private final PeerIdentity identity;
  private final KeyManagerFactory keyManagers;
  private final X509TrustManager chainValidator;
  private final Supplier<SslContext> clientContext = Suppliers.memoize(this::createClientContext);
  private final Supplier<SslContext> serverContext = Suppliers.memoize(this::createServerContext);

  private TlsCredentials(
      List<X509Certificate> authorities, List<X509Certificate> chain, PrivateKey key)
      throws GeneralSecurityException, IOException {
    this.chain = chain;
    this.key = key;
    identity = parseIdentity(chain.get(0));

    KeyStore keys = createKeyStore();
    keys.setKeyEntry("identity", key, new char[0], chain.toArray(X509Certificate[]::new));
    keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keyManagers.init(keys, new char[0]);

    KeyStore anchors = createKeyStore();
    for (X509Certificate authority : authorities) {
      anchors.setCertificateEntry("authority-" + anchors.size(), authority);
    }
    TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
    trustManagers.init(anchors);
    chainValidator = (X509TrustManager) trustManagers.getTrustManagers()[0];
  }

  /** An in-memory store. Unlike PKCS #12, this type runs no slow password derivation. */
  private static KeyStore createKeyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }

  /** Reads the PEM files {@code ca.crt}, {@code tls.crt} and {@code tls.key} of a directory. */
  public static TlsCredentials load(Path directory) throws IOException {
    return load(
        directory.resolve(AUTHORITY_FILE),
        directory.resolve(CERTIFICATE_FILE),
        directory.resolve(KEY_FILE));
  }

  /** Reads three PEM files; the key is unencrypted PKCS #8. */
  public static TlsCredentials load(Path authorityFile, Path certificateFile, Path keyFile)
      throws IOException {
    for (Path file : List.of(authorityFile, certificateFile, keyFile)) {
      if (!Files.isReadable(file)) {
        throw new IOException("TLS file " + file + " is missing or not readable");
      }
    }
    List<X509Certificate> chain = PemFiles.readCertificates(certificateFile);
    try {
      return new TlsCredentials(
          PemFiles.readCertificates(authorityFile),
          chain,
          PemFiles.readPrivateKey(keyFile, chain.get(0)));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use " + certificateFile + ": " + e.getMessage(), e);
    }
  }

  public PeerIdentity getIdentity() {
    return identity;
  }

  /** Returns the earliest expiry in the chain, which may be that of an intermediate certificate. */
  public Instant getExpiry() {
    return Collections.min(
        Lists.transform(chain, certificate -> certificate.getNotAfter().toInstant()));
  }

  /** Checks that a peer which trusts the same authorities would accept this identity now. */
  public void verify(Role requiredRole) throws CertificateException {
    getTrustManager(requiredRole)
        .checkClientTrusted(chain.toArray(X509Certificate[]::new), key.getAlgorithm());
  }

  public X509KeyManager getKeyManager() {
    return (X509KeyManager) keyManagers.getKeyManagers()[0];
  }

  /** Accepts callers with at least {@code minimumCallerRole}, and only nodes as servers. */
  public X509ExtendedTrustManager getTrustManager(Role minimumCallerRole) {
    return new RoleTrustManager(chainValidator, minimumCallerRole);
  }

  /** Returns a JDK context that trusts as {@link #getTrustManager} does. */
  public SSLContext createSslContext(Role minimumCallerRole) {
    try {
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      TrustManager[] trustManagers = {getTrustManager(minimumCallerRole)};
      context.init(keyManagers.getKeyManagers(), trustManagers, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK does not support " + PROTOCOL, e);
    }
  }

  SslHandler createClientHandler(ByteBufAllocator allocator) {
    return clientContext.get().newHandler(allocator);
  }

  SslHandler createServerHandler(ByteBufAllocator allocator) {
    return serverContext.get().newHandler(allocator);
  }

  private SslContext createClientContext() {
    return buildContext(
        SslContextBuilder.forClient().keyManager(key, chain).endpointIdentificationAlgorithm(null));
  }

  private SslContext createServerContext() {
    return buildContext(SslContextBuilder.forServer(key, chain).clientAuth(ClientAuth.REQUIRE));
  }

  /** Netty uses BoringSSL where its library loads, and the JDK's implementation elsewhere. */
  private SslContext buildContext(SslContextBuilder builder) {
    try {
      return builder.protocols(PROTOCOL).trustManager(getTrustManager(Role.CLIENT)).build();
    } catch (SSLException e) {
      throw new IllegalStateException("cannot use certificate '" + identity.name() + "'", e);
    }
  }

  public static PeerIdentity getPeerIdentity(SSLSession session) throws SSLException {
    try {
      X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
      certificate.checkValidity(); // A resumed session skips the trust manager.
      return parseIdentity(certificate);
    } catch (CertificateException e) {
      throw new SSLException(e.getMessage(), e);
    }
  }

  static PeerIdentity parseIdentity(X509Certificate certificate) throws CertificateException {
    String subject = certificate.getSubjectX500Principal().getName();
    try {
      List<Rdn> attributes = new LdapName(subject).getRdns();
      Role role = Role.valueOf(getOnlyValue(attributes, "OU").toUpperCase(Locale.ROOT));
      return new PeerIdentity(role, getOnlyValue(attributes, "CN"));
    } catch (InvalidNameException | IllegalArgumentException e) {
      throw new CertificateException(
          "subject '" + subject + "' needs one CN, and one OU of client, admin or node", e);
    }
  }

  private static String getOnlyValue(List<Rdn> attributes, String type)
      throws InvalidNameException {
    List<Rdn> matches = attributes.stream().filter(rdn -> rdn.getType().equals(type)).toList();
    if (matches.size() != 1) {
      throw new InvalidNameException(matches.size() + " values of " + type);
    }
    return matches.get(0).getValue().toString();
  }
}
