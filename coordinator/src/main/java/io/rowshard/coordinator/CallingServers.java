package io.rowshard.coordinator;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.protocol.proto.RegisterRequest;
import io.rowshard.runtime.EventLoop;
import java.time.Duration;

/** The servers that have recently called this coordinator, whether it is active or a standby. */
final class CallingServers {
  /** Longer than a server takes to try every coordinator. */
  private static final Duration RETENTION = Duration.ofSeconds(5);

  /** The keys are log IDs, and the client addresses of servers that have no log yet. */
  private final Cache<String, Boolean> callers;

  CallingServers(EventLoop loop) {
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return loop.getMonotonicNanos();
          }
        };
    callers = CacheBuilder.newBuilder().ticker(ticker).expireAfterWrite(RETENTION).build();
  }

  /** Every running server repeats either its heartbeat or its registration, so only these count. */
  void recordRequest(Object request) {
    if (request instanceof HeartbeatRequest heartbeat) {
      callers.put(Integer.toString(heartbeat.getLogId()), true);
    } else if (request instanceof RegisterRequest registration) {
      callers.put(registration.getServer().getClientAddress(), true);
    }
  }

  int countServers() {
    callers.cleanUp();
    return Math.toIntExact(callers.size());
  }
}
