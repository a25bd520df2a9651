package io.rowshard.cli.certs;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.net.InetAddresses;
import io.rowshard.runtime.DurableFiles;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.runtime.PeerIdentity.Role;
import io.rowshard.runtime.PemFiles;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A directory with {@code ca.crt} and {@code ca.key} that signs ECDSA P-256 identities. */
public final class CertificateAuthority {
  static final int DEFAULT_AUTHORITY_DAYS = 3650;
  static final int DEFAULT_IDENTITY_DAYS = 365;
  public static final Duration DEFAULT_AUTHORITY_VALIDITY = Duration.ofDays(DEFAULT_AUTHORITY_DAYS);
  public static final Duration DEFAULT_VALIDITY = Duration.ofDays(DEFAULT_IDENTITY_DAYS);

  private static final String KEY_FILE = "ca.key";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Certificates start in the past, so that a machine whose clock is behind accepts them. */
  private static final Duration CLOCK_SKEW = Duration.ofDays(1);

  private final Path directory;
  private final X509Certificate certificate;
  private final PrivateKey key;

  private CertificateAuthority(Path directory) throws IOException {
    this.directory = directory;
    certificate =
        PemFiles.readCertificates(directory.resolve(TlsCredentials.AUTHORITY_FILE)).get(0);
    key = PemFiles.readPrivateKey(directory.resolve(KEY_FILE), certificate);
  }

  public static CertificateAuthority open(Path directory) throws IOException {
    return new CertificateAuthority(directory);
  }

  /** Creates an authority. Never overwrites a file. */
  public static CertificateAuthority create(Path directory, Duration validity) throws IOException {
    List<String> fileNames = List.of(KEY_FILE, TlsCredentials.AUTHORITY_FILE);
    prepareDirectory(directory, fileNames);
    KeyPair keys = generateKeys();
    X500Principal name =
        new X500Principal("CN=Rowshard authority " + Long.toHexString(RANDOM.nextLong()));
    X509v3CertificateBuilder builder =
        createBuilder(name, keys.getPublic(), name, keys.getPublic(), Instant.now().plus(validity))
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    writeKey(directory.resolve(KEY_FILE), keys.getPrivate());
    writeCertificate(directory.resolve(TlsCredentials.AUTHORITY_FILE), builder, keys.getPrivate());
    syncFiles(directory, fileNames);
    return open(directory);
  }

  /**
   * Writes the files of {@link TlsCredentials#load(Path)} to {@code outputDirectory}. Never
   * overwrites a file.
   *
   * @param hosts the names and addresses under which HTTPS callers reach a node
   */
  public void issueCertificate(
      PeerIdentity identity, List<String> hosts, Instant expiry, Path outputDirectory)
      throws IOException {
    checkArgument(
        identity.name().matches("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}"),
        "name '%s' must be 1 to 64 letters, digits or ._@- and start with a letter or digit",
        identity.name());
    Instant authorityExpiry = certificate.getNotAfter().toInstant();
    checkArgument(
        !expiry.truncatedTo(ChronoUnit.SECONDS).isAfter(authorityExpiry),
        "the certificate would expire at %s, after its authority at %s; lower --days or replace the authority",
        expiry,
        authorityExpiry);
    KeyPair keys = generateKeys();
    X500Principal subject =
        new X500Principal(
            "CN=" + identity.name() + ",OU=" + identity.role().name().toLowerCase(Locale.ROOT));
    KeyPurposeId[] purposes =
        identity.role() == Role.NODE
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder builder =
        createBuilder(
                certificate.getSubjectX500Principal(),
                certificate.getPublicKey(),
                subject,
                keys.getPublic(),
                expiry)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
    if (!hosts.isEmpty()) {
      GeneralName[] names =
          hosts.stream()
              .distinct()
              .map(CertificateAuthority::convertHost)
              .toArray(GeneralName[]::new);
      builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    }
    List<String> fileNames =
        List.of(
            TlsCredentials.KEY_FILE,
            TlsCredentials.CERTIFICATE_FILE,
            TlsCredentials.AUTHORITY_FILE);
    prepareDirectory(outputDirectory, fileNames);
    writeKey(outputDirectory.resolve(TlsCredentials.KEY_FILE), keys.getPrivate());
    writeCertificate(outputDirectory.resolve(TlsCredentials.CERTIFICATE_FILE), builder, key);
    Files.copy(
        directory.resolve(TlsCredentials.AUTHORITY_FILE),
        outputDirectory.resolve(TlsCredentials.AUTHORITY_FILE));
    syncFiles(outputDirectory, fileNames);
  }

  private static void syncFiles(Path directory, List<String> fileNames) throws IOException {
    for (String name : fileNames) {
      DurableFiles.syncPath(directory.resolve(name));
    }
    DurableFiles.syncPath(directory);
  }

  private static GeneralName convertHost(String host) {
    if (InetAddresses.isInetAddress(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    }
    checkArgument(
        host.matches("(\\*\\.)?[A-Za-z0-9.-]+"),
        "host '%s' must be a host name or an IP address",
        host);
    return new GeneralName(GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer,
      PublicKey issuerKey,
      X500Principal subject,
      PublicKey subjectKey,
      Instant expiry)
      throws IOException {
    JcaX509ExtensionUtils extensions;
    try {
      extensions = new JcaX509ExtensionUtils();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK cannot compute key identifiers", e);
    }
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(Instant.now().minus(CLOCK_SKEW)),
            Date.from(expiry),
            subject,
            subjectKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            extensions.createSubjectKeyIdentifier(subjectKey))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            extensions.createAuthorityKeyIdentifier(issuerKey));
  }

  private static KeyPair generateKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK does not support P-256 keys", e);
    }
  }

  private static void prepareDirectory(Path directory, List<String> newFileNames)
      throws IOException {
    for (String name : newFileNames) {
      if (Files.exists(directory.resolve(name))) {
        throw new FileAlreadyExistsException(directory.resolve(name).toString());
      }
    }
    DurableFiles.createDirectories(directory);
  }

  private static void writeKey(Path file, PrivateKey key) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    writePem(file, "PRIVATE KEY", key.getEncoded());
  }

  private static void writeCertificate(
      Path file, X509v3CertificateBuilder builder, PrivateKey issuerKey) throws IOException {
    try {
      writePem(
          file,
          "CERTIFICATE",
          builder
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey))
              .getEncoded());
    } catch (OperatorCreationException e) {
      throw new IOException("the authority's key cannot sign with ECDSA: " + e.getMessage(), e);
    }
  }

  private static void writePem(Path file, String label, byte[] content) throws IOException {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    Files.writeString(
        file,
        "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n",
        US_ASCII);
  }
}
