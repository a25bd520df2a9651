package io.rowshard.server.lifecycle;

import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.RetiredFiles;
import io.rowshard.protocol.proto.SweepRequest;
import io.rowshard.protocol.proto.SweepResponse;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.ReplicatedLog;
import io.rowshard.segment.SegmentService;
import io.rowshard.server.ServerContext;
import io.rowshard.server.cluster.GarbageCollector;
import io.rowshard.server.range.RangeTable;
import io.rowshard.server.write.GroupCommitter;

/** Carries out this server's part of each step of the file sweep that ends a purge. */
public final class FileSweeper {
  private final EventLoop loop;
  private final ClusterMap map;
  private final SegmentService segments;
  private final int logId;
  private final ReplicatedLog log;
  private final RangeTable ranges;
  private final GroupCommitter groups;
  private final GarbageCollector garbageCollector;

  FileSweeper(
      ServerContext context,
      int logId,
      ReplicatedLog log,
      RangeTable ranges,
      GroupCommitter groups,
      GarbageCollector garbageCollector) {
    loop = context.loop();
    map = context.map();
    segments = context.segments();
    this.logId = logId;
    this.log = log;
    this.ranges = ranges;
    this.groups = groups;
    this.garbageCollector = garbageCollector;
  }

  public void handleRequest(SweepRequest request, Responder<SweepResponse> responder) {
    if (request.getLogId() != logId) {
      responder.fail(
          Code.WRONG_OWNER,
          "the server has log_id=%d, expected %d".formatted(logId, request.getLogId()));
      return;
    }
    switch (request.getStep()) {
      case QUIESCE -> awaitQuiescence(request.getMapVersion(), responder);
      case STOP_RECYCLING -> {
        segments.stopRecycling();
        responder.respond(SweepResponse.getDefaultInstance());
      }
      case RETIRE_SEGMENTS ->
          responder.respond(SweepResponse.newBuilder().setNextFileId(log.retireSegments()).build());
      case DELETE_GARBAGE -> deleteGarbage(request.getRetiredFiles(), responder);
      case UNRECOGNIZED ->
          responder.fail(RpcException.createUnsupported("sweep step " + request.getStepValue()));
    }
  }

  private void awaitQuiescence(long mapVersion, Responder<SweepResponse> responder) {
    if (map.getVersion() < mapVersion
        || ranges.getAll().stream().anyMatch(range -> range.getTable().getDropped())) {
      responder.fail(Code.UNAVAILABLE, "the server has not applied map_version=" + mapVersion);
      return;
    }
    // After a switch, the log would append an uncommitted group to a new segment.
    groups.appendGroup();
    groups.holdForAppendedGroups(
        new GroupCommitter.Waiter() {
          @Override
          public void onCommit() {
            responder.respond(SweepResponse.getDefaultInstance());
          }

          @Override
          public void onAbort() {
            responder.fail(Code.WRONG_OWNER, "log " + logId + " is closed");
          }
        });
  }

  private void deleteGarbage(RetiredFiles retiredFiles, Responder<SweepResponse> responder) {
    segments.refuseWrites(retiredFiles);
    segments.stopRecycling(); // A replica from between the two previous steps is retired too.
    loop.observe(
        garbageCollector
            .scanFiles()
            .thenCompose(unused -> segments.listUndeletedFiles(retiredFiles)),
        names -> {
          if (names.isEmpty()) {
            responder.respond(SweepResponse.getDefaultInstance());
          } else {
            responder.fail(
                Code.UNAVAILABLE,
                "%d files are not deleted yet, such as %s".formatted(names.size(), names.get(0)));
          }
        },
        responder::fail);
  }
}
