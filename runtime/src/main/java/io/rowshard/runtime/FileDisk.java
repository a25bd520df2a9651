package io.rowshard.runtime;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The production {@link Disk}: a directory that one process holds exclusively. On a file system
 * without direct I/O, the direct modes use the page cache and keep their durability.
 */
public final class FileDisk implements Disk, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(FileDisk.class);
  private static final String LOCK_FILE = ".lock";
  private static final String PROBE_FILE = ".probe";

  private final Path directory;
  private final FileStore store;
  private final FileChannel lock;
  private final @Nullable OpenOption directOption;

  private FileDisk(Path directory, FileChannel lock) throws IOException {
    this.directory = directory;
    this.store = Files.getFileStore(directory);
    this.lock = lock;
    this.directOption = probeDirectIo(directory.resolve(PROBE_FILE));
  }

  /** Creates {@code directory} if necessary, and fails if another process is using it. */
  public static FileDisk open(Path directory) throws IOException {
    DurableFiles.createDirectories(directory.toAbsolutePath());
    FileChannel lock = FileChannel.open(directory.resolve(LOCK_FILE), CREATE, WRITE);
    try {
      if (!tryLock(lock)) {
        throw new IOException("data directory " + directory + " is in use by another process");
      }
      return new FileDisk(directory, lock);
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  /** Reads an empty file, which needs no free space but fails on an unsupported alignment. */
  private static @Nullable OpenOption probeDirectIo(Path probe) {
    try {
      // Named through reflection: javac's warning about this type cannot be suppressed.
      OpenOption option =
          (OpenOption)
              Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
      try (FileChannel channel = FileChannel.open(probe, CREATE, READ, WRITE, option)) {
        channel.read(allocateBlocks(BLOCK_BYTES), BLOCK_BYTES);
      } finally {
        Files.deleteIfExists(probe);
      }
      return option;
    } catch (ReflectiveOperationException | IOException | UnsupportedOperationException e) {
      LOG.warn("Using the page cache, because direct I/O failed: {}", e.toString());
      return null;
    }
  }

  @Override
  public File create(String name, Mode mode) throws IOException {
    return openFile(name, mode, Set.of(READ, WRITE, CREATE_NEW));
  }

  @Override
  public File open(String name, Mode mode) throws IOException {
    return openFile(name, mode, Set.of(READ, WRITE));
  }

  private File openFile(String name, Mode mode, Set<OpenOption> baseOptions) throws IOException {
    Set<OpenOption> options = new HashSet<>(baseOptions);
    boolean direct = mode != Mode.BUFFERED && directOption != null;
    if (direct) {
      options.add(directOption);
    }
    if (mode == Mode.DIRECT_SYNC) {
      options.add(DSYNC);
    }
    return new ChannelFile(FileChannel.open(directory.resolve(name), options), direct);
  }

  @Override
  public void rename(String source, String target) throws IOException {
    Files.move(
        directory.resolve(source), directory.resolve(target), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    DurableFiles.syncPath(directory);
  }

  @Override
  public List<String> list() throws IOException {
    List<String> names = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      entries.forEach(entry -> names.add(entry.getFileName().toString()));
    } catch (DirectoryIteratorException e) {
      throw new IOException("cannot list " + directory, e);
    }
    names.removeAll(List.of(LOCK_FILE, PROBE_FILE, "lost+found"));
    Collections.sort(names);
    return names;
  }

  @Override
  public Space getSpace() throws IOException {
    return new Space(store.getTotalSpace(), store.getUsableSpace());
  }

  @Override
  public ByteBuffer allocateAligned(int capacityBytes) {
    return allocateBlocks(capacityBytes);
  }

  private static ByteBuffer allocateBlocks(int capacityBytes) {
    ByteBuffer padded = ByteBuffer.allocateDirect(capacityBytes + BLOCK_BYTES - 1);
    int paddingBytes = -padded.alignmentOffset(0, BLOCK_BYTES) & (BLOCK_BYTES - 1);
    return padded.slice(paddingBytes, capacityBytes);
  }

  /** Releases the directory's lock. Files that are open stay open. */
  @Override
  public void close() throws IOException {
    lock.close();
  }

  private record ChannelFile(FileChannel channel, boolean direct) implements File {
    @Override
    public int read(long offset, ByteBuffer target) throws IOException {
      int totalBytes = 0;
      while (target.hasRemaining()) {
        int byteCount = channel.read(target, offset + totalBytes);
        if (byteCount < 0) {
          break;
        }
        totalBytes += byteCount;
        if (direct && byteCount % BLOCK_BYTES != 0) {
          break; // The end of the file; another read would be misaligned.
        }
      }
      return totalBytes;
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      for (long position = offset; source.hasRemaining(); ) {
        position += channel.write(source, position);
      }
    }

    @Override
    public void truncate(long length) throws IOException {
      channel.truncate(length);
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public long getLength() throws IOException {
      return channel.size();
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
