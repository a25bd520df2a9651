package io.rowshard.cli;

import static io.rowshard.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CertificateDurabilityTest {
  @Test
  void everyNewFileAndDirectoryIsSynced(@TempDir Path directory, @TempDir Path recordingDirectory)
      throws IOException {
    String authority = "--authority-dir=" + directory.resolve("new/authority");
    String output = "--output-dir=" + directory.resolve("worker");
    Path recordingFile = recordingDirectory.resolve("syncs.jfr");

    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      assertThat(runCommand("certs", "create-authority", authority).exitCode()).isZero();
      assertThat(
              runCommand("certs", "issue", authority, "--role=client", "--name=w", output)
                  .exitCode())
          .isZero();
      recording.dump(recordingFile);
    }

    try (Stream<Path> paths = Files.walk(directory)) {
      assertThat(RecordingFile.readAllEvents(recordingFile))
          .map(event -> event.getString("path"))
          .containsAll(paths.map(Path::toString).toList());
    }
  }
}
