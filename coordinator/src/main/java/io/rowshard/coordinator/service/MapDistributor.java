package io.rowshard.coordinator.service;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.proto.WatchRequest;
import io.rowshard.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides from where each server gets its update of the cluster map.
 *
 * <p>The coordinator sends updates itself as far as its byte rate allows, which covers a single
 * failover. Beyond that, it and every server that has the update send it to a few servers at a
 * time. The sources multiply in each round, so the rounds grow with the logarithm of the server
 * count.
 */
final class MapDistributor {
  /** The transfers from one source at a time. */
  private static final int FAN_OUT = 4;

  /** A referral would save nothing for a page of this size. */
  private static final int MIN_REFERRED_PAGE_BYTES = 128;

  /** Bounds the send buffers when many servers need megabytes that no peer can supply. */
  private static final long MAX_TRANSFER_BYTES = 32 << 20;

  /** Frees the source of a transfer whose receiver has failed. */
  private static final long TRANSFER_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /**
   * An update in transit. The receiver's next watch acknowledges it.
   *
   * @param peer the source, or null for the coordinator
   */
  record Transfer(@Nullable Log peer, int sizeBytes, long deadlineNanos) {}

  private final EventLoop loop;
  private final CoordinatorConfig config;
  private final Metadata metadata;
  private final Map<Log, Transfer> transfersByReceiver = new LinkedHashMap<>();
  private int directTransferCount;
  private long directTransferBytes;

  /** A token bucket that holds one second of {@link CoordinatorConfig#mapBytesPerSecond}. */
  private double budgetBytes;

  private long refillNanos;

  MapDistributor(EventLoop loop, CoordinatorConfig config, Metadata metadata) {
    this.loop = loop;
    this.config = config;
    this.metadata = metadata;
    budgetBytes = config.mapBytesPerSecond();
    refillNanos = loop.getMonotonicNanos();
  }

  /** Starts the transfer of {@code page}, or returns null if it must wait for another to end. */
  @Nullable Transfer startTransfer(Log receiver, WatchRequest request, MapPages.Page page) {
    int sizeBytes = page.encoding().size();
    if (directTransferBytes >= MAX_TRANSFER_BYTES && page.isLarge()) {
      return null;
    }
    // A server that already holds most of an update would never finish it while the map changes.
    boolean isRemainder = request.getPendingMap() && !page.isLarge();
    if (sizeBytes < MIN_REFERRED_PAGE_BYTES
        || isRemainder
        || !request.getAcceptsReferral()
        || tryChargeBudget(sizeBytes)) {
      return addTransfer(receiver, null, sizeBytes);
    }
    Log peer = findPeer(request.getMapVersion());
    return peer != null || directTransferCount < FAN_OUT
        ? addTransfer(receiver, peer, sizeBytes)
        : null;
  }

  void endTransfer(Log receiver) {
    Transfer transfer = transfersByReceiver.remove(receiver);
    if (transfer != null) {
      countTransfer(transfer, -1);
    }
  }

  void expireTransfers() {
    long nowNanos = loop.getMonotonicNanos();
    transfersByReceiver.entrySet().stream()
        .filter(entry -> entry.getValue().deadlineNanos() <= nowNanos)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::endTransfer);
  }

  private boolean tryChargeBudget(int sizeBytes) {
    long nowNanos = loop.getMonotonicNanos();
    double rate = config.mapBytesPerSecond();
    budgetBytes = Math.min(rate, budgetBytes + rate * (nowNanos - refillNanos) / 1e9);
    refillNanos = nowNanos;
    if (budgetBytes < sizeBytes) {
      return false;
    }
    budgetBytes -= sizeBytes;
    return true;
  }

  /** Returns a free source that has at least half of the missing changes. */
  private @Nullable Log findPeer(long sinceVersion) {
    long minVersion = (sinceVersion + metadata.getMap().getVersion()) / 2 + 1;
    for (Server server : metadata.getServers()) {
      Log log = server.log;
      if (log != null
          && log.appliedMapVersion >= minVersion
          && log.isMapSource
          && log.mapTransferCount < FAN_OUT
          && server.isResponsive()
          && !server.health.capacity().isSlow()) {
        return log;
      }
    }
    return null;
  }

  private Transfer addTransfer(Log receiver, @Nullable Log peer, int sizeBytes) {
    endTransfer(receiver);
    Transfer transfer =
        new Transfer(peer, sizeBytes, loop.getMonotonicNanos() + TRANSFER_TIMEOUT_NANOS);
    transfersByReceiver.put(receiver, transfer);
    countTransfer(transfer, 1);
    return transfer;
  }

  private void countTransfer(Transfer transfer, int delta) {
    if (transfer.peer() != null) {
      transfer.peer().mapTransferCount += delta;
    } else {
      directTransferCount += delta;
      directTransferBytes += (long) delta * transfer.sizeBytes();
    }
  }
}
