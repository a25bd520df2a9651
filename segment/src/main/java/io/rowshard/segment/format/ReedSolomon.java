package io.rowshard.segment.format;

import static com.google.common.base.Preconditions.checkArgument;
import static io.rowshard.protocol.Limits.DATA_SHARD_COUNT;
import static io.rowshard.protocol.Limits.SHARD_COUNT;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Arrays;
import java.util.List;
import org.apache.ozone.erasurecode.rawcoder.util.GF256;
import org.apache.ozone.erasurecode.rawcoder.util.RSUtil;

/**
 * The systematic Cauchy Reed-Solomon code of Hadoop and ISA-L, with 6 data and 3 parity shards.
 * Ozone's coder classes need all of Hadoop, so this uses only their arithmetic. Thread-safe.
 */
public final class ReedSolomon {
  /** The slices of all shards fit in a core's cache together. */
  private static final int SLICE_BYTES = 16 << 10;

  private static final int TABLE_BYTES_PER_COEFFICIENT = 32;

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
    byte[] tables = createTables(computeCoefficients(sourceIndexes, targetIndexes));
    List<ByteBuf> targets = targetIndexes.stream().map(each -> allocator.ioBuffer(length)).toList();
    byte[][] inputs = new byte[sources.size()][Math.min(length, SLICE_BYTES)];
    byte[][] outputs = new byte[targets.size()][Math.min(length, SLICE_BYTES)];
    for (int offset = 0; offset < length; offset += SLICE_BYTES) {
      int sliceBytes = Math.min(SLICE_BYTES, length - offset);
      for (int index = 0; index < inputs.length; index++) {
        ByteBuf source = sources.get(index);
        source.getBytes(source.readerIndex() + offset, inputs[index], 0, sliceBytes);
      }
      multiply(tables, inputs, outputs, sliceBytes);
      for (int index = 0; index < outputs.length; index++) {
        targets.get(index).writeBytes(outputs[index], 0, sliceBytes);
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

  private static byte[] createTables(byte[] coefficients) {
    byte[] tables = new byte[coefficients.length * TABLE_BYTES_PER_COEFFICIENT];
    RSUtil.initTables(
        DATA_SHARD_COUNT, coefficients.length / DATA_SHARD_COUNT, coefficients, 0, tables);
    return tables;
  }

  private static void multiply(byte[] tables, byte[][] inputs, byte[][] outputs, int length) {
    for (byte[] output : outputs) {
      Arrays.fill(output, (byte) 0); // The library adds to its outputs.
    }
    RSUtil.encodeData(
        tables, length, inputs, new int[inputs.length], outputs, new int[outputs.length]);
  }
}
