package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createAppend;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.rowshard.client.Change;
import io.rowshard.client.DataLossException;
import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.ExpiryPolicy;
import io.rowshard.client.Permission;
import io.rowshard.client.Put;
import io.rowshard.client.StartPosition;
import io.rowshard.client.internal.stream.Cursors;
import io.rowshard.node.http.LoadSummary;
import io.rowshard.node.http.StatusReport;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.cluster.ChangeFile;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.simulator.Simulation;
import io.rowshard.storage.change.ChangeMergePolicy;
import io.rowshard.testing.history.SecretSearch;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How long changes are kept, and the errors for those that are gone. Durations are virtual. */
@ForEachSeed
class ChangeRetentionScenarioTest {
  private final long seed;
  private final Scenario scenario;
  private final Simulation simulation;
  private final ScenarioReader reader;

  ChangeRetentionScenarioTest(long seed) {
    this.seed = seed;
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
    setRetention(Duration.ofHours(24));
    reader = new ScenarioReader(scenario, StartPosition.EARLIEST);
  }

  /** As in yugabyte/yugabyte-db#14591. */
  @Test
  void abandonedReaderKeepsNoFileAndGetsAnError() {
    setRetention(Duration.ofSeconds(10));
    for (int index = 0; index < 40; index++) {
      saveAndFlush("v" + index);
      assertThat(listChangeFiles().size()).isLessThanOrEqualTo(10);
    }
    Set<Long> fileIds = listChangeFileIds();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(listChangeFiles()).isEmpty();
    assertThat(listStoredFileIds()).doesNotContainAnyElementsOf(fileIds);
    assertThat(reader.awaitFailure())
        .hasMessageContaining("retention")
        .extracting("code")
        .isEqualTo(ErrorCode.CURSOR_EXPIRED);
    assertThat(reader.changes).isEmpty();
  }

  @Test
  void idleCursorDoesNotExpire() {
    setRetention(Duration.ofSeconds(10));
    saveAndFlush("read");
    reader.catchUp();
    simulation.runFor(Duration.ofMinutes(1));
    scenario.save(createPut("later"));

    assertThat(reader.catchUp().listValues()).containsExactly("read", "later");
  }

  /** As in KUDU-3800, no tombstone of the row is left. */
  @Test
  void resyncRemovesARowThatWasDeletedDuringTheGap() {
    scenario.save(new Put(TABLE, toBytes("deleted")).add("value", toBytes("first")));
    scenario.save(createAppend("a"));
    reader.catchUp();
    scenario.save(new Put(TABLE, toBytes("deleted")).add("value", toBytes("again")));
    scenario.save(new Delete(TABLE, toBytes("deleted")));
    scenario.save(createAppend("b"));
    purgeTable();
    reader.policy = ExpiryPolicy.RESYNC;
    reader.catchUp();
    scenario.save(createAppend("c"));

    assertThat(reader.catchUp().foldRows().values()).containsExactly(scenario.readRow());
    assertThat(reader.changes)
        .map(Change::getType)
        .endsWith(Change.Type.RESET, Change.Type.STATE, Change.Type.MUTATION);
  }

  @Test
  void filesAreMergedAndKeepEveryChange() {
    List<String> values = IntStream.range(0, 150).mapToObj(index -> "v" + index).toList();
    for (String value : values) {
      scenario.save(createPut(value));
      simulation.await(scenario.getAdmin().flushTable(TABLE));
    }
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(listChangeFiles().size()).isBetween(50, ChangeMergePolicy.MAX_FILE_COUNT);
    assertThat(reader.catchUp().listValues()).isEqualTo(values);
  }

  @Test
  void filesSurviveTheLossOfEachHolderInTurn() {
    saveAndFlush("repaired");
    for (int serverId : listChangeFiles().get(0).getServerIdsList()) {
      Node holder = scenario.cluster.findNode(scenario.cluster.getMetadata().getHost(serverId));
      holder.kill();
      holder.getMachine().getDisk().erase();
      holder.start();
      simulation.runFor(Duration.ofMinutes(2));
      simulation.await(scenario.getAdmin().waitUntilReplicated());
    }

    assertThat(reader.catchUp().listValues()).containsExactly("repaired");
  }

  @Test
  void lostFileDelaysTheReaderUntilItsLossIsAccepted() {
    saveAndFlush("lost");
    deleteFiles(listChangeFileIds());
    saveAndFlush("kept");
    assertThat(reader.pollOnce(Duration.ofSeconds(20)).delayReason())
        .contains("a change file is unreadable");
    acceptLoss();

    assertThat(reader.awaitFailure().getCode()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    assertThat(reader.changes).isEmpty();
    assertThat(new ScenarioReader(scenario, StartPosition.EARLIEST).catchUp().listValues())
        .containsExactly("kept");
    assertThat(scenario.save(createIncrement(1).idempotencyKey(KEY)).getLong("count"))
        .as("no row is lost")
        .isOne();
  }

  @Test
  void acceptedLossOfRowsIsReportedOnceAndTheSurvivingChangesFollow() {
    saveAndFlush("in the lost run");
    deleteFiles(
        Set.copyOf(
            Lists.transform(
                Manifests.listRunFiles(scenario.getRange().getManifest()), FileInfo::getFileId)));
    acceptLoss();
    simulation.await(
        scenario
            .addClient("later-client", Scenario.DELIVERY_TIMEOUT)
            .write(createPut("after the loss")));

    DataLossException loss = (DataLossException) reader.awaitFailure();
    assertThat(reader.awaitFailure().getCode()).isEqualTo(ErrorCode.DATA_LOST);
    reader.cursor = Cursors.decodeCursor(loss.getNextCursor().toByteArray());
    assertThat(reader.catchUp().listValues()).containsExactly("in the lost run", "after the loss");
    assertThat(reader.cursor.getAcknowledgedLossPositionsList()).isEmpty();
    assertThat(new ScenarioReader(scenario, StartPosition.LATEST).catchUp().changes).isEmpty();
  }

  @Test
  void earliestReaderMeetsALossOnlyWithinTheRetention() {
    simulation.await(scenario.getAdmin().disableChangeStream(TABLE));
    saveAndFlush("in the lost run");
    simulation.await(scenario.getAdmin().enableChangeStream(TABLE, Duration.ofSeconds(20)));
    deleteFiles(OpenBugSteps.listRunFileIds(scenario.getRange()));
    acceptLoss();
    assertThat(new ScenarioReader(scenario, StartPosition.EARLIEST).awaitFailure().getCode())
        .isEqualTo(ErrorCode.DATA_LOST);

    simulation.runFor(Duration.ofSeconds(30));
    scenario.save(createPut("later"));

    assertThat(new ScenarioReader(scenario, StartPosition.EARLIEST).catchUp().listValues())
        .containsExactly("later");
  }

  @Test
  void purgeErasesRetainedChangesAfterTheActiveReaderHasThem() {
    scenario.save(new Put(TABLE, KEY).add("value", SecretSearch.createSecret(1)));
    saveAndFlush("overwritten");
    ScenarioReader absentReader = new ScenarioReader(scenario, StartPosition.EARLIEST);
    simulation.await(scenario.getAdmin().startPurge(TABLE));
    simulation.runFor(Duration.ofSeconds(2));
    reader.catchUp();
    assertThat(scenario.cluster.findSecrets().values()).contains(1);
    simulation.await(scenario.getAdmin().finishPurge(TABLE, progress -> {}));
    scenario.save(createPut("later"));

    assertThat(scenario.cluster.findSecrets().values()).as("the value").isEmpty();
    assertThat(reader.catchUp().listValues()).hasSize(3).endsWith("later");
    assertThat(absentReader.awaitFailure()).hasMessageContaining("purge");
  }

  @Test
  void fullClusterDropsItsChangesAndAcceptsWritesAgain() {
    scenario
        .cluster
        .getServers()
        .forEach(server -> server.getMachine().getDisk().setCapacityBytes(24 << 20));
    for (int index = 0; index < 600; index++) {
      byte[] value = new byte[100_000];
      simulation.getRandom().nextBytes(value);
      Put put = new Put(TABLE, KEY).add("value", value);
      while (simulation.await(
          scenario.client.write(put).handle((result, failure) -> failure != null))) {
        assertThat(simulation.getNowNanos()).isLessThan(Duration.ofMinutes(20).toNanos());
        simulation.runFor(Duration.ofSeconds(1));
      }
    }

    assertThat(reader.awaitFailure()).hasMessageContaining("full or lost disks");
  }

  @Test
  void cursorIsInvalidOnceItsStreamIsDisabledOrReplaced() {
    saveAndFlush("old stream");
    simulation.await(scenario.getAdmin().disableChangeStream(TABLE));
    assertThat(reader.awaitFailure().getCode()).isEqualTo(ErrorCode.STREAM_NOT_ENABLED);
    scenario.save(createPut("unrecorded"));
    setRetention(Duration.ofHours(1));
    scenario.save(createPut("new stream"));

    assertThat(reader.awaitFailure().getCode()).isEqualTo(ErrorCode.STREAM_REPLACED);
    assertThat(new ScenarioReader(scenario, StartPosition.EARLIEST).catchUp().listValues())
        .containsExactly("new stream");
    simulation.await(scenario.getAdmin().disableChangeStream(TABLE));
    scenario.flushTable();
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(listChangeFiles()).isEmpty();
  }

  @Test
  void restoredTableHasNoStreamAndRefusesTheOldCursor() {
    saveAndFlush("in the snapshot");
    simulation.await(scenario.getAdmin().createSnapshot("snapshot", List.of(TABLE)));
    simulation.await(scenario.getAdmin().dropTable(TABLE));
    assertThat(reader.awaitFailure().getCode()).isEqualTo(ErrorCode.TABLE_NOT_FOUND);
    simulation.await(scenario.getAdmin().restoreSnapshot("snapshot", TABLE, TABLE));
    assertThat(reader.awaitFailure().getCode()).isEqualTo(ErrorCode.STREAM_NOT_ENABLED);
    setRetention(Duration.ofHours(1));

    assertThat(reader.awaitFailure().getCode()).isEqualTo(ErrorCode.STREAM_REPLACED);
    assertThat(new ScenarioReader(scenario, StartPosition.FULL_COPY).catchUp().listValues())
        .containsExactly("in the snapshot");
  }

  @Test
  void readerNeedsTheReadGrant() {
    scenario.save(createPut("granted"));
    simulation.await(scenario.getAdmin().grant(TABLE, "consumer", Set.of(Permission.WRITE)));
    reader.machine.setIdentity(new PeerIdentity(PeerIdentity.Role.CLIENT, "consumer"));
    scenario.network.resetConnections(reader.machine);
    assertThat(reader.awaitFailure()).hasMessageContaining("has no read grant");
    simulation.await(scenario.getAdmin().grant(TABLE, "consumer", Set.of(Permission.READ)));
    reader.catchUp();
    simulation.await(scenario.getAdmin().revoke(TABLE, "consumer", Set.of(Permission.READ)));
    scenario.save(createPut("revoked"));

    assertThat(reader.awaitFailure().getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(reader.listValues()).containsExactly("granted");
  }

  @Test
  void streamNeedsAFinalizedUpgrade() {
    Scenario old = new Scenario(seed, ClusterVersion.V1);
    assertThatThrownBy(
            () ->
                old.simulation.await(old.getAdmin().enableChangeStream(TABLE, Duration.ofHours(1))))
        .hasMessageContaining("finalize");
    old.finalizeUpgrade();
    old.simulation.await(old.getAdmin().enableChangeStream(TABLE, Duration.ofHours(1)));
    old.save(createPut("finalized"));

    assertThat(new ScenarioReader(old, StartPosition.EARLIEST).catchUp().listValues())
        .containsExactly("finalized");
  }

  @Test
  void statusShowsTheRetainedBytesAndTheLagOfReaders() {
    saveAndFlush("delayed");
    simulation.runFor(Duration.ofSeconds(20));
    reader.catchUp();

    scenario.cluster.waitUntilAbsent(
        () -> getStreamStatus().readerLagMillis() > 0 ? null : "no lag", Duration.ofSeconds(10));
    assertThat(getStreamStatus().readerLagMillis()).isBetween(20_000L, 25_000L);
    assertThat(getStreamStatus().retainedBytes()).isEqualTo(listChangeFiles().get(0).getLength());
    assertThat(getStreamStatus().retentionMillis()).isEqualTo(Duration.ofHours(24).toMillis());
  }

  private LoadSummary.ChangeStream getStreamStatus() {
    return StatusReport.create(simulation.await(scenario.getAdmin().getClusterStatus()))
        .load()
        .streams()
        .get(0);
  }

  private void setRetention(Duration retention) {
    simulation.await(scenario.getAdmin().enableChangeStream(TABLE, retention));
  }

  private void saveAndFlush(String value) {
    scenario.save(createPut(value));
    scenario.flushTable();
  }

  private void purgeTable() {
    simulation.await(scenario.getAdmin().startPurge(TABLE));
    simulation.await(scenario.getAdmin().finishPurge(TABLE, progress -> {}));
  }

  private List<FileInfo> listChangeFiles() {
    return ChangeFile.listFiles(scenario.getRange().getManifest().getChanges());
  }

  private Set<Long> listChangeFileIds() {
    return Set.copyOf(Lists.transform(listChangeFiles(), FileInfo::getFileId));
  }

  private List<Long> listStoredFileIds() {
    return scenario.cluster.getServers().stream()
        .flatMap(server -> ReplicaFiles.listReplicas(server.getMachine()).stream())
        .map(CommittedMetadata.Replica::fileId)
        .toList();
  }

  private void deleteFiles(Set<Long> fileIds) {
    scenario
        .cluster
        .getServers()
        .forEach(server -> ReplicaFiles.deleteReplicas(server.getMachine(), fileIds));
  }

  private void acceptLoss() {
    LossReport report = simulation.await(scenario.getAdmin().findDataLoss());
    assertThat(report.getRangeCount()).isEqualTo(1);
    simulation.await(scenario.getAdmin().acceptDataLoss(report));
  }
}
