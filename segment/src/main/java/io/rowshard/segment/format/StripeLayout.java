package io.rowshard.segment.format;

import static io.rowshard.protocol.Limits.DATA_SHARD_COUNT;

import com.google.common.math.LongMath;
import java.math.RoundingMode;

/**
 * Where the content of a coded file lies in its data shards. A stripe is one cell of each. The last
 * stripe has equal, shorter cells, and is padded with fewer than six zeros.
 */
public record StripeLayout(long fileBytes, int cellBytes) {
  /** The bytes from one offset of the file to the end of its cell. */
  public record Extent(int shardIndex, long shardOffset, int length) {}

  /** Returns the length of each cell of a stripe with {@code contentBytes}. */
  public static int computeCellBytes(long contentBytes) {
    return Math.toIntExact(LongMath.divide(contentBytes, DATA_SHARD_COUNT, RoundingMode.CEILING));
  }

  public long getShardBytes() {
    return LongMath.divide(fileBytes, DATA_SHARD_COUNT, RoundingMode.CEILING);
  }

  /** {@code offset} must be below the file's length. */
  public Extent findExtent(long offset) {
    long stripeBytes = (long) DATA_SHARD_COUNT * cellBytes;
    long stripeIndex = offset / stripeBytes;
    int ownCellBytes =
        computeCellBytes(Math.min(stripeBytes, fileBytes - stripeIndex * stripeBytes));
    int offsetInCell = (int) (offset % stripeBytes % ownCellBytes);
    return new Extent(
        (int) (offset % stripeBytes / ownCellBytes),
        stripeIndex * cellBytes + offsetInCell,
        ownCellBytes - offsetInCell);
  }
}
