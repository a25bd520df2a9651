package io.rowshard.segment.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.rowshard.segment.format.StripeLayout.Extent;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ozone.erasurecode.rawcoder.util.RSUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stored shards depend on these values, whatever the library's version is. */
class ReedSolomonTest {
  @Test
  void parityKeepsItsEncoding() {
    List<ByteBuf> data =
        Stream.of("0100ff", "000180", "00000a", "00000b", "00000c", "00000d")
            .map(hex -> Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(hex)))
            .toList();

    List<ByteBuf> parity =
        ReedSolomon.computeShards(
            List.of(0, 1, 2, 3, 4, 5), data, List.of(6, 7, 8), UnpooledByteBufAllocator.DEFAULT);

    assertThat(parity.stream().map(ByteBufUtil::hexDump))
        .containsExactly("7aba24", "ba7a79", "ad9d4e");
  }

  /** Earlier releases wrote their shards with the library's encoder. */
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 8, 9, 4_095, 4_096, 4_097, 20_003})
  void anySixShardsGiveThoseOfLibraryEncoder(int length) {
    byte[][] shards = encodeWithLibrary(length);
    List<Integer> allIndexes = IntStream.range(0, shards.length).boxed().toList();

    for (Set<Integer> sources : Sets.combinations(ImmutableSet.copyOf(allIndexes), 6)) {
      List<ByteBuf> computed =
          ReedSolomon.computeShards(
              List.copyOf(sources),
              sources.stream().map(index -> Unpooled.wrappedBuffer(shards[index])).toList(),
              allIndexes,
              UnpooledByteBufAllocator.DEFAULT);

      assertThat(computed.stream().map(ByteBufUtil::getBytes).toArray(byte[][]::new))
          .as("from shards %s", sources)
          .isDeepEqualTo(shards);
      computed.forEach(ByteBuf::release);
    }
  }

  private static byte[][] encodeWithLibrary(int length) {
    byte[][] shards = new byte[9][length];
    byte[][] data = Arrays.copyOf(shards, 6);
    Arrays.stream(data).forEach(new Random(length)::nextBytes);
    byte[] generator = new byte[9 * 6];
    RSUtil.genCauchyMatrix(generator, 9, 6);
    byte[] tables = new byte[3 * 6 * 32];
    RSUtil.initTables(6, 3, generator, 6 * 6, tables);
    RSUtil.encodeData(
        tables, length, data, new int[6], Arrays.copyOfRange(shards, 6, 9), new int[3]);
    return shards;
  }

  @Test
  void layoutKeepsItsEncoding() {
    StripeLayout layout = new StripeLayout(2 * 600 + 59, 100);

    assertThat(layout.getShardBytes()).isEqualTo(210);
    assertThat(layout.findExtent(0)).isEqualTo(new Extent(0, 0, 100));
    assertThat(layout.findExtent(830)).isEqualTo(new Extent(2, 130, 70));
    assertThat(layout.findExtent(1258)).isEqualTo(new Extent(5, 208, 2));
  }
}
