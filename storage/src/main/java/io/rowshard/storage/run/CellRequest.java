package io.rowshard.storage.run;

import io.rowshard.storage.entry.Slice;
import java.io.IOException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One cell that a {@link BatchLookup} searches for. A background thread may set the outcome, so it
 * may be read only after the lookup has completed.
 */
public final class CellRequest {
  final CellId id;

  /** Whether a batch waits for this cell. Other requests are read-ahead, and may be skipped. */
  volatile boolean isRequired;

  /** Whether a value that is longer than a counter is needed, and not only its length. */
  boolean needsLongValue;

  /** The values of older cells are not needed. */
  long minValueTimestampMillis = Long.MIN_VALUE;

  /** The runs of a {@link CombinedFilter} that may have the key, or null if it was not tested. */
  @Nullable BitSet candidateRuns;

  private boolean isFinished;
  private @Nullable StoredCell cell = StoredCell.ABSENT;
  private @Nullable IOException failure;

  public CellRequest(CellId id) {
    this.id = id;
  }

  CellId getId() {
    return id;
  }

  Slice getKeyBytes() {
    return id.key().getBytes();
  }

  /**
   * Returns false if a {@link CombinedFilter} ruled out its run {@code runIndex}, which may be -1.
   */
  boolean isCandidateRun(int runIndex) {
    return runIndex < 0 || candidateRuns == null || candidateRuns.get(runIndex);
  }

  public void markRequired() {
    isRequired = true;
  }

  public void requestLongValue() {
    needsLongValue = true;
  }

  /** Prepares another lookup, which copies no long value of a cell before {@code minMillis}. */
  public void restartLookup(long minMillis) {
    minValueTimestampMillis = minMillis;
    isFinished = false;
    cell = StoredCell.ABSENT;
  }

  /** Returns the cell, or null if the request failed or was skipped. */
  public @Nullable StoredCell getCell() {
    return cell;
  }

  public @Nullable IOException getFailure() {
    return failure;
  }

  /** Returns whether the lookup's limits left out the cell or its needed value. */
  public boolean isTruncated() {
    return cell == null ? failure == null : needsLongValue && !cell.hasValue();
  }

  /** Returns whether older runs must not be searched. */
  boolean isFinished() {
    return isFinished;
  }

  /** Replaces the result, which is that of the newer runs until {@link #finish}. */
  void setCell(StoredCell result) {
    cell = result;
  }

  void finish() {
    isFinished = true;
  }

  void skip() {
    isFinished = true;
    cell = null;
  }

  void fail(IOException cause) {
    skip();
    failure = cause;
  }
}
