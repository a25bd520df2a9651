package io.rowshard.client.internal.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.rowshard.client.Mutation;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.read.RowDecoder;
import io.rowshard.protocol.client.CompoundResult;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.Redirect;
import io.rowshard.protocol.client.WriteOutcome;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A response to a {@link WriteCall}, checked as a whole before any entry is used. Valid only as
 * long as the response's buffer.
 */
final class WriteReply {
  private static final WriteResult EMPTY_DUPLICATE =
      new WriteResult(new byte[0][], new long[0], /* isDuplicate= */ true);
  private static final int OUTCOME_OFFSET = Long.BYTES;
  private static final int PAYLOAD_LENGTH_OFFSET = OUTCOME_OFFSET + 1;

  final long mapVersion;
  final long clusterTimeMillis;
  final int windowBytes;

  private final ByteBuf body;
  private final List<PendingWrite> writes;

  // Parallel to writes.
  private final int[] entryOffsets;
  private final WriteOutcome[] outcomes;

  /** Built only if the entries are not in the order of the request. */
  private @Nullable Long2IntMap indexBySequence;

  /**
   * Parses {@code body}.
   *
   * @throws IOException unless it has exactly one valid entry for each write of {@code call}
   */
  WriteReply(WriteCall call, ByteBuf body) throws IOException {
    this.body = body;
    writes = call.writes;
    entryOffsets = new int[writes.size()];
    outcomes = new WriteOutcome[writes.size()];
    try {
      mapVersion = body.readLong();
      clusterTimeMillis = body.readLong();
      windowBytes = body.readInt();
      readEntries();
    } catch (IndexOutOfBoundsException e) {
      throw new IOException("the response is truncated", e);
    }
    checkEntries(call.ranges);
  }

  WriteOutcome getOutcome(int index) {
    return outcomes[index];
  }

  String getMessage(int index) {
    return outcomes[index] == WriteOutcome.WRONG_OWNER
        ? ""
        : body.toString(getPayloadOffset(index), getPayloadLength(index), UTF_8);
  }

  @Nullable Redirect findRedirect(int index) {
    return outcomes[index] == WriteOutcome.WRONG_OWNER
        ? Redirect.decode(body, getPayloadOffset(index), getPayloadLength(index))
        : null;
  }

  /** Returns the result of a saved write. */
  WriteResult getResult(int index) {
    PendingWrite write = writes.get(index);
    boolean isDuplicate = outcomes[index] == WriteOutcome.DUPLICATE;
    if (hasCompoundResult(write)) {
      CompoundResult result = decodeCompoundResult(index);
      return new WriteResult(
          result.cells().keySet().toArray(byte[][]::new),
          result.listValues(),
          result.listTimestampsMillis(),
          result.isApplied(),
          isDuplicate);
    }
    byte[][] columns = findCounterColumns(write);
    if (columns == null || getPayloadLength(index) != columns.length * Long.BYTES) {
      return isDuplicate ? EMPTY_DUPLICATE : WriteResult.EMPTY;
    }
    byte[][] values = new byte[columns.length][];
    for (int i = 0; i < values.length; i++) {
      values[i] = ByteBufUtil.getBytes(body, getPayloadOffset(index) + i * Long.BYTES, Long.BYTES);
    }
    return new WriteResult(
        columns, values, Mutation.NO_TIMESTAMP, /* isApplied= */ true, isDuplicate);
  }

  private static byte @Nullable [][] findCounterColumns(PendingWrite write) {
    if (write.resolveTarget != null) {
      return write.resolveTarget.counterColumns;
    }
    return write.type == MutationType.INCREMENT ? RowDecoder.getColumns(write.getEncoding()) : null;
  }

  private boolean isResultPurged(int index) {
    return outcomes[index] == WriteOutcome.DUPLICATE && getPayloadLength(index) == 0;
  }

  private static boolean hasCompoundResult(PendingWrite write) {
    return (write.resolveTarget == null ? write.type : write.resolveTarget.type)
        == MutationType.COMPOUND;
  }

  private CompoundResult decodeCompoundResult(int index) {
    return CompoundResult.decode(body.slice(getPayloadOffset(index), getPayloadLength(index)));
  }

  private void readEntries() throws IOException {
    int index = -1;
    while (body.isReadable()) {
      int entryOffset = body.readerIndex();
      long sequence = body.readLong();
      index = findWrite(sequence, index + 1);
      if (index < 0 || outcomes[index] != null) {
        throw new IOException("sequence " + sequence + " is repeated or was not requested");
      }
      entryOffsets[index] = entryOffset;
      outcomes[index] = WriteOutcome.fromId(body.readByte());
      int payloadLength = body.readInt();
      if (payloadLength < 0) {
        throw new IOException("sequence " + sequence + " has payloadLength " + payloadLength);
      }
      body.skipBytes(payloadLength);
    }
  }

  private int findWrite(long sequence, int likelyIndex) {
    if (likelyIndex < writes.size() && writes.get(likelyIndex).sequence == sequence) {
      return likelyIndex;
    }
    if (indexBySequence == null) {
      indexBySequence = new Long2IntOpenHashMap(writes.size());
      for (int i = 0; i < writes.size(); i++) {
        indexBySequence.put(writes.get(i).sequence, i);
      }
    }
    return indexBySequence.getOrDefault(sequence, -1);
  }

  private void checkEntries(List<RangeQueue> ranges) throws IOException {
    int index = 0;
    for (RangeQueue queue : ranges) {
      boolean isRefused = false;
      for (int end = index + queue.sentCount; index < end; index++) {
        String violation = findViolation(index, isRefused);
        if (violation != null) {
          throw new IOException("sequence " + writes.get(index).sequence + " " + violation);
        }
        isRefused = outcomes[index].isRefusal();
      }
    }
  }

  private @Nullable String findViolation(int index, boolean followsRefusal) {
    PendingWrite write = writes.get(index);
    WriteOutcome outcome = outcomes[index];
    if (outcome == null) {
      return "has no entry";
    }
    if (followsRefusal && !outcome.isRefusal()) {
      return "is " + outcome + " after a refusal in its range";
    }
    if (write.isFinished()) {
      return null; // Its outcome may have been acknowledged and discarded.
    }
    // Only an earlier attempt that had no answer can have left an outcome that is gone.
    if (outcome == WriteOutcome.UNKNOWN
        && write.type != MutationType.RESOLVE
        && write.unansweredCount < 2) {
      return "is UNKNOWN but is neither a resolve nor a retry";
    }
    if (outcome.isSaved()
        && write.type == MutationType.INCREMENT
        && !isResultPurged(index)
        && getPayloadLength(index) != write.columnCount * Long.BYTES) {
      return "has "
          + getPayloadLength(index)
          + " result bytes for "
          + write.columnCount
          + " columns";
    }
    if (outcome.isSaved() && hasCompoundResult(write)) {
      try {
        decodeCompoundResult(index);
      } catch (IndexOutOfBoundsException e) {
        return "has a truncated result";
      }
    }
    return null;
  }

  private int getPayloadOffset(int index) {
    return entryOffsets[index] + WriteOutcome.ENTRY_HEADER_BYTES;
  }

  int getPayloadLength(int index) {
    return body.getInt(entryOffsets[index] + PAYLOAD_LENGTH_OFFSET);
  }
}
