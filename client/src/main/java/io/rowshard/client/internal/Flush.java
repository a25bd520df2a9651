package io.rowshard.client.internal;

import io.rowshard.client.FlushException;
import io.rowshard.client.WriteException;
import io.rowshard.client.internal.FailureOwner.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One call of flush or close, and the failures that it reports. Thread-safe. */
public final class Flush {
  /** Determines the failures that a flush reports; see {@link FailureGroup#isReportedBy}. */
  public enum Kind {
    ASYNCHRONOUS,
    BLOCKING,
    CLOSE
  }

  final Batch batch;
  final Kind kind;

  /**
   * How deeply the call is nested in other code of the same owner. A flush also reports what deeper
   * ones have reported, because they may have taken the failures of its writes.
   */
  final int depth;

  /** The number of listener calls on the stack. A listener cannot wait for the listener. */
  final int listenerDepth;

  // Guarded by the store.
  boolean isAbandoned;
  List<FailureGroup> groups = List.of();

  private volatile @Nullable FlushException report;

  Flush(Batch batch, Kind kind, int depth, int listenerDepth) {
    this.batch = batch;
    this.kind = kind;
    this.depth = depth;
    this.listenerDepth = listenerDepth;
  }

  /** Returns the report, or null if no write failed. The writes must have their outcomes. */
  public @Nullable FlushException prepareReport() {
    getStore().prepareReport(this);
    return report;
  }

  /** Records that the report is thrown to the caller. A close also dismisses it. */
  public void acknowledgeReport() {
    getStore().acknowledgeReport(this, /* isDismissal= */ kind == Kind.CLOSE);
  }

  /** Leaves the failures to later flushes, because the caller gets no report. */
  public void cancel() {
    getStore().abandonFlush(this, /* needsReport= */ false);
  }

  FailureStore getStore() {
    return batch.owner().store;
  }

  /** If this throws, nothing has changed. */
  void setReport(List<FailureGroup> reportedGroups) {
    long count = reportedGroups.stream().mapToLong(group -> group.count).sum();
    List<WriteException> listed =
        reportedGroups.stream().flatMap(group -> group.listed.stream()).toList();
    report = count == 0 ? null : new FlushException(count, listed, this);
    groups = reportedGroups;
  }
}
