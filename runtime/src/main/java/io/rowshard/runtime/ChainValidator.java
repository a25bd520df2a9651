package io.rowshard.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Comparators;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * Validates certificate chains by PKIX, but never at a time before their start. The cluster's
 * authority has issued a certificate that it signed, so an earlier local time is a wrong clock.
 *
 * <p>With the same authorities, only the time can change a result, so an accepted chain is cached
 * until its expiry. Each handshake still proves the possession of its key. Thread-safe.
 */
final class ChainValidator {
  private static final int MAX_CACHED_CHAIN_COUNT = 8192;

  /** The end of the connection that has presented a chain. */
  enum Usage {
    CLIENT,
    SERVER
  }

  private record AcceptedChain(PeerIdentity identity, Instant expiry) {}

  private final List<X509Certificate> authorities;
  private final InstantSource clock;
  private final Map<HashCode, AcceptedChain> acceptedChains = new ConcurrentHashMap<>();

  ChainValidator(List<X509Certificate> authorities, InstantSource clock) {
    this.authorities = authorities;
    this.clock = clock;
  }

  List<X509Certificate> getAuthorities() {
    return authorities;
  }

  /** Returns {@code now}, or the latest start in {@code chain} if that is later. */
  static Date selectValidationDate(Instant now, X509Certificate... chain) {
    return Date.from(
        Arrays.stream(chain)
            .map(certificate -> certificate.getNotBefore().toInstant())
            .reduce(now, Comparators::max));
  }

  /** Returns the earliest expiry in {@code chain}. */
  static Instant computeExpiry(List<X509Certificate> chain) {
    return chain.stream()
        .map(certificate -> certificate.getNotAfter().toInstant())
        .reduce(Instant.MAX, Comparators::min);
  }

  /** Returns the identity of a valid {@code chain}. */
  PeerIdentity validateChain(X509Certificate[] chain, String authType, Usage usage)
      throws CertificateException {
    Instant now = clock.instant();
    HashCode digest = computeDigest(chain, authType, usage);
    AcceptedChain accepted = acceptedChains.get(digest);
    if (accepted != null && now.isBefore(accepted.expiry())) {
      return accepted.identity();
    }
    X509TrustManager trustManager = createTrustManager(selectValidationDate(now, chain));
    switch (usage) {
      case CLIENT -> trustManager.checkClientTrusted(chain, authType);
      case SERVER -> trustManager.checkServerTrusted(chain, authType);
    }
    PeerIdentity identity = TlsCredentials.parseIdentity(chain[0]);
    if (acceptedChains.size() >= MAX_CACHED_CHAIN_COUNT) {
      acceptedChains.clear();
    }
    acceptedChains.put(digest, new AcceptedChain(identity, computeExpiry(List.of(chain))));
    return identity;
  }

  private static HashCode computeDigest(X509Certificate[] chain, String authType, Usage usage)
      throws CertificateException {
    Hasher hasher =
        Hashing.sha256().newHasher().putUnencodedChars(usage.name()).putInt(chain.length);
    for (X509Certificate certificate : chain) {
      byte[] encoded = certificate.getEncoded();
      hasher.putInt(encoded.length).putBytes(encoded);
    }
    return hasher.putString(authType, UTF_8).hash();
  }

  private X509TrustManager createTrustManager(Date validationDate) {
    try {
      PKIXBuilderParameters parameters =
          new PKIXBuilderParameters(
              authorities.stream().map(root -> new TrustAnchor(root, null)).collect(toSet()), null);
      parameters.setRevocationEnabled(false);
      parameters.setDate(validationDate);
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(new CertPathTrustManagerParameters(parameters));
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot create a PKIX trust manager", e);
    }
  }
}
