package io.rowshard.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.RangeLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** The coordinator with 300 model servers and 60,000 ranges, on {@link BurstyHost}s. */
class CpuBurstTest {
  private static final int SERVER_COUNT = 300;
  private static final int RANGE_COUNT = 200;
  private static final int SECONDS = 180;

  /** Release 0.3.0 evicts about 28 servers, as it did on virtual machines. */
  @Test
  void burstsEvictAtMostThreeServersInThreeMinutes() {
    ControlPlane cluster =
        new ControlPlane(
            SERVER_COUNT,
            SERVER_COUNT * RANGE_COUNT,
            UnaryOperator.identity(),
            index -> "rack-" + index % 3);
    SplittableRandom random = new SplittableRandom(1);
    List<BurstyHost> hosts = new ArrayList<>();
    for (ModelServer server : cluster.servers) {
      server.loadModel =
          range -> RangeLoad.newBuilder().setRowsPerSecond(BurstyHost.ROWS_PER_RANGE);
      server.heartbeatIntervalNanos = MILLISECONDS.toNanos(250);
      hosts.add(new BurstyHost(server, random.nextLong(), RANGE_COUNT));
    }
    double slowSum = 0;
    int tickCount = (int) (SECONDS / BurstyHost.TICK_SECONDS);
    for (int tick = 0; tick < tickCount; tick++) {
      for (int index = 0; index < SERVER_COUNT; index++) {
        hosts.get(index).advanceTick();
        slowSum +=
            hosts.get(index).computeSlowWriteShare()
                * cluster.servers.get(index).getRanges().size();
      }
      cluster.runForSeconds(BurstyHost.TICK_SECONDS);
    }

    assertThat(cluster.getCount("evictions")).isLessThanOrEqualTo(3);
    assertThat(slowSum / tickCount / (SERVER_COUNT * RANGE_COUNT))
        .as("the share of writes over 150 ms, without the stalls of moves")
        .isLessThan(0.007);
  }
}
