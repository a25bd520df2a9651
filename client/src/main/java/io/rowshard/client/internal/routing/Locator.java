package io.rowshard.client.internal.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import com.google.protobuf.CodedOutputStream;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.RetrySchedule;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.client.Redirect;
import io.rowshard.protocol.proto.GetMapRequest;
import io.rowshard.protocol.proto.GetMapResponse;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.rpc.HandshakeException;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.ExponentialBackoff;
import io.rowshard.runtime.StepTimer;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * Decides when and where to fetch the map, so that the {@link LocationCache} is as fresh as the
 * client's work requires. It waits for one request at most, and also applies the late answers to
 * those that it has replaced. Only an incompatible cluster evicts routes, and nothing is fetched
 * while writes and reads succeed.
 */
public final class Locator {
  private static final long NOT_WATCHING = Long.MIN_VALUE;

  /** Bounds the handshakes with which a client learns that a large cluster refuses it. */
  private static final int MAX_REFUSAL_COUNT = 16;

  /** Each redirect costs a request, so this many justify a map request without further delay. */
  private static final int REDIRECTS_PER_FETCH = 16;

  /** Bounds the encoding of a map request without its table names. */
  private static final int MAX_SCALAR_FIELD_BYTES = 64;

  /**
   * Each route has its own map version, so a map up to this version has about 20 KB of routes at
   * most. That is too little to justify a connection to another server.
   */
  private static final long MAX_SMALL_MAP_VERSION = 1_000;

  /** A new client's first map, which lists the servers and tables but no routes. */
  private record ServerListFetch(RpcChannel channel, long durationNanos) {}

  private final ClientContext context;
  private final LocationCache cache;
  private final ServerChannels channels;
  private final ClusterClock clock;
  private final MapWaiters waiters;
  private final BootstrapProber prober;
  private final ReplacedFetches replacedFetches;
  private final StepTimer timer;
  private final RetrySchedule failureRetries;

  /** For answers that are too old for a waiter. */
  private final RetrySchedule staleRetries;

  private Runnable fetchListener = () -> {};
  private @Nullable MapFetch fetch;
  private @Nullable Address lastSource;

  /** The server of an eviction poll has passed its silence checks, so it gets the replacement. */
  private @Nullable RpcChannel replacedPollChannel;

  /** Whether the last fetch has failed, or its answer was too old for a waiter. */
  private boolean needsOtherSource;

  /**
   * Set while the first routes are missing. They come from a random server, or else from this
   * fetch's bootstrap server, which is known to be reachable.
   */
  private @Nullable ServerListFetch serverListFetch;

  /** When another server replaces that of {@link #fetch}, unless it has sent a frame. */
  private long fallbackNanos = Long.MAX_VALUE;

  private String lastFailure = "no server has answered";
  private long nextFetchNanos;
  private long minVersion;
  private boolean isClusterDown;
  private boolean isClosed;

  /** The fetches that servers have refused since the last response. */
  private long refusalCount;

  /** The latest time since which a caller of {@link #watchMap} has waited. */
  private long watchStartNanos = NOT_WATCHING;

  /** Whether a caller since the last fetch needs every change, and not only an eviction. */
  private boolean needsAnyChange;

  /**
   * Whether a caller has watched the map since all cached routes were last up to date. It outlasts
   * the fetches of missing tables, which refresh no cached route.
   */
  private boolean hasUnservedWatch;

  private long lastResponseNanos = Long.MIN_VALUE;
  private long lastStartNanos;
  private long lastChangeNanos;
  private boolean wasLastPollEmpty;

  /** Makes cached and missing tables alternate while both need a fetch. */
  private boolean wasLastFetchRefresh;

  /** The consecutive long polls whose server went silent, as when a whole rack fails. */
  private int silentPollCount;

  /** The newest version that a reply has named, and the latest server that named it. */
  private long announcedVersion;

  private @Nullable RpcChannel announcer;
  private boolean hasAnnouncedChange;

  /** Whether the server of {@link #fetch} is known to have a change, so that it is merely slow. */
  private boolean isFetchFromAnnouncer;

  private long redirectVersion;
  private int redirectCount;
  private long redirectFetchNanos = Long.MAX_VALUE;

  Locator(ClientContext context, LocationCache cache, ServerChannels channels, ClusterClock clock) {
    this.context = context;
    this.cache = cache;
    this.channels = channels;
    this.clock = clock;
    waiters = new MapWaiters(context, cache, clock);
    prober = new BootstrapProber(context, channels);
    replacedFetches = new ReplacedFetches(context);
    failureRetries = new RetrySchedule(context, RetrySchedule.OUTAGE_BACKOFF);
    staleRetries = new RetrySchedule(context);
    timer = new StepTimer(context.loop(), this::runStep);
  }

  /** Sets the task that runs after each fetch, and so can renew a {@link #watchMap}. */
  public void setFetchListener(Runnable fetchListener) {
    this.fetchListener = fetchListener;
  }

  /** Returns the cached routes of {@code table}, or null if it needs a {@link #refreshMap}. */
  public @Nullable TableRoutes getRoutes(String table) {
    return clock.isSet() ? cache.getRoutes(table) : null;
  }

  /**
   * Fetches the map, with the routes of {@code table} unless that is null. The future fails with
   * {@link Code#NOT_FOUND}, {@link Code#PERMISSION_DENIED} or a {@link HandshakeException}, or with
   * {@link Code#TIMEOUT} some time after {@code deadlineNanos}.
   */
  public CompletableFuture<Void> refreshMap(@Nullable String table, long deadlineNanos) {
    return addWaiter(table, /* needsCurrentMap= */ false, deadlineNanos);
  }

  /**
   * Like {@link #refreshMap}, for a map with every table change that has returned to any client.
   */
  public CompletableFuture<Void> refreshTables(long deadlineNanos) {
    return addWaiter(null, /* needsCurrentMap= */ true, deadlineNanos);
  }

  private CompletableFuture<Void> addWaiter(
      @Nullable String table, boolean needsCurrentMap, long deadlineNanos) {
    if (fetch != null && fetch.isLongPoll()) {
      endFetch(fetch);
    }
    timer.runBy(nextFetchNanos);
    return waiters.add(table, needsCurrentMap, deadlineNanos);
  }

  /** Returns whether a server has answered a fetch since {@code startNanos}. */
  public boolean hasResponseSince(long startNanos) {
    return lastResponseNanos >= startNanos;
  }

  /** Makes later refreshes wait for a map that reflects an administrative command. */
  public void requireVersion(long version) {
    minVersion = Math.max(minVersion, version);
  }

  /**
   * Waits once for a map change, with a long poll, for work that has waited since {@code
   * waitStartNanos}. Callers repeat this while they wait.
   */
  public void watchMap(long waitStartNanos) {
    hasUnservedWatch = true;
    if (fetch != null && fetch.request.getWaitsForServerChange()) {
      replacedPollChannel = fetch.channel;
      endFetch(fetch);
    }
    if (fetch == null) {
      needsAnyChange = true;
      scheduleWatch(waitStartNanos);
    }
  }

  /** Like {@link #watchEviction}, and makes other servers the preferred source of the map. */
  public void watchLateServer(Address server, long waitStartNanos) {
    channels.avoidServer(server);
    if (cache.getLiveServers().contains(server)) {
      watchEviction(waitStartNanos);
    } else {
      watchMap(waitStartNanos);
    }
  }

  /**
   * Like {@link #watchMap}, for work that waits for a busy server. A client whose map is recent
   * knows every owner until a server is evicted, so a single poll serves a long overload.
   */
  public void watchEviction(long waitStartNanos) {
    hasUnservedWatch = true;
    if (fetch != null && fetch.request.getWaitsForServerChange()) {
      // While all servers are slow, a late reply suggests no failure, and keep-alives add load.
      if (context.getNowNanos() - fetch.getLastFrameNanos() >= replacedFetches.getAnswerNanos()) {
        fetch.renewSilenceCheck();
      }
    } else if (lastResponseNanos < context.getNowNanos() - getEvictionPollNanos()) {
      watchMap(waitStartNanos);
    } else if (fetch == null) {
      scheduleWatch(waitStartNanos);
    }
  }

  /**
   * Like {@link #watchLateServer}, for a request that is held and not late. Nothing suggests a
   * failure then, so the poll's own server is rarely asked for a keep-alive.
   */
  public void watchBusyServer(Address server, long waitStartNanos) {
    channels.avoidServer(server);
    if (fetch == null
        || context.getNowNanos() - fetch.getLastFrameNanos() >= context.tuning().unhealthyNanos()) {
      watchEviction(waitStartNanos);
    }
  }

  /** Records the map version of a reply, and returns whether it is news that the cache lacks. */
  public boolean recordAnnouncement(RpcChannel channel, long mapVersion) {
    if (mapVersion < announcedVersion) {
      return false;
    }
    boolean isNew = mapVersion > announcedVersion;
    announcedVersion = mapVersion;
    announcer = channel;
    if (isNew) {
      hasAnnouncedChange = announcedVersion > cache.getOldestVersion();
    }
    if (hasAnnouncedChange && fetch != null && isPollOverdue(fetch)) {
      long waitStartNanos = Math.min(watchStartNanos, fetch.startNanos);
      endFetch(fetch);
      watchMap(waitStartNanos);
    }
    return isNew && hasAnnouncedChange;
  }

  /** Records how long a server took to reply to a write. */
  public void recordReplyLatency(long latencyNanos) {
    replacedFetches.recordReply(latencyNanos);
  }

  /** A poll for any change returns at once, unless its server lacks the announced one. */
  private boolean isPollOverdue(MapFetch poll) {
    return poll.isLongPoll()
        && !poll.request.getWaitsForServerChange()
        && !isFetchFromAnnouncer
        && poll.channel != announcer
        && context.getNowNanos() - poll.startNanos >= context.getSlowReplyNanos();
  }

  /** Returns whether a reply has named a newer map than the cached one. */
  public boolean hasAnnouncedChange() {
    return hasAnnouncedChange;
  }

  /**
   * Asks at once whether an announced change has evicted a server, because {@code slowServer} owes
   * a reply. After any other change the poll stays pending and covers the next eviction. So however
   * often the map changes and replies are slow, a client sends few requests.
   */
  public void watchAnnouncedEviction(Address slowServer) {
    long nowNanos = context.getNowNanos();
    if (announcer == null || announcer.getAddress().equals(slowServer)) {
      return;
    }
    if (fetch != null
        && fetch.isLongPoll()
        && fetch.channel.getAddress().equals(slowServer)
        && nowNanos - fetch.startNanos >= context.getSlowReplyNanos()) {
      endFetch(fetch);
    }
    if (fetch == null) {
      hasUnservedWatch = true;
      watchStartNanos = Math.max(watchStartNanos, nowNanos);
      timer.runBy(getFetchDueNanos());
    }
  }

  private long getEvictionPollNanos() {
    return 8 * context.tuning().longPollNanos();
  }

  private void scheduleWatch(long waitStartNanos) {
    if (watchStartNanos == NOT_WATCHING && waiters.isEmpty()) {
      // Jitter spreads the polls of the clients that notice the same failure.
      long jitterNanos =
          RetrySchedule.OUTAGE_BACKOFF.getJitteredDelayNanos(0, context.loop().getRandom());
      nextFetchNanos = Math.max(nextFetchNanos, context.getNowNanos() + jitterNanos);
    }
    watchStartNanos = Math.max(watchStartNanos, waitStartNanos);
    timer.runBy(getFetchDueNanos());
  }

  /**
   * Applies the new location that a refusal names for the range of {@code key}, and returns whether
   * it is usable. Moves come in series, so the map follows only after a delay or after several
   * redirects, with one request for many.
   *
   * @param mapVersion the version of the refusing server's map
   */
  public boolean followRedirect(
      String table, byte[] key, long rangeId, Redirect redirect, long mapVersion) {
    TableRoutes routes = cache.getRoutes(table);
    if (routes == null
        || cache.getAddress(redirect.serverId()) == null
        || !routes.applyRedirect(routes.findRange(key), rangeId, redirect)) {
      return false;
    }
    redirectVersion = Math.max(redirectVersion, mapVersion);
    if (redirectFetchNanos == Long.MAX_VALUE) {
      long delayNanos = context.tuning().longPollNanos();
      redirectFetchNanos =
          context.getNowNanos() + context.loop().getRandom().nextLong(delayNanos, 3 * delayNanos);
    }
    if (++redirectCount >= REDIRECTS_PER_FETCH) {
      redirectFetchNanos = context.getNowNanos();
    }
    timer.runBy(redirectFetchNanos);
    return true;
  }

  /** Stops relying on a server that has failed or stays late. */
  public void avoidServer(Address address) {
    channels.avoidServer(address);
    if (fetch != null
        && fetch.isLongPoll()
        && fetch.channel.getAddress().equals(address)
        && context.getNowNanos() - fetch.startNanos > context.tuning().lateNanos()
        && channels.hasResponsiveServer()) {
      endFetch(fetch);
    }
  }

  /** Returns whether no server seems to run. The map request then serves as the probe of all. */
  public boolean isClusterDown() {
    return isClusterDown;
  }

  /**
   * Returns whether {@code failure} is a handshake mismatch that retries cannot resolve. That of
   * one misconfigured address can be, by a failover.
   */
  public boolean isClusterIncompatible(IOException failure) {
    return failure.getCause() instanceof HandshakeException && channels.isClusterIncompatible();
  }

  public String getLastFailure() {
    return lastFailure;
  }

  public void close() {
    isClosed = true;
    timer.close();
    prober.stopProbes();
    if (fetch != null) {
      endFetch(fetch);
    }
  }

  private void runStep() {
    long nowNanos = context.getNowNanos();
    if (nowNanos >= redirectFetchNanos) {
      redirectFetchNanos = Long.MAX_VALUE;
      redirectCount = 0;
      // A running poll brings the routes too, so it is not replaced.
      if (fetch == null && cache.getOldestVersion() < redirectVersion) {
        watchMap(nowNanos);
      }
    }
    if (fetch != null && nowNanos >= fetch.getPageDueNanos()) {
      String message = Methods.GET_MAP.name() + " to " + fetch.channel.getAddress() + " timed out";
      handleFailure(fetch, new RpcException(Code.TIMEOUT, message));
    }
    if (fetch == null && nowNanos >= getFetchDueNanos()) {
      if (replacedFetches.isAnswerExpected(nowNanos)) {
        nextFetchNanos = nowNanos + context.getHealthCheckIntervalNanos() / 2;
      } else {
        startFetch();
      }
    }
    if (fetch != null && fetch.isLongPoll()) {
      checkLongPoll(fetch, nowNanos);
    } else if (fetch != null && fallbackNanos != Long.MAX_VALUE) {
      checkOptionalSource(fetch, nowNanos);
    }
    timer.runBy(
        Math.min(redirectFetchNanos, fetch == null ? getFetchDueNanos() : fetch.getPageDueNanos()));
  }

  /**
   * A recovery changes the map many times, and a long wait gains little from seeing each change.
   */
  private long getFetchDueNanos() {
    if (!waiters.isEmpty()) {
      return nextFetchNanos;
    }
    if (watchStartNanos == NOT_WATCHING) {
      return Long.MAX_VALUE;
    }
    // While every server is silent, their probes show when a poll is worth repeating.
    boolean isClusterSilent =
        silentPollCount > 0 && !isClusterDown && !channels.hasResponsiveServer();
    return Longs.max(
        nextFetchNanos,
        isClusterSilent ? lastStartNanos + 2 * context.tuning().longPollNanos() : 0,
        lastChangeNanos + RetrySchedule.getIntervalNanos(lastChangeNanos - watchStartNanos));
  }

  private void checkLongPoll(MapFetch poll, long nowNanos) {
    long lateNanos = context.tuning().lateNanos();
    long timeoutNanos =
        ExponentialBackoff.withMaxDoublings(lateNanos, 4).getDelayNanos(silentPollCount / 2);
    if (nowNanos - poll.startNanos < lateNanos) {
      timer.runBy(poll.startNanos + lateNanos);
    } else if (poll.checkSilenceNanos(nowNanos) < timeoutNanos) {
      timer.runBy(nowNanos + lateNanos);
    } else {
      channels.avoidServer(poll.channel.getAddress());
      silentPollCount++;
      endFetch(poll);
    }
  }

  /**
   * The last used server may have failed during an idle period, and a new client's random one may
   * be unreachable. The waiters need no particular server.
   */
  private void checkOptionalSource(MapFetch pending, long nowNanos) {
    if (nowNanos < fallbackNanos) {
      timer.runBy(fallbackNanos);
    } else if (!pending.hasReceivedFrame()) {
      channels.avoidServer(pending.channel.getAddress());
      needsOtherSource = true;
      endFetch(pending);
    }
  }

  private void startFetch() {
    GetMapRequest.Builder request =
        GetMapRequest.newBuilder().setRequireCurrent(waiters.needsCurrentMap());
    Set<String> missingTables = waiters.findMissingTables();
    if (missingTables.isEmpty()
        || (hasUnservedWatch && hasOutdatedRoutes() && !wasLastFetchRefresh)) {
      Set<String> cachedTables = new LinkedHashSet<>(waiters.findCachedTables());
      cachedTables.addAll(cache.getCachedTableNames());
      addTableNames(request.setVersion(cache.getOldestVersion()), cachedTables);
      wasLastFetchRefresh = true;
    } else {
      addTableNames(request, missingTables);
      wasLastFetchRefresh = false;
    }
    if (waiters.isEmpty()) {
      request
          .setWaitMillis(chooseWaitMillis())
          .setWaitsForServerChange(!needsAnyChange && silentPollCount == 0);
    }
    RpcChannel channel =
        silentPollCount > 0
            ? channels.chooseLastResponder(lastSource)
            : channels.choosePreferred(findPreferredSource(), lastSource);
    replacedPollChannel = null;
    isFetchFromAnnouncer = hasAnnouncedChange && channel == announcer;
    if (prefersBootstrapServer()) {
      serverListFetch = null;
    }
    fallbackNanos = computeFallbackNanos(channel);
    lastSource = channel.getAddress();
    MapFetch started =
        new MapFetch(
            context, channel, request.build(), failureRetries.getRequestTimeoutNanos() / 2);
    fetch = started;
    lastStartNanos = started.startNanos;
    context
        .loop()
        .observe(
            started.start(),
            response -> handleResponse(started, response),
            failure -> handleFailure(started, failure));
  }

  private long computeFallbackNanos(RpcChannel source) {
    long lateNanos = context.getNowNanos() + context.tuning().lateNanos();
    if (serverListFetch != null) {
      // On a slow link or in a busy process, this connection opens as slowly as the first one.
      return lateNanos + serverListFetch.durationNanos();
    }
    return prefersLastUsedServer() && source == channels.getLastUsedChannel()
        ? lateNanos
        : Long.MAX_VALUE;
  }

  /**
   * The HBase adapter's calls wait for a current map every few seconds. Its first source is the
   * server of the last read or write, so that they do not depend on an unrelated one.
   */
  private @Nullable RpcChannel findPreferredSource() {
    if (prefersBootstrapServer()) {
      return requireNonNull(serverListFetch).channel();
    }
    if (prefersLastUsedServer()) {
      return channels.getLastUsedChannel();
    }
    return hasAnnouncedChange && !needsOtherSource ? announcer : replacedPollChannel;
  }

  private boolean prefersBootstrapServer() {
    return serverListFetch != null
        && (needsOtherSource || cache.getVersion() <= MAX_SMALL_MAP_VERSION);
  }

  private boolean prefersLastUsedServer() {
    return waiters.needsCurrentMap() && !needsOtherSource;
  }

  private boolean hasOutdatedRoutes() {
    return cache.getOldestVersion() < cache.getVersion();
  }

  /** Adds the first {@code tableNames} that fit one request. Later fetches request the others. */
  private static void addTableNames(GetMapRequest.Builder request, Set<String> tableNames) {
    int remainingBytes = Methods.GET_MAP.maxRequestBytes() - MAX_SCALAR_FIELD_BYTES;
    for (String name : tableNames) {
      int sizeBytes =
          CodedOutputStream.computeStringSize(GetMapRequest.TABLE_NAMES_FIELD_NUMBER, name);
      if (sizeBytes <= remainingBytes) {
        request.addTableNames(name);
        remainingBytes -= sizeBytes;
      }
    }
  }

  /**
   * A server that fails during a poll is noticed only when that is overdue, so the first poll is
   * short. After a silent one the map has probably changed already.
   */
  private int chooseWaitMillis() {
    int longPollMillis = (int) NANOSECONDS.toMillis(context.tuning().longPollNanos());
    if (silentPollCount > 0) {
      return 1;
    }
    if (!needsAnyChange) {
      return (int) NANOSECONDS.toMillis(getEvictionPollNanos());
    }
    return wasLastPollEmpty ? longPollMillis : longPollMillis / 2;
  }

  private void handleResponse(MapFetch finished, GetMapResponse response) {
    if (finished == fetch) {
      endFetch(finished);
    } else if (isClosed
        || (response.getMap().getVersion() <= cache.getOldestVersion() && waiters.isEmpty())) {
      return;
    }
    long nowNanos = context.getNowNanos();
    failureRetries.recordProgress();
    prober.stopProbes();
    channels.clearFetchFailures();
    lastResponseNanos = nowNanos;
    isClusterDown = false;
    refusalCount = 0;
    silentPollCount = 0;
    MapUpdate update = response.getMap();
    List<String> deniedTables = response.getDeniedTableNamesList();
    // A server that has just started, or lost the coordinators, may be behind this client.
    boolean isCurrent = update.getVersion() > 0 && update.getVersion() >= cache.getVersion();
    boolean isChanged = isCurrent && update.getVersion() > cache.getOldestVersion();
    boolean isFirstMap = cache.getVersion() == 0;
    if (isCurrent) {
      List<Address> previousServers = cache.getLiveServers();
      cache.apply(listAnsweredTables(finished.request), deniedTables, update);
      channels.probeEvictedServers(previousServers, context.tuning().requestTimeoutNanos());
      hasAnnouncedChange = announcedVersion > cache.getOldestVersion();
      channels.identifyBootstrapServers();
      cache.recordTableAges(response.getAgeNanosByTableIdMap(), nowNanos);
      serverListFetch =
          isFirstMap && !waiters.findMissingTables().isEmpty()
              ? new ServerListFetch(finished.channel, nowNanos - finished.startNanos)
              : null;
    }
    if (isChanged) {
      lastChangeNanos = nowNanos;
      hasUnservedWatch &= hasOutdatedRoutes();
    }
    wasLastPollEmpty = finished.isLongPoll() && !isChanged;
    clock.addSample(response.getClusterTimeMillis(), nowNanos - finished.startNanos);
    lastFailure =
        clock.isSet()
            ? "the map of server=" + lastSource + " is at version " + update.getVersion()
            : "server=" + lastSource + " does not know the cluster time yet";
    if (isCurrent && cache.getVersion() >= minVersion) {
      waiters.completeAnswered(finished, deniedTables);
    }
    waiters.failThrough(nowNanos, new RpcException(Code.TIMEOUT, lastFailure));
    boolean isServerList = isFirstMap && serverListFetch != null;
    needsOtherSource = !isServerList && waiters.hasWaiterBefore(finished);
    // A bootstrap address may be another name of a server, which must not get two sockets.
    if (!cache.containsServer(finished.channel.getAddress())
        && !(isServerList && prefersBootstrapServer() && !waiters.isEmpty())) {
      finished.channel.disconnect();
    }
    if (needsOtherSource) {
      nextFetchNanos = staleRetries.recordRefusal(0, nowNanos);
    } else {
      staleRetries.recordProgress();
    }
    timer.runBy(getFetchDueNanos());
  }

  /** A delta cannot restore the routes that another answer has removed since the request. */
  private List<String> listAnsweredTables(GetMapRequest request) {
    return request.getTableNamesList().stream()
        .filter(name -> request.getVersion() == 0 || cache.getRoutes(name) != null)
        .toList();
  }

  private void handleFailure(MapFetch failed, IOException failure) {
    if (failed != fetch) {
      return;
    }
    endFetch(failed);
    long nowNanos = context.getNowNanos();
    lastFailure = String.valueOf(failure.getMessage());
    needsOtherSource = true;
    channels.recordFetchFailure(failed.channel.getAddress());
    boolean isSilentBootstrapServer = cache.getVersion() == 0 && isSilent(failed.channel, failure);
    if (isSilentBootstrapServer) {
      prober.startProbes(failureRetries.getRequestTimeoutNanos() / 2);
    }
    isClusterDown =
        RpcException.getCode(failure) == Code.CONNECTION_REFUSED && !channels.hasResponsiveServer();
    if (isClusterDown && cache.getVersion() > 0 && !channels.mayReachAnyServer()) {
      nextFetchNanos = nowNanos + chooseRestartPollNanos();
    } else if (isSilentBootstrapServer && channels.hasUntriedBootstrapServer()) {
      nextFetchNanos = nowNanos; // Its silence is no reason to wait longer for the next server.
    } else {
      nextFetchNanos = failureRetries.recordFailure(failure, nowNanos);
    }
    // With TLS 1.3, a server refuses a certificate only after the client's handshake has finished.
    boolean isRefused =
        RpcException.getCode(failure) == Code.PERMISSION_DENIED
            || failure.getCause() instanceof SSLHandshakeException;
    if (isClusterIncompatible(failure)) {
      cache.removeAllRoutes(); // Routed writes and reads now wait for the map, and fail with it.
      waiters.failThrough(Long.MAX_VALUE, new HandshakeException(lastFailure));
    } else if (!isRefused) {
      waiters.failThrough(nowNanos, new RpcException(Code.TIMEOUT, lastFailure));
    } else if (cache.getVersion() == 0
        ? channels.hasResponsiveBootstrapServer()
        : ++refusalCount < MAX_REFUSAL_COUNT && channels.hasResponsiveServer()) {
      nextFetchNanos = nowNanos; // The fault may be in that one server's certificates or clock.
    } else {
      waiters.failThrough(Long.MAX_VALUE, new RpcException(Code.PERMISSION_DENIED, lastFailure));
    }
    timer.runBy(getFetchDueNanos());
  }

  static boolean isSilent(RpcChannel channel, IOException failure) {
    Code code = RpcException.getCode(failure);
    return channel.getReceivedFrameCount() == 0
        && (code == Code.TIMEOUT || code == Code.UNREACHABLE);
  }

  /**
   * A restart takes seconds, so a backoff's first attempts would be wasted. For the same mean
   * delay, a nearly constant interval also needs fewer attempts than full jitter.
   */
  private long chooseRestartPollNanos() {
    long minNanos = Math.min(SECONDS.toNanos(1), context.deliveryTimeoutNanos() / 6);
    return minNanos + context.loop().getRandom().nextLong(minNanos / 2 + 1);
  }

  private void endFetch(MapFetch ended) {
    replacedFetches.add(ended);
    fetch = null;
    watchStartNanos = NOT_WATCHING;
    needsAnyChange = false;
    fetchListener.run();
  }
}
