package io.rowshard.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.TableInfo;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The range starts with the files 1 to 4, which hold one row each. */
class SnapshotRangeStoreTest {
  private static final List<String> ROW_KEYS = List.of("a", "b", "c", "d");

  private final StoreFixture fixture = new StoreFixture(1, StorageConfig.forMemory(1 << 20));

  @BeforeEach
  void openSnapshotRange() {
    for (String rowKey : ROW_KEYS) {
      fixture.apply(TestMutation.put(rowKey, "column", rowKey));
      fixture.flush();
    }
    fixture.table = TableInfo.newBuilder().setSnapshotId(1).build();
    fixture.reopen(2, "", "");
  }

  @Test
  void runsAreRepairedByRedundancyAndThenRelocated() {
    fixture.files.misplacedFileIds.add(1L);
    fixture.files.damagedFileIds.addAll(List.of(2L, 3L));
    fixture.files.redundancyByFileId.put(3L, 0);

    fixture.simulation.runFor(Duration.ofSeconds(3));

    assertThat(listFileIds()).containsExactly(7L, 6L, 5L, 4L);
    assertThat(fixture.engine.getRepairBacklogRunCount()).isZero();
    fixture.table = TableInfo.getDefaultInstance();
    fixture.reopen(3, "", "");
    for (String rowKey : ROW_KEYS) {
      assertThat(fixture.get(rowKey)).containsEntry("column", rowKey);
    }
  }

  @Test
  void unreadableRunBacksOffAndDelaysNoOtherRepair() {
    fixture.files.unreadableFileIds.add(1L);
    fixture.files.damagedFileIds.addAll(List.of(1L, 2L));
    fixture.files.redundancyByFileId.put(1L, -1);
    fixture.files.readCount = 0;

    fixture.simulation.runFor(Duration.ofMinutes(5));

    assertThat(listFileIds()).containsExactly(1L, 5L, 3L, 4L);
    assertThat(fixture.engine.getRepairBacklogRunCount()).isOne();
    assertThat(fixture.files.readCount).isLessThan(50);

    fixture.files.unreadableFileIds.clear();
    fixture.compact();

    assertThat(listFileIds()).containsExactly(6L, 5L, 3L, 4L);
  }

  @Test
  void onlyFilesThatNoManifestListedAreDiscarded() {
    fixture.files.damagedFileIds.addAll(List.of(1L, 5L));

    fixture.simulation.runFor(Duration.ofSeconds(3));

    assertThat(fixture.store.takeDiscardedFiles()).map(FileInfo::getFileId).containsExactly(5L);
    assertThat(fixture.store.takeDiscardedFiles()).isEmpty();
  }

  @Test
  void moveYieldsToARepairOfAnotherRun() {
    fixture.files.damagedFileIds.add(1L);
    fixture.simulation.runUntil(() -> fixture.engine.getRepairBacklogRunCount() > 0);

    assertThat(fixture.store.moveFile(2, List.of(4, 5, 6))).isCompletedExceptionally();

    fixture.compact();
    FileInfo copy = fixture.simulation.await(fixture.store.moveFile(2, List.of(4, 5, 6)));
    assertThat(listFileIds()).containsExactly(5L, copy.getFileId(), 3L, 4L);
  }

  @Test
  void closeCancelsARunningRepair() {
    fixture.files.damagedFileIds.addAll(List.of(1L, 2L));
    fixture.simulation.runUntil(() -> fixture.files.openWriterCount > 0);

    fixture.store.close();
    fixture.simulation.runFor(Duration.ofSeconds(10));

    assertThat(listFileIds()).containsExactly(1L, 2L, 3L, 4L);
    assertThat(fixture.files.openWriterCount).isZero();
    assertThat(fixture.engine.getRepairBacklogRunCount()).isZero();
  }

  private List<Long> listFileIds() {
    return fixture.store.getRuns().stream().map(run -> run.getFile().getFileId()).toList();
  }
}
