package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Put;
import io.rowshard.client.TableOptions;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A standby advances whatever the primary's ranges, keys and link are. */
class StandbyCapacityScenarioTest extends StandbyScenario {
  private static final long MEMORY_BYTES = 64 << 20;

  StandbyCapacityScenarioTest() {
    super(new Scenario(/* seed= */ 1, Collections.nCopies(3, ""), MEMORY_BYTES), MEMORY_BYTES);
  }

  /** The bounds of the primary's ranges exceed the limit of one manifest. */
  @Test
  void rangeSplitsBeforeItsCursorExceedsItsManifest() {
    createStandby();
    blockServers(cluster, primary.cluster);
    List<byte[]> keys =
        IntStream.range(0, 70)
            .mapToObj(index -> Arrays.copyOf(toBytes("%02d".formatted(index)), 4096))
            .toList();
    keys.forEach(key -> simulation.await(primary.getAdmin().splitRange(TABLE, key)));
    for (int index = 0; index < keys.size(); index++) {
      // Neighbors with one owner would share a span.
      String owner = SimulatedCluster.getClientAddress(primary.cluster.getServers().get(index % 3));
      simulation.await(primary.getAdmin().moveRange(TABLE, keys.get(index), owner));
      primary.save(new Put(TABLE, keys.get(index)).add("value", KEY));
    }
    primary.network.heal();
    for (int round = 0; round < 10; round++) {
      // The positions of idle servers are equal, so their spans would merge too.
      keys.forEach(key -> primary.save(new Put(TABLE, key).add("value", KEY)));
    }
    simulation.await(admin.flushTable(TABLE));
    awaitWatermark();
    partitionSites();
    simulation.await(promoteStandby(/* force= */ true));

    assertThat(cluster.getMetadata().getRanges()).hasSizeBetween(2, 35);
    assertThat(keys).allMatch(key -> readStandby(key).isPresent());
    assertThat(cluster.collectCounts().get("rowshard.server.standby.resyncs")).isZero();
  }

  @Test
  void copyAdvancesWhileLargeResponsesTimeOut() {
    byte[] value = new byte[1_000];
    IntStream.range(0, 300)
        .forEach(
            index -> primary.save(new Put(TABLE, toBytes("row-" + index)).add("value", value)));
    primary.network.setFrameFilter(
        (source, target, content) ->
            content.remaining() > 12_000
                    && !source.getHost().startsWith("west-")
                    && target.getHost().startsWith("west-")
                ? Verdict.DISCARD_REST
                : Verdict.DELIVER);
    simulation.await(admin.getReplications().createReplication(TABLE, getAddress(primary.cluster)));

    cluster.waitUntilAbsent(
        () -> getStatus().watermark().isPresent() ? null : getStatus().toString(),
        Duration.ofMinutes(3));
    assertThat(readStandby(toBytes("row-299"))).isPresent();
  }

  /** One request for each range and namespace would be 1,800 requests. */
  @Test
  void smallRangesShareTheRequestsOfTheirCopy() {
    int rangeCount = 900;
    List<byte[]> splitKeys =
        IntStream.range(1, rangeCount).mapToObj(index -> toBytes("%04d".formatted(index))).toList();
    simulation.await(primary.getAdmin().createTable("wide", splitKeys, TableOptions.DEFAULT));
    simulation.await(primary.client.write(new Put("wide", toBytes("0500")).add("value", KEY)));
    simulation.await(
        admin.getReplications().createReplication("wide", getAddress(primary.cluster)));
    cluster.waitUntilAbsent(
        () ->
            simulation
                    .await(admin.getReplications().getStatus("wide"))
                    .orElseThrow()
                    .watermark()
                    .isPresent()
                ? null
                : "the copy is incomplete",
        Duration.ofMinutes(1));

    assertThat(simulation.await(client.get("wide", toBytes("0500")))).isPresent();
    assertThat(primary.cluster.collectCounts().get("rowshard.server.stream.requests"))
        .isPositive()
        .isLessThan(rangeCount / 3);
  }
}
