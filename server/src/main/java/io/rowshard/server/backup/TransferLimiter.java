package io.rowshard.server.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.backup.LocationAccess;
import io.rowshard.backup.RunParts;
import io.rowshard.backup.TransferJob;
import io.rowshard.protocol.proto.BackupLocation;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.MemoryPool;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Admits as many transfers of backups and restores as there is memory for their parts. One download
 * cannot be divided, so it uses the heap that the pools leave free. Further parts reserve response
 * memory: at most a third, because they hold it for minutes, and reads wait once half is in use.
 *
 * <p>A call of a location that times out frees its memory, but its thread may stay blocked. Such
 * threads count only against their own location, which gets one transfer at a time until it
 * responds. A process has one limiter, because a blocked thread outlives the server's log.
 */
public final class TransferLimiter {
  private static final long UNRESERVED_BYTES =
      RunDownload.computeHeapBytes(RunParts.MAX_PART_BYTES);

  private static final long MAX_LOCATION_TIMEOUT_NANOS = SECONDS.toNanos(30);

  /** An admitted transfer, which must be ended once. */
  final class Transfer {
    final LocationAccess access;
    private final LocationState location;
    private final long heapBytes;

    private Transfer(LocationAccess access, LocationState location, long heapBytes) {
      this.access = access;
      this.location = location;
      this.heapBytes = heapBytes;
    }

    void end() {
      responses.resize(
          computeReservedBytes(usedBytes), computeReservedBytes(usedBytes - heapBytes));
      usedBytes -= heapBytes;
      transferCount--;
      location.transferCount--;
    }
  }

  private static final class LocationState implements LocationAccess.Listener {
    int transferCount;
    int blockedThreadCount;
    boolean isStalled;

    @Override
    public void onResponse() {
      isStalled = false;
    }

    @Override
    public void onTimeout(CompletableFuture<?> threadExit) {
      isStalled = true;
      blockedThreadCount++;
      var unused = threadExit.thenRun(() -> blockedThreadCount--);
    }

    boolean admitsTransfer() {
      return !(isStalled && transferCount > 0)
          && transferCount + blockedThreadCount < TransferJob.MAX_TRANSFERS_PER_SERVER;
    }

    boolean isUnused() {
      return transferCount == 0 && blockedThreadCount == 0 && !isStalled;
    }
  }

  private final MemoryPool responses;
  private final Map<String, LocationState> locations = new HashMap<>();
  private int transferCount;
  private long usedBytes;

  public TransferLimiter(MemoryPool responses) {
    this.responses = responses;
  }

  /**
   * Fails with a code that makes the job retry, unless {@code heapBytes} more fit.
   *
   * @param jobTimeoutMillis zero if unknown. A call times out after half of it at most, so that the
   *     job can repeat it.
   */
  Transfer beginTransfer(
      EventLoop loop, BackupLocation location, long jobTimeoutMillis, long heapBytes)
      throws RpcException {
    long reservedBytes = computeReservedBytes(usedBytes + heapBytes);
    long addedBytes = reservedBytes - computeReservedBytes(usedBytes);
    if (transferCount == TransferJob.MAX_TRANSFERS_PER_SERVER
        || reservedBytes > responses.getLimitBytes() / 3
        || (addedBytes > 0 && !responses.admits(addedBytes))) {
      throw new RpcException(
          Code.UNAVAILABLE,
          "%d transfers of backups and restores are running, with %d bytes of memory"
              .formatted(transferCount, usedBytes));
    }
    locations.values().removeIf(LocationState::isUnused);
    String description = LocationAccess.describeLocation(location);
    LocationState state = locations.computeIfAbsent(description, unused -> new LocationState());
    if (!state.admitsTransfer()) {
      throw new RpcException(
          Code.UNAVAILABLE,
          "the backup location has not answered: %s, transfer_count=%d, blocked_thread_count=%d"
              .formatted(description, state.transferCount, state.blockedThreadCount));
    }
    responses.charge(addedBytes);
    usedBytes += heapBytes;
    transferCount++;
    state.transferCount++;
    long timeoutNanos =
        jobTimeoutMillis > 0
            ? Math.min(MAX_LOCATION_TIMEOUT_NANOS, MILLISECONDS.toNanos(jobTimeoutMillis) / 2)
            : MAX_LOCATION_TIMEOUT_NANOS;
    return new Transfer(new LocationAccess(loop, location, timeoutNanos, state), state, heapBytes);
  }

  private static long computeReservedBytes(long usedBytes) {
    return Math.max(0, usedBytes - UNRESERVED_BYTES);
  }
}
