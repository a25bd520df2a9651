package io.rowshard.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a task that would replay a record with another table, row key or idempotency key than its
 * first delivery had. Confined to the task's thread.
 *
 * <p>The metadata of a partition's committed offset has a hash of the mapping, and an end offset.
 * No task writes a record at or beyond that end. Each commit lowers it to the records written so
 * far, and the task raises it to infinity before it writes a further one.
 */
final class MappingGuard {
  private static final Logger LOG = LoggerFactory.getLogger(MappingGuard.class);
  private static final Pattern METADATA = Pattern.compile("rowshard mapping=(\\w+) end=(\\d+)");
  private static final long UNBOUNDED = Long.MAX_VALUE;

  /** A partition of which the task has received a record. */
  private static final class PartitionState {
    /** All earlier records are finished. */
    long committableOffset;

    /** No task has written a record from this offset on. */
    long writtenEnd;

    /** At most the end that Kafka has, or will have after the commits so far. */
    long storedEnd;
  }

  private final Consumer<?, ?> consumer;
  private final String mappingHash;
  private final Duration timeout;
  private final Map<TopicPartition, PartitionState> states = new HashMap<>();
  private @Nullable ConnectException refusal;

  MappingGuard(Consumer<?, ?> consumer, String mappingHash, Duration timeout) {
    this.consumer = consumer;
    this.mappingHash = mappingHash;
    this.timeout = timeout;
  }

  /**
   * Call this for each record, in order, before it is mapped. Returns false if Kafka does not
   * answer, or from the first record on that may have been written with another mapping.
   */
  boolean tryCheckRecord(TopicPartition partition, long offset) {
    if (refusal != null) {
      return false;
    }
    if (states.containsKey(partition)) {
      return true;
    }
    var committed = fetchCommitted(Set.of(partition));
    if (committed.isEmpty()) {
      return false;
    }
    OffsetAndMetadata stored = committed.get().get(partition);
    Matcher metadata = METADATA.matcher(stored == null ? "" : stored.metadata());
    Long end = metadata.matches() ? Longs.tryParse(metadata.group(2)) : null;
    PartitionState state = new PartitionState();
    state.committableOffset = offset;
    if (end != null && offset < end) {
      if (!metadata.group(1).equals(mappingHash)) {
        refusal = createRefusal(partition, offset);
        LOG.warn("The task stops once its writes are committed: {}", refusal.getMessage());
        return false;
      }
      state.storedEnd = end;
      state.writtenEnd = Math.min(end, findLogEnd(partition));
    }
    states.put(partition, state);
    return true;
  }

  /**
   * Returns whether the checked record may be written now. {@code beforeCommit} must wait for the
   * dead letters, because the partition's first record can follow some that Connect has dropped.
   */
  boolean tryStartWrite(TopicPartition partition, long offset, Runnable beforeCommit) {
    PartitionState state = requireNonNull(states.get(partition));
    if (offset >= state.storedEnd) {
      beforeCommit.run();
      var offsets = Map.of(partition, createOffset(state.committableOffset, UNBOUNDED));
      Supplier<Boolean> commit =
          () -> {
            consumer.commitSync(offsets, timeout);
            return true;
          };
      if (tryCall(commit).isEmpty()) {
        return false;
      }
      state.storedEnd = UNBOUNDED;
    }
    state.writtenEnd = Math.max(state.writtenEnd, offset + 1);
    return true;
  }

  /**
   * Returns the commit of {@code offsets}, or an empty one if Kafka does not answer. It has all of
   * {@code partitions}, because Connect would commit an omitted one without its current metadata.
   */
  Map<TopicPartition, OffsetAndMetadata> prepareCommit(
      Set<TopicPartition> partitions, Map<TopicPartition, OffsetAndMetadata> offsets) {
    if (offsets.isEmpty()) {
      return offsets;
    }
    var committed = fetchCommitted(Sets.difference(partitions, states.keySet()).immutableCopy());
    if (committed.isEmpty()) {
      return Map.of();
    }
    Map<TopicPartition, OffsetAndMetadata> result = new HashMap<>();
    for (TopicPartition partition : partitions) {
      OffsetAndMetadata offset = offsets.get(partition);
      OffsetAndMetadata stored = committed.get().get(partition);
      PartitionState state = states.get(partition);
      if (state != null) {
        state.committableOffset = offset == null ? state.committableOffset : offset.offset();
        state.storedEnd = Math.min(state.storedEnd, state.writtenEnd);
        result.put(partition, createOffset(state.committableOffset, state.writtenEnd));
      } else if (stored != null) {
        long value = (offset == null ? stored : offset).offset();
        result.put(partition, new OffsetAndMetadata(value, stored.metadata()));
      } else if (offset != null) {
        result.put(partition, offset);
      }
    }
    return result;
  }

  /** Returns why the task must stop, or null. */
  @Nullable ConnectException getRefusal() {
    return refusal;
  }

  void removePartitions(Collection<TopicPartition> partitions) {
    partitions.forEach(states::remove);
  }

  /** Returns the end as of the latest fetch, which follows those of the former owners. */
  private long findLogEnd(TopicPartition partition) {
    OptionalLong lag = consumer.currentLag(partition);
    return lag.isEmpty()
        ? UNBOUNDED
        : tryCall(() -> consumer.position(partition, timeout) + lag.getAsLong()).orElse(UNBOUNDED);
  }

  private Optional<Map<TopicPartition, @Nullable OffsetAndMetadata>> fetchCommitted(
      Set<TopicPartition> partitions) {
    return partitions.isEmpty()
        ? Optional.of(Map.of())
        : tryCall(() -> consumer.committed(partitions, timeout));
  }

  /** Returns nothing after a temporary failure. Connect still gets a wakeup in its next poll. */
  private <T> Optional<T> tryCall(Supplier<T> call) {
    try {
      return Optional.of(call.get());
    } catch (WakeupException e) {
      try {
        return tryCall(call);
      } finally {
        consumer.wakeup();
      }
    } catch (RetriableException | RebalanceInProgressException | CommitFailedException e) {
      LOG.info("The task waits for the coordinator of its consumer group: {}", e.toString());
      return Optional.empty();
    }
  }

  private OffsetAndMetadata createOffset(long offset, long end) {
    return new OffsetAndMetadata(offset, "rowshard mapping=" + mappingHash + " end=" + end);
  }

  private static ConnectException createRefusal(TopicPartition partition, long offset) {
    return new ConnectException(
        ("the records of topic=%s partition=%d from offset=%d may have been written with another"
                + " %s, %s, %s or transformation, so they could count twice. Restore those settings,"
                + " and change them once the stopped connector has no lag. If those records may"
                + " take effect again, stop the connector and set the same offsets with PATCH"
                + " /connectors/NAME/offsets instead")
            .formatted(
                partition.topic(),
                partition.partition(),
                offset,
                SinkConfig.TABLE,
                SinkConfig.ROW_KEY,
                SinkConfig.IDEMPOTENCY_KEY));
  }
}
