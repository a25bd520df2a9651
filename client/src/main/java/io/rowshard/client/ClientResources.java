package io.rowshard.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.rowshard.client.internal.CallbackDispatcher;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.runtime.NettyRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * I/O threads that several clients share. Clients never share connections or cached locations.
 * Thread-safe. Close it after its clients; closing it first closes them without waiting for writes.
 */
public final class ClientResources implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClientResources.class);

  /** One I/O thread, and the dispatcher of its clients' callbacks. */
  record IoThread(NettyRuntime runtime, CallbackDispatcher dispatcher) {}

  private final ExecutorService callbackThreads =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("rowshard-callback-%d").build());
  private final List<IoThread> ioThreads = new ArrayList<>();

  // Guarded by this.
  private final Set<ClientCore> openClients = new HashSet<>();
  private int nextThreadIndex;
  private boolean isClosed;

  private ClientResources(int ioThreadCount) {
    for (int i = 0; i < ioThreadCount; i++) {
      NettyRuntime runtime =
          NettyRuntime.create(
              "rowshard-client-" + i,
              cause -> LOG.error("Unexpected exception in a client", cause));
      ioThreads.add(
          new IoThread(runtime, new CallbackDispatcher(runtime.getEventLoop(), callbackThreads)));
    }
  }

  /** Starts {@code ioThreadCount} daemon threads. Each client runs on one of them. */
  public static ClientResources create(int ioThreadCount) {
    checkArgument(ioThreadCount > 0, "ioThreadCount=%s must be positive", ioThreadCount);
    return new ClientResources(ioThreadCount);
  }

  synchronized IoThread chooseThread() {
    nextThreadIndex = (nextThreadIndex + 1) % ioThreads.size();
    return ioThreads.get(nextThreadIndex);
  }

  synchronized void addClient(ClientCore client) {
    checkState(!isClosed, "ClientResources is closed");
    openClients.add(client);
  }

  synchronized void removeClient(ClientCore client) {
    openClients.remove(client);
  }

  @Override
  public void close() {
    List<ClientCore> clients;
    synchronized (this) {
      if (isClosed) {
        return;
      }
      isClosed = true;
      clients = List.copyOf(openClients);
    }
    // The failures remain for each client's own flush or close.
    clients.stream()
        .map(client -> client.closeWithoutReport(Duration.ZERO))
        .toList()
        .forEach(CompletableFuture::join);
    ioThreads.forEach(thread -> thread.runtime().close());
    callbackThreads.shutdown();
  }
}
