package io.rowshard.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One flat directory of files. Thread-safe and blocking: after startup, call it only from {@link
 * EventLoop#submit} tasks. A power loss may drop or tear whatever has not been synced.
 */
public interface Disk {
  /** The alignment of offsets, lengths and buffer addresses in the direct modes. */
  int BLOCK_BYTES = 4096;

  /** How a file's reads and writes reach the device. */
  enum Mode {
    /** Through the page cache, with no alignment rule. */
    BUFFERED,
    /** Bypasses the page cache. Writes still need {@link File#sync}. */
    DIRECT,
    /** Bypasses the page cache, and each write is synced when it returns. */
    DIRECT_SYNC
  }

  /** An open file. It stays usable after its name is deleted. */
  interface File extends Closeable {
    /** Fills {@code target}, stopping early only at the end of the file; returns the count. */
    int read(long offset, ByteBuffer target) throws IOException;

    /** Writes all remaining bytes of {@code source}, growing the file if necessary. */
    void write(long offset, ByteBuffer source) throws IOException;

    /** Shortens the file to {@code length}, a multiple of {@link #BLOCK_BYTES}. */
    void truncate(long length) throws IOException;

    /** Makes the content and length durable, but not the name: see {@link #syncDirectory}. */
    void sync() throws IOException;

    long getLength() throws IOException;
  }

  /** The capacity of the volume. */
  record Space(long totalBytes, long freeBytes) {}

  /** Creates a file; throws {@link java.nio.file.FileAlreadyExistsException} if it exists. */
  File create(String name, Mode mode) throws IOException;

  /** Opens a file; throws {@link java.nio.file.NoSuchFileException} only if it does not exist. */
  File open(String name, Mode mode) throws IOException;

  /** Renames atomically, replacing {@code target} if it exists. */
  void rename(String source, String target) throws IOException;

  /** Deletes a file if it exists. */
  void delete(String name) throws IOException;

  /** Makes earlier creations, renames and deletions durable. */
  void syncDirectory() throws IOException;

  /** Returns all file names in ascending order. */
  List<String> list() throws IOException;

  Space getSpace() throws IOException;

  /** Allocates a long-lived buffer for the direct modes. Reuse it: the allocation is costly. */
  ByteBuffer allocateAligned(int capacityBytes);
}
