package io.rowshard.client.internal.health;

import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.write.ServerQueue;
import io.rowshard.protocol.rpc.RpcChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the servers that have stopped responding, in a time that does not depend on the load.
 *
 * <p>A write's reply waits for the server's queue, log and disk, so its delay cannot tell a silent
 * server from a busy one. A keep-alive waits for none of them. Checks run only while the buffer is
 * over a quarter full, because no writer is about to block before that.
 *
 * <p>Silence is counted in checks, not in elapsed time, so a pause of this process counts once.
 */
final class SilenceDetector {
  private static final int CHECKS_BEFORE_KEEP_ALIVE = 2;
  private static final int CHECKS_BEFORE_SILENT = 10;

  private final ClientContext context;
  private final Consumer<ServerQueue> silenceListener;
  private final List<WatchedServer> servers = new ArrayList<>();
  private boolean isCheckScheduled;

  SilenceDetector(ClientContext context, Consumer<ServerQueue> silenceListener) {
    this.context = context;
    this.silenceListener = silenceListener;
  }

  void addServer(ServerQueue server, RpcChannel channel) {
    servers.add(new WatchedServer(server, channel));
  }

  /** Schedules the next check if the buffer is filling. The checks end when it has drained. */
  void scheduleCheck() {
    if (!isCheckScheduled && context.counters().getBufferedBytes() > context.bufferBytes() / 4) {
      isCheckScheduled = true;
      context.loop().schedule(context.getHealthCheckIntervalNanos(), this::checkServers);
    }
  }

  private void checkServers() {
    isCheckScheduled = false;
    List.copyOf(servers).forEach(WatchedServer::checkProgress); // The listener may add servers.
    scheduleCheck();
  }

  private final class WatchedServer {
    private final ServerQueue server;
    private final RpcChannel channel;
    private long lastFrameCount;
    private long lastPendingBytes;
    private int silentCheckCount;

    WatchedServer(ServerQueue server, RpcChannel channel) {
      this.server = server;
      this.channel = channel;
    }

    void checkProgress() {
      long frameCount = channel.getReceivedFrameCount();
      long pendingBytes = channel.getPendingBytes();
      // On a slow link, a keep-alive waits behind the requests that the server is still reading.
      boolean hasProgress =
          frameCount != lastFrameCount || (channel.isOpen() && pendingBytes < lastPendingBytes);
      lastFrameCount = frameCount;
      lastPendingBytes = pendingBytes;
      // The time to accept a first connection does depend on the server's load.
      boolean isAwaited =
          frameCount > 0
              && (!server.calls.isEmpty() || (server.failureCount > 0 && server.hasWrites()));
      silentCheckCount = hasProgress || !isAwaited ? 0 : silentCheckCount + 1;
      if (silentCheckCount >= CHECKS_BEFORE_SILENT) {
        silenceListener.accept(server);
      } else if (silentCheckCount >= CHECKS_BEFORE_KEEP_ALIVE) {
        channel.requestKeepAlive();
      }
    }
  }
}
