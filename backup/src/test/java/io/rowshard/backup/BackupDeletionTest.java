package io.rowshard.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.backup.BackupListing.State;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.BackupManifest;
import io.rowshard.protocol.proto.ExpiryPause;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.RpcException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BackupDeletionTest {
  private static final int PART_BYTES = 10;
  private static final Map<String, BackupManifest> MANIFESTS =
      Map.of(
          "first", createManifest(1, 2),
          "second", createManifest(2, 3),
          "third", createManifest(1, 3, 4));

  private InterleavedStore store = new InterleavedStore();

  @Test
  void noInterleavingOrCrashDamagesAnotherBackup() throws IOException {
    int completedCount = 0;
    for (int seed = 0; seed < 1000; seed++) {
      Random random = new Random(seed);
      store = new InterleavedStore();
      createBackup("first");
      createBackup("second");
      Set<String> completedNames = new HashSet<>();
      store.addCommand((repository, call) -> deleteIfPresent(repository, "first"));
      store.addCommand((repository, call) -> deleteIfPresent(repository, "first"));
      boolean deletesSecond = random.nextBoolean();
      if (deletesSecond) {
        store.addCommand((repository, call) -> deleteIfPresent(repository, "second"));
      }
      for (String name : List.of("third", "third", "first")) {
        store.addCommand(
            (repository, call) -> {
              for (int attempt = 0; attempt < 3; attempt++) {
                if (tryBackup(repository, call, name)) {
                  completedNames.add(name);
                  return;
                }
              }
            });
      }
      String description = "seed " + seed;

      store.runCommands(
          random,
          () -> {
            assertThat(isDamaged("second") || isDamaged("third")).as(description).isFalse();
            assertThat(deletesSecond || hasManifest("second")).as(description).isTrue();
          });

      if (completedNames.contains("third")) {
        assertThat(hasManifest("third")).as(description).isTrue();
        completedCount++;
      }
      // A backup that was deleted and then killed can leave parts, which any later deletion
      // removes.
      store.runCommand(
          (repository, call) -> {
            new RunClaims(repository).claimForBackup("later", List.of());
            for (BackupListing backup : BackupListing.listBackups(repository)) {
              if (listStates().containsKey(backup.snapshotName())) {
                BackupDeletion.deleteBackup(repository, backup.snapshotName(), true);
              }
            }
          });
      assertThat(store.files.keySet())
          .as(description)
          .allMatch(
              name ->
                  name.endsWith(".tombstone")
                      || (name.endsWith(".deleting")
                          && store.files.containsKey(name.replace(".deleting", ".tombstone"))));
    }
    assertThat(completedCount).isGreaterThan(300);
  }

  /** The request at which a command crashes arrives later, and the flag may be wrong. */
  @Test
  void noLateRequestDamagesAnotherBackupOrIsHiddenByTheListing() throws IOException {
    int completedCount = 0;
    for (int seed = 0; seed < 1000; seed++) {
      Random random = new Random(seed);
      store = new InterleavedStore();
      store.delaysRequests = true;
      createBackup("first");
      for (int index = 0; index < 4; index++) {
        boolean areOtherDeletionsStopped = random.nextBoolean();
        store.addCommand(
            (repository, call) -> deleteIfPresent(repository, "first", areOtherDeletionsStopped));
      }
      for (String name : List.of("third", "third", "first")) {
        store.addCommand(
            (repository, call) -> {
              for (int attempt = 0; attempt < 5 && !tryBackup(repository, call, name); ) {
                attempt++;
              }
            });
      }
      String description = "seed " + seed;

      store.runCommands(
          random,
          () -> {
            assertThat(isDamaged("third")).as(description).isFalse();
            if (isDamaged("first")) {
              assertThat(listStates().get("first")).as(description).isNotEqualTo(State.COMPLETE);
            }
          });

      completedCount += listStates().get("third") == State.COMPLETE ? 1 : 0;
    }
    assertThat(completedCount).isGreaterThan(300);
  }

  @Test
  void releasedDeletionCannotRemoveThePartsOfALaterBackup() throws IOException {
    createBackup("first");
    List<String> partNames = store.files.keySet().stream().filter(RunParts::isPartName).toList();
    claimForDeletion("first", 1);
    store.runCommand((repository, call) -> deleteIfPresent(repository, "first", true));
    createBackup("third");

    partNames.forEach(store.files::remove);

    assertThat(isDamaged("third")).isFalse();
    createBackup("third");
    assertThat(listStates()).isEqualTo(Map.of("third", State.COMPLETE));
  }

  @Test
  void releasedDeletionCannotRemoveALaterBackupOfTheSameName() throws IOException {
    createBackup("first");
    List<String> deletedNames = List.copyOf(store.files.keySet());
    claimForDeletion("first", 1, 2);
    store.runCommand((repository, call) -> deleteIfPresent(repository, "first"));
    createBackup("first");

    deletedNames.forEach(store.files::remove);

    assertThat(listStates()).isEqualTo(Map.of("first", State.COMPLETE));
    store.runCommand(
        (repository, call) -> {
          assertThat(repository.readManifest("first").getRangesList())
              .isEqualTo(MANIFESTS.get("first").getRangesList());
          assertThat(BackupDeletion.deleteBackup(repository, "first", false).fileCount())
              .isEqualTo(4);
        });
    assertThat(listStates()).isEmpty();
  }

  /** Release 0.3.0 ignores tombstones, and waits only while the claim's file exists. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasedClaimKeepsItsFile(boolean areOtherDeletionsStopped) throws IOException {
    createBackup("first");
    claimForDeletion("first", 1, 2);

    store.runCommand(
        (repository, call) -> deleteIfPresent(repository, "first", areOtherDeletionsStopped));

    assertThat(store.files.keySet()).filteredOn(name -> name.endsWith(".deleting")).hasSize(1);
    assertThat(listStates()).isEmpty();
    createBackup("third");
    assertThat(listStates()).isEqualTo(Map.of("third", State.COMPLETE));
  }

  @Test
  void backupWithoutAPartIsListedAsDamaged() throws IOException {
    createBackup("first");
    createBackup("second");

    store.files.remove(RunClaims.listRunNames(createManifest(1)).get(0) + ".1");

    assertThat(listStates()).isEqualTo(Map.of("first", State.DAMAGED, "second", State.COMPLETE));
  }

  @Test
  void uploadWithoutAClaimStopsTheDeletionOfABackupWithoutAClaim() throws IOException {
    createBackup("first");
    createBackup("second");
    store.files.keySet().removeIf(name -> name.startsWith("snapshots/"));
    store.runCommand(
        (repository, call) ->
            repository.createFile("snapshots/first.manifest", MANIFESTS.get("first")));
    Set<String> names = Set.copyOf(store.files.keySet());

    assertThatThrownBy(
            () -> store.runCommand((repository, call) -> deleteIfPresent(repository, "first")))
        .hasMessageContaining("release 0.2.0 may be creating one");

    assertThat(store.files.keySet()).isEqualTo(names);
    store.runCommand((repository, call) -> deleteIfPresent(repository, "first", true));
    assertThat(store.files).isEmpty();
  }

  @Test
  void backupsWithDamagedManifestsCanBeDeletedInTurn() throws IOException {
    for (String name : MANIFESTS.keySet()) {
      createBackup(name);
    }
    store.files.get("snapshots/first.manifest")[3] ^= 1;
    store.files.get("snapshots/second.manifest")[3] ^= 1;

    store.runCommand((repository, call) -> deleteIfPresent(repository, "first"));
    assertThat(store.files.keySet()).filteredOn(RunParts::isPartName).hasSize(8);
    store.runCommand((repository, call) -> deleteIfPresent(repository, "second"));

    assertThat(listStates()).isEqualTo(Map.of("third", State.COMPLETE));
    assertThat(store.files.keySet()).filteredOn(RunParts::isPartName).hasSize(6);
  }

  @Test
  void longestSnapshotNameIsCreatedListedAndDeleted() throws IOException {
    String name = "日".repeat(255);
    createBackup(name);
    createBackup("second");

    assertThat(listStates()).isEqualTo(Map.of(name, State.COMPLETE, "second", State.COMPLETE));
    store.runCommand(
        (repository, call) -> {
          assertThat(repository.readManifest(name).getSnapshotName()).isEqualTo(name);
          assertThat(BackupDeletion.deleteBackup(repository, name, false).fileCount()).isEqualTo(2);
        });
    assertThat(listStates()).isEqualTo(Map.of("second", State.COMPLETE));
  }

  @Test
  void backupThatIsDeletedWhileItRunsNeverSucceedsWithMissingParts() throws IOException {
    for (int seed = 0; seed < 500; seed++) {
      store = new InterleavedStore();
      Set<String> completedNames = new HashSet<>();
      store.addCommand((repository, call) -> deleteIfPresent(repository, "first"));
      store.addCommand(
          (repository, call) -> {
            if (tryBackup(repository, call, "first")) {
              completedNames.add("first");
            }
          });
      String description = "seed " + seed;

      store.runCommands(
          new Random(seed),
          () ->
              assertThat(completedNames.contains("first") && isDamaged("first"))
                  .as(description)
                  .isFalse());
    }
  }

  /** Random schedules rarely place a deletion around both the manifest and the last listing. */
  @Test
  void completionDetectsADeletionInEveryScheduleOfFourSwitches() throws IOException {
    for (int first = 0; first <= 8; first++) {
      for (int deletionStepCount = 0; deletionStepCount <= 32; deletionStepCount++) {
        for (int second = 0; first + second <= 12; second++) {
          store = new InterleavedStore();
          createBackup("first");
          store.files.remove("snapshots/first.manifest");
          AtomicBoolean isCompleted = new AtomicBoolean();
          store.addCommand((repository, call) -> isCompleted.set(tryCompletion(repository)));
          store.addCommand((repository, call) -> deleteIfPresent(repository, "first"));

          store.runSteps(0, first);
          store.runSteps(1, deletionStepCount);
          store.runSteps(0, second);
          store.runSteps(1, Integer.MAX_VALUE);
          store.runSteps(0, Integer.MAX_VALUE);

          assertThat(isCompleted.get() && isDamaged("first"))
              .as("step counts %d, %d, %d", first, deletionStepCount, second)
              .isFalse();
        }
      }
    }
  }

  @Test
  void backupWithMissingPartsStoresNoManifest() throws IOException {
    store.runCommand((repository, call) -> assertThat(tryCompletion(repository)).isFalse());

    assertThat(hasManifest("first")).isFalse();
  }

  /** Release 0.2.0 stored no claims. */
  @Test
  void backupWithoutAClaimKeepsItsParts() throws IOException {
    createBackup("first");
    createBackup("second");
    store.files.keySet().removeIf(name -> name.endsWith(".claim"));

    store.runCommand((repository, call) -> deleteIfPresent(repository, "first"));

    assertThat(listStates()).isEqualTo(Map.of("second", State.COMPLETE));
    assertThat(isDamaged("second")).isFalse();
  }

  @Test
  void deletionWhoseClaimWasNotStoredRemovesNothing() throws IOException {
    createBackup("first");
    Set<String> names = Set.copyOf(store.files.keySet());
    store.hasCreationConflicts = true;

    assertThatThrownBy(
            () -> store.runCommand((repository, call) -> deleteIfPresent(repository, "first")))
        .hasMessageContaining("conflicted with another request");

    assertThat(store.files.keySet()).isEqualTo(names);
  }

  @Test
  void backupIsListedAsDeletingOnceItsRunsAreClaimed() throws IOException {
    createBackup("first");
    createBackup("second");

    claimForDeletion("first", 1);
    // This claim is of an earlier backup of that name, which had other runs.
    claimForDeletion("second", 9);

    assertThat(listStates()).isEqualTo(Map.of("first", State.DELETING, "second", State.COMPLETE));
  }

  @Test
  void damagedClaimStopsDeletionsUntilItIsRemoved() throws IOException {
    createBackup("second");
    String claimName =
        store.files.keySet().stream().filter(name -> name.endsWith(".claim")).findAny().get();
    store.files.get(claimName)[3] ^= 1;
    createBackup("first");

    assertThatThrownBy(
            () -> store.runCommand((repository, call) -> deleteIfPresent(repository, "first")))
        .hasMessageContaining(claimName + " has a wrong checksum");
    assertThat(hasManifest("first")).isTrue();

    store.files.remove(claimName);
    store.runCommand((repository, call) -> deleteIfPresent(repository, "first"));
    assertThat(listStates()).isEqualTo(Map.of("second", State.COMPLETE));
    assertThat(isDamaged("second")).isFalse();
  }

  @Test
  void interruptedDeletionBlocksOnlyBackupsOfItsRunsUntilItIsReleased() throws IOException {
    createBackup("first");
    createBackup("second");
    claimForDeletion("earlier", 1);

    store.runCommand(
        (repository, call) -> {
          assertThat(BackupDeletion.deleteBackup(repository, "first", false))
              .isEqualTo(new BackupDeletion.Summary(2, PART_BYTES + 1, 1));
          assertThat(tryBackup(repository, call, "second")).isTrue();
          assertThat(tryBackup(repository, call, "third")).isFalse();
          assertThat(store.files.keySet()).filteredOn(RunParts::isPartName).hasSize(4);
          assertThat(listStates())
              .isEqualTo(
                  Map.of(
                      "earlier",
                      State.DELETING,
                      "second",
                      State.COMPLETE,
                      "third",
                      State.CREATING));
          BackupDeletion.deleteBackup(repository, "earlier", false);
          assertThat(tryBackup(repository, call, "third")).isTrue();
        });

    assertThat(listStates()).isEqualTo(Map.of("second", State.COMPLETE, "third", State.COMPLETE));
  }

  @Test
  void damagedManifestStopsTheDeletionOfOtherBackups() throws IOException {
    createBackup("first");
    createBackup("second");
    store.files.get("snapshots/second.manifest")[3] ^= 1;
    Set<String> names = Set.copyOf(store.files.keySet());

    assertThatThrownBy(
            () -> store.runCommand((repository, call) -> deleteIfPresent(repository, "first")))
        .hasMessageContaining("second.manifest has a wrong checksum");

    assertThat(store.files.keySet()).isEqualTo(names);
    assertThat(listStates()).containsEntry("second", State.DAMAGED);
    store.runCommand((repository, call) -> deleteIfPresent(repository, "second"));
    assertThat(listStates()).isEqualTo(Map.of("first", State.COMPLETE));
    assertThat(isDamaged("first")).isFalse();
  }

  private void claimForDeletion(String name, long... fileIds) throws IOException {
    List<String> runNames = RunClaims.listRunNames(createManifest(fileIds));
    store.runCommand(
        (repository, call) -> new RunClaims(repository).claimForDeletion(name, runNames));
  }

  private static boolean tryCompletion(BackupRepository repository) throws IOException {
    try {
      new BackupPublisher("first").completeBackup(repository, MANIFESTS.get("first"));
      return true;
    } catch (RpcException e) {
      assertThat(e.getCode()).isEqualTo(RpcException.Code.UNAVAILABLE);
      return false;
    }
  }

  private Map<String, State> listStates() {
    Map<String, State> states = new TreeMap<>();
    inspectLocation(
        (repository, call) ->
            BackupListing.listBackups(repository)
                .forEach(backup -> states.put(backup.snapshotName(), backup.state())));
    return states;
  }

  private void inspectLocation(InterleavedStore.Command command) {
    try {
      store.runCommand(command);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean hasManifest(String name) {
    return store.files.containsKey("snapshots/" + name + ".manifest");
  }

  private boolean isDamaged(String name) {
    List<String> runNames = new ArrayList<>();
    if (hasManifest(name)) {
      inspectLocation(
          (repository, call) ->
              runNames.addAll(RunClaims.listRunNames(repository.readManifest(name))));
      assertThat(runNames).hasSameSizeAs(RunClaims.listRunNames(MANIFESTS.get(name)));
    }
    return !runNames.stream()
        .allMatch(run -> store.files.keySet().containsAll(List.of(run + ".0", run + ".1")));
  }

  private void createBackup(String name) throws IOException {
    store.runCommand((repository, call) -> assertThat(tryBackup(repository, call, name)).isTrue());
  }

  private static boolean tryBackup(BackupRepository repository, LocationCall call, String name)
      throws IOException {
    BackupPublisher publisher = new BackupPublisher(name);
    try {
      BackupPublisher.Upload upload =
          publisher.prepareLocation(
              repository, MANIFESTS.getOrDefault(name, MANIFESTS.get("first")));
      for (BackupPublisher.Part part : upload.parts()) {
        call.setContent(new byte[part.getLength() + BackupRepository.TRAILER_BYTES]);
        repository.writePart(part.run(), part.index());
      }
      publisher.completeBackup(repository, upload.manifest());
      return true;
    } catch (RpcException e) {
      assertThat(e.getCode()).isEqualTo(RpcException.Code.UNAVAILABLE);
      return false;
    }
  }

  private static void deleteIfPresent(BackupRepository repository, String name) throws IOException {
    deleteIfPresent(repository, name, false);
  }

  private static void deleteIfPresent(
      BackupRepository repository, String name, boolean areOtherDeletionsStopped)
      throws IOException {
    try {
      BackupDeletion.deleteBackup(repository, name, areOtherDeletionsStopped);
    } catch (RpcException e) {
      if (e.getCode() != RpcException.Code.NOT_FOUND) {
        throw e;
      }
    }
  }

  /** Each run has two parts. */
  private static BackupManifest createManifest(long... fileIds) {
    List<RunInfo> runs =
        LongStream.of(fileIds)
            .mapToObj(id -> FileInfo.newBuilder().setFileId(id).setLength(PART_BYTES + 1))
            .map(file -> RunInfo.newBuilder().setFile(file).build())
            .toList();
    return BackupManifest.newBuilder()
        .setClusterId("cluster")
        .setPartBytes(PART_BYTES)
        .addTables(
            TableInfo.newBuilder()
                .setName("table")
                .addExpiryPauses(ExpiryPause.getDefaultInstance()))
        .addRanges(RangeRecord.newBuilder().setManifest(Manifests.createManifest(runs)))
        .build();
  }
}
