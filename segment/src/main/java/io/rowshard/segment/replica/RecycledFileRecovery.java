package io.rowshard.segment.replica;

import static io.rowshard.runtime.Disk.BLOCK_BYTES;

import io.rowshard.runtime.Disk;
import io.rowshard.runtime.EventLoop.Pool;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.segment.format.RunDescriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the renames of recycled files that a power loss has undone, and deletes the other
 * recycled files of earlier processes.
 *
 * <p>A restored run may be torn. Its upload was then never acknowledged, so it is garbage.
 */
final class RecycledFileRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(RecycledFileRecovery.class);

  private final SegmentContext context;
  private final LocalDisk disk;
  private final Consumer<ReplicaName> onRestored;
  private final Set<ReplicaName> pendingNames = new LinkedHashSet<>();

  RecycledFileRecovery(SegmentContext context, LocalDisk disk, Consumer<ReplicaName> onRestored) {
    this.context = context;
    this.disk = disk;
    this.onRestored = onRestored;
  }

  /** Blocks. The file may be a run's last replica, so it is kept while it cannot be read. */
  void recoverFile(ReplicaName name) {
    try {
      finishRecovery(name, restoreName(name));
    } catch (IOException e) {
      pendingNames.add(name);
      scheduleRetry(name, e, 0);
    }
  }

  /** Returns the files whose recovery is being retried. */
  List<ReplicaName> listPendingNames() {
    return List.copyOf(pendingNames);
  }

  private void scheduleRetry(ReplicaName name, IOException failure, int retryCount) {
    LOG.warn("Cannot recover {}: {}", name, failure.toString());
    context
        .loop()
        .schedule(
            LocalDisk.RETRY_BACKOFF.getDelayNanos(retryCount),
            () ->
                context
                    .loop()
                    .observe(
                        context.loop().submit(Pool.REPLICA, () -> restoreName(name)),
                        run -> finishRecovery(name, run),
                        nextFailure -> scheduleRetry(name, nextFailure, retryCount + 1)));
  }

  private void finishRecovery(ReplicaName name, Optional<ReplicaName> run) {
    pendingNames.remove(name);
    run.ifPresentOrElse(onRestored, () -> disk.deleteFile(name));
  }

  /** Returns the file's new name, unless it holds no run but its deleted one. Blocks. */
  private Optional<ReplicaName> restoreName(ReplicaName name) throws IOException {
    ReplicaName run = readDescriptor(name);
    if (run == null || run.fileId() == name.fileId()) {
      return Optional.empty();
    }
    disk.files.rename(name.toString(), run.toString());
    return Optional.of(run);
  }

  private @Nullable ReplicaName readDescriptor(ReplicaName name) throws IOException {
    ByteBuffer block = disk.buffers.acquire(BLOCK_BYTES).limit(BLOCK_BYTES);
    try (Disk.File file = disk.files.open(name.toString(), Disk.Mode.DIRECT)) {
      long lastIndex = file.getLength() / BLOCK_BYTES - 1;
      if (lastIndex < 0 || file.read(lastIndex * BLOCK_BYTES, block) < BLOCK_BYTES) {
        return null;
      }
      ReplicaName run = RunDescriptor.parse(block);
      return run != null && run.tag() >= 0 && run.tag() <= lastIndex ? run : null;
    } catch (NoSuchFileException e) {
      return null;
    } finally {
      disk.buffers.release(block);
    }
  }
}
