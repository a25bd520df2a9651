package io.rowshard.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import io.rowshard.protocol.Limits;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
  private static final Pattern FUTURE_TIME = Pattern.compile(" (\\d+) is over a day ahead;");

  /** No replay reaches a later time, such as one in microseconds. */
  private static final long MAX_REACHABLE_MILLIS =
      Instant.parse("9999-12-31T00:00:00Z").toEpochMilli();

  private static final String PREMATURE_REMEDY =
      "it can become valid, so a replay would apply it after later records if it were skipped."
          + " Create its table or wait for its time, and restart the task. To skip such records, set "
          + SinkConfig.SKIP_PREMATURE
          + "=true and errors.tolerance=all";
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
  private final boolean skipsPremature;
  private final boolean isTableFromContent;
  private final @Nullable ErrantRecordReporter reporter;
  private long retryCount;
  private long nextRetryLogNanos = System.nanoTime();

  FailurePolicy(
      boolean toleratesErrors,
      boolean skipsExpired,
      boolean skipsPremature,
      boolean isTableFromContent,
      @Nullable ErrantRecordReporter reporter) {
    this.toleratesErrors = toleratesErrors;
    this.skipsExpired = skipsExpired;
    this.skipsPremature = skipsPremature;
    this.isTableFromContent = isTableFromContent;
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
      if (isPremature(failure) && !(skipsPremature && toleratesErrors)) {
        throw new ConnectException(
            describeRecord(record) + " failed with " + reason + "; " + PREMATURE_REMEDY, failure);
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
    var unused = reporter.report(record, error); // DeadLetters has its outcome.
  }

  /** Returns whether the rejection can end, and no {@link RejectionRecorder} can make it final. */
  static boolean isPremature(WriteException rejection) {
    if (rejection.getCode() != ErrorCode.INVALID_ARGUMENT) {
      return rejection.getCode() == ErrorCode.TABLE_NOT_FOUND
          && Limits.TABLE_NAME.matcher(rejection.getMutation().getTable()).matches();
    }
    // The servers' clock decides this, and only their message tells it from other causes.
    Matcher matcher = FUTURE_TIME.matcher(String.valueOf(rejection.getMessage()));
    Long timeMillis = matcher.find() ? Longs.tryParse(matcher.group(1)) : null;
    return timeMillis != null && timeMillis <= MAX_REACHABLE_MILLIS;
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
