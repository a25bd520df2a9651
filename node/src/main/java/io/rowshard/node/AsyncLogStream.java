package io.rowshard.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;

/**
 * Passes log output to its target on a background thread, so that a stalled disk or pipe cannot
 * stop an event loop and its heartbeats. Output beyond a bounded buffer is dropped, and a later
 * line reports how much. Thread-safe.
 */
final class AsyncLogStream extends OutputStream {
  static final int MAX_BUFFERED_BYTES = 1 << 20;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

  private final PrintStream target;
  private final Thread writer = new Thread(this::writeUntilClosed, "log-output");

  // Guarded by this.
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private long droppedBytes;
  private boolean isClosed;

  private AsyncLogStream(PrintStream target) {
    this.target = target;
  }

  static AsyncLogStream start(PrintStream target) {
    AsyncLogStream stream = new AsyncLogStream(target);
    stream.writer.setDaemon(true);
    stream.writer.start();
    return stream;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (droppedBytes > 0 || length > MAX_BUFFERED_BYTES - buffer.size()) {
      droppedBytes += length;
    } else {
      buffer.write(bytes, offset, length);
    }
    notifyAll();
  }

  /** Waits briefly for the buffered output, which usually says why the process ends. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      notifyAll();
    }
    Uninterruptibles.joinUninterruptibly(writer, CLOSE_TIMEOUT);
  }

  private void writeUntilClosed() {
    try {
      for (byte[] output = takeOutput(); output.length > 0; output = takeOutput()) {
        target.write(output, 0, output.length);
        target.flush();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns an empty array only after {@link #close}. */
  private synchronized byte[] takeOutput() throws InterruptedException {
    while (buffer.size() == 0 && droppedBytes == 0 && !isClosed) {
      wait();
    }
    if (droppedBytes > 0) {
      buffer.writeBytes(
          "%nDropped %d bytes of log output, because writing it was too slow%n"
              .formatted(droppedBytes)
              .getBytes(UTF_8));
      droppedBytes = 0;
    }
    byte[] output = buffer.toByteArray();
    buffer.reset();
    return output;
  }
}
