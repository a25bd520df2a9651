package io.rowshard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator.ExtendedHandle;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

final class ReceiveBuffersTest {
  /** Returns how much one poll takes from a socket that always has more. */
  private static int pollSocket(boolean isReceiverFull) {
    ExtendedHandle handle = new ReceiveBuffers(() -> isReceiverFull, () -> false).newHandle();
    handle.reset(new EmbeddedChannel().config());
    int byteCount = 0;
    do {
      ByteBuf buffer = handle.allocate(UnpooledByteBufAllocator.DEFAULT);
      handle.attemptedBytesRead(buffer.capacity());
      handle.lastBytesRead(buffer.capacity());
      handle.incMessagesRead(1);
      byteCount += buffer.capacity();
      buffer.release();
    } while (handle.continueReading());
    return byteCount;
  }

  @Test
  void fullReceiverTakesOneMinimalRead() {
    assertThat(pollSocket(false)).isGreaterThan(1 << 20);
    assertThat(pollSocket(true)).isEqualTo(64);
  }
}
