package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.Delete;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowPage;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.CancelReadRequest;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A row that takes several responses is read as one snapshot. */
@ForEachSeed
final class LargeRowScenarioTest {
  private static final int COLUMN_COUNT = 8;
  private static final int VALUE_BYTES = 8 << 20;

  private final Scenario scenario;

  LargeRowScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(4, ""), 1L << 30);
  }

  /** Leaves the columns 1 to 7, with newer changes in the memtable than in the runs. */
  @BeforeEach
  void growRow() {
    scenario.save(new Delete(TABLE, KEY));
    for (int column = 0; column < COLUMN_COUNT; column++) {
      scenario.save(new Put(TABLE, KEY).add("c" + column, createValue(column)));
    }
    scenario.flushTable();
    scenario.save(new Delete(TABLE, KEY).add("c0"));
    scenario.save(new Put(TABLE, KEY).add("c1", createValue(-1)));
  }

  private static byte[] createValue(int content) {
    byte[] value = new byte[VALUE_BYTES];
    Arrays.fill(value, (byte) content);
    return value;
  }

  private static void assertGrownRow(Row row) {
    assertColumns(row, 1, 2, 3, 4, 5, 6, 7);
  }

  private static void assertColumns(Row row, int... columns) {
    assertThat(row.getColumns()).hasSize(columns.length);
    for (int column : columns) {
      byte[] expected = createValue(column == 1 ? -1 : column);
      assertThat(Arrays.mismatch(row.getValue("c" + column), expected)).isEqualTo(-1);
    }
  }

  @Test
  void getKeepsItsSnapshotDespiteWriteAndFlushBetweenPages() {
    assertGrownRow(getWithDeleteBetweenPages(scenario::flushTable));
  }

  @Test
  void getReturnsOnlyTheNewSnapshotAfterWriteAndCrashBetweenPages() {
    assertColumns(getWithDeleteBetweenPages(scenario::crashOwner), 1, 3, 4, 5, 6);
  }

  @Test
  void getReturnsOnlyTheNewSnapshotAfterWriteAndMoveBetweenPages() {
    Runnable move = () -> scenario.simulation.await(scenario.startMove(scenario.findOtherServer()));
    assertColumns(getWithDeleteBetweenPages(move), 1, 3, 4, 5, 6);
  }

  @Test
  void getReturnsOnlyTheNewSnapshotAfterWriteAndSplitBetweenPages() {
    Runnable split = () -> scenario.simulation.await(scenario.startSplit());
    assertColumns(getWithDeleteBetweenPages(split), 1, 3, 4, 5, 6);
  }

  @Test
  void replacedRunsAreDeletedOnlyAfterTheGetThatUsesThem() {
    scenario.flushTable();
    scenario.save(new Put(TABLE, KEY).add("c8", createValue(8)));
    scenario.flushTable();
    Runnable compaction =
        () -> {
          long earlierCount = scenario.getCount("storage.compaction.runs");
          while (scenario.getCount("storage.compaction.runs") == earlierCount) {
            scenario.simulation.await(scenario.observer.write(Scenario.createPut("later")));
            scenario.simulation.await(scenario.getAdmin().flushTable(TABLE));
          }
          scenario.simulation.runFor(Duration.ofSeconds(5));
          assertThat(scenario.getRange().getManifest().getPinnedFilesList()).isNotEmpty();
        };

    assertColumns(getWithDeleteBetweenPages(compaction), 1, 2, 3, 4, 5, 6, 7, 8);

    scenario.simulation.runFor(Duration.ofSeconds(2));
    assertThat(scenario.getRange().getManifest().getPinnedFilesList()).isEmpty();
  }

  /** Stalls a get after two pages, deletes columns 2 and 7, and runs {@code fault}. */
  private Row getWithDeleteBetweenPages(Runnable fault) {
    AtomicInteger pageCount = new AtomicInteger();
    scenario.network.setFrameFilter(
        (source, target, content) ->
            source == scenario.clientMachine
                    && Scenario.getMethodId(content) == Methods.GET.id()
                    && pageCount.incrementAndGet() > 2
                ? Verdict.DISCARD_REST
                : Verdict.DELIVER);
    CompletableFuture<Optional<Row>> get = scenario.client.get(TABLE, KEY);
    scenario.simulation.runUntil(() -> pageCount.get() > 2);

    scenario.simulation.await(scenario.observer.write(new Delete(TABLE, KEY).add("c2").add("c7")));
    fault.run();
    assertThat(get).isNotDone();
    scenario.network.setFrameFilter((source, target, content) -> Verdict.DELIVER);

    return scenario.simulation.await(get).orElseThrow();
  }

  @Test
  void scanReturnsRowBetweenItsNeighbors() {
    scenario.save(new Put(TABLE, toBytes("a")).add("value", toBytes("before")));
    scenario.save(new Put(TABLE, toBytes("z")).add("value", toBytes("after")));

    List<Row> rows = new ArrayList<>();
    for (byte[] startKey = {}; startKey != null; ) {
      RowPage page =
          scenario.simulation.await(scenario.client.scanPage(TABLE, startKey, new byte[0], 10));
      rows.addAll(page.rows());
      startKey = page.nextStartKey();
    }

    assertThat(rows).extracting(Row::getKey).containsExactly(toBytes("a"), KEY, toBytes("z"));
    assertGrownRow(rows.get(1));
  }

  @Test
  void getFailsBeforeRowExhaustsClientHeapAndIsCancelled() {
    ClientCore client =
        createClient(ClientTuning.defaults().toBuilder().maxRowBytes(20_000_000).build());

    assertThatThrownBy(() -> scenario.simulation.await(client.get(TABLE, KEY)))
        .hasMessageContaining("row=row: the row needs more than 20000000 bytes");

    assertGetIsNotDelayed(scenario.observer);
  }

  @Test
  void retryEndsReadWhoseFirstPageWasLost() {
    AtomicInteger pageCount = new AtomicInteger();
    scenario.network.setFrameFilter(
        (source, target, content) ->
            content.remaining() >= VALUE_BYTES && pageCount.incrementAndGet() == 1
                ? Verdict.DISCARD_REST
                : Verdict.DELIVER);
    long timeoutNanos = Duration.ofMillis(300).toNanos();

    assertGetIsNotDelayed(
        createClient(
            ClientTuning.defaults().toBuilder().requestTimeoutNanos(timeoutNanos).build()));
  }

  @Test
  void cancellationEndsReadWhoseFirstPageIsInProgress() {
    RpcChannel channel = scenario.openChannel(scenario.getOwner());
    GetRequest get =
        GetRequest.newBuilder()
            .setRangeId(scenario.getRange().getRangeId())
            .setEpoch(scenario.getRange().getEpoch())
            .setRowKey(ByteString.copyFrom(KEY))
            .setOperationId(1)
            .build();
    CancelReadRequest cancel = CancelReadRequest.newBuilder().setOperationId(1).build();
    long timeoutNanos = Scenario.DELIVERY_TIMEOUT.toNanos();

    CompletableFuture<?> firstPage = channel.call(Methods.GET, get, timeoutNanos);
    scenario.simulation.await(channel.call(Methods.CANCEL_READ, cancel, timeoutNanos));
    assertThat(firstPage).isNotDone();

    assertGetIsNotDelayed(scenario.observer);
  }

  @Test
  void discardedPrefetchEndsItsRead() {
    scenario.save(new Put(TABLE, toBytes("a")).add("value", toBytes("before")));
    ScanRequest scan =
        ScanRequest.newBuilder()
            .setRangeId(scenario.getRange().getRangeId())
            .setEpoch(scenario.getRange().getEpoch())
            .setRowLimit(10)
            .setByteLimit(1)
            .setScanId(1)
            .build();
    RpcChannel channel = scenario.openChannel(scenario.getOwner());
    scenario.simulation.await(
        channel.call(Methods.SCAN, scan, Scenario.DELIVERY_TIMEOUT.toNanos()));
    scenario.simulation.runFor(Duration.ofSeconds(1));

    assertGetIsNotDelayed(scenario.observer);
  }

  /** The waiting scans take the response memory for 200 ms each. */
  @Test
  void readsThatWaitForMemoryDoNotDelayTheReadThatHoldsIt() {
    CompletableFuture<Optional<Row>> get = scenario.client.get(TABLE, KEY);
    scenario.simulation.runUntil(() -> scenario.getCount("storage.continued.pages") > 0);
    List<CompletableFuture<RowPage>> scans =
        Stream.generate(() -> scenario.client.scanPage(TABLE, KEY, new byte[0], 1_000))
            .limit(40)
            .toList();

    assertGrownRow(scenario.simulation.await(get, Duration.ofMillis(150)).orElseThrow());
    assertThat(scans).anyMatch(scan -> !scan.isDone());
  }

  /** The server has memory for one read of the row, and ends an idle read only after 2 s. */
  private void assertGetIsNotDelayed(ClientCore client) {
    assertGrownRow(
        scenario.simulation.await(client.get(TABLE, KEY), Duration.ofMillis(900)).orElseThrow());
  }

  private ClientCore createClient(ClientTuning tuning) {
    return SimulatedCluster.createClient(
        scenario.simulation.addMachine("tuned-client").startProcess(),
        scenario.cluster.getServers(),
        ClientConfig.builder(),
        tuning);
  }
}
