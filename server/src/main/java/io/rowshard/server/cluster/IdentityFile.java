package io.rowshard.server.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Comparators;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.runtime.Disk;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.Segments;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers the server's cluster, and the highest metadata version that it has acted on.
 * Coordinators use that version to detect that their own disks are old.
 *
 * <p>The file has two blocks that are overwritten alternately, so an update needs no free space and
 * a torn one leaves its predecessor. Each is {@code crc32c:u32 formatVersion:u32
 * metadataVersion:u64 clusterIdLength:u16 clusterId}, padded with zeros; the checksum covers the
 * rest of the block. {@code formatVersion} is the {@link ClusterVersion}, so a release refuses a
 * directory that may hold formats which it cannot read.
 */
public final class IdentityFile {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityFile.class);
  private static final String NAME = "identity";
  private static final int SLOT_COUNT = 2;
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(200);

  private record Waiter(long metadataVersion, Runnable action) {}

  private final EventLoop loop;
  private final Disk.File file;
  private final ByteBuffer block;
  private final List<Waiter> waiters = new ArrayList<>();
  private String clusterId = "";
  private volatile long metadataVersion;
  private long durableVersion;
  private ClusterVersion clusterVersion = ClusterVersion.V1;
  private volatile ClusterVersion durableClusterVersion;
  private int nextSlot;
  private boolean writing;
  private long writeStartNanos;

  /**
   * Opens or creates the file. Without a valid block the directory must hold no replica, because
   * nothing else says to which cluster a replica belongs.
   */
  public IdentityFile(EventLoop loop, Disk disk) throws IOException {
    this.loop = loop;
    block = disk.allocateAligned(Disk.BLOCK_BYTES);
    boolean exists = disk.list().contains(NAME);
    file =
        exists ? disk.open(NAME, Disk.Mode.DIRECT_SYNC) : disk.create(NAME, Disk.Mode.DIRECT_SYNC);
    boolean isValid = false;
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      isValid |= readSlot(slot);
    }
    if (!isValid) {
      if (Segments.containsReplicas(disk)) {
        throw new IOException(
            "the data directory holds replicas, but its file '"
                + NAME
                + "' is missing or damaged; copy that file from another server of the cluster that wrote them, or empty the directory");
      }
      for (int slot = 0; slot < SLOT_COUNT; slot++) {
        writeSlot(slot, clusterVersion, "", 0);
      }
    }
    disk.syncDirectory();
    durableVersion = metadataVersion;
    durableClusterVersion = clusterVersion;
  }

  /** Returns the cluster's ID, which is empty until the first registration. */
  public String getClusterId() {
    return clusterId;
  }

  /** Sets the cluster's ID, which is stored with the next version. */
  public void setClusterId(String clusterId) {
    this.clusterId = clusterId;
  }

  /** Returns the durable cluster version, whose formats this server may write. Thread-safe. */
  public ClusterVersion getClusterVersion() {
    return durableClusterVersion;
  }

  /** Raises the cluster version, which the next {@link #storeVersion} stores. */
  public void raiseClusterVersion(ClusterVersion version) {
    clusterVersion = Comparators.max(clusterVersion, version);
  }

  /** Thread-safe. */
  public long getMetadataVersion() {
    return metadataVersion;
  }

  /** Returns the version that survives a crash. The server has acted on no later one. */
  public long getDurableVersion() {
    return durableVersion;
  }

  /**
   * Runs {@code action}, possibly at once, when a version of at least {@code version} is durable.
   */
  public void storeVersion(long version, Runnable action) {
    if (version <= durableVersion && clusterVersion == durableClusterVersion) {
      action.run();
      return;
    }
    metadataVersion = Math.max(metadataVersion, version);
    awaitWrite(new Waiter(version, action));
  }

  /** Runs {@code action} once a write of the file has succeeded. */
  public void verifyWritable(Runnable action) {
    awaitWrite(new Waiter(metadataVersion, action));
  }

  private void awaitWrite(Waiter waiter) {
    waiters.add(waiter);
    if (!writing) {
      writing = true;
      writeStartNanos = loop.getMonotonicNanos();
      startWrite();
    }
  }

  /** Returns the age of the write in progress, or 0. Meanwhile no range can open or move. */
  long getStallNanos() {
    return writing ? loop.getMonotonicNanos() - writeStartNanos : 0;
  }

  private void startWrite() {
    int slot = nextSlot;
    String id = clusterId;
    long version = metadataVersion;
    ClusterVersion format = clusterVersion;
    loop.observe(
        loop.submit(EventLoop.Pool.LOG, () -> writeSlot(slot, format, id, version)),
        unused -> finishWrite(format, version),
        failure -> {
          LOG.warn("Cannot store metadata version {}: {}", version, failure.toString());
          loop.schedule(RETRY_NANOS, this::startWrite);
        });
  }

  private void finishWrite(ClusterVersion format, long version) {
    durableClusterVersion = format;
    durableVersion = version;
    nextSlot = (nextSlot + 1) % SLOT_COUNT;
    writing = false;
    List<Waiter> pending = List.copyOf(waiters);
    waiters.clear();
    pending.forEach(waiter -> storeVersion(waiter.metadataVersion(), waiter.action()));
  }

  private boolean readSlot(int slot) throws IOException {
    if (file.read((long) slot * Disk.BLOCK_BYTES, block.clear()) < Disk.BLOCK_BYTES
        || block.getInt(0) != computeChecksum()) {
      return false;
    }
    int formatVersion = block.position(Integer.BYTES).getInt();
    ClusterVersion format = ClusterVersion.fromNumber(formatVersion);
    if (formatVersion != format.getNumber()) {
      throw new IOException(
          "file '"
              + NAME
              + "' has format version "
              + formatVersion
              + ", but this release reads only versions 1 to "
              + ClusterVersion.LATEST.getNumber());
    }
    long version = block.getLong();
    if (version > metadataVersion || !clusterVersion.isAtLeast(format)) {
      clusterVersion = format;
      byte[] id = new byte[block.getShort()];
      block.get(id);
      clusterId = new String(id, UTF_8);
      metadataVersion = version;
      nextSlot = (slot + 1) % SLOT_COUNT;
    }
    return true;
  }

  private long writeSlot(int slot, ClusterVersion format, String id, long version)
      throws IOException {
    byte[] idBytes = id.getBytes(UTF_8);
    block.clear().putInt(0).putInt(format.getNumber()).putLong(version);
    block.putShort((short) idBytes.length).put(idBytes).put(new byte[block.remaining()]);
    block.putInt(0, computeChecksum());
    file.write((long) slot * Disk.BLOCK_BYTES, block.clear());
    return version;
  }

  private int computeChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(block.slice(Integer.BYTES, Disk.BLOCK_BYTES - Integer.BYTES));
    return (int) checksum.getValue();
  }
}
