package io.rowshard.client;

import io.rowshard.client.internal.Repetitions;
import org.jspecify.annotations.Nullable;

/** The failure of one mutation. It has no stack trace, because it arises on an I/O thread. */
public final class WriteException extends RowshardException {
  private static final long serialVersionUID = 1;

  private final WriteStatus status;
  private final transient Mutation mutation;
  private final transient @Nullable Object nonce;

  /** For the client's implementation; {@code nonce} identifies the write to {@code resolve}. */
  public WriteException(
      WriteStatus status,
      ErrorCode code,
      Mutation mutation,
      String reason,
      @Nullable Object nonce) {
    super(code, status + ": " + mutation + ": " + reason, null, false);
    this.status = status;
    this.mutation = mutation;
    this.nonce = nonce;
    mutation.setRepetitions(new Repetitions());
  }

  /** For the client's implementation; gives a decoded mutation the identity of its original. */
  public WriteException(
      WriteStatus status,
      ErrorCode code,
      Mutation mutation,
      Object mutationIdentity,
      String reason,
      @Nullable Object nonce) {
    this(status, code, mutation, reason, nonce);
    mutation.setIdentity(mutationIdentity);
  }

  /** Returns {@link WriteStatus#NOT_APPLIED} or {@link WriteStatus#UNKNOWN}. */
  public WriteStatus getStatus() {
    return status;
  }

  /**
   * Returns a copy with the effect that the mutation had when {@code write} was called; its columns
   * may be sorted and combined. The copy {@linkplain Mutation#equals equals} the original.
   *
   * <p>To repeat the write, pass this copy to {@code write}. One client saves the unchanged copy of
   * an increment or append once. A further write of it reports {@link WriteResult#isDuplicate},
   * unless this client has since put or deleted all its columns without a condition or timestamp.
   * Steps of a later failed {@link RowMutations} that is itself saved once do not count.
   */
  public Mutation getMutation() {
    return mutation;
  }

  /** Returns the opaque identity of a write whose status is unknown, otherwise null. */
  public @Nullable Object getNonce() {
    return nonce;
  }
}
