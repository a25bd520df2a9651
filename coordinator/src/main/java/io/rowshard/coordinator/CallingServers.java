package io.rowshard.coordinator;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.protocol.proto.RegisterRequest;
import io.rowshard.runtime.EventLoop;
import java.time.Duration;
import java.util.Collections;

/**
 * The servers that have recently called this coordinator twice, whether it is active or a standby.
 * A single call may be an old one that a healed partition has delivered late.
 */
final class CallingServers {
  /** Longer than a server takes to try every coordinator. */
  private static final Duration RETENTION = Duration.ofSeconds(5);

  /**
   * The keys are log IDs, and the client addresses of servers that have no log yet. The values are
   * whether the caller has repeated its call.
   */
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
      recordCaller(Integer.toString(heartbeat.getLogId()));
    } else if (request instanceof RegisterRequest registration) {
      recordCaller(registration.getServer().getClientAddress());
    }
  }

  private void recordCaller(String key) {
    callers.put(key, callers.getIfPresent(key) != null);
  }

  int countServers() {
    return Collections.frequency(callers.asMap().values(), true);
  }
}
