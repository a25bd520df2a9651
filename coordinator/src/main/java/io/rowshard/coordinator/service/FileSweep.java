package io.rowshard.coordinator.service;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.coordinator.metadata.GroupCommitter;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.FileIds;
import io.rowshard.protocol.proto.PurgeWait;
import io.rowshard.protocol.proto.RetiredFiles;
import io.rowshard.protocol.proto.SweepRequest;
import io.rowshard.protocol.proto.SweepRequest.Step;
import io.rowshard.protocol.proto.SweepResponse;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Removes from all live servers every log segment and recycled file that exists at the start, and
 * every run that is neither referenced nor about to be. It takes the servers through the steps of
 * {@link SweepRequest} together. A server remembers a step only in memory, so any registration
 * makes a sweep obsolete.
 */
final class FileSweep {
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final EventLoop loop;
  private final Metadata metadata;
  private final GroupCommitter committer;
  private final Function<Address, RpcChannel> channelFactory;
  private final long mapVersion;
  private final RetiredFiles.Builder retiredFiles = RetiredFiles.newBuilder();

  /** The logs that have not answered the step, with their latest failures. */
  private final Map<Log, String> pendingLogs = new LinkedHashMap<>();

  /** Not iterated. */
  private final Set<Log> calledLogs = new HashSet<>();

  private Step step = Step.QUIESCE;

  FileSweep(
      EventLoop loop,
      Metadata metadata,
      GroupCommitter committer,
      Function<Address, RpcChannel> channelFactory) {
    this.loop = loop;
    this.metadata = metadata;
    this.committer = committer;
    this.channelFactory = channelFactory;
    mapVersion = metadata.getMap().getVersion();
    retiredFiles.setLastLogId(metadata.getLastLogId());
    startStep(Step.QUIESCE);
  }

  boolean isObsolete() {
    return retiredFiles.getLastLogId() != metadata.getLastLogId();
  }

  /** Returns what the sweep waits for, or null if every server with an open log is swept. */
  @Nullable PurgeWait advanceSweep() {
    for (Server server : metadata.getServers()) {
      if (server.registration.getRetainsFiles()) {
        return PurgeWait.newBuilder()
            .setReason("server %s keeps its files until 'rowshard finish-repair'".formatted(server))
            .build();
      }
    }
    pendingLogs.keySet().removeIf(Log::isClosed);
    while (pendingLogs.isEmpty()) {
      if (step == Step.DELETE_GARBAGE) {
        return null;
      }
      PurgeWait wait = step == Step.RETIRE_SEGMENTS ? findRetiredFileInUse() : null;
      if (wait != null) {
        return wait;
      }
      startStep(Step.forNumber(step.getNumber() + 1));
    }
    Map.Entry<Log, String> first = pendingLogs.entrySet().iterator().next();
    String reason =
        "server %s has not finished step %s: %s"
            .formatted(first.getKey().server, step, first.getValue());
    List.copyOf(pendingLogs.keySet()).forEach(this::callServer);
    return PurgeWait.newBuilder().setReason(reason).build();
  }

  private void startStep(Step next) {
    step = next;
    metadata.getLogs().stream()
        .filter(log -> !log.isClosed())
        .forEach(log -> pendingLogs.put(log, "no response yet"));
  }

  /** After this has returned null, each retired file is either garbage or a referenced run. */
  private @Nullable PurgeWait findRetiredFileInUse() {
    for (Log log : metadata.getLogs()) {
      if (log.record.getManifest().getSegmentsList().stream()
          .anyMatch(segment -> FileIds.isRetired(segment.getFileId(), retiredFiles))) {
        String cause = log.isClosed() ? "is not recovered" : "has not replaced its segments";
        return PurgeWait.newBuilder()
            .setReason("log %d of server %s %s yet".formatted(log.id, log.server, cause))
            .build();
      }
    }
    for (Log log : metadata.getLogs()) {
      if (!log.isClosed()
          && log.record.getFileIdFloor() < retiredFiles.getRetainedFileIdsOrThrow(log.id)) {
        return PurgeWait.newBuilder()
            .setReason("server %s is finishing its earlier compactions".formatted(log.server))
            .setProgressing(
                log.server.canMakeProgress()
                    && log.server.contact.getHeartbeat().getCompactionBacklogBytes() > 0)
            .build();
      }
    }
    return null;
  }

  private void callServer(Log log) {
    if (!calledLogs.add(log)) {
      return;
    }
    SweepRequest request =
        SweepRequest.newBuilder()
            .setStep(step)
            .setLogId(log.id)
            .setMapVersion(mapVersion)
            .setRetiredFiles(retiredFiles)
            .build();
    committer.runAfterCommit(
        () -> {
          RpcChannel channel =
              channelFactory.apply(Address.parse(log.server.info.getPeerAddress()));
          loop.observe(
              channel
                  .call(Methods.SWEEP, request, CALL_TIMEOUT_NANOS)
                  .whenComplete((response, failure) -> channel.disconnect()),
              response -> handleResponse(log, response),
              failure -> {
                calledLogs.remove(log);
                pendingLogs.replace(log, String.valueOf(failure.getMessage()));
              });
        });
  }

  private void handleResponse(Log log, SweepResponse response) {
    calledLogs.remove(log);
    if (pendingLogs.remove(log) != null && step == Step.RETIRE_SEGMENTS) {
      retiredFiles.putRetainedFileIds(log.id, response.getNextFileId());
    }
  }
}
