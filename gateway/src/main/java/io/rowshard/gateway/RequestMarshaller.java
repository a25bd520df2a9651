package io.rowshard.gateway;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.rpc.HeapLimitedCodec;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.IntConsumer;

/**
 * Parses a request once the {@link MemoryBudget} has room for it, so a request that waits occupies
 * no heap. Thread-safe.
 */
final class RequestMarshaller<T extends Message>
    implements MethodDescriptor.Marshaller<RequestMarshaller.Request<T>> {
  /** The parsed request, the client's mutation and its encoding each hold a value. */
  private static final int COPY_COUNT = 3;

  /** Below the transport's limit, at which gRPC cancels a stream without stating the cause. */
  private static final int MAX_REQUEST_BYTES = Limits.MAX_MUTATION_BYTES + (1 << 20);

  private static final int CHUNK_BYTES = 16 << 10;

  /**
   * A parsed request, or the reason why it is invalid. The recipient releases {@code
   * reservedBytes}, in any number of parts.
   */
  record Request<T>(T message, Status status, int reservedBytes, IntConsumer releaser) {}

  private final T emptyMessage;
  private final HeapLimitedCodec<T> codec;
  private final MemoryBudget budget;

  RequestMarshaller(T emptyMessage, Parser<T> parser, MemoryBudget budget) {
    this.emptyMessage = emptyMessage;
    this.budget = budget;
    codec = new HeapLimitedCodec<>(emptyMessage.getDescriptorForType(), parser);
  }

  /** Returns an invalid request instead of throwing, since gRPC would hide the cause. */
  @Override
  public Request<T> parse(InputStream source) {
    ByteBuf bytes = PooledByteBufAllocator.DEFAULT.directBuffer(0);
    int reservedBytes = 0;
    try {
      copyBytes(source, bytes);
      reservedBytes =
          budget.acquireBytes(
              codec.estimateFieldBytes(bytes) + (long) COPY_COUNT * bytes.readableBytes());
      return new Request<>(codec.decode(bytes), Status.OK, reservedBytes, budget::releaseBytes);
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      budget.releaseBytes(reservedBytes);
      Status status =
          e instanceof IOException
              ? Status.INVALID_ARGUMENT.withDescription("invalid request: " + e.getMessage())
              : Errors.toStatus(e);
      return new Request<>(emptyMessage, status, 0, budget::releaseBytes);
    } finally {
      bytes.release();
    }
  }

  private static void copyBytes(InputStream source, ByteBuf target) throws IOException {
    target.ensureWritable(source.available());
    byte[] chunk = new byte[Math.min(CHUNK_BYTES, source.available() + 64)];
    for (int length = source.read(chunk); length > 0; length = source.read(chunk)) {
      target.writeBytes(chunk, 0, length);
      if (target.readableBytes() > MAX_REQUEST_BYTES) {
        throw new IOException("its size exceeds the limit of " + MAX_REQUEST_BYTES + " bytes");
      }
    }
  }

  @Override
  public InputStream stream(Request<T> request) {
    throw new UnsupportedOperationException("a gateway sends no requests");
  }
}
