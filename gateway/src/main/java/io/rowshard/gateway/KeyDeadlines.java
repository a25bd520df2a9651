package io.rowshard.gateway;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.KeyHistory;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.gateway.v1.Mutation;
import io.rowshard.gateway.v1.WriteRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the attempts of one request within the retention of their keys, after which a retry or a
 * delayed attempt would take effect again. It compares only durations, so no wall clock matters.
 */
final class KeyDeadlines {
  /** The longest delivery timeout is an hour, so that ends a write before any later deadline. */
  private static final long MAX_DEADLINE_MILLIS = Duration.ofHours(2).toMillis();

  /** After such a delay, another gateway's retry of a first attempt can have lost its key. */
  private static final long MAX_DELAY_WITHOUT_REFRESH_MILLIS = 1_000;

  private final RowshardClient client;
  private final boolean hasSendTime;

  /** Whether the table may have lost a key of this request since the client's last map. */
  private final boolean needsRefresh;

  /** The {@link System#nanoTime} at or before which the caller sent the request. */
  private final long sendNanos;

  private final Map<String, KeyHistory> historiesByTable = new HashMap<>();

  /** Once no server has answered, the request's other mutations do not each wait for one. */
  private @Nullable RowshardException lookupFailure;

  KeyDeadlines(RowshardClient client, WriteRequest request, long streamStartNanos) {
    this.client = client;
    hasSendTime = request.hasSendTimeMillis();
    long streamAgeMillis = NANOSECONDS.toMillis(System.nanoTime() - streamStartNanos);
    long sendMillis = hasSendTime ? request.getSendTimeMillis() : streamAgeMillis;
    sendNanos =
        streamStartNanos
            + MILLISECONDS.toNanos(Longs.constrainToRange(sendMillis, 0, streamAgeMillis));
    needsRefresh =
        streamAgeMillis - sendMillis > MAX_DELAY_WITHOUT_REFRESH_MILLIS
            || request.getMutationsList().stream().anyMatch(Mutation::hasRetryAgeMillis);
  }

  /**
   * Returns the {@link System#nanoTime} after which {@code mutation} must not take effect, if it
   * needs one. Blocks while the client has no map that lists the table.
   *
   * @throws RowshardException if that time has passed, or no server answers
   */
  OptionalLong computeDeadlineNanos(Mutation mutation) {
    long ageMillis = mutation.getRetryAgeMillis();
    checkArgument(ageMillis >= 0, "retry_age_millis=%s is negative", ageMillis);
    if (mutation.getIdempotencyKey().isEmpty() || !(hasSendTime || mutation.hasRetryAgeMillis())) {
      return OptionalLong.empty();
    }
    KeyHistory history = historiesByTable.computeIfAbsent(mutation.getTable(), this::findHistory);
    long nowNanos = System.nanoTime();
    long delayMillis = NANOSECONDS.toMillis(nowNanos - sendNanos);
    long remainingMillis =
        history.computeRemainingMillis(LongMath.saturatedAdd(ageMillis, delayMillis));
    if (remainingMillis <= 0) {
      throw new RowshardException(
          mutation.hasRetryAgeMillis() ? ErrorCode.KEY_EXPIRED : ErrorCode.TIMEOUT,
          ("retry_age_millis=%d and delay_millis=%d exceed 3/4 of the idempotency key retention of"
                  + " table=%s, which is %d ms, or of an earlier one, or precede its creation, so"
                  + " another attempt could go undetected")
              .formatted(ageMillis, delayMillis, mutation.getTable(), history.retentionMillis()));
    }
    return remainingMillis > MAX_DEADLINE_MILLIS
        ? OptionalLong.empty()
        : OptionalLong.of(nowNanos + MILLISECONDS.toNanos(remainingMillis));
  }

  private KeyHistory findHistory(String table) {
    if (lookupFailure != null) {
      throw lookupFailure;
    }
    try {
      return client.findKeyHistory(table, needsRefresh);
    } catch (RowshardException e) {
      lookupFailure = e;
      throw e;
    }
  }
}
