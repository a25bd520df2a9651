package io.rowshard.coordinator.service;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.protocol.proto.WatchRequest;
import io.rowshard.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides from where each server gets its update of the cluster map.
 *
 * <p>The coordinator sends updates itself as far as its byte rate allows, which covers the loss of
 * a rack among 300 servers. Beyond that, it and every server that has the update send it to a few
 * servers at a time. The sources multiply in each round, so the rounds grow with the logarithm of
 * the server count.
 */
final class MapDistributor {
  /** The transfers from one source at a time. */
  private static final int FAN_OUT = 4;

  /** A referral would save nothing for a page of this size. */
  private static final int MIN_REFERRED_PAGE_BYTES = 128;

  /** Bounds the send buffers when many servers need megabytes that no peer can supply. */
  private static final long MAX_TRANSFER_BYTES = 32 << 20;

  /**
   * The token bucket holds the bytes of this many seconds. A referral costs several round trips.
   */
  private static final int BURST_SECONDS = 4;

  /** Frees the source of a transfer whose receiver has failed. */
  private static final long TRANSFER_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /**
   * An update in transit. The receiver's next watch acknowledges it.
   *
   * @param peer the source, or null for the coordinator
   * @param mapVersion the version that the coordinator's page completes, or 0
   */
  record Transfer(@Nullable Log peer, int sizeBytes, long mapVersion) {}

  private final EventLoop loop;
  private final CoordinatorConfig config;
  private final Metadata metadata;
  private final Map<Log, Transfer> transfersByReceiver = new LinkedHashMap<>();

  /** For the transfers whose response has been sent, in ascending order. */
  private final Map<Log, Long> deadlinesNanosByReceiver = new LinkedHashMap<>();

  private int directTransferCount;
  private long directTransferBytes;

  /** A token bucket that refills at {@link CoordinatorConfig#mapBytesPerSecond}. */
  private double budgetBytes;

  private long refillNanos;

  MapDistributor(EventLoop loop, CoordinatorConfig config, Metadata metadata) {
    this.loop = loop;
    this.config = config;
    this.metadata = metadata;
    budgetBytes = (double) BURST_SECONDS * config.mapBytesPerSecond();
    refillNanos = loop.getMonotonicNanos();
  }

  /** Starts the transfer of {@code page}, or returns null if it must wait for another to end. */
  @Nullable Transfer startTransfer(Log receiver, WatchRequest request, MapPages.Page page) {
    int sizeBytes = page.encoding().size();
    if (directTransferBytes >= MAX_TRANSFER_BYTES && page.isLarge()) {
      return null;
    }
    Transfer direct =
        new Transfer(null, sizeBytes, page.complete() ? metadata.getMap().getVersion() : 0);
    // A server that already holds most of an update would never finish it while the map changes.
    boolean isRemainder = request.getPendingMap() && !page.isLarge();
    if (sizeBytes < MIN_REFERRED_PAGE_BYTES
        || isRemainder
        || !request.getAcceptsReferral()
        || tryChargeBudget(sizeBytes)) {
      return addTransfer(receiver, direct);
    }
    // A source must have at least half of the missing changes.
    Transfer referral =
        startReferral(receiver, (request.getMapVersion() + metadata.getMap().getVersion()) / 2 + 1);
    return referral == null && directTransferCount < FAN_OUT
        ? addTransfer(receiver, direct)
        : referral;
  }

  /**
   * Starts a transfer from a server that has {@code minVersion}, or returns null if none is free.
   */
  @Nullable Transfer startReferral(Log receiver, long minVersion) {
    return streamSources(minVersion)
        .filter(log -> log.mapTransferCount < FAN_OUT)
        .findFirst()
        .map(peer -> addTransfer(receiver, new Transfer(peer, 0, 0)))
        .orElse(null);
  }

  /**
   * Returns whether a server has {@code mapVersion}, or is about to get it from the coordinator.
   */
  boolean isAvailableFromPeers(long mapVersion) {
    return transfersByReceiver.values().stream().anyMatch(each -> each.mapVersion() == mapVersion)
        || streamSources(mapVersion).findAny().isPresent();
  }

  /** Call this when the response to {@code receiver} is sent, which may follow a long commit. */
  void startTimeout(Log receiver) {
    if (transfersByReceiver.containsKey(receiver)) {
      deadlinesNanosByReceiver.putIfAbsent(
          receiver, loop.getMonotonicNanos() + TRANSFER_TIMEOUT_NANOS);
    }
  }

  void endTransfer(Log receiver) {
    deadlinesNanosByReceiver.remove(receiver);
    Transfer transfer = transfersByReceiver.remove(receiver);
    if (transfer != null) {
      countTransfer(transfer, -1);
    }
  }

  void expireTransfers() {
    long nowNanos = loop.getMonotonicNanos();
    deadlinesNanosByReceiver.entrySet().stream()
        .takeWhile(entry -> entry.getValue() <= nowNanos)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::endTransfer);
  }

  private boolean tryChargeBudget(int sizeBytes) {
    long nowNanos = loop.getMonotonicNanos();
    double rate = config.mapBytesPerSecond();
    budgetBytes =
        Math.min(BURST_SECONDS * rate, budgetBytes + rate * (nowNanos - refillNanos) / 1e9);
    refillNanos = nowNanos;
    if (budgetBytes < sizeBytes) {
      return false;
    }
    budgetBytes -= sizeBytes;
    return true;
  }

  private Stream<Log> streamSources(long minVersion) {
    return metadata.getServers().stream()
        .filter(
            server ->
                server.log != null
                    && server.log.appliedMapVersion >= minVersion
                    && server.log.isMapSource
                    && server.isResponsive()
                    && !server.health.capacity().isSlow())
        .map(server -> requireNonNull(server.log));
  }

  private Transfer addTransfer(Log receiver, Transfer transfer) {
    endTransfer(receiver);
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
