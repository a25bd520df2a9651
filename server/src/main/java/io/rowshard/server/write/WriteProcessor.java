package io.rowshard.server.write;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.CellCursor;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.MutationType;
import io.rowshard.protocol.MutationView;
import io.rowshard.protocol.WriteBatch;
import io.rowshard.protocol.WriteOutcome;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.runtime.EventLoop;
import io.rowshard.server.ServerContext;
import io.rowshard.server.admission.Refusal;
import io.rowshard.server.admission.WriteAdmission;
import io.rowshard.server.range.Range;
import io.rowshard.server.range.RangeLogPosition;
import io.rowshard.server.range.RangeTable;
import io.rowshard.server.session.RangeSessions;
import io.rowshard.server.session.RetainedOutcome;
import io.rowshard.storage.RangeStore;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The write path. For each mutation, in one step on the event loop, it detects a duplicate, applies
 * the mutation to the memtable, advances the session and adds a record to the open log group.
 * Nothing is locked while the group commits, because no reply leaves before it has.
 */
public final class WriteProcessor {
  /** How long a run read may hold back the outcomes of other ranges in the same request. */
  private static final long PARK_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);

  private static final int LOAD_RETRY_MILLIS = 20;
  private static final long MAX_DEADLINE_LEAD_MILLIS = 2 * Limits.MAX_DELIVERY_TIMEOUT_MILLIS;

  private final ServerContext context;
  private final RangeTable ranges;
  private final GroupCommitter groups;
  private final Flusher flusher;
  private final WriteAdmission admission;
  private final MutationView mutation = new MutationView();
  private long parkedBytes;
  private boolean closed;

  public WriteProcessor(
      ServerContext context,
      RangeTable ranges,
      GroupCommitter groups,
      Flusher flusher,
      WriteAdmission admission) {
    this.context = context;
    this.ranges = ranges;
    this.groups = groups;
    this.flusher = flusher;
    this.admission = admission;
  }

  /** Answers a request that arrived while the server had no log, and so no range. */
  public static void refuseRequest(
      ServerContext context, ByteBuf request, Responder<ByteBuf> responder) {
    WriteCall call = new WriteCall(context, request, responder);
    MutationView view = new MutationView();
    while (request.isReadable()) {
      call.refuseRemainder(new WriteBatch(request), view, Refusal.WRONG_OWNER);
    }
    call.finishPart(null);
  }

  public void handleRequest(ByteBuf request, Responder<ByteBuf> responder) {
    WriteCall call = new WriteCall(context, request, responder);
    while (request.isReadable()) {
      WriteBatch batch = new WriteBatch(request);
      Range range = ranges.find(batch.getRangeId(), batch.getEpoch());
      Refusal refusal =
          range == null
              ? Refusal.WRONG_OWNER
              : admission.findRefusal(range, call.getCaller(), call.getSessionId());
      if (refusal != null) {
        call.refuseRemainder(batch, mutation, refusal);
      } else {
        startBatch(call, requireNonNull(range), batch);
      }
    }
    call.finishPart(groups);
  }

  private void startBatch(WriteCall call, Range range, WriteBatch batch) {
    long firstSequence = batch.peek(mutation).getSequence();
    long[] unknownSequences = batch.getUnknownSequences();
    range.getSessions().acknowledgeOutcomes(call.getSessionId(), firstSequence, unknownSequences);
    long acknowledgedBelow =
        unknownSequences.length == 0 ? firstSequence : Math.min(firstSequence, unknownSequences[0]);
    if (processBatch(call, range, batch, acknowledgedBelow)) {
      return;
    }
    if (parkedBytes > context.config().getMaxQueueBytes()) {
      call.refuseRemainder(
          batch,
          mutation,
          Refusal.retryAfter(LOAD_RETRY_MILLIS, "the server is overloaded: run reads are behind"));
    } else {
      new ParkedBatch(call, range, batch, acknowledgedBelow).startLoad();
    }
  }

  /** Decides mutations in order. Returns false if the current one first needs a run read. */
  private boolean processBatch(
      WriteCall call, Range range, WriteBatch batch, long acknowledgedBelow) {
    RangeSessions.Now now = RangeSessions.Now.read(context.clock(), context.loop());
    RangeSessions sessions = range.getSessions();
    // Sequences ascend within a batch, so its own mutations never become duplicates.
    long highestSequence = sessions.getHighestSequence(call.getSessionId());
    for (; batch.getRemainingBytes() > 0; batch.advance()) {
      long sequence = batch.peek(mutation).getSequence();
      // A violation depends only on the mutation, so every attempt finds it and it needs no record.
      String violation = mutation.findViolation();
      if (violation != null) {
        context.metrics().rejectedRows.increment();
        call.addOutcome(sequence, WriteOutcome.REJECTED, violation.getBytes(UTF_8));
        continue;
      }
      boolean duplicate = sequence <= highestSequence;
      Refusal refusal = findRefusal(range, now);
      if (refusal == null) {
        refusal = duplicate ? answerDuplicate(call, sessions) : findMemoryRefusal(range);
      }
      if (refusal != null) {
        call.refuseRemainder(batch, mutation, refusal);
        return true;
      }
      if (!duplicate && !tryApply(call, range, acknowledgedBelow, now)) {
        return false;
      }
      if (mutation.getType() == MutationType.RESOLVE) {
        answerResolve(call, batch, sessions);
      }
    }
    return true;
  }

  private @Nullable Refusal findRefusal(Range range, RangeSessions.Now now) {
    long deadlineMillis = mutation.getDeadlineMillis();
    if (range.getSessions().isExpired(deadlineMillis)) {
      return Refusal.failMutation(
          "deadlineMillis %d is too old for duplicate detection in %s at clusterTimeMillis %d; check the machines' clocks"
              .formatted(deadlineMillis, range, now.clusterMillis()));
    }
    if (deadlineMillis - now.clusterMillis() > MAX_DEADLINE_LEAD_MILLIS) {
      return Refusal.failMutation(
          "deadlineMillis %d is too far ahead of clusterTimeMillis %d; check the machines' clocks"
              .formatted(deadlineMillis, now.clusterMillis()));
    }
    if (!range.containsKey(
        mutation.getBuffer(), mutation.getKeyOffset(), mutation.getKeyLength())) {
      return Refusal.failMutation("the row key is outside " + range);
    }
    return null;
  }

  /** An increment or append retains an outcome, and an append of one byte may log a whole cell. */
  private @Nullable Refusal findMemoryRefusal(Range range) {
    if (!mutation.getType().isReadModifyWrite()) {
      return null;
    }
    Refusal backlog =
        mutation.getType() == MutationType.APPEND ? admission.findBacklog(range) : null;
    return backlog != null ? backlog : admission.findOutcomeRefusal();
  }

  /** Repeats the outcome of the current mutation, or returns a refusal if that is not known. */
  private @Nullable Refusal answerDuplicate(WriteCall call, RangeSessions sessions) {
    context.metrics().duplicateRows.increment();
    long sequence = mutation.getSequence();
    if (mutation.getType().isReadModifyWrite()) {
      RetainedOutcome retained = sessions.findOutcome(call.getSessionId(), sequence);
      if (retained == null) {
        return Refusal.failMutation(
            "the outcome of sequence " + sequence + " is no longer retained");
      }
      call.addOutcome(sequence, retained.outcome(), retained.payload());
    } else if (mutation.getType() != MutationType.RESOLVE) {
      call.addOutcome(sequence, WriteOutcome.SAVED, WriteCall.NO_PAYLOAD);
    }
    return null;
  }

  /** Applies and logs the current mutation. Returns false if it first needs a run read. */
  private boolean tryApply(
      WriteCall call, Range range, long acknowledgedBelow, RangeSessions.Now now) {
    long sequence = mutation.getSequence();
    long deadlineMillis = mutation.getDeadlineMillis();
    ByteBuf group = groups.getGroup();
    int recordOffset =
        MutationRecord.begin(group, range, call.getSessionId(), mutation, acknowledgedBelow);
    RetainedOutcome retained = null;
    if (mutation.getType() != MutationType.RESOLVE) {
      RangeStore.Result result = range.getStore().apply(mutation, group);
      if (result instanceof RangeStore.Result.Applied applied) {
        context.metrics().writeRows.increment();
        WriteOutcome outcome = applied.isDuplicate() ? WriteOutcome.DUPLICATE : WriteOutcome.SAVED;
        call.addOutcome(sequence, outcome, applied.values());
        if (mutation.getType().isReadModifyWrite()) {
          retained = new RetainedOutcome(sequence, deadlineMillis, outcome, applied.values());
        }
      } else if (result instanceof RangeStore.Result.Rejected rejected) {
        checkState(
            mutation.getType().isReadModifyWrite(), "a blind write was rejected: %s", rejected);
        context.metrics().rejectedRows.increment();
        retained =
            new RetainedOutcome(
                sequence, deadlineMillis, WriteOutcome.REJECTED, rejected.reason().getBytes(UTF_8));
        call.addOutcome(sequence, WriteOutcome.REJECTED, retained.payload());
      } else {
        group.writerIndex(recordOffset);
        return false;
      }
    }
    MutationRecord.end(group, recordOffset, retained);
    range.getSessions().advanceSession(call.getSessionId(), sequence, deadlineMillis, now);
    if (retained != null) {
      range.getSessions().retainOutcome(call.getSessionId(), retained);
    }
    range.getLoad().addWrite(mutation);
    flusher.addRecord(
        range,
        group.writerIndex() - recordOffset,
        RangeLogPosition.getRowMask(
            mutation.getBuffer(), mutation.getKeyOffset(), mutation.getKeyLength()));
    groups.finishRecord();
    return true;
  }

  /** Reports the original's outcome. The session's highest sequence is now above the original's. */
  private void answerResolve(WriteCall call, WriteBatch batch, RangeSessions sessions) {
    context.metrics().resolves.increment();
    CellCursor target = mutation.openCells();
    target.next();
    long targetSequence = target.getBuffer().getLong(target.getValueOffset());
    long targetDeadlineMillis = target.getBuffer().getLong(target.getValueOffset() + Long.BYTES);
    RetainedOutcome retained = sessions.findOutcome(call.getSessionId(), targetSequence);
    if (retained != null) {
      call.addOutcome(mutation.getSequence(), retained.outcome(), retained.payload());
      return;
    }
    boolean provenAbsent =
        sessions.hasAllOutcomes(targetDeadlineMillis)
            && Arrays.binarySearch(batch.getUnknownSequences(), targetSequence) >= 0;
    call.addOutcome(
        mutation.getSequence(),
        provenAbsent ? WriteOutcome.REJECTED : WriteOutcome.UNKNOWN,
        WriteCall.NO_PAYLOAD);
  }

  /** Makes the parked batches end as indeterminate. */
  public void close() {
    closed = true;
  }

  /** The rest of a batch whose current mutation waits for a run read. It delays nothing else. */
  private final class ParkedBatch {
    private final WriteCall call;
    private final Range range;
    private final WriteBatch batch;
    private final long acknowledgedBelow;
    private final int sizeBytes;
    private final EventLoop.Timer timeout;
    private RangeStore.@Nullable Load load;
    private boolean finished;

    ParkedBatch(WriteCall call, Range range, WriteBatch batch, long acknowledgedBelow) {
      this.call = call;
      this.range = range;
      this.batch = batch;
      this.acknowledgedBelow = acknowledgedBelow;
      batch.detach();
      call.addPart();
      sizeBytes = batch.getRemainingBytes();
      parkedBytes += sizeBytes;
      context.metrics().parkedBatches.increment();
      timeout =
          context.loop().schedule(PARK_TIMEOUT_NANOS, () -> refuseRemainder("a run read is slow"));
    }

    void startLoad() {
      closeLoad();
      load = range.getStore().startLoad(batch);
      context
          .loop()
          .observe(
              load.getCompletion(),
              loaded -> resumeBatch(),
              failure -> refuseRemainder("a run read failed: " + failure.getMessage()));
    }

    private void closeLoad() {
      if (load != null) {
        load.close();
      }
    }

    private void resumeBatch() {
      if (finished) {
        return;
      }
      if (range.getState() != Range.State.OPEN) {
        refuseRemainder(range.describeUnavailability());
      } else if (processBatch(call, range, batch, acknowledgedBelow)) {
        finishBatch();
      } else {
        startLoad();
      }
    }

    private void refuseRemainder(String reason) {
      if (!finished) {
        call.refuseRemainder(
            batch, new MutationView(), Refusal.retryAfter(LOAD_RETRY_MILLIS, reason));
        finishBatch();
      }
    }

    private void finishBatch() {
      finished = true;
      timeout.cancel();
      closeLoad();
      parkedBytes -= sizeBytes;
      call.finishPart(closed ? null : groups);
    }
  }
}
