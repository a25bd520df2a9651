package io.rowshard.server.lifecycle;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.ExponentialBackoff;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.range.Range;
import io.rowshard.server.session.RangeSessions;
import io.rowshard.server.write.MutationRecord;
import io.rowshard.storage.RangeStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers newly assigned ranges. It opens each one's runs, replays its records from the previous
 * owner's fenced log, flushes them, and asks for the open to be committed. A range therefore never
 * depends on two logs. A failure leaves the range unavailable, with the reason, and is retried.
 */
final class RangeOpener {
  private static final Logger LOG = LoggerFactory.getLogger(RangeOpener.class);
  private static final ExponentialBackoff BACKOFF =
      new ExponentialBackoff(MILLISECONDS.toNanos(100), SECONDS.toNanos(2));

  /** Each flush takes its I/O buffers, however few records it has. */
  static final int MAX_CONCURRENT_REPLAYS = 64;

  /** What a recovery waits for. */
  private enum State {
    /** Memory, and then the range's records. */
    READING_LOG,
    OPENING_STORE,
    /** Its turn among the concurrent replays. */
    QUEUED,
    /** The background work that restores the sessions and fills the memtable. */
    REPLAYING,
    FLUSHING,
    /** The next attempt. The recovery holds no records, so it keeps no other from memory. */
    BACKING_OFF
  }

  private final EventLoop loop;
  private final Supplier<RangeSessions.Now> clock;
  private final ReplayQueue replays;
  private final Function<Range, CompletableFuture<RangeStore>> storeOpener;
  private final Consumer<Range> onRecovered;
  private final ServerMetrics metrics;
  private final Deque<Recovery> queuedReplays = new ArrayDeque<>();
  private final Set<Recovery> runningReplays = new LinkedHashSet<>();

  /** Not iterated. */
  private final Map<Range, Recovery> recoveries = new HashMap<>();

  /**
   * The recoveries that have failed since the last timer was set, by their number of earlier
   * failures.
   */
  private final Map<Integer, List<Recovery>> retriesByFailureCount = new HashMap<>();

  RangeOpener(
      EventLoop loop,
      Supplier<RangeSessions.Now> clock,
      ReplayQueue replays,
      Function<Range, CompletableFuture<RangeStore>> storeOpener,
      Consumer<Range> onRecovered,
      ServerMetrics metrics) {
    this.loop = loop;
    this.clock = clock;
    this.replays = replays;
    this.storeOpener = storeOpener;
    this.onRecovered = onRecovered;
    this.metrics = metrics;
  }

  /** Opens a range whose data is all in its runs. */
  void open(Range range) {
    new Recovery(range, null, 0).openStore();
  }

  /**
   * Opens ranges that together have about {@code estimatedBytes} of records in {@code closedLog}.
   */
  void recover(List<Range> ranges, LogInfo closedLog, long estimatedBytes) {
    ranges.forEach(
        range -> new Recovery(range, closedLog, estimatedBytes / ranges.size()).readLog());
  }

  /** Abandons the recovery of a range that has been dropped, if it has one. */
  void remove(Range range) {
    Recovery recovery = recoveries.get(range);
    if (recovery != null && !recovery.isMemoryInUse()) {
      recovery.end();
    }
  }

  /**
   * Recoveries that fail together share a timer, so that they also share the next read of the log.
   */
  private void scheduleRetry(Recovery recovery, int failureCount) {
    List<Recovery> retries =
        retriesByFailureCount.computeIfAbsent(failureCount, unused -> new ArrayList<>());
    if (retries.isEmpty()) {
      loop.schedule(
          BACKOFF.getDelayNanos(failureCount),
          () -> {
            retriesByFailureCount.remove(failureCount);
            retries.forEach(Recovery::retry);
          });
    }
    retries.add(recovery);
  }

  private void startReplays() {
    while (!queuedReplays.isEmpty() && runningReplays.size() < MAX_CONCURRENT_REPLAYS) {
      Recovery recovery = queuedReplays.remove();
      runningReplays.add(recovery);
      recovery.proceed(recovery::replayRecords);
    }
  }

  private record Replay(RangeSessions sessions, List<ByteBuf> redos) {}

  /**
   * The state machine of one range. Each of its steps ends in {@link #proceed} or {@link #backOff}.
   */
  private final class Recovery {
    private final Range range;
    private final @Nullable LogInfo closedLog;
    private final long estimatedBytes;
    private State state = State.BACKING_OFF;
    private ReplayQueue.@Nullable Request request;

    /** Null unless the records have been read and wait for the replay. */
    private @Nullable List<ByteBuf> records;

    private boolean isStoreOpen;
    private boolean hasLogReadFailed;
    private int failureCount;

    Recovery(Range range, @Nullable LogInfo closedLog, long estimatedBytes) {
      this.range = range;
      this.closedLog = closedLog;
      this.estimatedBytes = estimatedBytes;
      recoveries.put(range, this);
    }

    void readLog() {
      state = State.READING_LOG;
      request =
          replays.add(
              range.getRecord(),
              requireNonNull(closedLog),
              estimatedBytes,
              buffers -> {
                records = buffers;
                proceed(isStoreOpen ? this::enqueueReplay : this::openStore);
              },
              this::backOff);
    }

    void openStore() {
      state = State.OPENING_STORE;
      loop.observe(storeOpener.apply(range), this::takeStore, this::backOff);
    }

    private void takeStore(RangeStore store) {
      if (!range.isRecovering()) {
        store.close();
        end();
        return;
      }
      range.setStore(store);
      isStoreOpen = true;
      proceed(closedLog != null && records == null ? this::readLog : this::enqueueReplay);
    }

    private void enqueueReplay() {
      if (hasRecords()) {
        state = State.QUEUED;
        queuedReplays.add(this);
        startReplays();
      } else {
        replayRecords();
      }
    }

    private boolean hasRecords() {
      return records != null && records.stream().anyMatch(ByteBuf::isReadable);
    }

    /** Restores the sessions, and applies the records to them and to the store. */
    private void replayRecords() {
      state = State.REPLAYING;
      List<ByteBuf> buffers = Objects.requireNonNullElse(records, List.of());
      boolean hasRecords = hasRecords();
      records = null;
      byte[] checkpoint = range.getStore().takeCheckpoint();
      RangeSessions.Now now = clock.get();
      CompletableFuture<Replay> restored =
          loop.submit(
              EventLoop.Pool.FLUSH,
              () -> {
                RangeSessions sessions = new RangeSessions(checkpoint, now);
                return new Replay(sessions, MutationRecord.replay(buffers, sessions, now));
              });
      await(restored, hasRecords ? this::replayRedos : replay -> finish(replay.sessions()));
    }

    private void replayRedos(Replay replay) {
      metrics.replayedRecords.increment(replay.redos().size());
      await(range.getStore().replay(replay.redos()), replayed -> flushStore(replay.sessions()));
    }

    /** The records' reservation now stands for the memtable that holds them. */
    private void flushStore(RangeSessions sessions) {
      state = State.FLUSHING;
      await(range.getStore().flush(sessions.createCheckpoint()), flushed -> finish(sessions));
    }

    private void finish(RangeSessions sessions) {
      end();
      range.finishRecovery(sessions);
      onRecovered.accept(range);
    }

    private <T> void await(CompletableFuture<T> step, Consumer<T> next) {
      loop.observe(step, result -> proceed(() -> next.accept(result)), this::backOff);
    }

    /** Runs {@code next}, unless the range has been dropped or released. */
    private void proceed(Runnable next) {
      if (range.isRecovering()) {
        next.run();
      } else {
        end();
      }
    }

    private void backOff(IOException failure) {
      hasLogReadFailed = state == State.READING_LOG;
      if (hasLogReadFailed) {
        range.setUnavailableReason(
            "cannot be recovered from log "
                + requireNonNull(closedLog).getLogId()
                + ": "
                + failure.getMessage());
      } else {
        LOG.warn("{} cannot be opened: {}", range, failure.getMessage());
        range.setUnavailableReason("cannot be opened: " + failure.getMessage());
      }
      state = State.BACKING_OFF;
      releaseRecords();
      range.closeStore();
      isStoreOpen = false;
      proceed(() -> scheduleRetry(this, failureCount++));
    }

    /**
     * Starts with the step that failed, so a damaged run does not cause a read of the log each
     * time.
     */
    void retry() {
      proceed(hasLogReadFailed ? this::readLog : this::openStore);
    }

    /**
     * Returns whether work that cannot be cancelled holds the records. Its completion ends the
     * recovery.
     */
    boolean isMemoryInUse() {
      return switch (state) {
        case READING_LOG -> !requireNonNull(request).isWaiting();
        case REPLAYING -> true;
        case OPENING_STORE, QUEUED, FLUSHING, BACKING_OFF -> false;
      };
    }

    void end() {
      releaseRecords();
      recoveries.remove(range);
    }

    private void releaseRecords() {
      records = null;
      if (request != null) {
        request.close();
      }
      if (runningReplays.remove(this)) {
        loop.execute(RangeOpener.this::startReplays);
      }
    }
  }
}
