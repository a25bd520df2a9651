package io.rowshard.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The state that a thread in a backup location shares with the event loop that waits for it.
 * Thread-safe.
 *
 * <p>A thread that is blocked in a file system cannot be stopped. It therefore reaches a file's
 * content only through this object, in small chunks, so that a cancellation frees that memory.
 */
final class LocationCall {
  /** For each thread, the JDK retains a direct buffer as large as its largest transfer. */
  static final int CHUNK_BYTES = 64 << 10;

  private final Runnable progressListener;
  private byte @Nullable [] content;
  private Runnable abortAction = () -> {};
  private boolean isCancelled;

  LocationCall(Runnable progressListener) {
    this.progressListener = progressListener;
  }

  /** Postpones the timeout. Fails if that has passed, so the thread takes no further step. */
  synchronized void recordProgress() throws IOException {
    if (isCancelled) {
      throw new InterruptedIOException("the call of the backup location was cancelled");
    }
    progressListener.run();
  }

  /** Sets the action that ends the request which the thread is about to send. */
  synchronized void setAbortAction(Runnable action) throws IOException {
    recordProgress();
    abortAction = action;
  }

  /** Frees the content, and returns the action that aborts the current request. It may block. */
  synchronized Runnable cancel() {
    isCancelled = true;
    content = null;
    return abortAction;
  }

  /** Sets the content of the next file that is written. */
  synchronized void setContent(byte[] content) {
    this.content = content;
  }

  /** The caller must not block while it holds the result. */
  synchronized byte[] getContent() throws IOException {
    recordProgress();
    return requireNonNull(content);
  }

  InputStream openContent() {
    return new ContentStream();
  }

  /** Returns the first {@code length} bytes of {@code input}, or fewer if it ends. */
  byte[] readContent(InputStream input, int length) throws IOException {
    allocateContent(length);
    byte[] chunk = new byte[CHUNK_BYTES];
    for (int offset = 0; offset < length; ) {
      int readBytes = ByteStreams.read(input, chunk, 0, Math.min(CHUNK_BYTES, length - offset));
      if (readBytes == 0) {
        return Arrays.copyOf(getContent(), offset);
      }
      System.arraycopy(chunk, 0, getContent(), offset, readBytes);
      offset += readBytes;
    }
    return getContent();
  }

  private synchronized void allocateContent(int length) throws IOException {
    recordProgress();
    content = new byte[length];
  }

  private final class ContentStream extends InputStream {
    private int position;

    @Override
    public int read() throws IOException {
      byte[] source = getContent();
      return position < source.length ? Byte.toUnsignedInt(source[position++]) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int maxBytes) throws IOException {
      byte[] source = getContent();
      if (position == source.length && maxBytes > 0) {
        return -1;
      }
      int readBytes = Math.min(maxBytes, source.length - position);
      System.arraycopy(source, position, target, offset, readBytes);
      position += readBytes;
      return readBytes;
    }
  }
}
