package io.rowshard.protocol.rpc;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Converts a request or response to and from the body of a frame. */
public interface Codec<T> {
  /**
   * A body that its user encodes. Encoding copies the buffer and does not release it. A decoded
   * buffer is valid only until the handler, or the synchronous stages of the future, return.
   */
  Codec<ByteBuf> RAW =
      new Codec<>() {
        @Override
        public int estimateSize(ByteBuf value) {
          return value.readableBytes();
        }

        @Override
        public void encode(ByteBuf value, ByteBuf target) {
          target.writeBytes(value, value.readerIndex(), value.readableBytes());
        }

        @Override
        public ByteBuf decode(ByteBuf source) {
          return source;
        }
      };

  /** Returns the expected size of the encoding, to size the frame's buffer. */
  int estimateSize(T value);

  void encode(T value, ByteBuf target);

  /**
   * Decodes the readable bytes of {@code source}. An {@link IOException} or {@link
   * IndexOutOfBoundsException} means that they are malformed, and closes the connection.
   */
  T decode(ByteBuf source) throws IOException;

  /** Returns the codec of a protobuf message. */
  static <T extends MessageLite> Codec<T> of(Parser<T> parser) {
    return new Codec<>() {
      @Override
      public int estimateSize(T value) {
        return value.getSerializedSize();
      }

      @Override
      public void encode(T value, ByteBuf target) {
        int size = value.getSerializedSize();
        target.ensureWritable(size);
        CodedOutputStream output =
            CodedOutputStream.newInstance(target.nioBuffer(target.writerIndex(), size));
        try {
          value.writeTo(output);
          output.flush();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        target.writerIndex(target.writerIndex() + size);
      }

      @Override
      public T decode(ByteBuf source) throws IOException {
        return parser.parseFrom(source.nioBuffer());
      }
    };
  }
}
