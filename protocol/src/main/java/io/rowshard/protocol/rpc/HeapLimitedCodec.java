package io.rowshard.protocol.rpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The codec of a request that may have megabytes. A size limit does not bound its heap, because a
 * field of two bytes can become several objects, so this counts the fields before it parses them.
 */
public final class HeapLimitedCodec<T extends Message> implements Codec<T> {
  private static final int MAX_HEAP_BYTES = 64 << 20;

  /** Protobuf's default recursion limit. */
  private static final int MAX_DEPTH = 100;

  // Estimates of the heap per field, without the content of strings and bytes.
  private static final int PACKED_ELEMENT_BYTES = 32;
  private static final int FIELD_BYTES = 64;
  private static final int MESSAGE_BYTES = 128;
  private static final int UNKNOWN_FIELD_BYTES = 512;

  private final Descriptor descriptor;
  private final Codec<T> delegate;

  public HeapLimitedCodec(Descriptor descriptor, Parser<T> parser) {
    this.descriptor = descriptor;
    delegate = Codec.of(parser);
  }

  @Override
  public int estimateSize(T value) {
    return delegate.estimateSize(value);
  }

  @Override
  public void encode(T value, ByteBuf target) {
    delegate.encode(value, target);
  }

  @Override
  public T decode(ByteBuf source) throws IOException {
    estimateFieldBytes(source);
    return delegate.decode(source);
  }

  /**
   * Returns the heap that decoding {@code source} needs, without the content of strings and bytes.
   *
   * @throws RpcException if that exceeds the limit
   */
  public long estimateFieldBytes(ByteBuf source) throws IOException {
    return addFieldBytes(CodedInputStream.newInstance(source.nioBuffer()), descriptor, 0, 0);
  }

  /**
   * Returns {@code heapBytes} plus the estimate for the fields of one message.
   *
   * @param type null for an unknown group
   */
  private long addFieldBytes(
      CodedInputStream input, @Nullable Descriptor type, int depth, long heapBytes)
      throws IOException {
    if (depth > MAX_DEPTH) {
      throw new IOException("the nesting depth exceeds " + MAX_DEPTH);
    }
    for (int tag = input.readTag();
        tag != 0 && WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_END_GROUP;
        tag = input.readTag()) {
      int wireType = WireFormat.getTagWireType(tag);
      FieldDescriptor field =
          type == null ? null : type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (wireType == WireFormat.WIRETYPE_START_GROUP) {
        heapBytes = addFieldBytes(input, null, depth + 1, heapBytes + UNKNOWN_FIELD_BYTES);
      } else if (field != null
          && field.isPackable()
          && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        heapBytes += PACKED_ELEMENT_BYTES * countPackedElements(input, field);
      } else if (field == null || wireType != field.getLiteType().getWireType()) {
        input.skipField(tag);
        heapBytes += UNKNOWN_FIELD_BYTES;
      } else if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        heapBytes =
            addFieldBytes(input, field.getMessageType(), depth + 1, heapBytes + MESSAGE_BYTES);
        input.popLimit(outerLimit);
      } else {
        input.skipField(tag);
        heapBytes += FIELD_BYTES;
      }
      if (heapBytes > MAX_HEAP_BYTES) {
        throw new RpcException(
            Code.INVALID_ARGUMENT,
            "%s has too many fields: their memory exceeds the limit of %d bytes"
                .formatted(descriptor.getName(), MAX_HEAP_BYTES));
      }
    }
    return heapBytes;
  }

  private static long countPackedElements(CodedInputStream input, FieldDescriptor field)
      throws IOException {
    int outerLimit = input.pushLimit(input.readRawVarint32());
    long elementCount = 0;
    for (; !input.isAtEnd(); elementCount++) {
      input.skipField(field.getLiteType().getWireType());
    }
    input.popLimit(outerLimit);
    return elementCount;
  }
}
