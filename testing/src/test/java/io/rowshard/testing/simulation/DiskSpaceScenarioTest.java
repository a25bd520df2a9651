package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Delete;
import io.rowshard.client.Put;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Disks that fill up with one table, which is then dropped. */
@ForEachSeed
class DiskSpaceScenarioTest {
  private static final String LARGE_TABLE = "large";
  private static final long DISK_BYTES = 16 << 20;
  private static final int ROW_BYTES = 8 << 10;

  private final Scenario scenario;
  private final Simulation simulation;
  private final Random random = new Random(1);

  DiskSpaceScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
  }

  @Test
  void fullClusterRefusesWritesServesReadsAndRecovers() {
    fillDisks();

    WriteException refusal = scenario.awaitFailure(scenario.client.write(createPut("refused")));
    assertThat(refusal.getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(refusal).hasMessageContaining("the cluster is full");
    assertThat(scenario.readText("value")).isEqualTo("first");
    assertThat(simulation.await(scenario.observer.get(LARGE_TABLE, toBytes("0")))).isPresent();

    dropLargeTable();
    scenario.save(createPut("saved"));
    assertThat(scenario.readText("value")).isEqualTo("saved");
  }

  @Test
  void droppedTableLeavesNoRun() {
    scenario.flushTable();
    List<String> expectedRuns = listRunFiles();
    fillDisks();
    assertThat(listRunFiles()).hasSizeGreaterThan(expectedRuns.size());

    dropLargeTable();

    assertThat(listRunFiles()).containsExactlyInAnyOrderElementsOf(expectedRuns);
    assertThat(scenario.cluster.getServers())
        .allMatch(server -> server.getMachine().getDisk().getUsedBytes() < DISK_BYTES / 3);
  }

  @Test
  void idleServerFreesSpaceOfDeletedRows() {
    simulation.await(scenario.getAdmin().createTable(LARGE_TABLE, List.of()));
    int rowCount = 20;
    for (int index = 0; index < rowCount; index++) {
      assertThat(tryWriteRow(index)).isTrue();
    }
    simulation.await(scenario.getAdmin().flushTable(LARGE_TABLE));
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(sumRunBytes()).isGreaterThan((long) rowCount * ROW_BYTES);

    for (int index = 0; index < rowCount; index++) {
      scenario.save(new Delete(LARGE_TABLE, toBytes(String.valueOf(index))));
    }
    simulation.runFor(Duration.ofSeconds(200));

    assertThat(sumRunBytes()).isLessThan(ROW_BYTES);
    assertThat(listRunFiles()).hasSizeLessThanOrEqualTo(3 * 4);
  }

  private long sumRunBytes() {
    return scenario.cluster.getMetadata().getRanges().stream()
        .flatMap(range -> Manifests.listRuns(range.getManifest()).stream())
        .mapToLong(run -> run.getFile().getLength())
        .sum();
  }

  /** Writes until the cluster refuses a row, also after compactions and deletions have finished. */
  private void fillDisks() {
    scenario
        .cluster
        .getServers()
        .forEach(server -> server.getMachine().getDisk().setCapacityBytes(DISK_BYTES));
    simulation.await(scenario.getAdmin().createTable(LARGE_TABLE, List.of()));
    int rowCount = 0;
    while (tryWriteRow(rowCount)) {
      while (tryWriteRow(rowCount)) {
        rowCount++;
        simulation.runFor(Duration.ofMillis(20));
      }
      simulation.runFor(Duration.ofSeconds(30));
    }
  }

  private boolean tryWriteRow(int index) {
    byte[] value = new byte[ROW_BYTES];
    random.nextBytes(value);
    CompletableFuture<WriteResult> write =
        scenario.client.write(
            new Put(LARGE_TABLE, toBytes(String.valueOf(index))).add("value", value));
    simulation.runUntil(write::isDone);
    return !write.isCompletedExceptionally();
  }

  private void dropLargeTable() {
    simulation.await(scenario.getAdmin().dropTable(LARGE_TABLE));
    simulation.runFor(Duration.ofSeconds(10));
  }

  private List<String> listRunFiles() {
    return scenario.cluster.getServers().stream()
        .flatMap(server -> ReplicaFiles.listFileNames(server.getMachine()).stream())
        .filter(name -> !ReplicaFiles.isLogReplica(name))
        .toList();
  }
}
