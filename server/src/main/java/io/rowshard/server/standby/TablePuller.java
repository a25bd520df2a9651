package io.rowshard.server.standby;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.proto.ChangePage;
import io.rowshard.protocol.proto.ReadChangesRequest;
import io.rowshard.protocol.proto.ReadChangesResponse;
import io.rowshard.protocol.proto.Replication;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.VerifyStandbyRequest;
import io.rowshard.protocol.proto.VerifyStandbyResponse;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.runtime.StepTimer;
import io.rowshard.server.ServerContext;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.range.Range;
import io.rowshard.server.standby.PullBatch.Pull;
import io.rowshard.server.write.PageLogger;
import io.rowshard.storage.StandbySink;
import io.rowshard.storage.StorageClock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Follows one generation of a primary for this server's ranges of its standby table. It has one
 * request at a time for each of the primary's servers, which covers the next spans there, and
 * applies the response before the next. Confined to the event loop.
 */
final class TablePuller {
  /** With ticks of 250 ms, a server that has no backlog gets two requests a second. */
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(400);

  /** A step visits all servers, so the responses within this time share one. */
  private static final long STEP_DELAY_NANOS = MILLISECONDS.toNanos(5);

  /** A range with a backlog refuses pages during each flush, which is far shorter than a tick. */
  private static final long REFUSAL_POLL_NANOS = MILLISECONDS.toNanos(20);

  private static final long SILENCE_TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(60);

  /** A large cell cannot be divided, so a call's timeout also allows this long for each byte. */
  private static final long TIMEOUT_NANOS_PER_BYTE = SECONDS.toNanos(1) / (16 << 10);

  private static final long VERIFICATION_TIMEOUT_NANOS = SECONDS.toNanos(10);

  private record PendingVerification(Verification verification, Pull pull) {}

  private final EventLoop loop;
  private final StorageClock clock;
  private final ClusterMap map;
  private final int tableId;
  private final Replication replication;
  private final PageLogger pages;
  private final MemoryPool memory;
  private final ServerMetrics metrics;
  private final ClusterNetwork network;
  private final SourceRoutes routes;
  private final SourceIntervals intervals;
  private final StepTimer timer;
  private final Map<Address, RpcChannel> channels = new LinkedHashMap<>();

  /** In their order of arrival. */
  private final List<Verification> verifications = new ArrayList<>();

  private boolean isClosed;

  /** The highest row cutoff that a server of the primary has sent. */
  private long sourceCutoffMillis;

  /** An upper bound of the primary's time less the monotonic time, from the last response. */
  private OptionalLong sourceOffsetMillis = OptionalLong.empty();

  /** {@code memory} bounds the responses of all tables, which get it in turn. */
  TablePuller(ServerContext context, TableInfo table, PageLogger pages, MemoryPool memory) {
    loop = context.loop();
    clock = context.clock();
    map = context.map();
    metrics = context.metrics();
    tableId = table.getTableId();
    replication = table.getReplication();
    this.pages = pages;
    this.memory = memory;
    network = context.network().createForOtherCluster(replication.getPeerClusterId());
    routes = new SourceRoutes(loop, this::getTable, this::getChannel);
    intervals = new SourceIntervals(routes);
    timer = new StepTimer(loop, this::sendRequests);
  }

  private TableInfo getTable() {
    return requireNonNull(map.getTable(tableId));
  }

  private RpcChannel getChannel(Address address) {
    return channels.computeIfAbsent(address, unused -> new RpcChannel(loop, network, address));
  }

  /**
   * Returns whether the table still follows the same generation. The answer must precede each
   * record.
   */
  boolean isCurrent() {
    TableInfo table = getTable();
    return !isClosed
        && ReplicationRoles.appliesChanges(table)
        && table.getReplication().getReplicationId() == replication.getReplicationId()
        && table.getReplication().getGeneration() == replication.getGeneration();
  }

  /** Call this at each tick. */
  void pollRanges(List<Range> openRanges) {
    intervals.setRanges(openRanges);
    sendRequests();
  }

  /** See {@link StandbyService#estimateSourceTimeMillis}. */
  long estimateSourceTimeMillis() {
    return sourceOffsetMillis.isPresent() && isCurrent()
        ? NANOSECONDS.toMillis(loop.getMonotonicNanos()) + sourceOffsetMillis.getAsLong()
        : Long.MAX_VALUE;
  }

  /** Returns why {@code range} does not advance, or an empty string. */
  String findProblem(Range range) {
    String refusal = pages.findRefusal(range);
    return refusal != null ? refusal : intervals.findProblem(range);
  }

  void addVerification(
      Range range, VerifyStandbyRequest request, Responder<VerifyStandbyResponse> responder) {
    long nowNanos = loop.getMonotonicNanos();
    verifications.add(
        new Verification(range, request, responder, nowNanos + VERIFICATION_TIMEOUT_NANOS));
    timer.runBy(nowNanos + STEP_DELAY_NANOS);
  }

  private void expireVerifications() {
    for (Verification verification : verifications) {
      Range range = verification.range;
      if (range.getState() != Range.State.OPEN) {
        verification.fail("is not open");
      } else if (loop.getMonotonicNanos() > verification.deadlineNanos) {
        String problem = findProblem(range);
        verification.fail(
            problem.isEmpty()
                ? "is being copied, or is behind its primary"
                : "does not advance: " + problem);
      }
    }
    verifications.removeIf(Verification::isAnswered);
  }

  private void sendRequests() {
    expireVerifications();
    if (!isCurrent()) {
      return;
    }
    intervals.updateRoutes();
    Map<Address, PendingVerification> verificationsByServer = routeVerifications();
    for (SourceServer server : intervals.getServers()) {
      PendingVerification pending = verificationsByServer.get(server.address);
      if (!server.hasRunningCall
          && ((pending != null && pending.verification.isNew) || hasDueInterval(server))) {
        new Call(server, pending).startCall();
      }
    }
  }

  /** Returns the first verification that each server can serve now. The map is not iterated. */
  private Map<Address, PendingVerification> routeVerifications() {
    Map<Address, PendingVerification> verificationsByServer = new HashMap<>();
    for (Verification verification : verifications) {
      for (SourceInterval interval : intervals.listIntervals(verification.range)) {
        if (admitsPages(interval)) {
          interval.listSpans().stream()
              .filter(verification::startsIn)
              .map(span -> new Pull(interval, span, verification.getStart()))
              .forEach(
                  pull ->
                      verificationsByServer.putIfAbsent(
                          interval.part.owner(), new PendingVerification(verification, pull)));
        }
      }
    }
    return verificationsByServer;
  }

  private boolean hasDueInterval(SourceServer server) {
    long nowNanos = loop.getMonotonicNanos();
    return server.intervals.stream()
        .anyMatch(interval -> interval.dueNanos <= nowNanos && admitsPages(interval));
  }

  private boolean admitsPages(SourceInterval interval) {
    boolean isRefused = pages.findRefusal(interval.range) != null;
    if (isRefused) {
      timer.runBy(loop.getMonotonicNanos() + REFUSAL_POLL_NANOS);
    }
    return !isRefused;
  }

  void close() {
    isClosed = true;
    timer.close();
    verifications.forEach(verification -> verification.fail("has stopped following its primary"));
    List.copyOf(channels.values()).forEach(RpcChannel::disconnect);
  }

  /** One request, and the application of its pages. */
  private final class Call {
    private final SourceServer server;
    private final PullBatch batch;
    private final List<Pull> pulls;
    private final int byteLimit;

    /** It uses the state of the first span. */
    private final @Nullable Verification verification;

    private final MemoryPool.Reservation reservation;
    private final long startNanos = loop.getMonotonicNanos();

    // Neither is iterated.
    private final Map<SourceInterval, String> problems = new HashMap<>();
    private final Set<SourceInterval> intervalsWithBacklog = new HashSet<>();

    /** This cluster's time before the primary sampled its closed position. */
    private long sendMillis;

    private long sendNanos;

    /** {@link #sourceCutoffMillis} before the primary sampled its closed position. */
    private long earlierCutoffMillis;

    Call(SourceServer server, @Nullable PendingVerification pending) {
      this.server = server;
      byteLimit = server.limit.chooseBytes(memory.getLimitBytes(), intervals.getServers().size());
      batch =
          new PullBatch(
              server,
              TablePuller.this::admitsPages,
              pending == null ? null : pending.pull,
              byteLimit,
              startNanos);
      pulls = batch.getPulls();
      verification = pending != null && batch.isVerifying() ? pending.verification : null;
      if (pending != null) {
        pending.verification.isNew = false;
      }
      // A verification also reads a page of its own range, which has half of the limit.
      reservation = memory.reserve(tableId, verification == null ? byteLimit : byteLimit * 3L / 2);
    }

    void startCall() {
      server.hasRunningCall = true;
      loop.observe(reservation.awaitGrant(), unused -> sendRequest());
    }

    private void sendRequest() {
      if (!isCurrent() || pulls.isEmpty()) {
        finish(0);
        return;
      }
      sendMillis = clock.getTimestampMillis();
      sendNanos = loop.getMonotonicNanos();
      earlierCutoffMillis = sourceCutoffMillis;
      loop.observe(
          getChannel(server.address)
              .callWhileResponsive(
                  Methods.READ_CHANGES,
                  buildRequest(),
                  SILENCE_TIMEOUT_NANOS / 2,
                  SILENCE_TIMEOUT_NANOS / 2,
                  CALL_TIMEOUT_NANOS + byteLimit * TIMEOUT_NANOS_PER_BYTE),
          response -> {
            String missingRule =
                isCurrent() ? SourceRules.findMissingRule(response, getTable()) : null;
            if (response.getStreamMismatch()) {
              fail("server=" + server.address + " of the primary lacks this replication");
            } else if (missingRule != null) {
              fail(
                  "the standby's coordinator has not copied the %s of server=%s of the primary"
                      .formatted(missingRule, server.address));
            } else {
              server.problem = "";
              sourceCutoffMillis = Math.max(sourceCutoffMillis, response.getRowCutoffMillis());
              server.limit.recordResponse(
                  byteLimit,
                  response.getSerializedSize(),
                  response.getDemandBytes(),
                  loop.getMonotonicNanos() - sendNanos);
              sourceOffsetMillis =
                  OptionalLong.of(response.getTimeMillis() - NANOSECONDS.toMillis(sendNanos));
              applyPages(response, 0);
            }
          },
          failure -> {
            if (RpcException.getCode(failure) == RpcException.Code.TIMEOUT) {
              server.limit.recordTimeout(byteLimit);
            }
            fail("server=" + server.address + " of the primary: " + failure.getMessage());
          });
    }

    private ReadChangesRequest buildRequest() {
      return ReadChangesRequest.newBuilder()
          .setTableId(routes.getTableId())
          .setReplicationId(replication.getReplicationId())
          .setGeneration(replication.getGeneration())
          .setByteLimit(byteLimit)
          .addAllSpans(Lists.transform(pulls, Pull::toMessage))
          .build();
    }

    private void fail(String reason) {
      server.problem = reason;
      server.intervals.forEach(interval -> interval.dueNanos = startNanos + POLL_INTERVAL_NANOS);
      refreshRoutes();
      releaseResources();
    }

    private void refreshRoutes() {
      if (isCurrent()) {
        routes.requestRefresh();
      }
    }

    private StandbySink.SourceTimes getSourceTimes(ReadChangesResponse response) {
      // The earlier time has passed at the sample, unless the clocks of both clusters are ahead.
      long watermarkMillis = Math.min(response.getWatermarkMillis(), sendMillis);
      return new StandbySink.SourceTimes(
          watermarkMillis,
          SourceRules.chooseRowCutoffMillis(
              response, getTable(), watermarkMillis, earlierCutoffMillis),
          response.getKeyCutoffMillis());
    }

    private void applyPages(ReadChangesResponse response, int firstIndex) {
      int pageCount = Math.min(response.getPagesCount(), pulls.size());
      for (int index = firstIndex; index < pageCount && isCurrent(); index++) {
        Pull pull = pulls.get(index);
        ChangePage page = response.getPages(index);
        SourceInterval interval = pull.interval();
        if (interval.range.getState() != Range.State.OPEN) {
          continue;
        }
        StandbySink sink = RangeProgresses.getSink(interval.range);
        if (page.getStatus() == ChangePage.Status.EXPIRED) {
          metrics.standbyResyncs.increment();
          intervalsWithBacklog.add(interval);
          sink.restartCopy(pull.span());
        } else if (page.getStatus() != ChangePage.Status.OK) {
          // After a loss or a rollback, the standby may have the better copy, so it only waits.
          problems.put(interval, "the primary reports: " + page.getReason());
          refreshRoutes();
        } else if (pull.getProgress().getRestarts() && !page.hasState()) {
          intervalsWithBacklog.add(interval); // The rows stay readable until their copy can begin.
        } else {
          if (!page.getComplete() || page.hasState() || pull.getProgress().hasCopyPoint()) {
            intervalsWithBacklog.add(interval);
          }
          metrics.standbyBytes.increment(
              (double) page.getChanges().size() + page.getState().getEntries().size());
          int nextIndex = index + 1;
          loop.observe(
              pages
                  .logPage(
                      interval.range,
                      sink.startPage(pull.span(), page, getSourceTimes(response)),
                      TablePuller.this::isCurrent)
                  .thenCompose(unused -> verifyPage(pull, page)),
              unused -> applyPages(response, nextIndex),
              failure -> {
                problems.put(
                    interval, interval.range + " cannot apply a page: " + failure.getMessage());
                applyPages(response, nextIndex);
              });
          return;
        }
      }
      finish(pageCount);
    }

    private CompletableFuture<?> verifyPage(Pull pull, ChangePage page) {
      return verification != null && page.hasState() && isCurrent()
          ? verification.comparePage(pull.span(), page, byteLimit / 2)
          : CompletableFuture.completedFuture(null);
    }

    /** The intervals without a page keep their place at the start of the next request. */
    private void finish(int pageCount) {
      long nowNanos = loop.getMonotonicNanos();
      List<Pull> unansweredPulls = pulls.subList(pageCount, pulls.size());
      Iterables.concat(unansweredPulls, batch.getOmittedPulls())
          .forEach(pull -> intervalsWithBacklog.add(pull.interval()));
      for (int index = 0; index < pageCount; index++) {
        Pull pull = pulls.get(index);
        SourceInterval interval = pull.interval();
        interval.problem = problems.getOrDefault(interval, "");
        boolean isUrgent = interval.problem.isEmpty() && intervalsWithBacklog.contains(interval);
        interval.dueNanos = isUrgent ? nowNanos : startNanos + POLL_INTERVAL_NANOS;
        // The copy that got the most of the response continues in the next request.
        if (!isUrgent || index > 0 || !pull.getProgress().hasCopyPoint()) {
          server.moveToEnd(interval);
        }
      }
      batch.getOmittedPulls().stream()
          .filter(pull -> pull.getProgress().getRestarts())
          .forEach(pull -> server.moveToEnd(pull.interval()));
      releaseResources();
      if (!isClosed && hasDueInterval(server)) {
        timer.runBy(nowNanos + STEP_DELAY_NANOS);
      }
    }

    private void releaseResources() {
      reservation.release();
      server.hasRunningCall = false;
    }
  }
}
