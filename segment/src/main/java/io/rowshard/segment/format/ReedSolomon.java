package io.rowshard.segment.format;

import static com.google.common.base.Preconditions.checkArgument;
import static io.rowshard.protocol.Limits.DATA_SHARD_COUNT;
import static io.rowshard.protocol.Limits.SHARD_COUNT;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.ozone.erasurecode.rawcoder.util.GF256;
import org.apache.ozone.erasurecode.rawcoder.util.RSUtil;

/**
 * The systematic Cauchy Reed-Solomon code of Hadoop and ISA-L, with 6 data and 3 parity shards.
 * Ozone's coder classes need all of Hadoop, so this uses only their matrix arithmetic. The bytes
 * are multiplied eight to a word, in loops that the compiler vectorizes. Thread-safe.
 */
public final class ReedSolomon {
  /** The slices of all shards fit in a core's cache together. */
  private static final int SLICE_BYTES = 4 << 10;

  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  /** The field's polynomial without its term of degree 8, in each byte. */
  private static final long REDUCTIONS = 0x1d1d_1d1d_1d1d_1d1dL;

  /** Row {@code i} holds the coefficients of the data shards in shard {@code i}. */
  private static final byte[] GENERATOR = new byte[SHARD_COUNT * DATA_SHARD_COUNT];

  static {
    RSUtil.genCauchyMatrix(GENERATOR, SHARD_COUNT, DATA_SHARD_COUNT);
  }

  private ReedSolomon() {}

  /**
   * Computes any shards from any six, which it borrows. All have the same number of readable bytes.
   * The caller releases the results.
   */
  public static List<ByteBuf> computeShards(
      List<Integer> sourceIndexes,
      List<ByteBuf> sources,
      List<Integer> targetIndexes,
      ByteBufAllocator allocator) {
    int length = sources.get(0).readableBytes();
    checkArgument(
        sources.size() == DATA_SHARD_COUNT
            && sources.stream().allMatch(source -> source.readableBytes() == length),
        "expected %s sources of equal length, but got %s",
        DATA_SHARD_COUNT,
        sources);
    byte[] coefficients = computeCoefficients(sourceIndexes, targetIndexes);
    List<ByteBuf> targets = targetIndexes.stream().map(each -> allocator.ioBuffer(length)).toList();
    int wordCount = (Math.min(length, SLICE_BYTES) + Long.BYTES - 1) / Long.BYTES;
    byte[] slice = new byte[wordCount * Long.BYTES];
    LongBuffer sliceWords = ByteBuffer.wrap(slice).order(ByteOrder.nativeOrder()).asLongBuffer();
    long[][] inputs = new long[sources.size()][wordCount];
    long[] output = new long[wordCount];
    for (int offset = 0; offset < length; offset += SLICE_BYTES) {
      int sliceBytes = Math.min(SLICE_BYTES, length - offset);
      for (int index = 0; index < inputs.length; index++) {
        ByteBuf source = sources.get(index);
        source.getBytes(source.readerIndex() + offset, slice, 0, sliceBytes);
        sliceWords.get(0, inputs[index]);
      }
      for (int index = 0; index < targets.size(); index++) {
        combineInputs(coefficients, index * DATA_SHARD_COUNT, inputs, output);
        sliceWords.put(0, output);
        targets.get(index).writeBytes(slice, 0, sliceBytes);
      }
    }
    return targets;
  }

  /** Returns the generator's rows of the targets, times the inverse of those of the sources. */
  private static byte[] computeCoefficients(
      List<Integer> sourceIndexes, List<Integer> targetIndexes) {
    byte[] inverse = new byte[DATA_SHARD_COUNT * DATA_SHARD_COUNT];
    GF256.gfInvertMatrix(selectRows(sourceIndexes), inverse, DATA_SHARD_COUNT);
    byte[] targetRows = selectRows(targetIndexes);
    byte[] product = new byte[targetRows.length];
    for (int index = 0; index < product.length; index++) {
      int column = index % DATA_SHARD_COUNT;
      for (int term = 0; term < DATA_SHARD_COUNT; term++) {
        product[index] ^=
            GF256.gfMul(
                targetRows[index - column + term], inverse[term * DATA_SHARD_COUNT + column]);
      }
    }
    return product;
  }

  private static byte[] selectRows(List<Integer> shardIndexes) {
    byte[] rows = new byte[shardIndexes.size() * DATA_SHARD_COUNT];
    for (int row = 0; row < shardIndexes.size(); row++) {
      int start = shardIndexes.get(row) * DATA_SHARD_COUNT;
      System.arraycopy(GENERATOR, start, rows, row * DATA_SHARD_COUNT, DATA_SHARD_COUNT);
    }
    return rows;
  }

  /**
   * Sets {@code output} to the sum of the inputs times the coefficients from {@code rowOffset} on,
   * by Horner's rule over the coefficients' bits.
   */
  private static void combineInputs(
      byte[] coefficients, int rowOffset, long[][] inputs, long[] output) {
    Arrays.fill(output, 0);
    for (int bit = Byte.SIZE - 1; bit >= 0; bit--) {
      for (int index = 0; index < inputs.length; index++) {
        if (((coefficients[rowOffset + index] >> bit) & 1) != 0) {
          addWords(inputs[index], output);
        }
      }
      if (bit > 0) {
        doubleWords(output);
      }
    }
  }

  private static void addWords(long[] source, long[] target) {
    for (int index = 0; index < target.length; index++) {
      target[index] ^= source[index];
    }
  }

  /** Multiplies each byte by 2 in the field. */
  private static void doubleWords(long[] words) {
    for (int index = 0; index < words.length; index++) {
      long highBits = words[index] & HIGH_BITS;
      long overflowMasks = (highBits << 1) - (highBits >>> 7);
      words[index] = ((words[index] ^ highBits) << 1) ^ (overflowMasks & REDUCTIONS);
    }
  }
}
