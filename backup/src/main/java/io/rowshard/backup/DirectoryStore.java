package io.rowshard.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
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
import java.util.Arrays;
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

  /** For each thread, the JDK retains a direct buffer as large as its largest transfer. */
  private static final int MAX_TRANSFER_BYTES = 512 << 10;

  private final Path root;

  DirectoryStore(Path root) {
    checkArgument(root.isAbsolute(), "directory '%s' is not an absolute path", root);
    this.root = root;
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
  public void writeObject(String name, byte[] content) throws IOException {
    publishFile(name, content, /* replaces= */ true);
  }

  @Override
  public boolean createObject(String name, byte[] content) throws IOException {
    try {
      publishFile(name, content, /* replaces= */ false);
      return true;
    } catch (FileAlreadyExistsException e) {
      return false;
    }
  }

  private void publishFile(String name, byte[] content, boolean replaces) throws IOException {
    Path target = root.resolve(name);
    Path temporary = target.resolveSibling(UUID.randomUUID() + TEMPORARY_SUFFIX);
    try (FileChannel channel = createFile(temporary)) {
      shareWithWriters(temporary, READ_WRITE);
      for (int offset = 0; offset < content.length; ) {
        offset += channel.write(wrapTransfer(content, offset));
      }
      channel.force(true);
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
      byte[] content = new byte[(int) Math.min(channel.size(), maxBytes)];
      for (int offset = 0; offset < content.length; ) {
        int readBytes = channel.read(wrapTransfer(content, offset));
        if (readBytes < 0) {
          return Arrays.copyOf(content, offset);
        }
        offset += readBytes;
      }
      return content;
    } catch (NoSuchFileException e) {
      return null;
    } catch (AccessDeniedException e) {
      throw new RpcException(
          Code.INVALID_ARGUMENT, describeObject(name) + ": permission denied", e);
    }
  }

  private static ByteBuffer wrapTransfer(byte[] content, int offset) {
    return ByteBuffer.wrap(content, offset, Math.min(MAX_TRANSFER_BYTES, content.length - offset));
  }

  @Override
  public void listObjects(String directory, ObjLongConsumer<String> visitor) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(root.resolve(directory))) {
      for (Path file : files) {
        if (!file.toString().endsWith(TEMPORARY_SUFFIX)) {
          visitor.accept(directory + "/" + file.getFileName(), Files.size(file));
        }
      }
    } catch (DirectoryIteratorException e) {
      throw requireNonNull(e.getCause());
    }
    // A writer may have been killed between its rename and its sync.
    DurableFiles.syncPath(root.resolve(directory));
  }

  @Override
  public String describeObject(String name) {
    return root.resolve(name).toString();
  }

  @Override
  public void close() {}
}
