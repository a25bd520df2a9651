package io.rowshard.protocol.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** A cursor over one batch of a {@link WriteRequest} whose framing has been checked. */
public final class WriteBatch {
  private final long rangeId;
  private final int epoch;
  private final RangeEpoch firstEpoch;
  private final long[] unknownSequences;
  private ByteBuf buffer;
  private int offset;
  private int endOffset;

  /** Reads the batch at the reader index of {@code request}, and advances past it. */
  public WriteBatch(ByteBuf request) {
    rangeId = request.readLong();
    epoch = request.readInt();
    int unknownCount = request.readInt();
    int mutationCount = request.readInt();
    firstEpoch = new RangeEpoch(request.readLong(), request.readInt());
    unknownSequences = unknownCount == 0 ? LongArrays.EMPTY_ARRAY : new long[unknownCount];
    for (int i = 0; i < unknownCount; i++) {
      unknownSequences[i] = request.readLong();
    }
    buffer = request;
    offset = request.readerIndex();
    endOffset = offset;
    for (int i = 0; i < mutationCount; i++) {
      endOffset += request.getInt(endOffset);
    }
    request.readerIndex(endOffset);
  }

  /** Creates a batch of the valid {@code mutations}, which belong to no request. */
  public WriteBatch(long rangeId, ByteBuf mutations) {
    this.rangeId = rangeId;
    epoch = 0;
    firstEpoch = new RangeEpoch(rangeId, 0);
    unknownSequences = LongArrays.EMPTY_ARRAY;
    buffer = mutations;
    offset = mutations.readerIndex();
    endOffset = mutations.writerIndex();
  }

  /** Creates an independent cursor at the position of {@code other}. */
  public WriteBatch(WriteBatch other) {
    rangeId = other.rangeId;
    epoch = other.epoch;
    firstEpoch = other.firstEpoch;
    unknownSequences = other.unknownSequences;
    buffer = other.buffer;
    offset = other.offset;
    endOffset = other.endOffset;
  }

  public long getRangeId() {
    return rangeId;
  }

  public int getEpoch() {
    return epoch;
  }

  /** See {@link WriteRequest}. */
  public RangeEpoch getFirstEpoch() {
    return firstEpoch;
  }

  public long[] getUnknownSequences() {
    return unknownSequences;
  }

  public int getRemainingBytes() {
    return endOffset - offset;
  }

  /** Points {@code view} at the current mutation. */
  public MutationView peek(MutationView view) {
    return view.wrap(buffer, offset);
  }

  public void advance() {
    offset += buffer.getInt(offset);
  }

  /** Copies the remaining mutations, so that the cursor outlives the request's frame. */
  public void detach() {
    moveTo(Unpooled.buffer(getRemainingBytes()));
  }

  /** As {@link #detach}, into an empty buffer that the caller releases after the last use. */
  public void moveTo(ByteBuf target) {
    buffer = target.writeBytes(buffer, offset, getRemainingBytes());
    offset = 0;
    endOffset = buffer.writerIndex();
  }
}
