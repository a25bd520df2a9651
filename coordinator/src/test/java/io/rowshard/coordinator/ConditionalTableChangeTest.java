package io.rowshard.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.InMemoryMetadata.Mode;
import io.rowshard.coordinator.metadata.MetadataCodec;
import io.rowshard.coordinator.metadata.MetadataKeys;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminRequest.ChangeTable;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableRecord;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ConditionalTableChangeTest {
  private static final ByteString SCHEMA = ByteString.copyFromUtf8("schema");

  private final ControlPlane cluster =
      new ControlPlane(5, 20, config -> config.balancingEnabled(false));

  @Test
  void commandForAnEarlierVersionHasNoEffect() {
    List<AdminRequest> delayedRequests =
        List.of(
            createRequest(change -> change.setDropTable(Empty.getDefaultInstance())),
            createTruncation(),
            createReplacement(ByteString.copyFromUtf8("delayed"), 1_000));
    cluster.runCommand(createReplacement(SCHEMA, 0));
    TableInfo expected = getTable();
    assertThat(expected.getSchema()).isEqualTo(SCHEMA);

    delayedRequests.forEach(cluster::runCommand);

    assertThat(getTable()).isEqualTo(expected);
  }

  @Test
  void refusedChangeKeepsTheSchemaAndTheTimeToLive() {
    TableInfo expected = getTable();
    assertThatThrownBy(() -> cluster.runCommand(createReplacement(SCHEMA, -1)))
        .hasMessageContaining("time_to_live_millis=-1");
    ByteString oversized = ByteString.copyFrom(new byte[(128 << 10) + 1]);
    assertThatThrownBy(() -> cluster.runCommand(createReplacement(oversized, 1_000)))
        .hasMessageContaining("131073 bytes");
    assertThat(getTable()).isEqualTo(expected);
  }

  @Test
  void longerTimeToLiveKeepsTheOldCutoff() {
    cluster.runCommand(createReplacement(SCHEMA, 60_000));
    cluster.runCommand(createReplacement(SCHEMA, 0));
    long expectedMillis = cluster.readCluster().getExpiryTimeMillis() - 60_000;
    assertThat(getTable().getExpiredBeforeMillis()).isEqualTo(expectedMillis);
    assertThat(getTable().getOptions().getTimeToLiveMillis()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"FAIL_BEFORE_APPLYING", "FAIL_AFTER_APPLYING"})
  void retriedTruncationAppliesOnce(Mode mode) {
    cluster.runForSeconds(1);
    AdminRequest request = createTruncation();
    cluster.store.mode = mode;
    cluster.runCommand(request);
    assertThat(cluster.getCount("terms")).isEqualTo(2);
    assertThat(getTable().getTableId()).isEqualTo(2);
    assertThat(getTable().getUnpublished()).isFalse();
    assertThat(cluster.countOpenRanges()).containsOnly(4);
  }

  @Test
  void nextTermCompletesATruncationWithoutItsCaller() {
    AdminRequest.Builder grant = AdminRequest.newBuilder();
    grant.getSetGrantBuilder().setTableId(1).setClientName("worker").setRead(true);
    cluster.runCommand(grant.build());
    List<ByteString> expectedKeys = listStartKeys();
    AdminRequest request = createTruncation();
    cluster.runForSeconds(1);

    cluster.getServerProcess(0).pause();
    var response = cluster.call(Methods.ADMIN, request);
    cluster.runForSeconds(0.3);
    assertThat(response).isNotDone();
    assertThat(getTable().getUnpublished()).as("a server lacks the drop").isTrue();
    cluster.simulation.findMachine("operator").findProcess().pause();
    cluster.store.expireTerm();
    cluster.runForSeconds(20);

    assertThat(cluster.getCount("terms")).isEqualTo(2);
    TableInfo table =
        MetadataCodec.decode(
                TableRecord.parser(),
                Objects.requireNonNull(cluster.store.entries.get(MetadataKeys.TABLE + 2)))
            .getTable();
    assertThat(table.getUnpublished()).isFalse();
    assertThat(table.getSchema()).isEqualTo(SCHEMA);
    assertThat(table.getOptions().getReadersList()).containsExactly("worker");
    assertThat(listStartKeys()).isEqualTo(expectedKeys);
  }

  private TableInfo getTable() {
    return cluster.getStatus().getTables(0);
  }

  private List<ByteString> listStartKeys() {
    return cluster.readRanges().stream().map(RangeRecord::getStartKey).toList();
  }

  private AdminRequest createTruncation() {
    return createRequest(
        change -> change.getTruncateTableBuilder().setSchema(SCHEMA).setPreservesSplits(true));
  }

  private AdminRequest createReplacement(ByteString schema, long timeToLiveMillis) {
    return createRequest(
        change ->
            change
                .getReplaceSchemaBuilder()
                .setSchema(schema)
                .setTimeToLiveMillis(timeToLiveMillis));
  }

  private AdminRequest createRequest(Consumer<ChangeTable.Builder> change) {
    TableInfo table = getTable();
    ChangeTable.Builder command =
        ChangeTable.newBuilder()
            .setName(table.getName())
            .setExpectedMapVersion(table.getMapVersion());
    change.accept(command);
    return AdminRequest.newBuilder().setChangeTable(command).build();
  }
}
