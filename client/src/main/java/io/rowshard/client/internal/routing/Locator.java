package io.rowshard.client.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.client.internal.Backoff;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.write.PendingWrite;
import io.rowshard.client.internal.write.RangeQueue;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.Redirect;
import io.rowshard.protocol.proto.GetMapRequest;
import io.rowshard.protocol.proto.GetMapResponse;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link LocationCache} as fresh as the client's work requires, with one map request at a
 * time. An error never evicts a route, and nothing is fetched while writes and reads succeed.
 */
public final class Locator {
  /** Spreads the long polls of clients that notice the same failure. */
  private static final long WATCH_JITTER_NANOS = MILLISECONDS.toNanos(20);

  private static final long NO_KEEP_ALIVE = Long.MAX_VALUE;

  /**
   * A caller that needs a map at least as recent as its call.
   *
   * @param table the table whose routes it needs, if any
   */
  private record Waiter(
      @Nullable String table,
      long startNanos,
      long deadlineNanos,
      CompletableFuture<Void> future) {}

  /**
   * One request and the further pages of its answer.
   *
   * @param startFrameCount the frames that the channel had received, or -1 if it was not open
   * @param deniedTables those whose routes a page left out, because this client has no grant
   */
  private record Fetch(
      RpcChannel channel,
      GetMapRequest request,
      long startNanos,
      long startFrameCount,
      MapUpdate.Builder pages,
      Set<String> deniedTables) {
    boolean isLongPoll() {
      return request.getWaitMillis() > 0;
    }

    /** Returns whether the server has sent a frame or accepted the connection since the start. */
    boolean isServerResponsive() {
      return channel.isOpen() && channel.getReceivedFrameCount() > startFrameCount;
    }
  }

  private final ClientContext context;
  private final LocationCache cache;
  private final ServerChannels channels;
  private final ClusterClock clock;
  private final Runnable changeListener;
  private final List<Waiter> waiters = new ArrayList<>();
  private @Nullable Fetch fetch;
  private EventLoop.@Nullable Timer timer;
  private EventLoop.@Nullable Timer redirectTimer;
  private long redirectVersion;
  private @Nullable Address lastSource;
  private String lastFailure = "no server has answered";

  /** When the server of the current long poll was asked for a keep-alive. */
  private long keepAliveNanos = NO_KEEP_ALIVE;

  private long minVersion;
  private int retryCount;
  private int timeoutCount;
  private int overdueCount;
  private boolean wasLastPollEmpty;
  private boolean isWatchRequested;
  private boolean isClosed;

  Locator(
      ClientContext context,
      LocationCache cache,
      ServerChannels channels,
      ClusterClock clock,
      Runnable changeListener) {
    this.context = context;
    this.cache = cache;
    this.channels = channels;
    this.clock = clock;
    this.changeListener = changeListener;
  }

  /** Returns the cached routes of {@code table}, or null if it needs a {@link #refreshMap}. */
  public @Nullable TableRoutes getRoutes(String table) {
    return clock.isSet() ? cache.getRoutes(table) : null;
  }

  /**
   * Fetches the map, with the routes of {@code table} unless that is null. The future fails with
   * {@link Code#NOT_FOUND} or {@link Code#PERMISSION_DENIED}, or with {@link Code#TIMEOUT} some
   * time after {@code deadlineNanos}.
   */
  public CompletableFuture<Void> refreshMap(@Nullable String table, long deadlineNanos) {
    Waiter waiter =
        new Waiter(table, context.getNowNanos(), deadlineNanos, new CompletableFuture<>());
    waiters.add(waiter);
    if (fetch != null && fetch.isLongPoll()) {
      fetch = null;
    }
    scheduleFetch(0);
    return waiter.future();
  }

  /** Makes later refreshes wait for a map that reflects an administrative command. */
  public void requireVersion(long version) {
    minVersion = Math.max(minVersion, version);
  }

  /** Waits once for a map change, with a long poll. Callers repeat this while they are stalled. */
  public void watchMap() {
    if (fetch != null) {
      requestKeepAliveIfSilent(fetch);
    }
    if (fetch != null && isOverdue(fetch)) {
      channels.avoidServer(fetch.channel().getAddress());
      overdueCount++;
      fetch = null;
    }
    if (fetch == null) {
      isWatchRequested = true;
      scheduleFetch(context.loop().getRandom().nextLong(WATCH_JITTER_NANOS));
    }
  }

  /**
   * Applies the new location that the refusal of {@code write} names, and returns whether it is
   * usable. Moves come in series, so the map follows only after a delay, with one request for many.
   *
   * @param mapVersion the version of the refusing server's map
   */
  public boolean followRedirect(
      RangeQueue queue, PendingWrite write, Redirect redirect, long mapVersion) {
    TableRoutes routes = cache.getRoutes(queue.table);
    if (routes == null
        || cache.getAddress(redirect.serverId()) == null
        || !routes.applyRedirect(routes.findRange(write), queue.rangeId, redirect)) {
      return false;
    }
    context
        .loop()
        .execute(
            () -> {
              if (!isClosed) {
                changeListener.run();
              }
            });
    redirectVersion = Math.max(redirectVersion, mapVersion);
    if (redirectTimer == null) {
      long delayNanos = context.tuning().longPollNanos();
      redirectTimer =
          context
              .loop()
              .schedule(
                  context.loop().getRandom().nextLong(delayNanos, 3 * delayNanos),
                  this::fetchMapAfterRedirects);
    }
    return true;
  }

  private void fetchMapAfterRedirects() {
    redirectTimer = null;
    if (cache.getOldestVersion() < redirectVersion) {
      watchMap();
    }
  }

  /** Stops relying on a server that failed or is late. */
  public void avoidServer(Address address) {
    channels.avoidServer(address);
    if (fetch != null && fetch.isLongPoll() && fetch.channel().getAddress().equals(address)) {
      boolean hasAlternative = !channels.chooseChannel(address).getAddress().equals(address);
      if (hasAlternative
          && context.getNowNanos() - fetch.startNanos() > context.tuning().lateNanos()) {
        fetch = null;
      }
    }
  }

  public String getLastFailure() {
    return lastFailure;
  }

  public void close() {
    isClosed = true;
    fetch = null;
    waiters.clear();
    if (timer != null) {
      timer.cancel();
    }
    if (redirectTimer != null) {
      redirectTimer.cancel();
    }
  }

  /** A keep-alive tells a server that holds the poll from one that has failed. */
  private void requestKeepAliveIfSilent(Fetch current) {
    long nowNanos = context.getNowNanos();
    if (keepAliveNanos == NO_KEEP_ALIVE
        && current.isLongPoll()
        && !current.isServerResponsive()
        && nowNanos - current.startNanos() >= context.tuning().lateNanos()) {
      keepAliveNanos = nowNanos;
      current.channel().requestKeepAlive();
    }
  }

  /** Returns whether a long poll's server may have failed too, as when a whole rack does. */
  private boolean isOverdue(Fetch current) {
    long dueNanos = current.startNanos();
    if (current.channel().isOpen()) {
      dueNanos += MILLISECONDS.toNanos(current.request().getWaitMillis());
      if (!current.isServerResponsive()) {
        dueNanos = Math.min(dueNanos, keepAliveNanos);
      }
    }
    long allowanceNanos = context.tuning().lateNanos() << Math.min(overdueCount / 2, 4);
    return current.isLongPoll() && context.getNowNanos() - dueNanos > allowanceNanos;
  }

  private void scheduleFetch(long delayNanos) {
    if (fetch == null && timer == null && !isClosed) {
      timer = context.loop().schedule(delayNanos, this::startFetch);
    }
  }

  private void startFetch() {
    timer = null;
    if (waiters.isEmpty() && !isWatchRequested) {
      return;
    }
    isWatchRequested = false;
    GetMapRequest.Builder request = GetMapRequest.newBuilder();
    Set<String> missingTables = findMissingTables();
    if (missingTables.isEmpty()) {
      request.setVersion(cache.getOldestVersion()).addAllTableNames(cache.getCachedTableNames());
    } else {
      request.addAllTableNames(missingTables);
    }
    if (waiters.isEmpty()) {
      request.setWaitMillis(chooseWaitMillis());
    }
    RpcChannel channel =
        overdueCount > 0
            ? channels.chooseLastResponder(lastSource)
            : channels.chooseChannel(lastSource);
    lastSource = channel.getAddress();
    fetch =
        new Fetch(
            channel,
            request.build(),
            context.getNowNanos(),
            channel.isOpen() ? channel.getReceivedFrameCount() : -1,
            MapUpdate.newBuilder(),
            new HashSet<>(0));
    keepAliveNanos = NO_KEEP_ALIVE;
    requestPage(fetch, fetch.request());
  }

  /**
   * A server that fails during a poll is noticed only when that is overdue, so a stall's first poll
   * is short. After an overdue one the map has probably changed already.
   */
  private int chooseWaitMillis() {
    int longPollMillis = (int) NANOSECONDS.toMillis(context.tuning().longPollNanos());
    if (overdueCount > 0) {
      return 1;
    }
    return wasLastPollEmpty ? longPollMillis : longPollMillis / 2;
  }

  /** Returns the tables that need a snapshot. One that seems not to exist needs only a delta. */
  private Set<String> findMissingTables() {
    Set<String> missingTables = new LinkedHashSet<>();
    for (Waiter waiter : waiters) {
      String table = waiter.table();
      if (table != null
          && cache.getRoutes(table) == null
          && (cache.getVersion() == 0 || cache.getTable(table) != null)) {
        missingTables.add(table);
      }
    }
    return missingTables;
  }

  @SuppressWarnings("ReferenceEquality") // Detects a fetch that was abandoned.
  private void requestPage(Fetch current, GetMapRequest request) {
    context.counters().locationRequestCount.incrementAndGet();
    long timeoutNanos =
        MILLISECONDS.toNanos(request.getWaitMillis())
            + context.getRequestTimeoutNanos(timeoutCount) / 2;
    context
        .loop()
        .observe(
            current.channel().call(Methods.GET_MAP, request, timeoutNanos),
            response -> {
              if (fetch == current) {
                handlePage(current, response);
              }
            },
            failure -> {
              if (fetch == current) {
                handleFailure(current, failure);
              }
            });
  }

  private void handlePage(Fetch current, GetMapResponse response) {
    MapUpdate page = response.getMap();
    current.pages().mergeFrom(page);
    current.deniedTables().addAll(response.getDeniedTableNamesList());
    if (!page.getComplete()) {
      requestPage(
          current,
          current.request().toBuilder().setVersion(page.getVersion()).clearWaitMillis().build());
      return;
    }
    fetch = null;
    timeoutCount = 0;
    overdueCount = 0;
    // A server that has just started, or lost the coordinators, may be behind this client.
    boolean isCurrent = page.getVersion() > 0 && page.getVersion() >= cache.getVersion();
    boolean isChanged =
        isCurrent
            && cache.apply(
                current.request().getTableNamesList(),
                current.deniedTables(),
                current.pages().build());
    wasLastPollEmpty = current.isLongPoll() && !isChanged;
    clock.addSample(response.getClusterTimeMillis(), context.getNowNanos() - current.startNanos());
    // A bootstrap address may be another name of a server, which must not get two sockets.
    if (!cache.containsServer(current.channel().getAddress())) {
      current.channel().disconnect();
    }
    if (isChanged) {
      changeListener.run();
    }
    boolean isUsable = isCurrent && cache.getVersion() >= minVersion;
    lastFailure =
        !clock.isSet()
            ? "server=" + lastSource + " does not know the cluster time yet"
            : "the map of server=" + lastSource + " is at version " + page.getVersion();
    completeWaiters(waiter -> isUsable && tryCompleteWaiter(waiter, current));
    if (waiters.isEmpty()) {
      retryCount = 0;
    } else {
      boolean isProgress = isCurrent && waiters.get(0).startNanos() > current.startNanos();
      retryCount = isProgress ? 0 : retryCount + 1;
      scheduleFetch(
          isProgress ? 0 : Backoff.computeAfterRefusal(context.loop().getRandom(), retryCount, 0));
    }
  }

  /** Completes the waiter, and returns true, if {@code current} has answered it. */
  private boolean tryCompleteWaiter(Waiter waiter, Fetch current) {
    long freshnessNanos = current.startNanos() - waiter.startNanos();
    String table = waiter.table();
    if (freshnessNanos < 0) {
      return false;
    }
    if (table == null
        || (getRoutes(table) != null && current.request().getTableNamesList().contains(table))) {
      waiter.future().complete(null);
      return true;
    }
    if (current.deniedTables().contains(table)) {
      waiter
          .future()
          .completeExceptionally(
              new RpcException(
                  Code.PERMISSION_DENIED,
                  "this client's certificate has no grant on table '" + table + "'"));
      return true;
    }
    if (cache.getTable(table) == null && freshnessNanos >= context.tuning().tableGraceNanos()) {
      waiter
          .future()
          .completeExceptionally(
              new RpcException(Code.NOT_FOUND, "table '" + table + "' does not exist"));
      return true;
    }
    return false;
  }

  private void handleFailure(Fetch current, IOException failure) {
    fetch = null;
    lastFailure = String.valueOf(failure.getMessage());
    channels.avoidServer(current.channel().getAddress());
    Code code = RpcException.getCode(failure);
    if (code == Code.TIMEOUT) {
      timeoutCount++;
    }
    // With TLS 1.3, a server refuses a certificate only after the client's handshake has finished.
    boolean isDenied =
        code == Code.PERMISSION_DENIED || failure.getCause() instanceof SSLHandshakeException;
    RpcException denial = new RpcException(Code.PERMISSION_DENIED, lastFailure);
    completeWaiters(waiter -> isDenied && waiter.future().completeExceptionally(denial));

    scheduleFetch(Backoff.computeAfterFailure(context.loop().getRandom(), retryCount++));
  }

  /** Removes the waiters that {@code tryComplete} completes, and those that have expired. */
  private void completeWaiters(Predicate<Waiter> tryComplete) {
    List<Waiter> candidates = List.copyOf(waiters);
    waiters.clear();
    List<Waiter> remaining = new ArrayList<>();
    for (Waiter waiter : candidates) {
      if (tryComplete.test(waiter)) {
        continue;
      }
      if (context.getNowNanos() < waiter.deadlineNanos()) {
        remaining.add(waiter);
      } else {
        waiter.future().completeExceptionally(new RpcException(Code.TIMEOUT, lastFailure));
      }
    }
    // A completed waiter's callback may have added new ones, and scheduled a fetch for them.
    waiters.addAll(0, remaining);
  }
}
