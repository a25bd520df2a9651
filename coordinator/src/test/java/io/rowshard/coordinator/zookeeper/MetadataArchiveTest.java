package io.rowshard.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataArchiveTest {
  @Test
  void onlyOldUnconfirmedArchivesAreDeleted(@TempDir Path directory) throws IOException {
    List<File> files = List.of(Files.writeString(directory.resolve("log.1"), "content").toFile());

    for (long version = 7; version <= 12; version++) {
      new MetadataArchive(version, /* mayBeUncommitted= */ version > 7)
          .storeFiles(directory, files);
    }

    assertThat(directory.toFile().list())
        .containsExactlyInAnyOrder(
            "log.1", "replaced-7", "unconfirmed-10", "unconfirmed-11", "unconfirmed-12");
    assertThat(directory.resolve("replaced-7/log.1")).hasContent("content");
  }
}
