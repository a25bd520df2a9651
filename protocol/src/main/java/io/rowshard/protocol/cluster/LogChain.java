package io.rowshard.protocol.cluster;

import io.rowshard.protocol.proto.PendingLog;
import io.rowshard.protocol.proto.RangeRecord;
import java.util.ArrayList;
import java.util.List;

/** The logs that may hold records which a range's manifest lacks, oldest first. */
public final class LogChain {
  /** The records of the range in one log: those of {@code epoch} above {@code flushedLsn}. */
  public record Entry(int logId, int epoch, long flushedLsn) {}

  private LogChain() {}

  public static List<Entry> listEntries(RangeRecord range) {
    List<Entry> entries = new ArrayList<>();
    if (range.getDataLogId() != 0) {
      entries.add(
          new Entry(
              range.getDataLogId(), range.getDataEpoch(), range.getManifest().getFlushedLsn()));
    }
    for (PendingLog log : range.getPendingLogsList()) {
      entries.add(new Entry(log.getLogId(), log.getEpoch(), log.getSupersededLsn()));
    }
    return entries;
  }

  /** Returns whether a replay needs copies of records, which are older than their groups. */
  public static boolean hasCopiedRecords(RangeRecord range) {
    return range.getManifest().getHasCopiedRecords()
        || range.getPendingLogsList().stream().anyMatch(log -> log.getSupersededLsn() > 0);
  }

  public static List<Integer> listLogIds(RangeRecord range) {
    return listEntries(range).stream().map(Entry::logId).toList();
  }

  /** Returns whether the chain ends with the log of the range's owner. */
  public static boolean includesOwner(RangeRecord range) {
    return listLogIds(range).contains(range.getOwnerLogId());
  }

  /** Returns the logs of earlier owners, which the present one must fence and replay. */
  public static List<Integer> listEarlierLogIds(RangeRecord range) {
    return listLogIds(range).stream().filter(logId -> logId != range.getOwnerLogId()).toList();
  }
}
