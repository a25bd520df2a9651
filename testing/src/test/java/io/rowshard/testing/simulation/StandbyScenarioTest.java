package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createAppend;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Append;
import io.rowshard.client.CellChange;
import io.rowshard.client.Change;
import io.rowshard.client.Condition;
import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Permission;
import io.rowshard.client.Put;
import io.rowshard.client.ReplicationStatus;
import io.rowshard.client.ReplicationStatus.Role;
import io.rowshard.client.ReplicationVerification;
import io.rowshard.client.Row;
import io.rowshard.client.SnapshotDescription;
import io.rowshard.client.StartPosition;
import io.rowshard.client.TableDescription;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.client.internal.admin.AsyncReplications;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.ReadChangesRequest;
import io.rowshard.protocol.proto.ReadChangesResponse;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.testing.history.SecretSearch;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ForEachSeed
class StandbyScenarioTest extends StandbyScenario {
  StandbyScenarioTest(long seed) {
    super(seed);
  }

  @Test
  void standbyHasCellsTimestampsAndKeysAndRefusesWrites() {
    primary.save(createIncrement(5).idempotencyKey(toBytes("copied")));
    primary.save(createAppend("a"));
    createStandby();
    simulation.await(admin.flushTable(TABLE));
    primary.save(createIncrement(2).idempotencyKey(toBytes("followed")));
    primary.save(createAppend("b"));
    awaitWatermark();

    Row row = readStandby(KEY).orElseThrow();
    assertThat(row).isEqualTo(primary.readRow());
    assertThat(row.getTimestamps()).isEqualTo(primary.readRow().getTimestamps());
    assertThat(row.getValue("list")).isEqualTo(toBytes("ab"));
    WriteException refusal = primary.awaitFailure(client.write(createPut("refused")));
    assertThat(refusal.getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(refusal)
        .hasMessageContainingAll("read-only standby of the cluster at", "server-0:7400");
    simulation.await(promoteStandby(/* force= */ false));
    assertThat(
            simulation
                .await(client.write(createIncrement(5).idempotencyKey(toBytes("copied"))))
                .getLong("count"))
        .isEqualTo(5);
    assertThat(
            simulation
                .await(client.write(createIncrement(2).idempotencyKey(toBytes("followed"))))
                .isDuplicate())
        .isTrue();
    assertThat(readStandby(KEY).orElseThrow().getLong("count")).isEqualTo(7);
  }

  @Test
  void writerWaitsUntilTheStandbyHasItsWrites() {
    AsyncReplications writer = primary.client.getAdmin().getReplications();
    assertFailure(writer.waitUntilStandbyApplied(TABLE), "has no standby");
    createStandby();
    assertFailure(admin.getReplications().waitUntilStandbyApplied(TABLE), "read-only standby");
    partitionSites();
    primary.save(createPut("checkpointed"));
    assertFailure(writer.waitUntilStandbyApplied(TABLE), "the other cluster does not answer");
    primary.network.heal();
    simulation.await(writer.waitUntilStandbyApplied(TABLE));
    partitionSites();
    simulation.await(promoteStandby(/* force= */ true));

    assertThat(readStandbyValue()).isEqualTo("checkpointed");
  }

  /** The table has its name and its role again, but not the write. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitConfirmsNoLostWriteAfterARejoinAndASwitchover(boolean isWaitRepeated) {
    createStandby();
    ClientCore writer = primary.addClient("writer", Scenario.DELIVERY_TIMEOUT);
    AsyncReplications waits = writer.getAdmin().getReplications();
    partitionSites();
    simulation.await(writer.write(createPut("unreplicated")));
    simulation.await(promoteStandby(/* force= */ true));
    if (isWaitRepeated) {
      assertFailure(waits.waitUntilStandbyApplied(TABLE), "exceeded");
    }
    primary.network.heal();
    simulation.runFor(Duration.ofSeconds(10));
    AsyncReplications former = primary.getAdmin().getReplications();
    simulation.await(former.rejoinReplication(TABLE));
    simulation.runFor(Duration.ofSeconds(10));
    simulation.await(former.promoteStandby(TABLE, /* force= */ false));
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(readStandbyValue()).isEqualTo("first");
    assertFailure(waits.waitUntilStandbyApplied(TABLE), "has been replaced");
    assertFailure(waits.waitUntilStandbyApplied(TABLE), "has been replaced");
    ClientCore restarted = primary.addClient("restarted", Scenario.DELIVERY_TIMEOUT);
    simulation.await(restarted.getAdmin().getReplications().waitUntilStandbyApplied(TABLE));
  }

  @Test
  void positionOfALostFutureConfirmsNoWrite() {
    createStandby();
    Runnable rollback = primary.cluster.prepareRollback();
    simulation.runFor(Duration.ofMinutes(2));
    rollback.run();
    ClientCore writer = primary.addClient("writer", Scenario.DELIVERY_TIMEOUT);
    simulation.await(writer.write(createPut("unreplicated")));

    assertFailure(writer.getAdmin().getReplications().waitUntilStandbyApplied(TABLE), "exceeded");
  }

  @Test
  void streamReadersGetNoChangeForAnIdempotencyKeyAlone() {
    createStandby();
    ScenarioReader reader = new ScenarioReader(primary, StartPosition.LATEST);
    ScenarioReader lateReader = new ScenarioReader(primary, StartPosition.LATEST);
    primary.save(
        createAppend("unmet")
            .idempotencyKey(toBytes("first"))
            .condition(Condition.isPresent("absent")));
    primary.save(createIncrement(1).idempotencyKey(toBytes("second")));
    assertThat(reader.catchUp().changes).hasSize(1);
    primary.flushTable();
    assertThat(lateReader.catchUp().changes)
        .singleElement()
        .extracting(Change::getPosition)
        .isEqualTo(reader.changes.get(0).getPosition());
  }

  @Test
  void standbysOwnStreamHasOnlyTheSuffixOfAnAppendToAFlushedCell() {
    primary.save(createAppend("base"));
    createStandby();
    awaitWatermark();
    simulation.await(admin.enableChangeStream(TABLE, Duration.ofHours(1)));
    ScenarioReader reader = new ScenarioReader(this, StartPosition.LATEST);
    primary.flushTable();
    simulation.await(admin.flushTable(TABLE));

    primary.save(createAppend("suffix"));
    awaitWatermark();

    assertThat(reader.catchUp().changes)
        .flatMap(Change::getCells)
        .singleElement()
        .satisfies(
            cell -> {
              assertThat(cell.type()).isEqualTo(CellChange.Type.SUFFIX);
              assertThat(cell.value()).asString().contains("suffix").doesNotContain("base");
            });
  }

  @Test
  void creationNamesWhatIsWrongWithItsSource() {
    AsyncReplications replications = admin.getReplications();
    assertFailure(
        replications.createReplication("absent", getAddress(primary.cluster)),
        "has no table 'absent'");
    assertFailure(replications.createReplication(TABLE, getAddress(cluster)), "is this cluster");
    assertFailure(
        replications.createReplication(TABLE, "server-0:7999"),
        "the source at [server-0:7999] fails");
    assertFailure(
        primary.getAdmin().getReplications().createReplication(TABLE, getAddress(cluster)),
        "already exists");
    assertFailure(
        primary.getAdmin().getReplications().promoteStandby(TABLE, /* force= */ true),
        "has no replication");
    assertThat(simulation.await(admin.listTables())).isEmpty();
  }

  @Test
  void commandsThatWouldBreakTheReplicationAreRefused() {
    createStandby();
    assertFailure(primary.getAdmin().disableChangeStream(TABLE), "replication delete");
    assertFailure(primary.getAdmin().dropTable(TABLE), "replication delete");
    assertFailure(admin.alterTable(TABLE, TableOptions.DEFAULT), "read-only standby");
    assertFailure(admin.grant(TABLE, "worker", Set.of(Permission.READ)), "read-only standby");
    assertFailure(admin.getReplications().deleteReplication(TABLE, /* force= */ false), "--force");
  }

  @Test
  void primaryForgetsADroppedStandby() {
    createStandby();
    simulation.await(admin.dropTable(TABLE));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(simulation.await(primary.getAdmin().getReplications().getStatus(TABLE))).isEmpty();
    simulation.await(primary.getAdmin().dropTable(TABLE));
  }

  @Test
  void standbyGetsNoWriteAfterThePrimaryHasDeletedTheReplication() {
    createStandby();
    simulation.await(
        primary.getAdmin().getReplications().deleteReplication(TABLE, /* force= */ false));
    primary.save(createPut("private"));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(readStandbyValue()).isEqualTo("first");
    assertThat(getStatus().problem().orElseThrow()).contains("has deleted the replication");
    simulation.await(admin.getReplications().deleteReplication(TABLE, /* force= */ true));
    simulation.await(client.write(createPut("independent")));
  }

  /** As in KUDU-3800. */
  @Test
  void copyAfterTheRetentionRemovesARowThatWasDeletedMeanwhile() {
    simulation.await(primary.getAdmin().enableChangeStream(TABLE, Duration.ofSeconds(5)));
    primary.save(new Put(TABLE, OTHER_KEY).add("value", toBytes("replicated")));
    createStandby();
    partitionSites();
    primary.save(new Put(TABLE, OTHER_KEY).add("value", toBytes("inserted again")));
    primary.save(new Delete(TABLE, OTHER_KEY));
    primary.save(createIncrement(1).idempotencyKey(KEY));
    primary.flushTable();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(readStandby(OTHER_KEY)).isPresent();
    primary.network.heal();
    awaitWatermark();

    assertThat(cluster.collectCounts().get("rowshard.server.standby.resyncs")).isPositive();
    assertThat(readStandby(OTHER_KEY)).isEmpty();
    simulation.await(promoteStandby(/* force= */ true));
    assertThat(simulation.await(client.write(createIncrement(1).idempotencyKey(KEY))).isDuplicate())
        .isTrue();
  }

  /** As in cockroachdb/cockroach#168256. */
  @Test
  void rangeThatIsBeingCopiedIsNeitherReadNorPromoted() {
    cluster
        .getServers()
        .forEach(
            server -> primary.network.block(server.getMachine(), primary.getOwner().getMachine()));
    simulation.await(admin.getReplications().createReplication(TABLE, getAddress(primary.cluster)));

    assertFailure(promoteStandby(/* force= */ true), "1 ranges of the standby are being copied");
    assertFailure(client.get(TABLE, KEY), "is being copied from its primary");
    primary.network.heal();
    awaitWatermark();
    assertThat(readStandbyValue()).isEqualTo("first");
  }

  @Test
  void optionsAndGrantsAreMirroredAndCellsExpire() {
    createStandby();
    simulation.await(primary.getAdmin().alterTable(TABLE, createOptions(Duration.ofSeconds(30))));
    simulation.await(primary.getAdmin().grant(TABLE, "worker", Set.of(Permission.READ)));
    awaitWatermark();
    TableDescription expected = simulation.await(primary.getAdmin().listTables()).get(0);
    TableDescription actual = simulation.await(admin.listTables()).get(0);

    assertThat(actual.options()).isEqualTo(expected.options());
    assertThat(actual.grants()).isEqualTo(expected.grants()).containsKey("worker");
    assertThat(readStandby(KEY)).isPresent();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(readStandby(KEY)).isEmpty();
  }

  @Test
  void standbyKeepsCellsWhoseLifetimeWasProlongedDuringAnOutage() {
    simulation.await(primary.getAdmin().alterTable(TABLE, createOptions(Duration.ofSeconds(30))));
    createStandby();
    simulation.await(admin.flushTable(TABLE));
    partitionSites();
    assertFailure(
        primary.getAdmin().alterTable(TABLE, createOptions(Duration.ofHours(1))),
        "has taken effect in this cluster");
    simulation.runFor(Duration.ofMinutes(2));
    simulation.await(admin.flushTable(TABLE));
    primary.network.heal();
    awaitWatermark();

    assertThat(readStandbyValue()).isEqualTo("first");
  }

  @Test
  void appendToACellThatHasExpiredOnTheStandbyIsCopied() {
    simulation.await(primary.getAdmin().alterTable(TABLE, createOptions(Duration.ofSeconds(20))));
    createStandby();
    primary.save(createAppend("a"));
    awaitWatermark();
    partitionSites();
    for (int count = 0; count < 3; count++) {
      simulation.runFor(Duration.ofSeconds(8));
      primary.save(createAppend("b"));
    }
    primary.network.heal();
    awaitWatermark();

    assertThat(readStandby(KEY).orElseThrow().getValue("list")).isEqualTo(toBytes("abbb"));
  }

  @Test
  void purgeOfThePrimaryWaitsUntilTheStandbyHasErasedTheData() {
    primary.save(new Put(TABLE, OTHER_KEY).add("value", SecretSearch.createSecret(1)));
    createStandby();
    simulation.await(admin.flushTable(TABLE));
    partitionSites();
    primary.save(new Delete(TABLE, OTHER_KEY));
    simulation.await(primary.getAdmin().startPurge(TABLE));
    assertFailure(
        primary.getAdmin().finishPurge(TABLE, progress -> {}), "the standby has not purged");
    assertThat(cluster.findSecrets().values()).contains(1);
    primary.network.heal();
    awaitWatermark();
    simulation.await(primary.getAdmin().finishPurge(TABLE, progress -> {}));

    assertThat(cluster.findSecrets().values()).isEmpty();
    assertThat(readStandbyValue()).isEqualTo("first");
  }

  @Test
  void purgeIsIncompleteWhileASnapshotOfTheStandbyHasTheData() {
    createStandby();
    simulation.await(admin.createSnapshot("monday", List.of(TABLE)));
    simulation.await(primary.getAdmin().startPurge(TABLE));
    assertFailure(
        primary.getAdmin().finishPurge(TABLE, progress -> {}),
        "in the standby's cluster, the snapshots [monday]");
    simulation.await(admin.restoreSnapshot("monday", TABLE, "restored"));
    simulation.await(client.write(new Put("restored", KEY).add("value", KEY)));
    simulation.await(admin.deleteSnapshot("monday"));
    simulation.runFor(Duration.ofSeconds(45));
    simulation.await(primary.getAdmin().finishPurge(TABLE, progress -> {}));
  }

  @Test
  void standbyKeepsItsRowsAfterThePrimaryHasAcceptedTheirLoss() {
    simulation.await(primary.getAdmin().enableChangeStream(TABLE, Duration.ofSeconds(5)));
    createStandby();
    partitionSites();
    primary.save(new Put(TABLE, OTHER_KEY).add("value", KEY));
    loseRuns(primary.cluster, primary.getAdmin());
    simulation.runFor(Duration.ofSeconds(20)); // The cursor expires too.
    primary.network.heal();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(getStatus().problem().orElseThrow()).contains("accepted a loss");
    assertFailure(promoteStandby(/* force= */ false), "accepted a loss");
    simulation.await(promoteStandby(/* force= */ true));
    assertThat(readStandbyValue()).isEqualTo("first");
  }

  @Test
  void promotedTableRefusesAReplayWhoseKeyThePrimaryHadLost() {
    long eventTimeMillis = primary.observerProcess.getWallClockMillis();
    primary.save(createIncrement(1).idempotencyKey(KEY, eventTimeMillis));
    loseRuns(primary.cluster, primary.getAdmin());
    assertFailure(
        admin.getReplications().createReplication(TABLE, getAddress(primary.cluster)),
        "finish-repair");
    simulation.await(
        primary.getAdmin().finishRepair(simulation.await(primary.getAdmin().listPendingRepairs())));
    createStandby();
    simulation.await(promoteStandby(/* force= */ false));

    assertThat(
            primary
                .awaitFailure(client.write(createIncrement(1).idempotencyKey(KEY, eventTimeMillis)))
                .getCode())
        .isEqualTo(ErrorCode.KEY_EXPIRED);
  }

  @Test
  void lossOfThePrimaryStopsACopyThatHasNotStarted() {
    blockServers(cluster, primary.cluster);
    simulation.await(admin.getReplications().createReplication(TABLE, getAddress(primary.cluster)));
    loseRuns(primary.cluster, primary.getAdmin());
    primary.network.heal();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(getStatus().problem().orElseThrow()).contains("accepted a loss");
  }

  @Test
  void standbyKeepsItsRowsAfterARollbackOfThePrimary() {
    createStandby();
    Runnable rollback = primary.cluster.prepareRollback();
    simulation.runFor(Duration.ofSeconds(5));
    primary.save(createPut("lost by the primary"));
    awaitWatermark();
    rollback.run();
    simulation.runFor(Duration.ofMinutes(2));

    assertThat(getStatus().problem().orElseThrow()).contains("rolled back");
    assertThat(readStandbyValue()).isEqualTo("lost by the primary");
  }

  /** The standby's position is above the primary's end position, but in another history. */
  @Test
  void switchoverFromARolledBackPrimaryLosesNoWrite() {
    createStandby();
    Runnable rollback = primary.cluster.prepareRollback();
    simulation.runFor(Duration.ofMinutes(1));
    jumpClocks(primary.cluster, Duration.ofMinutes(-1)); // As in a snapshot of virtual machines.
    rollback.run();
    ClientCore writer = primary.addClient("writer", Scenario.DELIVERY_TIMEOUT);
    simulation.await(writer.write(createPut("unreplicated")));
    simulation.runFor(Duration.ofSeconds(3));

    assertFailure(promoteStandby(/* force= */ false), "the standby");
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(getStatus().role()).isEqualTo(Role.STANDBY);
    assertThat(getStatus().problem().orElseThrow()).contains("rolled back");
    simulation.await(writer.write(createPut("resumed")));
  }

  @Test
  void lossWindowCoversWritesAfterThePrimaryClocksWereCorrected() {
    createStandby();
    restartWithClockOffset(primary.cluster, Duration.ofMinutes(10));
    restartWithClockOffset(primary.cluster, Duration.ofMinutes(-10));
    partitionSites();
    ClientCore writer = primary.addClient("writer", Scenario.DELIVERY_TIMEOUT);
    simulation.await(writer.write(createPut("unreplicated")));
    long savedMillis = primary.observerProcess.getWallClockMillis();

    assertThat(simulation.await(promoteStandby(/* force= */ true)).lossWindowStart().orElseThrow())
        .isBefore(Instant.ofEpochMilli(savedMillis));
  }

  @Test
  void lossWindowCoversWritesAfterAStepOfThePrimaryClocks() {
    createStandby();
    jumpClocks(primary.cluster, Duration.ofMinutes(10));
    simulation.runFor(Duration.ofSeconds(30));
    jumpClocks(primary.cluster, Duration.ofMinutes(-10));
    simulation.runFor(Duration.ofSeconds(30));
    partitionSites();
    primary.save(createPut("unreplicated"));
    long savedMillis = primary.observerProcess.getWallClockMillis();

    assertThat(simulation.await(promoteStandby(/* force= */ true)).lossWindowStart().orElseThrow())
        .isBefore(Instant.ofEpochMilli(savedMillis));
  }

  /** The coordinators stay in contact, so the primary's report has the corrected time. */
  @ParameterizedTest
  @CsvSource({"10, 0", "-10, 0", "0, 10", "0, -10", "10, -10", "-10, 10", "-10, -10"})
  void lossWindowCoversWritesAfterARangeStalledUnderWrongClocks(
      int primaryOffsetMinutes, int standbyOffsetMinutes) {
    createStandby();
    stepClocks(primary.cluster, Duration.ofMinutes(primaryOffsetMinutes));
    stepClocks(cluster, Duration.ofMinutes(standbyOffsetMinutes));
    blockServers(cluster, primary.cluster);
    ClientCore writer = primary.addClient("writer", Scenario.DELIVERY_TIMEOUT);
    simulation.await(writer.write(createPut("unreplicated")));
    Instant saved = Instant.ofEpochMilli(primary.observerProcess.getWallClockMillis());
    stepClocks(primary.cluster, Duration.ofMinutes(-primaryOffsetMinutes));
    stepClocks(cluster, Duration.ofMinutes(-standbyOffsetMinutes));

    assertThat(getStatus().watermark().orElseThrow()).isBefore(saved);
    assertThat(simulation.await(promoteStandby(/* force= */ true)).lossWindowStart().orElseThrow())
        .isBefore(saved);
    assertThat(readStandbyValue()).isEqualTo("first");
  }

  /** The clocks of only one cluster are ahead at any time. */
  @ParameterizedTest
  @CsvSource({"10, true", "10, false", "60, true", "60, false"})
  void lossWindowCoversWritesAfterEachClusterHadFastClocksInTurn(
      int offsetMinutes, boolean isCorrectedByRestart) {
    createStandby();
    Duration offset = Duration.ofMinutes(offsetMinutes);
    for (SimulatedCluster site : List.of(primary.cluster, cluster)) {
      restartWithClockOffset(site, offset);
      if (isCorrectedByRestart) {
        restartWithClockOffset(site, offset.negated());
      } else {
        stepClocks(site, offset.negated());
      }
    }
    partitionSites();
    Instant partitioned = Instant.ofEpochMilli(primary.observerProcess.getWallClockMillis());

    assertThat(simulation.await(promoteStandby(/* force= */ true)).lossWindowStart().orElseThrow())
        .isBeforeOrEqualTo(partitioned);
  }

  @Test
  void lossWindowCoversWritesAfterASwitchoverToFastClocks() {
    restartWithClockOffset(cluster, Duration.ofMinutes(10));
    createStandby();
    simulation.await(promoteStandby(/* force= */ false));
    blockServers(primary.cluster, cluster);
    simulation.await(client.write(createPut("unreplicated")));
    Instant saved = Instant.ofEpochMilli(primary.observerProcess.getWallClockMillis());
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(
            simulation
                .await(
                    primary.getAdmin().getReplications().promoteStandby(TABLE, /* force= */ true))
                .lossWindowStart()
                .orElseThrow())
        .isBefore(saved);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lagAndSwitchoverIgnoreTheOffsetBetweenTheClusters(boolean isPrimaryAhead) {
    createStandby();
    restartWithClockOffset(isPrimaryAhead ? primary.cluster : cluster, Duration.ofMinutes(10));

    assertThat(getStatus().lag()).isLessThan(Duration.ofSeconds(3));
    assertThat(
            simulation
                .await(primary.getAdmin().getReplications().getStatus(TABLE))
                .orElseThrow()
                .lag())
        .isLessThan(Duration.ofSeconds(3));
    simulation.await(promoteStandby(/* force= */ false));
  }

  @Test
  void rolledBackStandbyAppliesEachChangeOnce() {
    createStandby();
    primary.save(createAppend("a"));
    awaitWatermark();
    Runnable rollback = cluster.prepareRollback();
    primary.save(createAppend("b").idempotencyKey(KEY));
    awaitWatermark();
    rollback.run();
    primary.save(createAppend("c"));
    awaitWatermark();
    simulation.await(promoteStandby(/* force= */ false));

    assertThat(simulation.await(client.write(createAppend("b").idempotencyKey(KEY))).isDuplicate())
        .isTrue();
    assertThat(readStandby(KEY).orElseThrow().getValue("list")).isEqualTo(toBytes("abc"));
  }

  @Test
  void primaryThatIsRolledBackToBeforeItsSwitchoverIsFenced() {
    createStandby();
    Runnable rollback = cluster.prepareRollback();
    simulation.await(promoteStandby(/* force= */ false));
    simulation.await(client.write(createPut("west")));
    simulation.await(admin.getReplications().waitUntilStandbyApplied(TABLE));
    rollback.run();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(getStatus().role()).isEqualTo(Role.FENCED);
    simulation.await(primary.getAdmin().getReplications().promoteStandby(TABLE, /* force= */ true));
    assertThat(primary.readText("value")).isEqualTo("west");
  }

  @Test
  void purgeThatOverlapsASwitchoverIsIncompleteWhileTheOtherClusterHasTheData() {
    primary.save(new Put(TABLE, OTHER_KEY).add("value", SecretSearch.createSecret(1)));
    createStandby();
    simulation.await(admin.createSnapshot("monday", List.of(TABLE)));
    primary.save(new Delete(TABLE, OTHER_KEY));
    simulation.await(primary.getAdmin().startPurge(TABLE));
    simulation.await(promoteStandby(/* force= */ false));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(cluster.findSecrets().values()).contains(1);
    assertFailure(primary.getAdmin().finishPurge(TABLE, progress -> {}), "purge the table there");
    simulation.await(admin.deleteSnapshot("monday"));
    simulation.await(admin.startPurge(TABLE));
    simulation.await(admin.finishPurge(TABLE, progress -> {}));
    assertThat(cluster.findSecrets().values()).isEmpty();
    assertThat(primary.cluster.findSecrets().values()).isEmpty();
  }

  @Test
  void purgeOfTheStandbyKeepsCellsWhoseLifetimeWasProlongedDuringAnOutage() {
    simulation.await(primary.getAdmin().alterTable(TABLE, createOptions(Duration.ofSeconds(30))));
    createStandby();
    partitionSites();
    assertFailure(
        primary.getAdmin().alterTable(TABLE, createOptions(Duration.ofHours(1))),
        "has taken effect in this cluster");
    simulation.runFor(Duration.ofMinutes(2));
    assertFailure(admin.startPurge(TABLE), "purge the table there");
    simulation.runFor(Duration.ofSeconds(10));
    primary.network.heal();
    awaitWatermark();

    assertThat(readStandbyValue()).isEqualTo("first");
  }

  @Test
  void purgeExpiresNoCellByTheFastClocksOfTheStandby() {
    simulation.await(primary.getAdmin().alterTable(TABLE, createOptions(Duration.ofMinutes(5))));
    restartWithClockOffset(cluster, Duration.ofMinutes(10));
    createStandby();
    simulation.await(primary.getAdmin().startPurge(TABLE));
    simulation.await(primary.getAdmin().finishPurge(TABLE, progress -> {}));
    simulation.await(primary.getAdmin().alterTable(TABLE, createOptions(Duration.ofHours(1))));
    awaitWatermark();

    assertThat(primary.readText("value")).isEqualTo("first");
    assertThat(readStandbyValue()).isEqualTo("first");
  }

  @Test
  void purgeErasesExpiredCellsOfTheStandby() {
    simulation.await(primary.getAdmin().alterTable(TABLE, createOptions(Duration.ofSeconds(20))));
    primary.save(new Put(TABLE, OTHER_KEY).add("value", SecretSearch.createSecret(1)));
    createStandby();
    simulation.await(admin.flushTable(TABLE));
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(cluster.findSecrets().values()).contains(1);
    simulation.await(primary.getAdmin().startPurge(TABLE));
    simulation.await(primary.getAdmin().finishPurge(TABLE, progress -> {}));

    assertThat(cluster.findSecrets().values()).isEmpty();
  }

  /** The tables share each server's memory for responses. */
  @Test
  void everyOneOfManyTablesAdvances() {
    List<String> tables = IntStream.range(0, 60).mapToObj(index -> "table-" + index).toList();
    for (String table : tables) {
      simulation.await(primary.getAdmin().createTable(table, List.of(), TableOptions.DEFAULT));
      simulation.await(
          admin.getReplications().createReplication(table, getAddress(primary.cluster)));
    }
    tables.forEach(
        table -> simulation.await(primary.client.write(new Put(table, KEY).add("value", KEY))));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(tables).allMatch(table -> simulation.await(client.get(table, KEY)).isPresent());
  }

  @Test
  void fullStandbyReportsItsProblemAndCatchesUp() {
    createStandby();
    cluster.getServers().forEach(server -> server.getMachine().getDisk().setCapacityBytes(1000));
    simulation.runFor(Duration.ofSeconds(5));
    primary.save(createAppend("a"));
    assertFailure(primary.getAdmin().getReplications().waitUntilStandbyApplied(TABLE), "exceeded");
    assertThat(getStatus().problem()).isPresent();
    assertFailure(promoteStandby(/* force= */ false), "the standby");
    cluster
        .getServers()
        .forEach(server -> server.getMachine().getDisk().setCapacityBytes(1L << 30));
    simulation.runFor(Duration.ofSeconds(30));
    primary.save(createAppend("b"));
    awaitWatermark();

    assertThat(readStandby(KEY).orElseThrow().getValue("list")).isEqualTo(toBytes("ab"));
  }

  @Test
  void lossOnTheStandbyIsCopiedAgain() {
    createStandby();
    loseRuns(cluster, admin);
    awaitWatermark();

    assertThat(readStandbyValue()).isEqualTo("first");
  }

  @Test
  void cursorSurvivesSplitsAndFailoversOfBothSidesWithoutACopy() {
    createStandby();
    simulation.await(admin.splitRange(TABLE, toBytes("p")));
    simulation.await(primary.startSplit());
    primary.save(createAppend("a"));
    awaitWatermark();
    primary.crashOwner();
    partitionSites();
    cluster.getNodes().forEach(node -> node.getMachine().cutPower());
    cluster.getNodes().forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(getStatus().copyingRangeCount()).isZero();
    assertThat(readStandby(KEY).orElseThrow().getValue("list")).isEqualTo(toBytes("a"));
  }

  @Test
  void primaryResumesWhenTheStandbyCannotCatchUp() {
    createStandby();
    cluster
        .getServers()
        .forEach(
            server -> primary.network.block(server.getMachine(), primary.getOwner().getMachine()));
    primary.save(createPut("unreplicated"));
    CompletableFuture<ReplicationStatus> switchover = promoteStandby(/* force= */ false);
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(primary.awaitFailure(primary.client.write(createPut("refused"))))
        .hasMessageContaining("is switching over");
    assertFailure(switchover, "the standby");
    simulation.runFor(Duration.ofSeconds(5));

    primary.save(createPut("resumed"));
    assertThat(getStatus().role()).isEqualTo(Role.STANDBY);
  }

  @Test
  void formerPrimaryIsFencedAndRejoinsWithItsLostWritesInASnapshot() {
    createStandby();
    partitionSites();
    primary.save(createPut("unreplicated"));
    simulation.runFor(Duration.ofSeconds(4));
    assertFailure(promoteStandby(/* force= */ false), "promote --force");
    Instant windowStart =
        simulation.await(promoteStandby(/* force= */ true)).lossWindowStart().orElseThrow();
    assertThat(primary.readRow().getTimestamp("value"))
        .isBetween(windowStart.toEpochMilli(), windowStart.toEpochMilli() + 2_000);
    assertFailure(
        admin.getReplications().deleteReplication(TABLE, /* force= */ false),
        "not known to be fenced");
    simulation.await(client.write(createPut("promoted")));
    primary.network.heal();
    simulation.runFor(Duration.ofSeconds(4));
    assertThat(primary.awaitFailure(primary.client.write(createPut("refused"))))
        .hasMessageContaining("is fenced");

    AsyncAdmin former = primary.getAdmin();
    assertFailure(admin.getReplications().rejoinReplication(TABLE), "its role is PRIMARY");
    String snapshot = simulation.await(former.getReplications().rejoinReplication(TABLE));
    assertFailure(former.getReplications().rejoinReplication(TABLE), "its role is STANDBY");
    assertThat(primary.readText("value")).isEqualTo("promoted");
    simulation.await(former.restoreSnapshot(snapshot, TABLE, "lost"));
    assertThat(simulation.await(primary.observer.get("lost", KEY)).orElseThrow().getValue("value"))
        .isEqualTo(toBytes("unreplicated"));
  }

  @Test
  void rejoinResumesAfterItsClientHasCrashed() {
    fencePrimary();
    ClientCore crashed = primary.addClient("crashed", Scenario.DELIVERY_TIMEOUT);
    var unused = crashed.getAdmin().getReplications().rejoinReplication(TABLE);
    simulation.runUntil(() -> primary.cluster.getMetadata().getRanges().size() > 1);
    simulation.findMachine("crashed").cutPower();
    String snapshot =
        simulation.await(primary.getAdmin().getReplications().rejoinReplication(TABLE));

    assertThat(simulation.await(primary.getAdmin().listSnapshots()))
        .singleElement()
        .returns(snapshot, SnapshotDescription::name);
    assertThat(primary.readText("value")).isEqualTo("first");
  }

  /** Two clients rejoin at once, and the whole cluster loses power meanwhile. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 6, 10, 20, 40, 80, 150, 300, 600, 1_200})
  void rejoinKeepsUnreplicatedWritesThroughAPowerCut(int delayMillis) {
    createStandby();
    partitionSites();
    primary.save(createPut("unreplicated"));
    simulation.await(promoteStandby(/* force= */ true));
    primary.network.heal();
    simulation.runFor(Duration.ofSeconds(10));
    for (String host : List.of("first-admin", "second-admin")) {
      ClientCore caller = primary.addClient(host, Scenario.DELIVERY_TIMEOUT);
      var unused = caller.getAdmin().getReplications().rejoinReplication(TABLE);
    }
    simulation.runFor(Duration.ofMillis(delayMillis));
    primary.cluster.getNodes().forEach(node -> node.getMachine().cutPower());
    simulation.findMachine("first-admin").cutPower();
    primary.cluster.getNodes().forEach(Node::start);
    simulation.runFor(Duration.ofMinutes(2));
    AsyncAdmin former = primary.getAdmin();
    simulation.await(
        former
            .getReplications()
            .rejoinReplication(TABLE)
            .handle((snapshot, failure) -> former)
            .thenCompose(
                unused -> former.getReplications().createReplication(TABLE, getAddress(cluster)))
            .exceptionally(failure -> null));

    assertThat(primary.readText("value")).isEqualTo("first");
    List<SnapshotDescription> snapshots = simulation.await(former.listSnapshots());
    assertThat(snapshots).hasSize(1);
    simulation.await(former.restoreSnapshot(snapshots.get(0).name(), TABLE, "lost"));
    assertThat(simulation.await(primary.observer.get("lost", KEY)).orElseThrow().getValue("value"))
        .isEqualTo(toBytes("unreplicated"));
  }

  @Test
  void rejoinWithoutItsSuccessorNamesTheRemainingStep() {
    fencePrimary();
    partitionSites();

    assertFailure(
        primary.getAdmin().getReplications().rejoinReplication(TABLE),
        "continue with 'replication create " + TABLE + " --source west-server-");
    assertThat(simulation.await(primary.getAdmin().listSnapshots())).hasSize(1);
  }

  @Test
  void verificationCountsEachCellAndKeyOnceAcrossUnequalRanges() {
    createStandby();
    simulation.await(primary.getAdmin().splitRange(TABLE, toBytes("row-3")));
    simulation.await(admin.splitRange(TABLE, toBytes("row-6")));
    for (int index = 0; index < 200; index++) {
      Append append =
          new Append(TABLE, toBytes("row-" + index % 10)).idempotencyKey(toBytes("key-" + index));
      primary.save(append.add("column-" + index, new byte[8 << 10]));
    }
    primary.save(new Delete(TABLE, KEY));
    primary.flushTable();

    assertThat(verifyStandby()).isEqualTo(new ReplicationVerification(200, 200, 0, List.of()));
    assertFailure(primary.getAdmin().getReplications().verifyReplication(TABLE), "is no standby");
    partitionSites();
    assertFailure(admin.getReplications().verifyReplication(TABLE), "does not advance");
  }

  /** Cells and keys expire during each verification, and only one side has removed them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void verificationIgnoresWhatHasExpired(boolean flushesPrimary) {
    Duration lifetime = Duration.ofSeconds(10);
    simulation.await(primary.getAdmin().alterTable(TABLE, new TableOptions(lifetime, lifetime)));
    createStandby();
    for (int index = 0; index < 100; index++) {
      primary.save(
          new Increment(TABLE, KEY)
              .add("column-" + index, 1)
              .idempotencyKey(toBytes("key-" + index)));
      simulation.await((flushesPrimary ? primary.getAdmin() : admin).flushTable(TABLE));
      simulation.runFor(Duration.ofMillis(300));
      ReplicationVerification result = verifyStandby();
      assertThat(result.differenceCount()).isZero();
      assertThat(List.of(result.cellCount(), result.idempotencyKeyCount()))
          .allMatch(count -> count > 0 && count < 50);
    }
  }

  /** Only the standby's purge finds the row absent, and hashes its keys. */
  @Test
  void verificationAcceptsKeysThatOnlyTheStandbyHasHashed() {
    createStandby();
    partitionSites();
    for (int index = 0; index < 150; index++) {
      primary.save(createIncrement(1).idempotencyKey(toBytes("key-" + index)));
    }
    simulation.await(primary.getAdmin().startPurge(TABLE));
    simulation.runFor(Duration.ofSeconds(3));
    primary.save(new Delete(TABLE, KEY));
    primary.network.heal();
    simulation.await(primary.getAdmin().finishPurge(TABLE, progress -> {}));

    assertThat(verifyStandby()).isEqualTo(new ReplicationVerification(0, 150, 0, List.of()));
  }

  @Test
  void primaryWithholdsALargeCellUntilARequestHasMemoryForIt() {
    createStandby();
    primary.save(new Put(TABLE, KEY).add("a large cell", new byte[600_000]));
    RangeRecord range = primary.cluster.getMetadata().getRange(TABLE, KEY);
    ReadChangesRequest.Builder request =
        ReadChangesRequest.newBuilder()
            .setTableId(range.getTableId())
            .setReplicationId(
                primary.cluster.getMetadata().getReplication(TABLE).getReplicationId())
            .setByteLimit(1_000);
    request
        .addSpansBuilder()
        .setRangeId(range.getRangeId())
        .setRestarts(true)
        .getCopyPointBuilder();
    RpcChannel channel =
        new RpcChannel(
            primary.observerProcess,
            ClusterNetwork.createForClient(primary.observerProcess.getNetwork()),
            Address.parse(SimulatedCluster.getClientAddress(primary.getOwner())));
    long timeoutNanos = Duration.ofSeconds(5).toNanos();

    ReadChangesResponse withheld =
        simulation.await(channel.call(Methods.READ_CHANGES, request.build(), timeoutNanos));
    assertThat(withheld.getPagesList()).isEmpty();
    request.setByteLimit(withheld.getDemandBytes());
    assertThat(
            simulation
                .await(channel.call(Methods.READ_CHANGES, request.build(), timeoutNanos))
                .getPages(0)
                .getState()
                .getEntries()
                .size())
        .isGreaterThan(600_000);
    awaitWatermark();
    assertThat(verifyStandby()).isEqualTo(new ReplicationVerification(2, 0, 0, List.of()));
  }

  @Test
  void consumerContinuesOnTheFormerPrimaryAfterASwitchover() {
    createStandby();
    ScenarioReader reader = new ScenarioReader(primary, StartPosition.FULL_COPY).catchUp();
    primary.save(createPut("east"));
    primary.save(createAppend("a"));
    simulation.await(promoteStandby(/* force= */ false));
    simulation.await(client.write(createPut("west")));
    simulation.await(client.write(createAppend("b")));
    long savedMillis = primary.observerProcess.getWallClockMillis();
    while (reader.pollOnce(Duration.ofMillis(100)).watermarkMillis() <= savedMillis) {
      assertThat(primary.observerProcess.getWallClockMillis()).isLessThan(savedMillis + 10_000);
    }

    assertThat(reader.listValues()).containsExactly("first", "east", "west");
    assertThat(reader.foldRows().values()).containsExactly(readStandby(KEY).orElseThrow());
  }
}
