package io.rowshard.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.proto.ExpiryPause;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableRecord;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LegacyOriginsTest {
  private final Metadata metadata = new Metadata(Map.of(), new Random(1), 1 << 30);
  private final Table restored =
      metadata.putTable(
          TableInfo.newBuilder()
              .setTableId(metadata.allocateTableId())
              .setName("copy")
              .addExpiryPauses(ExpiryPause.newBuilder().setStartMillis(100).setEndMillis(200)),
          /* creationToken= */ 1);

  @Test
  void restoredTableIsRelatedToAllSnapshotsOfItsSource() {
    assertThat(LegacyOrigins.mayDescendFrom(metadata, restored, addSnapshot("people", 100)))
        .isTrue();
    assertThat(LegacyOrigins.mayDescendFrom(metadata, restored, addSnapshot("people", 300)))
        .isTrue();
    assertThat(LegacyOrigins.mayDescendFrom(metadata, restored, addSnapshot("other", 400)))
        .isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "Only the deleted snapshot named the source",
      withExceptions = AssertionError.class)
  void relationOutlivesTheRestoredSnapshot() {
    Table source = addSnapshot("people", 100);
    metadata.putTable(
        source.record.toBuilder().setTable(source.getInfo().toBuilder().setDropped(true)));

    assertThat(LegacyOrigins.mayDescendFrom(metadata, restored, addSnapshot("people", 300)))
        .isTrue();
  }

  private Table addSnapshot(String tableName, long timeMillis) {
    int tableId = metadata.allocateTableId();
    TableRecord.Builder record = TableRecord.newBuilder();
    record.getSnapshotBuilder().setSnapshotName("snapshot-" + tableId).setComplete(true);
    record
        .getTableBuilder()
        .setTableId(tableId)
        .setSnapshotId(tableId)
        .setName(tableName)
        .addExpiryPausesBuilder()
        .setStartMillis(timeMillis);
    return metadata.putTable(record);
  }
}
