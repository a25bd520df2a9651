package io.rowshard.segment.peer;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.rpc.Codec;

/**
 * One group for one log replica.
 *
 * @param checksum the CRC32C of {@code payload}, which the owner computes once for all replicas
 * @param payload the bytes of a {@link GroupPayload}, borrowed for the duration of the call
 */
public record AppendRequest(long fileId, long lsn, int checksum, ByteBuf payload) {
  static final Codec<AppendRequest> CODEC =
      new Codec<>() {
        @Override
        public int estimateSize(AppendRequest request) {
          return 2 * Long.BYTES + Integer.BYTES + request.payload.readableBytes();
        }

        @Override
        public void encode(AppendRequest request, ByteBuf target) {
          target.writeLong(request.fileId).writeLong(request.lsn).writeInt(request.checksum);
          RAW.encode(request.payload, target);
        }

        @Override
        public AppendRequest decode(ByteBuf source) {
          return new AppendRequest(source.readLong(), source.readLong(), source.readInt(), source);
        }
      };
}
