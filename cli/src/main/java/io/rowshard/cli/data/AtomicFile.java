package io.rowshard.cli.data;

import static io.rowshard.runtime.DurableFiles.syncPath;

import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An output file that appears under its name only when it is complete. A failure, SIGINT or SIGTERM
 * before {@link #commit} leaves no file, and leaves an existing one unchanged.
 */
final class AtomicFile implements Closeable {
  private final Path file;
  private final Writer writer;

  /** Null for a device or a pipe, which is written directly because a rename would replace it. */
  private final @Nullable Path partialFile;

  AtomicFile(Path path) throws IOException {
    boolean isReplacement = Files.isRegularFile(path);
    file = isReplacement ? path.toRealPath() : path;
    if (!isReplacement && Files.exists(path)) {
      partialFile = null;
      writer = Files.newBufferedWriter(path);
      return;
    }
    if (!Files.isDirectory(file.resolveSibling("."))) {
      throw new NoSuchFileException(path.toString());
    }
    partialFile = file.resolveSibling("rowshard-" + UUID.randomUUID() + ".partial");
    // A signal runs the JVM's shutdown hooks, but no finally block.
    partialFile.toFile().deleteOnExit();
    writer = Files.newBufferedWriter(partialFile, StandardOpenOption.CREATE_NEW);
    if (isReplacement && Files.getFileAttributeView(file, PosixFileAttributeView.class) != null) {
      Files.setPosixFilePermissions(partialFile, Files.getPosixFilePermissions(file));
    }
  }

  Writer getWriter() {
    return writer;
  }

  /** Publishes the file. Without {@code overwrite}, fails if the name has been taken meanwhile. */
  void commit(boolean overwrite) throws IOException {
    publishFile(file, overwrite);
  }

  /** Publishes the file, with a number before its extension if its name is taken. */
  Path commitUnderUnusedName() throws IOException {
    Path target = file;
    for (int number = 2; partialFile != null && !target.toFile().createNewFile(); number++) {
      target =
          file.resolveSibling(
              "%s.%d.%s"
                  .formatted(
                      MoreFiles.getNameWithoutExtension(file),
                      number,
                      MoreFiles.getFileExtension(file)));
    }
    publishFile(target, /* overwrite= */ true);
    return target;
  }

  private void publishFile(Path target, boolean overwrite) throws IOException {
    writer.close();
    if (partialFile == null) {
      return;
    }
    // Without the sync, a power loss could replace the previous file with an empty one.
    syncPath(partialFile);
    if (overwrite) {
      Files.move(partialFile, target, StandardCopyOption.ATOMIC_MOVE);
    } else {
      Files.move(partialFile, target);
    }
    syncPath(file.resolveSibling(".")); // Makes the rename durable.
  }

  @Override
  public void close() throws IOException {
    try (writer) {
      if (partialFile != null) {
        Files.deleteIfExists(partialFile);
      }
    }
  }
}
