package io.rowshard.server.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.FileIdList;
import io.rowshard.server.ServerContext;
import java.util.Iterator;
import java.util.List;

/**
 * Deletes the local replicas that the coordinator names as garbage. A periodic scan offers it every
 * local file, which finds orphans and missed deletions. A failed call deletes nothing.
 */
public final class GarbageCollector {
  private static final int PAGE_FILE_COUNT = 4096;
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final ServerContext context;
  private long nextScanNanos;
  private boolean scanning;

  public GarbageCollector(ServerContext context) {
    this.context = context;
    nextScanNanos =
        context.loop().getMonotonicNanos()
            + context.loop().getRandom().nextLong(context.config().garbageScanIntervalNanos());
  }

  public void poll() {
    long nowNanos = context.loop().getMonotonicNanos();
    if (!scanning && nowNanos >= nextScanNanos) {
      nextScanNanos = nowNanos + context.config().garbageScanIntervalNanos();
      scanPages(
          Lists.partition(Longs.asList(context.segments().listFiles()), PAGE_FILE_COUNT)
              .iterator());
    }
  }

  private void scanPages(Iterator<List<Long>> pages) {
    scanning = pages.hasNext();
    if (!scanning) {
      return;
    }
    FileIdList request =
        FileIdList.newBuilder()
            .addAllFileIds(pages.next())
            .setHighestMetadataVersion(context.identity().getMetadataVersion())
            .build();
    context
        .coordinator()
        .call(
            Methods.FIND_GARBAGE,
            request,
            TIMEOUT_NANOS,
            garbage -> {
              deleteFiles(garbage.getFileIdsList(), garbage.getMetadataVersion());
              scanPages(pages);
            },
            failure -> scanning = false);
  }

  /** Deletes files that are garbage as of {@code metadataVersion}, once that version is stored. */
  void deleteFiles(List<Long> fileIds, long metadataVersion) {
    if (!fileIds.isEmpty()) {
      context
          .identity()
          .storeVersion(metadataVersion, () -> fileIds.forEach(context.segments()::deleteFile));
      context.metrics().deletedFiles.increment(fileIds.size());
    }
  }
}
