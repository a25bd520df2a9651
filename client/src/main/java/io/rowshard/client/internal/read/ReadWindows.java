package io.rowshard.client.internal.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rowshard.client.internal.Operation;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Limits the reads in flight to each server, and sends none to an overloaded server until the time
 * that it named. The excess waits here, where it costs the server nothing.
 */
final class ReadWindows {
  static final int MAX_IN_FLIGHT_COUNT = 64;

  private final EventLoop loop;

  /** Holds no idle window. Not iterated. */
  private final Map<Address, Window> windows = new HashMap<>();

  ReadWindows(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Runs {@code send} when the server's window has capacity, unless the attempt has ended by then.
   */
  void submit(Address server, Operation<?> operation, Supplier<CompletableFuture<?>> send) {
    Window window = windows.computeIfAbsent(server, Window::new);
    if (window.hasCapacity() && window.queue.isEmpty()) {
      window.trackCall(send.get());
    } else {
      window.queue.put(operation, send);
      operation.suspendAttempt(() -> window.queue.remove(operation));
    }
  }

  private final class Window {
    final Address server;
    final Map<Operation<?>, Supplier<CompletableFuture<?>>> queue = new LinkedHashMap<>();
    int inFlightCount;
    boolean isPaused;

    Window(Address server) {
      this.server = server;
    }

    boolean hasCapacity() {
      return !isPaused && inFlightCount < MAX_IN_FLIGHT_COUNT;
    }

    void trackCall(CompletableFuture<?> call) {
      inFlightCount++;
      loop.observe(call, response -> finishCall(), this::handleFailure);
    }

    private void handleFailure(IOException failure) {
      if (!isPaused
          && failure instanceof RpcException refusal
          && refusal.getRetryAfterMillis() > 0) {
        isPaused = true;
        long delayNanos = MILLISECONDS.toNanos(refusal.getRetryAfterMillis());
        loop.schedule(delayNanos + loop.getRandom().nextLong(delayNanos / 2), this::resume);
      }
      finishCall();
    }

    private void resume() {
      isPaused = false;
      sendQueuedReads();
    }

    private void finishCall() {
      inFlightCount--;
      sendQueuedReads();
    }

    private void sendQueuedReads() {
      while (hasCapacity() && !queue.isEmpty()) {
        Operation<?> operation = queue.keySet().iterator().next();
        Supplier<CompletableFuture<?>> send = requireNonNull(queue.remove(operation));
        operation.resumeAttempt();
        trackCall(send.get());
      }
      if (inFlightCount == 0 && !isPaused) {
        windows.remove(server);
      }
    }
  }
}
