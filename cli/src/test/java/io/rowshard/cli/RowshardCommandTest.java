package io.rowshard.cli;

import static io.rowshard.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.runtime.PeerIdentity;
import io.rowshard.runtime.PeerIdentity.Role;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RowshardCommandTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          clutser                                     | 2 | Did you mean: rowshard cluster
          cluster                                     | 2 | start-coordinator
          cluster start --dir DIR --servers 2         | 2 | --servers is 2, but must be from 3 to 500
          cluster start --dir DIR --base-port 65000   | 2 | --base-port is 65000
          cluster start --dir DIR --set colour=red    | 2 | unknown setting 'colour'
          cluster stop --dir DIR                      | 2 | holds no cluster
          wait-ready 127.0.0.1:1 --timeout 200ms      | 1 | is not ready after 200ms
          wait-ready 127.0.0.1:1 --timeout 1          | 1 | is not ready after 1s
          server --data-dir DIR                       | 2 | needs --coordinators
          server --config DIR/absent.conf             | 1 | absent.conf: no such file
          coordinator --data-dir DIR --index 3 --coordinators localhost:1,localhost:2,localhost:3 | 2 | index=3 must be below
          certs create-authority --authority-dir DIR --days 0 | 2 | --days=0 must be from 1
          """)
  void errorHasAnExitCodeAndNoStackTraceOrSideEffect(String command, int exitCode, String message) {
    CommandResult result =
        runCommand((Object[]) command.replace("DIR", directory.toString()).split(" ", -1));
    assertThat(result.error()).contains(message).doesNotContain("\tat ", "Exception");
    assertThat(result.exitCode()).isEqualTo(exitCode);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void timeoutOnTheOnlyBootstrapServerSuggestsOthers() throws IOException {
    try (ServerSocket silentServer = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + silentServer.getLocalPort();
      CommandResult result = runCommand("status", "--bootstrap-servers", address, "--timeout=1s");
      assertThat(result.error()).contains(address, "list others in --bootstrap-servers");
      assertThat(result.exitCode()).isOne();
    }
  }

  @Test
  void issuedIdentityLoadsAndIsNeverOverwritten() throws Exception {
    Path authority = directory.resolve("authority");
    Path identity = directory.resolve("worker");
    Object[] create = {"certs", "create-authority", "--authority-dir", authority};
    Object[] issue = {
      "certs",
      "issue",
      "--authority-dir",
      authority,
      "--role=client",
      "--name=worker-1",
      "--output-dir",
      identity
    };
    assertThat(runCommand(create).exitCode()).isZero();
    assertThat(runCommand(issue).exitCode()).isZero();
    assertThat(runCommand(create).error()).contains("ca.key: already exists");
    assertThat(runCommand(issue).error()).contains("tls.key: already exists");

    TlsCredentials credentials = TlsCredentials.load(identity);
    credentials.verify(Role.CLIENT);
    assertThat(credentials.getIdentity()).isEqualTo(new PeerIdentity(Role.CLIENT, "worker-1"));
    assertThat(Files.getPosixFilePermissions(identity.resolve(TlsCredentials.KEY_FILE)))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));

    CommandResult server =
        runCommand(
            "server",
            "--coordinators=localhost:1,localhost:2,localhost:3",
            "--data-dir",
            directory,
            "--tls-dir",
            identity);
    assertThat(server.error()).contains("role NODE is required");
    assertThat(server.exitCode()).isEqualTo(2);
  }
}
