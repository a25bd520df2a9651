package io.rowshard.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.base.Throwables;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Mutation;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.kafka.ModelConsumer.Rebalance;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.runtime.WorkerTaskDriver;
import org.apache.kafka.connect.runtime.errors.ProcessingContext;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.transforms.Flatten;
import org.apache.kafka.connect.transforms.RegexRouter;
import org.apache.kafka.connect.transforms.Transformation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * Runs the task in Kafka's {@code WorkerSinkTask} under seeded pauses, rebalances, restarts,
 * outages, quotas and failures of the group's coordinator and the dead-letter queue, with and
 * without a renamed topic. Each commit must cover only saved records and dead letters, and the
 * table must end as after one pass in order.
 */
final class WorkerSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("kafka.seed.count", 500);
  private static final int RECORD_COUNT = 60;
  private static final int FAULT_STEP_COUNT = 250;
  private static final int MAX_RECOVERY_STEP_COUNT = 3000;
  private static final String CHANGED_PREFIX = "changed-";
  private static final String SCHEMA_FORMAT =
      """
      {"type": "struct", "fields": [{"field": "operation", "type": "string"},
        {"field": "v", "type": "string"}, {"field": "prefix", "type": "string", "default": "%s"}]}
      """;
  private static final String QUEUE_FAILURE = "injected failure of the dead-letter queue";
  private static final List<TopicPartition> PARTITIONS =
      IntStream.range(0, 3).mapToObj(index -> new TopicPartition("events", index)).toList();

  static {
    // Each injected fault would log a stack trace.
    for (String name :
        List.of(
            "org.apache.kafka.connect.runtime",
            RowshardSinkTask.class.getName(),
            MappingGuard.class.getName(),
            FailurePolicy.class.getName())) {
      System.setProperty("org.slf4j.simpleLogger.log." + name, "off");
    }
  }

  @Test
  void commitsOnlyFinishedRecordsAndAppliesEachOnceInOrder() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      new Simulation(seed).run();
    }
  }

  @Test
  void waitsForTheDeadLetterOfAFailedTransformation() {
    for (int seed = 0; seed < SEED_COUNT / 5; seed++) {
      Simulation simulation = new Simulation(seed);
      simulation.transformation = new Flatten.Value<>();
      simulation.transformation.configure(Map.of());
      simulation.run();
    }
  }

  @Test
  void recordOfAnAbsentTableStopsTheTaskAndIsAppliedInOrder() {
    Simulation simulation = new Simulation(0);
    simulation.isTableAbsent = true;
    assertThatThrownBy(simulation::runWithoutFaults)
        .hasStackTraceContaining(SinkConfig.SKIP_PREMATURE);
    simulation.isTableAbsent = false;

    simulation.runWithoutFaults();

    simulation.checkResult();
  }

  @Test
  void prematureRecordsAreSkippedOnRequest() {
    Simulation simulation = new Simulation(0);
    simulation.isTableAbsent = true;
    simulation.skipsPremature = true;

    simulation.runWithoutFaults();

    assertThat(simulation.deadLetters).hasSize(PARTITIONS.size() * RECORD_COUNT);
  }

  @Test
  void cancelledTaskWritesNoRecordAfterOneThatConnectHasDropped() {
    Simulation simulation = new Simulation(0);
    simulation.toleratesErrors = false;
    simulation.transformation =
        new RegexRouter<>() {
          @Override
          public SinkRecord apply(SinkRecord record) {
            if (record.kafkaOffset() > 0) {
              return record;
            }
            simulation.driver.cancelTask();
            throw new RetriableException("injected");
          }
        };

    assertThatThrownBy(simulation::runWithoutFaults).hasStackTraceContaining("was cancelled");

    assertThat(simulation.writes).isEmpty();
    assertThat(simulation.committedOffsets).isEmpty();
  }

  @Test
  void rejectionIsRecordedUnderAQuotaThatAdmitsOneWriteAtATime() {
    Simulation simulation = new Simulation(0);
    simulation.refusesCallbackWrites = true;

    simulation.runWithoutFaults();

    assertThat(simulation.refusedWriteCount).isPositive();
    assertThat(simulation.deadLetters).isEqualTo(simulation.expectedDeadLetters);
    assertThat(simulation.table.values).isEqualTo(simulation.expectedValues);
  }

  @Test
  void recordWithAFutureEventTimeStopsTheTaskAndIsAppliedInOrder() {
    Simulation simulation = new Simulation(0);
    simulation.maxEventTimeMillis = 0;
    assertThatThrownBy(simulation::runWithoutFaults)
        .hasStackTraceContaining(SinkConfig.SKIP_PREMATURE);
    simulation.maxEventTimeMillis = Long.MAX_VALUE;

    simulation.runWithoutFaults();

    simulation.checkResult();
  }

  @Test
  void uncommittedRecordIsNotAppliedAgainAfterAChangeOfTheMapping() {
    int refusalCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Simulation simulation = new Simulation(seed);
      simulation.runWithFaults(1 + seed % FAULT_STEP_COUNT);
      simulation.idempotencyKey = CHANGED_PREFIX + "${position}";

      Throwable thrown = catchThrowable(simulation::runWithoutFaults);

      if (thrown != null) {
        assertThat(thrown).as("seed=%s", seed).hasStackTraceContaining("could count twice");
        refusalCount++;
      }
      simulation.finishAllWrites();
      assertThat(simulation.listRepeatedKeys()).as("seed=%s", seed).isEmpty();
    }
    assertThat(refusalCount).isPositive();
  }

  @Test
  void restoredMappingContinuesAfterARefusal() {
    int refusalCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Simulation simulation = new Simulation(seed);
      simulation.runWithFaults(1 + seed % FAULT_STEP_COUNT);
      simulation.idempotencyKey = CHANGED_PREFIX + "${position}";
      if (catchThrowable(simulation::runWithoutFaults) == null) {
        continue;
      }
      refusalCount++;
      simulation.driver.stopTask();
      simulation.idempotencyKey = SinkConfig.DEFAULT_IDEMPOTENCY_KEY;

      simulation.runWithoutFaults();

      assertThat(simulation.table.values).as("seed=%s", seed).isEqualTo(simulation.expectedValues);
    }
    assertThat(refusalCount).isPositive();
  }

  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void restoredMappingContinuesAfterACrashWithTheChangedOne() {
    Simulation simulation = new Simulation(0);
    simulation.crashAfterFirstWrite(PARTITIONS.get(0));
    simulation.idempotencyKey = CHANGED_PREFIX + "${position}";
    simulation.crashAfterFirstWrite(PARTITIONS.get(1));
    Throwable thrown = null;

    for (String prefix : List.of("", CHANGED_PREFIX, "")) {
      simulation.idempotencyKey = prefix + "${position}";
      thrown = catchThrowable(simulation::runWithoutFaults);
      if (thrown != null) {
        assertThat(thrown).hasStackTraceContaining("could count twice");
        simulation.driver.stopTask();
      }
    }

    boolean isRefused = thrown != null;
    assertSoftly(softly -> softly.assertThat(isRefused).isFalse());
  }

  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void skippedPrematureRecordHasNoEffectInAReplay() {
    Simulation simulation = new Simulation(0);
    simulation.isTableAbsent = true;
    simulation.skipsPremature = true;
    simulation.runWithoutFaults();
    assertThat(simulation.deadLetters).hasSize(PARTITIONS.size() * RECORD_COUNT);
    simulation.isTableAbsent = false;
    simulation.committedOffsets.clear();

    simulation.runWithoutFaults();

    assertSoftly(softly -> softly.assertThat(simulation.table.appliedKeys).isEmpty());
  }

  /** Release 0.3.0 and Connect's REST API commit offsets without metadata. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void changedMappingDoesNotApplyRecordsAgainAfterOffsetsWithoutMetadata() {
    Simulation simulation = new Simulation(0);
    simulation.runWithoutFaults();
    simulation.committedOffsets.replaceAll((partition, offset) -> new OffsetAndMetadata(0));
    simulation.idempotencyKey = CHANGED_PREFIX + "${position}";

    // A fix may stop the task instead.
    var unused = catchThrowable(simulation::runWithoutFaults);

    assertSoftly(softly -> softly.assertThat(simulation.listRepeatedKeys()).isEmpty());
  }

  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void changedConverterDoesNotApplyUncommittedRecordsAgain() {
    Simulation simulation = new Simulation(0);
    simulation.idempotencyKey = "${value.prefix}${position}";
    simulation.defaultPrefix = "";
    simulation.crashAfterFirstWrite(PARTITIONS.get(0));
    simulation.defaultPrefix = CHANGED_PREFIX;

    // A fix may stop the task instead.
    var unused = catchThrowable(simulation::runWithoutFaults);

    assertSoftly(softly -> softly.assertThat(simulation.listRepeatedKeys()).isEmpty());
  }

  @Test
  void mappingCanChangeAfterAStopWithoutPendingRecords() {
    Simulation simulation = new Simulation(0);
    var logs = Map.copyOf(simulation.logs);
    simulation.logs.replaceAll((partition, log) -> log.subList(0, RECORD_COUNT / 2));
    simulation.runWithFaults(FAULT_STEP_COUNT);
    simulation.runUntilCommitted();
    simulation.logs.putAll(logs);
    simulation.idempotencyKey = CHANGED_PREFIX + "${position}";

    simulation.runWithoutFaults();

    simulation.checkResult();
  }

  private record Write(Mutation mutation, CompletableFuture<WriteResult> future) {}

  private static final class Simulation implements MutationWriter, Time {
    private final int seed;
    private final Random random;
    private final Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> logs =
        new LinkedHashMap<>();
    private final Map<TopicPartition, OffsetAndMetadata> committedOffsets = new HashMap<>();
    private final Map<String, String> expectedValues = new HashMap<>();
    private final Set<String> expectedDeadLetters = new HashSet<>();
    private final Set<String> deadLetters = new HashSet<>();
    private final ModelTable table = new ModelTable();
    private final Queue<Write> writes = new ArrayDeque<>();
    private ModelConsumer consumer;
    private WorkerTaskDriver driver;
    private Transformation<SinkRecord> transformation = new RegexRouter<>();
    private String idempotencyKey = SinkConfig.DEFAULT_IDEMPOTENCY_KEY;
    private long maxEventTimeMillis = Long.MAX_VALUE;

    /** Unless null, the converter has a schema with this default for the absent field prefix. */
    private String defaultPrefix;

    /** Whether the task's thread takes all of a quota before a write's callback can use it. */
    private boolean refusesCallbackWrites;

    private boolean isInCallback;
    private int refusedWriteCount;
    private boolean isTableAbsent;
    private boolean skipsPremature;
    private boolean toleratesErrors = true;
    private boolean hasFaults = true;
    private boolean isOutage;
    private boolean hasQuota;
    private boolean isPaused;
    private long nowMillis;
    private long taskNanos;

    Simulation(int seed) {
      this.seed = seed;
      random = new Random(seed);
      transformation.configure(
          Map.of("regex", ".*", "replacement", seed % 2 == 0 ? "events" : "renamed"));
      for (TopicPartition partition : PARTITIONS) {
        logs.put(
            partition,
            IntStream.range(0, RECORD_COUNT)
                .mapToObj(offset -> createRecord(partition, offset))
                .toList());
      }
    }

    void run() {
      runWithFaults(FAULT_STEP_COUNT);
      runUntilCommitted();
      checkResult();
    }

    void runWithFaults(int stepCount) {
      startTask();
      for (int step = 0; step < stepCount; step++) {
        injectFault();
        runStep();
      }
    }

    void crashAfterFirstWrite(TopicPartition partition) {
      hasFaults = false;
      startTask();
      consumer.scheduleRebalance(Rebalance.EAGER, List.of(partition), () -> {});
      int keyCount = table.appliedKeys.size();
      for (int step = 0; table.appliedKeys.size() == keyCount; step++) {
        assertThat(step).isLessThan(MAX_RECOVERY_STEP_COUNT);
        runStep();
      }
    }

    void finishAllWrites() {
      while (!writes.isEmpty()) {
        finishWrite(writes.remove());
      }
    }

    /** Returns the keys of the records that have also taken effect with the changed mapping. */
    List<String> listRepeatedKeys() {
      return table.appliedKeys.stream()
          .filter(key -> table.appliedKeys.contains(CHANGED_PREFIX + key))
          .toList();
    }

    void checkResult() {
      assertThat(table.values).as("seed=%s", seed).isEqualTo(expectedValues);
      assertThat(deadLetters).as("seed=%s", seed).isEqualTo(expectedDeadLetters);
      assertThat(table.appliedKeys).as("seed=%s", seed).noneMatch(deadLetters::contains);
    }

    void runWithoutFaults() {
      startTask();
      runUntilCommitted();
    }

    private void runUntilCommitted() {
      hasFaults = false;
      isOutage = false;
      isPaused = false;
      driver.setPaused(false);
      // A partition that the task already owns stays, so its commits must need no rebalance.
      consumer.scheduleRebalance(Rebalance.COOPERATIVE, PARTITIONS, () -> {});
      for (int step = 0; step < MAX_RECOVERY_STEP_COUNT && !isCommitted(); step++) {
        runStep();
      }
      assertThat(isCommitted()).as("seed=%s committed=%s", seed, committedOffsets).isTrue();
      driver.stopTask();
    }

    private ConsumerRecord<byte[], byte[]> createRecord(TopicPartition partition, int offset) {
      String row = partition.partition() + "-" + random.nextInt(3);
      int choice = random.nextInt(30);
      String operation = choice < 2 ? "delete" : choice < 4 ? "put" : "append";
      String text = offset + ",";
      String value = (choice < 4 ? "" : expectedValues.getOrDefault(row, "")) + text;
      String json = "{\"operation\":\"%s\",\"v\":\"%s\"}".formatted(operation, text);
      boolean isMalformed = random.nextInt(30) == 0;
      if (isMalformed || value.length() > ModelTable.MAX_VALUE_LENGTH) {
        expectedDeadLetters.add(formatKey(partition.partition(), offset));
      } else {
        expectedValues.compute(row, (key, old) -> choice < 2 ? null : value);
      }
      byte[] keyBytes = row.getBytes(UTF_8);
      byte[] valueBytes = (isMalformed ? json + "}" : json).getBytes(UTF_8);
      return new ConsumerRecord<>(
          partition.topic(),
          partition.partition(),
          offset,
          /* timestamp= */ 1,
          TimestampType.CREATE_TIME,
          keyBytes.length,
          valueBytes.length,
          keyBytes,
          valueBytes,
          new RecordHeaders(),
          Optional.empty());
    }

    private void startTask() {
      consumer =
          new ModelConsumer(
              logs,
              committedOffsets,
              this::checkCommit,
              () -> hasFaults && random.nextInt(10) == 0,
              random);
      consumer.scheduleRebalance(Rebalance.EAGER, PARTITIONS, () -> {});
      var converter = new ExactJsonConverter();
      Map<String, String> converterSettings =
          defaultPrefix == null
              ? Map.of("schemas.enable", "false")
              : Map.of("schema.content", SCHEMA_FORMAT.formatted(defaultPrefix));
      converter.configure(converterSettings, /* isKey= */ false);
      Map<String, String> settings =
          TestSettings.createConnectorSettings(
              "127.0.0.1:7400",
              "events",
              "task.class=" + RowshardSinkTask.class.getName(),
              "errors.tolerance=" + (toleratesErrors ? "all" : "none"),
              "rowshard.skip.premature=" + skipsPremature,
              "errors.deadletterqueue.topic.name=rejected",
              "rowshard.operation=${value.operation}",
              "rowshard.table=${key}",
              "rowshard.columns=v",
              "rowshard.idempotency.key=" + idempotencyKey,
              "rowshard.buffer.bytes=6000");
      // Each reading of the clock ends the task's current wait or backoff.
      var task = new RowshardSinkTask(config -> this, () -> taskNanos += SECONDS.toNanos(11));
      converterSettings.forEach((name, value) -> settings.put("value.converter." + name, value));
      isPaused = false;
      driver =
          new WorkerTaskDriver(
              task, settings, consumer, converter, transformation, this::sendDeadLetter, this);
    }

    private void injectFault() {
      switch (random.nextInt(40)) {
        case 0, 1 -> isOutage = !isOutage;
        case 2, 3 -> togglePause();
        case 4, 5, 6, 7 ->
            consumer.scheduleRebalance(
                List.of(Rebalance.values()).get(random.nextInt(Rebalance.values().length)),
                PARTITIONS.stream().filter(partition -> random.nextInt(4) > 0).toList(),
                () -> {
                  if (hasFaults && random.nextInt(4) == 0) {
                    togglePause();
                  }
                });
        case 8 -> restartTask();
        case 9 -> startTask(); // The worker crashes, and its sent writes may still arrive.
        case 10 -> hasQuota = !hasQuota;
        default -> {}
      }
    }

    private void togglePause() {
      isPaused = !isPaused;
      driver.setPaused(isPaused);
    }

    private void restartTask() {
      try {
        driver.stopTask();
      } catch (ConnectException e) {
        checkInjected(e);
      }
      startTask();
    }

    private void runStep() {
      nowMillis += random.nextInt(200);
      try {
        driver.runIteration();
      } catch (ConnectException e) {
        checkInjected(e);
        restartTask();
      }
      for (int count = random.nextInt(8); count > 0 && !isOutage && !writes.isEmpty(); count--) {
        isInCallback = true;
        finishWrite(writes.remove());
        isInCallback = false;
      }
    }

    private void checkInjected(ConnectException failure) {
      if (consumer.hasInterruptedAssignment()
          && Throwables.getRootCause(failure).getMessage().contains("interrupted the assignment")) {
        return;
      }
      assertThat(failure).as("seed=%s", seed).hasRootCauseMessage(QUEUE_FAILURE);
    }

    private void finishWrite(Write write) {
      int outcome = hasFaults ? random.nextInt(20) : Integer.MAX_VALUE;
      ErrorCode code = outcome == 0 ? null : applyMutation(write.mutation);
      if (outcome < 2) {
        failWrite(write, WriteStatus.UNKNOWN, ErrorCode.TIMEOUT);
      } else if (code != null) {
        failWrite(write, WriteStatus.NOT_APPLIED, code);
      } else {
        write.future.complete(WriteResult.EMPTY);
      }
    }

    private ErrorCode applyMutation(Mutation mutation) {
      if (mutation.getEventTimeMillis() > maxEventTimeMillis) {
        return ErrorCode.INVALID_ARGUMENT;
      }
      return isTableAbsent ? ErrorCode.TABLE_NOT_FOUND : table.applyMutation(mutation);
    }

    private void failWrite(Write write, WriteStatus status, ErrorCode code) {
      long timeMillis = write.mutation.getEventTimeMillis();
      String reason =
          timeMillis > maxEventTimeMillis
              ? "eventTimeMillis " + timeMillis + " is over a day ahead; injected"
              : "injected";
      write.future.completeExceptionally(
          new WriteException(status, code, write.mutation, reason, null));
    }

    /** The queue has a record only after someone has waited for it. */
    private Future<RecordMetadata> sendDeadLetter(
        ProcessingContext<ConsumerRecord<byte[], byte[]>> context) {
      boolean isRefused = hasFaults && random.nextInt(15) == 0;
      return new FutureTask<>(
          () -> {
            if (isRefused) {
              throw new IllegalStateException(QUEUE_FAILURE);
            }
            deadLetters.add(formatKey(context.original().partition(), context.original().offset()));
            return null;
          }) {
        @Override
        public RecordMetadata get() throws InterruptedException, ExecutionException {
          run();
          return super.get();
        }
      };
    }

    private void checkCommit(TopicPartition partition, long committedOffset) {
      for (long offset = 0; offset < committedOffset; offset++) {
        String key = formatKey(partition.partition(), offset);
        if (!table.appliedKeys.contains(key)
            && !table.appliedKeys.contains(CHANGED_PREFIX + key)
            && !deadLetters.contains(key)) {
          throw new AssertionError(
              "seed=%d: offset=%d is committed, but %s is neither saved nor a dead letter"
                  .formatted(seed, committedOffset, key));
        }
      }
    }

    private boolean isCommitted() {
      return PARTITIONS.stream()
          .allMatch(
              partition ->
                  committedOffsets.containsKey(partition)
                      && committedOffsets.get(partition).offset() == logs.get(partition).size());
    }

    private static String formatKey(int partition, long offset) {
      return "events/" + partition + "/" + offset + "/1";
    }

    @Override
    public CompletableFuture<WriteResult> startWrite(Mutation mutation) {
      Write write = new Write(mutation, new CompletableFuture<>());
      if (refusesCallbackWrites && isInCallback) {
        refusedWriteCount++;
        failWrite(write, WriteStatus.NOT_APPLIED, ErrorCode.BUFFER_FULL);
      } else {
        writes.add(write);
      }
      return write.future;
    }

    @Override
    public boolean isThrottled(String table) {
      return hasQuota && writes.size() >= 2;
    }

    @Override
    public void flushWrites() {}

    @Override
    public void waitUntilStandbyApplied(String table) {
      throw new AssertionError("the simulation does not set " + SinkConfig.AWAIT_STANDBY);
    }

    @Override
    public void close() {}

    @Override
    public long milliseconds() {
      return nowMillis;
    }

    @Override
    public long nanoseconds() {
      return nowMillis * 1_000_000;
    }

    @Override
    public void sleep(long millis) {
      nowMillis += millis;
    }

    @Override
    public void waitObject(Object object, Supplier<Boolean> condition, long deadlineMillis) {
      throw new AssertionError("the simulation has one thread");
    }
  }
}
