package io.rowshard.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.client.Append;
import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.RowMutations;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs tasks against a model of the store, with seeded failures and former owners that write on.
 */
final class WriteSchedulerTest {
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);
  private static final int RECORD_COUNT = 100;
  private static final int SEED_COUNT = 500;
  private static final List<ErrorCode> TEMPORARY_CODES =
      List.of(
          ErrorCode.TIMEOUT,
          ErrorCode.BUFFER_FULL,
          ErrorCode.REFUSED,
          ErrorCode.TIME_UNCONFIRMED,
          ErrorCode.REPAIR_PENDING);

  /** Applies keys once. Its state shows the order of all writes but adjacent increments. */
  private static final class Store {
    final Map<Byte, String> values = new HashMap<>();
    final Map<Byte, Long> counters = new HashMap<>();
    final Set<Mutation> appliedMutations = new HashSet<>();

    void applyMutation(Mutation mutation) {
      if (!appliedMutations.add(mutation) && mutation.getIdempotencyKey() != null) {
        return;
      }
      byte row = mutation.getRowKey()[0];
      if (mutation instanceof Increment increment) {
        counters.merge(row, increment.getDelta(0), Long::sum);
      } else if (mutation instanceof Put) {
        values.put(row, new String(mutation.getValue(0), UTF_8));
      } else if (mutation instanceof Delete) {
        values.remove(row);
      } else {
        String entry =
            new String(mutation.getIdempotencyKey(), UTF_8) + "@" + counters.get(row) + ";";
        values.merge(row, entry, String::concat);
      }
    }
  }

  private record Write(Mutation mutation, CompletableFuture<WriteResult> future) {}

  /** A task with its client, which applies its writes in order. */
  private final class Task {
    final Queue<Write> writes = new ArrayDeque<>();
    final WriteScheduler scheduler =
        new WriteScheduler(
            record -> addWrite(record.mutation),
            table -> table.equals("throttled") && writes.size() >= 2,
            new FailurePolicy(false, false, false, false, null),
            () -> nowNanos);
    int nextOffset;

    CompletableFuture<WriteResult> addWrite(Mutation mutation) {
      Write write = new Write(mutation, new CompletableFuture<>());
      writes.add(write);
      return write.future;
    }

    void runStep(Random random, List<Mutation> mutations, Store store) {
      if (nextOffset < mutations.size() && random.nextBoolean()) {
        scheduler.addRecord(
            new PendingRecord(createRecord(nextOffset), mutations.get(nextOffset), false));
        nextOffset++;
      } else if (!writes.isEmpty()) {
        Write write = writes.remove();
        int outcome = random.nextInt(20);
        if (outcome >= 2) {
          store.applyMutation(write.mutation);
        }
        if (outcome >= 3) {
          write.future.complete(null);
        } else {
          write.future.completeExceptionally(
              createFailure(
                  outcome == 0 ? WriteStatus.NOT_APPLIED : WriteStatus.UNKNOWN,
                  TEMPORARY_CODES.get(random.nextInt(TEMPORARY_CODES.size()))));
        }
      }
      if (random.nextInt(4) == 0) { // Several outcomes can arrive between two calls.
        scheduler.processOutcomes();
      }
    }

    int getCommittableOffset() {
      return scheduler
          .findFirstPendingOffsets()
          .getOrDefault(PARTITION, (long) nextOffset)
          .intValue();
    }
  }

  private long nowNanos;

  @Test
  void keyedRecordsApplyOnceAndInOrderBesideFormerOwners() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      runTasks(seed, /* isKeyed= */ true);
    }
  }

  @Test
  void unkeyedRecordsEndInOrderThroughRetriesAndCrashes() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      runTasks(seed, /* isKeyed= */ false);
    }
  }

  @Test
  void incrementsOfARowArePipelinedAndOtherRowsPassAWaitingOne() {
    Task task = new Task();
    byte[] key = {1};
    List<Mutation> mutations =
        List.of(
            new Increment("t", key).idempotencyKey(key),
            new Increment("t", key).idempotencyKey(key),
            new Append("t", key).idempotencyKey(key),
            new Append("t", new byte[] {2}).idempotencyKey(key));

    mutations.forEach(
        mutation -> task.scheduler.addRecord(new PendingRecord(createRecord(0), mutation, false)));

    assertThat(task.writes)
        .extracting(Write::mutation)
        .containsExactly(mutations.get(0), mutations.get(1), mutations.get(3));
    task.scheduler.removePartitions(Set.of(PARTITION));
    task.writes.forEach(write -> write.future.complete(null));
    task.scheduler.processOutcomes();
    assertThat(task.writes).hasSize(3);
    assertThat(task.scheduler.getPendingBytes()).isZero();
  }

  @Test
  void quotaGoesToTheOldestRecordsAndDelaysNoOtherTable() {
    Task task = new Task();
    for (int offset = 0; offset < 100; offset++) {
      // A busy row alternates with rows that have one record.
      byte[] key = {(byte) (offset % 2 * offset)};
      task.scheduler.addRecord(
          new PendingRecord(createRecord(offset), new Increment("throttled", key), false));
      if (offset % 3 == 2) {
        task.writes.remove().future.complete(null);
        assertThat(task.writes).hasSize(1);
      }
      if (offset % 3 == 0) {
        task.scheduler.processOutcomes();
        task.nextOffset = offset + 1;
        assertThat(task.getCommittableOffset()).isEqualTo(offset / 3);
      }
    }
    assertThat(task.scheduler.getThrottledPartitions()).containsExactly(PARTITION);

    task.scheduler.addRecord(
        new PendingRecord(createRecord(100), new Increment("other", new byte[1]), false));

    assertThat(task.writes).hasSize(3);
  }

  @ParameterizedTest
  @EnumSource(names = {"INVALID_ARGUMENT", "KEY_CONFLICT", "KEY_EXPIRED", "TABLE_NOT_FOUND"})
  void recordIsSkippedOnlyIfItWasNotApplied(ErrorCode code) {
    FailurePolicy policy =
        new FailurePolicy(
            true,
            /* skipsExpired= */ true,
            /* skipsPremature= */ true,
            /* isTableFromContent= */ true,
            null);

    assertThat(policy.handleFailure(createRecord(0), createFailure(WriteStatus.UNKNOWN, code)))
        .isTrue();
    assertThat(policy.handleFailure(createRecord(0), createFailure(WriteStatus.NOT_APPLIED, code)))
        .isFalse();
  }

  @ParameterizedTest
  @EnumSource(
      names = {"TABLE_NOT_FOUND", "PERMISSION_DENIED", "INCOMPATIBLE_CLUSTER", "KEY_EXPIRED"})
  void configurationErrorStopsEvenATolerantTask(ErrorCode code) {
    FailurePolicy policy =
        new FailurePolicy(
            true,
            /* skipsExpired= */ false,
            /* skipsPremature= */ true,
            /* isTableFromContent= */ false,
            null);

    assertThatThrownBy(
            () ->
                policy.handleFailure(createRecord(0), createFailure(WriteStatus.NOT_APPLIED, code)))
        .isInstanceOf(ConnectException.class)
        .hasMessageContaining(code.name());
  }

  @Test
  void recordWithAnInvalidTableNameIsSkipped() {
    FailurePolicy policy =
        new FailurePolicy(
            true,
            /* skipsExpired= */ false,
            /* skipsPremature= */ false,
            /* isTableFromContent= */ true,
            null);

    for (String table : List.of("", "t".repeat(256), "billing\n")) {
      Delete delete = new Delete(table, new byte[1]);
      var failure =
          new WriteException(
              WriteStatus.NOT_APPLIED, ErrorCode.TABLE_NOT_FOUND, delete, "injected", null);
      assertThat(policy.handleFailure(createRecord(0), failure)).isFalse();
    }
  }

  private void runTasks(int seed, boolean isKeyed) {
    Random random = new Random(seed);
    List<Mutation> mutations =
        IntStream.range(0, RECORD_COUNT)
            .mapToObj(offset -> createMutation(random, offset, isKeyed))
            .toList();
    Store expected = new Store();
    mutations.forEach(expected::applyMutation);
    Store store = new Store();
    Task owner = new Task();
    List<Task> tasks = new ArrayList<>(List.of(owner));
    while (tasks.stream().anyMatch(task -> task.getCommittableOffset() < RECORD_COUNT)) {
      nowNanos += MILLISECONDS.toNanos(10);
      tasks.get(random.nextInt(tasks.size())).runStep(random, mutations, store);
      if (random.nextInt(200) == 0) {
        int committedOffset = owner.getCommittableOffset();
        assertThat(store.appliedMutations.containsAll(mutations.subList(0, committedOffset)))
            .as("seed=%s", seed)
            .isTrue();
        if (!isKeyed || random.nextBoolean()) {
          tasks.remove(owner);
        }
        owner = new Task();
        owner.nextOffset = committedOffset;
        tasks.add(owner);
      }
    }
    assertThat(store.values).as("seed=%s", seed).isEqualTo(expected.values);
    assertThat(store.counters).as("seed=%s", seed).isEqualTo(expected.counters);
  }

  private static Mutation createMutation(Random random, int offset, boolean isKeyed) {
    byte[] row = {(byte) random.nextInt(4)};
    byte[] id = Integer.toString(offset).getBytes(UTF_8);
    if (!isKeyed) {
      return random.nextInt(4) == 0 ? new Delete("t", row) : new Put("t", row).add("v", id);
    }
    return switch (random.nextInt(4)) {
      case 0 -> new Append("t", row).add("v", id).idempotencyKey(id);
      case 1 -> new RowMutations("t", row).add(new Delete("t", row)).idempotencyKey(id);
      default -> new Increment("t", row).add("n", offset).idempotencyKey(id);
    };
  }

  private static SinkRecord createRecord(int offset) {
    return new SinkRecord(PARTITION.topic(), PARTITION.partition(), null, null, null, null, offset);
  }

  private static WriteException createFailure(WriteStatus status, ErrorCode code) {
    return new WriteException(status, code, new Delete("t", new byte[1]), "injected", null);
  }
}
