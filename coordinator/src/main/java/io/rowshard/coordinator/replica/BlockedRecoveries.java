package io.rowshard.coordinator.replica;

import com.google.common.collect.Iterables;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.proto.BlockedRecovery;
import io.rowshard.protocol.proto.LogInfo;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The closed logs that servers report as impossible to recover. */
final class BlockedRecoveries {
  private final Metadata metadata;
  private final Map<Server, List<BlockedRecovery>> reportsByServer = new LinkedHashMap<>();

  BlockedRecoveries(Metadata metadata) {
    this.metadata = metadata;
  }

  /** Replaces the reports of {@code server} with those of its latest heartbeat. */
  void recordReports(Server server, List<BlockedRecovery> reports) {
    if (reports.isEmpty()) {
      reportsByServer.remove(server);
    } else {
      reportsByServer.put(server, reports);
    }
  }

  /** Returns one report for each log on which ranges still depend, in order of log ID. */
  List<BlockedRecovery> listRecoveries() {
    reportsByServer.keySet().removeIf(server -> !server.isResponsive());
    Map<Integer, BlockedRecovery> recoveries = new TreeMap<>();
    for (BlockedRecovery report : Iterables.concat(reportsByServer.values())) {
      Log log = metadata.getLog(report.getLogId());
      if (log != null
          && log.dependentRangeCount > 0
          && !precedesOperatorCommand(report, log.record)) {
        recoveries.computeIfAbsent(
            log.id,
            unused ->
                report.toBuilder()
                    .setServerId(log.server.id)
                    .setRangeCount(log.dependentRangeCount)
                    .build());
      }
    }
    return List.copyOf(recoveries.values());
  }

  /**
   * Returns whether a log has only reports that precede an operator's command. Their server
   * replaces or removes those after its next attempt, or lets them expire.
   */
  boolean hasPendingRetry() {
    Set<Integer> currentLogIds =
        listRecoveries().stream().map(BlockedRecovery::getLogId).collect(Collectors.toSet());
    return reportsByServer.values().stream()
        .flatMap(List::stream)
        .map(report -> metadata.getLog(report.getLogId()))
        .anyMatch(
            log -> log != null && log.dependentRangeCount > 0 && !currentLogIds.contains(log.id));
  }

  private static boolean precedesOperatorCommand(BlockedRecovery report, LogInfo log) {
    return report.getMissingReplicasCount() == 0
        ? !report.getAcceptedSegmentIdsList().equals(log.getAcceptedSegmentIdsList())
        : !Collections.disjoint(report.getMissingReplicasList(), log.getLostReplicasList());
  }
}
