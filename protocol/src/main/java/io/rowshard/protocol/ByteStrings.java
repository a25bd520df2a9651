package io.rowshard.protocol;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Access to the content of a {@link ByteString} without a copy. */
public final class ByteStrings {
  private ByteStrings() {}

  /**
   * Returns the backing array of {@code bytes} if that is exactly its content, and otherwise a
   * copy. The caller must not modify the result.
   */
  public static byte[] getSharedArray(ByteString bytes) {
    BackingArrayFinder finder = new BackingArrayFinder(bytes.size());
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, finder);
    } catch (IOException e) {
      throw new AssertionError("BackingArrayFinder does no I/O", e);
    }
    return finder.array != null ? finder.array : bytes.toByteArray();
  }

  /** Only the arguments of {@code writeLazy} may be retained. */
  private static final class BackingArrayFinder extends ByteOutput {
    private final int contentLength;
    private byte @Nullable [] array;

    BackingArrayFinder(int contentLength) {
      this.contentLength = contentLength;
    }

    @Override
    public void writeLazy(byte[] value, int offset, int length) {
      if (length == contentLength && value.length == contentLength) {
        array = value;
      }
    }

    @Override
    public void writeLazy(ByteBuffer value) {}

    @Override
    public void write(byte value) {}

    @Override
    public void write(byte[] value, int offset, int length) {}

    @Override
    public void write(ByteBuffer value) {}
  }
}
