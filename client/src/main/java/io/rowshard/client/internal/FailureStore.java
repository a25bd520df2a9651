package io.rowshard.client.internal;

import io.rowshard.client.WriteException;
import io.rowshard.client.internal.FailureOwner.Batch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Retains failures until they are acknowledged: thrown by a blocking flush, or dismissed. Each
 * {@code RowWriter} has its own store. The threads that write on the client itself share one, so
 * that they report each other's failures. Thread-safe.
 *
 * <p>All failures are counted. Up to {@link #MAX_LISTED_BYTES} are listed for their first report,
 * and as many for a repeated one. An {@link OutOfMemoryError} loses no failure.
 */
final class FailureStore {
  static final long MAX_LISTED_BYTES = 64 << 20;

  /** A store, its owner, their collections and one group. */
  private static final long STORE_OVERHEAD_BYTES = 896;

  private static final int MIN_MERGE_GROUP_COUNT = 1_024;

  private final StoreRegistry registry;
  private final boolean hasListener;

  /** The groups that accept failures. */
  private final Map<Batch, FailureGroup> openGroups = new HashMap<>();

  /** Oldest first. */
  private List<FailureGroup> groups = new ArrayList<>();

  private long unreportedBytes;
  private int mergeGroupCount = MIN_MERGE_GROUP_COUNT;

  FailureStore(StoreRegistry registry, boolean hasListener) {
    this.registry = registry;
    this.hasListener = hasListener;
  }

  boolean hasSameClient(FailureStore other) {
    return registry == other.registry;
  }

  /** Adds the failure of a write of {@code batch}. If this throws, the failure was not added. */
  synchronized void addFailure(WriteException failure, Batch batch) {
    FailureGroup group = openGroup(batch);
    if (unreportedBytes < MAX_LISTED_BYTES) {
      long sizeBytes = FailureGroup.computeBytes(failure.getMutation());
      group.listed.add(failure);
      group.listedBytes += sizeBytes;
      unreportedBytes += sizeBytes;
      registry.addedBytes.addAndGet(sizeBytes);
    }
    group.count++;
  }

  private synchronized void addUnlistedFailures(long count, Batch batch) {
    openGroup(batch).count += count;
  }

  private FailureGroup openGroup(Batch batch) {
    FailureGroup group = openGroups.get(batch);
    if (group == null) {
      mergeUnlistedGroups();
      group = new FailureGroup(batch);
      registry.nonEmptyStores.add(this);
      groups.add(group);
      openGroups.put(batch, group);
    }
    return group;
  }

  /** Returns the retained bytes if only the client's close can report them, and otherwise 0. */
  synchronized long computeUnreachableBytes() {
    return isWriterUnreachable()
        ? STORE_OVERHEAD_BYTES + groups.stream().mapToLong(group -> group.listedBytes).sum()
        : 0;
  }

  /**
   * If only the client's close can report the failures, releases them and adds their count to
   * {@code target}. A later dismissal does not reduce that count.
   */
  synchronized void moveCountIfUnreachable(FailureOwner target) {
    if (isWriterUnreachable()) {
      long count =
          groups.stream()
              .filter(group -> !group.isAcknowledged)
              .mapToLong(group -> group.count)
              .sum();
      target.store.addUnlistedFailures(count, target.openBatch);
      openGroups.clear();
      groups.clear();
      releaseMemory();
    }
  }

  private boolean isWriterUnreachable() {
    FailureOwner owner = groups.isEmpty() ? null : groups.get(0).batch.owner();
    return owner != null && owner.pendingWrites != null && !owner.canReceiveReport();
  }

  /** Ends the open batch of {@code owner}, and returns its flush. */
  synchronized Flush startFlush(FailureOwner owner, Flush.Kind kind, int depth, int listenerDepth) {
    Flush flush = new Flush(owner.openBatch, kind, depth, listenerDepth);
    Batch nextBatch = new Batch(owner, flush.batch.index() + 1, /* listenerDepth= */ 0);
    owner.pendingFlushes.add(flush);
    owner.openBatch = nextBatch;
    return flush;
  }

  /**
   * Determines the report of {@code flush}, all of whose writes have their outcomes. Those of the
   * owner's earlier flushes come first, so that this one cannot take their failures. Idempotent.
   */
  synchronized void prepareReport(Flush flush) {
    Set<Flush> pendingFlushes = flush.batch.owner().pendingFlushes;
    while (pendingFlushes.contains(flush)) {
      Flush first = pendingFlushes.iterator().next();
      first.setReport(groups.stream().filter(group -> group.isReportedBy(first)).toList());
      pendingFlushes.remove(first);
      markReported(first);
    }
    releaseMemory();
  }

  /** Allocates nothing. */
  private void markReported(Flush flush) {
    for (int i = 0; i < flush.groups.size(); i++) {
      FailureGroup group = flush.groups.get(i);
      openGroups.remove(group.batch, group);
      if (flush.isAbandoned) {
        continue;
      }
      group.isReported |= group.canBeTakenBy(flush);
      // The listener has received the unlisted failures.
      group.needsDismissal |= !hasListener && group.listed.size() < group.count;
      if (group.batch.owner() == flush.batch.owner()) {
        group.reportedDepth = Math.min(group.reportedDepth, flush.depth);
      }
    }
  }

  /** Leaves the failures of {@code flush} to later flushes. Allocates nothing. */
  synchronized void abandonFlush(Flush flush, boolean needsReport) {
    flush.isAbandoned = true;
    if (!needsReport) {
      flush.batch.owner().pendingFlushes.remove(flush);
    }
    for (int i = 0; i < flush.groups.size(); i++) {
      FailureGroup group = flush.groups.get(i);
      group.isReported = group.isAcknowledged;
      if (group.batch.owner() == flush.batch.owner()) {
        group.reportedDepth = group.acknowledgedDepth;
      }
    }
  }

  /** Records that the application has received the report of {@code flush}. */
  synchronized void acknowledgeReport(Flush flush, boolean isDismissal) {
    for (int i = 0; i < flush.groups.size(); i++) {
      FailureGroup group = flush.groups.get(i);
      group.needsDismissal &= !isDismissal;
      group.isReported |= group.canBeTakenBy(flush);
      group.isAcknowledged |= group.canBeTakenBy(flush);
      if (group.batch.owner() == flush.batch.owner()) {
        group.reportedDepth = Math.min(group.reportedDepth, flush.depth);
        group.acknowledgedDepth = Math.min(group.acknowledgedDepth, flush.depth);
      }
    }
    try {
      releaseMemory();
    } catch (OutOfMemoryError e) {
      // The caller must still throw the report. The next flush releases the memory.
    }
  }

  /**
   * Removes the releasable groups, and the oldest lists that were reported and exceed the bound.
   */
  private void releaseMemory() {
    groups.removeIf(FailureGroup::isReleasable);
    long reportedBytes = 0;
    unreportedBytes = 0;
    for (int i = groups.size() - 1; i >= 0; i--) {
      FailureGroup group = groups.get(i);
      if (!group.isReported) {
        unreportedBytes += group.listedBytes;
      } else if (reportedBytes < MAX_LISTED_BYTES) {
        reportedBytes += group.listedBytes;
      } else {
        group.listed = List.of();
        group.listedBytes = 0;
      }
    }
    if (groups.isEmpty()) {
      registry.nonEmptyStores.remove(this);
    }
  }

  /**
   * Bounds the number of groups without a list. An earlier report does not acknowledge a merged
   * group, so its failures may be reported again.
   */
  private void mergeUnlistedGroups() {
    if (groups.size() < mergeGroupCount) {
      return;
    }
    Map<Object, FailureGroup> merged = new LinkedHashMap<>();
    for (FailureGroup group : groups) {
      merged.merge(
          group.listed.isEmpty() ? group.getMergeKey() : group, group, FailureGroup::mergeWith);
    }
    groups = new ArrayList<>(merged.values());
    openGroups.clear();
    mergeGroupCount = Math.max(MIN_MERGE_GROUP_COUNT, 2 * groups.size());
  }
}
