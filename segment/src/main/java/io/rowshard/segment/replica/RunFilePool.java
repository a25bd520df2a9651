package io.rowshard.segment.replica;

import static io.rowshard.runtime.Disk.BLOCK_BYTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.protocol.Feature;
import io.rowshard.protocol.FeatureGate;
import io.rowshard.runtime.CoalescedTask;
import io.rowshard.runtime.EventLoop.Pool;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.segment.format.ReplicaName.Kind;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of deleted small runs, which new runs overwrite. That saves creating a file, allocating
 * and freeing its blocks, and a sync of the directory for each run; see
 * journal/design/storage/run-files.md.
 *
 * <p>A file enters the pool only once its {@link Kind#RECYCLED} name is durable. After a power
 * loss, a run in such a file therefore has either that name or its own.
 */
final class RunFilePool {
  private static final Logger LOG = LoggerFactory.getLogger(RunFilePool.class);

  /** Bounds the reads of {@link RecycledFileRecovery} at a start. */
  private static final int MAX_FILE_COUNT = 128;

  /** In a larger file, the transfer costs more than the file system's metadata. */
  private static final int MAX_FILE_BLOCK_COUNT = (4 << 20) / BLOCK_BYTES;

  private static final long TRIM_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** The file of the deleted run {@code oldName}, and the time of that deletion. */
  private record RecycledFile(
      ReplicaName oldName, ReplicaName name, int blockCount, long deletionNanos) {}

  private final SegmentContext context;
  private final LocalDisk disk;
  private final FeatureGate features;
  private final CoalescedTask renameTask;

  /**
   * The lengths of the files that may be recycled, by the ID of their run; 0 during its upload. The
   * other runs are large, or may hold data that has been purged.
   */
  private final Long2IntMap blockCounts = new Long2IntOpenHashMap();

  // A file passes through these lists in turn. Each has the oldest first.
  private final List<RecycledFile> queuedFiles = new ArrayList<>();
  private List<RecycledFile> renamingFiles = List.of();
  private final List<RecycledFile> idleFiles = new ArrayList<>();

  private boolean isRenameCancelled;
  private boolean isTrimScheduled;

  RunFilePool(SegmentContext context, LocalDisk disk, FeatureGate features) {
    this.context = context;
    this.disk = disk;
    this.features = features;
    renameTask = new CoalescedTask(context.loop(), this::startRenames);
    context
        .metrics()
        .registerGauge(
            "run.pool.bytes", "Bytes of deleted runs that wait for reuse", this::getIdleBytes);
  }

  /**
   * Starts the upload of {@code fileId}, and returns the recycled file that it must overwrite or
   * delete, if any. {@code blockCount} is the part of its size that is known.
   */
  @Nullable ReplicaName startUpload(long fileId, long blockCount) {
    if (features.isEnabled(Feature.RECYCLED_RUN_FILES)) {
      blockCounts.put(fileId, 0);
    }
    int bestIndex = -1;
    long minDistance = Long.MAX_VALUE;
    for (int index = 0; index < idleFiles.size(); index++) {
      int oldCount = idleFiles.get(index).blockCount;
      // A change of the length costs a write of metadata, so any file that keeps it is better.
      long distance =
          Math.abs(oldCount - blockCount)
              + (RunUpload.chooseFileBlockCount(blockCount, oldCount) == oldCount
                  ? 0
                  : MAX_FILE_BLOCK_COUNT);
      if (distance < minDistance) {
        minDistance = distance;
        bestIndex = index;
      }
    }
    if (bestIndex < 0) {
      return null;
    }
    context.metrics().recycledRunFiles.increment();
    return idleFiles.remove(bestIndex).name;
  }

  /** Records the length of the file that holds the complete run {@code fileId}. */
  void finishUpload(long fileId, long fileBlockCount) {
    if (fileBlockCount > MAX_FILE_BLOCK_COUNT) {
      excludeRun(fileId);
    } else {
      blockCounts.replace(fileId, (int) fileBlockCount);
    }
  }

  /** Keeps the file of {@code fileId} from being recycled. */
  void excludeRun(long fileId) {
    blockCounts.remove(fileId);
  }

  /** Recycles or deletes the file of the deleted {@code run}. */
  void releaseFile(ReplicaName run) {
    int blockCount = blockCounts.remove(run.fileId());
    if (blockCount == 0 || queuedFiles.size() >= MAX_FILE_COUNT || disk.getCacheBytes() == 0) {
      disk.deleteFile(run);
      return;
    }
    ReplicaName name =
        new ReplicaName(run.fileId(), context.loop().getRandom().nextLong(), Kind.RECYCLED);
    queuedFiles.add(new RecycledFile(run, name, blockCount, context.getNowNanos()));
    renameTask.requestRun();
  }

  /** Deletes the recycled files, and keeps the present runs and uploads from being recycled. */
  void stopRecycling() {
    blockCounts.clear();
    queuedFiles.forEach(file -> disk.deleteFile(file.oldName));
    queuedFiles.clear();
    isRenameCancelled = true;
    idleFiles.forEach(file -> disk.deleteFile(file.name));
    idleFiles.clear();
  }

  /** Returns the files that are being renamed. */
  List<ReplicaName> listPendingNames() {
    return renamingFiles.stream().map(RecycledFile::name).toList();
  }

  private void startRenames() {
    if (!renamingFiles.isEmpty() || queuedFiles.isEmpty()) {
      return;
    }
    List<RecycledFile> files = List.copyOf(queuedFiles);
    queuedFiles.clear();
    renamingFiles = files;
    isRenameCancelled = false;
    context
        .loop()
        .observe(
            context.loop().submit(Pool.DELETE, () -> renameFiles(files)),
            this::addIdleFiles,
            failure -> {
              LOG.warn("Cannot recycle runs, file_count={}: {}", files.size(), failure.toString());
              files.forEach(file -> disk.deleteFile(file.oldName));
              isRenameCancelled = true;
              addIdleFiles(files);
            });
  }

  /** Blocks. */
  private List<RecycledFile> renameFiles(List<RecycledFile> files) throws IOException {
    for (RecycledFile file : files) {
      disk.files.rename(file.oldName.toString(), file.name.toString());
    }
    disk.files.syncDirectory();
    return files;
  }

  private void addIdleFiles(List<RecycledFile> files) {
    if (isRenameCancelled) {
      files.forEach(file -> disk.deleteFile(file.name));
    } else {
      idleFiles.addAll(files);
      trimIdleFiles();
    }
    renamingFiles = List.of();
    startRenames();
  }

  /** Deletes the oldest files while they are unneeded, or the disk needs their space. */
  private void trimIdleFiles() {
    long cutoffNanos = context.getNowNanos() - context.config().checkIntervalNanos();
    long excessBytes = getIdleBytes() - disk.getCacheBytes();
    while (!idleFiles.isEmpty()
        && (excessBytes > 0
            || idleFiles.size() > MAX_FILE_COUNT
            || idleFiles.get(0).deletionNanos < cutoffNanos)) {
      RecycledFile oldest = idleFiles.remove(0);
      excessBytes -= (long) oldest.blockCount * BLOCK_BYTES;
      disk.deleteFile(oldest.name);
    }
    if (!idleFiles.isEmpty() && !isTrimScheduled) {
      isTrimScheduled = true;
      context
          .loop()
          .schedule(
              TRIM_INTERVAL_NANOS,
              () -> {
                isTrimScheduled = false;
                trimIdleFiles();
              });
    }
  }

  long getIdleBytes() {
    return BLOCK_BYTES * idleFiles.stream().mapToLong(RecycledFile::blockCount).sum();
  }
}
