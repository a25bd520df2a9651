package io.rowshard.server.standby;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.proto.StandbyProgressRequest;
import io.rowshard.protocol.proto.StandbyProgressResponse;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.VerifyStandbyRequest;
import io.rowshard.protocol.proto.VerifyStandbyResponse;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.server.ServerContext;
import io.rowshard.server.range.Range;
import io.rowshard.server.range.RangeTable;
import io.rowshard.server.write.GroupCommitter;
import io.rowshard.server.write.PageLogger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Runs a {@link TablePuller} for each standby table among one log's ranges, and reports their
 * progress.
 */
public final class StandbyService {
  private static final long MAX_GROUP_DELAY_NANOS = MILLISECONDS.toNanos(20);

  private final ServerContext context;
  private final RangeTable ranges;
  private final GroupCommitter groups;
  private final PageLogger pages;
  private final MemoryPool memory;
  private final Map<Integer, TablePuller> pullersByTableId = new TreeMap<>();

  public StandbyService(
      ServerContext context, RangeTable ranges, GroupCommitter groups, PageLogger pages) {
    this.context = context;
    this.ranges = ranges;
    this.groups = groups;
    this.pages = pages;
    // A standby's ranges get no write requests, whose memory the pages take instead.
    memory =
        new MemoryPool(
            context.loop(), context.admission().getBudget().requests().getLimitBytes() / 2);
  }

  /** Call this at each tick. */
  public void pollSources(List<Range> openRanges) {
    Map<Integer, List<Range>> rangesByTableId = new TreeMap<>();
    for (Range range : openRanges) {
      if (ReplicationRoles.appliesChanges(range.getTable())) {
        rangesByTableId.computeIfAbsent(range.getTableId(), unused -> new ArrayList<>()).add(range);
      }
    }
    for (int tableId : List.copyOf(pullersByTableId.keySet())) {
      if (!rangesByTableId.containsKey(tableId)
          || !requireNonNull(pullersByTableId.get(tableId)).isCurrent()) {
        requireNonNull(pullersByTableId.remove(tableId)).close();
      }
    }
    rangesByTableId.forEach(
        (tableId, tableRanges) ->
            pullersByTableId
                .computeIfAbsent(
                    tableId,
                    unused ->
                        new TablePuller(context, tableRanges.get(0).getTable(), pages, memory))
                .pollRanges(tableRanges));
  }

  /**
   * Returns an upper bound of the primary's cluster time, or {@link Long#MAX_VALUE} if {@code
   * tableId} follows no primary that has answered.
   */
  public long estimateSourceTimeMillis(int tableId) {
    TablePuller puller = pullersByTableId.get(tableId);
    return puller == null ? Long.MAX_VALUE : puller.estimateSourceTimeMillis();
  }

  public void handleProgress(
      StandbyProgressRequest request, Responder<StandbyProgressResponse> responder) {
    StandbyProgressResponse.Builder response = StandbyProgressResponse.newBuilder();
    for (long rangeId : request.getRangeIdsList()) {
      Range range = ranges.find(rangeId);
      if (range != null && range.isReadable() && isRequestedStandby(range.getTable(), request)) {
        TablePuller puller = pullersByTableId.get(range.getTableId());
        response.addRanges(
            RangeProgresses.describeRange(range)
                .setProblem(puller == null ? "" : puller.findProblem(range)));
      }
    }
    groups.holdForAllRecords(
        new GroupCommitter.Waiter() {
          @Override
          public void onCommit() {
            responder.respond(response.build());
          }

          @Override
          public void onAbort() {
            responder.fail(Code.WRONG_OWNER, "the server's log was closed");
          }
        },
        context.loop().getMonotonicNanos() + MAX_GROUP_DELAY_NANOS);
  }

  public void handleVerification(
      VerifyStandbyRequest request, Responder<VerifyStandbyResponse> responder) {
    TableInfo table = context.map().getTable(request.getTableId());
    Range range = ranges.find(request.getRangeId());
    TablePuller puller = pullersByTableId.get(request.getTableId());
    if (table != null && !ReplicationRoles.isStandby(table)) {
      responder.fail(
          Code.INVALID_ARGUMENT,
          "table '%s' is no standby; verify in the standby's cluster".formatted(table.getName()));
    } else if (!request.getEndKey().isEmpty()
        && ByteString.unsignedLexicographicalComparator()
                .compare(request.getStartKey(), request.getEndKey())
            >= 0) {
      responder.fail(Code.INVALID_ARGUMENT, "start_key must be below end_key");
    } else if (range == null || puller == null || range.getTableId() != request.getTableId()) {
      responder.fail(
          Code.UNAVAILABLE,
          "range %d does not follow a primary on this server".formatted(request.getRangeId()));
    } else {
      puller.addVerification(range, request, responder);
    }
  }

  private static boolean isRequestedStandby(TableInfo table, StandbyProgressRequest request) {
    return ReplicationRoles.isStandby(table)
        && table.getReplication().getReplicationId() == request.getReplicationId()
        && table.getReplication().getGeneration() == request.getGeneration();
  }

  public void close() {
    pullersByTableId.values().forEach(TablePuller::close);
  }
}
