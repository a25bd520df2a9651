package io.rowshard.cli.data;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;

/** Reports the errors that a {@link PrintWriter} hides, such as a full disk or a closed pipe. */
final class CheckedWriter extends Writer {
  private static final int BUFFER_CHARS = 1 << 16;

  private final PrintWriter target;

  private CheckedWriter(PrintWriter target) {
    this.target = target;
  }

  /** Returns a buffered writer. Closing it leaves {@code target} open. */
  static Writer wrap(PrintWriter target) {
    return new BufferedWriter(new CheckedWriter(target), BUFFER_CHARS);
  }

  @Override
  public void write(char[] characters, int offset, int length) throws IOException {
    target.write(characters, offset, length);
    flush();
  }

  @Override
  public void flush() throws IOException {
    if (target.checkError()) {
      throw new IOException("cannot write to standard output");
    }
  }

  @Override
  public void close() {}
}
