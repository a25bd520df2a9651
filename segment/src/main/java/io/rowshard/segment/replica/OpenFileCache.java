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

  private final Disk disk;

  /** The least recently used first. */
  private final Map<ReplicaName, Disk.File> idleFiles = new LinkedHashMap<>();

  /** The reads in progress whose file still has its name. */
  private final List<Read> reusableReads = new ArrayList<>();

  private boolean hasReusedFile;

  OpenFileCache(Disk disk) {
    this.disk = disk;
  }

  /** Returns an open file, which the caller owns. */
  Disk.File takeFile(ReplicaName name) throws IOException {
    Disk.File idle = reuseIdleFile(name);
    if (idle != null) {
      return idle;
    }
    try {
      return disk.open(name.toString(), Disk.Mode.DIRECT);
    } catch (NoSuchFileException e) {
      throw e;
    } catch (IOException e) {
      closeFiles(removeOldestFiles(0)); // The process may be out of descriptors.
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
    Disk.File idle = removeName(name);
    if (idle != null) {
      closeFiles(List.of(idle));
    }
  }

  void renameFile(ReplicaName source, ReplicaName target) throws IOException {
    disk.rename(source.toString(), target.toString());
    Disk.File idle = removeName(source);
    if (idle != null) {
      addFile(target, idle);
    }
  }

  /** Closes all idle files, unless one has been reused since the previous call. */
  void closeUnusedFiles() {
    List<Disk.File> unusedFiles;
    synchronized (this) {
      unusedFiles = removeOldestFiles(hasReusedFile ? MAX_IDLE_COUNT : 0);
      hasReusedFile = false;
    }
    closeFiles(unusedFiles);
  }

  private synchronized Disk.@Nullable File reuseIdleFile(ReplicaName name) {
    Disk.File idle = idleFiles.remove(name);
    hasReusedFile |= idle != null;
    return idle;
  }

  /** Follows the removal from the directory, so any read that opened the file has started. */
  private synchronized Disk.@Nullable File removeName(ReplicaName name) {
    reusableReads.removeIf(read -> read.name.equals(name));
    return idleFiles.remove(name);
  }

  /** Returns the files to close. */
  private synchronized List<Disk.File> putIdleFile(ReplicaName name, Disk.File file) {
    return idleFiles.putIfAbsent(name, file) != null
        ? List.of(file)
        : removeOldestFiles(MAX_IDLE_COUNT);
  }

  private synchronized List<Disk.File> removeOldestFiles(int maxKeptCount) {
    List<Disk.File> removedFiles = new ArrayList<>(0);
    for (Iterator<Disk.File> files = idleFiles.values().iterator();
        idleFiles.size() > maxKeptCount; ) {
      removedFiles.add(files.next());
      files.remove();
    }
    return removedFiles;
  }

  /** The content is synced, so a failure loses nothing. */
  private static void closeFiles(List<Disk.File> files) {
    for (Disk.File idle : files) {
      try {
        idle.close();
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
      List<Disk.File> unusedFiles;
      synchronized (OpenFileCache.this) {
        boolean isReusable = reusableReads.remove(this) && keepsFile;
        if (file == null) {
          return;
        }
        unusedFiles = isReusable ? putIdleFile(name, file) : List.of(file);
      }
      closeFiles(unusedFiles);
    }
  }
}
