package io.rowshard.client.internal;

import io.rowshard.client.FlushException;
import io.rowshard.client.WriteException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides which failures each flush reports: those of its own {@link Batch}, those of the abandoned
 * flushes directly before it, and other writers' failures that no flush has reported. Thread-safe.
 *
 * <p>Each method allocates before it removes a failure, so an {@link OutOfMemoryError} loses none.
 */
public final class FlushReports {
  private static final long MAX_SHARED_LIST_BYTES = 64 << 20;
  private static final long MAX_WRITER_LIST_BYTES = 1 << 20;

  /** The writes that one {@link Writer} made between two calls of flush. */
  public static final class Batch {
    private final Writer writer;
    private final long index;

    /** What the flush of this batch reports. */
    private FailureList failures = new FailureList(MAX_WRITER_LIST_BYTES);

    /** The list that also has {@link #failures}, until the application retrieves the result. */
    private @Nullable FailureList unretrieved;

    private long unreportedCount;
    private boolean isAbandoned;

    /** Whether the flush of this batch, or of a later one, has taken its failures. */
    private boolean isTaken;

    private Batch(Writer writer, long index) {
      this.writer = writer;
      this.index = index;
      unretrieved = writer.unretrieved;
    }
  }

  /** A sequence of writes and flushes, all on one thread. */
  static final class Writer {
    /** The batches whose flush is pending or abandoned. */
    private final NavigableSet<Batch> flushedBatches =
        new TreeSet<>(Comparator.comparingLong(batch -> batch.index));

    /** The batches with failures that no flush had reported, as of {@link #reportCount}. */
    private final Set<Batch> unreportedBatches = new LinkedHashSet<>();

    private long unreportedCount;
    private long reportCount;

    /** What a close reports. */
    private FailureList unretrieved = new FailureList(MAX_WRITER_LIST_BYTES);

    /** Confined to the writer's thread. */
    Batch openBatch = new Batch(this, 0);
  }

  /** The failures that no flush has reported, and the batch of each listed one. */
  private static final class UnreportedFailures {
    final FailureList failures = new FailureList(MAX_SHARED_LIST_BYTES);
    final ArrayList<Batch> batches = new ArrayList<>();

    void add(WriteException failure, Batch batch) {
      batches.ensureCapacity(batches.size() + 1);
      failures.add(failure);
      if (batches.size() < failures.listed.size()) {
        batches.add(batch);
      }
    }
  }

  private UnreportedFailures unreported = new UnreportedFailures();
  private long reportCount;

  /** Adds a failure to the flush of its batch. Never throws. */
  synchronized void addToBatch(WriteException failure, Batch batch) {
    batch.failures.add(failure);
    if (batch.unretrieved != null) {
      batch.unretrieved.add(failure);
    }
  }

  /** Offers a failure to other writers' flushes. If this throws, nothing was added. */
  synchronized void shareFailure(WriteException failure, Batch batch) {
    if (!batch.isTaken) {
      applyReports(batch.writer);
      batch.writer.unreportedBatches.add(batch);
      unreported.add(failure, batch);
      batch.unreportedCount++;
      batch.writer.unreportedCount++;
    }
  }

  /** Combines {@link #addToBatch} and {@link #shareFailure}. If this throws, nothing was added. */
  synchronized void addAndShare(WriteException failure, Batch batch) {
    shareFailure(failure, batch);
    addToBatch(failure, batch);
  }

  /** Returns the batch of a flush that {@code writer} calls now, and starts the next one. */
  synchronized Batch endBatch(Writer writer) {
    Batch batch = writer.openBatch;
    Batch nextBatch = new Batch(writer, batch.index + 1);
    writer.flushedBatches.add(batch);
    writer.openBatch = nextBatch;
    return batch;
  }

  /**
   * Removes and returns what the flush of {@code batch} must throw, if anything. All writes up to
   * the end of that batch must have their outcomes.
   *
   * @param isClose whether to add the writer's earlier reports that were not retrieved
   */
  synchronized @Nullable FlushException takeReport(Batch batch, boolean isClose) {
    Writer writer = batch.writer;
    applyReports(writer);
    if (!batch.isTaken) {
      mergeAbandonedBatches(batch);
    }
    if (batch.isAbandoned) {
      return batch.failures.createException();
    }
    FailureList report = collectReport(batch, isClose);
    FlushException exception = report.createException();
    FailureList retained = new FailureList(MAX_WRITER_LIST_BYTES);
    FailureList unretrieved = isClose ? new FailureList(MAX_WRITER_LIST_BYTES) : writer.unretrieved;
    if (exception != null) {
      unreported = collectOtherBatches(batch); // The last statement that can throw.
      writer.reportCount = ++reportCount;
      writer.unreportedCount -= batch.unreportedCount;
    }
    boolean isRetrieved = batch.unretrieved == null;
    removeBatch(batch);
    retained.addAll(report);
    batch.failures = retained;
    writer.unretrieved = unretrieved;
    if (!isRetrieved) {
      batch.unretrieved = unretrieved;
      unretrieved.addAll(retained);
    }
    return exception;
  }

  /** Records that the application receives the result of the flush of {@code batch}. */
  synchronized void markRetrieved(Batch batch) {
    if (batch.unretrieved != null) {
      batch.unretrieved.removeAll(batch.failures);
      batch.unretrieved = null;
    }
  }

  /** Keeps a report that may never reach its writer for that writer's next flush. */
  synchronized void abandonReport(Batch batch) {
    if (!batch.isAbandoned) {
      batch.writer.flushedBatches.add(batch); // Allocates only if the report was taken.
      batch.isAbandoned = true;
      batch.isTaken = false;
    }
  }

  /** Applies other writers' reports, so that a flush need not visit every writer. */
  private void applyReports(Writer writer) {
    if (writer.reportCount != reportCount) {
      for (Batch batch : writer.unreportedBatches) {
        batch.unreportedCount = 0;
      }
      writer.unreportedBatches.clear();
      writer.unreportedCount = 0;
      writer.reportCount = reportCount;
    }
  }

  private void mergeAbandonedBatches(Batch batch) {
    Writer writer = batch.writer;
    for (Batch earlier;
        (earlier = writer.flushedBatches.lower(batch)) != null && earlier.isAbandoned; ) {
      if (earlier.unreportedCount > 0) {
        writer.unreportedBatches.add(batch);
        batch.unreportedCount += earlier.unreportedCount;
        Collections.replaceAll(unreported.batches, earlier, batch);
      }
      removeBatch(earlier);
      batch.failures.addAll(earlier.failures);
      if (batch.unretrieved != null) {
        batch.unretrieved.addAll(earlier.failures);
      }
    }
  }

  private void removeBatch(Batch batch) {
    markRetrieved(batch);
    batch.writer.flushedBatches.remove(batch);
    batch.writer.unreportedBatches.remove(batch);
    batch.unreportedCount = 0;
    batch.isTaken = true;
  }

  private FailureList collectReport(Batch batch, boolean isClose) {
    Writer writer = batch.writer;
    Set<WriteException> listed = new LinkedHashSet<>();
    long count = batch.failures.count + unreported.failures.count - writer.unreportedCount;
    if (isClose) {
      listed.addAll(writer.unretrieved.getExamples());
      count += writer.unretrieved.count;
      count -= batch.unretrieved == writer.unretrieved ? batch.failures.count : 0;
    }
    listed.addAll(batch.failures.getExamples());
    for (int i = 0; i < unreported.batches.size(); i++) {
      Batch source = unreported.batches.get(i);
      if (source == batch || source.writer != writer) {
        listed.add(unreported.failures.listed.get(i));
      }
    }
    if (listed.isEmpty() && writer.unreportedCount == 0) {
      listed.addAll(unreported.failures.getExamples()); // A full heap has left the list empty.
    }
    FailureList report = new FailureList(Long.MAX_VALUE);
    listed.forEach(report::add);
    // If the writer's other batches fill the shared list, their flushes report the unlisted rest.
    report.count = listed.isEmpty() ? 0 : count;
    return report;
  }

  /** Returns the unreported failures that the flush of {@code batch} leaves to its writer. */
  private UnreportedFailures collectOtherBatches(Batch batch) {
    UnreportedFailures remaining = new UnreportedFailures();
    for (Batch other : batch.writer.unreportedBatches) {
      if (remaining.failures.isFull()) {
        break;
      }
      if (other != batch) {
        listUnreportedFailures(other).forEach(failure -> remaining.add(failure, other));
      }
    }
    remaining.failures.count = batch.writer.unreportedCount - batch.unreportedCount;
    return remaining;
  }

  /** Uses the longer of the shared list and that of {@code batch}, since either may be full. */
  private List<WriteException> listUnreportedFailures(Batch batch) {
    List<WriteException> examples = batch.failures.getExamples();
    if (examples.size() >= batch.unreportedCount) {
      // Reported failures precede unreported ones.
      examples = examples.subList(examples.size() - (int) batch.unreportedCount, examples.size());
    }
    if (batch.failures.count == batch.failures.listed.size()) {
      return examples;
    }
    List<WriteException> shared = new ArrayList<>();
    for (int i = 0; i < unreported.batches.size(); i++) {
      if (unreported.batches.get(i) == batch) {
        shared.add(unreported.failures.listed.get(i));
      }
    }
    return shared.size() >= examples.size() ? shared : examples;
  }
}
