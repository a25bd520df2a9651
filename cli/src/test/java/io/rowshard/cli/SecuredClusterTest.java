package io.rowshard.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.cli.certs.CertificateAuthority;
import io.rowshard.client.Append;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.Condition;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Permission;
import io.rowshard.client.Put;
import io.rowshard.client.RowMutations;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.client.TlsSettings;
import io.rowshard.client.WriteResult;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.ElectionRequest;
import io.rowshard.protocol.proto.GetMapRequest;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.RangeRoute;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.Codec;
import io.rowshard.protocol.rpc.Method;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.NettyRuntime;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.runtime.PeerIdentity.Role;
import io.rowshard.runtime.TlsCredentials;
import io.rowshard.segment.peer.SegmentMethods;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Presents valid and invalid certificates to every port of a real cluster with TLS. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class SecuredClusterTest {
  private static final byte[] ROW_KEY = {1};
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(30);

  private final Map<String, TlsCredentials> identities = new HashMap<>();
  private Path tlsDirectory;
  private LocalCluster cluster;
  private int clientPort;
  private int peerPort;
  private int coordinatorPort;
  private List<Integer> httpPorts;
  private final List<Integer> zooKeeperPorts = new ArrayList<>();

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestPorts.buildCluster(LocalCluster.builder(directory).enableTls());
    cluster.start();
    tlsDirectory = directory.resolve("tls");
    CertificateAuthority authority = CertificateAuthority.open(tlsDirectory.resolve("authority"));
    CertificateAuthority foreign =
        CertificateAuthority.create(directory.resolve("other"), Duration.ofDays(2));
    issueIdentity(authority, Role.MONITOR, "monitor", Duration.ofDays(1));
    issueIdentity(authority, Role.CLIENT, "client", Duration.ofDays(1));
    issueIdentity(authority, Role.NODE, "expired", Duration.ofHours(-1));
    issueIdentity(foreign, Role.NODE, "foreign", Duration.ofDays(1));
    for (String name : List.of("admin", "node")) {
      identities.put(name, TlsCredentials.load(tlsDirectory.resolve(name)));
    }

    List<Integer> serverPorts = cluster.getServers().get(0).getPorts();
    List<Integer> coordinatorPorts = cluster.findActiveCoordinator().orElseThrow().getPorts();
    assertThat(serverPorts).as("every port is listed below").hasSize(3);
    assertThat(coordinatorPorts).as("every port is listed below").hasSize(5);
    clientPort = serverPorts.get(0);
    peerPort = serverPorts.get(1);
    coordinatorPort = coordinatorPorts.get(0);
    zooKeeperPorts.addAll(coordinatorPorts.subList(1, 4));
    httpPorts = List.of(serverPorts.get(2), coordinatorPorts.get(4));
  }

  @AfterAll
  void stopCluster() throws IOException {
    cluster.stop();
  }

  @Test
  void portProbesDoNotFloodTheLogs() throws Exception {
    List<LocalNode> nodes =
        List.of(cluster.getServers().get(0), cluster.findActiveCoordinator().orElseThrow());
    Random random = new Random(1);
    for (LocalNode node : nodes) {
      int lineCount = Files.readAllLines(node.getLogFile()).size();
      for (int round = 0; round < 60; round++) {
        byte[] request = new byte[round % 3 == 0 ? 0 : 100];
        random.nextBytes(request);
        for (int port : node.getPorts()) {
          try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.setSoLinger(round % 2 == 0, 0);
            socket.getOutputStream().write(request);
          }
        }
      }
      assertThat(createProbe("node").isAccepted(node.getAddress().port())).isTrue();

      assertThat(Files.readAllLines(node.getLogFile()).stream().skip(lineCount))
          .hasSizeLessThan(20);
    }
  }

  @Test
  void everyPortAcceptsANodeCertificate() throws Exception {
    TlsProbe probe = createProbe("node");
    for (int port : getProtocolPorts()) {
      assertThat(probe.isAccepted(port)).as("port %d", port).isTrue();
    }
    for (int port : httpPorts) {
      assertThat(probe.requestMetrics(port)).startsWith("HTTP/1.1 200");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "foreign", "expired"})
  void everyPortRefusesAnInvalidCertificate(String identity) throws Exception {
    for (int port : getProtocolPorts()) {
      assertThat(createProbe(identity).isRefused(port)).as("port %d", port).isTrue();
    }
    for (int port : httpPorts) {
      assertThat(createProbe(identity).requestMetrics(port)).as("port %d", port).isEmpty();
    }
  }

  /** Only a node with TLS exports every metric. */
  @Test
  void alertRulesUseExportedMetrics() throws Exception {
    List<String> exported = new ArrayList<>();
    for (int port : httpPorts) {
      exported.addAll(findMetricNames(createProbe("monitor").requestMetrics(port)));
    }
    assertThat(findMetricNames(Files.readString(Path.of("../deploy/alerts.yml"))))
        .isNotEmpty()
        .isSubsetOf(exported);
  }

  @Test
  void monitorReadsOnlyMetrics() throws Exception {
    assertThat(createProbe("monitor").requestMetrics(httpPorts.get(0))).startsWith("HTTP/1.1 200");
    assertCallsDenied(
        "monitor",
        clientPort,
        List.of(
            Methods.ADMIN,
            Methods.GET_MAP,
            Methods.GET,
            Methods.SCAN,
            Methods.WRITE,
            Methods.FLUSH_RANGES));
  }

  @Test
  void logNamesTheCallerOfAChangeButNoRowKey() throws IOException {
    try (RowshardClient admin = connect("admin")) {
      admin.admin().undrainServer(cluster.getServers().get(0).getAddress().toString());
      admin.admin().createTable("audited", List.of(ROW_KEY));
    }
    Path log = cluster.findActiveCoordinator().orElseThrow().getLogFile();
    String expected = "caller=\"admin\" create_table { name: \"audited\"";
    Polling.waitUntil(Duration.ofSeconds(10), () -> Files.readString(log).contains(expected));
    assertThat(Files.readString(log))
        .contains(expected, "state: ACTIVE")
        .doesNotContain("split_keys");
  }

  @Test
  void logNamesTheCallerAndLocationOfABackupAndARestore(@TempDir Path location) throws IOException {
    try (RowshardClient admin = connect("admin")) {
      admin.admin().createTable("saved", List.of());
      admin.admin().createSnapshot("monday", List.of("saved"));
    }
    String servers = "--bootstrap-servers=" + cluster.getBootstrapServers();
    String tls = "--tls-dir=" + tlsDirectory.resolve("admin");
    assertThat(
            List.of(
                CommandResult.runCommand("backup", "create", "monday", location, servers, tls),
                CommandResult.runCommand(
                    "backup", "restore", "monday", location, "--suffix=2", servers, tls)))
        .allMatch(result -> result.exitCode() == 0);

    Path log = cluster.findActiveCoordinator().orElseThrow().getLogFile();
    Polling.waitUntil(
        Duration.ofSeconds(10), () -> Files.readString(log).contains("finish_import"));
    assertThat(Files.readAllLines(log))
        .filteredOn(line -> line.contains("caller=\"admin\" backup_command"))
        .anyMatch(line -> line.contains("backup of snapshot monday to " + location))
        .anyMatch(line -> line.contains("restore of tables [saved2] from " + location));
  }

  @Test
  void logNamesTheCallerOfCommandsThatTheCoordinatorDoesNotRun(@TempDir Path location)
      throws IOException {
    try (RowshardClient admin = connect("admin");
        RowshardClient client = connect("client");
        NettyRuntime runtime = createRuntime()) {
      admin.admin().createTable("flushed", List.of());
      admin.admin().flushTable("flushed");
      assertThat(
              List.<ThrowingCallable>of(
                  () -> client.admin().dropTable("flushed"),
                  () -> admin.admin().dropTable("absent"),
                  () -> admin.admin().splitRange("absent", "private-key".getBytes(UTF_8)),
                  () -> admin.admin().deleteSnapshot("absent"),
                  () -> admin.admin().drainServer("127.0.0.1:1")))
          .map(SecuredClusterTest::findErrorCode)
          .containsExactly(
              ErrorCode.PERMISSION_DENIED,
              ErrorCode.TABLE_NOT_FOUND,
              ErrorCode.TABLE_NOT_FOUND,
              ErrorCode.SNAPSHOT_NOT_FOUND,
              ErrorCode.INVALID_ARGUMENT);
      RpcChannel coordinator = openChannel(runtime, identities.get("admin"), coordinatorPort);
      ElectionRequest request = ElectionRequest.newBuilder().addLostServers("127.0.0.1:1").build();
      runtime.call(() -> coordinator.call(Methods.ELECTION, request, CALL_TIMEOUT_NANOS)).join();
    }
    String servers = "--bootstrap-servers=" + cluster.getBootstrapServers();
    String tls = "--tls-dir=" + tlsDirectory.resolve("admin");
    assertThat(
            List.of(
                CommandResult.runCommand(
                    "snapshot",
                    "delete",
                    "denied",
                    servers,
                    "--tls-dir=" + tlsDirectory.resolve("client")),
                CommandResult.runCommand("backup", "create", "absent", location, servers, tls),
                CommandResult.runCommand(
                    "table", "alter", "absent", "--time-to-live=1d", servers, tls)))
        .noneMatch(result -> result.exitCode() == 0);

    for (String pattern :
        List.of(
            "caller=.client. refused .*dropTable of table=flushed",
            "caller=.client. refused .*deleteSnapshot of snapshot=denied",
            "caller=.admin. FlushRanges",
            "caller=.admin. Election .*127.0.0.1:1",
            "caller=.admin. .*dropTable of table=absent.*TABLE_NOT_FOUND",
            "caller=.admin. .*splitRange of table=absent",
            "caller=.admin. .*alterTable of table=absent",
            "caller=.admin. .*deleteSnapshot of snapshot=absent",
            "caller=.admin. .*backup of snapshot absent",
            "caller=.admin. .*drainServer of server=127.0.0.1:1")) {
      Polling.waitUntil(
          Duration.ofSeconds(10), () -> Pattern.compile(pattern).matcher(readLogs()).find());
      assertThat(readLogs()).containsPattern(pattern).doesNotContain("private-key");
    }
  }

  @Test
  void logHasEveryRefusedCommandOfOneClient() throws IOException {
    List<String> names = IntStream.range(100, 600).mapToObj(index -> "refused-" + index).toList();
    try (RowshardClient client = connect("client")) {
      assertThat(names)
          .map(name -> findErrorCode(() -> client.admin().deleteSnapshot(name)))
          .containsOnly(ErrorCode.PERMISSION_DENIED);
    }

    Polling.waitUntil(Duration.ofSeconds(10), () -> names.stream().allMatch(readLogs()::contains));
    assertThat(names).allMatch(readLogs()::contains);
  }

  private String readLogs() throws IOException {
    StringBuilder text = new StringBuilder();
    for (LocalNode node : Iterables.concat(cluster.getServers(), cluster.getCoordinators())) {
      text.append(Files.readString(node.getLogFile()));
    }
    return text.toString();
  }

  @Test
  void mutationThatRevealsACellNeedsTheReadGrant() {
    byte[] value = {7};
    Append append =
        new Append("hidden", ROW_KEY).add("c", new byte[0]).returnCells().idempotencyKey(value);
    try (RowshardClient admin = connect("admin");
        RowshardClient client = connect("client")) {
      admin.admin().createTable("hidden", List.of());
      admin.admin().grant("hidden", "client", Set.of(Permission.values()));
      admin.write(new Put("hidden", ROW_KEY).add("c", value)).join();
      assertThat(client.write(append).join().getValue("c")).isEqualTo(value);
      admin.admin().revoke("hidden", "client", Set.of(Permission.READ));

      long incrementCount = 0;
      for (Mutation mutation :
          List.of(
              append,
              new RowMutations("hidden", ROW_KEY)
                  .add(new Append("hidden", ROW_KEY).add("c", value))
                  .returnCells(),
              new Put("hidden", ROW_KEY).add("c", ROW_KEY).condition(Condition.isEqual("c", value)),
              new Put("hidden", ROW_KEY).add("c", ROW_KEY).condition(Condition.isPresent("c")))) {
        CompletableFuture<WriteResult> denied = client.write(mutation);
        CompletableFuture<WriteResult> permitted =
            client.write(new Increment("hidden", ROW_KEY).add("count", 1).returnCells());
        assertThatThrownBy(denied::join).hasMessageContaining("has no read grant");
        assertThat(permitted.join().getLong("count")).isEqualTo(++incrementCount);
      }
      client.write(new Append("hidden", ROW_KEY).add("c", value)).join();
      assertThatThrownBy(client::flush).isInstanceOf(RowshardException.class);
      assertThat(admin.get("hidden", ROW_KEY).orElseThrow().getValue("c")).containsExactly(7, 7);
    }
  }

  @Test
  void deniedMutationsDoNotTakeOneAttemptEach() {
    int pairCount = 500;
    try (RowshardClient admin = connect("admin");
        RowshardClient client =
            RowshardClient.connect(
                configureClient("client").linger(Duration.ofSeconds(10)).build())) {
      admin.admin().createTable("mixed", List.of());
      admin.admin().grant("mixed", "client", Set.of(Permission.WRITE, Permission.UPDATE));
      Put conditional =
          new Put("mixed", ROW_KEY).add("c", ROW_KEY).condition(Condition.isAbsent("c"));
      for (int index = 0; index < pairCount; index++) {
        var unused = client.write(conditional);
        unused = client.write(new Increment("mixed", ROW_KEY).add("count", 1));
      }

      assertThatThrownBy(client::flush)
          .hasMessageContainingAll("failure_count=" + pairCount + ";", "has no read grant");
      assertThat(admin.get("mixed", ROW_KEY).orElseThrow().getLong("count")).isEqualTo(pairCount);
      assertThat(client.getMetrics().getWriteRequestCount()).isLessThan(pairCount / 2);
    }
  }

  @Test
  void keyOfAnotherCertificateIsRefused() {
    assertThatThrownBy(
            () ->
                TlsCredentials.load(
                    tlsDirectory.resolve("node/ca.crt"),
                    tlsDirectory.resolve("node/tls.crt"),
                    tlsDirectory.resolve("admin/tls.key")))
        .hasMessageContaining("is not the key of certificate");
  }

  @Test
  void certificateCannotOutlastItsAuthority() throws IOException {
    CertificateAuthority authority = CertificateAuthority.open(tlsDirectory.resolve("authority"));
    assertThatThrownBy(() -> issueIdentity(authority, Role.CLIENT, "late", Duration.ofDays(4000)))
        .hasMessageContaining("after its authority");
  }

  @Test
  void adminReadsMetricsButClientDoesNot() throws Exception {
    for (int port : httpPorts) {
      assertThat(createProbe("client").requestMetrics(port)).isEmpty();
      assertThat(createProbe("admin").requestMetrics(port)).startsWith("HTTP/1.1 200");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"monitor", "client", "admin"})
  void logsFilesAndMetadataNeedRoleNode(String identity) throws Exception {
    for (int port : zooKeeperPorts) {
      assertThat(createProbe(identity).isRefused(port)).as("port %d", port).isTrue();
    }
    List<Method<?, ?>> peerMethods =
        new ArrayList<>(List.of(Methods.PING, Methods.PROBE, Methods.CAPTURE));
    for (Field field : SegmentMethods.class.getFields()) {
      peerMethods.add((Method<?, ?>) field.get(null));
    }
    assertCallsDenied(identity, peerPort, peerMethods);
    assertCallsDenied(
        identity,
        coordinatorPort,
        List.of(
            Methods.REGISTER,
            Methods.WATCH,
            Methods.COMMIT,
            Methods.HEARTBEAT,
            Methods.FIND_GARBAGE));
  }

  @Test
  void administrationNeedsRoleAdmin() throws IOException {
    assertCallsDenied(
        "client",
        clientPort,
        List.of(
            Methods.ADMIN,
            Methods.GET_METRICS,
            Methods.FLUSH_RANGES,
            Methods.VERIFY_STANDBY,
            Methods.UPLOAD_PART,
            Methods.DOWNLOAD_RUNS));
    assertCallsDenied("client", coordinatorPort, List.of(Methods.ADMIN, Methods.GET_METRICS));
  }

  @Test
  void callerWithoutTlsGetsNoResponse() throws IOException {
    for (int port : List.of(clientPort, peerPort, coordinatorPort)) {
      try (NettyRuntime runtime = createRuntime()) {
        assertThat(callAndGetFailure(runtime, null, port, Methods.GET_METRICS).getCode())
            .isNotEqualTo(RpcException.Code.PERMISSION_DENIED);
      }
    }
  }

  @Test
  void callerRefusesAServerOfAnotherAuthority() throws IOException {
    try (NettyRuntime runtime = createRuntime()) {
      assertThat(
              callAndGetFailure(
                  runtime, identities.get("foreign"), clientPort, Methods.GET_METRICS))
          .hasCauseInstanceOf(SSLException.class);
    }
  }

  @Test
  void clientUsesATableOnlyAsGranted() throws IOException {
    Put put = new Put("granted", ROW_KEY).add("c", new byte[] {7});
    try (RowshardClient admin = connect("admin");
        RowshardClient client = connect("client")) {
      admin.admin().createTable("granted", List.of());
      admin.admin().grant("granted", "other", Set.of(Permission.READ));
      assertThatThrownBy(client.write(put)::join).hasMessageContaining("has no grant");
      assertThat(findErrorCode(() -> client.admin().listRanges("granted")))
          .isEqualTo(ErrorCode.PERMISSION_DENIED);
      assertThatThrownBy(client::flush).isInstanceOf(RowshardException.class);
      assertThat(
              findErrorCode(
                  () -> client.admin().grant("granted", "client", Set.of(Permission.READ))))
          .isEqualTo(ErrorCode.PERMISSION_DENIED);

      admin.admin().grant("granted", "client", Set.of(Permission.WRITE));
      client.write(put).join();
      assertThat(client.admin().listTables())
          .filteredOn(table -> table.name().equals("granted"))
          .singleElement()
          .satisfies(table -> assertThat(table.grants()).containsOnlyKeys("client"));
      assertThat(findErrorCode(() -> client.get("granted", ROW_KEY)))
          .isEqualTo(ErrorCode.PERMISSION_DENIED);
      assertThat(
              findErrorCode(
                  () -> client.scan("granted", new byte[0], new byte[0]).iterator().hasNext()))
          .isEqualTo(ErrorCode.PERMISSION_DENIED);

      admin.admin().grant("granted", "client", Set.of(Permission.READ));
      assertThat(client.get("granted", ROW_KEY).orElseThrow().getValue("c")).containsExactly(7);
      admin.admin().revoke("granted", "client", Set.of(Permission.READ));
      assertThat(findErrorCode(() -> client.get("granted", ROW_KEY)))
          .isEqualTo(ErrorCode.PERMISSION_DENIED);
    }
  }

  @Test
  void snapshotsNeedRoleAdminAndRestoreNoGrant() throws IOException {
    try (RowshardClient admin = connect("admin");
        RowshardClient client = connect("client")) {
      admin.admin().createTable("captured", List.of());
      admin.admin().grant("captured", "client", Set.of(Permission.READ));
      admin.admin().createSnapshot("snapshot", List.of("captured"));
      admin.admin().restoreSnapshot("snapshot", "captured", "restored");

      assertThat(
              List.<ThrowingCallable>of(
                  () -> client.admin().createSnapshot("other", List.of("captured")),
                  () -> client.admin().restoreSnapshot("snapshot", "captured", "other"),
                  () -> client.admin().deleteSnapshot("snapshot"),
                  client.admin()::listSnapshots,
                  () -> client.get("restored", ROW_KEY)))
          .map(SecuredClusterTest::findErrorCode)
          .containsOnly(ErrorCode.PERMISSION_DENIED);
      assertThat(client.get("captured", ROW_KEY)).isEmpty();
    }
  }

  @Test
  void everyPageOfALargeRowNeedsTheGrant() throws IOException {
    try (RowshardClient admin = connect("admin");
        NettyRuntime runtime = createRuntime()) {
      admin.admin().createTable("paged", List.of());
      admin.admin().grant("paged", "client", Set.of(Permission.READ));
      byte[] value = new byte[3 << 20];
      admin.write(new Put("paged", ROW_KEY).add("a", value).add("b", value).add("c", value)).join();
      GetMapRequest mapRequest = GetMapRequest.newBuilder().addTableNames("paged").build();
      int ownerPort =
          Address.parse(admin.admin().listRanges("paged").get(0).serverAddress()).port();
      RpcChannel owner = openChannel(runtime, identities.get("client"), ownerPort);
      RangeRoute route =
          runtime
              .call(() -> owner.call(Methods.GET_MAP, mapRequest, CALL_TIMEOUT_NANOS))
              .join()
              .getMap()
              .getRoutes(0);
      GetRequest.Builder request =
          GetRequest.newBuilder()
              .setRangeId(route.getRangeId())
              .setEpoch(route.getEpoch())
              .setRowKey(ByteString.copyFrom(ROW_KEY));
      Callable<CompletableFuture<Long>> readPage =
          () ->
              owner
                  .call(Methods.GET, request.build(), CALL_TIMEOUT_NANOS)
                  .thenApply(ByteBuf::readLong);
      long readId = runtime.call(readPage).join();
      request.setReadId(readId).setPageIndex(1);
      assertThat(runtime.call(readPage).join()).isNotZero().isEqualTo(readId);

      admin.admin().revoke("paged", "client", Set.of(Permission.READ));

      request.setPageIndex(2);
      assertThatThrownBy(runtime.call(readPage)::join).hasMessageContaining("has no read grant");
    }
  }

  private static ErrorCode findErrorCode(ThrowingCallable operation) {
    Throwable failure = catchThrowable(operation);
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    assertThat(cause).isInstanceOf(RowshardException.class);
    return ((RowshardException) cause).getCode();
  }

  private void assertCallsDenied(String identity, int port, List<Method<?, ?>> methods)
      throws IOException {
    try (NettyRuntime runtime = createRuntime()) {
      for (Method<?, ?> method : methods) {
        assertThat(callAndGetFailure(runtime, identities.get(identity), port, method).getCode())
            .as(method.name())
            .isEqualTo(RpcException.Code.PERMISSION_DENIED);
      }
    }
  }

  /** Calls {@code method} with an empty body. */
  private static RpcException callAndGetFailure(
      NettyRuntime runtime, TlsCredentials credentials, int port, Method<?, ?> method)
      throws IOException {
    Method<ByteBuf, ByteBuf> raw =
        new Method<>(method.id(), method.name(), Role.CLIENT, Codec.RAW, Codec.RAW);
    RpcChannel channel = openChannel(runtime, credentials, port);
    CompletableFuture<ByteBuf> response =
        runtime.call(() -> channel.call(raw, Unpooled.EMPTY_BUFFER, CALL_TIMEOUT_NANOS));
    Throwable failure = catchThrowable(response::join);
    assertThat(failure).as(method.name()).hasCauseInstanceOf(RpcException.class);
    return (RpcException) failure.getCause();
  }

  private static RpcChannel openChannel(NettyRuntime runtime, TlsCredentials credentials, int port)
      throws IOException {
    return runtime.call(
        () ->
            new RpcChannel(
                runtime.getEventLoop(),
                ClusterNetwork.createForClient(runtime.createNetwork(credentials)),
                new Address("127.0.0.1", port)));
  }

  private static NettyRuntime createRuntime() {
    return NettyRuntime.create("probe", Throwable::printStackTrace);
  }

  private List<Integer> getProtocolPorts() {
    List<Integer> ports = new ArrayList<>(List.of(clientPort, peerPort, coordinatorPort));
    ports.addAll(zooKeeperPorts);
    return ports;
  }

  private static List<String> findMetricNames(String text) {
    return Pattern.compile("\\b(rowshard|process|jvm)_\\w+")
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .toList();
  }

  private TlsProbe createProbe(String identity) throws Exception {
    return new TlsProbe(identities.get(identity), identities.get("node"));
  }

  private RowshardClient connect(String identity) {
    return RowshardClient.connect(configureClient(identity).build());
  }

  private ClientConfig.Builder configureClient(String identity) {
    return ClientConfig.builder()
        .bootstrapServers(cluster.getBootstrapServers())
        .tls(TlsSettings.fromDirectory(tlsDirectory.resolve(identity)));
  }

  private void issueIdentity(
      CertificateAuthority authority, Role role, String name, Duration validity)
      throws IOException {
    Path directory = tlsDirectory.resolve(name);
    authority.issueCertificate(
        new PeerIdentity(role, name), List.of(), Instant.now().plus(validity), directory);
    identities.put(name, TlsCredentials.load(directory));
  }
}
