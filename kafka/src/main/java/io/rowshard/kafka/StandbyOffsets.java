package io.rowshard.kafka;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.RowshardException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds offsets back until the standbys have their records. The wait runs on another thread, so a
 * commit gets the offsets of an earlier one. Confined to the task's thread, apart from {@link
 * #recordWrite}.
 */
final class StandbyOffsets {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyOffsets.class);

  private final Consumer<String> standbyWaiter;
  private final Executor executor;

  /** The tables with a saved write that no running or successful wait covers. */
  private final Set<String> writtenTables = ConcurrentHashMap.newKeySet();

  private final Map<TopicPartition, OffsetAndMetadata> awaitedOffsets = new HashMap<>();
  private final Map<TopicPartition, OffsetAndMetadata> confirmedOffsets = new HashMap<>();

  /** Whether the wait for {@link #awaitedOffsets} has succeeded. */
  private CompletableFuture<Boolean> confirmation = CompletableFuture.completedFuture(false);

  /** {@code standbyWaiter} blocks until a table's standby has its saved writes, or throws. */
  StandbyOffsets(Consumer<String> standbyWaiter, Executor executor) {
    this.standbyWaiter = standbyWaiter;
    this.executor = executor;
  }

  /** Call this once a write is saved, and before its offset counts as finished. Thread-safe. */
  void recordWrite(String table) {
    writtenTables.add(table);
  }

  /**
   * Starts to wait for {@code savedOffsets} unless a wait runs, and returns the confirmed ones.
   * Throws if a written table has been replaced, because only a new task reads its records again.
   */
  Map<TopicPartition, OffsetAndMetadata> confirmOffsets(
      Map<TopicPartition, OffsetAndMetadata> savedOffsets) {
    if (confirmation.isDone()) {
      if (confirmation.join()) {
        confirmedOffsets.putAll(awaitedOffsets);
      }
      awaitedOffsets.putAll(savedOffsets);
      List<String> tables = List.copyOf(writtenTables);
      tables.forEach(writtenTables::remove);
      confirmation = CompletableFuture.supplyAsync(() -> awaitStandbys(tables), executor);
    }
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>(confirmedOffsets);
    offsets.keySet().retainAll(savedOffsets.keySet());
    return offsets;
  }

  private boolean awaitStandbys(List<String> tables) {
    try {
      tables.forEach(standbyWaiter);
      return true;
    } catch (RowshardException e) {
      if (e.getCode() == ErrorCode.TABLE_NOT_FOUND) {
        throw new ConnectException(
            "a table may lack records that this task has written; restart the task, which reads"
                + " them again from its committed offsets: "
                + e.getMessage(),
            e);
      }
      LOG.warn(
          "No offset is committed, because {}=true: {}", SinkConfig.AWAIT_STANDBY, e.getMessage());
      writtenTables.addAll(tables);
      return false;
    }
  }

  /** Forgets {@code partitions}, whose offsets may be rewound before they return. */
  void removePartitions(Collection<TopicPartition> partitions) {
    partitions.forEach(awaitedOffsets::remove);
    partitions.forEach(confirmedOffsets::remove);
  }
}
