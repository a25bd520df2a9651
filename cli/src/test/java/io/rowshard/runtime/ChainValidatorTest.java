package io.rowshard.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.cli.certs.CertificateAuthority;
import io.rowshard.runtime.ChainValidator.Usage;
import io.rowshard.runtime.PeerIdentity.Role;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that a cached chain changes no result. Only this module can issue certificates. */
final class ChainValidatorTest {
  private static final PeerIdentity IDENTITY = new PeerIdentity(Role.CLIENT, "ingest");
  private static final String AUTH_TYPE = "UNKNOWN";

  @TempDir private Path directory;
  private Instant now = Instant.now();
  private X509Certificate[] chain;
  private ChainValidator validator;

  @BeforeEach
  void cacheChain() throws Exception {
    chain = issueChain("own");
    Path authorityFile = directory.resolve("own").resolve(TlsCredentials.AUTHORITY_FILE);
    validator = new ChainValidator(PemFiles.readCertificates(authorityFile), () -> now);
    assertThat(validator.validateChain(chain, AUTH_TYPE, Usage.CLIENT)).isEqualTo(IDENTITY);
  }

  @Test
  void cachedChainIsAcceptedUntilItsExpiry() throws Exception {
    now = chain[0].getNotAfter().toInstant().minusSeconds(1);
    assertThat(validator.validateChain(chain, AUTH_TYPE, Usage.CLIENT)).isEqualTo(IDENTITY);

    now = now.plusSeconds(2);
    assertThatThrownBy(() -> validator.validateChain(chain, AUTH_TYPE, Usage.CLIENT))
        .hasRootCauseInstanceOf(CertificateExpiredException.class);
  }

  @Test
  void chainOfAClientIsRefusedForAServer() {
    assertThatThrownBy(() -> validator.validateChain(chain, AUTH_TYPE, Usage.SERVER))
        .hasMessageContaining("TLS server");
  }

  @Test
  void sameSubjectOfAnotherAuthorityIsRefusedEachTime() throws Exception {
    X509Certificate[] foreign = issueChain("foreign");
    for (int i = 0; i < 2; i++) {
      assertThatThrownBy(() -> validator.validateChain(foreign, AUTH_TYPE, Usage.CLIENT))
          .isInstanceOf(CertificateException.class);
    }
  }

  private X509Certificate[] issueChain(String name) throws Exception {
    Path output = directory.resolve(name);
    CertificateAuthority.create(directory.resolve(name + "-authority"), Duration.ofDays(10))
        .issueCertificate(IDENTITY, List.of(), now.plus(Duration.ofDays(1)), output);
    return PemFiles.readCertificates(output.resolve(TlsCredentials.CERTIFICATE_FILE))
        .toArray(X509Certificate[]::new);
  }
}
