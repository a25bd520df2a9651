package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.WriteResult;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.GetBatchRequest;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** No reply reveals state that is not committed, or that its server may no longer own. */
@SuppressWarnings("FutureReturnValueIgnored") // These writes only provide uncommitted state.
@ForEachSeed
class VisibilityScenarioTest {
  private static final long CALL_TIMEOUT_NANOS = Duration.ofSeconds(20).toNanos();

  private final Scenario scenario;
  private final Simulation simulation;

  VisibilityScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
  }

  @Test
  void everyReplyWaitsUntilEarlierGroupsCommit() {
    scenario.readRow();
    List<byte[]> requests = scenario.interceptRequests();
    scenario.client.write(createIncrement(5));
    simulation.runUntil(() -> !requests.isEmpty());
    setDiskLatency(Duration.ofMillis(500));

    CompletableFuture<?> original = scenario.deliverRequest(requests.get(0));
    simulation.runFor(Duration.ofMillis(50));
    List<CompletableFuture<?>> replies =
        List.of(
            original,
            scenario.deliverRequest(requests.get(0)),
            sendGet(scenario.getOwner(), scenario.getRange()),
            sendBatch(scenario.getOwner(), scenario.getRange()),
            sendScan(scenario.getOwner(), scenario.getRange()));
    simulation.runFor(Duration.ofMillis(200));

    assertThat(scenario.getCount("server.write.duplicates")).isEqualTo(1);
    assertThat(replies).noneMatch(CompletableFuture::isDone);
    setDiskLatency(Duration.ZERO);
    replies.forEach(simulation::await);
  }

  @Test
  void readWaitsOnlyForTheGroupsOfItsRow() {
    scenario.save(createPut("first"));
    setDiskLatency(Duration.ofMillis(500));
    CompletableFuture<?> otherRow = scenario.client.write(createOtherPut());
    simulation.runFor(Duration.ofMillis(50));

    CompletableFuture<?> get = sendGet(scenario.getOwner(), scenario.getRange());
    CompletableFuture<?> batch = sendBatch(scenario.getOwner(), scenario.getRange());
    CompletableFuture<?> scan = sendScan(scenario.getOwner(), scenario.getRange());
    simulation.runFor(Duration.ofMillis(100));

    assertThat(get).isCompleted();
    assertThat(batch).isCompleted();
    assertThat(List.of(otherRow, scan)).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void readWaitsForAGroupOfItsRowThatIsNotTheLastOfItsRange() {
    scenario.readRow();
    scenario.save(createOtherPut());
    setDiskLatency(Duration.ofMillis(500));
    scenario.observer.write(createPut("first"));
    simulation.runFor(Duration.ofMillis(50));
    scenario.client.write(createOtherPut());
    simulation.runFor(Duration.ofMillis(50));

    CompletableFuture<?> get = sendGet(scenario.getOwner(), scenario.getRange());
    simulation.runFor(Duration.ofMillis(100));

    assertThat(get).as("the get of an uncommitted row").isNotDone();
    setDiskLatency(Duration.ZERO);
    simulation.await(get);
  }

  private static Put createOtherPut() {
    return new Put(TABLE, Scenario.toBytes("other")).add("value", Scenario.toBytes("other"));
  }

  @Test
  void readsNeedNoSync() {
    long syncCount = scenario.getCount("segment.syncs");

    for (int i = 0; i < 20; i++) {
      scenario.readRow();
    }

    assertThat(syncCount).isPositive();
    assertThat(scenario.getCount("segment.syncs")).isEqualTo(syncCount);
  }

  /** No coordinator can tell the former owner, and none has had its segments deleted yet. */
  @Test
  void fencedOwnerServesNoStaleReadAndDropsItsRanges() {
    Node formerOwner = scenario.getOwner();
    RangeRecord formerRange = scenario.getRange();
    pauseAndCutOff(formerOwner);
    simulation.runUntil(() -> scenario.getCount("server.range.opens") == 2);
    scenario.cluster.getCoordinators().forEach(Node::kill);

    assertFormerOwnerServesNoRead(formerOwner, formerRange);

    assertThat(scenario.getCount("server.log.closures")).isEqualTo(1);
  }

  /** The fence is gone with the files, but a missing replica confirms no barrier either. */
  @Test
  void formerOwnerServesNoStaleReadAfterItsLogIsDeleted() {
    Node formerOwner = scenario.getOwner();
    RangeRecord formerRange = scenario.getRange();
    pauseAndCutOff(formerOwner);
    simulation.runFor(Duration.ofMinutes(2));
    scenario.cluster.getCoordinators().forEach(Node::kill);

    assertFormerOwnerServesNoRead(formerOwner, formerRange);
  }

  @Test
  void isolatedOwnerReportsNoSuccessAndRetryAppliesOnce() {
    Node formerOwner = scenario.getOwner();
    scenario.network.partition(List.of(formerOwner.getMachine(), scenario.clientMachine));
    CompletableFuture<WriteResult> increment = scenario.client.write(createIncrement(5));
    scenario.awaitOwnerOtherThan(formerOwner);
    simulation.await(scenario.observer.write(createIncrement(100)));
    assertThat(increment).isNotDone();

    scenario.network.heal();

    assertThat(simulation.await(increment).getLong("count")).isEqualTo(105);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(105);
  }

  @Test
  void rejectionWaitsForWriteThatCausedIt() {
    scenario.readRow();
    setDiskLatency(Duration.ofMillis(500));
    scenario.client.write(createIncrement(Long.MAX_VALUE));
    simulation.runFor(Duration.ofMillis(50));

    CompletableFuture<WriteResult> overflow =
        scenario.observer.write(new Increment(TABLE, KEY).add("count", 1));
    simulation.runFor(Duration.ofMillis(200));

    assertThat(scenario.getCount("server.write.rejections")).isEqualTo(1);
    assertThat(overflow).isNotDone();
  }

  /** Pauses a server, which will not receive the coordinator's notice that its log is closed. */
  private void pauseAndCutOff(Node server) {
    scenario
        .cluster
        .getCoordinators()
        .forEach(node -> scenario.network.block(node.getMachine(), server.getMachine()));
    server.getMachine().findProcess().pause();
  }

  private void assertFormerOwnerServesNoRead(Node formerOwner, RangeRecord formerRange) {
    scenario.save(createPut("second"));
    long readCount = scenario.getCount("server.read.requests");
    List<CompletableFuture<?>> reads =
        List.of(
            sendGet(formerOwner, formerRange),
            sendBatch(formerOwner, formerRange),
            sendScan(formerOwner, formerRange));
    simulation.runFor(Duration.ofMillis(50));

    formerOwner.getMachine().findProcess().resume();
    simulation.runUntil(() -> reads.stream().allMatch(CompletableFuture::isDone));

    assertThat(scenario.getCount("server.read.requests"))
        .as("reads that found the range")
        .isEqualTo(readCount + 3);
    assertThat(reads).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(scenario.readText("value")).isEqualTo("second");
  }

  private void setDiskLatency(Duration latency) {
    scenario
        .cluster
        .getServers()
        .forEach(server -> server.getMachine().getDisk().setExtraLatency(latency));
  }

  private CompletableFuture<?> sendGet(Node server, RangeRecord range) {
    GetRequest request =
        GetRequest.newBuilder()
            .setRangeId(range.getRangeId())
            .setEpoch(range.getEpoch())
            .setRowKey(ByteString.copyFrom(KEY))
            .build();
    return scenario.openChannel(server).call(Methods.GET, request, CALL_TIMEOUT_NANOS);
  }

  private CompletableFuture<?> sendBatch(Node server, RangeRecord range) {
    GetBatchRequest request =
        GetBatchRequest.newBuilder()
            .addRanges(
                GetBatchRequest.RangeRows.newBuilder()
                    .setRangeId(range.getRangeId())
                    .setEpoch(range.getEpoch())
                    .addRowKeys(ByteString.copyFrom(KEY)))
            .build();
    return scenario.openChannel(server).call(Methods.GET_BATCH, request, CALL_TIMEOUT_NANOS);
  }

  private CompletableFuture<?> sendScan(Node server, RangeRecord range) {
    ScanRequest request =
        ScanRequest.newBuilder()
            .setRangeId(range.getRangeId())
            .setEpoch(range.getEpoch())
            .setRowLimit(10)
            .setByteLimit(1_000)
            .build();
    return scenario.openChannel(server).call(Methods.SCAN, request, CALL_TIMEOUT_NANOS);
  }
}
