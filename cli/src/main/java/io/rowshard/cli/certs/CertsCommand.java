package io.rowshard.cli.certs;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rowshard.runtime.PeerIdentity;
import io.rowshard.runtime.PeerIdentity.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code rowshard certs}. */
@Command(
    name = "certs",
    description = "Creates a certificate authority and identities for mutual TLS.")
public final class CertsCommand {
  private static final String DAYS_HELP = "Days of validity. Default: ${DEFAULT-VALUE}.";
  private static final int MAX_DAYS = 36_500;

  @Spec private @Nullable CommandSpec spec;

  @Command(name = "create-authority", description = "Creates the authority that a cluster trusts.")
  void createAuthority(
      @Option(
              names = "--authority-dir",
              required = true,
              paramLabel = "DIR",
              description = "Receives ca.crt and the secret ca.key.")
          Path authorityDirectory,
      @Option(
              names = "--days",
              paramLabel = "N",
              defaultValue = "" + CertificateAuthority.DEFAULT_AUTHORITY_DAYS,
              description = DAYS_HELP)
          int dayCount)
      throws IOException {
    CertificateAuthority.create(authorityDirectory, convertDays(dayCount));
    printLine("created an authority in " + authorityDirectory + "; keep its ca.key off the nodes");
  }

  @Command(name = "issue", description = "Creates an identity's directory, for use as --tls-dir.")
  void issueIdentity(
      @Option(
              names = "--authority-dir",
              required = true,
              paramLabel = "DIR",
              description = "Holds ca.crt and ca.key.")
          Path authorityDirectory,
      @Option(
              names = "--role",
              required = true,
              paramLabel = "ROLE",
              description = "One of monitor, client, admin and node.")
          Role role,
      @Option(
              names = "--name",
              required = true,
              paramLabel = "NAME",
              description = "The name that grants and logs refer to.")
          String name,
      @Option(
              names = "--output-dir",
              required = true,
              paramLabel = "DIR",
              description = "Receives ca.crt, tls.crt and the secret tls.key.")
          Path outputDirectory,
      @Option(
              names = "--host",
              paramLabel = "HOST",
              description = "A name or address of a node, which HTTPS callers verify. Repeatable.")
          @Nullable List<String> hosts,
      @Option(
              names = "--days",
              paramLabel = "N",
              defaultValue = "" + CertificateAuthority.DEFAULT_IDENTITY_DAYS,
              description = DAYS_HELP)
          int dayCount)
      throws IOException {
    Instant expiry = Instant.now().plus(convertDays(dayCount)).truncatedTo(ChronoUnit.SECONDS);
    CertificateAuthority.open(authorityDirectory)
        .issueCertificate(
            new PeerIdentity(role, name),
            requireNonNullElse(hosts, List.of()),
            expiry,
            outputDirectory);
    printLine(
        "created identity '" + name + "' in " + outputDirectory + "; it expires at " + expiry);
  }

  private static Duration convertDays(int dayCount) {
    checkArgument(
        dayCount >= 1 && dayCount <= MAX_DAYS,
        "--days=%s must be from 1 to %s",
        dayCount,
        MAX_DAYS);
    return Duration.ofDays(dayCount);
  }

  private void printLine(String line) {
    requireNonNull(spec).commandLine().getOut().println(line);
  }
}
