package io.rowshard.protocol.client;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.rpc.Codec;
import java.io.IOException;

/**
 * The flat encoding of a multi-row write.
 *
 * <pre>
 * request: maxDelayMicros:u16  sessionHigh:u64  sessionLow:u64  batch*
 * batch:   rangeId:u64  epoch:u32  unknownCount:u32  mutationCount:u32
 *          firstRangeId:u64  firstEpoch:u32  unknownSequence:u64*  mutation+
 * </pre>
 *
 * A batch holds a prefix of the session's unresolved mutations for one range, in sequence order. It
 * acknowledges the outcome of every lower sequence, except the ascending {@code unknownSequence}
 * list. The server may delay the request by {@code maxDelayMicros}, so that it shares a log sync
 * with others.
 *
 * <p>{@code firstRangeId} and {@code firstEpoch} are the lowest {@link RangeEpoch} in which one of
 * the batch's mutations, or the target of a resolve, may have been applied.
 */
public final class WriteRequest {
  public static final int HEADER_BYTES = 18;
  public static final int MAX_DELAY_MICROS = 50_000;

  /**
   * A server's transport leaves this share of the delay. It passes while the request's log group
   * waits for run reads, or while the response waits for the client's next timer.
   */
  public static final int COMPLETION_SHARE_DIVISOR = 8;

  public static final int BATCH_HEADER_BYTES = 32;

  /** Encodes a body unchanged, and checks its framing when decoding. */
  public static final Codec<ByteBuf> CODEC =
      new Codec<>() {
        @Override
        public int estimateSize(ByteBuf value) {
          return RAW.estimateSize(value);
        }

        @Override
        public void encode(ByteBuf value, ByteBuf target) {
          RAW.encode(value, target);
        }

        @Override
        public ByteBuf decode(ByteBuf source) throws IOException {
          checkFraming(source);
          return source;
        }
      };

  private WriteRequest() {}

  public static void writeHeader(
      ByteBuf target, int maxDelayMicros, long sessionHigh, long sessionLow) {
    target.writeShort(maxDelayMicros).writeLong(sessionHigh).writeLong(sessionLow);
  }

  /** Appends a batch's header. The caller appends the unknown sequences and the mutations. */
  public static void writeBatchHeader(
      ByteBuf target,
      RangeEpoch epoch,
      RangeEpoch firstEpoch,
      int unknownCount,
      int mutationCount) {
    target.writeLong(epoch.rangeId()).writeInt(epoch.epoch());
    target.writeInt(unknownCount).writeInt(mutationCount);
    target.writeLong(firstEpoch.rangeId()).writeInt(firstEpoch.epoch());
  }

  /** Like the other overload, for a batch without an attempt in an earlier epoch. */
  public static void writeBatchHeader(
      ByteBuf target, long rangeId, int epoch, int unknownCount, int mutationCount) {
    RangeEpoch rangeEpoch = new RangeEpoch(rangeId, epoch);
    writeBatchHeader(target, rangeEpoch, rangeEpoch, unknownCount, mutationCount);
  }

  private static void checkFraming(ByteBuf body) throws IOException {
    int endOffset = body.writerIndex();
    int offset = body.readerIndex() + HEADER_BYTES;
    long totalCount = 0;
    while (offset <= endOffset - BATCH_HEADER_BYTES) {
      int unknownCount = body.getInt(offset + 12);
      int mutationCount = body.getInt(offset + 16);
      offset += BATCH_HEADER_BYTES;
      if (unknownCount < 0 || unknownCount > (endOffset - offset) / 8 || mutationCount < 1) {
        throw new IOException(
            "batch has unknownCount " + unknownCount + " and mutationCount " + mutationCount);
      }
      totalCount += mutationCount;
      if (totalCount > Limits.MAX_REQUEST_MUTATION_COUNT) {
        throw new IOException(
            totalCount + " mutations exceed the limit of " + Limits.MAX_REQUEST_MUTATION_COUNT);
      }
      offset += unknownCount * Long.BYTES;
      long previousSequence = 0;
      for (int i = 0; i < mutationCount; i++) {
        int length = MutationView.checkFraming(body, offset, endOffset);
        long sequence = body.getLong(offset + MutationView.SEQUENCE_OFFSET);
        if (sequence <= previousSequence) {
          throw new IOException("sequence " + sequence + " follows " + previousSequence);
        }
        previousSequence = sequence;
        offset += length;
      }
    }
    if (offset != endOffset) {
      throw new IOException("request of " + body.readableBytes() + " bytes is truncated");
    }
  }
}
