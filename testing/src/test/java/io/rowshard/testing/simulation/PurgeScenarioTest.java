package io.rowshard.testing.simulation;

import static io.rowshard.testing.history.SecretSearch.createSecret;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import com.google.protobuf.ByteString;
import io.rowshard.client.Condition;
import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.PurgeResult;
import io.rowshard.client.Put;
import io.rowshard.client.RowMutations;
import io.rowshard.client.RowshardException;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.cluster.StoredSchema;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What a purge removes from the disks, what it keeps, and when it refuses to report success. */
@Execution(CONCURRENT)
final class PurgeScenarioTest {
  private static final String SEEDS = "io.rowshard.testing.simulation.Scenario#getSeeds";
  private static final byte[] SECRET = createSecret(1);

  private Scenario scenario;
  private Simulation simulation;
  private AsyncAdmin admin;

  private void start(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
    admin = scenario.getAdmin();
    scenario.save(new Put(TABLE, SECRET).add("value", SECRET));
    scenario.flushTable();
  }

  private void deleteSecret() {
    simulation.await(scenario.observer.write(new Delete(TABLE, SECRET)));
    assertThat(findSecrets()).contains(1);
  }

  private Collection<Integer> findSecrets() {
    return scenario.cluster.findSecrets().values();
  }

  private void purgeTable() {
    simulation.await(admin.startPurge(TABLE));
    finishPurge();
  }

  private PurgeResult finishPurge() {
    return simulation.await(admin.finishPurge(TABLE, progress -> {}));
  }

  private static void assertFailure(Runnable call, ErrorCode expectedCode, String expectedText) {
    assertThatThrownBy(call::run)
        .cause()
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            RowshardException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void recycledFilesAndInheritedRunsArePurged(long seed) {
    start(seed);
    for (int index = 0; index < 300; index++) {
      scenario.save(new Put(TABLE, SECRET).add("value", SECRET));
      if (index % 100 == 0) {
        scenario.flushTable();
      }
    }
    simulation.await(scenario.startSplit());
    deleteSecret();
    assertThat(scenario.getCount("segment.log.recycled")).isPositive();

    purgeTable();

    assertThat(findSecrets()).isEmpty();
    assertThat(scenario.readText("value")).isEqualTo("first");
  }

  /** The second marker shows that a table with continual deletes can be purged. */
  @Test
  void purgeIsIncompleteWhileADeleteMarkerHidesDelayedPuts() {
    start(1);
    long nowMillis = scenario.observerProcess.getWallClockMillis();
    saveWithMarkers(new Delete(TABLE, SECRET).add("value").maxTimestamp(nowMillis + 1_000));

    assertFailure(this::purgeTable, ErrorCode.PURGE_INCOMPLETE, "delete markers");
    saveWithMarkers(new Put(TABLE, SECRET).add("value", SECRET).timestamp(nowMillis));
    assertThat(simulation.await(scenario.observer.get(TABLE, SECRET))).isEmpty();
    simulation.await(scenario.startSplit());
    scenario.crashOwner();
    simulation.runFor(Duration.ofSeconds(20));
    scenario.cluster.getServers().stream().filter(node -> !node.isRunning()).forEach(Node::start);
    simulation.runFor(Duration.ofMinutes(58));
    assertFailure(this::finishPurge, ErrorCode.PURGE_INCOMPLETE, "delete markers");

    simulation.runFor(Duration.ofMinutes(2));
    saveWithMarkers(new Delete(TABLE, toBytes("later")).add("value").maxTimestamp(nowMillis));
    finishPurge();
    assertThat(findSecrets()).isEmpty();
    assertFailure(this::purgeTable, ErrorCode.PURGE_INCOMPLETE, "delete markers");
  }

  private void saveWithMarkers(Mutation mutation) {
    scenario.save(new RowMutations(TABLE, mutation.getRowKey()).add(mutation).useDeleteMarkers());
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void onlyDeletedRowsLoseTheResultsOfTheirIdempotencyKeys(long seed) {
    start(seed);
    Random random = new Random(seed);
    // Each row key is a prefix of others, so the idempotency keys of different rows interleave.
    List<Increment> increments =
        IntStream.range(1, 128)
            .mapToObj(
                index ->
                    new Increment(TABLE, toBytes(Integer.toBinaryString(index)))
                        .add("count", 1)
                        .idempotencyKey(
                            toBytes(Integer.toBinaryString(random.nextInt(2, 64)).substring(1))))
            .toList();
    List<Increment> deleted = increments.stream().filter(each -> random.nextBoolean()).toList();
    increments.forEach(scenario::save);
    deleted.forEach(each -> scenario.save(new Delete(TABLE, each.getRowKey())));

    purgeTable();

    assertThat(increments).allMatch(each -> scenario.save(each).isDuplicate());
    assertThat(increments.stream().filter(each -> scenario.save(each).getColumns().isEmpty()))
        .isEqualTo(deleted);
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void keyOfAFalseConditionSurvivesPurgesASplitAndAFailover(long seed) {
    start(seed);
    List<Increment> increments =
        Stream.of("!lowest", "~highest")
            .map(
                rowKey ->
                    new Increment(TABLE, toBytes(rowKey))
                        .add("cents", 7)
                        .condition(Condition.isPresent("contract"))
                        .idempotencyKey(createSecret(2)))
            .toList();
    increments.forEach(scenario::save);
    deleteSecret();

    purgeTable();
    assertThat(findSecrets()).isEmpty();
    simulation.await(scenario.startSplit());
    purgeTable();
    scenario.crashOwner();

    for (Increment increment : increments) {
      scenario.save(new Put(TABLE, increment.getRowKey()).add("contract", new byte[1]));
      WriteResult replay = scenario.save(increment);
      assertThat(replay.isDuplicate()).isTrue();
      assertThat(replay.isApplied()).isFalse();
    }
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void expiredCellsArePurged(long seed) {
    start(seed);
    simulation.await(
        admin.alterTable(TABLE, new TableOptions(Duration.ofSeconds(1), Duration.ofDays(1))));
    assertThat(findSecrets()).contains(1);

    purgeTable();

    assertThat(findSecrets()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void purgeWaitsBeyondItsTimeoutForAnOutcomeThatARetryNeeds(long seed) {
    start(seed);
    admin = scenario.addClient("operator", Duration.ofSeconds(8)).getAdmin();
    scenario.blockReplies();
    CompletableFuture<WriteResult> write =
        scenario.client.write(new Increment(TABLE, SECRET).add("count", 7));
    simulation.runFor(Duration.ofSeconds(1));
    deleteSecret();
    simulation.schedule(Duration.ofSeconds(12), scenario::dropRepliesAndHeal);

    purgeTable();

    assertThat(simulation.await(write).getLong("count")).isEqualTo(7);
    assertThat(findSecrets()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void purgedOutcomesAreStillResolved(long seed) {
    start(seed);
    List<WriteException> failures = new ArrayList<>();
    for (Increment increment :
        List.of(
            new Increment(TABLE, SECRET),
            new Increment(TABLE, SECRET).condition(Condition.isAbsent("other")),
            new Increment(TABLE, SECRET).condition(Condition.isAbsent("value")))) {
      scenario.save(Scenario.createPut("reconnected"));
      scenario.blockReplies();
      failures.add(scenario.awaitFailure(scenario.client.write(increment.add("count", 7))));
      scenario.dropRepliesAndHeal();
    }
    deleteSecret();
    scenario.flushTable();

    purgeTable();

    assertThat(findSecrets()).isEmpty();
    scenario.crashOwner();
    assertThat(failures)
        .map(failure -> simulation.await(scenario.client.resolve(failure)))
        .containsExactly(WriteStatus.SAVED, WriteStatus.SAVED, WriteStatus.NOT_APPLIED);
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void onlyEarlierSnapshotsAreNamed(long seed) {
    start(seed);
    simulation.await(admin.createSnapshot("earlier", List.of(TABLE)));
    deleteSecret();

    assertFailure(this::purgeTable, ErrorCode.PURGE_INCOMPLETE, "snapshots [earlier]");
    assertThat(findSecrets()).contains(1);
    simulation.await(admin.createSnapshot("later", List.of(TABLE)));
    simulation.await(admin.deleteSnapshot("earlier"));
    finishPurge();

    assertThat(findSecrets()).isEmpty();
  }

  @Test
  void snapshotsOfTheSourcesOfARestoredTableAreNamed() {
    start(1);
    simulation.await(admin.createSnapshot("first", List.of(TABLE)));
    simulation.await(admin.createSnapshot("second", List.of(TABLE)));
    simulation.await(admin.restoreSnapshot("second", TABLE, "copy"));
    simulation.await(admin.createSnapshot("third", List.of("copy")));
    simulation.await(admin.restoreSnapshot("third", "copy", "renamed"));
    simulation.await(admin.dropTable(TABLE));
    simulation.await(admin.dropTable("copy"));
    scenario.cluster.getCoordinators().forEach(node -> node.getMachine().cutPower());
    scenario.cluster.getCoordinators().forEach(Node::start);
    scenario.save(new Delete("renamed", SECRET));
    simulation.await(admin.startPurge("renamed"));
    Runnable finishPurge = () -> simulation.await(admin.finishPurge("renamed", progress -> {}));

    assertFailure(finishPurge, ErrorCode.PURGE_INCOMPLETE, "snapshots [first, second, third]");
    assertThat(findSecrets()).contains(1);

    Stream.of("first", "second", "third").map(admin::deleteSnapshot).forEach(simulation::await);
    simulation.await(admin.createSnapshot("clean", List.of("renamed")));
    simulation.await(admin.restoreSnapshot("clean", "renamed", "other"));
    finishPurge.run();
    assertThat(findSecrets()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void unreachableServerIsNamedUntilItReturns(long seed) {
    start(seed);
    deleteSecret();
    Node server = scenario.getOwner();
    String address = SimulatedCluster.getClientAddress(server);
    server.getMachine().cutPower();

    assertFailure(this::purgeTable, ErrorCode.PURGE_INCOMPLETE, "servers [" + address + "]");
    assertThat(scenario.cluster.findSecrets().keySet()).containsExactly(address);
    simulation.await(admin.declareReplicasLost(address));
    assertThat(finishPurge().removedServers()).containsExactly(address);
    server.start();
    simulation.runUntil(() -> scenario.cluster.isReady(server));

    assertThat(finishPurge().removedServers()).isEmpty();
    scenario.cluster.getServers().forEach(each -> each.getMachine().cutPower());
    assertThat(findSecrets()).isEmpty();
  }

  @Test
  void purgeIsIncompleteUntilItFollowsTheDeletionOfAFamily() {
    start(1);
    replacePendingFamilies(List.of(new StoredSchema.Deletion(new byte[] {'f'}, 1)));

    assertFailure(this::purgeTable, ErrorCode.PURGE_INCOMPLETE, "HBase families [f]");
    assertFailure(this::finishPurge, ErrorCode.PURGE_INCOMPLETE, "repeat deleteColumnFamily");
    deleteSecret();
    replacePendingFamilies(List.of());
    finishPurge();

    assertThat(findSecrets()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void purgeBesideTheDeletionOfAFamilySucceedsOnlyWithoutItsCells(long seed) {
    start(seed);
    replacePendingFamilies(List.of(new StoredSchema.Deletion(new byte[] {'f'}, 1)));
    simulation.await(admin.startPurge(TABLE));
    var failure = admin.finishPurge(TABLE, progress -> {}).handle((result, cause) -> cause);

    simulation.runFor(Duration.ofMillis(new Random(seed).nextInt(2_000)));
    deleteSecret();
    replacePendingFamilies(List.of());
    if (simulation.await(failure) != null) {
      assertThat(failure.join()).hasMessageContaining("HBase famil");
      finishPurge();
    }

    assertThat(findSecrets()).isEmpty();
  }

  /** Starts or ends the deletion of the family {@code f}, as the HBase adapter does. */
  private void replacePendingFamilies(List<StoredSchema.Deletion> deletions) {
    AdminRequest.ChangeTable.Builder command =
        AdminRequest.ChangeTable.newBuilder()
            .setName(TABLE)
            .setExpectedMapVersion(
                simulation.await(admin.getClusterStatus()).getTables(0).getMapVersion());
    command
        .getReplaceSchemaBuilder()
        .setSchema(
            ByteString.copyFrom(
                new StoredSchema(false, new byte[0], deletions, List.of()).encodeSchema()))
        .addFencedColumnPrefixes(ByteString.copyFromUtf8("f:"));
    simulation.await(admin.changeTableConditionally(command.build()));
  }

  @Test
  void droppedTableIsPurgedAfterItsRecordIsPruned() {
    start(1);
    simulation.await(admin.createSnapshot("copy", List.of(TABLE)));
    simulation.await(admin.dropTable(TABLE));
    for (int index = 0; index < 20; index++) {
      simulation.await(admin.createTable("other", List.of()));
      simulation.await(admin.dropTable("other"));
    }

    assertFailure(this::purgeTable, ErrorCode.PURGE_INCOMPLETE, "snapshots [copy]");
    assertThat(findSecrets()).contains(1);
    simulation.await(admin.deleteSnapshot("copy"));
    purgeTable();

    assertThat(findSecrets()).isEmpty();
    assertFailure(
        () -> simulation.await(admin.startPurge("misspelled")),
        ErrorCode.TABLE_NOT_FOUND,
        "misspelled");
  }

  @Test
  void purgeWithoutEnoughMachinesNamesTheUnreachableServers() {
    start(1);
    simulation.await(admin.startPurge(TABLE));
    List<Node> servers = scenario.cluster.getServers().subList(0, 3);
    servers.forEach(Node::kill);

    assertThatThrownBy(this::finishPurge)
        .hasMessageContaining("are unreachable")
        .hasMessageContainingAll(
            servers.stream().map(SimulatedCluster::getClientAddress).toArray(String[]::new));
  }

  @Test
  void purgeOfAnUnreadableRunTimesOut() {
    start(1);
    Set<Long> fileIds = Set.of(scenario.cluster.getMetadata().listRunReplicas().get(0).fileId());
    scenario
        .cluster
        .getServers()
        .forEach(each -> ReplicaFiles.deleteReplicas(each.getMachine(), fileIds));

    assertFailure(this::purgeTable, ErrorCode.TIMEOUT, "1 of 1 ranges are not rewritten yet");
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void purgeTimesOutWhileAllServersAreStalled(long seed) {
    start(seed);
    deleteSecret();
    List<SimulatedMachine> machines =
        scenario.cluster.getServers().stream().map(Node::getMachine).toList();
    for (SimulatedMachine source : machines) {
      machines.stream()
          .filter(target -> target != source)
          .forEach(target -> scenario.network.block(source, target));
    }

    simulation.await(admin.startPurge(TABLE));
    CompletableFuture<PurgeResult> purge = admin.finishPurge(TABLE, progress -> {});
    simulation.runFor(Scenario.DELIVERY_TIMEOUT.multipliedBy(2));

    assertThat(purge).isDone();
    assertFailure(purge::join, ErrorCode.TIMEOUT, "1 of 1 ranges are not rewritten yet");
    scenario.network.heal();
    finishPurge();
    assertThat(findSecrets()).isEmpty();
  }

  @Test
  void purgeTimesOutWhileAHolderRefusesAllFlushes() {
    scenario = new Scenario(1, List.of("", "", ""));
    scenario
        .findOtherServer()
        .getMachine()
        .getDisk()
        .setInterceptor((operation, name) -> ReplicaFiles.isUpload(name));
    scenario.simulation.await(scenario.getAdmin().startPurge(TABLE));
    CompletableFuture<PurgeResult> purge = scenario.getAdmin().finishPurge(TABLE, progress -> {});
    scenario.simulation.runFor(Scenario.DELIVERY_TIMEOUT.multipliedBy(2));

    assertThat(purge).isDone();
    assertFailure(purge::join, ErrorCode.TIMEOUT, "1 of 1 ranges are not rewritten yet");
  }
}
