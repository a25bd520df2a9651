package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKey;
import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static io.rowshard.testing.simulation.OpenBugSteps.startWrites;
import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.rowshard.client.Delete;
import io.rowshard.client.Put;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.segment.SegmentConfig;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Deletes that list flushed columns, within the limit of 65,536. Durations are virtual. */
@ForEachSeed
final class ColumnRangeDeleteScenarioTest {
  private final Scenario scenario;
  private final OpenBugSteps steps;

  ColumnRangeDeleteScenarioTest(long seed) {
    scenario =
        new Scenario(
            seed,
            Collections.nCopies(3, ""),
            server ->
                server
                    .memoryBytes(1536 << 20)
                    .segment(SegmentConfig.builder().segmentBytes(1 << 20).build()));
    steps = new OpenBugSteps(scenario);
  }

  @Test
  void smallDeleteIsSavedBesideAnOversizedOne() {
    writeFlushedColumns(createKeys(70_000));

    CompletableFuture<WriteResult> oversized = scenario.client.write(createDelete(70_000));
    CompletableFuture<WriteResult> small = scenario.client.write(createDelete(10));

    assertThat(scenario.awaitFailure(oversized)).hasMessageContaining("more than 65536 columns");
    steps.assertAllSucceed(List.of(small));
  }

  @Test
  void deleteOfColumnsWithLongNamesIsSaved() {
    writeFlushedColumns(createKeys(50_000, 200));

    steps.assertAllSucceed(List.of(scenario.client.write(createDelete(50_000))));
  }

  @Test
  void deleteOfFewLiveColumnsAfterManyDeletedOnesIsSaved() {
    writeFlushedColumns(createKeys(66_000));
    scenario.save(createDelete(65_000));

    steps.assertAllSucceed(List.of(scenario.client.write(createDelete(66_000))));
  }

  @Test
  void batchOfDeletesByTimestampIsSavedInRowsOf450Columns() {
    List<byte[]> keys = createKeys(300);
    List<byte[]> columns = createKeys(450);
    steps.saveRows(keys, key -> createWidePut(key, columns));
    scenario.flushTable();
    // The virtual time then depends on the number of load rounds.
    scenario
        .cluster
        .getServers()
        .forEach(server -> server.getMachine().getDisk().setExtraLatency(Duration.ofMillis(10)));
    ClientCore client = scenario.addClient("deleter", Duration.ofSeconds(3));
    long nowMillis = scenario.observerProcess.getWallClockMillis();

    steps.assertAllSucceed(
        startWrites(client, keys, key -> new Delete(TABLE, key).maxTimestamp(nowMillis)));
  }

  /** Returns a delete of the first {@code columnCount} columns. */
  private static Delete createDelete(int columnCount) {
    return new Delete(TABLE, KEY).addRange(createKey(0), createKey(columnCount));
  }

  private static Put createWidePut(byte[] key, List<byte[]> columns) {
    Put put = new Put(TABLE, key);
    columns.forEach(column -> put.add(column, new byte[1]));
    return put;
  }

  private void writeFlushedColumns(List<byte[]> columns) {
    Lists.partition(columns, 2_000).forEach(part -> scenario.save(createWidePut(KEY, part)));
    scenario.flushTable();
  }
}
