package io.rowshard.runtime;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** File operations whose effects survive a power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Syncs a file's content, or a directory's entries. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(/* metaData= */ true);
    }
  }

  /** Creates {@code directory} and its missing ancestors, and syncs the parent of each. */
  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.toAbsolutePath().getParent());
      createDirectories(parent);
      Files.createDirectories(directory);
      syncPath(parent);
    }
  }
}
