package io.rowshard.server.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.protocol.proto.HeartbeatResponse;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one log's heartbeats from a thread and on connections of their own, so that they wait
 * behind no other work. While the server's loop is late, it repeats the last status and reports the
 * delay as a stall. Silence therefore means that the process or its network has stopped.
 *
 * <p>The coordinator derives its silence timeout from the gaps between heartbeats. A status is
 * therefore repeated before the next, as often as the cluster's size permits.
 *
 * <p>The public methods are called on the server's loop, and all others run on the sender's.
 */
public final class HeartbeatSender {
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(750);

  /** Longer than {@link #TIMEOUT_NANOS}, so at most one probe of a standby is pending. */
  private static final long STANDBY_PROBE_INTERVAL_NANOS = SECONDS.toNanos(2);

  /** How long a server may take to join, and its loop may be blocked before heartbeats end. */
  private static final long MAX_STATUS_DELAY_NANOS = SECONDS.toNanos(10);

  private static final int MAX_HEARTBEATS_PER_STATUS = 3;

  /** Beyond this rate of all servers together, a status is not repeated. */
  private static final int MAX_CLUSTER_HEARTBEATS_PER_SECOND = 2_500;

  /** Receives the active coordinator's responses, on the server's loop. */
  public interface ResponseHandler {
    void handleResponse(HeartbeatResponse response, long roundTripNanos);
  }

  private final EventLoop loop;
  private final EventLoop serverLoop;
  private final CoordinatorClient coordinator;
  private final Address clientAddress;
  private final LongSupplier metadataVersion;
  private final long intervalNanos;
  private final ResponseHandler handler;
  private final List<RpcChannel> channels;
  private final BitSet outstandingIndexes = new BitSet();

  /** The coordinator that answered last, or -1 after its failure. */
  private int activeIndex = -1;

  private HeartbeatRequest status = HeartbeatRequest.getDefaultInstance();
  private long nextStatusNanos;
  private int heartbeatsPerStatus = 1;
  private long nextProbeNanos;

  /** Whether a heartbeat is due, and waits for the active coordinator's previous response. */
  private boolean isDeferred;

  private EventLoop.@Nullable Timer repeatTimer;
  private volatile boolean closed;

  /**
   * {@code network} belongs to {@code loop}, and {@code coordinator} to {@code serverLoop}. {@code
   * metadataVersion} must be thread-safe.
   */
  public HeartbeatSender(
      EventLoop loop,
      Network network,
      EventLoop serverLoop,
      CoordinatorClient coordinator,
      Address clientAddress,
      LongSupplier metadataVersion,
      long intervalNanos,
      ResponseHandler handler) {
    this.loop = loop;
    this.serverLoop = serverLoop;
    this.coordinator = coordinator;
    this.clientAddress = clientAddress;
    this.metadataVersion = metadataVersion;
    this.intervalNanos = intervalNanos;
    this.handler = handler;
    nextProbeNanos = loop.getMonotonicNanos() + STANDBY_PROBE_INTERVAL_NANOS;
    channels =
        coordinator.getChannels().stream()
            .map(channel -> new RpcChannel(loop, network, channel.getAddress()))
            .toList();
  }

  /**
   * Starts the heartbeats of a log whose server is still joining, and has no status yet. The
   * coordinator publishes {@code isDiskFull} from every heartbeat.
   */
  public void start(int logId, boolean isDiskFull) {
    HeartbeatRequest joining =
        HeartbeatRequest.newBuilder().setLogId(logId).setDiskFull(isDiskFull).build();
    loop.execute(() -> replaceStatus(joining, MAX_STATUS_DELAY_NANOS));
  }

  /** Sends {@code nextStatus}. Call this at each interval. */
  public void sendStatus(HeartbeatRequest nextStatus, int serverCount) {
    long affordableCount =
        MAX_CLUSTER_HEARTBEATS_PER_SECOND
            * intervalNanos
            / SECONDS.toNanos(Math.max(1, serverCount));
    loop.execute(
        () -> {
          heartbeatsPerStatus =
              (int) Longs.constrainToRange(affordableCount, 1, MAX_HEARTBEATS_PER_STATUS);
          replaceStatus(nextStatus, intervalNanos);
        });
  }

  /** Ends the heartbeats. The handler receives no further response. */
  public void close() {
    closed = true;
    loop.execute(() -> channels.forEach(RpcChannel::disconnect));
  }

  private void replaceStatus(HeartbeatRequest nextStatus, long lifetimeNanos) {
    // The previous status still has the reports that the active coordinator has not received.
    HeartbeatRequest.Builder merged =
        nextStatus.toBuilder().addAllFailedRangeIds(status.getFailedRangeIdsList());
    if (isDeferred) {
      merged
          .setMaxWriteLatencyMillis(
              Math.max(merged.getMaxWriteLatencyMillis(), status.getMaxWriteLatencyMillis()))
          .setRoundTripMillis(Math.max(merged.getRoundTripMillis(), status.getRoundTripMillis()))
          .setLoopDelayMillis(Math.max(merged.getLoopDelayMillis(), status.getLoopDelayMillis()))
          .setDiskDelayMillis(Math.max(merged.getDiskDelayMillis(), status.getDiskDelayMillis()));
    }
    if (merged.getRangeLoadsCount() == 0) {
      merged.addAllRangeLoads(status.getRangeLoadsList());
    }
    if (!merged.hasLoad() && status.hasLoad()) {
      merged.setLoad(status.getLoad());
    }
    status = merged.build();
    nextStatusNanos = loop.getMonotonicNanos() + lifetimeNanos;
    sendHeartbeat();
  }

  private void sendHeartbeat() {
    if (repeatTimer != null) {
      repeatTimer.cancel();
    }
    long delayNanos = loop.getMonotonicNanos() - nextStatusNanos;
    if (closed || delayNanos > MAX_STATUS_DELAY_NANOS) {
      return;
    }
    // A punctual status arrives first, and cancels this timer.
    repeatTimer = loop.schedule(intervalNanos * 9 / 8 / heartbeatsPerStatus, this::sendHeartbeat);
    HeartbeatRequest request =
        status.toBuilder()
            .setClientAddress(clientAddress.toString())
            .setSendNanos(loop.getMonotonicNanos())
            .setHighestMetadataVersion(metadataVersion.getAsLong())
            .setLogStallMillis(
                (int) Math.max(status.getLogStallMillis(), NANOSECONDS.toMillis(delayNanos)))
            .build();
    // Any coordinator may have replaced one that has failed or is late.
    isDeferred = activeIndex >= 0 && outstandingIndexes.get(activeIndex);
    for (int index = 0; index < channels.size(); index++) {
      if (!outstandingIndexes.get(index)
          && (index == activeIndex || activeIndex < 0 || isDeferred)) {
        callCoordinator(index, request);
      }
    }
    if (!isDeferred) {
      status = status.toBuilder().clearFailedRangeIds().clearRangeLoads().clearLoad().build();
    }
    if (activeIndex >= 0 && !isDeferred && loop.getMonotonicNanos() >= nextProbeNanos) {
      probeStandbys(request.toBuilder().clearRangeLoads().clearLoad().build());
    }
  }

  /**
   * Lets each standby count the servers that reach it, so that an active coordinator which fewer
   * reach can resign. The outcome is ignored.
   */
  private void probeStandbys(HeartbeatRequest request) {
    nextProbeNanos = loop.getMonotonicNanos() + STANDBY_PROBE_INTERVAL_NANOS;
    for (int index = 0; index < channels.size(); index++) {
      if (index != activeIndex && !outstandingIndexes.get(index)) {
        loop.observe(
            channels.get(index).call(Methods.HEARTBEAT, request, TIMEOUT_NANOS),
            response -> {},
            failure -> {});
      }
    }
  }

  private void callCoordinator(int index, HeartbeatRequest request) {
    long sendNanos = loop.getMonotonicNanos();
    outstandingIndexes.set(index);
    loop.observe(
        channels.get(index).call(Methods.HEARTBEAT, request, TIMEOUT_NANOS),
        response -> {
          outstandingIndexes.clear(index);
          activeIndex = index;
          runOnServerLoop(
              () -> {
                coordinator.selectCoordinator(index);
                handler.handleResponse(response, serverLoop.getMonotonicNanos() - sendNanos);
              });
          if (isDeferred) {
            sendHeartbeat();
          }
        },
        failure -> {
          outstandingIndexes.clear(index);
          if (index == activeIndex) {
            activeIndex = -1;
            runOnServerLoop(() -> coordinator.getChannels().get(index).disconnect());
          }
        });
  }

  private void runOnServerLoop(Runnable task) {
    serverLoop.execute(
        () -> {
          if (!closed) {
            task.run();
          }
        });
  }
}
