package io.rowshard.coordinator.metadata;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a term's {@link Metadata} before the term starts. A standby keeps it current, so a
 * failover decodes only the records that have changed since the last refresh. Confined to the event
 * loop.
 */
public final class MetadataLoader implements MetadataStore.ReplicaListener {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataLoader.class);
  private static final long REFRESH_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final EventLoop loop;
  private final long heapBytes;
  private final Supplier<Map<String, ByteString>> localEntries;

  /** Null from the start of a load until its term has ended. */
  private @Nullable Preload preload;

  /** The heap holds one {@link Metadata}, so a task waits even for that of a discarded preload. */
  private CompletableFuture<Void> lastTask = CompletableFuture.completedFuture(null);

  private CompletableFuture<Void> electionTask = lastTask;

  /** See {@link MetadataStore#readLocalEntries} for {@code localEntries}. */
  public MetadataLoader(
      EventLoop loop, long heapBytes, Supplier<Map<String, ByteString>> localEntries) {
    this.loop = loop;
    this.heapBytes = heapBytes;
    this.localEntries = localEntries;
  }

  /** Follows the local replica until {@link #loadMetadata} or {@link #stopPreload}. Idempotent. */
  public void startPreload() {
    if (preload == null) {
      preload = new Preload();
      refreshPeriodically(preload);
    }
  }

  public void stopPreload() {
    preload = null;
  }

  private void refreshPeriodically(Preload current) {
    if (current.equals(preload)) {
      loop.observe(
          submitTask(current::refreshEntries),
          unused -> loop.schedule(REFRESH_INTERVAL_NANOS, () -> refreshPeriodically(current)));
    }
  }

  @Override
  public void onElectionStart() {
    Preload current = preload;
    if (current != null && electionTask.isDone()) {
      electionTask = submitTask(current::refreshEntries);
    }
  }

  @Override
  public void onReplicaDiscarded() {
    if (preload != null) {
      stopPreload();
      startPreload();
    }
  }

  /**
   * Returns the metadata of a term that starts with {@code entries}, and ends the preload. The term
   * chooses the version of a new cluster.
   */
  public CompletableFuture<Metadata> loadMetadata(Map<String, ByteString> entries) {
    Preload current = preload == null ? new Preload() : preload;
    stopPreload();
    // Only a new cluster draws random numbers, and the loop's generator is not thread-safe.
    return entries.isEmpty()
        ? CompletableFuture.completedFuture(
            new Metadata(entries, loop.getRandom(), heapBytes, ClusterVersion.V1))
        : submitTask(() -> current.takeMetadata(entries));
  }

  private <T> CompletableFuture<T> submitTask(Callable<T> task) {
    CompletableFuture<T> result =
        lastTask.thenCompose(unused -> loop.submit(EventLoop.Pool.READ, task));
    lastTask = result.thenRun(() -> {});
    return result;
  }

  /** What has been built from one replica's entries. One background task at a time uses it. */
  private final class Preload {
    private Map<String, ByteString> entries = Map.of();

    /** These take time in proportion to all files, so they outlast a {@link #metadata}. */
    private FileReferences files = new FileReferences();

    /** Has exactly {@link #entries}. */
    private @Nullable Metadata metadata;

    @Nullable Void refreshEntries() {
      try {
        replaceEntries(localEntries.get());
      } catch (RuntimeException e) {
        LOG.warn("Cannot index the local replica of the metadata, which may be damaged", e);
        clearState();
        return null;
      }
      try {
        if (!entries.isEmpty()) {
          metadata = getOrBuildMetadata();
        }
      } catch (RuntimeException e) {
        LOG.debug("Cannot preload the local replica, which may be damaged or within a batch", e);
      }
      return null;
    }

    Metadata takeMetadata(Map<String, ByteString> termEntries) {
      replaceEntries(termEntries);
      if (metadata != null && !RecordLoader.hasAllRoutes(metadata)) {
        metadata = null;
      }
      Metadata result = getOrBuildMetadata();
      clearState();
      return result;
    }

    private void replaceEntries(Map<String, ByteString> newEntries) {
      List<EntryChange> changes = EntryChange.compareEntries(entries, newEntries);
      entries = newEntries;
      RecordLoader.updateFiles(files, changes);
      if (metadata != null && !tryUpdateMetadata(metadata, changes)) {
        metadata = null;
      }
    }

    private static boolean tryUpdateMetadata(Metadata metadata, List<EntryChange> changes) {
      try {
        if (changes.stream().allMatch(RecordLoader::isIncremental)) {
          RecordLoader.updateMetadata(metadata, changes);
          return true;
        }
      } catch (RuntimeException e) {
        LOG.debug("Cannot update the preload from entries that may be of mixed versions", e);
      }
      return false;
    }

    private Metadata getOrBuildMetadata() {
      return metadata != null ? metadata : new Metadata(entries, files, () -> 0, heapBytes);
    }

    private void clearState() {
      entries = Map.of();
      files = new FileReferences();
      metadata = null;
    }
  }
}
