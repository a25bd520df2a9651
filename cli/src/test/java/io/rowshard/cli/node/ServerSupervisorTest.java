package io.rowshard.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.api.io.TempDir;

/** Shell scripts stand for the servers. {@code $0} is a file, and {@code $1} names the instance. */
@Timeout(value = 120, threadMode = ThreadMode.SEPARATE_THREAD)
final class ServerSupervisorTest {
  @TempDir Path directory;

  @Test
  void killedServerRestartsWhileTheOtherCannotStart() throws IOException {
    int exitCode =
        runServers(
            """
            if [ "$1" = --instance=0 ]; then
              if [ -e "$0" ]; then echo restarted > "$0"; else : > "$0"; kill -KILL $$; fi
            fi
            exit 1
            """);

    assertThat(directory.resolve("marker")).content().isEqualTo("restarted\n");
    assertThat(exitCode).isOne();
  }

  @Test
  void supervisorExitsIfNoServerCanStart() throws IOException {
    assertThat(runServers("exit 2")).isEqualTo(2);
  }

  private int runServers(String script) throws IOException {
    return new ServerSupervisor(List.of("sh", "-c", script, directory.resolve("marker").toString()))
        .runServers(List.of(0, 1));
  }
}
