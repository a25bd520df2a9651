package io.rowshard.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.cli.certs.CertificateAuthority;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.PingResponse;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcServer;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.NettyRuntime;
import io.rowshard.runtime.Network;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.runtime.PeerIdentity.Role;
import io.rowshard.runtime.PemFiles;
import io.rowshard.runtime.TlsCredentials;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A certificate that starts in the future is equivalent to a local clock that is behind. */
final class CertificateStartTest {
  @TempDir private Path directory;

  @Test
  void nodesConnectBeforeTheStartOfTheirCertificates() throws Exception {
    TlsCredentials credentials = TlsCredentials.load(issueCertificate("own", Duration.ofDays(2)));
    credentials.verify(Role.NODE);
    PingResponse expected = PingResponse.newBuilder().setIncarnation(7).build();
    Address address;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", socket.getLocalPort());
    }

    try (NettyRuntime runtime = NettyRuntime.create("tls", NettyRuntime::halt)) {
      CompletableFuture<PingResponse> response =
          runtime.call(
              () -> {
                Network network = runtime.createNetwork(credentials);
                RpcServer server = new RpcServer(network, 1 << 20);
                server.register(Methods.PING, (request, responder) -> responder.respond(expected));
                server.listen(address, 1 << 20);
                return new RpcChannel(runtime.getEventLoop(), network, address)
                    .call(Methods.PING, Empty.getDefaultInstance(), SECONDS.toNanos(60));
              });

      assertThat(response.join()).isEqualTo(expected);
    }
  }

  @Test
  void expiredCertificateIsRefused() throws Exception {
    TlsCredentials credentials = TlsCredentials.load(issueCertificate("own", Duration.ofDays(-2)));

    assertThatThrownBy(() -> credentials.verify(Role.NODE))
        .hasRootCauseInstanceOf(CertificateExpiredException.class);
  }

  @Test
  void futureCertificateOfAnotherAuthorityIsRefused() throws Exception {
    Path own = issueCertificate("own", Duration.ZERO);
    Path foreign = issueCertificate("foreign", Duration.ofDays(2));
    TlsCredentials credentials =
        TlsCredentials.load(
            own.resolve(TlsCredentials.AUTHORITY_FILE),
            foreign.resolve(TlsCredentials.CERTIFICATE_FILE),
            foreign.resolve(TlsCredentials.KEY_FILE));

    assertThatThrownBy(() -> credentials.verify(Role.NODE))
        .isInstanceOf(CertificateException.class);
  }

  /** Returns the TLS directory of a node whose certificate, from a new authority, lasts one day. */
  private Path issueCertificate(String name, Duration startOffset) throws Exception {
    Path authorityDirectory = directory.resolve(name + "-authority");
    Path nodeDirectory = directory.resolve(name);
    CertificateAuthority.create(authorityDirectory, Duration.ofDays(10))
        .issueCertificate(
            new PeerIdentity(Role.NODE, name),
            List.of(),
            Instant.now().plus(Duration.ofDays(1)),
            nodeDirectory);
    X509Certificate authority =
        PemFiles.readCertificates(authorityDirectory.resolve(TlsCredentials.AUTHORITY_FILE)).get(0);
    PrivateKey authorityKey =
        PemFiles.readPrivateKey(authorityDirectory.resolve("ca.key"), authority);
    Path certificateFile = nodeDirectory.resolve(TlsCredentials.CERTIFICATE_FILE);
    X509Certificate issued = PemFiles.readCertificates(certificateFile).get(0);
    Instant start = Instant.now().plus(startOffset);
    try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(certificateFile))) {
      writer.writeObject(
          new JcaX509v3CertificateBuilder(
                  authority,
                  issued.getSerialNumber(),
                  Date.from(start),
                  Date.from(start.plus(Duration.ofDays(1))),
                  issued.getSubjectX500Principal(),
                  issued.getPublicKey())
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKey)));
    }
    return nodeDirectory;
  }
}
