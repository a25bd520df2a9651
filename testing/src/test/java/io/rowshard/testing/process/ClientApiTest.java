package io.rowshard.testing.process;

import static io.rowshard.testing.history.SecretSearch.createSecret;
import static io.rowshard.testing.process.Fixtures.UNBOUNDED;
import static io.rowshard.testing.process.Fixtures.awaitFailure;
import static io.rowshard.testing.process.Fixtures.readKeys;
import static io.rowshard.testing.process.Fixtures.readRows;
import static io.rowshard.testing.process.Fixtures.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.rowshard.client.Append;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.ClientMetrics;
import io.rowshard.client.ClientResources;
import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.FlushException;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.RangeLocation;
import io.rowshard.client.Row;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.runtime.Address;
import io.rowshard.testing.history.ModelTable;
import io.rowshard.testing.history.SecretSearch;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The public API against a healthy cluster of real processes. Each test has a table of its own. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("FutureReturnValueIgnored") // A later flush or close reports any failure.
@Isolated
class ClientApiTest {
  private static final int MIB = 1 << 20;
  private static final byte[] KEY = toBytes("key");
  private static final Executor NEW_THREAD = task -> new Thread(task).start();

  private static TestCluster cluster;
  private static Path clusterDirectory;
  private static int tableCount;

  private RowshardClient client;
  private String table;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    clusterDirectory = directory;
    cluster =
        TestCluster.start(directory, TestPorts.BASE_PORT, 3, TestCluster.Routing.DIRECT, Map.of());
  }

  @AfterAll
  static void stopCluster() {
    try (TestCluster stopped = cluster) {
      stopped.checkNoProcessFailed();
    }
  }

  @BeforeEach
  void createTable() {
    client = RowshardClient.connect(cluster.getBootstrapServers());
    table = "table-" + tableCount++;
    client.admin().createTable(table, List.of(toBytes("g"), toBytes("p")));
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void purgeLeavesNoDeletedRowInAnyFile() throws IOException {
    int rowCount = 2_000;
    for (int index = 0; index < rowCount; index++) {
      byte[] secret = createSecret(index);
      byte[] rowKey = Bytes.concat(toBytes(index % 2 == 0 ? "kept/" : "left/"), secret);
      client.write(new Append(table, rowKey).add(secret, secret).idempotencyKey(secret));
      if (index == rowCount / 2) {
        client.flush();
        client.admin().splitRange(table, toBytes("left/secret<5"));
      }
    }
    client.flush();
    assertThat(client.deletePrefix(table, toBytes("left/"))).isEqualTo(rowCount / 2);
    assertThat(findStoredSecrets()).hasSize(rowCount);

    client.admin().purgeTable(table);

    assertThat(findStoredSecrets())
        .containsExactlyElementsOf(
            IntStream.range(0, rowCount / 2).mapToObj(index -> 2 * index).toList());
  }

  private static Set<Integer> findStoredSecrets() throws IOException {
    Set<Integer> secrets = new TreeSet<>();
    for (Path path : MoreFiles.fileTraverser().breadthFirst(clusterDirectory)) {
      try {
        if (Files.isRegularFile(path)) {
          secrets.addAll(SecretSearch.findSecrets(Files.readAllBytes(path)));
        }
      } catch (NoSuchFileException e) {
        return findStoredSecrets(); // The file may have been renamed.
      }
    }
    return secrets;
  }

  @Test
  void putReplacesOnlyItsOwnCells() {
    client.write(new Put(table, KEY).add("größe", toBytes("old")).add("kept", toBytes("kept")));
    client
        .write(new Put(table, KEY).add(toBytes("größe"), toBytes("new")).add("empty", new byte[0]))
        .join();

    Row row = getRow();
    assertThat(row.getKey()).isEqualTo(KEY);
    assertThat(row.getColumns())
        .containsExactly(toBytes("empty"), toBytes("größe"), toBytes("kept"));
    assertThat(row.getValue("größe")).isEqualTo(toBytes("new"));
    assertThat(row.getValue(toBytes("kept"))).isEqualTo(toBytes("kept"));
    assertThat(row.getValue("empty")).isEmpty();
    assertThat(row.getValue("absent")).isNull();
    assertThat(client.get(table, toBytes("absent"))).isEmpty();
  }

  @Test
  void incrementReturnsNewValuesOfBigEndianCells() {
    client.write(new Put(table, KEY).add("z", Longs.toByteArray(256)));
    WriteResult result = client.write(new Increment(table, KEY).add("z", -1).add("a", 5)).join();

    assertThat(result.getLong("z")).isEqualTo(255);
    assertThat(result.getLong(toBytes("a"))).isEqualTo(5);
    assertThat(getRow().getValue("a")).containsExactly(0, 0, 0, 0, 0, 0, 0, 5);
    assertThat(getRow().getLong("z")).isEqualTo(255);
  }

  @Test
  void appendContinuesValueAcrossFlush() {
    client.write(new Append(table, KEY).add("log", toBytes("a"))).join();
    client.admin().flushTable(table);
    client.write(new Append(table, KEY).add("log", toBytes("b"))).join();

    assertThat(getRow().getValue("log")).isEqualTo(toBytes("ab"));
  }

  @Test
  void deleteRemovesColumnsOrWholeRow() {
    client.write(new Put(table, KEY).add("a", KEY).add("b", KEY));
    client.write(new Delete(table, KEY).add("a")).join();
    assertThat(getRow().getColumns()).containsExactly(toBytes("b"));

    client.write(new Delete(table, KEY)).join();
    assertThat(client.get(table, KEY)).isEmpty();
    assertThat(readRows(client.scan(table, UNBOUNDED, UNBOUNDED))).isEmpty();
  }

  @Test
  void writeCopiesArraysBeforeItReturns() {
    byte[] key = KEY.clone();
    byte[] column = toBytes("column");
    byte[] value = toBytes("value");
    try (RowshardClient lingering = connectLingering()) {
      lingering.write(new Put(table, key).add(column, value));
      Stream.of(key, column, value).forEach(array -> Arrays.fill(array, (byte) 0));
    }
    assertThat(getRow().getValue("column")).isEqualTo(toBytes("value"));
  }

  @Test
  void scanHonorsBoundsAndLimitAcrossRanges() {
    Stream.of("z", "a", "g", "p", "h", "é")
        .forEach(key -> client.write(new Put(table, toBytes(key)).add("c", KEY)));
    client.flush();

    // The first byte of "é" is negative as a signed byte.
    assertThat(readKeys(client.scan(table, UNBOUNDED, UNBOUNDED)))
        .containsExactly("a", "g", "h", "p", "z", "é");
    assertThat(readKeys(client.scan(table, toBytes("g"), toBytes("p")))).containsExactly("g", "h");
    assertThat(readKeys(client.scan(table, UNBOUNDED, toBytes("g")))).containsExactly("a");
    assertThat(readKeys(client.scan(table, toBytes("h"), UNBOUNDED, 2))).containsExactly("h", "p");
    assertThat(readKeys(client.scan(table, toBytes("h"), toBytes("h")))).isEmpty();
    assertThat(readKeys(client.scan(table, UNBOUNDED, UNBOUNDED, 0))).isEmpty();
  }

  @Test
  void scanContinuesAcrossMoveAndSplit() {
    List<String> keys = IntStream.range(0, 4_000).mapToObj("a%04d"::formatted).toList();
    keys.forEach(key -> client.write(new Put(table, toBytes(key)).add("c", new byte[4_000])));
    client.flush();

    List<byte[]> scannedKeys = new ArrayList<>();
    try (RowScanner scanner = client.scan(table, UNBOUNDED, UNBOUNDED)) {
      Iterator<Row> rows = scanner.iterator();
      scannedKeys.add(rows.next().getKey());
      client.admin().splitRange(table, toBytes("a3000"));
      moveRange(toBytes("a0000"));
      rows.forEachRemaining(row -> scannedKeys.add(row.getKey()));
    }
    assertThat(scannedKeys.toArray()).isEqualTo(keys.stream().map(Fixtures::toBytes).toArray());
  }

  @Test
  void idempotencyKeySuppressesReplayByAnotherClient() {
    Increment increment =
        new Increment(table, KEY).add("count", 3).idempotencyKey(toBytes("event-1"));
    Append append =
        new Append(table, KEY).add("log", toBytes("x")).idempotencyKey(toBytes("event-2"));
    assertThat(client.write(increment).join().isDuplicate()).isFalse();
    assertThat(client.write(append).join().isDuplicate()).isFalse();
    client.admin().splitRange(table, KEY);
    moveRange(KEY);

    try (RowshardClient restarted = RowshardClient.connect(cluster.getBootstrapServers())) {
      restarted.write(new Increment(table, KEY).add("count", 10));
      assertThat(restarted.write(append).join().isDuplicate()).isTrue();
      assertThat(restarted.write(increment).join().isDuplicate()).isTrue();
      assertThat(restarted.write(increment).join().getLong("count")).isEqualTo(3);
      assertThat(getRow().getLong("count")).isEqualTo(13);
      assertThat(getRow().getValue("log")).isEqualTo(toBytes("x"));
      assertThat(getRow().getColumns()).hasSize(2);

      restarted.write(new Delete(table, KEY));
      restarted.write(increment).join();
      assertThat(client.get(table, KEY)).isEmpty();

      Increment otherRow =
          new Increment(table, toBytes("other")).add("count", 7).idempotencyKey(toBytes("event-1"));
      assertThat(restarted.write(otherRow).join().getLong("count")).isEqualTo(7);
    }
  }

  @Test
  void usedIdempotencyKeyRejectsDifferentMutation() {
    client.write(new Increment(table, KEY).add("cents", 7).idempotencyKey(toBytes("e1"))).join();
    Append append = new Append(table, KEY).add("log", toBytes("x")).idempotencyKey(toBytes("e1"));

    WriteException failure = awaitFailure(client.write(append));

    assertThat(failure.getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(failure).hasMessageContaining("idempotency key \"e1\"");
    assertThatThrownBy(client::flush).isInstanceOf(FlushException.class);
    assertThat(getRow().getColumns()).hasSize(1);
  }

  static Stream<Arguments> provideInvalidMutations() {
    return Stream.of(
        createCase("row key", "4097", name -> new Put(name, new byte[4097]).add("c", KEY)),
        createCase("row key", "empty", name -> new Put(name, new byte[0]).add("c", KEY)),
        createCase("column name", "1025", name -> new Put(name, KEY).add(new byte[1025], KEY)),
        createCase("cell", "10485761", name -> new Put(name, KEY).add("c", new byte[10 * MIB + 1])),
        createCase(
            "mutation",
            "16777216",
            name -> new Put(name, KEY).add("c", new byte[9 * MIB]).add("d", new byte[9 * MIB])),
        createCase("no column", "Put", name -> new Put(name, KEY)),
        createCase("no-such-table", "table", name -> new Put("no-such-table", KEY).add("c", KEY)),
        createCase(
            "overflow",
            "Increment",
            name -> new Increment(name, KEY).add("a", 1).add("count", Long.MAX_VALUE)),
        createCase("3 bytes", "text", name -> new Increment(name, KEY).add("a", 1).add("text", 1)),
        createCase(
            "cell",
            "10485763",
            name -> new Append(name, KEY).add("a", KEY).add("text", new byte[10 * MIB])));
  }

  private static Arguments createCase(
      String cause, String detail, Function<String, Mutation> factory) {
    return argumentSet(cause + ", " + detail, cause, detail, factory);
  }

  @ParameterizedTest
  @MethodSource("provideInvalidMutations")
  void invalidMutationFailsAloneAndNamesItsCause(
      String cause, String detail, Function<String, Mutation> factory) {
    Mutation invalid = factory.apply(table);
    client.write(new Put(table, KEY).add("text", KEY));
    client.write(new Increment(table, KEY).add("count", 1));
    CompletableFuture<WriteResult> rejected = client.write(invalid);
    CompletableFuture<WriteResult> later = client.write(new Increment(table, KEY).add("count", 1));

    FlushException flushFailure = catchThrowableOfType(FlushException.class, client::flush);

    WriteException failure = awaitFailure(rejected);
    assertThat(failure).hasMessageContainingAll(cause, detail);
    assertThat(failure.getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(failure.getMutation()).isEqualTo(invalid);
    assertThat(client.resolve(failure)).isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(flushFailure.getFailures()).containsExactly(failure);
    assertThat(later.join().getLong("count")).isEqualTo(2);
    assertThat(getRow().getColumns()).containsExactly(toBytes("count"), toBytes("text"));
  }

  @Test
  void acceptsValuesAtTheirLimits() {
    byte[] key = new byte[4096];
    byte[] column = new byte[1024];
    byte[] value = new byte[10 * MIB];
    new SplittableRandom(1).nextBytes(value);

    client.write(new Put(table, key).add(column, value)).join();
    client.admin().flushTable(table);

    assertThat(Arrays.mismatch(client.get(table, key).orElseThrow().getValue(column), value))
        .isEqualTo(-1);
  }

  @Test
  void flushAndCloseReportEachFailureOnce() {
    RowshardClient failing = RowshardClient.connect(cluster.getBootstrapServers());
    IntStream.range(0, 5_000).forEach(i -> failing.write(new Put(table, KEY)));

    FlushException first = catchThrowableOfType(FlushException.class, failing::flush);
    failing.flush();
    failing.write(new Put(table, KEY));
    FlushException second = catchThrowableOfType(FlushException.class, failing::close);

    assertThat(first.getFailureCount()).isEqualTo(5_000);
    assertThat(first.getFailures()).hasSize(5_000);
    assertThat(second.getFailureCount()).isEqualTo(1);
    assertThat(awaitFailure(failing.write(new Put(table, KEY).add("c", KEY))).getCode())
        .isEqualTo(ErrorCode.CLIENT_CLOSED);
  }

  @Test
  void closeFlushesLingeringRowsInOneRequestPerServer() {
    ClientMetrics metrics =
        Waits.waitForValue(
            "a client closes without a retry",
            () ->
                Optional.of(assertDoesNotThrow(this::writeLingeringRowsAndClose))
                    .filter(each -> each.getRetriedRowCount() == 0));

    assertThat(metrics.getWriteRequestCount()).isBetween(1L, 3L);
    assertThat(metrics.getLocationRequestCount()).isPositive();
  }

  private ClientMetrics writeLingeringRowsAndClose() {
    RowshardClient lingering = connectLingering();
    lingering.get(table, KEY);
    List<CompletableFuture<WriteResult>> writes =
        IntStream.range(0, 26)
            .mapToObj(
                i -> lingering.write(new Put(table, new byte[] {(byte) ('a' + i)}).add("c", KEY)))
            .toList();

    lingering.close();

    assertThat(writes).allSatisfy(write -> assertThat(write).isCompleted());
    assertThat(readRows(client.scan(table, UNBOUNDED, UNBOUNDED))).hasSize(26);
    return lingering.getMetrics();
  }

  @Test
  void incrementsFromManyThreadsCountExactlyOnceDuringFlushes() {
    Queue<CompletableFuture<WriteResult>> writes = new ConcurrentLinkedQueue<>();
    try (RowshardClient shared =
        RowshardClient.connect(createConfig().bufferBytes(16 << 10).build())) {
      Runnable writer =
          () -> {
            for (int i = 1; i <= 1_000; i++) {
              writes.add(shared.write(new Increment(table, KEY).add("count", 1)));
              if (i % 97 == 0) {
                shared.flush();
              }
            }
          };
      IntStream.range(0, 8)
          .mapToObj(i -> CompletableFuture.runAsync(writer, NEW_THREAD))
          .toList()
          .forEach(CompletableFuture::join);
    }

    assertThat(writes.stream().mapToLong(write -> write.join().getLong("count")).sorted().toArray())
        .isEqualTo(LongStream.rangeClosed(1, 8_000).toArray());
  }

  @Test
  void callbackMayWriteFlushAndRead() {
    long count =
        client
            .write(new Increment(table, KEY).add("count", 1))
            .thenApply(
                result -> {
                  client.write(new Increment(table, KEY).add("count", 1));
                  client.flush();
                  return getRow().getLong("count");
                })
            .join();

    assertThat(count).isEqualTo(2);
  }

  @Test
  void bulkLoadIsBlockedInsteadOfFailed() {
    try (RowshardClient bulk =
        RowshardClient.connect(createConfig().bufferBytes(256 << 10).build())) {
      for (long i = 0; i < 30_000; i++) {
        bulk.write(new Put(table, Longs.toByteArray(i)).add("c", new byte[1_000]));
      }
    }
    assertThat(readRows(client.scan(table, UNBOUNDED, UNBOUNDED))).hasSize(30_000);
  }

  @Test
  void listsRangesAndRejectsUnknownOrExistingTables() {
    List<RangeLocation> ranges = client.admin().listRanges(table);

    assertThat(ranges)
        .extracting(RangeLocation::startKey)
        .containsExactly(UNBOUNDED, toBytes("g"), toBytes("p"));
    assertThat(ranges)
        .extracting(RangeLocation::endKey)
        .containsExactly(toBytes("g"), toBytes("p"), UNBOUNDED);
    assertThat(ranges)
        .extracting(RangeLocation::serverAddress)
        .isSubsetOf(cluster.getServerAddresses());
    assertThatThrownBy(() -> client.admin().createTable(table, List.of()))
        .isInstanceOf(RowshardException.class)
        .hasMessageContaining(table);
    assertThatThrownBy(() -> client.get("no-such-table", KEY))
        .isInstanceOf(RowshardException.class)
        .hasMessageContaining("no-such-table");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void clientsThatShareResourcesEachOpenOneSocketPerServer() {
    client.close();
    Set<SocketOwners.PortPair> earlierSockets = listOwnSockets();
    try (ClientResources resources = ClientResources.create(1);
        RowshardClient first = RowshardClient.connect(createConfig().resources(resources).build());
        RowshardClient second =
            RowshardClient.connect(createConfig().resources(resources).build())) {
      for (RowshardClient sharing : List.of(first, second)) {
        Stream.of("a", "h", "z")
            .forEach(key -> sharing.write(new Put(table, toBytes(key)).add("c", KEY)));
        sharing.flush();
        assertThat(readRows(sharing.scan(table, UNBOUNDED, UNBOUNDED))).hasSize(3);
        assertThat(sharing.admin().listRanges(table)).hasSize(3);
      }

      List<String> peers =
          listOwnSockets().stream()
              .filter(socket -> !earlierSockets.contains(socket))
              .map(socket -> "127.0.0.1:" + socket.remotePort())
              .toList();
      assertThat(peers).isSubsetOf(cluster.getServerAddresses());
      assertThat(cluster.getServerAddresses())
          .allSatisfy(
              address -> assertThat(peers).filteredOn(address::equals).hasSizeLessThanOrEqualTo(2));
      assertThat(peers).filteredOn(findOwner(KEY)::equals).hasSize(2);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "7fffffff010100000001", // The length is far above the limit.
        "02000001010100000001", // The length is one byte above the limit of 32 MiB.
        "ffffffff010100000001", // The length is negative.
        "00000000", // The frame has no header.
        "00000006630100000001", // The version is unknown.
        "0000000701ff00000000ff", // The handshake is truncated.
        "00000009010100000001ffffff", // The body is truncated.
        "474554202f20485454502f312e310d0a0d0a" // The protocol is HTTP.
      })
  void malformedFrameClosesOnlyItsOwnConnection(String frame) throws IOException {
    client.write(new Increment(table, KEY).add("count", 1)).join();
    String owner = findOwner(KEY);

    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), Address.parse(owner).port())) {
      socket.setSoTimeout((int) Waits.LIVENESS_TIMEOUT.toMillis());
      String handshake =
          "0000000a01ff00000000" + "10%1$02x18%1$02x".formatted(ClusterNetwork.PROTOCOL_VERSION);
      socket.getOutputStream().write(HexFormat.of().parseHex(handshake));
      DataInputStream input = new DataInputStream(socket.getInputStream());
      input.skipNBytes(input.readInt()); // The server's handshake.
      socket.getOutputStream().write(HexFormat.of().parseHex(frame));
      assertThat(isClosedByPeer(socket)).isTrue();
    }

    assertThat(client.write(new Increment(table, KEY).add("count", 1)).join().getLong("count"))
        .isEqualTo(2);
    cluster.checkNoProcessFailed();
  }

  /** The history checker gives each row one kind of mutation; this test mixes them on each cell. */
  @Test
  void mixedMutationsMatchModelAcrossFlushesSplitsAndMoves() {
    SplittableRandom random = new SplittableRandom(1);
    ModelTable model = new ModelTable();
    for (int round = 0; round < 12; round++) {
      for (int i = 0; i < 300; i++) {
        Mutation mutation = generateMutation(random);
        model.applyMutation(mutation);
        client.write(mutation);
      }
      client.flush();
      switch (round % 4) {
        case 1 -> moveRange(generateKey(random));
        case 2 -> client.admin().splitRange(table, new byte[] {(byte) ('b' + 2 * round), 1});
        default -> client.admin().flushTable(table);
      }
      assertThat(readRows(client.scan(table, UNBOUNDED, UNBOUNDED)))
          .as("round %d", round)
          .isEqualTo(model.scanRows(UNBOUNDED, UNBOUNDED, Integer.MAX_VALUE));
    }
  }

  /** Increments and appends use different columns, so that every mutation is valid. */
  private Mutation generateMutation(SplittableRandom random) {
    byte[] key = generateKey(random);
    byte[] value = Longs.toByteArray(random.nextInt());
    String column = random.nextBoolean() ? "count" : "log";
    return switch (random.nextInt(8)) {
      case 0 -> new Delete(table, key);
      case 1 -> new Delete(table, key).add(column);
      case 2, 3 -> new Put(table, key).add(column, value);
      case 4, 5 -> new Increment(table, key).add("count", random.nextInt());
      default -> new Append(table, key).add("log", value);
    };
  }

  private static byte[] generateKey(SplittableRandom random) {
    return new byte[] {(byte) ('a' + random.nextInt(26)), (byte) random.nextInt(4)};
  }

  private static boolean isClosedByPeer(Socket socket) throws IOException {
    try {
      return socket.getInputStream().read() == -1;
    } catch (SocketException reset) {
      return true;
    }
  }

  private static Set<SocketOwners.PortPair> listOwnSockets() {
    return SocketOwners.findOwners(List.of(ProcessHandle.current().pid()), "127.0.0.1").keySet();
  }

  private Row getRow() {
    return client.get(table, KEY).orElseThrow();
  }

  private String findOwner(byte[] key) {
    try (RowshardClient locator = RowshardClient.connect(cluster.getBootstrapServers())) {
      return Fixtures.findOwner(locator, table, key);
    }
  }

  private void moveRange(byte[] key) {
    List<String> addresses = cluster.getServerAddresses();
    client
        .admin()
        .moveRange(
            table, key, addresses.get((addresses.indexOf(findOwner(key)) + 1) % addresses.size()));
  }

  private static ClientConfig.Builder createConfig() {
    return ClientConfig.builder().bootstrapServers(cluster.getBootstrapServers());
  }

  /** Returns a client that sends nothing during a test unless it is flushed or closed. */
  private static RowshardClient connectLingering() {
    return RowshardClient.connect(
        createConfig()
            .linger(Duration.ofMinutes(10))
            .deliveryTimeout(Duration.ofMinutes(20))
            .build());
  }
}
