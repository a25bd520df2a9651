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
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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
    Address address = findFreeAddress();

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

  @Test
  @Timeout(120)
  void filesAreReloadedAfterAnOutOfMemoryErrorLostTheResultOfAReload() throws Exception {
    Path callerDirectory = issueCertificate("old");
    TlsCredentials credentials = TlsCredentials.load(callerDirectory);
    try (NettyRuntime runtime = NettyRuntime.create("tls", NettyRuntime::halt)) {
      Network network = runtime.createNetwork(credentials);
      Address address = startServer(runtime, TlsCredentials.load(callerDirectory));
      CountDownLatch errorThrown = failNextAnnouncement(runtime);
      Thread.sleep(TlsCredentials.RELOAD_INTERVAL.toMillis());
      pingServer(runtime, network, address).join();
      errorThrown.await();

      Path newDirectory = issueCertificate("new");
      Address newAddress = startServer(runtime, TlsCredentials.load(newDirectory));
      Files.move(callerDirectory, directory.resolve("replaced"));
      Files.move(newDirectory, callerDirectory);
      Thread.sleep(TlsCredentials.RELOAD_INTERVAL.toMillis());

      assertThat(pingServer(runtime, network, newAddress)).succeedsWithin(60, SECONDS);
    }
  }

  @Test
  @Timeout(120)
  void blockedReloadOccupiesOneThreadAndConnectionsUseThePreviousFiles() throws Exception {
    Path callerDirectory = issueCertificate("old");
    TlsCredentials credentials = TlsCredentials.load(callerDirectory);
    try (NettyRuntime runtime = NettyRuntime.create("blocked", NettyRuntime::halt)) {
      Network network = runtime.createNetwork(credentials);
      Address address = startServer(runtime, TlsCredentials.load(callerDirectory));
      Path fifo = callerDirectory.resolve(TlsCredentials.CERTIFICATE_FILE);
      Files.delete(fifo);
      assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
      Thread.sleep(TlsCredentials.RELOAD_INTERVAL.toMillis());
      CompletableFuture<PingResponse> firstResponse = pingServer(runtime, network, address);

      // The open returns once the reload has opened the FIFO. The reload blocks until the close.
      try (OutputStream unused = Files.newOutputStream(fifo)) {
        Thread.sleep(TlsCredentials.RELOAD_INTERVAL.toMillis());
        firstResponse.join();
        pingServer(runtime, network, address).join();

        assertThat(Thread.getAllStackTraces().entrySet())
            .filteredOn(entry -> entry.getKey().getName().startsWith("blocked-"))
            .filteredOn(entry -> Arrays.toString(entry.getValue()).contains("reloadFiles"))
            .hasSize(1);
      }
    }
  }

  /**
   * Makes the loop's task queue throw an {@link OutOfMemoryError} for the next task from a worker
   * thread. The returned latch opens at that time.
   */
  private static CountDownLatch failNextAnnouncement(NettyRuntime runtime) throws Exception {
    CountDownLatch errorThrown = new CountDownLatch(1);
    Thread testThread = Thread.currentThread();
    Queue<Runnable> failingQueue =
        new ConcurrentLinkedQueue<>() {
          private static final long serialVersionUID = 1;

          @Override
          public boolean add(Runnable task) {
            if (!runtime.isInEventLoop()
                && !Thread.currentThread().equals(testThread)
                && errorThrown.getCount() > 0) {
              errorThrown.countDown();
              throw new OutOfMemoryError("injected by the test");
            }
            return super.add(task);
          }
        };
    Object ioLoop = getField(runtime.getEventLoop(), "ioLoop").get(runtime.getEventLoop());
    runtime.call(
        () -> {
          getField(ioLoop, "submittedTasks").set(ioLoop, failingQueue);
          return ioLoop;
        });
    return errorThrown;
  }

  private static Field getField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private static Address startServer(NettyRuntime runtime, TlsCredentials credentials)
      throws IOException {
    Address address = findFreeAddress();
    return runtime.call(
        () -> {
          RpcServer server = new RpcServer(runtime.createNetwork(credentials), 1 << 20);
          server.register(
              Methods.PING,
              (request, responder) -> responder.respond(PingResponse.getDefaultInstance()));
          server.listen(address, 1 << 20);
          return address;
        });
  }

  /** Sends a ping over a new connection. */
  private static CompletableFuture<PingResponse> pingServer(
      NettyRuntime runtime, Network network, Address address) throws IOException {
    return runtime.call(
        () ->
            new RpcChannel(runtime.getEventLoop(), network, address)
                .call(Methods.PING, Empty.getDefaultInstance(), SECONDS.toNanos(60)));
  }

  private static Address findFreeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Address("127.0.0.1", socket.getLocalPort());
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
