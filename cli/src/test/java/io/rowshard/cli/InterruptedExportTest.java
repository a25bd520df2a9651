package io.rowshard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class InterruptedExportTest {
  private static final int SIGTERM_EXIT_CODE = 128 + 15;

  @Test
  void sigtermLeavesOnlyThePreviousFile(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("out.csv"), "previous");
    try (ServerSocket silentServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      silentServer.setSoTimeout(60_000);
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  RowshardCommand.class.getName(),
                  "export",
                  "table",
                  file.toString(),
                  "--overwrite",
                  "--bootstrap-servers=127.0.0.1:" + silentServer.getLocalPort())
              .start();
      try {
        silentServer.accept().close();
        assertThat(directory.toFile().list()).hasSize(2);
      } finally {
        process.destroy();
      }
      assertThat(process.waitFor()).isEqualTo(SIGTERM_EXIT_CODE);
    }

    assertThat(directory.toFile().list()).containsExactly("out.csv");
    assertThat(file).hasContent("previous");
  }
}
