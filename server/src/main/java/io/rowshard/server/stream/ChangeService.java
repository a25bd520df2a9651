package io.rowshard.server.stream;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.rowshard.protocol.KeyBound;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.proto.ChangePage;
import io.rowshard.protocol.proto.ChangePage.Status;
import io.rowshard.protocol.proto.ChangeSpan;
import io.rowshard.protocol.proto.LossBound;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.ReadChangesRequest;
import io.rowshard.protocol.proto.ReadChangesRequest.Mode;
import io.rowshard.protocol.proto.ReadChangesRequest.RangeSpan;
import io.rowshard.protocol.proto.ReadChangesResponse;
import io.rowshard.protocol.proto.Replication;
import io.rowshard.protocol.proto.StatePage;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.protocol.stream.ChangeFormat;
import io.rowshard.protocol.stream.TickTerms;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.runtime.SlicedExecutor;
import io.rowshard.server.ServerContext;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.admission.Admission;
import io.rowshard.server.admission.ClientAccount;
import io.rowshard.server.range.Grants;
import io.rowshard.server.range.Range;
import io.rowshard.server.range.RangeTable;
import io.rowshard.server.range.ReplayPriority;
import io.rowshard.server.standby.RangeProgresses;
import io.rowshard.server.standby.SourceRules;
import io.rowshard.server.standby.StandbyService;
import io.rowshard.server.write.GroupCommitter;
import io.rowshard.storage.ChangeRead;
import io.rowshard.storage.ChangeSource;
import io.rowshard.storage.PositionAllocator;
import io.rowshard.storage.StorageClock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Serves the changes of one log's ranges. A request samples the <em>closed position</em>, and then
 * waits like a read. Once every record up to that position has committed and the log is known to be
 * unfenced, no owner can ever add a change at or below it. Confined to the event loop.
 */
public final class ChangeService {
  private static final int MAX_RESPONSE_BYTES = 4 << 20;

  /** A request joins the open group, which writes normally make due much earlier. */
  private static final long MAX_GROUP_DELAY_NANOS = MILLISECONDS.toNanos(50);

  /** A span is read in one step of the loop. */
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** A request yields to other work after this many bytes. */
  private static final int STEP_BYTES = 128 << 10;

  /** The charge for a span without changes. */
  private static final int SPAN_BYTES = 256;

  private final EventLoop loop;
  private final StorageClock clock;
  private final ClusterMap map;
  private final Admission admission;
  private final PositionAllocator positions;
  private final ServerMetrics metrics;
  private final RangeTable ranges;
  private final GroupCommitter groups;
  private final StandbyService standbys;
  private final SlicedExecutor steps;

  public ChangeService(
      ServerContext context, RangeTable ranges, GroupCommitter groups, StandbyService standbys) {
    loop = context.loop();
    clock = context.clock();
    map = context.map();
    admission = context.admission();
    positions = context.engine().getPositions();
    metrics = context.metrics();
    this.ranges = ranges;
    this.groups = groups;
    this.standbys = standbys;
    steps = new SlicedExecutor(loop);
  }

  public void handleRead(ReadChangesRequest request, Responder<ReadChangesResponse> responder) {
    metrics.changeRequests.increment();
    if (request.getByteLimit() <= 0 || request.getMode() == Mode.UNRECOGNIZED) {
      responder.fail(
          Code.INVALID_ARGUMENT,
          "byte_limit=%d must be positive, and mode=%d must be known"
              .formatted(request.getByteLimit(), request.getModeValue()));
      return;
    }
    if (request.getReplicationId() != 0
        && !responder.getCaller().role().includes(PeerIdentity.Role.ADMIN)) {
      responder.fail(
          Code.PERMISSION_DENIED, "replication_id needs the certificate of a node or an admin");
      return;
    }
    long poolShareBytes = admission.getBudget().responses().getLimitBytes() / 8;
    long byteLimit = Longs.min(request.getByteLimit(), MAX_RESPONSE_BYTES, poolShareBytes);
    // A page's array can have twice its length.
    long reservedBytes = (hasCopyPoint(request) ? 4 : 2) * byteLimit + request.getSerializedSize();
    ClientAccount client = admission.getAccount(responder.getPeer());
    if (!admission.admitsResponse(client, reservedBytes)) {
      admission.refuseAsOverloaded(responder, "there is no memory for more changes");
      return;
    }
    client.reserveResponse(reservedBytes);
    groups.holdForAllRecords(
        new Call(request, responder, byteLimit, () -> client.releaseResponse(reservedBytes)),
        loop.getMonotonicNanos() + MAX_GROUP_DELAY_NANOS);
  }

  private static boolean hasCopyPoint(ReadChangesRequest request) {
    return request.getReplicationId() != 0
        && request.getSpansCount() > 0
        && request.getSpans(0).hasCopyPoint();
  }

  /** Returns whether the last loss of {@code range} is one that its standby was created with. */
  private static boolean precedesReplication(Range range) {
    return range.getLossBound().getLossNumber()
        <= range.getTable().getReplication().getKnownLossNumber();
  }

  /** Within a generation of a replication, the primary's stream cannot change. */
  private static boolean hasRequestedStream(TableInfo table, ReadChangesRequest request) {
    if (request.getReplicationId() == 0) {
      return table.hasChangeStream()
          && table.getChangeStream().getStreamId() == request.getStreamId();
    }
    return ReplicationRoles.isSource(table)
        && table.getReplication().getReplicationId() == request.getReplicationId()
        && table.getReplication().getGeneration() == request.getGeneration();
  }

  /** A range has pending records until it is open, and another owner may follow its release. */
  private static boolean servesChanges(Range range) {
    return range.isReadable();
  }

  private static boolean containsSpan(RangeRecord range, ChangeSpan span) {
    return new KeyBound(span.getStartKey()).compareTo(new KeyBound(range.getStartKey())) >= 0
        && (range.getEndKey().isEmpty()
            || (!span.getEndKey().isEmpty()
                && new KeyBound(span.getEndKey()).compareTo(new KeyBound(range.getEndKey())) <= 0));
  }

  /** One request. It reads its spans in order, until its bytes are used up. */
  private final class Call implements GroupCommitter.Waiter {
    private final ReadChangesRequest request;
    private final Responder<ReadChangesResponse> responder;
    private final Runnable releaseMemory;
    private final long closedPosition = positions.getLastPosition();
    private final ReadChangesResponse.Builder response = ReadChangesResponse.newBuilder();

    /** For each span, its range if that served changes when the position was sampled. */
    private final List<@Nullable Range> sampledRanges = new ArrayList<>();

    /** For each span, the position up to which it is read. */
    private final long[] endPositions;

    private final long byteLimit;
    private long remainingBytes;
    private long pageBytes;
    private long stateBytes;

    /** By the index of the span: the entries as of the closed position, for a standby. */
    private final Map<Integer, CompletableFuture<StatePage>> states = new HashMap<>();

    Call(
        ReadChangesRequest request,
        Responder<ReadChangesResponse> responder,
        long byteLimit,
        Runnable releaseMemory) {
      this.request = request;
      this.responder = responder;
      this.releaseMemory = releaseMemory;
      this.byteLimit = byteLimit;
      remainingBytes = byteLimit;
      // The estimate of the cluster time can be ahead of every clock, and so of later writes.
      response.setTimeMillis(
          Math.min(
              clock.getTimestampMillis(), standbys.estimateSourceTimeMillis(request.getTableId())));
      response.setWatermarkMillis(response.getTimeMillis());
      TableInfo table = map.getTable(request.getTableId());
      if (table != null && request.getReplicationId() != 0) {
        SourceRules.addRules(response, table, clock.getExpiryTimeMillis());
      } else if (table != null && ReplicationRoles.hasRole(table, Replication.Role.DRAINING)) {
        response.clearWatermarkMillis();
      }
      endPositions = new long[request.getSpansCount()];
      for (RangeSpan span : request.getSpansList()) {
        Range range = ranges.find(span.getRangeId());
        if (range != null && servesChanges(range) && ReplicationRoles.isStandby(range.getTable())) {
          response.setWatermarkMillis(
              Math.min(
                  response.getWatermarkMillis(),
                  RangeProgresses.describeRange(range).getWatermarkMillis()));
        }
        endPositions[sampledRanges.size()] =
            range != null && servesChanges(range) && request.getReplicationId() == 0
                ? Math.min(closedPosition, StateScans.getReaderPosition(range))
                : closedPosition;
        sampledRanges.add(range != null && servesChanges(range) ? range : null);
      }
      if (hasCopyPoint(request)) {
        readStates();
      }
    }

    /** The states get half of the limit. Each but the first must fit in what that leaves. */
    private void readStates() {
      int limitBytes = (int) (byteLimit + 1) / 2;
      long freeBytes = limitBytes;
      for (int index = 0;
          index < Math.min(request.getSpansCount(), ChangeFormat.MAX_STATE_COUNT)
              && request.getSpans(index).hasCopyPoint();
          index++) {
        RangeSpan span = request.getSpans(index);
        Range range = sampledRanges.get(index);
        if (range != null && hasRequestedStream(range.getTable(), request)) {
          ChangeSource source = requireNonNull(range.getStore().getChanges());
          long rangeBytes = source.estimateStateBytes();
          if (index == 0 || rangeBytes < freeBytes) {
            freeBytes -= rangeBytes;
            states.put(index, source.readState(span.getSpan(), span.getCopyPoint(), limitBytes));
          }
        }
      }
    }

    @Override
    public void onAbort() {
      fail(Code.WRONG_OWNER, "the server's log was closed");
    }

    /** The replies of the group's writes go first. */
    @Override
    public void onCommit() {
      steps.execute(this::readSpans);
    }

    private void fail(Code code, String message) {
      releaseMemory.run();
      responder.fail(code, message);
    }

    private void readSpans() {
      TableInfo table = map.getTable(request.getTableId());
      if (table == null || !hasRequestedStream(table, request)) {
        response.clear().setStreamMismatch(true);
        sendResponse();
        return;
      }
      String denial = Grants.findReadDenial(responder.getCaller(), table);
      if (denial != null) {
        fail(Code.PERMISSION_DENIED, denial);
        return;
      }
      long yieldBytes = remainingBytes - STEP_BYTES;
      while (response.getPagesCount() < request.getSpansCount() && remainingBytes > 0) {
        if (remainingBytes < yieldBytes) {
          steps.execute(this::readSpans);
          return;
        }
        RangeSpan span = request.getSpans(response.getPagesCount());
        Range range = sampledRanges.get(response.getPagesCount());
        if (range != null
            && (range.getTableId() != request.getTableId()
                || !containsSpan(range.getRecord(), span.getSpan()))) {
          fail(
              Code.INVALID_ARGUMENT,
              "a span of table_id=%d is outside %s".formatted(request.getTableId(), range));
          return;
        }
        CompletableFuture<ChangePage.Builder> page =
            range == null || !servesChanges(range)
                ? completedFuture(describeUnavailability(span.getRangeId()))
                : readVerifiedSpan(range, span).thenCompose(this::addState);
        boolean isAsynchronous = !page.isDone();
        CompletableFuture<StatePage> state = states.get(response.getPagesCount());
        loop.observe(
            page,
            built -> addPage(built, isAsynchronous),
            failure ->
                addPage(
                    createFailure(
                        Status.UNAVAILABLE,
                        (state != null && state.isCompletedExceptionally()
                                ? "a run"
                                : "a change file")
                            + " is unreadable: "
                            + failure.getMessage()),
                    isAsynchronous));
        if (isAsynchronous) {
          return;
        }
      }
      sendResponse();
    }

    private CompletableFuture<ChangePage.Builder> addState(ChangePage.Builder page) {
      CompletableFuture<StatePage> state = states.get(response.getPagesCount());
      if (state == null || !page.getComplete()) {
        return completedFuture(page);
      }
      return state.thenApply(
          entries -> {
            remainingBytes -= entries.getEntries().size();
            stateBytes += entries.getEntries().size();
            return page.setState(entries);
          });
    }

    private void addPage(ChangePage.Builder page, boolean resumesCall) {
      remainingBytes -= SPAN_BYTES;
      pageBytes += page.getChanges().size() + page.getState().getEntries().size();
      // The state counts twice, because it gets half of the limit.
      response.setDemandBytes(
          Ints.saturatedCast(
              Math.max(byteLimit - remainingBytes, pageBytes)
                  + Math.min(stateBytes, byteLimit / 2)));
      if (request.getReplicationId() != 0
          && pageBytes - request.getByteLimit() > ChangeFormat.MAX_EXCESS_BYTES) {
        remainingBytes = 0; // The standby must first reserve memory for this page.
      } else {
        metrics.changeBytes.increment(page.getChanges().size());
        response.addPages(page);
      }
      if (resumesCall) {
        steps.execute(this::readSpans);
      }
    }

    private void sendResponse() {
      releaseMemory.run();
      responder.respond(response.build());
    }

    private ChangePage.Builder describeUnavailability(long rangeId) {
      Range range = ranges.find(rangeId);
      if (range == null) {
        return createFailure(Status.UNAVAILABLE, "this server does not own range " + rangeId);
      }
      range.raiseReplayPriority(ReplayPriority.AWAITED_BY_READ);
      return createFailure(Status.UNAVAILABLE, range.describeUnavailability());
    }

    /** Every change below the position of a loss is older than its acceptance. */
    private long findEarliestPosition(Range range, ChangeSource changes) {
      LossBound loss = range.getLossBound();
      boolean isLossExpired =
          loss.getAcceptanceMillis() != 0 && changes.exceedsRetention(loss.getAcceptanceMillis());
      return Math.max(changes.getEarliestPosition(), isLossExpired ? loss.getPosition() : 0);
    }

    /** Copies of running nodes know a tick's term, although they may lack its last changes. */
    private CompletableFuture<ChangePage.Builder> readVerifiedSpan(Range range, RangeSpan entry) {
      long position = entry.getSpan().getPosition();
      ChangeSource changes = requireNonNull(range.getStore().getChanges());
      if (request.getMode() != Mode.READ
          || request.getReplicationId() != 0
          || !positions.getTerms().mayBeRolledBack(position)
          || position <= Math.max(changes.getFloorPosition(), range.getLossBound().getPosition())) {
        return readSpan(range, entry);
      }
      // The change can be of any key, because the parts of a split share their change files.
      ChangeRead lastChange =
          new ChangeRead(
              ChangeSpan.newBuilder().setPosition(position - 1).build(),
              position,
              /* byteLimit= */ 1);
      lastChange.includeKeys();
      return changes
          .readChanges(lastChange)
          .thenCompose(
              unused -> {
                if (!lastChange.isComplete() || !servesChanges(range)) {
                  return completedFuture(describeUnavailability(range.getId()));
                }
                return lastChange.getOutput().isEmpty()
                    ? completedFuture(createDivergence(range, entry.getSpan()))
                    : readSpan(range, entry);
              });
    }

    private CompletableFuture<ChangePage.Builder> readSpan(Range range, RangeSpan entry) {
      ChangeSpan span = entry.getSpan();
      long latestPosition = endPositions[response.getPagesCount()];
      ChangeSource changes = requireNonNull(range.getStore().getChanges());
      long floorPosition = changes.getFloorPosition();
      long lossPosition = range.getLossBound().getPosition();
      if (request.getMode() != Mode.READ) {
        long position =
            request.getMode() == Mode.SEEK_LATEST
                ? latestPosition
                : findEarliestPosition(range, changes);
        // The floor can be ahead of the committed changes, if a flush and a drop followed the
        // sample.
        return completedFuture(
            position > closedPosition
                ? describeUnavailability(range.getId())
                : createPage(range, position));
      }
      boolean isStandby = request.getReplicationId() != 0;
      boolean restarts = isStandby && entry.getRestarts();
      ChangePage.Builder gap = findGap(range, span, floorPosition);
      boolean isExpired = gap != null && gap.getStatus() == Status.EXPIRED;
      // A standby may have the lost data, so it must learn of the loss before it copies again.
      if (gap != null
          && !(isExpired && isStandby && (restarts || span.getPosition() < lossPosition))) {
        return completedFuture(gap);
      }
      if (span.getPosition() < lossPosition
          && !(restarts && span.getPosition() == 0 && precedesReplication(range))
          && !request.getAcknowledgedLossPositionsList().contains(lossPosition)) {
        return completedFuture(
            createFailure(Status.DATA_LOST, "an operator has accepted a loss of data in " + range)
                .setPosition(lossPosition));
      }
      if (restarts) {
        return completedFuture(createPage(range, closedPosition).setComplete(true));
      }
      long pageLimit = Math.min(remainingBytes, MAX_PAGE_BYTES);
      // A standby can stop at any change, and must know the term of that position.
      long endPosition =
          isStandby
              ? Math.min(closedPosition, positions.getTerms().findNextTermStart(span.getPosition()))
              : latestPosition;
      ChangeRead read = new ChangeRead(span, endPosition, pageLimit);
      if (isStandby) {
        read.includeKeys();
      }
      return changes
          .readChanges(read)
          .thenApply(
              unused -> {
                remainingBytes -= pageLimit - read.getRemainingBytes();
                recordLag(range, read.getFirstTimestampMillis());
                return createPage(range, read.getPosition())
                    .setChanges(read.getOutput())
                    .setComplete(read.isComplete() && endPosition == latestPosition);
              });
    }

    private ChangePage.@Nullable Builder findGap(Range range, ChangeSpan span, long floorPosition) {
      long position = span.getPosition();
      long termId = positions.getTerms().findTermId(position);
      // No owner of the range has served a position above that of its current one.
      if (position > closedPosition || (termId != span.getTermId() && termId != 0)) {
        return createDivergence(range, span);
      }
      if (position < floorPosition) {
        return createFailure(
            Status.EXPIRED,
            "position=%d is below floor_position=%d of %s; the changes were dropped after their retention, by a purge, or for full or lost disks"
                .formatted(position, floorPosition, range));
      }
      return termId == span.getTermId()
          ? null
          : createFailure(
              Status.EXPIRED,
              "position=%d precedes the last %d terms of the active coordinator"
                  .formatted(position, TickTerms.MAX_TERM_COUNT));
    }

    private static ChangePage.Builder createDivergence(Range range, ChangeSpan span) {
      return createFailure(
          Status.DIVERGED,
          "position=%d with term_id=%016x is not in the history of %s; the cluster was rolled back to, or started from, an older copy of its disks"
              .formatted(span.getPosition(), span.getTermId(), range));
    }

    private void recordLag(Range range, long timestampMillis) {
      long lagMillis = timestampMillis == 0 ? 0 : response.getWatermarkMillis() - timestampMillis;
      range.getLoad().recordReaderLag(lagMillis);
    }

    private ChangePage.Builder createPage(Range range, long position) {
      long lastEventPosition =
          servesChanges(range)
              ? Math.max(
                  requireNonNull(range.getStore().getChanges()).getLastPosition(),
                  range.getLossBound().getPosition())
              : position;
      return ChangePage.newBuilder()
          .setPosition(position)
          .setTermId(positions.getTerms().findTermId(position))
          .setMinPosition(Math.min(position, lastEventPosition));
    }

    private static ChangePage.Builder createFailure(Status status, String reason) {
      return ChangePage.newBuilder().setStatus(status).setReason(reason);
    }
  }
}
