package io.rowshard.runtime;

import io.rowshard.runtime.PeerIdentity.Role;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * Accepts a certificate that the cluster's authority signed for a sufficient role. Host names are
 * not compared: every node has the same rights, and only a node's certificate may serve.
 */
final class RoleTrustManager extends X509ExtendedTrustManager {
  private final X509TrustManager chainValidator;
  private final Role minimumCallerRole;

  RoleTrustManager(X509TrustManager chainValidator, Role minimumCallerRole) {
    this.chainValidator = chainValidator;
    this.minimumCallerRole = minimumCallerRole;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    chainValidator.checkClientTrusted(chain, authType);
    checkRole(chain[0], minimumCallerRole);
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
    chainValidator.checkServerTrusted(chain, authType);
    checkRole(chain[0], Role.NODE);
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
    return chainValidator.getAcceptedIssuers();
  }

  private static void checkRole(X509Certificate certificate, Role required)
      throws CertificateException {
    PeerIdentity identity = TlsCredentials.parseIdentity(certificate);
    if (!identity.role().includes(required)) {
      throw new CertificateException(
          "role %s is required, but certificate '%s' has role %s"
              .formatted(required, identity.name(), identity.role()));
    }
  }
}
