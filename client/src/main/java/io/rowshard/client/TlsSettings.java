package io.rowshard.client;

import io.rowshard.runtime.TlsCredentials;
import java.nio.file.Path;

/**
 * The PEM files for mutual TLS, as {@code rowshard certs} writes them.
 *
 * @param authorityCertificate the certificate of the cluster's authority
 * @param certificate this client's certificate, which names its identity
 * @param privateKey the certificate's PKCS #8 private key
 */
public record TlsSettings(Path authorityCertificate, Path certificate, Path privateKey) {
  /** Returns the settings for the files {@code ca.crt}, {@code tls.crt} and {@code tls.key}. */
  public static TlsSettings fromDirectory(Path directory) {
    return new TlsSettings(
        directory.resolve(TlsCredentials.AUTHORITY_FILE),
        directory.resolve(TlsCredentials.CERTIFICATE_FILE),
        directory.resolve(TlsCredentials.KEY_FILE));
  }
}
