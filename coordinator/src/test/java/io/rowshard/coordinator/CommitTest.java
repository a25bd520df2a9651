package io.rowshard.coordinator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.InMemoryMetadata.Mode;
import io.rowshard.coordinator.metadata.MetadataKeys;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.FileIds;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.CommitRequest;
import io.rowshard.protocol.proto.CommitResponse;
import io.rowshard.protocol.proto.FileIdList;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.protocol.proto.HeartbeatResponse;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.protocol.proto.RangeUpdate;
import io.rowshard.protocol.proto.RegisterRequest;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.WatchRequest;
import io.rowshard.protocol.proto.WatchResponse;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.simulator.SimulatedProcess;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitTest {
  /** Above the sequence of any commit that the model server sends. */
  private static final long SEQUENCE = 1000;

  private final ControlPlane cluster =
      new ControlPlane(5, 10, config -> config.balancingEnabled(false));
  private final ModelServer owner = cluster.servers.get(0);
  private final long rangeId = cluster.getFirstRangeId(0);
  private final long unusedFileId = FileIds.getFirstFileId(owner.getLogId()) + 500;

  private CommitRequest.Builder createCommit(long sequence, int epoch, long fileId) {
    RunInfo run = RunInfo.newBuilder().setFile(FileInfo.newBuilder().setFileId(fileId)).build();
    return CommitRequest.newBuilder()
        .setLogId(owner.getLogId())
        .setSequence(sequence)
        .addRanges(
            RangeUpdate.newBuilder()
                .setRangeId(rangeId)
                .setEpoch(epoch)
                .setManifest(Manifests.createManifest(List.of(run))));
  }

  private CommitResponse sendCommit(CommitRequest.Builder request) {
    return cluster.callAndWait(Methods.COMMIT, request.build());
  }

  private List<Long> readFileIds() {
    return Manifests.listRuns(cluster.readRange(rangeId).getManifest()).stream()
        .map(run -> run.getFile().getFileId())
        .toList();
  }

  /** A moved file has no replica on its owner, and no decommission has waited for its holders. */
  @ParameterizedTest
  @CsvSource({"2, false", "3, true"})
  void runWhoseHoldersAreAllDecommissionedIsRefused(int removedCount, boolean isRefused) {
    FileInfo.Builder file = FileInfo.newBuilder().setFileId(unusedFileId).setLength(1);
    for (int index = 0; index < 3; index++) {
      ModelServer holder = cluster.addServer();
      cluster.runForSeconds(1);
      file.addServerIds(holder.getServerId());
      if (index < removedCount) {
        cluster.runCommand(
            AdminRequests.setServerState(holder.getAddress(), ServerInfo.State.DECOMMISSIONED));
      }
    }
    CommitRequest.Builder commit =
        createCommit(SEQUENCE, cluster.readRange(rangeId).getEpoch(), unusedFileId);
    commit
        .getRangesBuilder(0)
        .setManifest(Manifests.createManifest(List.of(RunInfo.newBuilder().setFile(file).build())));

    assertThat(sendCommit(commit).getLogClosed()).isEqualTo(isRefused);
  }

  /** The declaration has reported no loss, because the file that the commit replaces is intact. */
  @ParameterizedTest
  @CsvSource({"3, 2, false", "3, 3, true", "9, 3, false", "9, 4, true"})
  void fileThatIsUnreadableWithoutHoldersDeclaredLostIsRefused(
      int holderCount, int lostCount, boolean isRefused) {
    List<ModelServer> holders = Stream.generate(cluster::addServer).limit(holderCount).toList();
    cluster.runForSeconds(1);
    FileInfo.Builder file = FileInfo.newBuilder().setFileId(unusedFileId).setLength(1);
    holders.forEach(holder -> file.addServerIds(holder.getServerId()));
    if (holderCount == Limits.SHARD_COUNT) {
      file.setCellBytes(1);
      LongStream.rangeClosed(1, holderCount).forEach(id -> file.addShardIds(unusedFileId + id));
    }
    for (ModelServer holder : holders.subList(0, lostCount)) {
      cluster.getServerProcess(cluster.servers.indexOf(holder)).kill();
      cluster.runForSeconds(5);
      cluster.runCommand(AdminRequests.declareLost(holder.getAddress()));
    }
    CommitRequest.Builder commit =
        createCommit(SEQUENCE, cluster.readRange(rangeId).getEpoch(), unusedFileId);
    commit
        .getRangesBuilder(0)
        .setManifest(Manifests.createManifest(List.of(RunInfo.newBuilder().setFile(file).build())));

    assertThat(sendCommit(commit).getLogClosed()).isEqualTo(isRefused);
  }

  @Test
  void delayedDuplicateIsAnsweredButNotApplied() {
    sendCommit(createCommit(SEQUENCE, 1, unusedFileId));
    sendCommit(createCommit(SEQUENCE + 1, 1, unusedFileId + 1));
    cluster.getActiveCoordinator().kill();

    CommitResponse response = sendCommit(createCommit(SEQUENCE, 1, unusedFileId));

    assertThat(response.getStaleRangeIdsList()).isEmpty();
    assertThat(readFileIds()).containsExactly(unusedFileId + 1);
  }

  @Test
  void repeatedCommitReplacesTheOneThatWaits() {
    SimulatedProcess coordinator = cluster.getActiveCoordinator();
    SimulatedProcess process = cluster.getServerProcess(0);
    RpcChannel channel =
        new RpcChannel(
            process,
            ClusterNetwork.createForNode(process.getNetwork(), ""),
            coordinator.getMachine().getAddress(ControlPlane.PORT));
    CommitRequest request = createCommit(SEQUENCE, 1, unusedFileId).build();
    long timeoutNanos = SECONDS.toNanos(10);
    cluster.simulation.await(
        channel.call(Methods.FIND_GARBAGE, FileIdList.getDefaultInstance(), timeoutNanos));
    coordinator.pause();
    CompletableFuture<CommitResponse> first = channel.call(Methods.COMMIT, request, timeoutNanos);
    CompletableFuture<CommitResponse> second = channel.call(Methods.COMMIT, request, timeoutNanos);
    cluster.runForSeconds(0.1);
    coordinator.resume();

    assertThat(cluster.simulation.await(second).getLogClosed()).isFalse();
    assertThatThrownBy(first::join).hasMessageContaining("replaced");
    assertThat(readFileIds()).containsExactly(unusedFileId);
  }

  @Test
  void updateOfAnotherEpochIsStale() {
    assertThat(sendCommit(createCommit(SEQUENCE, 2, unusedFileId)).getStaleRangeIdsList())
        .containsExactly(rangeId);
    assertThat(readFileIds()).isEmpty();
  }

  @Test
  void closedLogAcceptsNoCommit() {
    cluster.getServerProcess(0).pause();
    cluster.runForSeconds(2);
    assertThat(sendCommit(createCommit(SEQUENCE, 1, unusedFileId)).getLogClosed()).isTrue();
    assertThat(readFileIds()).isEmpty();
  }

  @Test
  void nothingIsRevealedBeforeItCommits() {
    long fileId = owner.addRun(rangeId, List.of(owner.getServerId()));
    cluster.runForSeconds(1);
    long mapVersion = owner.getMapVersion();
    cluster.store.mode = Mode.DELAYED;

    CompletableFuture<AdminResponse> drop = cluster.call(Methods.ADMIN, AdminRequests.dropTable(1));
    CompletableFuture<FileIdList> garbage =
        cluster.call(Methods.FIND_GARBAGE, FileIdList.newBuilder().addFileIds(fileId).build());
    ModelServer newServer = cluster.addServer();
    cluster.runForSeconds(2);

    assertThat(List.of(drop, garbage)).noneMatch(CompletableFuture::isDone);
    assertThat(newServer.getLogId()).isZero();
    assertThat(owner.getMapVersion()).isEqualTo(mapVersion);
    assertThat(owner.getRanges()).hasSize(2);
    assertThat(owner.hintedGarbage).isEmpty();

    cluster.store.mode = Mode.NORMAL;
    cluster.runForSeconds(1);
    assertThat(garbage.join().getFileIdsList()).containsExactly(fileId);
    assertThat(owner.hintedGarbage).containsExactly(fileId);
  }

  @Test
  void routineCommitsShareTransactions() {
    // Without a table, the expiry time takes no transaction.
    ControlPlane empty = new ControlPlane(5, 0);
    long version = empty.store.version;
    for (int index = 0; index < 5; index++) {
      empty.servers.get(index).replaceSegment();
      empty.runForSeconds(0.003);
    }
    empty.runForSeconds(1);
    assertThat(empty.store.version - version).isEqualTo(2);
  }

  @Test
  void unreferencedFileIsGarbageOnlyBelowTheFloorOrAfterItsLogCloses() {
    long fileOfFutureLog = FileIds.getFirstFileId(99);
    sendCommit(createCommit(SEQUENCE, 1, unusedFileId).setFileIdFloor(unusedFileId + 2));
    assertThat(
            cluster.findGarbage(unusedFileId, unusedFileId + 1, unusedFileId + 2, fileOfFutureLog))
        .containsExactly(unusedFileId + 1);

    cluster.getServerProcess(0).kill();
    cluster.runForSeconds(1);
    assertThat(
            cluster.findGarbage(unusedFileId, unusedFileId + 1, unusedFileId + 2, fileOfFutureLog))
        .containsExactly(unusedFileId + 1, unusedFileId + 2);
  }

  @Test
  void discardedFileIsHintedAsGarbageUnlessItIsPinned() {
    FileInfo discarded =
        FileInfo.newBuilder().setFileId(unusedFileId + 1).addServerIds(owner.getServerId()).build();
    FileInfo pinned = discarded.toBuilder().setFileId(unusedFileId + 2).build();
    CommitRequest.Builder request = createCommit(SEQUENCE, 1, unusedFileId);
    request
        .getRangesBuilder(0)
        .addDiscardedFiles(discarded)
        .addDiscardedFiles(pinned)
        .getManifestBuilder()
        .addPinnedFiles(pinned);

    sendCommit(request);
    cluster.runForSeconds(1);

    assertThat(owner.hintedGarbage).containsExactly(discarded.getFileId());
  }

  @Test
  void runSharedByASplitIsGarbageOnlyWhenBothHalvesDropIt() {
    long fileId = owner.addRun(rangeId, List.of(owner.getServerId()));
    ByteString splitKey =
        cluster.readRange(rangeId).getStartKey().concat(ByteString.copyFromUtf8("a"));
    cluster.runCommand(AdminRequests.splitRange(rangeId, splitKey));
    cluster.runCommand(AdminRequests.splitRange(rangeId, splitKey));
    cluster.getActiveCoordinator().kill();
    cluster.runForSeconds(1);
    assertThat(List.of(cluster.readRange(11).getEndKey(), cluster.readRange(12).getStartKey()))
        .containsOnly(splitKey);

    owner.clearRuns(11);
    cluster.runForSeconds(1);
    assertThat(cluster.findGarbage(fileId)).isEmpty();
    assertThat(owner.hintedGarbage).isEmpty();
    owner.clearRuns(12);
    cluster.runForSeconds(1);
    assertThat(owner.hintedGarbage).containsExactly(fileId);
  }

  @Test
  void closedLogLivesUntilItsLastRangeOpensElsewhere() {
    long segmentId = owner.replaceSegment();
    cluster.servers.forEach(server -> server.opensRanges = false);
    cluster.runForSeconds(1);
    cluster.getServerProcess(0).kill();
    cluster.runForSeconds(1);
    int newOwnerIndex =
        IntStream.range(1, 5)
            .filter(
                index ->
                    cluster.servers.get(index).getLogId()
                        == cluster.readRange(rangeId).getOwnerLogId())
            .findFirst()
            .orElseThrow();
    cluster.getServerProcess(newOwnerIndex).kill();
    cluster.getActiveCoordinator().kill();
    cluster.runForSeconds(3);
    assertThat(cluster.readRange(rangeId).getEpoch()).isEqualTo(3);
    assertThat(cluster.readRange(rangeId).getDataLogId()).isEqualTo(owner.getLogId());
    assertThat(cluster.findGarbage(segmentId)).isEmpty();

    for (int index = 1; index < 5; index++) {
      cluster.serverMachines.get(index).cutPower();
      cluster.startServer(index);
    }
    cluster.runForSeconds(1);
    assertThat(cluster.findGarbage(segmentId)).containsExactly(segmentId);
    assertThat(cluster.readRecords(MetadataKeys.LOG, LogInfo.parser()))
        .hasSize(4)
        .noneMatch(LogInfo::getClosed);
  }

  @Test
  void commitThatNamesGarbageClosesTheLogAndChangesNothing() {
    int logId = owner.getLogId();
    sendCommit(createCommit(SEQUENCE, 1, unusedFileId).setFileIdFloor(unusedFileId + 10));

    assertThat(sendCommit(createCommit(SEQUENCE + 1, 1, unusedFileId + 1)).getLogClosed()).isTrue();
    assertThat(cluster.readRange(rangeId).getDataLogId()).isEqualTo(logId);
    cluster.runForSeconds(1);

    assertThat(cluster.getCount("commits.invalid")).isOne();
    assertThat(readFileIds()).containsExactly(unusedFileId);
    assertThat(cluster.countOpenRanges()).containsOnly(2);
  }

  @Test
  void commitWithAMalformedManifestClosesTheLogAndChangesNothing() {
    CommitRequest.Builder request = createCommit(100, 1, unusedFileId);
    request.getRangesBuilder(0).getManifestBuilder().clearPackedSummaries();

    assertThat(sendCommit(request).getLogClosed()).isTrue();
    assertThat(readFileIds()).isEmpty();
  }

  @Test
  void mergeAcrossABoundThatAUserChoseClosesTheLogAndChangesNothing() {
    ByteString splitKey =
        cluster.readRange(rangeId).getStartKey().concat(ByteString.copyFromUtf8("a"));
    cluster.runCommand(AdminRequests.splitRange(rangeId, splitKey));
    cluster.runForSeconds(1);
    CommitRequest.Builder request =
        createCommit(SEQUENCE, cluster.readRange(11).getEpoch(), unusedFileId);
    request
        .getRangesBuilder(0)
        .setKind(RangeUpdate.Kind.MERGE)
        .setRangeId(11)
        .setUpperRangeId(12)
        .setUpperEpoch(cluster.readRange(12).getEpoch());

    assertThat(sendCommit(request).getLogClosed()).isTrue();

    assertThat(cluster.getCount("commits.invalid")).isOne();
    assertThat(cluster.readRange(12).getStartKey()).isEqualTo(splitKey);
  }

  @Test
  void shardIsGarbageOnlyWhenNoFileListsIt() {
    long firstId = owner.allocateFileIds(9);
    FileInfo original = createCodedFile(firstId);
    owner.setRuns(rangeId, List.of(RunInfo.newBuilder().setFile(original).build()));
    cluster.runForSeconds(1);
    long newId = owner.allocateFileIds(1);
    FileInfo repaired =
        original.toBuilder().setFileId(newId).setShardIds(1, newId).setServerIds(1, 4).build();
    owner.setRuns(rangeId, List.of(RunInfo.newBuilder().setFile(repaired).build()));
    cluster.runForSeconds(1);

    assertThat(cluster.findGarbage(firstId, firstId + 1, firstId + 2, newId))
        .containsExactly(firstId + 1);
    assertThat(cluster.servers.stream().flatMap(server -> server.hintedGarbage.stream()))
        .containsExactly(firstId + 1);
  }

  @Test
  void codedFileWithTwoShardsOnAMachineIsMisplacedUntilItIsReplaced() {
    long firstId = owner.allocateFileIds(9);
    owner.setRuns(rangeId, List.of(RunInfo.newBuilder().setFile(createCodedFile(firstId)).build()));
    cluster.runForSeconds(2);
    int misplacedCount = cluster.getStatus().getReplicas().getMisplacedFileCount();

    cluster.getActiveCoordinator().kill();
    cluster.runForSeconds(5);
    assertThat(cluster.getStatus().getReplicas().getMisplacedFileCount()).isEqualTo(misplacedCount);

    owner.clearRuns(rangeId);
    cluster.runForSeconds(2);
    assertThat(cluster.getStatus().getReplicas().getMisplacedFileCount())
        .isEqualTo(misplacedCount - 1);
  }

  private static FileInfo createCodedFile(long firstId) {
    return FileInfo.newBuilder()
        .setFileId(firstId)
        .addAllShardIds(LongStream.range(firstId, firstId + 9).boxed().toList())
        .addAllServerIds(List.of(1, 2, 3, 4, 5, 1, 2, 3, 4))
        .setCellBytes(1)
        .build();
  }

  /** A deposed coordinator has missed commits, and would take their files for garbage. */
  @Test
  void coordinatorThatIsBehindItsServerStepsDownWithoutJudgingTheCommit() {
    sendCommit(createCommit(SEQUENCE, 1, unusedFileId).setFileIdFloor(unusedFileId + 10));

    CompletableFuture<CommitResponse> response =
        cluster.call(
            Methods.COMMIT,
            createCommit(SEQUENCE + 2, 1, unusedFileId + 1)
                .setHighestMetadataVersion(Long.MAX_VALUE)
                .build());
    cluster.runForSeconds(0.1);

    assertThat(response).isNotCompleted();
    assertThat(cluster.getCount("commits.invalid")).isZero();
    assertThat(readFileIds()).containsExactly(unusedFileId);
  }

  @Test
  void manifestWithAnUnknownServerIsInvalid() {
    owner.addRun(rangeId, List.of(99));
    cluster.runForSeconds(2);

    assertThat(cluster.getCount("commits.invalid")).isOne();
    assertThat(readFileIds()).isEmpty();
  }

  @Test
  void heartbeatOfAServerWithLaterMetadataEndsTheTerm() {
    CompletableFuture<HeartbeatResponse> response =
        cluster.call(
            Methods.HEARTBEAT,
            HeartbeatRequest.newBuilder()
                .setLogId(owner.getLogId())
                .setHighestMetadataVersion(1 << 30)
                .build());
    cluster.runForSeconds(1);
    assertThat(response).isNotDone();
  }

  @Test
  void evictionIsReportedOnlyOnceItHasCommitted() {
    cluster.addServer();
    cluster.runForSeconds(2);
    cluster.store.mode = InMemoryMetadata.Mode.DELAYED;
    cluster.getServerProcess(0).kill();
    cluster.runForSeconds(5);
    assertThat(cluster.getCount("evictions")).isZero();

    cluster.store.mode = InMemoryMetadata.Mode.NORMAL;
    cluster.runForSeconds(1);
    assertThat(cluster.getCount("evictions")).isOne();
  }

  @Test
  void releaseOfAnOpenRangeNeedsAManifest() {
    CommitRequest.Builder request = createCommit(SEQUENCE, 1, unusedFileId);
    request.getRangesBuilder(0).setKind(RangeUpdate.Kind.RELEASE).clearManifest();
    assertThat(sendCommit(request).getLogClosed()).isTrue();
  }

  private CommitRequest.Builder createSplit(String keySuffixes, List<Float> rates) {
    ByteString startKey = cluster.readRange(rangeId).getStartKey();
    CommitRequest.Builder request = createCommit(SEQUENCE, 1, unusedFileId);
    request
        .getRangesBuilder(0)
        .setKind(RangeUpdate.Kind.RELEASE)
        .addAllPartRowsPerSecond(rates)
        .addAllSplitKeys(
            keySuffixes
                .chars()
                .mapToObj(
                    suffix -> startKey.concat(ByteString.copyFrom(new byte[] {(byte) suffix})))
                .toList());
    return request;
  }

  @Test
  void splitAtSeveralKeysCreatesAdjacentRanges() {
    assertThat(sendCommit(createSplit("abc", List.of(1f, 2f, 3f, 4f))).getLogClosed()).isFalse();

    assertThat(cluster.readRanges()).hasSize(13);
    for (long id = 11; id < 14; id++) {
      assertThat(cluster.readRange(id).getEndKey())
          .isEqualTo(cluster.readRange(id + 1).getStartKey());
    }
  }

  @ParameterizedTest
  @CsvSource({"ba, 3, 1", "aa, 3, 1", "ab, 2, 1", "ab, 3, -1", "ab, 3, NaN"})
  void splitWithInvalidKeysOrRatesIsRefused(String keySuffixes, int rateCount, float rate) {
    assertThat(
            sendCommit(createSplit(keySuffixes, Collections.nCopies(rateCount, rate)))
                .getLogClosed())
        .isTrue();
    assertThat(cluster.readRanges()).hasSize(10);
  }

  @Test
  void registrationRetryReturnsTheSameLogAfterAFailover() {
    RegisterRequest request =
        RegisterRequest.newBuilder()
            .setServer(
                ServerInfo.newBuilder()
                    .setClientAddress("new:1")
                    .setPeerAddress("new:2")
                    .setMaxClusterVersion(ClusterVersion.LATEST.getNumber()))
            .setToken(7)
            .build();
    int logId = cluster.callAndWait(Methods.REGISTER, request).getLogId();
    cluster.getActiveCoordinator().kill();
    assertThat(cluster.callAndWait(Methods.REGISTER, request).getLogId()).isEqualTo(logId);
    assertThat(
            cluster
                .callAndWait(Methods.REGISTER, request.toBuilder().setToken(8).build())
                .getLogId())
        .isEqualTo(logId + 1);
  }

  @Test
  void serverOfAnotherClusterIsRefused() {
    SimulatedProcess process = cluster.simulation.addMachine("foreign").startProcess();
    RpcChannel channel =
        new RpcChannel(
            process,
            ClusterNetwork.createForNode(process.getNetwork(), "other"),
            cluster.getActiveCoordinator().getMachine().getAddress(ControlPlane.PORT));
    long timeoutNanos = SECONDS.toNanos(1);
    RegisterRequest request =
        RegisterRequest.newBuilder()
            .setServer(cluster.readServer(0))
            .setHighestMetadataVersion(1 << 30)
            .build();
    assertThatThrownBy(
            () -> cluster.simulation.await(channel.call(Methods.REGISTER, request, timeoutNanos)))
        .hasMessageContaining("cluster_id=other");
    assertThatThrownBy(
            () ->
                cluster.simulation.await(
                    channel.call(
                        Methods.FIND_GARBAGE, FileIdList.getDefaultInstance(), timeoutNanos)))
        .hasMessageContaining("cluster_id=other");
    assertThat(cluster.getCount("terms")).isOne();
  }

  @Test
  void coordinatorBehindAServerNeverAnswersItsWatch() {
    WatchRequest request =
        WatchRequest.newBuilder()
            .setLogId(owner.getLogId())
            .setHighestMetadataVersion(1 << 30)
            .build();
    CompletableFuture<WatchResponse> watch = cluster.call(Methods.WATCH, request);
    cluster.runForSeconds(2);
    assertThat(watch).isNotDone();
    assertThat(cluster.getCount("terms")).isGreaterThan(1);
  }

  @Test
  void deposedCoordinatorCommitsNothingAndServersFindItsSuccessor() {
    cluster.store.expireTerm();
    cluster.runForSeconds(0.1);
    long fileId = owner.addRun(rangeId, List.of(owner.getServerId()));
    cluster.runForSeconds(10);
    assertThat(readFileIds()).containsExactly(fileId);
    assertThat(cluster.getCount("evictions")).isZero();
  }
}
