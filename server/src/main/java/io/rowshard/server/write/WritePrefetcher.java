package io.rowshard.server.write;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.WriteRequest;
import io.rowshard.protocol.rpc.RpcPeer;
import io.rowshard.server.admission.ClientAccount;
import io.rowshard.server.range.Range;
import io.rowshard.server.range.RangeTable;
import io.rowshard.server.session.SessionId;

/**
 * Loads what a small write request will need into the CPU's cache. Such a request touches about 50
 * idle objects of its client and range, and its handler would wait for each in turn. Here the CPU
 * overlaps those misses, within a request and between successive ones.
 */
public final class WritePrefetcher {
  /** The hardware fetches the other cache line of each pair. */
  private static final int STRIDE_BYTES = 128;

  private static final int MIN_BATCH_BYTES =
      WriteRequest.BATCH_HEADER_BYTES + MutationView.HEADER_BYTES;

  private WritePrefetcher() {}

  /**
   * See {@link io.rowshard.runtime.Connection.Handler#prefetch}. The request, which starts at
   * {@code requestOffset}, is not validated yet. A batch of several rows amortizes its own misses.
   */
  public static long prefetchRequest(
      RangeTable ranges, ByteBuf frame, int requestOffset, RpcPeer peer) {
    int endOffset = frame.writerIndex();
    long sum = peer.getAttachment() instanceof ClientAccount client ? client.prefetch() : 0;
    for (int offset = requestOffset; offset < endOffset; offset += STRIDE_BYTES) {
      sum += frame.getByte(offset);
    }
    int offset = requestOffset + WriteRequest.HEADER_BYTES;
    while (offset <= endOffset - MIN_BATCH_BYTES && WriteRequest.isSingleMutation(frame, offset)) {
      int mutationOffset = offset + WriteRequest.BATCH_HEADER_BYTES;
      int length = frame.getInt(mutationOffset);
      int keyLength = frame.getUnsignedShort(mutationOffset + MutationView.KEY_LENGTH_OFFSET);
      if (length > endOffset - mutationOffset || length < MutationView.HEADER_BYTES + keyLength) {
        break;
      }
      Range range = ranges.find(frame.getLong(offset));
      if (range != null && range.getState() == Range.State.OPEN) {
        int sessionOffset = requestOffset + Short.BYTES;
        SessionId id =
            new SessionId(frame.getLong(sessionOffset), frame.getLong(sessionOffset + Long.BYTES));
        sum +=
            range.prefetch()
                + range.getSessions().prefetch(id)
                + range
                    .getStore()
                    .prefetch(frame, mutationOffset + MutationView.HEADER_BYTES, keyLength);
      }
      offset = mutationOffset + length;
    }
    return sum;
  }
}
