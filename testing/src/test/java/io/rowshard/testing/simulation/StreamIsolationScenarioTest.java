package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.Append;
import io.rowshard.client.Put;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.RowMutations;
import io.rowshard.client.StartPosition;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.stream.AsyncStreams;
import io.rowshard.protocol.cluster.ChangeFile;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.simulator.Simulation;
import io.rowshard.storage.StorageConfig;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Streams beside other work, faults and full disks. Durations are virtual. */
final class StreamIsolationScenarioTest {
  private Scenario scenario;
  private Simulation simulation;
  private OpenBugSteps steps;

  @Test
  @ExpectedToFail(
      value = "The unreachable ranges take all copy slots",
      withExceptions = MultipleFailuresError.class)
  void fullCopyDeliversTheReachableRanges() {
    List<byte[]> keys = createKeys(200);
    startStream(new Scenario(1, Collections.nCopies(4, "")), keys);
    steps.saveRandomRows(TABLE, keys, 1);
    ScenarioReader reader = new ScenarioReader(scenario, StartPosition.FULL_COPY);
    Node unreachable = scenario.getOwner();
    CommittedMetadata metadata = scenario.cluster.getMetadata();
    long reachableCount =
        metadata.getRanges().stream()
            .filter(
                range -> scenario.cluster.findNode(metadata.findOwnerHost(range)) != unreachable)
            .count();
    scenario.network.block(reader.machine, unreachable.getMachine());

    AsyncStreams.Reader openReader = reader.openReader();
    long endNanos = simulation.getNowNanos() + Duration.ofMinutes(1).toNanos();
    while (simulation.getNowNanos() < endNanos) {
      reader.pollOnce(openReader, ofSeconds(1));
    }

    assertThat(reader.changes).isNotEmpty();
    assertSoftly(softly -> softly.assertThat(reader.changes.size()).isEqualTo(reachableCount));
  }

  @Test
  @ExpectedToFail(
      value = "A read of changes is refused while scans queue for the response pool",
      withExceptions = MultipleFailuresError.class)
  void scansOfAnotherTableDoNotStopAReader() {
    startStream(new Scenario(1, Collections.nCopies(3, ""), 64 << 20), createKeys(1));
    steps.createTable("scanned", createKeys(1));
    steps.saveRandomRows("scanned", createKeys(2000), 10_000);
    simulation.await(
        scenario
            .getAdmin()
            .moveRange("scanned", Scenario.KEY, SimulatedCluster.getClientAddress(findOwner())));
    ScenarioReader reader = new ScenarioReader(scenario, StartPosition.LATEST).catchUp();
    scenario
        .cluster
        .getServers()
        .forEach(server -> server.getMachine().getDisk().setExtraLatency(Duration.ofMillis(20)));
    for (int index = 0; index < 24; index++) {
      ClientCore client = scenario.addClient("scanner-" + index, Scenario.DELIVERY_TIMEOUT);
      for (int scanIndex = 0; scanIndex < 8; scanIndex++) {
        repeatScans(client);
      }
    }
    simulation.runFor(Duration.ofMillis(100));
    scenario.save(Scenario.createPut("during"));

    AsyncStreams.Reader openReader = reader.openReader();
    long endNanos = simulation.getNowNanos() + ofSeconds(2).toNanos();
    while (simulation.getNowNanos() < endNanos && reader.changes.isEmpty()) {
      reader.pollOnce(openReader, Duration.ofMillis(100));
    }

    if (reader.changes.isEmpty()) {
      assertThat(reader.lastBatch.delayReason()).contains("no memory for more changes");
    }
    assertSoftly(softly -> softly.assertThat(reader.listValues()).containsExactly("during"));
  }

  @Test
  @ExpectedToFail(
      value = "A range that the reader's responses have not reached counts it as absent",
      withExceptions = MultipleFailuresError.class)
  void purgeWaitsForAReaderThatNeedsSeveralResponses() {
    startStream(new Scenario(1, Collections.nCopies(3, ""), 256 << 20), createKeys(60));
    ScenarioReader reader = new ScenarioReader(scenario, StartPosition.LATEST);
    for (int round = 0; round < 10; round++) {
      steps.saveRandomRows(TABLE, createKeys(60), 100_000);
    }
    AsyncStreams.Reader openReader = reader.openReader();
    reader.pollOnce(openReader, ofSeconds(1));
    simulation.await(scenario.getAdmin().startPurge(TABLE));

    assertCursorStaysValid(
        () -> {
          for (int poll = 0; poll < 20 && reader.changes.size() < 600; poll++) {
            simulation.runFor(Duration.ofMillis(2500));
            reader.pollOnce(openReader, Duration.ofMillis(100));
          }
          assertThat(reader.changes).hasSize(600);
        });
  }

  @Test
  @ExpectedToFail(
      value = "A merged range gets the higher floor of its halves",
      withExceptions = MultipleFailuresError.class)
  void mergeKeepsAnUnreadCursorFromEarliest() {
    scenario =
        new Scenario(
            1,
            Collections.nCopies(5, ""),
            server ->
                server
                    .splitRowsPerSecond(8)
                    .storage(StorageConfig.builder(1 << 20).idleMillis(10_000).build())
                    .mergeIdleMillis(60_000),
            /* isBalancing= */ true);
    simulation = scenario.simulation;
    setRetention(ofSeconds(1));
    scenario.splitByLoad(new Put(TABLE, toBytes("lower")).add("value", new byte[1]));
    simulation.runFor(ofSeconds(3));
    scenario.save(Scenario.createPut("last"));
    scenario.flushTable();
    simulation.runFor(ofSeconds(10));
    setRetention(Duration.ofHours(24));
    ScenarioReader reader = new ScenarioReader(scenario, StartPosition.EARLIEST);
    assertThat(scenario.cluster.getMetadata().getRanges()).hasSize(2);

    simulation.runUntil(
        () -> scenario.cluster.getMetadata().getRanges().size() == 1, Duration.ofMinutes(5));

    assertCursorStaysValid(() -> assertThat(reader.catchUp().changes).isEmpty());
  }

  @Test
  void fullClusterDropsARangesOnlyChangeFile() {
    startStream(new Scenario(1, Collections.nCopies(3, ""), 64 << 20), createKeys(1));
    for (int round = 0; round < 14; round++) {
      steps.saveRandomRows(TABLE, createKeys(1), 100_000);
    }
    scenario.flushTable();
    simulation.runFor(
        Duration.ofMinutes(1)); // The servers delete the files that they keep for reuse.
    assertThat(listChangeFiles()).hasSize(1);
    for (Node server : scenario.cluster.getServers()) {
      var disk = server.getMachine().getDisk();
      // A tenth of such a disk is its reserve.
      disk.setCapacityBytes(disk.getUsedBytes() * 100 / 99);
    }
    simulation.runFor(ofSeconds(15));
    assertThat(listChangeFiles()).as("files after a brief shortage").hasSize(1);
    simulation.runFor(ofSeconds(35));

    scenario.save(Scenario.createPut("later"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void smallAppendsRetainAboutTheirOwnSize(boolean isCompound) {
    startStream(new Scenario(1), createKeys(1));
    scenario.save(new Put(TABLE, Scenario.KEY).add("list", steps.createRandomBytes(200_000)));
    scenario.flushTable();

    for (int index = 0; index < 20; index++) {
      Append append = new Append(TABLE, Scenario.KEY).add("list", new byte[100]);
      scenario.save(isCompound ? new RowMutations(TABLE, Scenario.KEY).add(append) : append);
      scenario.flushTable();
    }

    assertThat(scenario.readRow().getValue("list")).hasSize(202_000);
    long retainedBytes = listChangeFiles().stream().mapToLong(FileInfo::getLength).sum();
    assertThat(retainedBytes).isLessThan(2 * 202_000);
  }

  /** Replaces the scenario's table by one with a stream, and a range for each of {@code keys}. */
  private void startStream(Scenario started, List<byte[]> keys) {
    scenario = started;
    simulation = scenario.simulation;
    steps = new OpenBugSteps(scenario);
    simulation.await(scenario.getAdmin().dropTable(TABLE));
    steps.createTable(TABLE, keys);
    setRetention(Duration.ofHours(24));
    simulation.await(scenario.client.get(TABLE, Scenario.KEY));
  }

  private void setRetention(Duration retention) {
    simulation.await(scenario.getAdmin().enableChangeStream(TABLE, retention));
  }

  private Node findOwner() {
    CommittedMetadata metadata = scenario.cluster.getMetadata();
    return scenario.cluster.findNode(
        metadata.findOwnerHost(metadata.getRange(TABLE, Scenario.KEY)));
  }

  private List<FileInfo> listChangeFiles() {
    return ChangeFile.listFiles(scenario.getRange().getManifest().getChanges());
  }

  private void repeatScans(ClientCore client) {
    var unused =
        client
            .scanPage(
                "scanned",
                OpenBugSteps.createKey(simulation.getRandom().nextInt(1500)),
                new byte[0],
                ReadOptions.DEFAULT)
            .thenRun(() -> repeatScans(client));
  }

  private static void assertCursorStaysValid(Runnable reads) {
    Throwable failure = catchThrowable(reads::run);
    if (failure != null) {
      assertThat(failure.getCause()).hasMessageContaining("floor_position");
    }
    assertSoftly(softly -> softly.assertThat(failure).isNull());
  }
}
