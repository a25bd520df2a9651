package io.rowshard.segment.peer;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.rpc.Codec;
import io.rowshard.segment.RunFiles.WriteClass;
import java.util.List;

/**
 * The next blocks of one run replica. The request whose {@code firstBlockIndex} is 0 creates it.
 *
 * @param incarnation the only process that may accept the request
 * @param blocks whole {@link RunFormat} blocks, borrowed for the duration of the call
 */
public record WriteRunRequest(
    long fileId,
    long incarnation,
    WriteClass writeClass,
    long firstBlockIndex,
    boolean last,
    ByteBuf blocks) {
  /** The index is the encoding. */
  private static final List<WriteClass> WRITE_CLASSES =
      List.of(
          WriteClass.FLUSH,
          WriteClass.MERGE,
          WriteClass.REPAIR,
          WriteClass.RECOVERY,
          WriteClass.RECLAMATION);

  static final Codec<WriteRunRequest> CODEC =
      new Codec<>() {
        @Override
        public int estimateSize(WriteRunRequest request) {
          return 3 * Long.BYTES + 2 + request.blocks.readableBytes();
        }

        @Override
        public void encode(WriteRunRequest request, ByteBuf target) {
          target.writeLong(request.fileId).writeLong(request.incarnation);
          target.writeByte(WRITE_CLASSES.indexOf(request.writeClass));
          target.writeLong(request.firstBlockIndex).writeBoolean(request.last);
          RAW.encode(request.blocks, target);
        }

        @Override
        public WriteRunRequest decode(ByteBuf source) {
          return new WriteRunRequest(
              source.readLong(),
              source.readLong(),
              WRITE_CLASSES.get(source.readUnsignedByte()),
              source.readLong(),
              source.readBoolean(),
              source);
        }
      };
}
