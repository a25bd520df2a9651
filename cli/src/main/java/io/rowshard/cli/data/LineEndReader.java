package io.rowshard.cli.data;

import java.io.IOException;
import java.io.Reader;

/** Detects input whose last line has no line break, which a CSV parser does not report. */
final class LineEndReader extends Reader {
  private final Reader source;
  private char lastChar = '\n';
  private boolean hasEnded;

  LineEndReader(Reader source) {
    this.source = source;
  }

  boolean hasEndedInsideLine() {
    return hasEnded && lastChar != '\n' && lastChar != '\r';
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int charCount = source.read(buffer, offset, length);
    hasEnded = charCount < 0;
    if (charCount > 0) {
      lastChar = buffer[offset + charCount - 1];
    }
    return charCount;
  }

  @Override
  public void close() throws IOException {
    source.close();
  }
}
