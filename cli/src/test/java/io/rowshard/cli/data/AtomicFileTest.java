package io.rowshard.cli.data;

import static java.util.Comparator.comparing;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AtomicFileTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitSyncsTheContentAndThenTheDirectory(boolean overwrite) throws IOException {
    Path file = directory.resolve("export.csv");
    Path recordingFile = directory.resolve("syncs.jfr");

    try (Recording recording = new Recording();
        AtomicFile output = new AtomicFile(file)) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      output.getWriter().write("key,a\n");
      output.commit(overwrite);
      recording.dump(recordingFile);
    }

    List<Path> syncedPaths =
        RecordingFile.readAllEvents(recordingFile).stream()
            .sorted(comparing(RecordedEvent::getStartTime))
            .map(event -> Path.of(event.getString("path")).normalize())
            .filter(path -> path.startsWith(directory))
            .toList();
    assertThat(syncedPaths).hasSize(2).endsWith(directory);
    assertThat(syncedPaths.get(0).toString()).endsWith(".partial");
    assertThat(file).hasContent("key,a\n");
  }
}
