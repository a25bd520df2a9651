package io.rowshard.testing.process;

import io.rowshard.testing.process.SocketOwners.PortPair;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;

/**
 * Names the process behind each proxied connection. A lookup reads the machine's whole socket
 * table, so it runs on a thread of its own and serves all connections that wait for it.
 */
final class CallerResolver implements AutoCloseable {
  /** A read of the socket table is no snapshot, and can omit an entry while others change. */
  private static final int MAX_LOOKUP_COUNT = 5;

  private record Request(PortPair ports, CompletableFuture<String> name) {}

  private final Supplier<Map<Long, String>> processNames;
  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private final ExecutorService executor = Executors.newSingleThreadExecutor();

  /** {@code processNames} returns the name of each running process by its ID. */
  CallerResolver(Supplier<Map<Long, String>> processNames) {
    this.processNames = processNames;
  }

  /** Completes with an empty name if the caller has already closed the connection. */
  CompletableFuture<String> findCallerName(PortPair ports) {
    Request request = new Request(ports, new CompletableFuture<>());
    requests.add(request);
    executor.execute(this::resolveRequests);
    return request.name();
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private void resolveRequests() {
    List<Request> batch = new ArrayList<>();
    requests.drainTo(batch);
    for (int count = 0; count < MAX_LOOKUP_COUNT && !batch.isEmpty(); count++) {
      Map<Long, String> names = processNames.get();
      Map<PortPair, Long> owners = SocketOwners.findOwners(names.keySet(), FaultProxy.HOST);
      for (Request request : batch) {
        Long owner = owners.get(request.ports());
        if (owner != null) {
          request.name().complete(names.getOrDefault(owner, ""));
        }
      }
      batch.removeIf(request -> request.name().isDone());
    }
    batch.forEach(request -> request.name().complete(""));
  }
}
