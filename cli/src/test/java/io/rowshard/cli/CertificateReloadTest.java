package io.rowshard.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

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
import io.rowshard.runtime.TlsCredentials;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CertificateReloadTest {
  @TempDir private Path directory;

  @Test
  void firstConnectionsAfterAReplacementOfTheAuthorityUseTheNewFiles() throws Exception {
    Path callerDirectory = issueCertificate("old");
    TlsCredentials callerCredentials = TlsCredentials.load(callerDirectory);
    Path newDirectory = issueCertificate("new");
    TlsCredentials serverCredentials = TlsCredentials.load(newDirectory);
    Files.move(callerDirectory, directory.resolve("replaced"));
    Files.move(newDirectory, callerDirectory);
    Thread.sleep(TlsCredentials.RELOAD_INTERVAL.toMillis());
    PingResponse expected = PingResponse.newBuilder().setIncarnation(7).build();
    Address address;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", socket.getLocalPort());
    }

    try (NettyRuntime runtime = NettyRuntime.create("tls", NettyRuntime::halt)) {
      var responses =
          runtime.call(
              () -> {
                RpcServer server = new RpcServer(runtime.createNetwork(serverCredentials), 1 << 20);
                server.register(Methods.PING, (request, responder) -> responder.respond(expected));
                server.listen(address, 1 << 20);
                Network network = runtime.createNetwork(callerCredentials);
                return Stream.generate(
                        () -> new RpcChannel(runtime.getEventLoop(), network, address))
                    .limit(3)
                    .map(
                        channel ->
                            channel.call(
                                Methods.PING, Empty.getDefaultInstance(), SECONDS.toNanos(60)))
                    .toList();
              });

      assertThat(responses).allSatisfy(response -> assertThat(response.join()).isEqualTo(expected));
    }
  }

  /** Returns the TLS directory of a node whose certificate is from a new authority. */
  private Path issueCertificate(String name) throws Exception {
    Path nodeDirectory = directory.resolve(name);
    CertificateAuthority.create(directory.resolve(name + "-authority"), Duration.ofDays(10))
        .issueCertificate(
            new PeerIdentity(Role.NODE, name),
            List.of(),
            Instant.now().plus(Duration.ofDays(1)),
            nodeDirectory);
    return nodeDirectory;
  }
}
