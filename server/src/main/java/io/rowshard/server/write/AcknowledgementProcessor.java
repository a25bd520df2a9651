package io.rowshard.server.write;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import io.rowshard.protocol.proto.AcknowledgeRequest;
import io.rowshard.protocol.proto.ClaimOutcomesRequest;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import io.rowshard.server.admission.Admission;
import io.rowshard.server.admission.ClientAccount;
import io.rowshard.server.admission.Flow;
import io.rowshard.server.admission.Task;
import io.rowshard.server.range.Range;
import io.rowshard.server.range.RangeTable;
import io.rowshard.server.session.RangeSessions;
import io.rowshard.server.session.SequenceInterval;
import io.rowshard.server.session.SessionId;
import io.rowshard.server.session.SessionMemory;
import java.util.Comparator;
import java.util.List;

/**
 * Drops the outcomes that a client acknowledges outside a batch, or the session that it releases,
 * in all open ranges. Each drop is logged, or a recovery would restore state that no client
 * acknowledges again. A range can log nothing while its marks are spilled or the cluster is full.
 * It then keeps the high-water mark, and drops the outcomes only from the heap.
 */
public final class AcknowledgementProcessor {
  static final long NO_ROWS = 0;

  private final EventLoop loop;
  private final Admission admission;
  private final WriteAdmission writeAdmission;
  private final RangeTable ranges;
  private final GroupCommitter groups;
  private final Flusher flusher;
  private final SessionMemory sessionMemory;
  private final long groupIntervalNanos;

  /** Stands for the range of each task, since an acknowledgement has none. */
  private final Flow flow = new Flow();

  public AcknowledgementProcessor(
      EventLoop loop,
      Admission admission,
      WriteAdmission writeAdmission,
      RangeTable ranges,
      GroupCommitter groups,
      Flusher flusher,
      SessionMemory sessionMemory,
      long groupIntervalNanos) {
    this.loop = loop;
    this.admission = admission;
    this.writeAdmission = writeAdmission;
    this.ranges = ranges;
    this.groups = groups;
    this.flusher = flusher;
    this.sessionMemory = sessionMemory;
    this.groupIntervalNanos = groupIntervalNanos;
  }

  public void handleRequest(AcknowledgeRequest request, Responder<Empty> responder) {
    if (!Comparators.isInOrder(request.getUnknownSequencesList(), Comparator.naturalOrder())) {
      responder.fail(Code.INVALID_ARGUMENT, "unknown_sequences are not in ascending order");
      return;
    }
    if (request.getAcknowledgedBelow() == MutationRecord.RELEASED) {
      responder.fail(
          Code.INVALID_ARGUMENT, "acknowledged_below must be less than " + MutationRecord.RELEASED);
      return;
    }
    ClientAccount client = admission.getAccount(responder.getPeer());
    admission.getWriteScheduler().submit(new Acknowledgement(client, request, responder));
  }

  public void handleClaim(ClaimOutcomesRequest request, Responder<Empty> responder) {
    sessionMemory.claimOutcomes(new SessionId(request.getSessionHigh(), request.getSessionLow()));
    if (request.getRangeIdsList().stream().allMatch(rangeId -> ranges.find(rangeId) != null)) {
      responder.respond(Empty.getDefaultInstance());
    } else {
      responder.fail(Code.WRONG_OWNER, "the server does not own all of range_ids");
    }
  }

  private final class Acknowledgement extends Task {
    private final SessionId sessionId;
    private final long acknowledgedBelow;
    private final long[] unknownSequences;
    private final boolean releasesSession;
    private final Responder<Empty> responder;
    private final List<Range> allRanges = ranges.getAll();
    private int rangeIndex;

    Acknowledgement(ClientAccount client, AcknowledgeRequest request, Responder<Empty> responder) {
      super(client, client.getWriteFlow(), flow);
      this.responder = responder;
      sessionId = new SessionId(request.getSessionHigh(), request.getSessionLow());
      acknowledgedBelow = request.getAcknowledgedBelow();
      unknownSequences = Longs.toArray(request.getUnknownSequencesList());
      releasesSession = request.getReleasesSession();
    }

    @Override
    protected Status runStep(long deadlineNanos) {
      while (rangeIndex < allRanges.size()) {
        acknowledgeRange(allRanges.get(rangeIndex++));
        if (loop.getMonotonicNanos() >= deadlineNanos) {
          return Status.RUNNABLE;
        }
      }
      // Nothing waits for these records, so they share a group with the next writes.
      groups.scheduleAppend(loop.getMonotonicNanos() + groupIntervalNanos);
      responder.respond(Empty.getDefaultInstance());
      return Status.DONE;
    }

    private void acknowledgeRange(Range range) {
      if (range.getState() != Range.State.OPEN) {
        return;
      }
      RangeSessions sessions = range.getSessions();
      List<SequenceInterval> laterIntervals =
          sessions.findAcknowledgedIntervals(sessionId, acknowledgedBelow, unknownSequences);
      boolean canLog = writeAdmission.admitsSessionRecords() && sessions.hasUsableMarks();
      if (releasesSession && canLog && hasOnlyAcknowledgedWrites(sessions)) {
        appendRecord(range, MutationRecord.RELEASED, List.of());
        sessions.releaseSession(sessionId);
        groups.finishRecord();
      } else if (sessions.acknowledgeOutcomes(sessionId, acknowledgedBelow, unknownSequences)
          && canLog) {
        appendRecord(
            range,
            unknownSequences.length == 0
                ? acknowledgedBelow
                : Math.min(acknowledgedBelow, unknownSequences[0]),
            laterIntervals);
        groups.finishRecord();
      }
    }

    private boolean hasOnlyAcknowledgedWrites(RangeSessions sessions) {
      long highestSequence = sessions.getHighestSequence(sessionId);
      return highestSequence > 0 && highestSequence < acknowledgedBelow;
    }

    private void appendRecord(
        Range range, long loggedBelow, List<SequenceInterval> laterIntervals) {
      int recordBytes =
          MutationRecord.appendAcknowledgement(
              groups.getGroup(), range, sessionId, loggedBelow, laterIntervals);
      flusher.addRecord(range, recordBytes, NO_ROWS);
    }

    @Override
    protected int getRequestBytes() {
      return Long.BYTES * (unknownSequences.length + allRanges.size());
    }

    @Override
    protected void refuse() {
      admission.refuseAsOverloaded(responder, "writes are behind");
    }
  }
}
