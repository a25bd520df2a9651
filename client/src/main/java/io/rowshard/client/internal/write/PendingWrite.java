package io.rowshard.client.internal.write;

import static java.util.Objects.requireNonNull;

import io.rowshard.client.Mutation;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.Completion;
import io.rowshard.client.internal.FailureOwner.Batch;
import io.rowshard.client.internal.Repetition;
import io.rowshard.client.internal.read.RowDecoder;
import io.rowshard.client.internal.routing.TableRoutes;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.RangeEpoch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One sequenced operation from its encoding to its outcome. It is also the future that the user
 * holds and a node of three lists, so a write allocates little besides its encoding.
 */
public final class PendingWrite extends Completion<WriteResult> {
  /** The {@link #callerExpiryNanos} of a write that only the delivery timeout bounds. */
  public static final long NO_EXPIRY = Long.MAX_VALUE;

  /** The buffer bytes charged for a write beyond its encoding. */
  private static final int OVERHEAD_BYTES = 96;

  private static final byte[] RELEASED = new byte[0];

  final String table;
  final MutationType type;
  final int columnCount;

  /** See {@link Mutation#setTableVersion}. */
  final long tableVersion;

  /** For a resolve, the write that it asks about. */
  final @Nullable UnknownWrite resolveTarget;

  /** Determines the flush that reports a failure. Null for a resolve, and once finished. */
  public @Nullable Batch batch;

  /** Set if this writes a failure's mutation. Null once finished. */
  public @Nullable Repetition repetition;

  /** Of a copy: the earlier write whose key's retention has set {@link #callerExpiryNanos}. */
  @Nullable UnknownWrite limitingWrite;

  /** Whether the failure is counted, and its listener call is queued. */
  boolean isFailureAnnounced;

  /** Whether the failure is retained for the flush of {@link #batch}. */
  boolean isFailureRetained;

  long sequence;
  long enqueueNanos;

  /** The caller's own deadline, in monotonic time. Constant once the write is buffered. */
  public long callerExpiryNanos = NO_EXPIRY;

  /** The deadline in the cluster time. Zero until the first attempt. */
  long deadlineMillis;

  /** {@link #callerExpiryNanos} in the cluster time, as of the last attempt. */
  long callerDeadlineMillis = MutationView.NO_CALLER_DEADLINE;

  /** The table that the write was last routed to, or 0. Another may take its name. */
  int tableId;

  int attemptCount;

  /** The attempts that may have reached a memtable, or still may. */
  int unansweredCount;

  /** The epoch of the first unanswered attempt; for a resolve, its target's. Null until sent. */
  @Nullable RangeEpoch firstEpoch;

  /** Neighbors among all pending writes, in sequence order. */
  @Nullable PendingWrite previous;

  @Nullable PendingWrite next;

  /** Neighbors in {@link #queue}. */
  @Nullable PendingWrite previousInRange;

  @Nullable PendingWrite nextInRange;
  @Nullable RangeQueue queue;

  /** Set while the write counts against the limit of a table with a quota. */
  @Nullable TableBacklog tableBacklog;

  /** Neighbors in {@link #getWriterQueue}. */
  @Nullable PendingWrite previousInWriter;

  @Nullable PendingWrite nextInWriter;

  /** See {@link Mutation#getIdentity}. Null once finished. */
  private @Nullable Object mutationIdentity;

  /** A copy of a compound's mutation, because its encoding does not determine its class. */
  private @Nullable Mutation compoundMutation;

  private byte[] encoding;

  PendingWrite(
      MutationType type,
      int columnCount,
      Mutation mutation,
      byte[] encoding,
      @Nullable UnknownWrite resolveTarget) {
    this.type = type;
    this.columnCount = columnCount;
    this.table = mutation.getTable();
    tableVersion =
        resolveTarget == null ? mutation.getTableVersion() : MutationView.NO_TABLE_VERSION;
    mutationIdentity = mutation.getIdentity();
    compoundMutation = type == MutationType.COMPOUND ? mutation.createCopy() : null;
    this.encoding = encoding;
    this.resolveTarget = resolveTarget;
  }

  /** Returns a copy of the mutation as it was written. The user may have reused its arrays. */
  Mutation getMutation() {
    return compoundMutation != null ? compoundMutation : RowDecoder.decodeMutation(table, encoding);
  }

  /** Returns null unless a {@code RowWriter} made this write and it is pending. */
  @Nullable WriterQueue getWriterQueue() {
    return batch == null ? null : batch.owner().pendingWrites;
  }

  Object getMutationIdentity() {
    return requireNonNull(mutationIdentity);
  }

  /** Returns the {@link MutationView} encoding, with zero for the sequence and the deadline. */
  public byte[] getEncoding() {
    return encoding;
  }

  /**
   * Returns the charge against the buffer. A resolve's is nominal, because the unknown writes bound
   * their number: it is never refused for space, and never takes the buffer space of a write.
   */
  int getSizeBytes() {
    return resolveTarget == null ? encoding.length + OVERHEAD_BYTES : 1;
  }

  /** Returns the monotonic time at which the write times out. */
  long getExpiryNanos(long deliveryTimeoutNanos) {
    return Math.min(callerExpiryNanos, enqueueNanos + deliveryTimeoutNanos);
  }

  /** Returns whether each attempt appends a guard to the encoding. */
  boolean hasGuard() {
    return callerExpiryNanos != NO_EXPIRY || tableVersion != MutationView.NO_TABLE_VERSION;
  }

  int getKeyLength() {
    int offset = MutationView.KEY_LENGTH_OFFSET;
    return (encoding[offset] & 0xFF) << Byte.SIZE | (encoding[offset + 1] & 0xFF);
  }

  int findRange(TableRoutes routes) {
    return routes.findRange(encoding, MutationView.HEADER_BYTES, getKeyLength());
  }

  byte[] copyKey() {
    return Arrays.copyOfRange(
        encoding, MutationView.HEADER_BYTES, MutationView.HEADER_BYTES + getKeyLength());
  }

  boolean isFinished() {
    return mutationIdentity == null;
  }

  /** Drops the data, which a user who keeps the future would otherwise retain. */
  void markFinished() {
    mutationIdentity = null;
    compoundMutation = null;
    batch = null;
    repetition = null;
    encoding = RELEASED;
  }
}
