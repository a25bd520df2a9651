package io.rowshard.benchmark.model;

import com.google.common.collect.Sets;
import io.rowshard.protocol.Limits;
import io.rowshard.storage.StorageConfig;
import io.rowshard.storage.compaction.Action;
import io.rowshard.storage.compaction.CompactionPolicy;
import io.rowshard.storage.compaction.RangeSummary;
import io.rowshard.storage.compaction.SortedRun;
import io.rowshard.storage.compaction.SortedRun.Entries;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Applies the compaction policy to the sizes of one range's runs. Merges take no time. */
final class RangeModel {
  /**
   * What a range receives. Entries are never overwritten.
   *
   * @param rowBytesPerSecond before compression, as is {@code keyBytesPerSecond}
   * @param devicesPerRange the number of ascending key sequences; infinite for unordered keys
   */
  record Load(
      double flushSeconds,
      double rowBytesPerSecond,
      double keyBytesPerSecond,
      double devicesPerRange,
      long timeToLiveMillis,
      int runBudget) {}

  /**
   * Rates and means of one range.
   *
   * @param mergedBytesPerSecond of the merges' outputs, before compression
   * @param copiedBytesPerSecond the part of those that is in blocks which need no compression
   * @param visitedRunCount how many runs a get of a missing row cannot exclude by key interval
   * @param coldFileBytes the part of {@code fileBytes} in closed windows and large runs
   */
  record Usage(
      double filesPerSecond,
      double mergedBytesPerSecond,
      double copiedBytesPerSecond,
      double fileCount,
      double visitedRunCount,
      double fileBytes,
      double coldFileBytes) {
    static final Usage NONE = new Usage(0, 0, 0, 0, 0, 0, 0);

    Usage add(Usage other, double weight) {
      return new Usage(
          filesPerSecond + weight * other.filesPerSecond,
          mergedBytesPerSecond + weight * other.mergedBytesPerSecond,
          copiedBytesPerSecond + weight * other.copiedBytesPerSecond,
          fileCount + weight * other.fileCount,
          visitedRunCount + weight * other.visitedRunCount,
          fileBytes + weight * other.fileBytes,
          coldFileBytes + weight * other.coldFileBytes);
    }
  }

  /** A run records at most one key interval for this many entries. */
  private static final int MIN_ROWS_PER_INTERVAL = 8;

  private static final long START_MILLIS = 1_800_000_000_000L;

  private final long rangeId;
  private final Load load;
  private final StorageConfig config;
  private final List<SortedRun> runs = new ArrayList<>();
  private final Set<SortedRun> mergedRuns = Sets.newIdentityHashSet();
  private long nowMillis = START_MILLIS;

  RangeModel(long rangeId, Load load, StorageConfig config) {
    this.rangeId = rangeId;
    this.load = load;
    this.config = config;
  }

  /** Runs until {@code endSeconds}, and returns the usage from {@code startSeconds} on. */
  Usage measureUsage(double startSeconds, double endSeconds) {
    long firstFlush = (long) (startSeconds / load.flushSeconds);
    long endFlush = Math.max(firstFlush + 1, (long) (endSeconds / load.flushSeconds));
    Usage mean = Usage.NONE;
    for (long flush = 0; flush < endFlush; flush++) {
      Usage usage = addFlush(START_MILLIS + (long) ((flush + 1) * load.flushSeconds * 1_000));
      mean = flush < firstFlush ? mean : mean.add(usage, 1.0 / (endFlush - firstFlush));
    }
    return mean;
  }

  /** Returns the usage during the flush interval that starts at {@code flushMillis}. */
  private Usage addFlush(long flushMillis) {
    runs.add(
        createRun(
            createEntries(load.rowBytesPerSecond, flushMillis),
            createEntries(load.keyBytesPerSecond, flushMillis),
            UnitCosts.FLUSH_COMPRESSION));
    nowMillis = flushMillis;
    RangeSummary range =
        new RangeSummary(
            rangeId,
            runs,
            true,
            nowMillis,
            load.timeToLiveMillis == 0 ? 0 : nowMillis - load.timeToLiveMillis,
            nowMillis - Limits.DEFAULT_KEY_RETENTION_MILLIS,
            load.timeToLiveMillis,
            load.runBudget);
    double writtenFileCount = 1;
    double mergedBytes = 0;
    double copiedBytes = 0;
    for (Action action = CompactionPolicy.chooseAction(range, config);
        action != null;
        action = CompactionPolicy.chooseAction(range, config)) {
      List<SortedRun> inputs = runs.subList(action.startIndex(), action.endIndex());
      SortedRun total = inputs.stream().reduce(SortedRun::add).orElseThrow();
      double copyableBytes = 0;
      for (SortedRun input : inputs) {
        copyableBytes += mergedRuns.remove(input) ? estimateCopyableBytes(input) : 0;
      }
      inputs.clear();
      if (action.kind() != Action.Kind.DROP) {
        SortedRun output =
            createRun(
                removeExpired(total.rows(), range.rowCutoffMillis()),
                removeExpired(total.keys(), range.keyCutoffMillis()),
                UnitCosts.MERGE_COMPRESSION);
        inputs.add(output);
        mergedRuns.add(output);
        copiedBytes += copyableBytes;
        writtenFileCount += output.fileCount();
        mergedBytes += output.getRawBytes();
      }
    }
    return describeUsage(
        writtenFileCount,
        mergedBytes,
        copiedBytes,
        CompactionPolicy.countClosedRuns(range, config));
  }

  /** Each device has one block that it shares with the next, which a merge must split. */
  private double estimateCopyableBytes(SortedRun run) {
    return Math.max(0, run.rows().rawBytes() - load.devicesPerRange * config.getMergedBlockBytes());
  }

  private Usage describeUsage(
      double writtenFileCount, double mergedBytes, double copiedBytes, int closedRunCount) {
    double fileCount = 0;
    double visitedRunCount = 0;
    double fileBytes = 0;
    double coldFileBytes = 0;
    for (int index = 0; index < runs.size(); index++) {
      SortedRun run = runs.get(index);
      fileCount += run.fileCount();
      visitedRunCount += run.overlap();
      fileBytes += run.fileBytes();
      coldFileBytes +=
          index < closedRunCount || run.fileBytes() > config.getLargeMergeBytes()
              ? run.fileBytes()
              : 0;
    }
    return new Usage(
        writtenFileCount / load.flushSeconds,
        mergedBytes / load.flushSeconds,
        copiedBytes / load.flushSeconds,
        fileCount,
        Math.max(1, visitedRunCount),
        fileBytes,
        coldFileBytes);
  }

  private Entries createEntries(double bytesPerSecond, long flushMillis) {
    return bytesPerSecond == 0
        ? Entries.NONE
        : new Entries((long) (bytesPerSecond * load.flushSeconds), nowMillis, flushMillis);
  }

  private static Entries removeExpired(Entries entries, long cutoffMillis) {
    return entries.newestMillis() < cutoffMillis
        ? Entries.NONE
        : new Entries(
            entries.rawBytes() - entries.estimateExpiredBytes(cutoffMillis),
            Math.max(entries.oldestMillis(), cutoffMillis),
            entries.newestMillis());
  }

  private SortedRun createRun(Entries rows, Entries keys, double compression) {
    double rowsPerDevice = rows.rawBytes() / UnitCosts.ROW_BYTES / load.devicesPerRange;
    long fileBytes = (long) (compression * (rows.rawBytes() + keys.rawBytes()));
    return new SortedRun(
        (int) Math.max(1, Math.ceil((double) fileBytes / config.maxFileBytes())),
        fileBytes,
        rows,
        keys,
        SortedRun.Garbage.NONE,
        rowsPerDevice < MIN_ROWS_PER_INTERVAL ? 1 : 0,
        false);
  }
}
