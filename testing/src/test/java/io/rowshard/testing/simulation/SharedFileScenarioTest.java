package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKey;
import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.TableOptions;
import io.rowshard.protocol.cluster.ChangeFile;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.simulator.Simulation;
import io.rowshard.storage.StorageConfig;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The parts of a split should rewrite or retain about one copy of a file that they share. */
final class SharedFileScenarioTest {
  private static final int PART_COUNT = 32;

  private Scenario scenario;
  private Simulation simulation;
  private OpenBugSteps steps;

  @Test
  @ExpectedToFail(
      value = "Each part repairs the whole change file",
      withExceptions = MultipleFailuresError.class)
  void repairKeepsAboutOneCopyOfASharedChangeFile() {
    startCluster(4);
    simulation.await(scenario.getAdmin().enableChangeStream(TABLE, Duration.ofHours(24)));
    saveRows(320, 1000);
    splitTable(320, PART_COUNT);
    FileInfo file = ChangeFile.listFiles(scenario.getRange().getManifest().getChanges()).get(0);

    assertRepairKeepsTheSize(file);
  }

  @Test
  @ExpectedToFail(
      value = "Each part rebuilds the whole shard",
      withExceptions = MultipleFailuresError.class)
  void repairKeepsAboutOneCopyOfASharedShard() {
    startCluster(10);
    saveRows(320, 1000);
    simulation.runUntil(() -> !scenario.cluster.getMetadata().listCodedFiles().isEmpty());
    splitTable(320, PART_COUNT);

    assertRepairKeepsTheSize(scenario.cluster.getMetadata().listCodedFiles().get(0));
  }

  @Test
  @ExpectedToFail(
      value = "A part without a sampled cell estimates no garbage in the shared run",
      withExceptions = MultipleFailuresError.class)
  void sharedRunIsDeletedOnceAllItsRowsAreOverwritten() {
    startCluster(4);
    simulation.await(scenario.getAdmin().alterTable(TABLE, TableOptions.DEFAULT));
    saveRows(1280, 1000);
    splitTable(1280, 64);

    for (int pass = 0; pass < 4; pass++) {
      saveRows(1280, 100);
    }

    long storedBytes =
        scenario.cluster.getMetadata().getRanges().stream()
            .flatMap(range -> Manifests.listRunFiles(range.getManifest()).stream())
            .collect(Collectors.toMap(FileInfo::getFileId, FileInfo::getLength, Math::max))
            .values()
            .stream()
            .mapToLong(Long::longValue)
            .sum();
    // Even all four passes together are smaller than the first run.
    assertSoftly(softly -> softly.assertThat(storedBytes).isLessThan(1280 * 1000));
  }

  private void startCluster(int serverCount) {
    scenario =
        new Scenario(
            1,
            Collections.nCopies(serverCount, ""),
            server ->
                server
                    .memoryBytes(64 << 20)
                    .garbageScanIntervalNanos(ofSeconds(5).toNanos())
                    .segment(
                        SegmentConfig.builder().segmentBytes(128 << 10).cellBytes(4000).build())
                    .storage(
                        StorageConfig.builder(1 << 20)
                            .maxFileBytes(serverCount > 8 ? 1 << 20 : 64 << 20)
                            .build()));
    simulation = scenario.simulation;
    steps = new OpenBugSteps(scenario);
    simulation.await(
        scenario
            .getAdmin()
            .alterTable(TABLE, TableOptions.DEFAULT.withTimeToLive(Duration.ofDays(30))));
  }

  private void saveRows(int rowCount, int valueBytes) {
    steps.saveRandomRows(TABLE, createKeys(rowCount), valueBytes);
    scenario.flushTable();
  }

  private void splitTable(int rowCount, int partCount) {
    for (int part = 1; part < partCount; part++) {
      simulation.await(
          scenario.getAdmin().splitRange(TABLE, createKey(part * rowCount / partCount)));
    }
  }

  /** Replaces the disk of a holder of {@code file}. */
  private void assertRepairKeepsTheSize(FileInfo file) {
    long initialBytes = sumReplicaBytes();
    assertThat(initialBytes).isPositive();
    Node holder =
        scenario.cluster.findNode(scenario.cluster.getMetadata().getHost(file.getServerIds(1)));
    holder.kill();
    holder.getMachine().getDisk().erase();
    holder.start();
    simulation.runFor(Duration.ofMinutes(2));
    simulation.await(scenario.getAdmin().waitUntilReplicated());

    long finalBytes = sumReplicaBytes();
    assertSoftly(softly -> softly.assertThat(finalBytes).isLessThan(3 * initialBytes));
  }

  private long sumReplicaBytes() {
    long sum = 0;
    for (Node server : scenario.cluster.getServers()) {
      List<String> names = ReplicaFiles.listFileNames(server.getMachine());
      for (String name : names.stream().filter(each -> each.endsWith(".run")).toList()) {
        sum += server.getMachine().getDisk().readFile(name).length;
      }
    }
    return sum;
  }
}
