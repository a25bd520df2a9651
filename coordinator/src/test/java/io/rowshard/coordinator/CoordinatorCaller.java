package io.rowshard.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.Method;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Calls the active coordinator as a server does, by trying each in turn. */
public final class CoordinatorCaller {
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(50);

  private final EventLoop loop;
  private final List<RpcChannel> channels;
  private int activeIndex;
  private boolean closed;

  public CoordinatorCaller(EventLoop loop, Network network, List<Address> coordinators) {
    this.loop = loop;
    this.channels =
        coordinators.stream()
            .map(
                address -> new RpcChannel(loop, ClusterNetwork.createForNode(network, ""), address))
            .toList();
  }

  /** Repeats the call until an active coordinator answers or refuses it. */
  public <Q, R> CompletableFuture<R> call(Method<Q, R> method, Q request, Duration timeout) {
    CompletableFuture<R> result = new CompletableFuture<>();
    attemptCall(method, request, timeout, result);
    return result;
  }

  private <Q, R> void attemptCall(
      Method<Q, R> method, Q request, Duration timeout, CompletableFuture<R> result) {
    if (closed) {
      return;
    }
    int index = activeIndex;
    loop.observe(
        channels.get(index).call(method, request, timeout.toNanos()),
        result::complete,
        failure -> {
          Code code = RpcException.getCode(failure);
          if (code == Code.INVALID_ARGUMENT
              || code == Code.NOT_FOUND
              || code == Code.RESOURCE_EXHAUSTED
              || code == Code.ALREADY_EXISTS) {
            result.completeExceptionally(failure);
            return;
          }
          if (index == activeIndex && (code == Code.NOT_ACTIVE || !channels.get(index).isOpen())) {
            activeIndex = (index + 1) % channels.size();
          }
          loop.schedule(RETRY_DELAY_NANOS, () -> attemptCall(method, request, timeout, result));
        });
  }

  /** Calls each other coordinator once, and ignores the outcomes. */
  <Q> void callStandbys(Method<Q, ?> method, Q request, Duration timeout) {
    for (int index = 0; index < channels.size(); index++) {
      if (index != activeIndex) {
        var unused = channels.get(index).call(method, request, timeout.toNanos());
      }
    }
  }

  /** Redirects calls to the coordinator that {@code other} has found, and repeats pending ones. */
  void followCaller(CoordinatorCaller other) {
    if (activeIndex != other.activeIndex) {
      RpcChannel previous = channels.get(activeIndex);
      activeIndex = other.activeIndex;
      previous.disconnect();
    }
  }

  public void close() {
    closed = true;
    channels.forEach(RpcChannel::disconnect);
  }
}
