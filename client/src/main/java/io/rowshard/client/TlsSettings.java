package io.rowshard.client;

import java.nio.file.Path;

/**
 * The PEM files for mutual TLS, as {@code rowshard certs} writes them.
 *
 * @param authorityCertificate the certificate of the cluster's authority
 * @param certificate this client's certificate, which names its identity
 * @param privateKey the certificate's PKCS #8 private key
 */
public record TlsSettings(Path authorityCertificate, Path certificate, Path privateKey) {}
