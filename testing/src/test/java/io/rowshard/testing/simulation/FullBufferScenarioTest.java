package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static io.rowshard.testing.simulation.SimulatedCluster.getClientAddress;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.Put;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The rows of one faulty server must not block a client's writes to healthy servers. */
@ForEachSeed
final class FullBufferScenarioTest {
  private static final byte[] HEALTHY_KEY = toBytes("a");

  private final Scenario scenario;
  private final Simulation simulation;
  private final SimulatedMachine faultyMachine;

  FullBufferScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
    simulation.await(scenario.startSplit());
    simulation.await(
        scenario
            .getAdmin()
            .moveRange(TABLE, HEALTHY_KEY, getClientAddress(scenario.findOtherServer())));
    scenario.save(createPut("second"));
    scenario.save(createLargePut(HEALTHY_KEY));
    faultyMachine = scenario.getOwner().getMachine();
  }

  @Test
  @ExpectedToFail(
      value = "A server's rows may fill the buffer until it has been silent for 0.5 s",
      withExceptions = MultipleFailuresError.class)
  void silentServerLeavesBufferForHealthyRanges() {
    scenario.network.block(scenario.clientMachine, faultyMachine);

    assertWriteBlocksAtMost(Duration.ofMillis(250));
  }

  @Test
  @ExpectedToFail(
      value = "A slow server's rows may fill the buffer for stallTimeout",
      withExceptions = MultipleFailuresError.class)
  void slowServerLeavesBufferForHealthyRanges() {
    // The server keeps responding, but refuses rows once its memtables are full.
    scenario.network.setFrameFilter(
        (source, target, frame) ->
            source == faultyMachine && Scenario.getMethodId(frame) == SegmentMethods.WRITE_RUN.id()
                ? Verdict.HOLD
                : Verdict.DELIVER);

    assertWriteBlocksAtMost(Duration.ofSeconds(1));
  }

  /** Offers the faulty server more than the default buffer of 32 MiB. */
  private void assertWriteBlocksAtMost(Duration maxDuration) {
    for (int index = 0; index < 4_000; index++) {
      CompletableFuture<?> unused = scenario.client.write(createLargePut(KEY));
      long startNanos = simulation.getNowNanos();
      simulation.await(scenario.client.whenWritable());
      Duration blockedTime = Duration.ofNanos(simulation.getNowNanos() - startNanos);
      assertSoftly(
          softly ->
              softly
                  .assertThat(blockedTime)
                  .as("the time for which every write blocks")
                  .isLessThanOrEqualTo(maxDuration));
    }
  }

  private static Put createLargePut(byte[] key) {
    return new Put(TABLE, key).add("value", new byte[10_000]);
  }
}
