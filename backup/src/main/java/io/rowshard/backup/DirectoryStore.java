package io.rowshard.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** A directory that all servers and the administrator's machine mount at the same path. */
final class DirectoryStore implements ObjectStore {
  private static final String TEMPORARY_SUFFIX = ".tmp";

  /** Unlike the POSIX permissions, this keeps a directory's set-group-ID bit. */
  private static final String MODE_ATTRIBUTE = "unix:mode";

  private static final String GROUP_ATTRIBUTE = "unix:gid";
  private static final int GROUP_BIT = 0b001_000;
  private static final int GROUP_AND_OTHERS_WRITE = 0b010_010;
  private static final int READ_WRITE = 0b110;
  private static final int READ_WRITE_EXECUTE = 0b111;

  private final Path root;
  private final LocationCall call;

  DirectoryStore(Path root, LocationCall call) {
    checkArgument(root.isAbsolute(), "directory '%s' is not an absolute path", root);
    this.root = root;
    this.call = call;
  }

  @Override
  public void createDirectory(String directory) throws IOException {
    Path path = root;
    for (Path name : Path.of(directory)) {
      path = path.resolve(name);
      if (!Files.isDirectory(path)) {
        DurableFiles.createDirectories(path);
        shareWithWriters(path, READ_WRITE_EXECUTE);
      }
    }
  }

  /**
   * Gives {@code permissions} on a new file to the group and to others, if they can write the root.
   * The servers and the command may run as different users, with any umask.
   */
  private void shareWithWriters(Path path, int permissions) throws IOException {
    int writerBits = ((int) Files.getAttribute(root, MODE_ATTRIBUTE) & GROUP_AND_OTHERS_WRITE) >> 1;
    if (writerBits == GROUP_BIT && !tryAssignRootGroup(path)) {
      return;
    }
    int mode = (int) Files.getAttribute(path, MODE_ATTRIBUTE);
    int sharedMode = mode | (writerBits * permissions);
    if (sharedMode != mode) {
      Files.setAttribute(path, MODE_ATTRIBUTE, sharedMode);
    }
  }

  /** Returns false if this user owns the root without belonging to its group. */
  private boolean tryAssignRootGroup(Path path) throws IOException {
    Object groupId = Files.getAttribute(root, GROUP_ATTRIBUTE);
    try {
      if (!groupId.equals(Files.getAttribute(path, GROUP_ATTRIBUTE))) {
        Files.setAttribute(path, GROUP_ATTRIBUTE, groupId);
      }
      return true;
    } catch (FileSystemException e) {
      return false;
    }
  }

  @Override
  public void writeObject(String name) throws IOException {
    publishFile(name, /* replaces= */ true);
  }

  @Override
  public boolean createObject(String name) throws IOException {
    try {
      publishFile(name, /* replaces= */ false);
      return true;
    } catch (FileAlreadyExistsException e) {
      return false;
    }
  }

  private void publishFile(String name, boolean replaces) throws IOException {
    Path target = root.resolve(name);
    Path temporary = target.resolveSibling(UUID.randomUUID() + TEMPORARY_SUFFIX);
    try (FileChannel channel = createFile(temporary)) {
      shareWithWriters(temporary, READ_WRITE);
      OutputStream output =
          new BufferedOutputStream(Channels.newOutputStream(channel), LocationCall.CHUNK_BYTES);
      call.openContent().transferTo(output);
      output.flush();
      channel.force(true);
      call.recordProgress();
      if (replaces) {
        Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
      } else {
        Files.createLink(target, temporary);
      }
    } finally {
      Files.deleteIfExists(temporary);
    }
    DurableFiles.syncPath(requireNonNull(target.getParent()));
  }

  private static FileChannel createFile(Path path) throws IOException {
    try {
      return FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    } catch (NoSuchFileException | AccessDeniedException e) {
      throw new RpcException(
          Code.INVALID_ARGUMENT,
          "directory %s is missing or not writable; every server must mount it at this path"
              .formatted(path.getParent()),
          e);
    }
  }

  @Override
  public byte @Nullable [] readObject(String name, int maxBytes) throws IOException {
    try (FileChannel channel = FileChannel.open(root.resolve(name))) {
      return call.readContent(
          Channels.newInputStream(channel), (int) Math.min(channel.size(), maxBytes));
    } catch (NoSuchFileException e) {
      return null;
    } catch (AccessDeniedException e) {
      throw new RpcException(
          Code.INVALID_ARGUMENT, describeObject(name) + ": permission denied", e);
    }
  }

  @Override
  public void listObjects(String directory, ObjLongConsumer<String> visitor) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(root.resolve(directory))) {
      for (Path file : files) {
        call.recordProgress();
        visitFile(directory + "/" + file.getFileName(), visitor);
      }
    } catch (DirectoryIteratorException e) {
      throw requireNonNull(e.getCause());
    } catch (NoSuchFileException e) {
      if (Files.isDirectory(root)) {
        return;
      }
      throw new RpcException(Code.NOT_FOUND, "directory " + root + " does not exist", e);
    }
    // A writer may have been killed between its rename and its sync.
    DurableFiles.syncPath(root.resolve(directory));
  }

  private void visitFile(String name, ObjLongConsumer<String> visitor) throws IOException {
    if (name.endsWith(TEMPORARY_SUFFIX)) {
      return;
    }
    BasicFileAttributes attributes;
    try {
      attributes = Files.readAttributes(root.resolve(name), BasicFileAttributes.class);
    } catch (NoSuchFileException e) {
      return; // Another command has just deleted it.
    }
    if (attributes.isDirectory()) {
      listObjects(name, visitor);
    } else {
      visitor.accept(name, attributes.size());
    }
  }

  @Override
  public void deleteObjects(List<String> names) throws IOException {
    Set<Path> directories = new LinkedHashSet<>();
    for (String name : names) {
      call.recordProgress();
      Path path = root.resolve(name);
      Files.deleteIfExists(path);
      directories.add(requireNonNull(path.getParent()));
    }
    for (Path directory : directories) {
      DurableFiles.syncPath(directory);
    }
  }

  @Override
  public String describeObject(String name) {
    return root.resolve(name).toString();
  }

  @Override
  public void close() {}
}
