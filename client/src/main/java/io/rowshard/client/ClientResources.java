package io.rowshard.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.rowshard.client.internal.CallbackDispatcher;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.SupervisedLoop;
import io.rowshard.runtime.FutureWaits;
import io.rowshard.runtime.NettyRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * I/O threads that several clients share. Clients never share connections or cached locations.
 * Thread-safe. Close it after its clients; closing it first closes them without waiting for writes.
 */
public final class ClientResources implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClientResources.class);

  /** One I/O thread, and the dispatcher of its clients' callbacks. */
  static final class IoThread {
    final NettyRuntime runtime;
    final SupervisedLoop loop;
    final CallbackDispatcher dispatcher;

    private IoThread(String name, Executor callbackThreads) {
      runtime = NettyRuntime.create(name, this::handleAbort);
      loop = new SupervisedLoop(runtime.getEventLoop());
      dispatcher = new CallbackDispatcher(runtime.getEventLoop(), callbackThreads);
      loop.addRestartListener(
          cause -> LOG.error("Reconnecting; pending writes are sent again", cause));
      loop.addRestartListener(cause -> dispatcher.resumeDelivery());
    }

    private void handleAbort(Throwable cause) {
      if (loop != null) { // The thread starts before the constructor returns.
        loop.abort(cause);
      }
    }
  }

  private final ThreadPoolExecutor callbackThreads;
  private final List<IoThread> ioThreads = new ArrayList<>();

  // Guarded by this.
  private final Set<ClientCore> openClients = new HashSet<>();
  private int nextThreadIndex;
  private boolean isClosed;

  private ClientResources(int ioThreadCount) {
    // With a permanent thread for each dispatcher, only a blocked callback needs a new one.
    callbackThreads =
        new ThreadPoolExecutor(
            ioThreadCount,
            Integer.MAX_VALUE,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            new ThreadFactoryBuilder()
                .setDaemon(true)
                .setNameFormat("rowshard-callback-%d")
                .build());
    try {
      callbackThreads.prestartAllCoreThreads();
      for (int i = 0; i < ioThreadCount; i++) {
        ioThreads.add(new IoThread("rowshard-client-" + i, callbackThreads));
      }
    } catch (OutOfMemoryError e) {
      close();
      throw e;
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
        .forEach(FutureWaits::join);
    clients.forEach(client -> FutureWaits.join(client.getFailureLog().whenListenerNotified()));
    ioThreads.forEach(thread -> thread.runtime.close());
    callbackThreads.shutdown();
  }
}
