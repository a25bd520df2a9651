package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKey;
import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.rowshard.client.Put;
import io.rowshard.client.TableOptions;
import io.rowshard.simulator.SimulatedDisk;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each of three servers has a replay whose flush waits for disk space. Durations are virtual. */
@ForEachSeed
final class BlockedReplayScenarioTest {
  private static final List<byte[]> START_KEYS = createKeys(3);

  /** Above a reclamation's quarter of the reserve, and below the size of a replay. */
  private static final int FREE_BYTES = 800_000;

  private static final int REPLAY_BYTES = 1_500_000;

  private final Scenario scenario;
  private final Simulation simulation;
  private final OpenBugSteps steps;

  BlockedReplayScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(3, ""), 256 << 20);
    simulation = scenario.simulation;
    steps = new OpenBugSteps(scenario);
  }

  @Test
  void shorterTimeToLiveFreesTheFullCluster() {
    steps.createTable("expiring", START_KEYS);
    steps.createTable("unflushed", START_KEYS);
    START_KEYS.forEach(this::saveRowsOfTwentyDays);
    simulation.await(scenario.getAdmin().flushTable("expiring"));
    steps.saveRandomRows("expiring", START_KEYS, 1); // An open reads only the newest run's footer.
    simulation.await(scenario.getAdmin().flushTable("expiring"));
    simulation.runFor(Duration.ofMinutes(1));
    for (int index = 0; index < 3; index++) {
      byte[] suffix = createKey(index);
      steps.saveRandomRows(
          "unflushed",
          START_KEYS.stream().map(key -> Bytes.concat(key, suffix)).toList(),
          REPLAY_BYTES / 3);
    }
    restartFullCluster();
    assertThat(scenario.awaitFailure(scenario.client.write(createPut("refused"))))
        .hasMessageContaining("the cluster is full");
    assertThat(simulation.await(scenario.getAdmin().getClusterStatus()).getUnavailableRangeCount())
        .isEqualTo(START_KEYS.size());

    simulation.await(
        scenario
            .getAdmin()
            .alterTable("expiring", TableOptions.DEFAULT.withTimeToLive(Duration.ofHours(1))));
    simulation.runFor(Duration.ofMinutes(1));

    steps.assertAllSucceed(List.of(scenario.client.write(createPut("second"))));
  }

  /** The newest row does not expire, so only a rewrite of the run frees its space. */
  private void saveRowsOfTwentyDays(byte[] startKey) {
    long nowMillis = scenario.observerProcess.getWallClockMillis();
    for (int ageDays = 19; ageDays >= 0; ageDays--) {
      scenario.save(
          new Put("expiring", Bytes.concat(startKey, createKey(ageDays)))
              .add("value", steps.createRandomBytes(ageDays == 0 ? 1 : 100_000))
              .timestamp(nowMillis - Duration.ofDays(ageDays).toMillis()));
    }
  }

  /** The restart deletes spare files, so the disks receive their free space only after it. */
  private void restartFullCluster() {
    List<Node> servers = scenario.cluster.getServers();
    List<SimulatedDisk> disks = servers.stream().map(each -> each.getMachine().getDisk()).toList();
    disks.forEach(disk -> disk.setCapacityBytes(1000));
    simulation.runFor(Duration.ofSeconds(3));
    servers.forEach(Node::kill);
    servers.forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(10));
    disks.forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes() + FREE_BYTES));
    simulation.runFor(Duration.ofSeconds(10));
  }
}
