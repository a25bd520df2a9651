package io.rowshard.server.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.protocol.rpc.Method;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends calls to the active coordinator, which it finds by trying each in turn. */
public final class CoordinatorClient {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorClient.class);

  /** For a response, beyond the time for which the request asks the coordinator to hold it. */
  static final long TIMEOUT_NANOS = SECONDS.toNanos(3);

  /** Equals the coordinator's own timeout for a commit of metadata, which ends its term. */
  private static final long RESPONSIVE_TIMEOUT_NANOS = SECONDS.toNanos(30);

  private static final long MAX_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final long WARNING_INTERVAL_NANOS = SECONDS.toNanos(10);

  private final EventLoop loop;
  private final List<RpcChannel> channels;
  private int activeIndex;

  /** The last failure of each coordinator since the last response of any. */
  private final Map<Address, String> failures = new LinkedHashMap<>();

  private long nextWarningNanos;

  public CoordinatorClient(EventLoop loop, Network network, List<Address> addresses) {
    this.loop = loop;
    channels = addresses.stream().map(address -> new RpcChannel(loop, network, address)).toList();
  }

  public List<RpcChannel> getChannels() {
    return channels;
  }

  /** Redirects calls to a coordinator that is known to be active, and fails those to another. */
  void selectCoordinator(int index) {
    if (index != activeIndex) {
      RpcChannel previous = channels.get(activeIndex);
      activeIndex = index;
      previous.disconnect();
    }
  }

  /** Makes one attempt. A failure that suggests another coordinator redirects later calls. */
  public <Q, R> void call(
      Method<Q, R> method,
      Q request,
      long timeoutNanos,
      Consumer<R> onResponse,
      Consumer<IOException> onFailure) {
    startAttempt(channel -> channel.call(method, request, timeoutNanos), onResponse, onFailure);
  }

  private <R> void startAttempt(
      Function<RpcChannel, CompletableFuture<R>> sender,
      Consumer<R> onResponse,
      Consumer<IOException> onFailure) {
    int index = activeIndex;
    RpcChannel channel = channels.get(index);
    loop.observe(
        sender.apply(channel),
        response -> {
          failures.clear();
          onResponse.accept(response);
        },
        failure -> {
          recordFailure(channel.getAddress(), failure);
          if (index == activeIndex
              && (!channel.isOpen() || RpcException.getCode(failure) == Code.NOT_ACTIVE)) {
            activeIndex = (index + 1) % channels.size();
          }
          onFailure.accept(failure);
        });
  }

  private void recordFailure(Address address, IOException failure) {
    long nowNanos = loop.getMonotonicNanos();
    if (failures.isEmpty()) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
    }
    failures.put(address, String.valueOf(failure.getMessage()));
    if (nowNanos >= nextWarningNanos) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
      LOG.warn("No active coordinator responds; the last failures are {}", failures);
    }
  }

  /**
   * Repeats a call until it succeeds, as long as {@code needed} holds. Each attempt calls {@code
   * requestFactory}, so that it carries the server's current metadata version.
   *
   * @param waitNanos how long the coordinator may hold the request
   */
  public <Q, R> void callUntilAnswered(
      Method<Q, R> method,
      Supplier<Q> requestFactory,
      long waitNanos,
      BooleanSupplier needed,
      Consumer<R> onResponse) {
    repeatAttempts(
        method,
        channel -> channel.call(method, requestFactory.get(), waitNanos + TIMEOUT_NANOS),
        needed,
        onResponse);
  }

  /**
   * As {@link #callUntilAnswered}, but an attempt continues while its coordinator answers
   * keep-alives. A repetition would add a connection and a watch to that coordinator's backlog. The
   * caller must send heartbeats, which {@linkplain #selectCoordinator find} a successor.
   */
  public <Q, R> void callWhileResponsive(
      Method<Q, R> method,
      Supplier<Q> requestFactory,
      BooleanSupplier needed,
      Consumer<R> onResponse) {
    repeatAttempts(
        method,
        channel ->
            channel.callWhileResponsive(
                method,
                requestFactory.get(),
                TIMEOUT_NANOS / 2,
                TIMEOUT_NANOS / 2,
                RESPONSIVE_TIMEOUT_NANOS),
        needed,
        onResponse);
  }

  private <R> void repeatAttempts(
      Method<?, R> method,
      Function<RpcChannel, CompletableFuture<R>> sender,
      BooleanSupplier needed,
      Consumer<R> onResponse) {
    if (!needed.getAsBoolean()) {
      return;
    }
    startAttempt(
        sender,
        onResponse,
        failure -> {
          Code code = RpcException.getCode(failure);
          long delayNanos = loop.getRandom().nextLong(MAX_RETRY_DELAY_NANOS);
          if (code == Code.INVALID_ARGUMENT || code == Code.PERMISSION_DENIED) {
            LOG.error("The coordinator refused {}: {}", method.name(), failure.getMessage());
            delayNanos += TIMEOUT_NANOS;
          }
          loop.schedule(delayNanos, () -> repeatAttempts(method, sender, needed, onResponse));
        });
  }
}
