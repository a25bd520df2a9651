package io.rowshard.testing.process;

import static io.rowshard.testing.process.Fixtures.awaitFailure;
import static io.rowshard.testing.process.Fixtures.findOwner;
import static io.rowshard.testing.process.Fixtures.toBytes;
import static io.rowshard.testing.process.NetworkFaults.selectReplies;
import static io.rowshard.testing.process.NetworkFaults.selectRequests;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.rowshard.cli.LocalNode;
import io.rowshard.client.Append;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.FlushException;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.testing.process.FaultProxy.LinkFilter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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

/** The outcomes that the public API promises when requests or replies are lost. */
@EnabledOnOs(OS.LINUX)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings(
    "FutureReturnValueIgnored") // The last write shows the effect of the earlier ones.
@Isolated
class ClientFailureApiTest {
  private static final byte[] KEY = toBytes("key");
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);

  private static TestCluster cluster;
  private static FaultProxy proxy;
  private static int tableCount;

  private RowshardClient client;
  private String table;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster =
        TestCluster.start(directory, TestPorts.BASE_PORT, 3, TestCluster.Routing.PROXIED, Map.of());
    proxy = cluster.getProxy();
  }

  @AfterAll
  static void stopCluster() {
    try (TestCluster stopped = cluster) {
      stopped.checkNoProcessFailed();
    }
  }

  @BeforeEach
  void createTable() {
    table = "table-" + tableCount++;
    try (RowshardClient creator = RowshardClient.connect(cluster.getBootstrapServers())) {
      creator.admin().createTable(table, List.of(toBytes("p")));
    }
  }

  @AfterEach
  void closeClient() {
    proxy.heal();
    try {
      client.close(Duration.ZERO);
    } catch (FlushException expected) {
      // Each test has checked the failures that it caused.
    }
  }

  @Test
  void retryAfterLostReplyReturnsOriginalResult() {
    connect(Waits.LIVENESS_TIMEOUT);
    proxy.blockLinks(selectReplies(cluster.getServers()));
    CompletableFuture<WriteResult> increment =
        client.write(new Increment(table, KEY).add("count", 5));
    CompletableFuture<WriteResult> append =
        client.write(new Append(table, KEY).add("log", toBytes("a")));
    Waits.waitUntil("a reply is held", () -> proxy.getHeldBytes() > 0);
    dropHeldBytes();

    assertThat(increment.join().getLong("count")).isEqualTo(5);
    append.join();
    assertThat(client.getMetrics().getRetriedRowCount()).isPositive();
    assertThat(client.get(table, KEY).orElseThrow().getLong("count")).isEqualTo(5);
    assertThat(client.get(table, KEY).orElseThrow().getValue("log")).isEqualTo(toBytes("a"));
  }

  @Test
  void resolveFindsIncrementWhoseReplyWasLost() {
    connect(SHORT_TIMEOUT);
    // On a slow machine, an increment may reach the server only after its deadline.
    Waits.waitUntil(
        "an increment is saved without a reply",
        () -> assertDoesNotThrow(this::resolveIncrementWithoutReply) == WriteStatus.SAVED);
  }

  /** Checks the resolved status against the counter, which must be absent before the call. */
  private WriteStatus resolveIncrementWithoutReply() {
    WriteException failure =
        failAsUnknown(
            selectReplies(cluster.getServers()), new Increment(table, KEY).add("count", 5));
    assertThat(client.resolve(failure))
        .as("while the range is unreachable")
        .isEqualTo(WriteStatus.UNKNOWN);
    dropHeldBytes();
    saveMutation(new Put(table, KEY).add("later", KEY));

    WriteStatus status = awaitResolution(failure);
    assertThat(awaitResolution(failure)).isEqualTo(status);
    assertThat(readCount()).isEqualTo(status == WriteStatus.SAVED ? 5 : 0);
    return status;
  }

  @Test
  void resolveFindsIncrementWhoseRequestWasLost() {
    connect(SHORT_TIMEOUT);
    WriteException failure =
        failAsUnknown(
            selectRequests(cluster.getServers()), new Increment(table, KEY).add("count", 5));
    dropHeldBytes();
    saveMutation(new Put(table, KEY).add("later", KEY));

    assertThat(awaitResolution(failure)).isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(readCount()).isZero();
  }

  @Test
  void resolveReturnsUnknownForDelete() {
    connect(SHORT_TIMEOUT);
    WriteException failure =
        failAsUnknown(selectReplies(cluster.getServers()), new Delete(table, KEY));
    dropHeldBytes();

    assertThat(client.resolve(failure)).isEqualTo(WriteStatus.UNKNOWN);
  }

  @Test
  void readsAndAdminCallsThrowAfterDeliveryTimeout() {
    connect(SHORT_TIMEOUT);
    proxy.blockLinks(selectRequests(cluster.getServers()));

    assertThatThrownBy(() -> client.get(table, KEY))
        .isInstanceOf(RowshardException.class)
        .hasMessageContaining(table);
    assertThatThrownBy(() -> Fixtures.readRows(client.scan(table, KEY, Fixtures.UNBOUNDED)))
        .isInstanceOf(RowshardException.class);
    assertThatThrownBy(() -> client.admin().flushTable(table))
        .isInstanceOf(RowshardException.class);
  }

  @Test
  void closeWithTimeoutFailsPendingRowsWithTheirStatus() {
    connect(Waits.LIVENESS_TIMEOUT);
    proxy.blockLinks(selectReplies(cluster.getServers()));
    CompletableFuture<WriteResult> sent = client.write(new Increment(table, KEY).add("count", 1));
    Waits.waitUntil("a reply is held", () -> proxy.getHeldBytes() > 0);
    CompletableFuture<WriteResult> queued =
        client.write(new Increment(table, KEY).add("count", 10));

    FlushException failure =
        catchThrowableOfType(FlushException.class, () -> client.close(Duration.ofMillis(100)));
    proxy.heal();

    assertThat(failure.getFailureCount()).isEqualTo(2);
    assertThat(awaitFailure(sent).getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(awaitFailure(queued).getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(readCount()).isEqualTo(1);
  }

  @Test
  void unresponsiveServerFailsItsOwnRowsWhileOthersFlow() {
    connect(Waits.LIVENESS_TIMEOUT);
    byte[] healthyKey = toBytes("z");
    List<String> addresses = cluster.getServerAddresses();
    client.admin().moveRange(table, KEY, addresses.get(0));
    client.admin().moveRange(table, healthyKey, addresses.get(1));
    assertThat(findOwner(client, table, KEY)).isEqualTo(addresses.get(0));
    proxy.blockLinks(selectReplies(cluster.getServers().subList(0, 1)));

    // Four times the buffer: without a bound on the server's share, write would block.
    List<CompletableFuture<WriteResult>> slowWrites =
        IntStream.range(0, 1_000)
            .mapToObj(i -> client.write(new Put(table, KEY).add("c", new byte[1_024])))
            .toList();
    for (int i = 0; i < 1_000; i++) {
      client.write(new Increment(table, healthyKey).add("count", 1));
    }
    long count =
        client.write(new Increment(table, healthyKey).add("count", 1)).join().getLong("count");

    assertThat(count).isEqualTo(1_001);
    assertThat(slowWrites.get(0)).isNotDone();
    WriteException refused = awaitFailure(slowWrites.get(999));
    assertThat(refused.getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(refused.getCode()).isEqualTo(ErrorCode.BUFFER_FULL);
  }

  @Test
  void writeIsNotSavedWithOnlyTwoMachines() {
    connect(SHORT_TIMEOUT);
    int ownerIndex = cluster.getServerAddresses().indexOf(findOwner(client, table, KEY));
    LocalNode follower = cluster.getServers().get((ownerIndex + 1) % 3);

    cluster.kill(follower);
    try {
      assertThat(awaitFailure(client.write(new Put(table, KEY).add("c", KEY))).getCode())
          .isEqualTo(ErrorCode.TIMEOUT);
    } finally {
      cluster.start(follower);
    }
    saveMutation(new Put(table, KEY).add("c", KEY));
  }

  /** Connects, and saves a row so that the client knows the range and holds a connection to it. */
  private void connect(Duration deliveryTimeout) {
    client =
        RowshardClient.connect(
            ClientConfig.builder()
                .bootstrapServers(cluster.getBootstrapServers())
                .linger(Duration.ZERO)
                .deliveryTimeout(deliveryTimeout)
                .bufferBytes(256 << 10)
                .build());
    saveMutation(new Put(table, KEY).add("first", KEY));
  }

  /** Repeats an idempotent mutation, because a slow machine may exceed {@link #SHORT_TIMEOUT}. */
  private void saveMutation(Mutation mutation) {
    Waits.waitUntil(
        "a write is saved",
        () -> client.write(mutation).handle((result, error) -> error == null).join());
  }

  private WriteException failAsUnknown(LinkFilter blockedLinks, Mutation mutation) {
    proxy.blockLinks(blockedLinks);
    WriteException failure = awaitFailure(client.write(mutation));
    assertThat(failure.getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    return failure;
  }

  private WriteStatus awaitResolution(WriteException failure) {
    return Waits.waitForValue(
        "the write is resolved",
        () -> Optional.of(client.resolve(failure)).filter(status -> status != WriteStatus.UNKNOWN));
  }

  private long readCount() {
    try (RowshardClient reader = RowshardClient.connect(cluster.getBootstrapServers())) {
      return reader.get(table, KEY).orElseThrow().getLong("count");
    }
  }

  private static void dropHeldBytes() {
    proxy.resetLinks(selectRequests(cluster.getServers()));
    proxy.heal();
  }
}
