package io.rowshard.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class AsyncLogStreamTest {
  @Test
  @Timeout(60)
  void blockedTargetDropsOutputInsteadOfBlockingTheCaller() throws IOException {
    Pipe pipe = Pipe.open();
    PrintStream target = new PrintStream(Channels.newOutputStream(pipe.sink()), false, UTF_8);
    byte[] line = ("x".repeat(1023) + "\n").getBytes(UTF_8);
    int lineCount = 3 * AsyncLogStream.MAX_BUFFERED_BYTES / line.length;
    try (AsyncLogStream stream = AsyncLogStream.start(target)) {
      for (int index = 0; index < lineCount; index++) {
        stream.write(line);
      }

      BufferedReader reader = new BufferedReader(Channels.newReader(pipe.source(), UTF_8));
      int writtenCount = 0;
      while (!reader.readLine().isEmpty()) {
        writtenCount++;
      }
      assertThat(reader.readLine())
          .startsWith("Dropped " + (lineCount - writtenCount) * line.length + " bytes");
    }
  }
}
