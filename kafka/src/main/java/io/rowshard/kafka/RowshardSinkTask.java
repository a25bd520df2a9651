package io.rowshard.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.client.FlushException;
import io.rowshard.client.Mutation;
import io.rowshard.client.RowWriter;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.WriteResult;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the records of its partitions, and commits an offset once all before it are finished. */
@SuppressWarnings("NullAway.Init") // Connect calls start before any method but stop.
public final class RowshardSinkTask extends SinkTask {
  private static final Logger LOG = LoggerFactory.getLogger(RowshardSinkTask.class);

  /** Bounds each call, so that an outage of Rowshard blocks neither a rebalance nor a stop. */
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(2);

  /** Connect calls {@link #put} at least this often while records are pending. */
  private static final long POLL_TIMEOUT_MILLIS = 1;

  /** Starts its thread at the first wait. */
  private final ExecutorService standbyExecutor = Executors.newSingleThreadExecutor();

  private @Nullable RowshardClient client;
  private RowWriter writer;
  private RecordMapper mapper;
  private FailurePolicy failurePolicy;
  private WriteScheduler scheduler;
  private @Nullable StandbyOffsets standbyOffsets;
  private long bufferBytes;
  private boolean hasRetainedFailures;

  /** Ends all commits. Only an exception from {@link #put} stops a task, so that throws it. */
  private @Nullable RuntimeException fatalFailure;

  @Override
  public String version() {
    return RowshardSinkConnector.getVersion();
  }

  @Override
  public void start(Map<String, String> properties) {
    SinkConfig config = new SinkConfig(properties);
    bufferBytes = config.getLong(SinkConfig.BUFFER_BYTES);
    mapper = new RecordMapper(config);
    failurePolicy =
        new FailurePolicy(
            config.toleratesErrors(),
            mapper.getTable().usesSource(Template.Source.CONTENT),
            config.hasDeadLetterQueue(),
            context.errantRecordReporter());
    client = RowshardClient.connect(config.createClientBuilder().build());
    writer = client.createWriter();
    if (config.getBoolean(SinkConfig.AWAIT_STANDBY)) {
      standbyOffsets = new StandbyOffsets(client::waitUntilStandbyApplied, standbyExecutor);
    }
    scheduler =
        new WriteScheduler(
            this::startWrite,
            (record, failure) -> {
              hasRetainedFailures = true;
              return failurePolicy.handleFailure(record, failure);
            },
            System::nanoTime);
  }

  @Override
  public void put(Collection<SinkRecord> records) {
    if (fatalFailure != null) {
      throw fatalFailure;
    }
    boolean isAccepted;
    try {
      isAccepted = scheduler.awaitPendingBytes(bufferBytes, MAX_WAIT_NANOS);
      if (isAccepted) {
        records.forEach(this::addRecord);
      }
    } catch (RuntimeException e) {
      fatalFailure = e;
      throw e;
    }
    if (hasRetainedFailures) {
      flushWriter();
    }
    requestPoll();
    if (!isAccepted && !records.isEmpty()) {
      // Connect pauses the partitions, stays in the consumer group, and delivers records again.
      throw new RetriableException(
          "pending_bytes=%d exceeds %s=%d, so the task waits for Rowshard"
              .formatted(scheduler.getPendingBytes(), SinkConfig.BUFFER_BYTES, bufferBytes));
    }
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> preCommit(
      Map<TopicPartition, OffsetAndMetadata> currentOffsets) {
    if (fatalFailure == null) {
      try {
        flushWriter();
        scheduler.awaitPendingBytes(0, MAX_WAIT_NANOS);
        // Connect awaits only the reports from before this call.
        failurePolicy.awaitReports();
      } catch (RuntimeException e) {
        fatalFailure = e;
      }
    }
    requestPoll();
    if (fatalFailure != null) {
      return Map.of();
    }
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>(currentOffsets);
    scheduler
        .findFirstPendingOffsets()
        .forEach(
            (partition, offset) ->
                offsets.computeIfPresent(
                    partition,
                    (unused, current) ->
                        offset < current.offset() ? new OffsetAndMetadata(offset) : current));
    return standbyOffsets == null ? offsets : standbyOffsets.confirmOffsets(offsets);
  }

  @Override
  public void close(Collection<TopicPartition> partitions) {
    scheduler.removePartitions(partitions);
    if (standbyOffsets != null) {
      standbyOffsets.removePartitions(partitions);
    }
  }

  @Override
  public void stop() {
    standbyExecutor.shutdownNow();
    if (client == null) {
      return;
    }
    try {
      client.close(Duration.ZERO);
    } catch (FlushException e) {
      LOG.debug("Stopped with failed or pending writes, whose offsets are not committed", e);
    }
  }

  private CompletableFuture<WriteResult> startWrite(Mutation mutation) {
    StandbyOffsets offsets = standbyOffsets;
    CompletableFuture<WriteResult> write = writer.tryWrite(mutation);
    return offsets == null
        ? write
        : write.thenApply(
            result -> {
              offsets.recordWrite(mutation.getTable());
              return result;
            });
  }

  private void addRecord(SinkRecord record) {
    Mutation mutation;
    try {
      mutation = mapper.mapRecord(record);
    } catch (DataException e) {
      failurePolicy.rejectRecord(record, e.getMessage(), e);
      return;
    }
    if (mutation != null) {
      scheduler.addRecord(record, mutation);
    }
  }

  private void requestPoll() {
    if (scheduler.getPendingBytes() > 0 || fatalFailure != null) {
      context.timeout(POLL_TIMEOUT_MILLIS);
    }
  }

  /** Sends the buffered writes, and releases their failures, which the scheduler has as futures. */
  private void flushWriter() {
    hasRetainedFailures = false;
    var unused =
        writer
            .flushAsync()
            .whenComplete(
                (result, thrown) -> {
                  if (thrown instanceof FlushException report) {
                    writer.dismissFailures(report);
                  }
                });
  }
}
