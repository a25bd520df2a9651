package io.rowshard.storage.compaction;

import io.rowshard.storage.run.RunSummary;

/**
 * The output of one flush or merge: one or more consecutive runs with disjoint keys. All sizes are
 * estimates within the range's bounds.
 *
 * @param fileCount the number of its runs
 * @param fileBytes its size after compression
 * @param keys its idempotency keys
 * @param overlap the share of its keys that lie within the key intervals of an older sorted run
 * @param isBusy whether a job rewrites one of its runs, or has recently failed to
 */
public record SortedRun(
    int fileCount,
    long fileBytes,
    Entries rows,
    Entries keys,
    Garbage garbage,
    double overlap,
    boolean isBusy) {
  /**
   * The entries of one namespace, with their size before compression.
   *
   * @param newestMillis the newest write time
   * @param maxCellMillis the timestamp whose expiry is that of the last entry
   */
  public record Entries(long rawBytes, long oldestMillis, long newestMillis, long maxCellMillis) {
    public static final Entries NONE =
        new Entries(0, RunSummary.NO_TIMESTAMP, RunSummary.NO_TIMESTAMP);

    /** Describes entries whose timestamps are their write times. */
    public Entries(long rawBytes, long oldestMillis, long newestMillis) {
      this(rawBytes, oldestMillis, newestMillis, newestMillis);
    }

    boolean isEmpty() {
      return newestMillis == RunSummary.NO_TIMESTAMP;
    }

    boolean hasLiveEntries(long cutoffMillis) {
      return !isEmpty() && maxCellMillis >= cutoffMillis;
    }

    /** Returns the bytes older than {@code cutoffMillis}, assuming a constant write rate. */
    public long estimateExpiredBytes(long cutoffMillis) {
      if (maxCellMillis < cutoffMillis) {
        return rawBytes;
      }
      double expiredMillis = Math.max(0, cutoffMillis - oldestMillis);
      return (long) (rawBytes * expiredMillis / (maxCellMillis - oldestMillis + 1));
    }

    public Entries add(Entries other) {
      if (isEmpty() || other.isEmpty()) {
        return isEmpty() ? other : this;
      }
      return new Entries(
          rawBytes + other.rawBytes,
          Math.min(oldestMillis, other.oldestMillis),
          Math.max(newestMillis, other.newestMillis),
          Math.max(maxCellMillis, other.maxCellMillis));
    }
  }

  /**
   * What a merge could remove, in bytes before compression.
   *
   * @param hiddenBytes of cells that newer runs overwrite or delete
   * @param tombstoneBytes which only a merge that includes the oldest run removes
   * @param foreignBytes of rows beyond the range's bounds, in files inherited in a split
   */
  public record Garbage(long hiddenBytes, long tombstoneBytes, long foreignBytes) {
    public static final Garbage NONE = new Garbage(0, 0, 0);

    Garbage add(Garbage other) {
      return new Garbage(
          hiddenBytes + other.hiddenBytes,
          tombstoneBytes + other.tombstoneBytes,
          foreignBytes + other.foreignBytes);
    }
  }

  public long getRawBytes() {
    return rows.rawBytes + keys.rawBytes;
  }

  long getNewestMillis() {
    return Math.max(rows.newestMillis, keys.newestMillis);
  }

  /** Returns this run with no row expiring before {@code olderMaxMillis}, which it may hide. */
  public SortedRun deferRowExpiry(long olderMaxMillis) {
    if (rows.isEmpty()) {
      return this;
    }
    Entries deferred =
        new Entries(
            rows.rawBytes,
            Math.max(rows.oldestMillis, olderMaxMillis),
            rows.newestMillis,
            Math.max(rows.maxCellMillis, olderMaxMillis));
    return new SortedRun(fileCount, fileBytes, deferred, keys, garbage, overlap, isBusy);
  }

  /** Returns the sorted run that has the files of this one and of {@code other}. */
  public SortedRun add(SortedRun other) {
    long totalBytes = fileBytes + other.fileBytes;
    return new SortedRun(
        fileCount + other.fileCount,
        totalBytes,
        rows.add(other.rows),
        keys.add(other.keys),
        garbage.add(other.garbage),
        (overlap * fileBytes + other.overlap * other.fileBytes) / Math.max(1, totalBytes),
        isBusy || other.isBusy);
  }
}
