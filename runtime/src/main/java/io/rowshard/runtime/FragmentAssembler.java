package io.rowshard.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Joins the fragments of messages, in any order. A connection has one incomplete message. */
final class FragmentAssembler {
  /** Fragments leave back to back, so an older message has lost one. This bounds memory to 4 MB. */
  static final int MAX_INCOMPLETE_COUNT = 256;

  private static final class IncompleteMessage {
    final long sequence;
    final byte[] bytes;
    int missingMask;

    IncompleteMessage(DatagramHeader header) {
      sequence = header.sequence();
      bytes = new byte[header.messageBytes()];
      missingMask = (1 << header.getFragmentCount()) - 1;
    }
  }

  private final Long2ObjectLinkedOpenHashMap<IncompleteMessage> messagesByConnectionId =
      new Long2ObjectLinkedOpenHashMap<>();

  /** Returns the message that {@code fragment} completes, if any. */
  byte @Nullable [] addFragment(DatagramHeader header, ByteBuf fragment) {
    if (header.getFragmentCount() == 1) {
      return ByteBufUtil.getBytes(fragment);
    }
    IncompleteMessage message = messagesByConnectionId.remove(header.connectionId());
    if (message == null
        || message.sequence != header.sequence()
        || message.bytes.length != header.messageBytes()) {
      message = new IncompleteMessage(header);
    }
    fragment.readBytes(message.bytes, header.getFragmentOffset(), header.getFragmentBytes());
    message.missingMask &= ~(1 << header.fragmentIndex());
    if (message.missingMask == 0) {
      return message.bytes;
    }
    if (messagesByConnectionId.size() == MAX_INCOMPLETE_COUNT) {
      messagesByConnectionId.removeFirst();
    }
    messagesByConnectionId.put(header.connectionId(), message);
    return null;
  }
}
