package io.rowshard.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether a failed record is repeated, skipped, or stops the task. Not thread-safe. */
final class FailurePolicy implements WriteScheduler.FailureHandler {
  private static final Logger LOG = LoggerFactory.getLogger(FailurePolicy.class);
  private static final long RETRY_LOG_INTERVAL_NANOS = SECONDS.toNanos(10);
  private static final int MAX_REPORT_ATTEMPT_COUNT = 10;
  private static final String EXPIRY_REMEDY =
      "if it is a replay, it may have taken effect. To write such puts and deletes, set "
          + SinkConfig.EXACTLY_ONCE
          + "=false. To skip such records, set "
          + SinkConfig.SKIP_EXPIRED
          + "=true and errors.tolerance=all, with a dead-letter queue";
  private static final String CONFLICT_NOTE =
      "if this record is replayed after an upgrade or a change of the mapping, its first delivery"
          + " has taken effect, so do not apply it again";

  private final boolean toleratesErrors;
  private final boolean skipsExpired;
  private final boolean isTableFromContent;
  private final boolean hasDeadLetterQueue;
  private final @Nullable ErrantRecordReporter reporter;
  private final Queue<Future<Void>> reports = new ArrayDeque<>();
  private long retryCount;
  private long nextRetryLogNanos = System.nanoTime();

  FailurePolicy(
      boolean toleratesErrors,
      boolean skipsExpired,
      boolean isTableFromContent,
      boolean hasDeadLetterQueue,
      @Nullable ErrantRecordReporter reporter) {
    this.toleratesErrors = toleratesErrors;
    this.skipsExpired = skipsExpired;
    this.isTableFromContent = isTableFromContent;
    this.hasDeadLetterQueue = hasDeadLetterQueue;
    this.reporter = reporter;
  }

  @Override
  public boolean handleFailure(SinkRecord record, WriteException failure) {
    ErrorCode code = failure.getCode();
    boolean isRecordInvalid =
        switch (code) {
          case INVALID_ARGUMENT, KEY_CONFLICT, KEY_EXPIRED -> true;
          case TABLE_NOT_FOUND -> isTableFromContent;
          default -> false;
        };
    // After UNKNOWN, only another attempt can find the idempotency key of a saved write.
    if (isRecordInvalid && failure.getStatus() == WriteStatus.NOT_APPLIED) {
      String reason = code + ": " + failure.getMessage();
      if (code == ErrorCode.KEY_EXPIRED && !(skipsExpired && toleratesErrors)) {
        // The sink's own delay expires a whole backlog of valid records.
        throw new ConnectException(
            describeRecord(record) + " failed with " + reason + "; " + EXPIRY_REMEDY, failure);
      }
      rejectRecord(
          record, code == ErrorCode.KEY_CONFLICT ? reason + "; " + CONFLICT_NOTE : reason, failure);
      return false;
    }
    String message = describeRecord(record) + " failed with " + code + ": " + failure.getMessage();
    if (!isRecordInvalid && needsOperator(code)) {
      throw new ConnectException(message, failure);
    }
    retryCount++;
    if (System.nanoTime() - nextRetryLogNanos >= 0) {
      nextRetryLogNanos = System.nanoTime() + RETRY_LOG_INTERVAL_NANOS;
      LOG.warn("{}; it will be repeated (retry_count={} for this task)", message, retryCount);
    }
    return true;
  }

  /** Skips a record that can never succeed, or throws if {@code errors.tolerance} forbids that. */
  void rejectRecord(SinkRecord record, @Nullable String reason, Exception cause) {
    DataException error =
        new DataException(describeRecord(record) + " is invalid: " + reason, cause);
    if (!toleratesErrors) {
      throw error;
    }
    if (reporter == null) {
      LOG.warn("{}; skipped, because errors.tolerance=all", error.getMessage());
      return;
    }
    reports.add(startReport(reporter, record, error));
    while (!reports.isEmpty() && reports.element().isDone()) {
      awaitOldestReport();
    }
  }

  /**
   * Returns a future with the outcome of the report. Connect discards an outcome that exists when
   * its call returns, and reports success. That is nearly always the producer's refusal, as for a
   * size or a missing permission, but can be a fast broker's confirmation, so this repeats it.
   */
  private Future<Void> startReport(
      ErrantRecordReporter reporter, SinkRecord record, DataException error) {
    for (int i = 0; i < MAX_REPORT_ATTEMPT_COUNT; i++) {
      Future<Void> report = reporter.report(record, error);
      if (!hasDeadLetterQueue || !report.isDone()) {
        return report;
      }
    }
    throw new ConnectException(
        "the dead-letter queue's producer refuses a record, for the cause that the worker's"
            + " DeadLetterQueueReporter has logged: "
            + error.getMessage(),
        error);
  }

  /** Waits until the dead-letter queue has every rejected record, or throws. */
  void awaitReports() {
    while (!reports.isEmpty()) {
      awaitOldestReport();
    }
  }

  private void awaitOldestReport() {
    try {
      reports.remove().get();
    } catch (ExecutionException e) {
      throw new ConnectException("a write to the dead-letter queue failed: " + e.getCause(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ConnectException("interrupted while waiting for the dead-letter queue", e);
    }
  }

  private static boolean needsOperator(ErrorCode code) {
    return switch (code) {
      case TABLE_NOT_FOUND,
          PERMISSION_DENIED,
          INCOMPATIBLE_CLUSTER,
          UNSUPPORTED,
          CLIENT_CLOSED,
          INTERNAL ->
          true;
      default -> false;
    };
  }

  private static String describeRecord(SinkRecord record) {
    return "the record at topic=%s partition=%s offset=%s"
        .formatted(
            record.originalTopic(), record.originalKafkaPartition(), record.originalKafkaOffset());
  }
}
