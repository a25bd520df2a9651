package io.rowshard.client;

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
   * <p>To repeat the write, pass this copy to {@code write}. One client saves the unchanged copy
   * once, at its first successful write, so all recipients of a failure may repeat it. A further
   * write of it has no effect and reports {@link WriteResult#isDuplicate}.
   *
   * <p>If the status is {@code UNKNOWN}, the copy gets this same failure until {@link
   * RowshardClient#resolve} returns {@code NOT_APPLIED}, unless it has an idempotency key or is an
   * unconditional put or delete of a row or named columns. Each write of a modified copy is a new
   * write.
   */
  public Mutation getMutation() {
    return mutation;
  }

  /** Returns the opaque identity of a write whose status is unknown, otherwise null. */
  public @Nullable Object getNonce() {
    return nonce;
  }
}
