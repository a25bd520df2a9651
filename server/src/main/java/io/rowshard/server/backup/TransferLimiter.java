package io.rowshard.server.backup;

import io.rowshard.backup.RunParts;
import io.rowshard.backup.TransferJob;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.server.admission.MemoryPool;

/**
 * Admits as many transfers of backups and restores as there is memory for their parts. One download
 * cannot be divided, so it uses the heap that the pools leave free. Further parts reserve response
 * memory: at most a third, because they hold it for minutes, and reads wait once half is in use.
 *
 * <p>A process has one limiter, because an upload to a hung location outlives the server's log.
 */
public final class TransferLimiter {
  private static final long UNRESERVED_BYTES =
      RunDownload.computeHeapBytes(RunParts.MAX_PART_BYTES);

  private final MemoryPool responses;
  private int transferCount;
  private long usedBytes;

  public TransferLimiter(MemoryPool responses) {
    this.responses = responses;
  }

  /** Fails with a code that makes the job retry, unless {@code heapBytes} more fit. */
  void beginTransfer(long heapBytes) throws RpcException {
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
    responses.reserve(addedBytes);
    usedBytes += heapBytes;
    transferCount++;
  }

  void endTransfer(long heapBytes) {
    responses.resize(computeReservedBytes(usedBytes), computeReservedBytes(usedBytes - heapBytes));
    usedBytes -= heapBytes;
    transferCount--;
  }

  private static long computeReservedBytes(long usedBytes) {
    return Math.max(0, usedBytes - UNRESERVED_BYTES);
  }
}
