package io.rowshard.runtime;

import io.rowshard.runtime.ChainValidator.Usage;
import io.rowshard.runtime.PeerIdentity.Role;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Accepts a certificate that the cluster's authority signed for a sufficient role. Host names are
 * not compared: every node has the same rights, and only a node's certificate may serve.
 */
final class RoleTrustManager extends X509ExtendedTrustManager {
  private final Supplier<ChainValidator> chainValidator;

  /** Null if each request is authorized instead. */
  private final @Nullable Role minimumCallerRole;

  RoleTrustManager(Supplier<ChainValidator> chainValidator, @Nullable Role minimumCallerRole) {
    this.chainValidator = chainValidator;
    this.minimumCallerRole = minimumCallerRole;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkRole(chainValidator.get().validateChain(chain, authType, Usage.CLIENT), minimumCallerRole);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkRole(chainValidator.get().validateChain(chain, authType, Usage.SERVER), Role.NODE);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return chainValidator.get().getAuthorities().toArray(X509Certificate[]::new);
  }

  private static void checkRole(PeerIdentity identity, @Nullable Role required)
      throws CertificateException {
    if (required != null && !identity.role().includes(required)) {
      throw new CertificateException(
          "role %s is required, but certificate '%s' has role %s"
              .formatted(required, identity.name(), identity.role()));
    }
  }
}
