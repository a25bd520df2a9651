package io.rowshard.server.standby;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.proto.ChangePage;
import io.rowshard.protocol.proto.ReadChangesRequest;
import io.rowshard.protocol.proto.ReadChangesRequest.RangeSpan;
import io.rowshard.protocol.proto.ReadChangesResponse;
import io.rowshard.protocol.proto.Replication;
import io.rowshard.protocol.proto.SourceProgress;
import io.rowshard.protocol.proto.SourceSpan;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.VerifyStandbyRequest;
import io.rowshard.protocol.proto.VerifyStandbyResponse;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.stream.ChangeFormat;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.runtime.StepTimer;
import io.rowshard.server.ServerContext;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.range.Range;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows one generation of a primary for this server's ranges of its standby table. It has one
 * request at a time for each of the primary's servers, which covers all spans there, and applies
 * the response before the next. Confined to the event loop.
 */
final class TablePuller {
  /** With ticks of 250 ms, a server that has no backlog gets two requests a second. */
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(400);

  /** A step visits all spans, so the responses within this time share one. */
  private static final long STEP_DELAY_NANOS = MILLISECONDS.toNanos(5);

  /** A range with a backlog refuses pages during each flush, which is far shorter than a tick. */
  private static final long REFUSAL_POLL_NANOS = MILLISECONDS.toNanos(20);

  private static final long SILENCE_TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(60);
  private static final long VERIFICATION_TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final int MIN_RESPONSE_BYTES = 1 << 10;
  private static final int MAX_RESPONSE_BYTES = 4 << 20;
  private static final int MAX_REQUEST_BYTES = Methods.READ_CHANGES.maxRequestBytes() / 2;

  /** A span of {@code range}, and its location in the primary. */
  private record Pull(Range range, SourceRoutes.Part part) {
    SourceProgress getProgress() {
      return part.span().getProgress();
    }

    boolean isStartOf(Verification verification) {
      return verification.startsIn(range, part.span());
    }
  }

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
  private final StepTimer timer;
  private final Map<Address, RpcChannel> channels = new LinkedHashMap<>();

  /** {@link Long#MAX_VALUE} while a request runs. Not iterated. */
  private final Map<Address, Long> dueNanosByServer = new HashMap<>();

  /**
   * The last failure of each range's keys on each server. The null server is for a range's own
   * refusal.
   */
  private final Map<Range, Map<@Nullable Address, String>> problems = new HashMap<>();

  /** From each server's last response. Not iterated. */
  private final Map<Address, Integer> demandBytesByServer = new HashMap<>();

  /** In their order of arrival. */
  private final List<Verification> verifications = new ArrayList<>();

  private List<Range> ranges = List.of();
  private boolean isClosed;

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
    ranges = openRanges;
    problems.keySet().retainAll(new HashSet<>(openRanges));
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
    return problems.getOrDefault(range, Map.of()).values().stream().findFirst().orElse("");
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
    Map<Address, List<Pull>> pullsByServer = new LinkedHashMap<>();
    ranges.forEach(range -> routeSpans(range, pullsByServer));
    List<Address> servers = new ArrayList<>(pullsByServer.keySet());
    servers.sort(comparingLong(this::getDueNanos));
    for (Address server : servers) {
      List<Pull> pulls = requireNonNull(pullsByServer.get(server));
      Verification verification =
          verifications.stream()
              .filter(each -> pulls.stream().anyMatch(pull -> pull.isStartOf(each)))
              .findFirst()
              .orElse(null);
      long dueNanos = getDueNanos(server);
      if (dueNanos <= loop.getMonotonicNanos()
          || (verification != null && verification.isNew && dueNanos != Long.MAX_VALUE)) {
        new Call(server, pulls, chooseByteLimit(server, servers.size()), verification).startCall();
      }
    }
  }

  /**
   * A request holds its limit of memory for a whole round trip. With equal limits, the servers with
   * little to send would delay one with a backlog, so each gets twice its last demand.
   */
  private int chooseByteLimit(Address server, int serverCount) {
    long maxBytes =
        Longs.constrainToRange(memory.getLimitBytes() / 2, MIN_RESPONSE_BYTES, MAX_RESPONSE_BYTES);
    long minBytes =
        Longs.constrainToRange(
            memory.getLimitBytes() / 4 / serverCount, MIN_RESPONSE_BYTES, maxBytes);
    long demandBytes = demandBytesByServer.getOrDefault(server, 0);
    // Only a large cell can need more than the maximum.
    return Ints.saturatedCast(
        demandBytes > maxBytes + ChangeFormat.MAX_EXCESS_BYTES
            ? demandBytes + maxBytes
            : Longs.constrainToRange(2 * demandBytes, minBytes, maxBytes));
  }

  private long getDueNanos(Address server) {
    return dueNanosByServer.getOrDefault(server, Long.MIN_VALUE);
  }

  private void routeSpans(Range range, Map<Address, List<Pull>> pullsByServer) {
    String refusal = pages.findRefusal(range);
    if (refusal != null) {
      timer.runBy(loop.getMonotonicNanos() + REFUSAL_POLL_NANOS);
    }
    Set<Address> servers = new HashSet<>();
    for (SourceSpan span : refusal == null ? range.listSourceSpans() : List.<SourceSpan>of()) {
      boolean isRouted =
          routes.cutSpan(
              span,
              part -> {
                servers.add(part.owner());
                pullsByServer
                    .computeIfAbsent(part.owner(), unused -> new ArrayList<>())
                    .add(new Pull(range, part));
              });
      if (!isRouted) {
        refusal = routes.getProblem();
        routes.requestRefresh();
      }
    }
    getProblems(range).keySet().retainAll(servers);
    if (refusal != null) {
      getProblems(range).put(null, refusal);
    }
  }

  private Map<@Nullable Address, String> getProblems(Range range) {
    return problems.computeIfAbsent(range, unused -> new LinkedHashMap<>(0));
  }

  void close() {
    isClosed = true;
    timer.close();
    verifications.forEach(verification -> verification.fail("has stopped following its primary"));
    List.copyOf(channels.values()).forEach(RpcChannel::disconnect);
  }

  /** One request, and the application of its pages. */
  private final class Call {
    private final Address server;
    private final List<Pull> pulls;
    private final int byteLimit;

    /** It uses the state of the first span, unless that is being copied. */
    private final @Nullable Verification verification;

    private final MemoryPool.Reservation reservation;
    private final long startNanos = loop.getMonotonicNanos();
    private final Map<Range, String> newProblems = new HashMap<>();
    private boolean hasBacklog;

    /** This cluster's time before the primary sampled its closed position. */
    private long sendMillis;

    private long sendNanos;

    /** At most one span is copied at a time, and the others that need a copy wait unread. */
    Call(Address server, List<Pull> candidates, int byteLimit, @Nullable Verification waiting) {
      this.server = server;
      this.byteLimit = byteLimit;
      List<Pull> copies =
          candidates.stream().filter(pull -> pull.getProgress().hasCopyPoint()).toList();
      Pull copy =
          copies.stream()
              .filter(
                  pull ->
                      !pull.getProgress().getRestarts()
                          && !getProblems(pull.range).containsKey(server))
              .findFirst()
              .orElseGet(
                  () ->
                      copies.isEmpty()
                          ? null
                          : copies.get(loop.getRandom().nextInt(copies.size())));
      verification = copy == null ? waiting : null;
      Pull first =
          copy != null || waiting == null
              ? copy
              : candidates.stream()
                  .filter(pull -> pull.isStartOf(waiting))
                  .findFirst()
                  .orElseThrow();
      if (waiting != null) {
        waiting.isNew = false;
      }
      // A verification also reads a page of its own range, which has half of the limit.
      reservation = memory.reserve(tableId, verification == null ? byteLimit : byteLimit * 3L / 2);
      // The spans that are furthest behind come first, because a response may omit the last ones.
      pulls =
          Stream.concat(
                  Stream.ofNullable(first),
                  candidates.stream()
                      .filter(pull -> !pull.equals(first) && !pull.getProgress().getRestarts())
                      .sorted(comparingLong(pull -> pull.getProgress().getPosition())))
              .toList();
    }

    void startCall() {
      dueNanosByServer.put(server, Long.MAX_VALUE);
      loop.observe(reservation.awaitGrant(), unused -> sendRequest());
    }

    private void sendRequest() {
      if (!isCurrent()) {
        finish();
        return;
      }
      sendMillis = clock.getTimestampMillis();
      sendNanos = loop.getMonotonicNanos();
      loop.observe(
          getChannel(server)
              .callWhileResponsive(
                  Methods.READ_CHANGES,
                  buildRequest(),
                  SILENCE_TIMEOUT_NANOS / 2,
                  SILENCE_TIMEOUT_NANOS / 2,
                  CALL_TIMEOUT_NANOS),
          response -> {
            if (response.getStreamMismatch()) {
              fail("server=" + server + " of the primary lacks this replication");
            } else {
              demandBytesByServer.put(server, response.getDemandBytes());
              sourceOffsetMillis =
                  OptionalLong.of(response.getTimeMillis() - NANOSECONDS.toMillis(sendNanos));
              applyPages(response, 0);
            }
          },
          failure -> fail("server=" + server + " of the primary: " + failure.getMessage()));
    }

    private ReadChangesRequest buildRequest() {
      ReadChangesRequest.Builder request =
          ReadChangesRequest.newBuilder()
              .setTableId(routes.getTableId())
              .setReplicationId(replication.getReplicationId())
              .setGeneration(replication.getGeneration())
              .setByteLimit(byteLimit);
      for (int index = 0, sizeBytes = 0;
          index < pulls.size() && sizeBytes < MAX_REQUEST_BYTES;
          index++) {
        SourceRoutes.Part part = pulls.get(index).part;
        SourceProgress progress = part.span().getProgress();
        RangeSpan.Builder span =
            request
                .addSpansBuilder()
                .setRangeId(part.rangeId())
                .setRestarts(progress.getRestarts());
        span.getSpanBuilder()
            .setStartKey(part.span().getStartKey())
            .setEndKey(part.span().getEndKey())
            .setPosition(progress.getPosition())
            .setTermId(progress.getTermId());
        if (index == 0 && verification != null) {
          span.setCopyPoint(verification.getStart());
        } else if (index == 0 && progress.hasCopyPoint()) {
          span.setCopyPoint(progress.getCopyPoint());
        }
        sizeBytes += span.build().getSerializedSize();
      }
      return request.build();
    }

    private void fail(String reason) {
      pulls.forEach(pull -> newProblems.put(pull.range, reason));
      refreshRoutes();
      finish();
    }

    private void refreshRoutes() {
      if (isCurrent()) {
        routes.requestRefresh();
      }
    }

    private StandbySink.SourceTimes getSourceTimes(ReadChangesResponse response) {
      // The earlier time has passed at the sample, unless the clocks of both clusters are ahead.
      long watermarkMillis = Math.min(response.getWatermarkMillis(), sendMillis);
      TableInfo table = getTable();
      return new StandbySink.SourceTimes(
          watermarkMillis,
          response.hasRowCutoffMillis()
              ? response.getRowCutoffMillis()
              : TableExpiry.computeRowCutoffMillis(
                  table,
                  Math.min(watermarkMillis, table.getReplication().getRetentionTimeMillis())));
    }

    private void applyPages(ReadChangesResponse response, int firstIndex) {
      int pageCount = Math.min(response.getPagesCount(), pulls.size());
      for (int index = firstIndex; index < pageCount && isCurrent(); index++) {
        Pull pull = pulls.get(index);
        ChangePage page = response.getPages(index);
        if (pull.range.getState() != Range.State.OPEN) {
          continue;
        }
        StandbySink sink = RangeProgresses.getSink(pull.range);
        if (page.getStatus() == ChangePage.Status.OK) {
          hasBacklog |= !page.getComplete() || page.hasState();
          metrics.standbyBytes.increment(
              (double) page.getChanges().size() + page.getState().getEntries().size());
          int nextIndex = index + 1;
          loop.observe(
              pages
                  .logPage(
                      pull.range,
                      sink.startPage(pull.part.span(), page, getSourceTimes(response)),
                      TablePuller.this::isCurrent)
                  .thenCompose(unused -> verifyPage(pull, page)),
              unused -> applyPages(response, nextIndex),
              failure -> {
                newProblems.put(
                    pull.range, pull.range + " cannot apply a page: " + failure.getMessage());
                applyPages(response, nextIndex);
              });
          return;
        }
        if (page.getStatus() == ChangePage.Status.EXPIRED) {
          metrics.standbyResyncs.increment();
          hasBacklog = true;
          sink.restartCopy(pull.part.span());
        } else {
          // After a loss or a rollback, the standby may have the better copy, so it only waits.
          newProblems.put(pull.range, "the primary reports: " + page.getReason());
          refreshRoutes();
        }
      }
      hasBacklog |= response.getDemandBytes() > 0 && pageCount < pulls.size();
      finish();
    }

    private CompletableFuture<?> verifyPage(Pull pull, ChangePage page) {
      return verification != null && page.hasState() && isCurrent()
          ? verification.comparePage(pull.part.span(), page, byteLimit / 2)
          : CompletableFuture.completedFuture(null);
    }

    private void finish() {
      reservation.release();
      pulls.forEach(
          pull ->
              getProblems(pull.range)
                  .compute(server, (unused, old) -> newProblems.get(pull.range)));
      long nowNanos = loop.getMonotonicNanos();
      boolean isUrgent = hasBacklog && newProblems.size() < pulls.size();
      dueNanosByServer.put(server, isUrgent ? nowNanos : startNanos + POLL_INTERVAL_NANOS);
      if (isUrgent && !isClosed) {
        timer.runBy(nowNanos + STEP_DELAY_NANOS);
      }
    }
  }
}
