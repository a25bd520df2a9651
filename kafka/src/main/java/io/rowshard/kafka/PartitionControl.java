package io.rowshard.kafka;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.IllegalWorkerStateException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;

/**
 * Tracks and pauses a task's partitions. Confined to the task's thread.
 *
 * <p>A pause or resume of the connector wakes the consumer up, which can interrupt a rebalance in
 * Connect. If it interrupts a revocation's commit, Connect keeps the partitions' stale offsets, and
 * discards the records of the next poll that returns. If it interrupts an assignment, Connect skips
 * {@code open}, and ignores the partitions' commits.
 */
final class PartitionControl {
  private final SinkTaskContext context;

  /** The partitions whose current offsets in Connect describe this task's records. */
  private final Set<TopicPartition> openPartitions = new HashSet<>();

  /** Includes revoked partitions, which Connect may pause again when they return. */
  private final Set<TopicPartition> pausedPartitions = new HashSet<>();

  /** The assigned partitions that were neither open nor paused while a poll was discardable. */
  private final Set<TopicPartition> unprotectedPartitions = new HashSet<>();

  /** True from a revocation until the next batch. All partitions are paused meanwhile. */
  private boolean mayDiscardPoll;

  PartitionControl(SinkTaskContext context) {
    this.context = context;
  }

  boolean isOpen(TopicPartition partition) {
    return openPartitions.contains(partition);
  }

  void openPartitions(Collection<TopicPartition> partitions) {
    openPartitions.addAll(partitions);
    partitions.forEach(unprotectedPartitions::remove);
  }

  void closePartitions(Collection<TopicPartition> partitions) {
    partitions.forEach(openPartitions::remove);
    mayDiscardPoll = true;
    updatePause(partition -> true);
    // After a wakeup, only a commit lets the task shorten the next poll.
    context.requestCommit();
  }

  /** Call this before {@code records} are written. Throws if earlier ones may be missing. */
  void startBatch(Collection<SinkRecord> records) {
    Set<TopicPartition> unopened = Sets.difference(context.assignment(), openPartitions);
    if (mayDiscardPoll) {
      unprotectedPartitions.addAll(unopened);
      mayDiscardPoll = false;
    }
    if (!unopened.isEmpty()) {
      records.forEach(this::openPartition);
    }
  }

  private void openPartition(SinkRecord record) {
    TopicPartition partition = PendingRecord.getPartition(record);
    if (unprotectedPartitions.contains(partition)) {
      throw new ConnectException(
          "a pause or resume interrupted the assignment of partition=%s, so Connect may have discarded records; restart the task, which reads them again"
              .formatted(partition));
    }
    if (openPartitions.add(partition)) {
      // A rewind makes Connect accept the partition's commits. It repeats this batch.
      context.offset(partition, record.originalKafkaOffset());
    }
  }

  /** Pauses the assigned partitions that match {@code isBlocked}, and resumes the others. */
  void updatePause(Predicate<TopicPartition> isBlocked) {
    Set<TopicPartition> assignment = context.assignment();
    try {
      applyPause(
          assignment, mayDiscardPoll ? assignment : Sets.filter(assignment, isBlocked::test));
    } catch (IllegalWorkerStateException e) {
      // With group.protocol=consumer, another thread can remove partitions after their close.
      if (assignment.equals(context.assignment())) {
        throw e;
      }
      updatePause(isBlocked);
    }
  }

  private void applyPause(Set<TopicPartition> assignment, Set<TopicPartition> blocked) {
    if (!blocked.isEmpty()) {
      pausedPartitions.addAll(blocked);
      context.pause(blocked.toArray(TopicPartition[]::new));
    }
    Set<TopicPartition> resumed =
        Sets.difference(Sets.intersection(pausedPartitions, assignment), blocked).immutableCopy();
    if (!resumed.isEmpty()) {
      context.resume(resumed.toArray(TopicPartition[]::new));
      pausedPartitions.removeAll(resumed);
    }
  }
}
