package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.RowshardException;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.CaptureRequest.Step;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.history.CutChecker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Snapshots of a table with two ranges on different servers. */
@ForEachSeed
class SnapshotScenarioTest {
  private static final String SOURCE = "source";
  private static final String SNAPSHOT = "snapshot";
  private static final String RESTORED = "restored";
  private static final byte[] LOWER_KEY = toBytes("a");
  private static final byte[] UPPER_KEY = toBytes("z");

  private final Scenario scenario;
  private final Simulation simulation;
  private final AsyncAdmin admin;
  private final CutChecker checker = new CutChecker();
  private long longestWriteNanos;

  SnapshotScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
    admin = scenario.getAdmin();
    simulation.await(admin.createTable(SOURCE, List.of(toBytes("m"))));
    scenario.save(createEvent(SOURCE, LOWER_KEY));
    scenario.save(createEvent(SOURCE, UPPER_KEY));
  }

  @Test
  void cutIsConsistentWhenOneOwnerCapturesLate() {
    delayStep(
        Step.CAPTURE, () -> simulation.schedule(Duration.ofMillis(150), this::releaseCapture));
    verifyCut();

    assertThat(Duration.ofNanos(longestWriteNanos))
        .isBetween(Duration.ofMillis(130), Duration.ofMillis(380));
  }

  @Test
  void attemptIsRepeatedWhenAHoldTimesOut() {
    delayStep(
        Step.CAPTURE, () -> simulation.schedule(Duration.ofMillis(1500), this::releaseCapture));
    verifyCut();

    assertThat(Duration.ofNanos(longestWriteNanos)).isLessThan(Duration.ofMillis(500));
  }

  @Test
  void delayedRequestOfAFailedAttemptDoesNotReplaceALaterCapture() {
    SimulatedMachine owner = findUpperOwner().getMachine();
    AtomicInteger requestCount = new AtomicInteger();
    // The first attempt sends all three steps. Its CAPTURE arrives after the second one's RELEASE.
    scenario.network.setFrameFilter(
        (source, target, content) -> {
          if (target != owner || Scenario.getMethodId(content) != Methods.CAPTURE.id()) {
            return Verdict.DELIVER;
          }
          int index = requestCount.getAndIncrement();
          if (index == 5) {
            simulation.schedule(Duration.ofMillis(100), this::releaseCapture);
          }
          return index == Step.CAPTURE.getNumber() ? Verdict.HOLD : Verdict.DELIVER;
        });

    createSnapshot();

    assertThat(requestCount).as("two attempts, and the delivery of the held request").hasValue(7);
    verifyRestoredEvents();
  }

  @Test
  void attemptIsRepeatedAfterACrashOfAnOwner() {
    Node owner = findUpperOwner();
    delayStep(Step.CAPTURE, () -> simulation.schedule(Duration.ZERO, owner.getMachine()::cutPower));
    verifyCut();
  }

  @Test
  void attemptIsRepeatedAfterACrashOfAllCoordinators() {
    List<Node> coordinators = scenario.cluster.getCoordinators();
    delayStep(
        Step.CAPTURE,
        () ->
            simulation.schedule(
                Duration.ofMillis(100),
                () -> {
                  coordinators.forEach(node -> node.getMachine().cutPower());
                  coordinators.forEach(Node::start);
                  releaseCapture();
                }));
    verifyCut();
  }

  @Test
  void snapshotSharesRunsAndOutlivesItsTable() {
    simulation.await(admin.dropTable(Scenario.TABLE));
    simulation.runFor(Duration.ofSeconds(30)); // The client's acknowledgements are logged.
    simulation.await(admin.flushTable(SOURCE));
    simulation.runFor(Duration.ofSeconds(2));
    Set<CommittedMetadata.Replica> replicas =
        Set.copyOf(scenario.cluster.getMetadata().listRunReplicas());

    createSnapshot();
    simulation.await(admin.dropTable(SOURCE));
    simulation.runFor(Duration.ofMinutes(2));

    assertThat(Set.copyOf(scenario.cluster.getMetadata().listRunReplicas())).isEqualTo(replicas);
    assertThat(simulation.await(admin.listTables())).isEmpty();
    simulation.await(admin.restoreSnapshot(SNAPSHOT, SOURCE, SOURCE));
    simulation.await(admin.deleteSnapshot(SNAPSHOT));
    assertThat(scenario.save(createEvent(SOURCE, UPPER_KEY)).isDuplicate()).isTrue();
    simulation.await(admin.dropTable(SOURCE));
    assertThat(scenario.cluster.getMetadata().listRunReplicas())
        .doesNotContainAnyElementsOf(replicas);
  }

  @Test
  void runsOfASnapshotAreRepaired() {
    createSnapshot();
    simulation.await(admin.dropTable(SOURCE));
    CommittedMetadata metadata = scenario.cluster.getMetadata();
    String host = metadata.listRunReplicas().get(0).host();

    scenario.cluster.findNode(host).getMachine().cutPower();
    simulation.runFor(Duration.ofMinutes(2));

    assertThat(metadata.listRunReplicas())
        .isNotEmpty()
        .noneMatch(replica -> replica.host().equals(host));
    verifyRestoredEvents();
  }

  @Test
  void restoredCellsAndKeysKeepTheLifetimeThatRemained() {
    simulation.await(
        admin.alterTable(SOURCE, new TableOptions(Duration.ofSeconds(60), Duration.ofSeconds(40))));
    simulation.runFor(Duration.ofSeconds(20));
    createSnapshot();
    simulation.await(admin.dropTable(SOURCE));
    simulation.await(admin.dropTable(Scenario.TABLE));
    simulation.runFor(Duration.ofMinutes(2));

    restoreSnapshot();

    simulation.runFor(Duration.ofSeconds(15));
    assertThat(scenario.save(createEvent(RESTORED, UPPER_KEY)).isDuplicate()).isTrue();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(scenario.save(createEvent(RESTORED, UPPER_KEY)).getLong("count")).isEqualTo(2);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(simulation.await(scenario.observer.get(RESTORED, LOWER_KEY))).isPresent();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(simulation.await(scenario.observer.get(RESTORED, LOWER_KEY))).isEmpty();
    assertThat(scenario.save(createEvent(RESTORED, UPPER_KEY)).isDuplicate()).isTrue();
  }

  @Test
  void keysThatExpireDuringTheCreationAreNotAppliedAgain() {
    simulation.await(
        admin.alterTable(SOURCE, new TableOptions(Duration.ZERO, Duration.ofSeconds(3))));
    List<Increment> events = new ArrayList<>();
    for (int index = 0; index < 50; index++) {
      events.add(
          new Increment(SOURCE, UPPER_KEY)
              .add("timed", 1)
              .idempotencyKey(
                  toBytes("event" + index), scenario.observerProcess.getWallClockMillis()));
      scenario.save(events.get(index));
      simulation.runFor(Duration.ofMillis(100));
    }
    delayStep(
        Step.PREPARE, () -> simulation.schedule(Duration.ofMillis(1500), this::releaseCapture));
    createSnapshot();
    simulation.await(admin.dropTable(SOURCE));
    simulation.await(admin.restoreSnapshot(SNAPSHOT, SOURCE, SOURCE));

    events.stream()
        .map(
            event ->
                scenario
                    .observer
                    .write(event)
                    .handle(
                        (result, failure) ->
                            failure == null
                                ? result.isDuplicate()
                                : ((RowshardException) failure).getCode() == ErrorCode.KEY_EXPIRED))
        .toList()
        .forEach(
            replay ->
                assertThat(simulation.await(replay))
                    .as("a replay is a duplicate or expired")
                    .isTrue());
  }

  @Test
  void corruptRunOfASnapshotIsReplacedWithoutARead() {
    simulation.await(admin.dropTable(Scenario.TABLE));
    createSnapshot();
    simulation.await(admin.dropTable(SOURCE));
    CommittedMetadata metadata = scenario.cluster.getMetadata();
    CommittedMetadata.Replica replica = metadata.listRunReplicas().get(0);

    SimulatedMachine holder = scenario.cluster.findNode(replica.host()).getMachine();
    ReplicaFiles.listFileNames(holder).stream()
        .filter(name -> ReplicaFiles.parseReplica(holder, name).equals(replica))
        .forEach(name -> holder.getDisk().flipBit(name, 100));
    simulation.runFor(Duration.ofMinutes(2));

    assertThat(metadata.listRunReplicas()).doesNotContain(replica);
    verifyRestoredEvents();
  }

  @Test
  void restoredRangeHasNoSession() {
    List<byte[]> requests = scenario.interceptRequests();
    CompletableFuture<?> write = scenario.client.write(Scenario.createIncrement(1));
    simulation.runUntil(() -> !requests.isEmpty());
    simulation.await(scenario.deliverRequest(requests.get(0)));
    simulation.await(admin.dropTable(SOURCE));
    simulation.await(admin.createSnapshot(SNAPSHOT, List.of(Scenario.TABLE)));
    simulation.await(admin.dropTable(Scenario.TABLE));
    simulation.await(admin.restoreSnapshot(SNAPSHOT, Scenario.TABLE, Scenario.TABLE));
    simulation.await(admin.deleteSnapshot(SNAPSHOT));
    scenario.crashOwner();

    simulation.await(scenario.deliverRequest(requests.get(0)));

    assertThat(write).isNotDone();
    assertThat(scenario.readRow().getLong("count")).isEqualTo(2);
  }

  @Test
  void invalidCommandsNameTheirCause() {
    createSnapshot();

    assertThat(
            List.of(
                admin.createSnapshot(SNAPSHOT, List.of(SOURCE)),
                admin.createSnapshot("other", List.of("absent")),
                admin.createSnapshot("other", List.of()),
                admin.createSnapshot("", List.of(SOURCE)),
                admin.restoreSnapshot("absent", SOURCE, RESTORED),
                admin.restoreSnapshot(SNAPSHOT, Scenario.TABLE, RESTORED),
                admin.restoreSnapshot(SNAPSHOT, SOURCE, Scenario.TABLE),
                admin.deleteSnapshot("absent")))
        .map(
            call ->
                ((RowshardException) catchThrowable(() -> simulation.await(call)).getCause())
                    .getCode())
        .containsExactly(
            ErrorCode.SNAPSHOT_EXISTS,
            ErrorCode.TABLE_NOT_FOUND,
            ErrorCode.INVALID_ARGUMENT,
            ErrorCode.INVALID_ARGUMENT,
            ErrorCode.SNAPSHOT_NOT_FOUND,
            ErrorCode.TABLE_NOT_FOUND,
            ErrorCode.TABLE_EXISTS,
            ErrorCode.SNAPSHOT_NOT_FOUND);
  }

  private static Increment createEvent(String table, byte[] rowKey) {
    return new Increment(table, rowKey).add("count", 1).idempotencyKey(toBytes("event"));
  }

  private void createSnapshot() {
    simulation.await(admin.createSnapshot(SNAPSHOT, List.of(SOURCE)));
  }

  private void restoreSnapshot() {
    simulation.await(admin.restoreSnapshot(SNAPSHOT, SOURCE, RESTORED));
  }

  private void verifyRestoredEvents() {
    restoreSnapshot();
    assertThat(scenario.save(createEvent(RESTORED, LOWER_KEY)).isDuplicate()).isTrue();
    assertThat(scenario.save(createEvent(RESTORED, UPPER_KEY)).isDuplicate()).isTrue();
  }

  private Node findUpperOwner() {
    CommittedMetadata metadata = scenario.cluster.getMetadata();
    RangeRecord upper =
        metadata.getRanges().stream()
            .filter(range -> !range.getStartKey().isEmpty())
            .findAny()
            .orElseThrow();
    return scenario.cluster.findNode(metadata.findOwnerHost(upper));
  }

  /**
   * Holds the first request for {@code step} to the upper range's owner, and runs {@code onHeld}.
   */
  private void delayStep(Step step, Runnable onHeld) {
    SimulatedMachine owner = findUpperOwner().getMachine();
    AtomicInteger requestCount = new AtomicInteger();
    scenario.network.setFrameFilter(
        (source, target, content) -> {
          if (target == owner
              && Scenario.getMethodId(content) == Methods.CAPTURE.id()
              && requestCount.getAndIncrement() == step.getNumber()) {
            onHeld.run();
            return Verdict.HOLD;
          }
          return Verdict.DELIVER;
        });
  }

  /** The request arrives after a retransmission delay of up to 200 ms. */
  private void releaseCapture() {
    scenario
        .cluster
        .getCoordinators()
        .forEach(node -> scenario.network.releaseHeldFrames(node.getMachine()));
  }

  /** Takes a snapshot while one write after another goes to alternate ranges. */
  private void verifyCut() {
    long startTime = checker.readTime();
    CompletableFuture<Void> creation = admin.createSnapshot(SNAPSHOT, List.of(SOURCE));
    while (!creation.isDone()) {
      int index = checker.recordIssue();
      long startNanos = simulation.getNowNanos();
      scenario.save(
          new Put(SOURCE, index % 2 == 0 ? LOWER_KEY : UPPER_KEY)
              .add("write" + index, new byte[0]));
      checker.recordOutcome(index, WriteStatus.SAVED);
      longestWriteNanos = Math.max(longestWriteNanos, simulation.getNowNanos() - startNanos);
      simulation.runFor(Duration.ofMillis(10));
    }
    simulation.await(creation);
    long endTime = checker.readTime();

    restoreSnapshot();
    BitSet indexes = new BitSet();
    Stream.of(LOWER_KEY, UPPER_KEY)
        .flatMap(
            key ->
                simulation
                    .await(scenario.observer.get(RESTORED, key))
                    .orElseThrow()
                    .getColumns()
                    .stream())
        .map(column -> new String(column, UTF_8))
        .filter(column -> column.startsWith("write"))
        .forEach(column -> indexes.set(Integer.parseInt(column.substring("write".length()))));
    assertThat(checker.checkCut(indexes, startTime, endTime)).isEmpty();
  }
}
