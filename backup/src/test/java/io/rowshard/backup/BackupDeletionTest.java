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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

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
      assertThat(store.files).as(description).isEmpty();
    }
    assertThat(completedCount).isGreaterThan(300);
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

  @Test
  void interruptedDeletionBlocksOnlyBackupsOfItsRunsUntilItIsReleased() throws IOException {
    createBackup("first");
    createBackup("second");
    List<String> runNames = RunClaims.listRunNames(createManifest(1));
    store.runCommand(
        (repository, call) -> new RunClaims(repository).claimForDeletion("first", runNames));

    store.runCommand(
        (repository, call) -> {
          assertThat(BackupDeletion.deleteBackup(repository, "first", false))
              .isEqualTo(new BackupDeletion.Summary(2, PART_BYTES + 1, 1));
          assertThat(tryBackup(repository, call, "second")).isTrue();
          assertThat(tryBackup(repository, call, "third")).isFalse();
          assertThat(listStates())
              .isEqualTo(
                  Map.of(
                      "first", State.DELETING, "second", State.COMPLETE, "third", State.CREATING));
          BackupDeletion.deleteBackup(repository, "first", true);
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

  private Map<String, State> listStates() throws IOException {
    Map<String, State> states = new TreeMap<>();
    store.runCommand(
        (repository, call) ->
            BackupListing.listBackups(repository)
                .forEach(backup -> states.put(backup.snapshotName(), backup.state())));
    return states;
  }

  private boolean hasManifest(String name) {
    return store.files.containsKey("snapshots/" + name + ".manifest");
  }

  private boolean isDamaged(String name) {
    return hasManifest(name)
        && !RunClaims.listRunNames(MANIFESTS.get(name)).stream()
            .allMatch(run -> store.files.keySet().containsAll(List.of(run + ".0", run + ".1")));
  }

  private void createBackup(String name) throws IOException {
    store.runCommand((repository, call) -> assertThat(tryBackup(repository, call, name)).isTrue());
  }

  private static boolean tryBackup(BackupRepository repository, LocationCall call, String name)
      throws IOException {
    BackupPublisher publisher = new BackupPublisher(name);
    try {
      for (BackupPublisher.Part part : publisher.prepareLocation(repository, MANIFESTS.get(name))) {
        call.setContent(new byte[part.getLength() + BackupRepository.TRAILER_BYTES]);
        repository.writePart(part.run(), part.index());
      }
      publisher.completeBackup(repository, MANIFESTS.get(name));
      return true;
    } catch (RpcException e) {
      assertThat(e.getCode()).isEqualTo(RpcException.Code.UNAVAILABLE);
      return false;
    }
  }

  private static void deleteIfPresent(BackupRepository repository, String name) throws IOException {
    try {
      BackupDeletion.deleteBackup(repository, name, false);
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
