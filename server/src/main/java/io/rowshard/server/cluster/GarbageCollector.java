package io.rowshard.server.cluster;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.FileIdList;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.SegmentService;
import io.rowshard.server.ServerConfig;
import io.rowshard.server.ServerMetrics;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the local replicas that the coordinator names as garbage. A periodic scan offers it every
 * local file, which finds orphans and missed deletions. A failed call deletes nothing.
 */
public final class GarbageCollector {
  private static final int PAGE_FILE_COUNT = 4096;

  private final ServerConfig config;
  private final EventLoop loop;
  private final SegmentService segments;
  private final CoordinatorClient coordinator;
  private final IdentityFile identity;
  private final ServerMetrics metrics;
  private final int logId;
  private long nextScanNanos;
  private boolean scanning;

  public GarbageCollector(
      ServerConfig config,
      EventLoop loop,
      SegmentService segments,
      CoordinatorClient coordinator,
      IdentityFile identity,
      ServerMetrics metrics,
      int logId) {
    this.logId = logId;
    this.config = config;
    this.loop = loop;
    this.segments = segments;
    this.coordinator = coordinator;
    this.identity = identity;
    this.metrics = metrics;
    nextScanNanos =
        loop.getMonotonicNanos() + loop.getRandom().nextLong(config.garbageScanIntervalNanos());
  }

  public void poll() {
    if (!scanning && loop.getMonotonicNanos() >= nextScanNanos) {
      scanning = true;
      loop.observe(scanFiles(), unused -> scanning = false, failure -> scanning = false);
    }
  }

  /** Offers all local files. The future completes when the deletion of all garbage has begun. */
  public CompletableFuture<Void> scanFiles() {
    List<List<Long>> pages = Lists.partition(Longs.asList(segments.listFiles()), PAGE_FILE_COUNT);
    // The coordinator's load is then independent of the number of files.
    nextScanNanos =
        loop.getMonotonicNanos() + Math.max(1, pages.size()) * config.garbageScanIntervalNanos();
    CompletableFuture<Void> scanned = new CompletableFuture<>();
    scanPages(pages.iterator(), scanned);
    return scanned;
  }

  private void scanPages(Iterator<List<Long>> pages, CompletableFuture<Void> scanned) {
    if (!pages.hasNext()) {
      scanned.complete(null);
      return;
    }
    FileIdList request =
        FileIdList.newBuilder()
            .addAllFileIds(pages.next())
            .setLogId(logId)
            .setHighestMetadataVersion(identity.getMetadataVersion())
            .build();
    coordinator.call(
        Methods.FIND_GARBAGE,
        request,
        CoordinatorClient.TIMEOUT_NANOS,
        garbage ->
            deleteFiles(
                garbage.getFileIdsList(),
                garbage.getMetadataVersion(),
                () -> scanPages(pages, scanned)),
        scanned::completeExceptionally);
  }

  /** Deletes files that are garbage as of {@code metadataVersion}, once that version is stored. */
  void deleteFiles(List<Long> fileIds, long metadataVersion) {
    deleteFiles(fileIds, metadataVersion, () -> {});
  }

  private void deleteFiles(List<Long> fileIds, long metadataVersion, Runnable next) {
    if (fileIds.isEmpty()) {
      next.run();
      return;
    }
    metrics.deletedFiles.increment(fileIds.size());
    identity.storeVersion(
        metadataVersion,
        () -> {
          fileIds.forEach(segments::deleteFile);
          next.run();
        });
  }
}
