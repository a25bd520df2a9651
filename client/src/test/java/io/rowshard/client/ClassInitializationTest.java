package io.rowshard.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A class whose initializer runs in a full heap is unusable, so {@code connect} must run it. */
final class ClassInitializationTest {
  /** Creates a client, which opens no connection, and exits. */
  public static void main(String[] arguments) {
    var unused = RowshardClient.connect("127.0.0.1:1");
  }

  @Test
  void connectInitializesTheProtocolNetworkAndFlushClasses(@TempDir Path directory)
      throws Exception {
    Path output = directory.resolve("output");
    Process application =
        RowshardClientTest.startApplication(
            output, "-Xlog:class+init=info", ClassInitializationTest.class.getName());
    try {
      assertThat(application.waitFor(60, TimeUnit.SECONDS)).isTrue();
    } finally {
      application.destroyForcibly();
    }

    assertThat(Files.readAllLines(output))
        .map(line -> line.replaceFirst(".*Initializing '([^']+)'.*", "$1"))
        .contains(
            "io/rowshard/protocol/Methods",
            "io/rowshard/client/internal/write/MutationEncoder",
            "io/netty/channel/DefaultChannelPipeline",
            "io/netty/buffer/PoolChunk",
            "java/lang/StackWalker");
  }
}
