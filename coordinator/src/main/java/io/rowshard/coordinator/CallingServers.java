package io.rowshard.coordinator;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.protocol.proto.RegisterRequest;
import io.rowshard.runtime.EventLoop;
import java.time.Duration;

/**
 * The servers that have recently called this coordinator twice, whether it is active or a standby.
 * A single call may be an old one that a healed partition has delivered late.
 */
final class CallingServers {
  /** Longer than the interval of a server's heartbeats to a standby. */
  private static final Duration RETENTION = Duration.ofSeconds(5);

  /** Longer than a registration takes to try four silent coordinators, at 3 s each. */
  private static final Duration MAX_REPETITION_INTERVAL = Duration.ofSeconds(15);

  /**
   * The keys are client addresses, because a server can have heartbeats of several logs in transit.
   * Release 0.3.0 sends only the log ID.
   */
  private final Cache<String, Boolean> callers;

  /** Those of the {@link #callers} that count. */
  private final Cache<String, Boolean> repeatingCallers;

  CallingServers(EventLoop loop) {
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return loop.getMonotonicNanos();
          }
        };
    callers =
        CacheBuilder.newBuilder().ticker(ticker).expireAfterWrite(MAX_REPETITION_INTERVAL).build();
    repeatingCallers = CacheBuilder.newBuilder().ticker(ticker).expireAfterWrite(RETENTION).build();
  }

  /** Every running server repeats either its heartbeat or its registration, so only these count. */
  void recordRequest(Object request) {
    if (request instanceof HeartbeatRequest heartbeat) {
      String address = heartbeat.getClientAddress();
      recordCaller(address.isEmpty() ? Integer.toString(heartbeat.getLogId()) : address);
    } else if (request instanceof RegisterRequest registration) {
      recordCaller(registration.getServer().getClientAddress());
    }
  }

  private void recordCaller(String key) {
    if (callers.asMap().put(key, true) != null) {
      repeatingCallers.put(key, true);
    }
  }

  int countServers() {
    repeatingCallers.cleanUp();
    return Math.toIntExact(repeatingCallers.size());
  }
}
