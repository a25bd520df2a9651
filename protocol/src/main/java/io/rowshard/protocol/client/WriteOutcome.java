package io.rowshard.protocol.client;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.ClusterVersion;
import java.io.IOException;

/**
 * The server's answer to one attempt of one mutation.
 *
 * <pre>
 * response: mapVersion:u64  clusterTimeMillis:u64  windowBytes:u32  entry*
 * entry:    sequence:u64  outcome:u8  payloadLength:u32  payload
 * </pre>
 *
 * The client may have {@code windowBytes} of requests in flight, and needs a credit for more.
 *
 * <p>A response has one entry for each mutation. Entries of one range are in sequence order; ranges
 * may be in any order. A <em>refusal</em> says only that this attempt had no effect. Every later
 * mutation in its batch is refused too.
 */
public enum WriteOutcome {
  /**
   * Applied once and committed. An increment's payload is its new values, 8 bytes for each cell in
   * order, and a compound's is a {@link CompoundResult}. For a resolve: the original was saved.
   */
  SAVED(1),
  /**
   * Never applied, by any attempt. The payload is a UTF-8 message. For a resolve: the original was
   * not applied and never will be.
   */
  REJECTED(2),
  /**
   * For a resolve, or a repeated increment or append: the original's outcome may have expired or
   * been evicted.
   */
  UNKNOWN(3),
  /**
   * A refusal: the server does not own the range in that epoch. Either map may be the older. If the
   * server knows a later epoch, the payload of the batch's first entry is a {@link Redirect}.
   */
  WRONG_OWNER(4),
  /**
   * A refusal: the range is opening, closing or overloaded, or an earlier mutation of the batch was
   * refused. Request a credit before the retry. A payload is a UTF-8 reason.
   */
  RETRY(5),
  /**
   * A refusal that retries will not resolve: a missing grant, a full cluster, or a deadline that is
   * too old or too far ahead. The payload is a UTF-8 message. The client fails the mutation, as not
   * applied only if it has no unanswered attempt.
   */
  DENIED(6),
  /**
   * A refusal that concerns every range of the server, whose log or flushes are behind. Send the
   * server no write without a credit. A payload is a UTF-8 reason.
   */
  OVERLOADED(7),
  /**
   * Saved without effect, because an earlier mutation had the same idempotency key. The payload is
   * that of the earlier mutation's {@link #SAVED}, without the values that a purge has removed. A
   * retry of a mutation that did take effect is never a duplicate. For a resolve: the original was
   * a duplicate.
   */
  DUPLICATE(8),
  /** As {@link #REJECTED}, because a different mutation has used the idempotency key. */
  KEY_CONFLICT(9),
  /** As {@link #REJECTED}, because an earlier use of the idempotency key may have expired. */
  KEY_EXPIRED(10),
  /**
   * A timestamp of a put has expired, so no attempt from now on has an effect, though an earlier
   * one may have had. The payload is a UTF-8 message.
   */
  TIMESTAMP_EXPIRED(11),
  /**
   * A refusal: an operator has accepted a loss in or after the batch's {@code firstEpoch}, so
   * duplicates of its writes are undetectable. The client fails the mutations with that first epoch
   * as unknown, and retries the others. The payload is the nanoseconds since the range opened, in
   * decimal. A younger mutation is retried too, because no earlier owner could save it.
   */
  PRECEDES_LOSS(12),
  /** As {@link #DENIED}, because the result depends on a step of the clocks that is unconfirmed. */
  TIME_UNCONFIRMED(13),
  /**
   * As {@link #REJECTED}, because an accepted loss may include the idempotency key. As a refusal,
   * it would cost the rest of its batch one attempt for each such key.
   */
  REPAIR_PENDING(14),
  /**
   * As {@link #REJECTED}, for the cause of {@link #TIME_UNCONFIRMED}. It lets the batch continue,
   * so it replaces that refusal for a read-modify-write if the client supports cluster version 2.
   */
  EXPIRY_DISPUTED(15);

  public static final int RESPONSE_HEADER_BYTES = 20;
  public static final int ENTRY_HEADER_BYTES = 13;

  private static final WriteOutcome[] VALUES = values();

  private final int id;

  WriteOutcome(int id) {
    this.id = id;
  }

  public static WriteOutcome fromId(int id) throws IOException {
    if (id < 1 || id > VALUES.length) {
      throw new IOException("unknown write outcome " + id);
    }
    return VALUES[id - 1];
  }

  public boolean isRefusal() {
    return (id >= WRONG_OWNER.id && id <= OVERLOADED.id) || this == PRECEDES_LOSS || isDenial();
  }

  /** Returns whether this is {@link #DENIED}, or a form of it that names the cause. */
  public boolean isDenial() {
    return this == DENIED || this == TIME_UNCONFIRMED;
  }

  /**
   * Returns the form of this outcome for a client that supports {@code clientVersion}. A client
   * discards a whole response that has an outcome which it does not know.
   */
  public WriteOutcome convertForClient(ClusterVersion clientVersion) {
    return id > PRECEDES_LOSS.id && !clientVersion.isAtLeast(ClusterVersion.V2) ? DENIED : this;
  }

  public boolean isSaved() {
    return this == SAVED || this == DUPLICATE;
  }

  /** Fills in the header of a response, whose first {@link #RESPONSE_HEADER_BYTES} are reserved. */
  public static void setResponseHeader(
      ByteBuf response, long mapVersion, long clusterTimeMillis, int windowBytes) {
    response
        .setLong(0, mapVersion)
        .setLong(Long.BYTES, clusterTimeMillis)
        .setInt(2 * Long.BYTES, windowBytes);
  }

  /** Appends an entry with this outcome to a response. */
  public void writeEntry(ByteBuf target, long sequence, byte[] payload) {
    target.writeLong(sequence).writeByte(id).writeInt(payload.length).writeBytes(payload);
  }
}
