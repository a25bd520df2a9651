package io.rowshard.coordinator.service;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.coordinator.metadata.GroupCommitter;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.FenceRequest;
import io.rowshard.protocol.proto.FenceResponse;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Establishes that no server can still answer according to a table's old state.
 *
 * <p>A server checks requests against its own map. An open log enforces a change once its server
 * has reported that map version; a server that never does is evicted. Closing a log stops nothing,
 * because its server may not know, and the ranges of a dropped table have no new owner that would
 * fence it. So this class fences each closed log that lacks a change or has no range to recover,
 * and {@link Metadata} keeps a log's record until it is fenced. Only the versions of changes are
 * stored, and a new term repeats the rest.
 */
public final class TableChangeEnforcer {
  private static final long FENCE_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** Each log takes a connection to each of its followers. */
  private static final int MAX_CONCURRENT_LOG_COUNT = 16;

  private final EventLoop loop;
  private final Metadata metadata;
  private final GroupCommitter committer;
  private final Function<Address, RpcChannel> channelFactory;
  private final Set<Log> fencingLogs = new HashSet<>();

  public TableChangeEnforcer(
      EventLoop loop,
      Metadata metadata,
      GroupCommitter committer,
      Function<Address, RpcChannel> channelFactory) {
    this.loop = loop;
    this.metadata = metadata;
    this.committer = committer;
    this.channelFactory = channelFactory;
  }

  /** Returns why the table changes up to {@code mapVersion} are not enforced yet, or null. */
  static @Nullable String findWaitReason(Metadata metadata, long mapVersion) {
    if (metadata.hasUnenforcedTableChange()) {
      for (Log log : metadata.getLogs()) {
        if (!log.enforcesMapVersion(mapVersion)) {
          return log.isClosed()
              ? "log %d of server %s lacks the latest change of a table, and is not fenced yet; if its replicas are permanently gone, run declare-lost for their servers"
                  .formatted(log.id, log.server)
              : "server %s has not confirmed the latest change of a table yet"
                  .formatted(log.server);
        }
      }
    }
    return null;
  }

  /** Starts the fences that are needed, or records that none is. Call this at each tick. */
  public void enforceChanges() {
    if (metadata.hasUnenforcedTableChange()
        && metadata.getLogs().stream().allMatch(metadata::enforcesTableChanges)) {
      metadata.markTableChangesEnforced();
    }
    // A log without an open segment is fenced at once, which can delete its record.
    for (Log log : List.copyOf(metadata.getLogs())) {
      if (needsFence(log)
          && fencingLogs.size() < MAX_CONCURRENT_LOG_COUNT
          && fencingLogs.add(log)) {
        // Until its closure has committed, the log can gain segments in another term.
        committer.runAfterCommit(() -> fenceLog(log));
      }
    }
  }

  /** A log that no recovery will fence could otherwise vouch for its map after a later change. */
  private boolean needsFence(Log log) {
    return log.isClosed()
        && !log.isFenced()
        && (log.dependentRangeCount == 0 || !metadata.enforcesTableChanges(log));
  }

  /** Makes one attempt. A reply needs all replicas of a segment, so one fence in each suffices. */
  private void fenceLog(Log log) {
    Map<Integer, RpcChannel> channels = new LinkedHashMap<>();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    List<CompletableFuture<?>> segmentFences = new ArrayList<>();
    for (SegmentInfo segment : log.record.getManifest().getSegmentsList()) {
      if (segment.getSealed() || isDeclaredLost(segment)) {
        continue;
      }
      CompletableFuture<FenceResponse> firstResponse = new CompletableFuture<>();
      segmentFences.add(firstResponse);
      // The length is not needed, and with sealed=true no replica reads its disk for it.
      FenceRequest request =
          FenceRequest.newBuilder().setFileId(segment.getFileId()).setSealed(true).build();
      for (SegmentReplica replica : segment.getReplicasList()) {
        RpcChannel channel = channels.computeIfAbsent(replica.getServerId(), this::openChannel);
        calls.add(
            channel
                .call(Methods.FENCE, request, FENCE_TIMEOUT_NANOS)
                .thenAccept(firstResponse::complete));
      }
    }
    loop.observe(combineFutures(segmentFences), unused -> metadata.markFenced(log));
    loop.observe(
        combineFutures(calls)
            .whenComplete((unused, failure) -> channels.values().forEach(RpcChannel::disconnect)),
        unused -> fencingLogs.remove(log),
        failure -> fencingLogs.remove(log));
  }

  /** No replica of such a segment can answer a fence, and its owner's lease has expired. */
  private boolean isDeclaredLost(SegmentInfo segment) {
    return segment.getReplicasList().stream()
        .allMatch(replica -> getServerInfo(replica.getServerId()).getDeclaredLost());
  }

  private RpcChannel openChannel(int serverId) {
    return channelFactory.apply(Address.parse(getServerInfo(serverId).getPeerAddress()));
  }

  private ServerInfo getServerInfo(int serverId) {
    return requireNonNull(metadata.getServer(serverId)).info;
  }

  private static CompletableFuture<Void> combineFutures(List<CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }
}
