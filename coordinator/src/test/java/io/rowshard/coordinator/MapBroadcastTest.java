package io.rowshard.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** When a server that a change does not concern gets the new map. Durations are virtual. */
class MapBroadcastTest {
  private static final int SERVER_COUNT = 400;

  private final ControlPlane cluster =
      new ControlPlane(SERVER_COUNT, SERVER_COUNT, config -> config.balancingEnabled(false));
  private final ModelServer bystander = cluster.servers.get(SERVER_COUNT - 1);

  private void moveRange(int ownerIndex) {
    cluster.runCommand(
        AdminRequests.moveRange(
            cluster.getFirstRangeId(ownerIndex), cluster.servers.get(0).getAddress()));
  }

  private boolean isMapCurrent() {
    return bystander.getMapVersion() == cluster.readCluster().getMapVersion();
  }

  @Test
  void movesInQuickSuccessionShareABroadcast() {
    AtomicInteger updateCount = new AtomicInteger();
    bystander.mapListener = update -> updateCount.incrementAndGet();
    long startNanos = cluster.simulation.getNowNanos();

    for (int index = 1; index <= 50; index++) {
      moveRange(index);
    }

    long elapsedMillis = Duration.ofNanos(cluster.simulation.getNowNanos() - startNanos).toMillis();
    assertThat(updateCount.get())
        .isLessThan(25)
        .isLessThanOrEqualTo((int) (1 + elapsedMillis / 100));
    cluster.simulation.runUntil(this::isMapCurrent, Duration.ofMillis(110));
  }

  @Test
  void changeOfAServerWaitsForNoBroadcast() {
    cluster.runForSeconds(1);
    moveRange(1);
    moveRange(2);
    assertThat(isMapCurrent()).isFalse();

    cluster.addServer();

    cluster.simulation.runUntil(this::isMapCurrent, Duration.ofMillis(40));
  }
}
