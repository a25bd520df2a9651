package io.rowshard.storage;

import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.CompoundMutation.Kind;
import io.rowshard.protocol.client.CompoundMutation.Step;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.proto.LossBound;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Cutoffs;
import org.jspecify.annotations.Nullable;

/**
 * One more execution, during a repair, of unconditional puts and deletes that have an idempotency
 * key. It changes no cell of a later write. Its cells get the time of the loss's acceptance, which
 * permits the following mutations of the replay to change them.
 *
 * @param compound the steps to evaluate, each of which has a timestamp and reads its cells
 * @param keyMillis the write time of the stored key, or {@link #UNKNOWN_KEY}
 */
record RepairReplay(CompoundMutation compound, LossBound bound, long keyMillis) {
  private static final long UNKNOWN_KEY = -1;

  /** Returns the replay of a mutation whose key may be lost, or null if it must be refused. */
  static @Nullable RepairReplay createForUnknownKey(
      RangeState state, MutationView mutation, Cutoffs cutoffs) {
    // A new write looks the same, and its cells would expire early unless its event is as old.
    boolean hasLiveKey =
        mutation.getEventTimeMillis() == MutationView.NO_TIMESTAMP
            ? state.clock.getTimeToLiveMillis() == 0
            : mutation.getEventTimeMillis() > cutoffs.idempotencyKeyMillis();
    RepairReplay replay = hasLiveKey ? create(state, mutation, cutoffs, UNKNOWN_KEY) : null;
    // The duplicates that follow can undo a step only if it has the timestamp of the acceptance.
    return replay == null || mutation.getCompound().steps().stream().anyMatch(Step::hasTimestamp)
        ? null
        : replay;
  }

  /**
   * Returns the replay of a duplicate, or null if it has no effect. Its row may be lost without its
   * key, or a replay may have restored an earlier write.
   */
  static @Nullable RepairReplay createForKnownKey(
      RangeState state, MutationView mutation, Cutoffs cutoffs, long keyMillis) {
    LossBound bound = state.lostKeys.bound();
    return keyMillis > bound.getWindowStartMillis() && keyMillis < bound.getAcceptanceMillis()
        ? create(state, mutation, cutoffs, keyMillis)
        : null;
  }

  private static @Nullable RepairReplay create(
      RangeState state, MutationView mutation, Cutoffs cutoffs, long keyMillis) {
    if (!isReplayable(state, mutation)
        || !state.lostKeys.awaitsRepair(cutoffs.idempotencyKeyMillis())) {
      return null;
    }
    CompoundMutation compound = addTimestamps(mutation.getCompound(), state.lostKeys.bound());
    long minTimestampMillis =
        TableExpiry.computeMinTimestampMillis(state.clock.getTable(), cutoffs.rowMillis());
    return compound.steps().stream()
            .anyMatch(
                step -> step.kind() == Kind.PUT && step.timestampMillis() < minTimestampMillis)
        ? null
        : new RepairReplay(compound, state.lostKeys.bound(), keyMillis);
  }

  /** Returns steps that read at least the cells that an evaluation of {@code mutation} needs. */
  static CompoundMutation getReadingCompound(RangeState state, MutationView mutation) {
    return isReplayable(state, mutation)
        ? addTimestamps(mutation.getCompound(), state.lostKeys.bound())
        : mutation.getCompound();
  }

  private static boolean isReplayable(RangeState state, MutationView mutation) {
    if (state.lostKeys.bound().getWindowEndMillis() == 0
        || mutation.getType() != MutationType.COMPOUND
        || mutation.getIdempotencyKeyLength() == 0
        || !state.lostKeys.isRepairPending().getAsBoolean()) {
      return false;
    }
    CompoundMutation compound = mutation.getCompound();
    return compound.check() == null
        && !compound.usesDeleteMarkers()
        && compound.steps().stream()
            .noneMatch(step -> step.kind() == Kind.INCREMENT || step.kind() == Kind.APPEND);
  }

  private static CompoundMutation addTimestamps(CompoundMutation compound, LossBound bound) {
    return new CompoundMutation(
        /* check= */ null,
        compound.steps().stream()
            .map(step -> addTimestamp(step, bound.getAcceptanceMillis()))
            .toList(),
        /* returnsCells= */ false);
  }

  private static Step addTimestamp(Step step, long timestampMillis) {
    if (step.kind() == Kind.DELETE_ROW) {
      return new Step(Kind.DELETE_RANGE, timestampMillis, Bytes.EMPTY, Bytes.EMPTY);
    }
    return step.hasTimestamp()
        ? step
        : new Step(step.kind(), timestampMillis, step.column(), step.operand());
  }

  /**
   * A duplicate skips the cells of later writes. Any other mutation may be new, so it must fail.
   */
  boolean isDuplicate() {
    return keyMillis != UNKNOWN_KEY;
  }

  /** Returns whether a live cell is known to precede the mutation. */
  boolean mayChangeCell(long timestampMillis) {
    if (timestampMillis == bound.getAcceptanceMillis()) {
      return true;
    }
    return isDuplicate()
        ? mayBeLost() && timestampMillis < keyMillis
        : timestampMillis <= bound.getWindowStartMillis()
            && timestampMillis < bound.getWindowEndMillis();
  }

  /** Unless this holds, a cell that the mutation wrote is absent only because of a later delete. */
  boolean mayBeLost() {
    return keyMillis <= bound.getWindowEndMillis();
  }
}
