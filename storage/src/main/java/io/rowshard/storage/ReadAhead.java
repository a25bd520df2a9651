package io.rowshard.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.WriteBatch;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Adds the later mutations of waiting batches to a {@link LoadRound}, in bounded steps. */
final class ReadAhead {

  /** The cost of passing over a mutation that needs no cell, so that this work is bounded too. */
  private static final long SKIPPED_MUTATION_BYTES = 32;

  private final RangeState state;
  private final LoadRound round;
  private final Queue<WriteBatch> cursors = new ArrayDeque<>();
  private final MutationView mutation = new MutationView();
  private final long bytesPerBatch;

  /** What is left for the first of {@link #cursors}. */
  private long remainingBytes;

  private ReadAhead(RangeState state, LoadRound round, long bytesPerBatch) {
    this.state = state;
    this.round = round;
    this.bytesPerBatch = bytesPerBatch;
    remainingBytes = bytesPerBatch;
  }

  /** Divides {@code limitBytes} equally among {@code batches}, whose positions do not change. */
  static CompletableFuture<Void> addLaterMutations(
      RangeState state, LoadRound round, List<WriteBatch> batches, long limitBytes) {
    ReadAhead readAhead = new ReadAhead(state, round, limitBytes / batches.size());
    batches.forEach(batch -> readAhead.cursors.add(new WriteBatch(batch)));
    return readAhead.runStep();
  }

  private CompletableFuture<Void> runStep() {
    for (long stepBytes = 0; !cursors.isEmpty(); ) {
      if (stepBytes >= state.engine.config().readAheadStepBytes()) {
        return completedFuture(this).thenComposeAsync(ReadAhead::runStep, state.engine.loop());
      }
      WriteBatch cursor = cursors.element();
      cursor.advance();
      if (cursor.getRemainingBytes() > 0 && remainingBytes > 0) {
        stepBytes += cursor.peek(mutation).getLength() + addMutationIfItFits();
      } else {
        cursors.remove();
        remainingBytes = bytesPerBatch;
      }
    }
    return completedFuture(null);
  }

  /** Returns the cost of {@link #mutation}. */
  private long addMutationIfItFits() {
    boolean needsCells = mutation.getType().isReadModifyWrite() && mutation.findViolation() == null;
    long costBytes = needsCells ? round.computeCostBytes(mutation) : SKIPPED_MUTATION_BYTES;
    remainingBytes -= costBytes;
    if (needsCells && remainingBytes >= 0) {
      round.addMutation(mutation, costBytes);
    }
    return costBytes;
  }
}
