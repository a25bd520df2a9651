package io.rowshard.segment.replica;

import io.rowshard.runtime.Disk;
import io.rowshard.segment.format.ReplicaName;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps recently used run files open, because opening and closing one costs as much CPU as a read.
 * Thread-safe. Its methods block, so only background tasks call them.
 */
final class OpenFileCache {
  private static final Logger LOG = LoggerFactory.getLogger(OpenFileCache.class);

  static final int MAX_IDLE_COUNT = 512;

  /** In calls of {@link #expireIdleFiles}. */
  static final int MAX_IDLE_AGE = 10;

  private record IdleFile(Disk.File file, long tick) {}

  private final Disk disk;

  /** The least recently used first. */
  private final Map<ReplicaName, IdleFile> idleFiles = new LinkedHashMap<>();

  /** The reads in progress whose file still has its name. */
  private final List<Read> reusableReads = new ArrayList<>();

  private long tick;

  OpenFileCache(Disk disk) {
    this.disk = disk;
  }

  /** Returns an open file, which the caller owns. */
  Disk.File takeFile(ReplicaName name) throws IOException {
    IdleFile idle = removeIdleFile(name);
    if (idle != null) {
      return idle.file;
    }
    try {
      return disk.open(name.toString(), Disk.Mode.DIRECT);
    } catch (NoSuchFileException e) {
      throw e;
    } catch (IOException e) {
      closeFiles(removeOldestFiles(oldest -> true)); // The process may be out of descriptors.
      throw e;
    }
  }

  /** Takes over {@code file}. Nothing may delete or rename it during this call. */
  void addFile(ReplicaName name, Disk.File file) {
    closeFiles(putIdleFile(name, file));
  }

  /** Starts the use of a file that may meanwhile be deleted or renamed. */
  Read startRead(ReplicaName name) {
    Read read = new Read(name);
    synchronized (this) {
      reusableReads.add(read);
    }
    return read;
  }

  /** Deletes a file if it exists, and closes it, which frees its space. */
  void deleteFile(ReplicaName name) throws IOException {
    disk.delete(name.toString());
    closeFile(name);
  }

  /** Makes the next use of {@code name} open it again. */
  void closeFile(ReplicaName name) {
    IdleFile idle = removeName(name);
    if (idle != null) {
      closeFiles(List.of(idle));
    }
  }

  void renameFile(ReplicaName source, ReplicaName target) throws IOException {
    disk.rename(source.toString(), target.toString());
    IdleFile idle = removeName(source);
    if (idle != null) {
      addFile(target, idle.file);
    }
  }

  /** Closes the files that have been idle for {@link #MAX_IDLE_AGE} calls. */
  void expireIdleFiles() {
    List<IdleFile> expiredFiles;
    synchronized (this) {
      tick++;
      expiredFiles = removeOldestFiles(oldest -> tick - oldest.tick >= MAX_IDLE_AGE);
    }
    closeFiles(expiredFiles);
  }

  private synchronized @Nullable IdleFile removeIdleFile(ReplicaName name) {
    return idleFiles.remove(name);
  }

  /** Follows the removal from the directory, so any read that opened the file has started. */
  private synchronized @Nullable IdleFile removeName(ReplicaName name) {
    reusableReads.removeIf(read -> read.name.equals(name));
    return idleFiles.remove(name);
  }

  /** Returns the files to close. */
  private synchronized List<IdleFile> putIdleFile(ReplicaName name, Disk.File file) {
    IdleFile idle = new IdleFile(file, tick);
    return idleFiles.putIfAbsent(name, idle) != null
        ? List.of(idle)
        : removeOldestFiles(oldest -> idleFiles.size() > MAX_IDLE_COUNT);
  }

  private synchronized List<IdleFile> removeOldestFiles(Predicate<IdleFile> condition) {
    List<IdleFile> removedFiles = new ArrayList<>(0);
    for (Iterator<IdleFile> files = idleFiles.values().iterator(); files.hasNext(); ) {
      IdleFile oldest = files.next();
      if (!condition.test(oldest)) {
        break;
      }
      removedFiles.add(oldest);
      files.remove();
    }
    return removedFiles;
  }

  /** The content is synced, so a failure loses nothing. */
  private static void closeFiles(List<IdleFile> files) {
    for (IdleFile idle : files) {
      try {
        idle.file.close();
      } catch (IOException e) {
        LOG.warn("Cannot close a run file: {}", e.toString());
      }
    }
  }

  /** One thread's read. The file is closed at its end, unless {@link #keepOpen} precedes that. */
  final class Read implements Closeable {
    private final ReplicaName name;
    private Disk.@Nullable File file;
    private boolean keepsFile;

    private Read(ReplicaName name) {
      this.name = name;
    }

    Disk.File openFile() throws IOException {
      file = takeFile(name);
      return file;
    }

    void keepOpen() {
      keepsFile = true;
    }

    @Override
    public void close() {
      List<IdleFile> unusedFiles;
      synchronized (OpenFileCache.this) {
        boolean isReusable = reusableReads.remove(this) && keepsFile;
        if (file == null) {
          return;
        }
        unusedFiles = isReusable ? putIdleFile(name, file) : List.of(new IdleFile(file, tick));
      }
      closeFiles(unusedFiles);
    }
  }
}
