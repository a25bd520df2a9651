package io.rowshard.client.internal.write;

import static java.util.Objects.requireNonNull;

import io.rowshard.client.Mutation;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.Completion;
import io.rowshard.client.internal.read.RowDecoder;
import io.rowshard.client.internal.routing.TableRoutes;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One sequenced operation from its encoding to its outcome. It is also the future that the user
 * holds and a node of two lists, so a write allocates little besides its encoding.
 */
public final class PendingWrite extends Completion<WriteResult> {
  /** The buffer bytes charged for a write beyond its encoding. */
  private static final int OVERHEAD_BYTES = 96;

  private static final byte[] RELEASED = new byte[0];

  final String table;
  final MutationType type;
  final int columnCount;

  /** For a resolve, the write that it asks about. */
  final @Nullable UnknownWrite resolveTarget;

  /** The thread that made the write. Null for a resolve, and once its failure is recorded. */
  public @Nullable Object writer;

  long sequence;
  long enqueueNanos;

  /** The deadline in the cluster time. Zero until the first attempt. */
  long deadlineMillis;

  /** The table that the write was last routed to, or 0. Another may take its name. */
  int tableId;

  int attemptCount;

  /** The attempts that may have reached a memtable, or still may. */
  int unansweredCount;

  /** Neighbors among all pending writes, in sequence order. */
  @Nullable PendingWrite previous;

  @Nullable PendingWrite next;

  /** Neighbors in {@link #queue}. */
  @Nullable PendingWrite previousInRange;

  @Nullable PendingWrite nextInRange;
  @Nullable RangeQueue queue;

  /** Weak, because the mutation would double the memory of a buffered row. Null once finished. */
  private @Nullable WeakReference<Mutation> mutation;

  /** Keeps a compound's mutation reachable, because its encoding does not determine its class. */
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
    this.mutation = new WeakReference<>(mutation);
    compoundMutation = type == MutationType.COMPOUND ? mutation : null;
    this.encoding = encoding;
    this.resolveTarget = resolveTarget;
  }

  /** Returns the user's mutation or, if nothing refers to that any more, an equivalent one. */
  Mutation getMutation() {
    Mutation original =
        compoundMutation != null ? compoundMutation : requireNonNull(mutation).get();
    return original != null ? original : RowDecoder.decodeMutation(table, encoding);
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
    return mutation == null;
  }

  /** Drops the data, which a user who keeps the future would otherwise retain. */
  void markFinished() {
    mutation = null;
    compoundMutation = null;
    writer = null;
    encoding = RELEASED;
  }
}
