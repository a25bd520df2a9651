package io.rowshard.runtime;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Comparators;
import java.security.GeneralSecurityException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * Validates certificate chains by PKIX, but never at a time before their start. The cluster's
 * authority has issued a certificate that it signed, so an earlier local time is a wrong clock.
 */
record ChainValidator(List<X509Certificate> authorities) {
  /** Returns the local time, or the latest start in {@code chain} if that is later. */
  static Date selectValidationDate(X509Certificate... chain) {
    return Date.from(
        Arrays.stream(chain)
            .map(certificate -> certificate.getNotBefore().toInstant())
            .reduce(Instant.now(), Comparators::max));
  }

  /** Returns a trust manager for one immediate validation of {@code chain}. */
  X509TrustManager createTrustManager(X509Certificate[] chain) {
    try {
      PKIXBuilderParameters parameters =
          new PKIXBuilderParameters(
              authorities.stream().map(root -> new TrustAnchor(root, null)).collect(toSet()), null);
      parameters.setRevocationEnabled(false);
      parameters.setDate(selectValidationDate(chain));
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(new CertPathTrustManagerParameters(parameters));
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot create a PKIX trust manager", e);
    }
  }
}
