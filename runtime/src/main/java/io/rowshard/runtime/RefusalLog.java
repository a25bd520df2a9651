package io.rowshard.runtime;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.netty.channel.Channel;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs each cause of a failed TLS handshake once a minute per port and host, since probes repeat.
 */
final class RefusalLog {
  private static final Logger LOG = LoggerFactory.getLogger(RefusalLog.class);
  private static final Cache<List<Object>, Boolean> RECENT_REFUSALS =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).maximumSize(4096).build();

  private RefusalLog() {}

  static void logRefusal(Channel channel, IOException cause) {
    // The message of this exception can contain the caller's bytes.
    String reason =
        Throwables.getRootCause(cause) instanceof NotSslRecordException
            ? "the caller does not use TLS"
            : cause.getMessage();
    String host =
        channel.remoteAddress() instanceof InetSocketAddress address ? address.getHostString() : "";
    List<Object> key = Arrays.asList(channel.localAddress(), host, reason);
    if (RECENT_REFUSALS.asMap().putIfAbsent(key, true) == null) {
      LOG.warn("Refusing {}: {}", channel.remoteAddress(), reason);
    }
  }
}
