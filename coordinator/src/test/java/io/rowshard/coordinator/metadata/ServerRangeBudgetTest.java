package io.rowshard.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.cluster.RangeHeap;
import io.rowshard.protocol.proto.MetadataPressure;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.protocol.proto.ServerInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ServerRangeBudgetTest {
  private static final long SERVER_BYTES = 1 << 20;

  private long mapBytes;
  private final ServerRangeBudget budget = new ServerRangeBudget(() -> mapBytes);

  @ParameterizedTest
  @CsvSource({"6, 1, 5", "3, 1, 4", "6, 3, 4", "6, 2, 3"})
  void capacityOmitsTheLargestFailureDomain(int machineCount, int rackCount, int survivorCount) {
    budget.setServers(createServers(6, machineCount, rackCount));

    assertFreeBytes(survivorCount * SERVER_BYTES);
  }

  @Test
  void firstServerOfASecondRackKeepsHalfOfTheCapacity() {
    List<ServerInfo> servers = createServers(8, 8, 1);
    servers.set(0, servers.get(0).toBuilder().setRack("new").build());
    budget.setServers(servers);

    assertFreeBytes(4 * SERVER_BYTES);
  }

  @Test
  void firstUnavailableServerUsesTheReserve() {
    List<ServerInfo> servers = createServers(5, 5, 1);
    servers.set(0, servers.get(0).toBuilder().setState(ServerInfo.State.DRAINING).build());
    budget.setServers(servers);
    assertFreeBytes(4 * SERVER_BYTES);

    servers.set(1, servers.get(1).toBuilder().setLive(false).build());
    budget.setServers(servers);
    assertFreeBytes(3 * SERVER_BYTES);
  }

  @Test
  void smallestServerLimitsOnlyNewRanges() {
    List<ServerInfo> servers = createServers(3, 3, 1);
    servers.set(0, servers.get(0).toBuilder().clearRangeMemoryBytes().build());
    servers.set(1, servers.get(1).toBuilder().setRangeMemoryBytes(1000).build());
    budget.setServers(servers);

    assertFreeBytes(2000);
    countRange(createRange(100), /* isInSnapshot= */ false, 1);
    assertThat(budget.getPressure()).isEqualTo(MetadataPressure.NO_PRESSURE);
  }

  @Test
  void growingRunsStopSplitsAndThenWrites() {
    budget.setServers(createServers(3, 3, 1));
    List<MetadataPressure> pressures = new ArrayList<>();

    for (int runCount : List.of(budget.getRunBudget(), 1000, 3000)) {
      countRange(createRange(runCount), /* isInSnapshot= */ false, 1);
      pressures.add(budget.getPressure());
      countRange(createRange(runCount), /* isInSnapshot= */ false, -1);
    }

    assertThat(pressures)
        .containsExactly(
            MetadataPressure.NO_PRESSURE, MetadataPressure.NO_SPLITS, MetadataPressure.NO_WRITES);
    assertFreeBytes(2 * SERVER_BYTES);
  }

  @Test
  void snapshotsReduceTheRunBudgetByTheirPackedSize() {
    budget.setServers(createServers(3, 3, 1));
    int runBudget = budget.getRunBudget();

    countRange(createRange(1000), /* isInSnapshot= */ true, 1);

    assertThat(runBudget - budget.getRunBudget()).isBetween(10, 50);
  }

  @ParameterizedTest
  @CsvSource({"60000, 80", "320000, 15"})
  void defaultMemoryOf300ServersInThreeRacksAdmitsTheDocumentedSizes(int rangeCount, int runCount) {
    budget.setServers(
        createServers(300, 300, 3).stream()
            .map(server -> server.toBuilder().setRangeMemoryBytes(128 << 20).build())
            .toList());
    RangeRecord range = createRange(runCount);

    for (int index = 0; index < rangeCount; index++) {
      countRange(range, /* isInSnapshot= */ false, 1);
    }

    assertThat(budget.getPressure()).isEqualTo(MetadataPressure.NO_PRESSURE);
    assertThat(budget.getRunBudget()).isGreaterThanOrEqualTo(runCount);
  }

  @Test
  void borrowableMemoryAdmitsRangesButRaisesNeitherTheRunBudgetNorTheWriteLimit() {
    List<ServerInfo> servers = createServers(3, 3, 1);
    budget.setServers(servers);
    int runBudget = budget.getRunBudget();
    servers.replaceAll(
        server -> server.toBuilder().setBorrowableMemoryBytes(2 * SERVER_BYTES).build());
    budget.setServers(servers);

    assertFreeBytes(6 * SERVER_BYTES);
    assertThat(budget.getRunBudget()).isEqualTo(runBudget);
    countRange(createRange(1100), /* isInSnapshot= */ false, 1);
    assertThat(budget.getPressure()).isEqualTo(MetadataPressure.NO_PRESSURE);
    countRange(createRange(1100), /* isInSnapshot= */ false, 1);
    assertThat(budget.getPressure()).isEqualTo(MetadataPressure.NO_WRITES);
  }

  @Test
  void tablesAndSplitsStopBeforeOneRunPerRangeWouldStopWrites() {
    budget.setServers(
        createServers(3, 3, 1).stream()
            .map(server -> server.toBuilder().setBorrowableMemoryBytes(2 * SERVER_BYTES).build())
            .toList());
    int rangeCount = 0;
    for (; budget.getPressure() == MetadataPressure.NO_PRESSURE; rangeCount++) {
      countRange(createRange(0), /* isInSnapshot= */ false, 1);
    }
    assertThatThrownBy(() -> budget.checkCapacity(1, RangeHeap.BYTES_PER_TABLE_RANGE, 0))
        .hasMessageContaining("'memory' on all servers");
    assertThat(budget.isOvercommitted()).isFalse();

    for (int index = 0; index < rangeCount; index++) {
      countRange(createRange(0), /* isInSnapshot= */ false, -1);
      countRange(createRange(1), /* isInSnapshot= */ false, 1);
    }

    assertThat(budget.getPressure()).isEqualTo(MetadataPressure.NO_SPLITS);
    assertThat(budget.isOvercommitted()).isTrue();
  }

  @Test
  void runsAreCountedWhateverTheSizeOfTheirManifest() {
    budget.setServers(createServers(3, 3, 1));
    RangeRecord.Builder range = createRange(1).toBuilder();
    range
        .getManifestBuilder()
        .setFlushedLsn(-1)
        .setSessionBytes(-1)
        .setExpiredFloorMillis(-1)
        .setPurgedVersion(-1);

    countRange(range.build(), /* isInSnapshot= */ false, 1);

    assertFreeBytes(2 * SERVER_BYTES - RangeHeap.BYTES_PER_TABLE_RANGE - RangeHeap.BYTES_PER_RUN);
  }

  @ParameterizedTest
  @CsvSource({"3", "300"})
  void mapCountsOnEveryServerButStopsNoWrite(int serverCount) {
    budget.setServers(createServers(serverCount, serverCount, 1));
    int runBudget = budget.getRunBudget();

    mapBytes = SERVER_BYTES / 4;
    assertFreeBytes((serverCount - 1) * (SERVER_BYTES - mapBytes));
    assertThatThrownBy(() -> budget.checkCapacity(0, 0, SERVER_BYTES))
        .hasMessageContaining("'memory' on all servers");

    mapBytes = 5 * SERVER_BYTES;
    assertThat(budget.getPressure()).isEqualTo(MetadataPressure.NO_SPLITS);
    assertThat(budget.getRunBudget()).isEqualTo(runBudget);
  }

  private void assertFreeBytes(long expectedBytes) {
    assertThatCode(() -> budget.checkCapacity(0, expectedBytes, 0)).doesNotThrowAnyException();
    assertThatThrownBy(() -> budget.checkCapacity(0, expectedBytes + 1, 0))
        .hasMessageContaining("'memory' on all servers");
  }

  private static RangeRecord createRange(int runCount) {
    // Random fields give each run its usual 25 bytes in the manifest.
    Random random = new Random(1);
    List<RunInfo> runs = new ArrayList<>();
    for (int index = 0; index < runCount; index++) {
      RunInfo.Builder run = RunInfo.newBuilder().setNewestTimestampMillis(random.nextInt(1 << 30));
      run.getFileBuilder().setFileId(random.nextLong()).setLength(random.nextLong());
      runs.add(run.build());
    }
    return RangeRecord.newBuilder().setManifest(Manifests.createManifest(runs)).build();
  }

  private static List<ServerInfo> createServers(int serverCount, int machineCount, int rackCount) {
    List<ServerInfo> servers = new ArrayList<>();
    for (int index = 0; index < serverCount; index++) {
      servers.add(
          ServerInfo.newBuilder()
              .setMachine("machine-" + index % machineCount)
              .setRack("rack-" + index % rackCount)
              .setLive(true)
              .setRangeMemoryBytes(SERVER_BYTES)
              .build());
    }
    return servers;
  }

  private void countRange(RangeRecord record, boolean isInSnapshot, int sign) {
    budget.countRange(record, Manifests.countRuns(record.getManifest()), isInSnapshot, sign);
  }
}
