package io.rowshard.benchmark.load;

import io.rowshard.benchmark.backend.BackendClient;
import io.rowshard.benchmark.backend.Outcome;
import io.rowshard.benchmark.backend.WriteFailure;
import io.rowshard.benchmark.verify.CompletedPut;
import io.rowshard.benchmark.verify.Verifiers;
import io.rowshard.benchmark.workload.RowContents;
import io.rowshard.benchmark.workload.RowKeys;
import io.rowshard.benchmark.workload.Threads;
import io.rowshard.benchmark.workload.Workload;
import io.rowshard.benchmark.workload.WriteKind;
import io.rowshard.benchmark.workload.Writes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Issues writes, and passes each outcome to the history, the recorder and the checks. Thread-safe.
 */
final class WriteIssuer {
  /** One in this many saved puts becomes a target for reads. */
  private static final int READ_TARGET_INTERVAL = 16;

  private static final int MAX_UNRESOLVED_COUNT = 1_000_000;

  /** Bounds the search for a key of a watched server that owns very little of the table. */
  private static final int MAX_SKIPPED_IDS = 10_000;

  private record UnresolvedWrite(long writeId, WriteFailure failure) {}

  private final RunClock clock;
  private final Verifiers verifiers;
  private final Recorder recorder;
  private final ReadIssuer reads;
  private final WatchedRanges watchedRanges;
  private final RangeOwners owners;
  private final Writes writes;
  private final RowContents contents;
  private final int runId;
  private final boolean sampling;
  private final double watchedFraction;
  private final List<String> tableNames;
  private final LongAdder issuedCount = new LongAdder();
  private final BlockingQueue<UnresolvedWrite> unresolved =
      new LinkedBlockingQueue<>(MAX_UNRESOLVED_COUNT);

  WriteIssuer(
      Workload workload,
      RunClock clock,
      Verifiers verifiers,
      Recorder recorder,
      ReadIssuer reads,
      WatchedRanges watchedRanges,
      RangeOwners owners) {
    this.clock = clock;
    this.verifiers = verifiers;
    this.recorder = recorder;
    this.reads = reads;
    this.watchedRanges = watchedRanges;
    this.owners = owners;
    writes = new Writes(workload);
    contents = new RowContents(workload);
    runId = workload.runId();
    watchedFraction = workload.traffic().watchedFraction();
    sampling = workload.checks().mode() == Workload.VerifyMode.SAMPLED;
    tableNames = Stream.of(WriteKind.values()).map(workload.tables()::getName).toList();
  }

  /** Issues the client's next write, and releases {@code completion} when it has an outcome. */
  @SuppressWarnings("EnumOrdinal")
  void issueWrite(
      BackendClient client, int clientIndex, long scheduledNanos, @Nullable Semaphore completion) {
    long writeId = startWrite(clientIndex, clock.toSecond(scheduledNanos));
    PendingWrite write = new PendingWrite(writeId, scheduledNanos, completion);
    String table = tableNames.get(write.kind.ordinal());
    byte[] key = RowKeys.encodeKey(write.position, runId, write.rowId);
    issuedCount.increment();
    switch (write.kind) {
      case PUT ->
          client.put(table, key, contents.getColumns(), contents.createValues(writeId), write);
      case INCREMENT ->
          client.increment(
              table,
              key,
              Writes.COUNTER_COLUMN,
              writes.getDelta(writeId),
              writes.getIdempotencyKey(writeId),
              write);
      case APPEND ->
          client.append(
              table,
              key,
              RowContents.APPEND_COLUMN,
              contents.createSuffix(writeId),
              writes.getIdempotencyKey(writeId),
              write);
    }
  }

  /**
   * Returns the ID of the client's next write. The ID determines the key, so a put is directed to a
   * watched server by skipping IDs. The history of such a client cannot be replayed.
   */
  private long startWrite(int clientIndex, int second) {
    long writeId = verifiers.history().startWrite(clientIndex);
    if (watchedFraction > 0
        && ThreadLocalRandom.current().nextDouble() < watchedFraction
        && watchedRanges.selectsPuts(second)) {
      for (int count = 0; count < MAX_SKIPPED_IDS && !isWatchedPut(writeId, second); count++) {
        writeId = verifiers.history().startWrite(clientIndex);
      }
    }
    return writeId;
  }

  private boolean isWatchedPut(long writeId, int second) {
    return watchedRanges.getGroup(WriteKind.PUT, writes.getPosition(WriteKind.PUT, writeId), second)
        != 0;
  }

  long getPendingCount() {
    return issuedCount.sum() - recorder.getCompletedWriteCount();
  }

  /** Asks the store for the outcomes of unknown increments and appends, until {@code timeout}. */
  void resolveUnknownWrites(Duration timeout) {
    List<UnresolvedWrite> pending = List.copyOf(unresolved);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Threads.runInParallel(
        "resolver",
        64,
        pending.size(),
        index -> {
          UnresolvedWrite write = pending.get(index);
          if (System.nanoTime() - deadlineNanos < 0) {
            verifiers.history().setOutcome(write.writeId(), write.failure().resolver().get());
          }
        });
  }

  private final class PendingWrite implements BackendClient.WriteCallback {
    private final long writeId;
    private final long scheduledNanos;
    private final @Nullable Semaphore completion;
    private final WriteKind kind;
    private final long rowId;
    private final long position;
    private final int group;
    private final @Nullable String serverAddress;
    private final long counterFloor;

    PendingWrite(long writeId, long scheduledNanos, @Nullable Semaphore completion) {
      this.writeId = writeId;
      this.scheduledNanos = scheduledNanos;
      this.completion = completion;
      kind = writes.getKind(writeId);
      rowId = writes.getRowId(kind, writeId);
      position = writes.getPosition(kind, rowId);
      group = watchedRanges.getGroup(kind, position, clock.toSecond(scheduledNanos));
      serverAddress = owners.findOwner(kind, position);
      counterFloor = kind == WriteKind.INCREMENT ? verifiers.answers().getCounterFloor(rowId) : 0;
    }

    @Override
    public void onSaved(long counterValue) {
      if (kind == WriteKind.INCREMENT) {
        verifiers
            .answers()
            .checkCounterValue(rowId, counterValue, counterFloor + writes.getDelta(writeId));
      }
      complete(Outcome.SAVED, null);
    }

    @Override
    public void onFailed(WriteFailure failure) {
      verifiers.history().setOutcome(writeId, failure.outcome());
      if (failure.outcome() == Outcome.UNKNOWN && kind != WriteKind.PUT) {
        // A write that does not fit stays unknown, which verification allows for.
        unresolved.offer(new UnresolvedWrite(writeId, failure));
      }
      complete(failure.outcome(), failure.cause());
    }

    private void complete(Outcome outcome, @Nullable Throwable cause) {
      long nowNanos = System.nanoTime();
      if (kind == WriteKind.PUT) {
        if (outcome == Outcome.SAVED && writeId % READ_TARGET_INTERVAL == 0) {
          reads.offerTarget(new CompletedPut(writeId, outcome, scheduledNanos, nowNanos));
        }
        boolean isReadBack = watchedRanges.isReadBack(group, writeId);
        if (sampling && (isReadBack || writes.isSampled(writeId))) {
          verifiers
              .delayedPuts()
              .enqueue(
                  isReadBack ? group : 0,
                  new CompletedPut(writeId, outcome, scheduledNanos, nowNanos));
        }
      }
      recorder.recordWrite(kind, position, group, serverAddress, scheduledNanos, nowNanos, cause);
      if (completion != null) {
        completion.release();
      }
    }
  }
}
