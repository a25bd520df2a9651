package io.rowshard.server.admission;

import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.common.primitives.Longs;
import io.rowshard.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/** The memory and the timeout of a request that waits on the server, for whatever reason. */
public final class HeldRequest {
  /** An estimate of the heap that a waiting request takes, apart from its contents. */
  public static final int OVERHEAD_BYTES = 512;

  private static final long MAX_WAIT_NANOS = MINUTES.toNanos(1);

  private final ClientAccount client;
  private final long reservedBytes;
  private final EventLoop.Timer timeout;

  private HeldRequest(ClientAccount client, long reservedBytes, EventLoop.Timer timeout) {
    this.client = client;
    this.reservedBytes = reservedBytes;
    this.timeout = timeout;
  }

  /**
   * Charges a request to {@code client}, or returns null if it has no memory for it.
   *
   * @param onTimeout runs after {@code waitNanos}, unless the request has been released
   */
  public static @Nullable HeldRequest tryHold(
      EventLoop loop, ClientAccount client, long contentBytes, long waitNanos, Runnable onTimeout) {
    long reservedBytes = OVERHEAD_BYTES + contentBytes;
    if (!client.tryReserveRequest(reservedBytes)) {
      return null;
    }
    long delayNanos = Longs.constrainToRange(waitNanos, 0, MAX_WAIT_NANOS);
    return new HeldRequest(client, reservedBytes, loop.schedule(delayNanos, onTimeout));
  }

  /** Must be called exactly once, also after the timeout. */
  public void release() {
    timeout.cancel();
    client.releaseRequest(reservedBytes);
  }
}
