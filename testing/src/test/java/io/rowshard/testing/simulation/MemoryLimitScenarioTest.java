package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.rowshard.client.Put;
import io.rowshard.storage.StorageConfig;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Writes and recoveries whose data exceeds a pool of the heap. */
@ForEachSeed
final class MemoryLimitScenarioTest {
  private static final int MEMORY_BYTES = 1 << 20;

  private final Scenario scenario;

  MemoryLimitScenarioTest(long seed) {
    scenario =
        new Scenario(
            seed,
            Collections.nCopies(5, ""),
            server ->
                server
                    .memoryBytes(MEMORY_BYTES)
                    .storage(StorageConfig.builder(MEMORY_BYTES).memtableChunkBytes(256).build()));
  }

  @Test
  void longKeysAreFlushedBeforeTheyExceedTheirShareOfTheHeap() {
    List<byte[]> splitKeys = IntStream.range(1, 20).mapToObj(Ints::toByteArray).toList();
    scenario.simulation.await(scenario.getAdmin().createTable("keys", splitKeys));
    long maxMemtableBytes = 0;

    for (int index = 0; index < 2_000; index++) {
      byte[] key = ByteBuffer.allocate(1_000).putInt(index % 20).putInt(index).array();
      scenario.save(new Put("keys", key).add("value", new byte[1]));
      for (Node server : scenario.cluster.getServers()) {
        maxMemtableBytes =
            Math.max(maxMemtableBytes, server.readGauge("rowshard.server.memtable.bytes"));
      }
    }

    assertThat(maxMemtableBytes).isBetween(MEMORY_BYTES / 100L, MEMORY_BYTES / 20L);
  }

  /** No manifest lists the owner's flushes, so its successor needs the whole log. */
  @Test
  void rangeWithMoreLogThanTheReplayPoolIsRecoveredInParts() {
    scenario.cluster.getCoordinators().forEach(node -> node.getMachine().cutPower());
    StringBuilder expectedList = new StringBuilder();
    for (int index = 0; index < 15; index++) {
      String suffix = (index + ",").repeat(5_000);
      expectedList.append(suffix);
      scenario.save(Scenario.createAppend(suffix));
      scenario.save(Scenario.createIncrement(1));
    }
    Node owner = scenario.getOwner();
    owner.getMachine().cutPower();
    long flushCount = scenario.getCount("storage.flush.runs");

    scenario.cluster.getCoordinators().forEach(Node::start);
    scenario.awaitOwnerOtherThan(owner);

    assertThat(scenario.getCount("storage.flush.runs") - flushCount).as("parts").isGreaterThan(1);
    assertThat(scenario.readText("list")).isEqualTo(expectedList.toString());
    assertThat(scenario.readRow().getLong("count")).isEqualTo(15);
  }
}
