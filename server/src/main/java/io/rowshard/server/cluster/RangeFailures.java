package io.rowshard.server.cluster;

import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.segment.RecoveryFailures;
import io.rowshard.segment.SegmentService;
import io.rowshard.server.range.Range;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Selects the failures that a heartbeat reports, after which the coordinator moves the range. */
public final class RangeFailures {
  private final ClusterMap map;
  private final SegmentService.Writer files;
  private final Predicate<Range> hasPendingRecords;

  public RangeFailures(
      ClusterMap map, SegmentService.Writer files, Predicate<Range> hasPendingRecords) {
    this.map = map;
    this.files = files;
    this.hasPendingRecords = hasPendingRecords;
  }

  /** Returns the IDs of the {@code ranges} that have failed to open since the previous call. */
  List<Long> takeFailedOpens(List<Range> ranges) {
    return ranges.stream().filter(this::takeFailedOpen).map(Range::getId).toList();
  }

  /** Moving pending records closes the log, which is justified only if a move may help. */
  private boolean takeFailedOpen(Range range) {
    IOException failure = range.takeOpenFailure();
    return failure != null && !(hasPendingRecords.test(range) && failsEverywhere(range, failure));
  }

  private boolean failsEverywhere(Range range, IOException failure) {
    List<Integer> serverIds = RecoveryFailures.findUnreachableServerIds(failure);
    if (serverIds != null) {
      return serverIds.stream().noneMatch(this::isLive);
    }
    return Manifests.listRunFiles(range.getRecord().getManifest()).stream()
        .anyMatch(file -> files.getRunFiles().getRedundancy(file) < 0);
  }

  private boolean isLive(int serverId) {
    ServerInfo server = map.getServer(serverId);
    return server != null && server.getLive();
  }

  /** Returns the IDs of the open {@code ranges} with a run that was unreachable meanwhile. */
  List<Long> takeFailedReads(List<Range> ranges) {
    Set<Long> fileIds = files.takeUnreachableFileIds();
    if (fileIds.isEmpty()) {
      return List.of();
    }
    return ranges.stream()
        .filter(range -> range.isReadable() && !range.isInSnapshot())
        .filter(
            range ->
                range.getStore().getRuns().stream()
                    .anyMatch(run -> fileIds.contains(run.getFile().getFileId())))
        .map(Range::getId)
        .toList();
  }
}
