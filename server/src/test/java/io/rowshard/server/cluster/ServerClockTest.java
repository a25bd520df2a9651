package io.rowshard.server.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.proto.ClusterTime;
import io.rowshard.protocol.proto.HeartbeatResponse;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ServerClockTest {
  private final SimulatedProcess process = new Simulation(1).addMachine("server").startProcess();
  private final ServerClock clock = new ServerClock(process, ClusterVersion.LATEST);
  private final long trueMillis = process.getWallClockMillis();

  /** Applies a heartbeat whose times have these offsets from the true time. */
  private void applyHeartbeat(long earliestMillis, long initialMillis, long latestMillis) {
    ClusterTime.Builder time =
        ClusterTime.newBuilder()
            .setEarliestMillis(trueMillis + earliestMillis)
            .setInitialMillis(trueMillis + initialMillis)
            .setLatestMillis(trueMillis + latestMillis);
    clock.applyHeartbeat(
        HeartbeatResponse.newBuilder().setTime(time).build(), MILLISECONDS.toNanos(1));
  }

  @Test
  void timestampIsTheCorrectWallClockAlthoughTheEstimateIsAhead() {
    applyHeartbeat(-1, 40, 81);
    assertThat(clock.getTimestampMillis()).isEqualTo(trueMillis);

    applyHeartbeat(-1, 0, 2);
    assertThat(clock.getTimeMillis()).isGreaterThan(trueMillis);
    assertThat(clock.getTimestampMillis()).isEqualTo(trueMillis);
  }

  @ParameterizedTest
  @ValueSource(longs = {-86_400_000, -50, 50, 86_400_000})
  void timestampIsTheLowerBoundIfTheWallClockIsWrong(long errorMillis) {
    process.getMachine().jumpWallClock(Duration.ofMillis(errorMillis));
    applyHeartbeat(-1, 0, 2);
    applyHeartbeat(-86_400_000, 0, 86_400_000);

    assertThat(clock.getTimestampMillis()).isBetween(trueMillis - 3, trueMillis);
  }

  @Test
  void timestampIsTheEstimateWithoutPreciseBounds() {
    process.getMachine().jumpWallClock(Duration.ofMinutes(1));
    applyHeartbeat(-60_000, 0, 60_000);

    assertThat(clock.getTimestampMillis()).isEqualTo(trueMillis);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_000, 3_000})
  void timestampFollowsAStepOfTheVote(long stepMillis) {
    applyHeartbeat(-1, 0, 2);
    process.getMachine().jumpWallClock(Duration.ofMillis(stepMillis));
    applyHeartbeat(stepMillis - 20, stepMillis, stepMillis + 20);

    assertThat(clock.getTimestampMillis()).isEqualTo(trueMillis + stepMillis);
  }
}
