package io.rowshard.simulator;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.MapMaker;
import io.rowshard.runtime.Disk;
import io.rowshard.simulator.SimulatedDisk.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** One process's access to its machine's disk. It enforces the alignment rules of direct I/O. */
final class ProcessDisk implements Disk {
  private final SimulatedProcess process;
  private final SimulatedDisk disk;
  private final Set<byte[]> alignedArrays =
      Collections.newSetFromMap(new MapMaker().concurrencyLevel(1).weakKeys().makeMap());
  private long elapsedNanos;
  private int openFileCount;

  ProcessDisk(SimulatedProcess process, SimulatedDisk disk) {
    this.process = process;
    this.disk = disk;
  }

  @Override
  public File create(String name, Mode mode) throws IOException {
    begin(Operation.CREATE, name);
    return new OpenFile(name, disk.getDirectory().create(name), mode);
  }

  @Override
  public File open(String name, Mode mode) throws IOException {
    begin(Operation.OPEN, name);
    return new OpenFile(name, disk.getDirectory().getFile(name), mode);
  }

  @Override
  public void rename(String source, String target) throws IOException {
    begin(Operation.RENAME, source);
    disk.getDirectory().rename(source, target);
  }

  @Override
  public void delete(String name) throws IOException {
    begin(Operation.DELETE, name);
    disk.getDirectory().delete(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    begin(Operation.SYNC_DIRECTORY, "");
    disk.getDirectory().sync();
  }

  @Override
  public List<String> list() throws IOException {
    begin(Operation.LIST, "");
    return disk.listFiles();
  }

  @Override
  public Space getSpace() {
    return new Space(disk.getCapacityBytes(), getFreeBytes());
  }

  @Override
  public ByteBuffer allocateAligned(int capacityBytes) {
    ByteBuffer buffer = ByteBuffer.allocate(capacityBytes);
    alignedArrays.add(buffer.array());
    return buffer;
  }

  int getOpenFileCount() {
    return openFileCount;
  }

  /** Returns the latency of the operations since the previous call. */
  long takeElapsedNanos() {
    long result = elapsedNanos;
    elapsedNanos = 0;
    return result;
  }

  private long getFreeBytes() {
    return Math.max(0, disk.getCapacityBytes() - disk.getUsedBytes());
  }

  private void transferBytes(int byteCount) {
    long startNanos = process.getMachine().simulation.getNowNanos() + elapsedNanos;
    elapsedNanos += disk.queueTransfer(startNanos, byteCount);
  }

  private void begin(Operation operation, String name) throws IOException {
    if (!tryBegin(operation, name)) {
      throw createError(operation, name);
    }
  }

  /** Returns false if the operation must fail. */
  private boolean tryBegin(Operation operation, String name) {
    boolean shouldFail = process.isAlive() && disk.shouldFail(operation, name);
    if (!process.isAlive()) {
      throw new ProcessTerminated(process.getMachine().getHost());
    }
    elapsedNanos += disk.drawLatencyNanos(operation);
    return !shouldFail;
  }

  private static IOException createError(Operation operation, String name) {
    return new IOException("injected I/O error: operation=" + operation + " file=" + name);
  }

  private final class OpenFile implements File {
    private final String name;
    private final Inode inode;
    private final Mode mode;
    private boolean isClosed;

    OpenFile(String name, Inode inode, Mode mode) {
      this.name = name;
      this.inode = inode;
      this.mode = mode;
      openFileCount++;
    }

    @Override
    public int read(long offset, ByteBuffer target) throws IOException {
      checkAccess(offset, target);
      begin(Operation.READ, name);
      int byteCount = inode.read(offset, target);
      transferBytes(Math.max(0, byteCount));
      return byteCount;
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      checkAccess(offset, source);
      int byteCount = source.remaining();
      if (!tryBegin(Operation.WRITE, name)) {
        writePrefix(offset, source, disk.random.nextInt(byteCount + 1));
        throw createError(Operation.WRITE, name);
      }
      long fittingBytes = Math.max(0, inode.getLength() + getFreeBytes() - offset);
      if (fittingBytes < byteCount) {
        writePrefix(offset, source, (int) fittingBytes);
        throw new IOException("No space left on device: file=" + name);
      }
      writePrefix(offset, source, byteCount);
      transferBytes(byteCount);
      if (mode == Mode.DIRECT_SYNC) {
        syncRange(offset, offset + byteCount);
      }
    }

    @Override
    public void truncate(long length) throws IOException {
      checkOpen();
      checkArgument(length % BLOCK_BYTES == 0, "length=%s is not aligned", length);
      begin(Operation.WRITE, name);
      if (length < inode.getLength()) {
        disk.getDirectory().recordGrowth(inode, length - inode.getLength());
        inode.truncateUnsynced(length);
      }
    }

    @Override
    public void sync() throws IOException {
      checkOpen();
      syncRange(0, inode.getLength());
      inode.syncTruncation();
    }

    @Override
    public long getLength() throws IOException {
      checkOpen();
      return inode.getLength();
    }

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        openFileCount--;
      }
    }

    private void writePrefix(long offset, ByteBuffer source, int maxBytes) {
      int byteCount = mode == Mode.BUFFERED ? maxBytes : maxBytes - maxBytes % BLOCK_BYTES;
      if (byteCount > 0) {
        long oldLength = inode.getLength();
        inode.write(offset, source, byteCount);
        disk.getDirectory().recordGrowth(inode, inode.getLength() - oldLength);
      }
    }

    private void syncRange(long startOffset, long endOffset) throws IOException {
      boolean isSuccessful = tryBegin(Operation.SYNC, name);
      if (isSuccessful || disk.random.nextBoolean()) {
        inode.syncRange(startOffset, endOffset);
      } else {
        inode.discardDirtyPages();
      }
      if (!isSuccessful) {
        throw createError(Operation.SYNC, name);
      }
    }

    private void checkOpen() throws ClosedChannelException {
      if (isClosed) {
        throw new ClosedChannelException();
      }
    }

    private void checkAccess(long offset, ByteBuffer buffer) throws ClosedChannelException {
      checkOpen();
      checkArgument(offset >= 0, "offset=%s is negative", offset);
      if (mode != Mode.BUFFERED) {
        checkArgument(
            buffer.hasArray() && alignedArrays.contains(buffer.array()),
            "mode=%s needs a buffer from allocateAligned",
            mode);
        long address = (long) buffer.arrayOffset() + buffer.position();
        checkArgument(
            (offset | address | buffer.remaining()) % BLOCK_BYTES == 0,
            "unaligned direct I/O: offset=%s position=%s length=%s",
            offset,
            address,
            buffer.remaining());
      }
    }
  }
}
