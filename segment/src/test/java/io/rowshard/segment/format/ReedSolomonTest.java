package io.rowshard.segment.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.rowshard.segment.format.StripeLayout.Extent;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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

  @Test
  void layoutKeepsItsEncoding() {
    StripeLayout layout = new StripeLayout(2 * 600 + 59, 100);

    assertThat(layout.getShardBytes()).isEqualTo(210);
    assertThat(layout.findExtent(0)).isEqualTo(new Extent(0, 0, 100));
    assertThat(layout.findExtent(830)).isEqualTo(new Extent(2, 130, 70));
    assertThat(layout.findExtent(1258)).isEqualTo(new Extent(5, 208, 2));
  }
}
