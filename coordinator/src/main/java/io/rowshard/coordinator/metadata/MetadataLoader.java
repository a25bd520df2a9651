package io.rowshard.coordinator.metadata;

import com.google.protobuf.ByteString;
import io.rowshard.runtime.EventLoop;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a term's {@link Metadata}. That takes as long as the election, so it starts speculatively
 * with the election, from the local replica. The result is used only if the term starts with
 * exactly those entries. Confined to the event loop.
 */
public final class MetadataLoader implements MetadataStore.ElectionListener {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataLoader.class);

  private record Preload(Map<String, ByteString> entries, Metadata metadata) {}

  private final EventLoop loop;
  private final long heapBytes;
  private @Nullable CompletableFuture<Optional<Preload>> preload;

  /** The heap holds one {@link Metadata}, so a load waits even for a discarded one to end. */
  private CompletableFuture<Void> lastTask = CompletableFuture.completedFuture(null);

  public MetadataLoader(EventLoop loop, long heapBytes) {
    this.loop = loop;
    this.heapBytes = heapBytes;
  }

  /** Starts to load the local replica, unless an earlier preload is still running. */
  @Override
  public void onElectionStart(Supplier<Map<String, ByteString>> localEntries) {
    if (lastTask.isDone()) {
      preload = loop.submit(EventLoop.Pool.READ, () -> preloadEntries(localEntries));
      lastTask = preload.thenRun(() -> {});
    }
  }

  @Override
  public void onElectionLoss() {
    preload = null;
  }

  /** Returns the metadata of a term that starts with {@code entries}. */
  public CompletableFuture<Metadata> loadMetadata(Map<String, ByteString> entries) {
    CompletableFuture<Optional<Preload>> candidate =
        preload != null ? preload : lastTask.thenApply(unused -> Optional.empty());
    preload = null;
    // The second stage is a separate task, in which a preload that differs is already garbage.
    return candidate
        .thenApply(result -> result.filter(each -> each.entries.equals(entries)))
        .thenApplyAsync(
            match ->
                match
                    .map(Preload::metadata)
                    .orElseGet(() -> new Metadata(entries, loop.getRandom(), heapBytes)),
            loop);
  }

  private Optional<Preload> preloadEntries(Supplier<Map<String, ByteString>> localEntries) {
    try {
      Map<String, ByteString> entries = localEntries.get();
      // Only a new cluster draws random numbers, and the loop's generator is not thread-safe.
      return entries.isEmpty()
          ? Optional.empty()
          : Optional.of(new Preload(entries, new Metadata(entries, () -> 0, heapBytes)));
    } catch (RuntimeException e) {
      LOG.debug("Cannot preload the local replica, which may be damaged or within a batch", e);
      return Optional.empty();
    }
  }
}
