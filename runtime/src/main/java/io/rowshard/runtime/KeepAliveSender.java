package io.rowshard.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;

/**
 * Sends keep-alive frames while a {@link SocketRelay} has stopped reading, and so cannot answer
 * them. Clients can then tell a busy server from a silent one. Confined to the relay's thread.
 */
final class KeepAliveSender {
  static final long INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long SUBSCRIPTION_NANOS = SECONDS.toNanos(10);

  private final EventLoop loop;
  private final Map<Connection, Long> expiryNanosBySocket = new HashMap<>();
  private boolean isScheduled;

  KeepAliveSender(EventLoop loop) {
    this.loop = loop;
  }

  /** Makes {@code socket} a receiver for a limited time, which excludes idle connections. */
  void addReceiver(Connection socket) {
    expiryNanosBySocket.put(socket, loop.getMonotonicNanos() + SUBSCRIPTION_NANOS);
  }

  void removeReceiver(Connection socket) {
    expiryNanosBySocket.remove(socket);
  }

  /** Sends one keep-alive to each receiver within the interval. */
  void scheduleKeepAlives() {
    if (!isScheduled) {
      isScheduled = true;
      loop.schedule(INTERVAL_NANOS, this::sendKeepAlives);
    }
  }

  private void sendKeepAlives() {
    isScheduled = false;
    long nowNanos = loop.getMonotonicNanos();
    expiryNanosBySocket.values().removeIf(expiryNanos -> expiryNanos < nowNanos);
    expiryNanosBySocket.keySet().forEach(Connection::sendKeepAlive);
  }
}
