package io.rowshard.coordinator.service;

import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.runtime.EventLoop;

/**
 * The time up to which data may expire: this coordinator's wall clock, or the median of the
 * servers' if that is earlier. Expiry cannot be undone, so no single machine's clock may advance
 * it.
 */
public final class ReferenceClock {
  private final EventLoop loop;
  private final Metadata metadata;
  private long serverMedianMillis = Long.MAX_VALUE;

  public ReferenceClock(EventLoop loop, Metadata metadata) {
    this.loop = loop;
    this.metadata = metadata;
  }

  /** Samples the servers' last heartbeats, whose age only makes this clock a little late. */
  public void update() {
    long[] clocksMillis =
        metadata.getServers().stream()
            .filter(Server::isResponsive)
            .mapToLong(server -> server.health.heartbeat.getWallClockMillis())
            .filter(millis -> millis != 0)
            .sorted()
            .toArray();
    serverMedianMillis =
        clocksMillis.length == 0 ? Long.MAX_VALUE : clocksMillis[(clocksMillis.length - 1) / 2];
  }

  long readMillis() {
    return Math.min(loop.getWallClockMillis(), serverMedianMillis);
  }
}
