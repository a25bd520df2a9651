package io.rowshard.node.http;

import com.google.common.collect.Lists;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.BlockedRecovery;
import io.rowshard.protocol.proto.PendingRepairs;
import io.rowshard.protocol.proto.ReplicaCounts;
import io.rowshard.protocol.proto.ReplicaStatus;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The state of all referenced replicas, as a part of {@link StatusReport}.
 *
 * @param unreadableFileCount the files with too few intact replicas or shards
 * @param actions what an operator must do, because the cluster cannot repair it
 */
public record ReplicaSummary(
    Counts counts, int unreadableFileCount, List<BlockedLog> blockedLogs, List<String> actions) {
  /** The replicas of log segments and runs, on one server or on all. */
  public record Counts(int total, int missing, int corrupt, int unverified) {
    static Counts create(ReplicaCounts counts) {
      return new Counts(
          counts.getTotalCount(),
          counts.getMissingCount(),
          counts.getCorruptCount(),
          counts.getUnverifiedCount());
    }
  }

  /** One replica; its file's name starts with {@code fileId}. */
  public record Replica(String server, String fileId) {}

  /** A closed log of {@code server} that cannot be recovered. */
  public record BlockedLog(
      int logId, String server, int rangeCount, List<Replica> missingReplicas, String reason) {}

  static ReplicaSummary create(ReplicaStatus status, IntFunction<String> addressByServerId) {
    List<BlockedLog> blockedLogs = new ArrayList<>();
    for (BlockedRecovery recovery : status.getBlockedRecoveriesList()) {
      List<Replica> missingReplicas =
          recovery.getMissingReplicasList().stream()
              .map(
                  replica ->
                      new Replica(
                          addressByServerId.apply(replica.getServerId()),
                          HexFormat.of().toHexDigits(replica.getFileId())))
              .toList();
      blockedLogs.add(
          new BlockedLog(
              recovery.getLogId(),
              addressByServerId.apply(recovery.getServerId()),
              recovery.getRangeCount(),
              missingReplicas,
              recovery.getReason()));
    }
    return new ReplicaSummary(
        Counts.create(status.getCounts()),
        status.getUnreadableFileCount(),
        blockedLogs,
        Stream.concat(
                listActions(blockedLogs, status.getUnreadableRunCount()).stream(),
                listRepairActions(status.getPendingRepairs()).stream())
            .toList());
  }

  static List<String> findProblems(ReplicaStatus status) {
    List<String> problems = new ArrayList<>();
    if (!Replicas.areAllVerified(status.getCounts())) {
      problems.add(Replicas.describeCounts(status.getCounts()));
    }
    if (status.getUnreadableFileCount() > 0) {
      problems.add(status.getUnreadableFileCount() + " files without an intact replica");
    }
    if (status.getMisplacedFileCount() > 0) {
      problems.add(Replicas.describeMisplacedFiles(status.getMisplacedFileCount()));
    }
    if (status.getBlockedRecoveriesCount() > 0) {
      problems.add("recovery of " + status.getBlockedRecoveriesCount() + " logs blocked");
    }
    if (status.getPendingRepairs().getServersCount() > 0) {
      problems.add(
          status.getPendingRepairs().getServersCount()
              + " servers may have run after they were declared as stopped");
    }
    return problems;
  }

  private static List<String> listRepairActions(PendingRepairs repairs) {
    List<String> actions = new ArrayList<>();
    if (repairs.getServersCount() > 0) {
      actions.add(
          "The servers %s may have acknowledged writes after they were declared lost, and keep their files. Repair what 'rowshard list-losses' shows, then run 'rowshard finish-repair'."
              .formatted(
                  Lists.transform(repairs.getServersList(), PendingRepairs.Server::getAddress)));
    }
    if (repairs.getTablesCount() > 0) {
      actions.add(
          "After a loss, the tables %s refuse unknown idempotency keys without an event time. Repair them, then run 'rowshard finish-repair'."
              .formatted(Lists.transform(repairs.getTablesList(), PendingRepairs.Table::getName)));
    }
    return actions;
  }

  /** Declarations come first, because the extent of a loss is known only after them. */
  private static List<String> listActions(List<BlockedLog> blockedLogs, int unreadableRunCount) {
    Map<String, List<String>> fileIdsByServer =
        blockedLogs.stream()
            .flatMap(log -> log.missingReplicas.stream())
            .collect(
                Collectors.groupingBy(
                    Replica::server,
                    TreeMap::new,
                    Collectors.mapping(Replica::fileId, Collectors.toList())));
    List<String> actions = new ArrayList<>();
    fileIdsByServer.forEach(
        (server, fileIds) ->
            actions.add(
                "Recovery waits for %d log replicas on %s, such as %s. Start that server with its disk or, if the disk is gone, run 'rowshard declare-lost %s'."
                    .formatted(fileIds.size(), server, fileIds.get(0), server)));
    if (actions.isEmpty() && (unreadableRunCount > 0 || !blockedLogs.isEmpty())) {
      actions.add(
          "No available replica holds some saved writes. Bring back an intact disk or, if none is left, run 'rowshard accept-loss'.");
    }
    return actions;
  }
}
