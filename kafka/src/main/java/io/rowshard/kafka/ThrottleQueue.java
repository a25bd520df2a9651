package io.rowshard.kafka;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;

/**
 * Gives each table's quota to its oldest records, so that the committed offsets follow the saved
 * records. Confined to the task's thread.
 */
final class ThrottleQueue {
  private record Waiter(long sequence, TopicPartition partition, Runnable action) {}

  private final Predicate<String> isThrottled;
  private final Map<String, PriorityQueue<Waiter>> waitersByTable = new HashMap<>();
  private final Multiset<TopicPartition> partitions = HashMultiset.create();

  /** {@code isThrottled} tells whether the client would refuse a write because of a quota. */
  ThrottleQueue(Predicate<String> isThrottled) {
    this.isThrottled = isThrottled;
  }

  boolean mustWait(PendingRecord record) {
    String table = record.mutation.getTable();
    PriorityQueue<Waiter> waiters = waitersByTable.get(table);
    Waiter oldest = waiters == null ? null : waiters.peek();
    return (oldest != null && oldest.sequence < record.sequence) || isThrottled.test(table);
  }

  /** Makes {@link #releaseWaiters} run {@code action} once it is the turn of {@code record}. */
  void addWaiter(PendingRecord record, Runnable action) {
    Waiter waiter = new Waiter(record.sequence, record.getPartition(), action);
    partitions.add(waiter.partition);
    waitersByTable
        .computeIfAbsent(
            record.mutation.getTable(),
            table -> new PriorityQueue<>(Comparator.comparingLong(Waiter::sequence)))
        .add(waiter);
  }

  void releaseWaiters() {
    for (var entry : List.copyOf(waitersByTable.entrySet())) {
      PriorityQueue<Waiter> waiters = entry.getValue();
      while (!waiters.isEmpty() && !isThrottled.test(entry.getKey())) {
        Waiter waiter = waiters.remove();
        partitions.remove(waiter.partition);
        waiter.action.run();
      }
    }
    waitersByTable.values().removeIf(PriorityQueue::isEmpty);
  }

  /** Returns a view of the partitions that have a waiting record. */
  Set<TopicPartition> getPartitions() {
    return partitions.elementSet();
  }
}
