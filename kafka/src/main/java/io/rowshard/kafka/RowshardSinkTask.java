package io.rowshard.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.client.Mutation;
import io.rowshard.client.WriteResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the records of its partitions, and commits an offset once all before it are finished.
 *
 * <p>It accepts every batch, so each delivered record is finished or pending here. Connect would
 * keep a refused batch, or its offsets, across a rebalance.
 */
@SuppressWarnings("NullAway.Init") // Connect calls start before any method but stop.
public final class RowshardSinkTask extends SinkTask {
  private static final Logger LOG = LoggerFactory.getLogger(RowshardSinkTask.class);

  /** Bounds each call, so that an outage of Rowshard blocks neither a rebalance nor a stop. */
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(2);

  /** Connect calls {@link #put} at least this often while records are pending. */
  private static final long POLL_TIMEOUT_MILLIS = 1;

  /** Bounds the pause of the partitions after a rebalance, which only {@link #put} can end. */
  private static final long IDLE_POLL_TIMEOUT_MILLIS = 100;

  /** Starts its thread at the first wait. */
  private final ExecutorService standbyExecutor = Executors.newSingleThreadExecutor();

  private final Function<SinkConfig, MutationWriter> writerFactory;
  private final LongSupplier nanoClock;

  private final DeadLetters deadLetters = new DeadLetters();

  /** The records that wait for the {@link MappingGuard}. All partitions are paused meanwhile. */
  private final Queue<SinkRecord> heldRecords = new ArrayDeque<>();

  private WorkerAccess worker;
  private @Nullable MappingGuard mappingGuard;
  private PartitionControl partitionControl;
  private MutationWriter writer;
  private RecordMapper mapper;
  private FailurePolicy failurePolicy;
  private WriteScheduler scheduler;
  private @Nullable StandbyOffsets standbyOffsets;
  private long bufferBytes;
  private boolean isBufferFull;
  private boolean hasReporter;
  private boolean hasRetainedFailures;

  /** Whether a commit since the guard's refusal has covered all records that the task wrote. */
  private boolean isDrained;

  /** Ends all commits. Only an exception from {@link #put} stops a task, so that throws it. */
  private @Nullable RuntimeException fatalFailure;

  public RowshardSinkTask() {
    this(ClientWriter::new, System::nanoTime);
  }

  RowshardSinkTask(Function<SinkConfig, MutationWriter> writerFactory, LongSupplier nanoClock) {
    this.writerFactory = writerFactory;
    this.nanoClock = nanoClock;
  }

  @Override
  public String version() {
    return RowshardSinkConnector.getVersion();
  }

  @Override
  public void start(Map<String, String> properties) {
    SinkConfig config = new SinkConfig(properties);
    bufferBytes = config.getLong(SinkConfig.BUFFER_BYTES);
    partitionControl = new PartitionControl(context);
    mapper = new RecordMapper(config);
    worker = new WorkerAccess(context);
    worker.observeReports(deadLetters);
    boolean isExactlyOnce = config.getBoolean(SinkConfig.EXACTLY_ONCE);
    if (isExactlyOnce) {
      mappingGuard =
          new MappingGuard(
              worker.getConsumer(), config.computeMappingHash(), Duration.ofNanos(MAX_WAIT_NANOS));
    }
    ErrantRecordReporter reporter = context.errantRecordReporter();
    hasReporter = reporter != null && config.toleratesErrors();
    failurePolicy =
        new FailurePolicy(
            config.toleratesErrors(),
            config.getBoolean(SinkConfig.SKIP_EXPIRED),
            // Without keys, a replay writes the row's later records again too.
            config.getBoolean(SinkConfig.SKIP_PREMATURE) || !isExactlyOnce,
            mapper.getTable().usesSource(Template.Source.CONTENT),
            reporter);
    writer = writerFactory.apply(config);
    if (config.getBoolean(SinkConfig.AWAIT_STANDBY)) {
      standbyOffsets = new StandbyOffsets(writer::waitUntilStandbyApplied, standbyExecutor);
    }
    scheduler =
        new WriteScheduler(
            // A task that stops instead can apply the record after its row is repaired.
            config.toleratesErrors()
                ? new RejectionRecorder(this::startWrite)::startWrite
                : record -> startWrite(record.mutation),
            writer::isThrottled,
            (record, failure) -> {
              hasRetainedFailures = true;
              return failurePolicy.handleFailure(record, failure);
            },
            nanoClock);
    requestPoll();
  }

  @Override
  public void open(Collection<TopicPartition> partitions) {
    partitionControl.openPartitions(partitions);
    partitionControl.updatePause(this::isBlocked);
  }

  @Override
  public void put(Collection<SinkRecord> records) {
    if (fatalFailure != null) {
      throw fatalFailure;
    }
    ConnectException refusal = findRefusal();
    if (refusal != null) {
      // Records that stayed uncommitted with this mapping would make a task refuse the former one.
      if (isDrained) {
        throw refusal;
      }
      context.requestCommit();
    }
    try {
      worker.checkTolerance();
      partitionControl.startBatch(records);
      heldRecords.addAll(records);
      while (!heldRecords.isEmpty() && tryAddRecord(heldRecords.element())) {
        heldRecords.remove();
      }
      applyBackpressure();
      deadLetters.checkFinishedReports();
    } catch (RuntimeException e) {
      fatalFailure = e;
      throw e;
    }
    if (hasRetainedFailures) {
      flushWriter();
    }
    requestPoll();
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> preCommit(
      Map<TopicPartition, OffsetAndMetadata> currentOffsets) {
    Map<TopicPartition, OffsetAndMetadata> offsets = Map.of();
    if (fatalFailure == null) {
      try {
        flushWriter();
        scheduler.awaitPendingBytes(0, MAX_WAIT_NANOS);
        deadLetters.awaitReports();
        offsets = computeCommittableOffsets(currentOffsets);
      } catch (RuntimeException e) {
        fatalFailure = e;
      }
    }
    requestPoll();
    return offsets;
  }

  @Override
  public void close(Collection<TopicPartition> partitions) {
    scheduler.removePartitions(partitions);
    heldRecords.removeIf(record -> partitions.contains(PendingRecord.getPartition(record)));
    if (mappingGuard != null) {
      mappingGuard.removePartitions(partitions);
    }
    if (standbyOffsets != null) {
      standbyOffsets.removePartitions(partitions);
    }
    partitionControl.closePartitions(partitions);
  }

  @Override
  public void stop() {
    standbyExecutor.shutdownNow();
    if (writer != null) {
      writer.close();
    }
  }

  private @Nullable ConnectException findRefusal() {
    return mappingGuard == null ? null : mappingGuard.getRefusal();
  }

  private void applyBackpressure() {
    boolean wasBufferFull = isBufferFull;
    isBufferFull = !scheduler.awaitPendingBytes(bufferBytes, MAX_WAIT_NANOS);
    if (isBufferFull && !wasBufferFull) {
      LOG.warn(
          "pending_bytes={} exceeds {}={}, so the task waits for Rowshard",
          scheduler.getPendingBytes(),
          SinkConfig.BUFFER_BYTES,
          bufferBytes);
    }
    partitionControl.updatePause(this::isBlocked);
  }

  /** Partitions that wait for a quota leave half of the buffer to the others. */
  private boolean isBlocked(TopicPartition partition) {
    return isBufferFull
        || !heldRecords.isEmpty()
        || (scheduler.getPendingBytes() > bufferBytes / 2
            && scheduler.getThrottledPartitions().contains(partition));
  }

  private Map<TopicPartition, OffsetAndMetadata> computeCommittableOffsets(
      Map<TopicPartition, OffsetAndMetadata> currentOffsets) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>(currentOffsets);
    offsets.keySet().removeIf(partition -> !partitionControl.isOpen(partition));
    Map<TopicPartition, Long> firstOffsets = scheduler.findFirstPendingOffsets();
    for (SinkRecord record : heldRecords) {
      firstOffsets.merge(
          PendingRecord.getPartition(record), record.originalKafkaOffset(), Math::min);
    }
    firstOffsets.forEach(
        (partition, offset) ->
            offsets.computeIfPresent(
                partition,
                (unused, current) ->
                    offset < current.offset() ? new OffsetAndMetadata(offset) : current));
    var confirmed = standbyOffsets == null ? offsets : standbyOffsets.confirmOffsets(offsets);
    isDrained =
        findRefusal() != null && scheduler.getPendingBytes() == 0 && confirmed.equals(offsets);
    return mappingGuard == null
        ? confirmed
        : mappingGuard.prepareCommit(currentOffsets.keySet(), confirmed);
  }

  private CompletableFuture<WriteResult> startWrite(Mutation mutation) {
    StandbyOffsets offsets = standbyOffsets;
    CompletableFuture<WriteResult> write = writer.startWrite(mutation);
    return offsets == null
        ? write
        : write.thenApply(
            result -> {
              offsets.recordWrite(mutation.getTable());
              return result;
            });
  }

  /** Returns false if the record must be held for the {@link MappingGuard}. */
  private boolean tryAddRecord(SinkRecord record) {
    TopicPartition partition = PendingRecord.getPartition(record);
    long offset = record.originalKafkaOffset();
    if (mappingGuard != null && !mappingGuard.tryCheckRecord(partition, offset)) {
      return false;
    }
    Mutation mutation;
    try {
      mutation = mapper.mapRecord(record);
    } catch (DataException e) {
      failurePolicy.rejectRecord(record, e.getMessage(), e);
      return true;
    }
    if (mutation == null) {
      return true;
    }
    if (mappingGuard != null
        && !mappingGuard.tryStartWrite(partition, offset, deadLetters::awaitReports)) {
      return false;
    }
    scheduler.addRecord(new PendingRecord(record, mutation, hasReporter));
    return true;
  }

  private void requestPoll() {
    boolean isIdle = scheduler.getPendingBytes() == 0 && fatalFailure == null;
    context.timeout(isIdle ? IDLE_POLL_TIMEOUT_MILLIS : POLL_TIMEOUT_MILLIS);
  }

  private void flushWriter() {
    hasRetainedFailures = false;
    writer.flushWrites();
  }
}
