package io.rowshard.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.cluster.UpgradeBlockers;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.protocol.proto.PendingRepairs;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** Waits for each call of an {@link AsyncAdmin}. */
final class BlockingAdmin implements Admin {
  private static final int PROGRESS_INTERVAL_SECONDS = 2;

  private final AsyncAdmin admin;
  private final SchemaMigration schemaMigration;

  BlockingAdmin(AsyncAdmin admin, SchemaMigration schemaMigration) {
    this.admin = admin;
    this.schemaMigration = schemaMigration;
  }

  @Override
  public void createTable(String table, List<byte[]> splitKeys, TableOptions options) {
    Blocking.await(admin.createTable(table, splitKeys, options));
  }

  @Override
  public void alterTable(String table, TableOptions options) {
    Blocking.await(admin.alterTable(table, options));
  }

  @Override
  public void alterTable(String table, TableOptions expectedOptions, TableOptions options) {
    Blocking.await(admin.alterTable(table, expectedOptions, options));
  }

  @Override
  public void enableChangeStream(String table) {
    Blocking.await(admin.enableChangeStream(table));
  }

  @Override
  public void enableChangeStream(String table, Duration retention) {
    Blocking.await(admin.enableChangeStream(table, retention));
  }

  @Override
  public void setQuota(String table, Quota quota) {
    Blocking.await(admin.setQuota(table, quota));
  }

  @Override
  public void deleteQuota(String table) {
    Blocking.await(admin.deleteQuota(table));
  }

  @Override
  public Map<String, Quota> listQuotas() {
    return Blocking.await(admin.listQuotas());
  }

  @Override
  public void disableChangeStream(String table) {
    Blocking.await(admin.disableChangeStream(table));
  }

  @Override
  public void createReplication(String table, String sourceServers) {
    Blocking.await(admin.getReplications().createReplication(table, sourceServers));
  }

  @Override
  public Optional<ReplicationStatus> getReplicationStatus(String table) {
    return Blocking.await(admin.getReplications().getStatus(table));
  }

  @Override
  public ReplicationStatus switchOverToStandby(String table) {
    return Blocking.await(admin.getReplications().promoteStandby(table, /* force= */ false));
  }

  @Override
  public ReplicationStatus promoteStandby(String table) {
    return Blocking.await(admin.getReplications().promoteStandby(table, /* force= */ true));
  }

  @Override
  public ReplicationVerification verifyReplication(String table) {
    return Blocking.await(admin.getReplications().verifyReplication(table));
  }

  @Override
  public String rejoinReplication(String table) {
    return Blocking.await(admin.getReplications().rejoinReplication(table));
  }

  @Override
  public void deleteReplication(String table, boolean force) {
    Blocking.await(admin.getReplications().deleteReplication(table, force));
  }

  @Override
  public void dropTable(String table) {
    Blocking.await(admin.dropTable(table));
  }

  @Override
  public List<TableDescription> listTables() {
    return Blocking.await(admin.listTables());
  }

  @Override
  public List<RangeDescription> describeRanges(String table) {
    return Blocking.await(admin.describeRanges(table));
  }

  @Override
  public List<RangeLocation> listRanges(String table) {
    return Blocking.awaitRead(admin.listRanges(table));
  }

  @Override
  public void createSnapshot(String snapshot, List<String> tables) {
    Blocking.await(admin.createSnapshot(snapshot, tables));
  }

  @Override
  public void restoreSnapshot(
      String snapshot, String table, String newTable, Set<RestoreOption> options) {
    Blocking.await(admin.restoreSnapshot(snapshot, table, newTable, options));
    schemaMigration.migrateRestoredTables(List.of(newTable));
  }

  @Override
  public void declareTableOrigin(String table, String origin) {
    Blocking.await(admin.declareTableOrigin(table, origin));
  }

  @Override
  public List<SnapshotDescription> listSnapshots() {
    return Blocking.await(admin.listSnapshots());
  }

  @Override
  public void deleteSnapshot(String snapshot) {
    Blocking.await(admin.deleteSnapshot(snapshot));
  }

  @Override
  public void flushTable(String table) {
    Blocking.await(admin.flushTable(table));
  }

  @Override
  public void startPurge(String table) {
    Blocking.await(admin.startPurge(table));
  }

  @Override
  public PurgeResult finishPurge(String table, Consumer<String> progressListener) {
    AtomicReference<String> progress = new AtomicReference<>("no coordinator has answered yet");
    CompletableFuture<PurgeResult> result = admin.finishPurge(table, progress::set);
    while (!Blocking.await(
        result
            .thenApply(unused -> true)
            .completeOnTimeout(false, PROGRESS_INTERVAL_SECONDS, SECONDS))) {
      progressListener.accept(progress.get());
    }
    return Blocking.await(result);
  }

  @Override
  public void grant(String table, String identity, Set<Permission> permissions) {
    Blocking.await(admin.grant(table, identity, permissions));
  }

  @Override
  public void revoke(String table, String identity, Set<Permission> permissions) {
    Blocking.await(admin.revoke(table, identity, permissions));
  }

  @Override
  public void splitRange(String table, byte[] splitKey) {
    Blocking.await(admin.splitRange(table, splitKey));
  }

  @Override
  public void moveRange(String table, byte[] rowKey, String serverAddress) {
    Blocking.await(admin.moveRange(table, rowKey, serverAddress));
  }

  @Override
  public void drainServer(String serverAddress) {
    Blocking.await(admin.drainServer(serverAddress));
  }

  @Override
  public void drainServers(String... serverAddresses) {
    Blocking.await(admin.drainServers(serverAddresses));
  }

  @Override
  public void undrainServers(String... serverAddresses) {
    Blocking.await(admin.undrainServers(serverAddresses));
  }

  @Override
  public void undrainServer(String serverAddress) {
    Blocking.await(admin.undrainServer(serverAddress));
  }

  @Override
  public void decommissionServer(String serverAddress) {
    Blocking.await(admin.decommissionServer(serverAddress));
  }

  @Override
  public void waitUntilReplicated() {
    Blocking.await(admin.waitUntilReplicated());
  }

  @Override
  public void confirmTime() {
    Blocking.await(admin.confirmTime(/* discardsStep= */ false));
  }

  @Override
  public void confirmTimeAndDiscardStep() {
    Blocking.await(admin.confirmTime(/* discardsStep= */ true));
  }

  @Override
  public LossReport previewReplicaLoss(String... serverAddresses) {
    return Blocking.await(admin.previewReplicaLoss(serverAddresses));
  }

  @Override
  public void declareReplicasLost(String... serverAddresses) {
    Blocking.await(admin.declareReplicasLost(serverAddresses));
  }

  @Override
  public LossReport findDataLoss() {
    return Blocking.await(admin.findDataLoss());
  }

  @Override
  public void acceptDataLoss(LossReport report) {
    Blocking.await(admin.acceptDataLoss(report));
  }

  @Override
  public void declareStoppedMachinesLost(String... serverAddresses) {
    Blocking.await(admin.declareStoppedMachinesLost(serverAddresses));
  }

  @Override
  public PendingRepairs listPendingRepairs() {
    return Blocking.await(admin.listPendingRepairs());
  }

  @Override
  public void finishRepair(PendingRepairs repairs) {
    Blocking.await(admin.finishRepair(repairs));
  }

  @Override
  public List<LossReport> listLosses() {
    return Blocking.await(admin.listLosses());
  }

  @Override
  public List<LossReport> listAcceptedLosses() {
    return Blocking.await(admin.listAcceptedLosses());
  }

  @Override
  public void setSettings(Map<String, String> values) {
    Blocking.await(admin.changeSettings(values, Set.of()));
  }

  @Override
  public void unsetSettings(Set<String> names) {
    Blocking.await(admin.changeSettings(Map.of(), names));
  }

  @Override
  public ClusterStatus getClusterStatus() {
    return Blocking.await(admin.getClusterStatus());
  }

  @Override
  public UpgradeStatus getUpgradeStatus() {
    ClusterStatus status = getClusterStatus();
    return new UpgradeStatus(
        Math.max(status.getClusterVersion(), ClusterVersion.V1.getNumber()),
        ClusterVersion.LATEST.getNumber(),
        UpgradeBlockers.listBlockers(status));
  }

  @Override
  public void finalizeUpgrade() {
    Blocking.await(admin.finalizeUpgrade());
    schemaMigration.migrateSchemas(table -> true);
  }

  @Override
  public List<NodeMetrics> getNodeMetrics() {
    return Blocking.await(admin.getNodeMetrics());
  }
}
