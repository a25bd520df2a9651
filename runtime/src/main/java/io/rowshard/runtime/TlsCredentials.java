package io.rowshard.runtime;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import io.rowshard.runtime.PeerIdentity.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509KeyManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One identity for mutual TLS 1.3, and the authorities that it trusts. A certificate's subject has
 * the role as its organizational unit (OU) and the name as its common name (CN). Thread-safe.
 */
public final class TlsCredentials {
  public static final String AUTHORITY_FILE = "ca.crt";
  public static final String CERTIFICATE_FILE = "tls.crt";
  public static final String KEY_FILE = "tls.key";

  /** The alias of the only key of {@link #getKeyManager}. */
  public static final String KEY_ALIAS = "identity";

  public static final String PROTOCOL = "TLSv1.3";

  public static final Duration RELOAD_INTERVAL = Duration.ofSeconds(2);
  private static final Logger LOG = LoggerFactory.getLogger(TlsCredentials.class);

  private interface Loader {
    TlsMaterial loadMaterial(@Nullable TlsMaterial previous) throws IOException;
  }

  private final Loader loader;
  private final AtomicLong lastReloadNanos = new AtomicLong(System.nanoTime());
  private volatile TlsMaterial material;
  private String lastReloadFailure = "";

  private TlsCredentials(Loader loader) throws IOException {
    this.loader = loader;
    material = loader.loadMaterial(null);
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
    return new TlsCredentials(
        previous -> TlsMaterial.load(authorityFile, certificateFile, keyFile, previous));
  }

  /**
   * Reads the files again, for later connections. Files that are invalid, partly replaced or for a
   * lesser role are logged and ignored.
   */
  public synchronized void reloadFiles() {
    lastReloadNanos.set(System.nanoTime());
    try {
      TlsMaterial loaded = loader.loadMaterial(material);
      if (loaded != material) {
        loaded.verify(getIdentity().role());
        material = loaded;
        LOG.info("Reloaded the TLS files: name={} expiry={}", getIdentity().name(), getExpiry());
      }
      lastReloadFailure = "";
    } catch (IOException | CertificateException e) {
      if (!e.toString().equals(lastReloadFailure)) {
        lastReloadFailure = e.toString();
        LOG.warn("Keeping the previous TLS files: {}", e.getMessage());
      }
    }
  }

  /** Returns true at most once in each {@link #RELOAD_INTERVAL}. */
  boolean tryClaimReload() {
    long lastNanos = lastReloadNanos.get();
    long nowNanos = System.nanoTime();
    return nowNanos - lastNanos >= RELOAD_INTERVAL.toNanos()
        && lastReloadNanos.compareAndSet(lastNanos, nowNanos);
  }

  public PeerIdentity getIdentity() {
    return material.getIdentity();
  }

  /** Returns the earliest expiry in the chain, which may be that of an intermediate certificate. */
  public Instant getExpiry() {
    return material.getExpiry();
  }

  /** Returns the expiry of the authority that signed the chain. */
  public Instant getAuthorityExpiry() {
    return material.getAuthorityExpiry();
  }

  /** Checks that a peer which trusts the same authorities would accept this identity now. */
  public void verify(Role requiredRole) throws CertificateException {
    material.verify(requiredRole);
  }

  /** Returns a manager of the current key, which no reload changes. */
  public X509KeyManager getKeyManager() {
    return material.getKeyManager();
  }

  /** Accepts callers with at least {@code minimumCallerRole}, if any, and only nodes as servers. */
  public X509ExtendedTrustManager getTrustManager(@Nullable Role minimumCallerRole) {
    return new RoleTrustManager(() -> material.getChainValidator(), minimumCallerRole);
  }

  /** Returns a JDK context that trusts as {@link #getTrustManager} does, and follows reloads. */
  public SSLContext createSslContext(Role minimumCallerRole) {
    return ReloadingContextSpi.createContext(() -> material, minimumCallerRole);
  }

  SslHandler createClientHandler(ByteBufAllocator allocator) {
    return material.createClientHandler(allocator);
  }

  SslHandler createServerHandler(ByteBufAllocator allocator, Executor taskExecutor) {
    return material.createServerHandler(allocator, taskExecutor);
  }

  public static PeerIdentity getPeerIdentity(SSLSession session) throws SSLException {
    try {
      X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
      // A resumed session skips the trust manager.
      certificate.checkValidity(ChainValidator.selectValidationDate(Instant.now(), certificate));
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
          "subject '" + subject + "' needs one CN, and one OU of monitor, client, admin or node",
          e);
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
