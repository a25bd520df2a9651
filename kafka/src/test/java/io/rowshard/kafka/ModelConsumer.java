package io.rowshard.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetCommitCallback;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.WakeupException;

/**
 * A group's member that rebalances inside {@link #poll}. As in Kafka's consumers, a wakeup
 * interrupts any call that needs the network, also in a rebalance listener, and the broker accepts
 * a member's commit for any partition.
 */
final class ModelConsumer extends MockConsumer<byte[], byte[]> {
  enum Rebalance {
    EAGER,
    COOPERATIVE,
    LOST
  }

  private final Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> logs;
  private final Map<TopicPartition, OffsetAndMetadata> committedOffsets;
  private final ObjLongConsumer<TopicPartition> commitChecker;
  private final BooleanSupplier isCoordinatorDown;
  private final Random random;
  private final Set<TopicPartition> assignedPartitions = new LinkedHashSet<>();
  private final Set<TopicPartition> pausedPartitions = new HashSet<>();
  private final Map<TopicPartition, Long> positions = new HashMap<>();
  private ConsumerRebalanceListener listener;
  private Rebalance nextRebalance;
  private List<TopicPartition> nextAssignment;
  private Runnable concurrentAction = () -> {};
  private boolean hasWakeup;
  private boolean wasWoken;
  private boolean hasInterruptedAssignment;

  ModelConsumer(
      Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> logs,
      Map<TopicPartition, OffsetAndMetadata> committedOffsets,
      ObjLongConsumer<TopicPartition> commitChecker,
      BooleanSupplier isCoordinatorDown,
      Random random) {
    super("earliest");
    this.logs = logs;
    this.committedOffsets = committedOffsets;
    this.commitChecker = commitChecker;
    this.isCoordinatorDown = isCoordinatorDown;
    this.random = random;
  }

  boolean hasInterruptedAssignment() {
    return hasInterruptedAssignment;
  }

  /**
   * {@code action} runs before each listener call and each request of the sink, as another thread's
   * would.
   */
  void scheduleRebalance(Rebalance type, List<TopicPartition> partitions, Runnable action) {
    nextRebalance = type;
    nextAssignment = partitions;
    concurrentAction = action;
  }

  @Override
  public synchronized void subscribe(Collection<String> topics, ConsumerRebalanceListener target) {
    listener = target;
  }

  @Override
  public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
    // Paused partitions wait for the end of the poll. Only a wakeup discards the task's timeout.
    if (timeout.toMillis() > 100 && !wasWoken) {
      throw new AssertionError("the task has not limited a poll with timeout=" + timeout);
    }
    checkWakeup();
    if (nextRebalance != null) {
      runRebalance();
    }
    Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> records = new LinkedHashMap<>();
    for (TopicPartition partition : assignedPartitions) {
      if (!pausedPartitions.contains(partition) && random.nextBoolean()) {
        List<ConsumerRecord<byte[], byte[]>> log = logs.get(partition);
        int start = (int) position(partition);
        int end = Math.min(log.size(), start + random.nextInt(5));
        records.put(partition, log.subList(start, end));
      }
    }
    records.forEach((partition, batch) -> positions.merge(partition, 0L + batch.size(), Long::sum));
    records.values().removeIf(List::isEmpty);
    return new ConsumerRecords<>(records, Map.of());
  }

  private void runRebalance() {
    List<TopicPartition> removed = new ArrayList<>(assignedPartitions);
    if (nextRebalance == Rebalance.COOPERATIVE) {
      removed.removeAll(nextAssignment);
    }
    concurrentAction.run();
    if (nextRebalance == Rebalance.LOST) {
      listener.onPartitionsLost(removed);
    } else {
      listener.onPartitionsRevoked(removed);
    }
    removed.forEach(assignedPartitions::remove);
    removed.forEach(pausedPartitions::remove);
    removed.forEach(positions::remove);
    List<TopicPartition> added = new ArrayList<>(nextAssignment);
    added.removeAll(assignedPartitions);
    assignedPartitions.addAll(added);
    // If a wakeup interrupts the listener, the next poll repeats its call without partitions.
    nextRebalance = Rebalance.COOPERATIVE;
    concurrentAction.run();
    try {
      listener.onPartitionsAssigned(added);
    } catch (WakeupException e) {
      hasInterruptedAssignment = true;
      throw e;
    }
    nextRebalance = null;
  }

  @Override
  public synchronized long position(TopicPartition partition) {
    checkAssigned(List.of(partition));
    if (!positions.containsKey(partition)) {
      checkWakeup();
      positions.put(
          partition, committedOffsets.getOrDefault(partition, new OffsetAndMetadata(0)).offset());
    }
    return positions.get(partition);
  }

  @Override
  public synchronized void seek(TopicPartition partition, long offset) {
    checkAssigned(List.of(partition));
    positions.put(partition, offset);
  }

  @Override
  public synchronized void commitSync(Map<TopicPartition, OffsetAndMetadata> offsets) {
    checkWakeup();
    storeOffsets(offsets);
  }

  /** The sink's own commit, which can time out before or after it has taken effect. */
  @Override
  public synchronized void commitSync(
      Map<TopicPartition, OffsetAndMetadata> offsets, Duration timeout) {
    checkCoordinator();
    storeOffsets(offsets);
    checkCoordinator();
  }

  @Override
  public synchronized Map<TopicPartition, OffsetAndMetadata> committed(
      Set<TopicPartition> partitions, Duration timeout) {
    checkCoordinator();
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    partitions.forEach(partition -> offsets.put(partition, committedOffsets.get(partition)));
    return offsets;
  }

  @Override
  public synchronized long position(TopicPartition partition, Duration timeout) {
    return position(partition);
  }

  @Override
  public synchronized OptionalLong currentLag(TopicPartition partition) {
    return OptionalLong.of(logs.get(partition).size() - position(partition));
  }

  private void checkCoordinator() {
    concurrentAction.run();
    checkWakeup();
    if (isCoordinatorDown.getAsBoolean()) {
      throw new TimeoutException("injected");
    }
  }

  @Override
  public synchronized void commitAsync(
      Map<TopicPartition, OffsetAndMetadata> offsets, OffsetCommitCallback callback) {
    storeOffsets(offsets);
    callback.onComplete(offsets, null);
  }

  private void storeOffsets(Map<TopicPartition, OffsetAndMetadata> offsets) {
    offsets.forEach(
        (partition, offset) -> {
          commitChecker.accept(partition, offset.offset());
          committedOffsets.put(partition, offset);
        });
  }

  @Override
  public synchronized Set<TopicPartition> assignment() {
    return new LinkedHashSet<>(assignedPartitions);
  }

  @Override
  public synchronized void pause(Collection<TopicPartition> partitions) {
    checkAssigned(partitions);
    pausedPartitions.addAll(partitions);
  }

  @Override
  public synchronized void resume(Collection<TopicPartition> partitions) {
    checkAssigned(partitions);
    partitions.forEach(pausedPartitions::remove);
  }

  @Override
  public synchronized void wakeup() {
    hasWakeup = true;
  }

  private void checkWakeup() {
    if (hasWakeup) {
      hasWakeup = false;
      wasWoken = true;
      throw new WakeupException();
    }
  }

  private void checkAssigned(Collection<TopicPartition> partitions) {
    if (!assignedPartitions.containsAll(partitions)) {
      throw new IllegalStateException(partitions + " are not all in " + assignedPartitions);
    }
  }
}
