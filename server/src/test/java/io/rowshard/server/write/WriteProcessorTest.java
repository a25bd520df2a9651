package io.rowshard.server.write;

import static io.rowshard.protocol.client.MutationType.INCREMENT;
import static io.rowshard.protocol.client.MutationType.PUT;
import static io.rowshard.protocol.client.WriteOutcome.OVERLOADED;
import static io.rowshard.protocol.client.WriteOutcome.RETRY;
import static io.rowshard.protocol.client.WriteOutcome.SAVED;
import static io.rowshard.protocol.client.WriteOutcome.WRONG_OWNER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.client.CellCursor;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.protocol.client.WriteRequest;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.MetadataPressure;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcServer;
import io.rowshard.runtime.Address;
import io.rowshard.server.BusyLoop;
import io.rowshard.server.FakeStore;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.admission.Admission;
import io.rowshard.server.admission.MemoryBudget;
import io.rowshard.server.admission.Quotas;
import io.rowshard.server.load.CpuPressure;
import io.rowshard.server.load.DelayMonitor;
import io.rowshard.server.load.LoadMonitor;
import io.rowshard.server.range.Range;
import io.rowshard.server.range.RangeTable;
import io.rowshard.server.session.RangeSessions;
import io.rowshard.server.session.SessionMemory;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WriteProcessorTest {
  private static final int MAX_COUNT = Limits.MAX_REQUEST_MUTATION_COUNT;
  private static final long SLICE_NANOS = MILLISECONDS.toNanos(4);
  private static final int MUTATIONS_PER_SLICE = 400;
  private static final RangeSessions.Now NOW = new RangeSessions.Now(1_000, 1_000);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess server = simulation.addMachine("server").startProcess();
  private final SimulatedProcess client = simulation.addMachine("client").startProcess();
  private final Address address = server.getMachine().getAddress(7400);
  private final BusyLoop loop = new BusyLoop(server);
  private final MemoryBudget budget = MemoryBudget.divide(1 << 30);
  private final ClusterMap map = new ClusterMap();
  private final RangeTable ranges = new RangeTable();
  private final FakeLog log = new FakeLog();

  /** The stores of ranges 1 and 2. */
  private final FakeStore store = new FakeStore();

  private final FakeStore otherStore = new FakeStore();
  private final SessionMemory sessionMemory;
  private final WriteAdmission writeAdmission;
  private final PendingRecords pendingRecords;

  /** How long the transport holds small requests, to deliver them together. */
  private long collectionNanos;

  WriteProcessorTest() throws IOException {
    ServerMetrics metrics = new ServerMetrics(new SimpleMeterRegistry());
    Admission admission = new Admission(loop, budget, SLICE_NANOS);
    GroupCommitter groups =
        new GroupCommitter(
            loop,
            server.getNetwork().getAllocator(),
            budget.log(),
            log,
            metrics,
            () -> false,
            () -> {});
    Flusher flusher =
        new Flusher(
            loop,
            ClusterVersion.LATEST,
            256 << 20,
            budget.memtableBytes(),
            Long.MAX_VALUE,
            () -> 0,
            groups,
            log,
            metrics);
    sessionMemory = new SessionMemory(loop, budget.sessions(), metrics.outcomeEvictions);
    MarkSpiller spiller =
        new MarkSpiller(loop, () -> NOW, ranges, sessionMemory, flusher, metrics, () -> {});
    writeAdmission =
        new WriteAdmission(admission, groups, sessionMemory, spiller, flusher, loop.getRandom());
    pendingRecords =
        new PendingRecords(
            loop,
            /* sliceNanos= */ 1_000_000,
            server.getNetwork().getAllocator(),
            budget.pending(),
            () -> NOW);
    WriteProcessor processor =
        new WriteProcessor(
            new WriteCall.Factory(
                loop,
                () -> 0,
                map,
                admission,
                metrics,
                new LoadMonitor(
                    new SimpleMeterRegistry(),
                    map,
                    new DelayMonitor(loop, metrics, CpuPressure.start(loop)),
                    1 << 20,
                    1),
                0),
            server.getNetwork().getAllocator(),
            ranges,
            groups,
            writeAdmission,
            new MutationApplier(
                loop,
                () -> NOW,
                groups,
                flusher,
                writeAdmission,
                new Quotas(loop, map, new SimpleMeterRegistry()),
                (mutation, table, redo) -> redo.writeLong(mutation.getSequence()),
                table -> 0,
                () -> 0,
                () -> false,
                () -> false,
                pendingRecords,
                metrics));
    RpcServer rpc = new RpcServer(server.getNetwork(), 16 << 20);
    rpc.register(Methods.WRITE, processor::handleRequest);
    rpc.listenForClients(address, Limits.MAX_FRAME_BYTES, (methodId, delay) -> collectionNanos);
    map.apply(
        MapUpdate.newBuilder()
            .setVersion(1)
            .addTables(TableInfo.newBuilder().setMapVersion(1))
            .build());
    addRange(1, store);
    addRange(2, otherStore);
    store.onApply = () -> loop.spendTime(SLICE_NANOS / MUTATIONS_PER_SLICE);
  }

  private void addRange(long rangeId, FakeStore rangeStore) throws IOException {
    Range range = new Range(RangeRecord.newBuilder().setRangeId(rangeId).build(), map);
    range.setStore(rangeStore);
    range.finishRecovery(new RangeSessions(new byte[0], NOW));
    range.getSessions().chargeMemory(sessionMemory);
    range.enterState(Range.State.OPEN);
    ranges.add(range);
  }

  /** Sends the sequences from 1 to {@code mutationCount} of one session, on a new connection. */
  private CompletableFuture<List<WriteOutcome>> sendBatch(
      long rangeId, MutationType type, int mutationCount) {
    return sendBatch(createChannel(), rangeId, type, mutationCount);
  }

  private CompletableFuture<List<WriteOutcome>> sendBatch(
      RpcChannel channel, long rangeId, MutationType type, int mutationCount) {
    ByteBuf cells =
        CellCursor.writeHeader(Unpooled.buffer(), 1, Long.BYTES).writeZero(1 + Long.BYTES);
    ByteBuf request = Unpooled.buffer();
    WriteRequest.writeHeader(request, 0, 1, 1);
    WriteRequest.writeBatchHeader(request, rangeId, 0, 0, mutationCount);
    for (int sequence = 1; sequence <= mutationCount; sequence++) {
      MutationView.writePrefix(
          request, type, sequence, 30_000, new byte[1], new byte[0], cells.readableBytes());
      request.writeBytes(cells.duplicate());
    }
    return channel
        .call(Methods.WRITE, request, SECONDS.toNanos(10))
        .thenApply(WriteProcessorTest::readOutcomes);
  }

  private RpcChannel createChannel() {
    return new RpcChannel(client, client.getNetwork(), address);
  }

  private static List<WriteOutcome> readOutcomes(ByteBuf response) {
    List<WriteOutcome> outcomes = new ArrayList<>();
    for (response.skipBytes(WriteOutcome.RESPONSE_HEADER_BYTES); response.isReadable(); ) {
      assertThat(response.readLong()).isEqualTo(outcomes.size() + 1);
      outcomes.add(assertDoesNotThrow(() -> WriteOutcome.fromId(response.readByte())));
      response.skipBytes(response.readInt());
    }
    return outcomes;
  }

  private List<WriteOutcome> commitAndAwait(CompletableFuture<List<WriteOutcome>> reply) {
    simulation.runUntil(
        () -> {
          log.completeAll();
          return reply.isDone();
        });
    return reply.join();
  }

  @AfterEach
  void assertMemoryIsReleased() {
    assertThat(budget.requests().getUsedBytes()).isZero();
    assertThat(budget.log().getUsedBytes()).isZero();
    assertThat(store.openLoadCount).isZero();
  }

  @Test
  void replyWaitsForTheCommitButARefusalDoesNot() {
    CompletableFuture<List<WriteOutcome>> reply = sendBatch(1, PUT, 2);
    assertThat(simulation.await(sendBatch(3, PUT, 1))).containsExactly(WRONG_OWNER);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(reply).isNotDone();
    assertThat(commitAndAwait(reply)).containsExactly(SAVED, SAVED);
  }

  @Test
  void largestRequestYieldsAfterEachSlice() {
    CompletableFuture<List<WriteOutcome>> reply = sendBatch(1, PUT, MAX_COUNT);
    while (store.appliedSequences.size() < MAX_COUNT) {
      log.completeAll();
      int previousCount = store.appliedSequences.size();
      simulation.runUntil(() -> store.appliedSequences.size() > previousCount);
      assertThat(store.appliedSequences.size() - previousCount)
          .isLessThanOrEqualTo(MUTATIONS_PER_SLICE);
    }
    assertThat(commitAndAwait(reply)).isEqualTo(Collections.nCopies(MAX_COUNT, SAVED));
  }

  @Test
  void retryThatInterleavesWithItsOriginalAppliesEachMutationOnceAndInOrder() {
    List<CompletableFuture<List<WriteOutcome>>> replies =
        List.of(sendBatch(1, INCREMENT, 1_000), sendBatch(1, INCREMENT, 1_000));
    simulation.runUntil(() -> store.openLoadCount == 2);
    store.load.complete(null);
    replies.forEach(reply -> assertThat(commitAndAwait(reply)).hasSize(1_000).containsOnly(SAVED));
    assertThat(store.appliedSequences).isEqualTo(LongStream.rangeClosed(1, 1_000).boxed().toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void smallRequestWaitsWholeBehindABacklog(boolean isRangeDropped) {
    collectionNanos = SECONDS.toNanos(1);
    store.onApply = () -> loop.spendTime(SLICE_NANOS);
    RpcChannel channel = createChannel();
    CompletableFuture<List<WriteOutcome>> first = sendBatch(channel, 1, PUT, 1);
    CompletableFuture<List<WriteOutcome>> second = sendBatch(channel, 2, PUT, 3);
    simulation.runUntil(() -> budget.requests().getUsedBytes() > 0);
    assertThat(otherStore.appliedSequences).isEmpty();
    if (isRangeDropped) {
      ranges.drop(ranges.getAll().get(1));
    }

    assertThat(commitAndAwait(first)).containsExactly(SAVED);
    // A batch that had been parsed before the drop would get RETRY.
    assertThat(commitAndAwait(second))
        .hasSize(3)
        .containsOnly(isRangeDropped ? WRONG_OWNER : SAVED);
    assertThat(otherStore.appliedSequences).hasSize(isRangeDropped ? 0 : 3);
  }

  @Test
  void rangeThatClosesBetweenStepsRefusesTheRemainder() {
    CompletableFuture<List<WriteOutcome>> reply = sendBatch(1, PUT, 1_000);
    simulation.runUntil(() -> !store.appliedSequences.isEmpty());
    int appliedCount = store.appliedSequences.size();
    ranges.getAll().get(0).enterState(Range.State.CLOSING);

    List<WriteOutcome> outcomes = commitAndAwait(reply);
    assertThat(outcomes.subList(0, appliedCount)).containsOnly(SAVED);
    assertThat(outcomes.subList(appliedCount, 1_000)).containsOnly(RETRY);
    assertThat(store.appliedSequences).hasSize(appliedCount);
  }

  @Test
  void slowLoadDelaysNoOtherRangeAndIsClosedWithoutARetry() {
    CompletableFuture<List<WriteOutcome>> reply = sendBatch(1, INCREMENT, 2);
    simulation.runUntil(() -> store.openLoadCount == 1);
    assertThat(commitAndAwait(sendBatch(2, PUT, 1))).containsExactly(SAVED);
    assertThat(reply).isNotDone();
    assertThat(commitAndAwait(reply)).containsExactly(RETRY, RETRY);

    store.load.complete(null);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(store.appliedSequences).isEmpty();
  }

  @Test
  void retriesContinueTheLoadOfARefusedBatch() {
    RpcChannel channel = createChannel();
    for (int attempt = 0; attempt < 10; attempt++) {
      assertThat(commitAndAwait(sendBatch(channel, 1, INCREMENT, 2))).containsExactly(RETRY, RETRY);
      assertThat(store.openLoadCount).isOne();
      assertThat(budget.requests().getUsedBytes()).as("the load's batch").isPositive();
    }

    store.load.complete(null);
    store.onApply = () -> assertThat(store.openLoadCount).isOne();
    assertThat(commitAndAwait(sendBatch(channel, 1, INCREMENT, 2))).containsExactly(SAVED, SAVED);
    assertThat(store.startedLoadCount).isOne();
  }

  @Test
  void loadIsNotKeptForAClosedConnection() {
    CompletableFuture<List<WriteOutcome>> reply = sendBatch(1, INCREMENT, 2);
    simulation.runUntil(() -> store.openLoadCount == 1);

    simulation.getNetwork().resetConnections(client.getMachine());
    simulation.runFor(Duration.ofSeconds(1)); // Includes the batch's refusal.

    assertThat(reply).isCompletedExceptionally();
    assertThat(store.openLoadCount).isZero();
  }

  @Test
  void loadOfARefusedBatchEndsWithItsConnection() {
    assertThat(commitAndAwait(sendBatch(1, INCREMENT, 2))).containsExactly(RETRY, RETRY);
    assertThat(store.openLoadCount).isOne();

    simulation.getNetwork().resetConnections(client.getMachine());
    simulation.runFor(Duration.ofMillis(100));

    assertThat(store.openLoadCount).isZero();
  }

  @Test
  void compactionBacklogThrottlesOnlyItsRange() {
    store.compactionPressure = 0.5;
    assertThat(
            IntStream.range(0, 30).mapToObj(index -> commitAndAwait(sendBatch(1, PUT, 1)).get(0)))
        .containsOnly(SAVED, RETRY);
    assertThat(
            IntStream.range(0, 30).mapToObj(index -> commitAndAwait(sendBatch(2, PUT, 1)).get(0)))
        .containsOnly(SAVED);
  }

  @Test
  void logBacklogStopsALargeWriterBeforeASmallOne() {
    long backlogBytes = budget.log().getLimitBytes() - (1 << 20);
    budget.log().charge(backlogBytes);
    CompletableFuture<List<WriteOutcome>> reply = sendBatch(1, PUT, MAX_COUNT);
    simulation.runUntil(() -> !store.appliedSequences.isEmpty());
    assertThat(commitAndAwait(sendBatch(2, PUT, 1))).containsExactly(SAVED);
    assertThat(commitAndAwait(reply)).endsWith(OVERLOADED);
    budget.log().release(backlogBytes);
  }

  @Test
  void retryOfEvictedOutcomeIsUnknownAndNotAppliedAgain() {
    store.load.complete(null);
    assertThat(commitAndAwait(sendBatch(1, INCREMENT, 1))).containsExactly(SAVED);
    simulation.runFor(Duration.ofSeconds(5));
    budget.sessions().charge(budget.sessions().getFreeBytes() - 600);
    assertThat(commitAndAwait(sendBatch(2, PUT, 1))).containsExactly(SAVED);

    assertThat(commitAndAwait(sendBatch(1, INCREMENT, 1))).containsExactly(WriteOutcome.UNKNOWN);
    assertThat(store.appliedSequences).containsExactly(1L);
  }

  @Test
  void largeRecordWaitsForThePreviousOneButASmallOneDoesNot() {
    store.copiedBytes = 9 << 20;
    CompletableFuture<List<WriteOutcome>> largeReply = sendBatch(1, PUT, 2);
    CompletableFuture<List<WriteOutcome>> smallReply = sendBatch(2, PUT, 1);
    simulation.runFor(Duration.ofMillis(100));
    assertThat(store.appliedSequences).containsExactly(1L);
    assertThat(otherStore.appliedSequences).containsExactly(1L);

    assertThat(commitAndAwait(smallReply)).containsExactly(SAVED);
    simulation.runFor(Duration.ofMillis(50));
    assertThat(store.appliedSequences).as("during the pause after the commit").containsExactly(1L);
    assertThat(commitAndAwait(largeReply)).containsExactly(SAVED, SAVED);
  }

  @Test
  void validationOfAWaitingMutationCoversNoOther() {
    store.copiedBytes = 9 << 20;
    ByteBuf request = Unpooled.buffer();
    WriteRequest.writeHeader(request, 0, 1, 1);
    WriteRequest.writeBatchHeader(request, 1, 0, 0, 4);
    for (int sequence = 1; sequence <= 4; sequence++) {
      byte[] key = new byte[sequence <= 2 ? 1 : 0];
      int valueLength = sequence % 2 == 0 ? LargeRecordWindow.MAX_SMALL_RECORD_BYTES : 0;
      int cellsLength = CellCursor.HEADER_BYTES + valueLength;
      MutationView.writePrefix(request, PUT, sequence, 30_000, key, new byte[0], cellsLength);
      CellCursor.writeHeader(request, 0, valueLength).writeZero(valueLength);
    }
    CompletableFuture<List<WriteOutcome>> reply =
        createChannel()
            .call(Methods.WRITE, request, SECONDS.toNanos(10))
            .thenApply(WriteProcessorTest::readOutcomes);
    simulation.runFor(Duration.ofMillis(100));
    assertThat(store.appliedSequences).containsExactly(1L);

    assertThat(commitAndAwait(reply))
        .containsExactly(SAVED, SAVED, WriteOutcome.REJECTED, WriteOutcome.REJECTED);
  }

  @Test
  void callersDeadlineRefusesANewMutationButNoDuplicate() {
    long nowMillis = NOW.clusterMillis();

    assertThat(writeWithCallerDeadline(nowMillis - 1)).containsExactly(WriteOutcome.DENIED);
    assertThat(store.appliedSequences).isEmpty();

    assertThat(writeWithCallerDeadline(nowMillis)).containsExactly(SAVED);
    assertThat(writeWithCallerDeadline(nowMillis - 1)).containsExactly(SAVED);
    assertThat(store.appliedSequences).containsExactly(1L);
  }

  private List<WriteOutcome> writeWithCallerDeadline(long callerDeadlineMillis) {
    ByteBuf request = Unpooled.buffer();
    WriteRequest.writeHeader(request, 0, 1, 1);
    WriteRequest.writeBatchHeader(request, 1, 0, 0, 1);
    int offset = request.writerIndex();
    MutationView.writePrefix(request, MutationType.DELETE, 1, 30_000, new byte[1], new byte[0], 0);
    MutationView.appendGuard(request, offset, callerDeadlineMillis, MutationView.NO_TABLE_VERSION);
    return commitAndAwait(
        createChannel()
            .call(Methods.WRITE, request, SECONDS.toNanos(10))
            .thenApply(WriteProcessorTest::readOutcomes));
  }

  @Test
  void writesPauseOnlyAtTheHighestMetadataPressure() {
    writeAdmission.updateSamples(false, MetadataPressure.NO_WRITES);
    assertThat(commitAndAwait(sendBatch(1, PUT, 1))).containsExactly(RETRY);
    writeAdmission.updateSamples(false, MetadataPressure.NO_SPLITS);
    assertThat(commitAndAwait(sendBatch(1, PUT, 1))).containsExactly(SAVED);
  }

  @Test
  void fullSessionMemoryRefusesOnlyNewSessions() {
    assertThat(commitAndAwait(sendBatch(1, PUT, 1))).containsExactly(SAVED);
    budget.sessions().charge(budget.sessions().getFreeBytes());
    assertThat(commitAndAwait(sendBatch(1, PUT, 2))).as("a known session").containsOnly(SAVED);
    assertThat(commitAndAwait(sendBatch(2, PUT, 1))).as("a new session").containsExactly(RETRY);
  }
}
