package io.rowshard.protocol.cluster;

import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.protocol.proto.PendingLog;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.protocol.proto.UnflushedReplay;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** The logs that may hold records which a range's manifest lacks, oldest first. */
public final class LogChain {
  /**
   * The records of the range in one log: those of {@code epoch} above {@code flushedLsn}.
   *
   * @param lastLsn the last group that counts, or empty if all do
   */
  public record Entry(int logId, int epoch, long flushedLsn, OptionalLong lastLsn) {
    public Entry(int logId, int epoch, long flushedLsn) {
      this(logId, epoch, flushedLsn, OptionalLong.empty());
    }
  }

  private LogChain() {}

  /** Returns the entries in the order of replay. A log with a copied tail has two. */
  public static List<Entry> listEntries(RangeRecord range) {
    List<Entry> entries = new ArrayList<>();
    if (range.getManifest().hasUnflushedReplay()) {
      UnflushedReplay replay = range.getManifest().getUnflushedReplay();
      entries.add(
          new Entry(
              replay.getLogId(),
              replay.getEpoch(),
              replay.getFlushedLsn(),
              OptionalLong.of(replay.getLastLsn())));
      if (replay.getTailFirstLsn() > 0) {
        entries.add(
            new Entry(range.getDataLogId(), replay.getEpoch(), replay.getTailFirstLsn() - 1));
      }
    }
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
        || range.getManifest().getUnflushedReplay().getTailFirstLsn() > 0
        || range.getPendingLogsList().stream().anyMatch(log -> log.getSupersededLsn() > 0);
  }

  public static List<Integer> listLogIds(RangeRecord range) {
    return listEntries(range).stream().map(Entry::logId).distinct().toList();
  }

  /** Returns whether the chain ends with the log of the range's owner. */
  public static boolean includesOwner(RangeRecord range) {
    return listLogIds(range).contains(range.getOwnerLogId());
  }

  /** Returns the logs of earlier owners, which the present one must fence and replay. */
  public static List<Integer> listEarlierLogIds(RangeRecord range) {
    return listLogIds(range).stream().filter(logId -> logId != range.getOwnerLogId()).toList();
  }

  /** Returns the entries of {@link #listEarlierLogIds}. */
  public static List<Entry> listEarlierEntries(RangeRecord range) {
    return listEntries(range).stream()
        .filter(entry -> entry.logId() != range.getOwnerLogId())
        .toList();
  }

  /** Returns the highest LSN that metadata records as committed. It is fixed once a log closes. */
  public static long findCommittedLsn(LogInfo log) {
    return log.getManifest().getSegmentsList().stream()
        .filter(segment -> segment.getSealed() && segment.getFirstLsn() <= segment.getLastLsn())
        .mapToLong(SegmentInfo::getLastLsn)
        .reduce(log.getManifest().getCommittedLsn(), Math::max);
  }

  /**
   * Describes a replay of {@code entry} from {@code closedLog}, without the position of its tail.
   */
  public static UnflushedReplay describeReplay(Entry entry, LogInfo closedLog) {
    return UnflushedReplay.newBuilder()
        .setLogId(entry.logId())
        .setEpoch(entry.epoch())
        .setFlushedLsn(entry.flushedLsn())
        .setLastLsn(findCommittedLsn(closedLog))
        .build();
  }
}
