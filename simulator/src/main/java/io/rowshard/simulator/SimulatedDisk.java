package io.rowshard.simulator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.rowshard.runtime.Disk;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A machine's disk as a test sees it: its content and its faults. It outlives each process. */
public final class SimulatedDisk {
  public static final long DEFAULT_CAPACITY_BYTES = 1L << 40;

  /** A call of the {@link io.rowshard.runtime.Disk} interface. */
  public enum Operation {
    CREATE,
    OPEN,
    READ,
    WRITE,
    SYNC,
    RENAME,
    DELETE,
    SYNC_DIRECTORY,
    LIST
  }

  /** Runs before each operation. It may kill the process or cut the power in mid-task. */
  public interface Interceptor {
    /**
     * A write in mode {@code DIRECT_SYNC} is a {@code WRITE} followed by a {@code SYNC}.
     *
     * @param fileName the name at the time of opening; empty for the directory
     * @return whether the operation fails with an I/O error; a failed write or sync may still have
     *     some or all of its effect
     */
    boolean shouldFail(Operation operation, String fileName);
  }

  /** The content of a disk at one time. */
  public static final class Snapshot {
    private final SortedMap<String, Inode> files;

    private Snapshot(SortedMap<String, Inode> files) {
      this.files = files;
    }

    /** Returns this content plus the files of {@code other} that have one of {@code names}. */
    public Snapshot withFilesOf(Snapshot other, List<String> names) {
      SortedMap<String, Inode> merged = new TreeMap<>(files);
      names.forEach(name -> merged.put(name, requireNonNull(other.files.get(name))));
      return new Snapshot(merged);
    }
  }

  final SplittableRandom random;
  private Directory directory = new Directory(new TreeMap<>());
  private @Nullable Interceptor interceptor;
  private double errorProbability;
  private long capacityBytes = DEFAULT_CAPACITY_BYTES;
  private long extraLatencyNanos;
  private long bytesPerSecond;
  private long busyUntilNanos;
  private boolean isTearing = true;

  SimulatedDisk(SplittableRandom random) {
    this.random = random;
  }

  public void setInterceptor(@Nullable Interceptor interceptor) {
    this.interceptor = interceptor;
  }

  /** Makes each operation fail with {@code probability}. */
  public void setErrorProbability(double probability) {
    errorProbability = probability;
  }

  /** Makes writes fail that would grow the files beyond {@code bytes} in total. */
  public void setCapacityBytes(long bytes) {
    capacityBytes = bytes;
  }

  /** Delays each background task by about {@code latency}, and again for each of its syncs. */
  public void setExtraLatency(Duration latency) {
    extraLatencyNanos = latency.toNanos();
  }

  /**
   * Makes reads and writes share one FIFO queue of this bandwidth; 0, the default, is unlimited.
   */
  public void setBandwidth(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Sets whether a power loss keeps random parts of the unsynced data (the default) or none. */
  public void setTearing(boolean isTearing) {
    this.isTearing = isTearing;
  }

  public long getUsedBytes() {
    return directory.getUsedBytes();
  }

  public List<String> listFiles() {
    return List.copyOf(directory.getFiles().keySet());
  }

  public byte[] readFile(String name) {
    Inode inode = getFile(name);
    byte[] content = new byte[Math.toIntExact(inode.getLength())];
    inode.read(0, ByteBuffer.wrap(content));
    return content;
  }

  /** Returns the last whole block of a file, or null if it has none or does not exist. */
  public @Nullable ByteBuffer readLastBlock(String name) {
    Inode inode = directory.getFiles().get(name);
    if (inode == null || inode.getLength() < Disk.BLOCK_BYTES) {
      return null;
    }
    ByteBuffer block = ByteBuffer.allocate(Disk.BLOCK_BYTES);
    inode.read((inode.getLength() & -Disk.BLOCK_BYTES) - Disk.BLOCK_BYTES, block);
    return block.flip();
  }

  /** Inverts one random bit of the byte at {@code offset}. */
  public void flipBit(String name, long offset) {
    Inode inode = getFile(name);
    checkArgument(offset < inode.getLength(), "offset=%s is beyond the end of %s", offset, name);
    inode.flipBit(offset, random.nextInt(Byte.SIZE));
  }

  /** Shortens a file to {@code blockCount} blocks, as another program might. */
  public void truncateFile(String name, int blockCount) {
    directory.truncateFile(getFile(name), blockCount);
  }

  /** Deletes a file durably, as another program might, without a call of the interceptor. */
  public void deleteFile(String name) {
    directory.delete(name);
    directory.sync();
  }

  public Snapshot createSnapshot() {
    return new Snapshot(Directory.copyFiles(directory.getFiles()));
  }

  /** Replaces the content. Call it while no process runs. */
  public void restore(Snapshot snapshot) {
    directory = new Directory(snapshot.files);
  }

  /** Deletes the content. Call it while no process runs. */
  public void erase() {
    directory = new Directory(new TreeMap<>());
  }

  Directory getDirectory() {
    return directory;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  void losePower() {
    directory.losePower(random, isTearing);
  }

  boolean shouldFail(Operation operation, String fileName) {
    return (interceptor != null && interceptor.shouldFail(operation, fileName))
        || (errorProbability > 0 && random.nextDouble() < errorProbability);
  }

  /** Queues a transfer that arrives at {@code startNanos}, and returns the time until it ends. */
  long queueTransfer(long startNanos, int byteCount) {
    if (bytesPerSecond == 0) {
      return 0;
    }
    busyUntilNanos =
        Math.max(busyUntilNanos, startNanos) + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    return busyUntilNanos - startNanos;
  }

  long drawStallNanos() {
    return extraLatencyNanos == 0
        ? 0
        : random.nextLong(extraLatencyNanos / 2, extraLatencyNanos + 1);
  }

  long drawLatencyNanos(Operation operation) {
    return operation == Operation.SYNC || operation == Operation.SYNC_DIRECTORY
        ? random.nextLong(100_000, 600_000) + drawStallNanos()
        : 20_000;
  }

  private Inode getFile(String name) {
    Inode inode = directory.getFiles().get(name);
    if (inode == null) {
      throw new IllegalArgumentException("file " + name + " does not exist");
    }
    return inode;
  }
}
