package io.rowshard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

final class FrameReaderTest {
  private static final int MAX_FRAME_BYTES = 600_000;

  @Property(tries = 300, seed = "1")
  void anyFragmentationYieldsTheSameFrames(@ForAll long seed) {
    Random random = new Random(seed);
    Stream stream = new Stream(new FrameReader.Budget(MAX_FRAME_BYTES));
    List<byte[]> expected = new ArrayList<>();
    ByteBuf input = Unpooled.buffer();
    for (int i = 0; i < 10; i++) {
      byte[] content = new byte[random.nextInt(1 << random.nextInt(20))];
      random.nextBytes(content);
      expected.add(content);
      input.writeInt(content.length).writeBytes(content);
    }
    while (input.isReadable()) {
      int size = 1 + random.nextInt(1 << random.nextInt(19));
      stream.reader.read(input.readSlice(Math.min(size, input.readableBytes())));
    }
    assertThat(stream.frames).containsExactlyElementsOf(expected);
    assertThat(stream.allocator.metric().usedDirectMemory()).isZero();
  }

  @Example
  void negativeLengthFailsTheStream() {
    Stream stream = new Stream(new FrameReader.Budget(MAX_FRAME_BYTES));
    stream.reader.read(Unpooled.buffer().writeInt(-1).writeInt(0));
    assertThat(stream.failures).singleElement().asString().contains("4294967295", "600000");
    assertThat(stream.frames).isEmpty();
  }

  @Example
  void exhaustedBudgetFailsTheStreamThatStalledFirst() {
    FrameReader.Budget budget = new FrameReader.Budget(2_500);
    List<Stream> streams = List.of(new Stream(budget), new Stream(budget), new Stream(budget));
    streams.get(0).reader.read(Unpooled.buffer().writeInt(1_000).writeZero(1));
    streams.get(1).reader.read(Unpooled.buffer().writeInt(1_000).writeZero(1));
    streams.get(0).reader.read(Unpooled.buffer().writeZero(1));
    streams.get(2).reader.read(Unpooled.buffer().writeInt(1_000).writeZero(1));
    assertThat(streams).extracting(stream -> stream.failures.size()).containsExactly(0, 1, 0);
    assertThat(streams.get(1).allocator.metric().usedDirectMemory()).isZero();
  }

  private static final class Stream implements FrameReader.Sink {
    final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    final List<byte[]> frames = new ArrayList<>();
    final List<IOException> failures = new ArrayList<>();
    final FrameReader reader;

    Stream(FrameReader.Budget budget) {
      reader = new FrameReader(MAX_FRAME_BYTES, budget, allocator, this);
    }

    @Override
    public void deliver(ByteBuf frame) {
      frames.add(ByteBufUtil.getBytes(frame));
    }

    @Override
    public void setPaused(boolean isPaused) {}

    @Override
    public void onStillPaused() {}

    @Override
    public void fail(IOException cause) {
      failures.add(cause);
    }
  }
}
