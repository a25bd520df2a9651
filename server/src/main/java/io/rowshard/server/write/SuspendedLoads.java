package io.rowshard.server.write;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.runtime.EventLoop;
import io.rowshard.server.admission.ClientAccount;
import io.rowshard.server.admission.HeldRequest;
import io.rowshard.server.range.Range;
import io.rowshard.storage.RangeStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the load of a refused batch open for the batch's retry. Otherwise a server whose loads take
 * longer than the write timeout would discard what they read, and save less the slower it is. See
 * journal/design/storage/cold-counters.md. Confined to the event loop.
 */
final class SuspendedLoads {
  /**
   * Exceeds the client's longest backoff plus the write timeout of a request that precedes the
   * retry.
   */
  static final long TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** An open load, and the size of the copy of the batch that it holds. */
  record OpenLoad(RangeStore.Load handle, int batchBytes) {}

  private record Key(ClientAccount client, Range range) {}

  private record Suspension(OpenLoad load, HeldRequest hold) {}

  private final EventLoop loop;
  private final Map<Key, Suspension> suspensions = new LinkedHashMap<>();

  SuspendedLoads(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Takes ownership of {@code load}, and closes it at once if the client has no request memory. A
   * load also ends with its connection, since a retry on another one would wait for its memory.
   */
  void suspendLoad(ClientAccount client, Range range, OpenLoad load) {
    closeLoad(client, range);
    HeldRequest hold =
        client.getPeer().isConnected()
            ? HeldRequest.tryHold(
                loop, client, load.batchBytes, TIMEOUT_NANOS, () -> closeLoad(client, range))
            : null;
    if (hold != null) {
      suspensions.put(new Key(client, range), new Suspension(load, hold));
      client.getPeer().setDisconnectListener(() -> closeLoads(client));
    } else {
      load.handle.close();
    }
  }

  /** Passes ownership of the client's suspended load of {@code range}, if any, to the caller. */
  @Nullable OpenLoad takeLoad(ClientAccount client, Range range) {
    Suspension suspension =
        suspensions.isEmpty() ? null : suspensions.remove(new Key(client, range));
    if (suspension == null) {
      return null;
    }
    suspension.hold.release();
    return suspension.load;
  }

  private void closeLoads(ClientAccount client) {
    for (Key key : List.copyOf(suspensions.keySet())) {
      if (key.client.equals(client)) {
        closeLoad(client, key.range);
      }
    }
  }

  private void closeLoad(ClientAccount client, Range range) {
    OpenLoad load = takeLoad(client, range);
    if (load != null) {
      load.handle.close();
    }
  }
}
