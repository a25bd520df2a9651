package io.rowshard.storage;

import io.rowshard.protocol.client.ColumnPage;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.storage.PagedRowRead.Page;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.FragmentSource;
import io.rowshard.storage.entry.RowProjector;
import io.rowshard.storage.run.Run;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The open {@link PagedRowRead}s of one range. Confined to the event loop. */
final class PagedRowReads {
  private record OpenRead(PeerIdentity caller, EntryKey key, PagedRowRead read) {}

  private final RangeState state;
  private final RunPins pins;
  private final Map<Long, OpenRead> readsById = new LinkedHashMap<>();

  PagedRowReads(RangeState state, RunPins pins) {
    this.state = state;
    this.pins = pins;
  }

  /**
   * Starts a read, and returns its first page.
   *
   * @param versions the row's snapshot, newest first. The caller retains their memtables until the
   *     page is complete.
   * @param runs includes every run that {@code versions} read
   */
  CompletableFuture<Page> startRead(
      PeerIdentity caller,
      EntryKey key,
      List<FragmentSource> versions,
      List<Run> runs,
      RowProjector projector,
      long cutoffMillis) {
    long id = generateId();
    Runnable unpinRuns = pins.pinRuns(runs);
    PagedRowRead read =
        new PagedRowRead(
            state.engine,
            state.rangeId,
            id,
            versions,
            projector,
            cutoffMillis,
            () -> {
              readsById.remove(id);
              unpinRuns.run();
            });
    readsById.put(id, new OpenRead(caller, key, read));
    if (state.tasks.isClosed()) {
      read.cancel(); // A get or scan that was in progress may finish, but nothing can continue it.
    }
    return read.start();
  }

  /** IDs are random so that the ID of an earlier owner or process does not name a read here. */
  private long generateId() {
    long id;
    do {
      id = state.engine.loop().getRandom().nextLong();
    } while (id == ColumnPage.NO_READ_ID || readsById.containsKey(id));
    return id;
  }

  /**
   * Returns a page of an open read, or null if there is none. Only the caller that took the
   * snapshot can continue it, because its cells may have been deleted before another caller had a
   * grant.
   */
  @Nullable CompletableFuture<Page> continueRead(
      PeerIdentity caller, EntryKey key, long readId, int pageIndex) {
    OpenRead open = readsById.get(readId);
    return open != null && open.caller.equals(caller) && open.key.equals(key)
        ? open.read.readPage(pageIndex)
        : null;
  }

  void cancelRead(PeerIdentity caller, long readId) {
    OpenRead open = readsById.get(readId);
    if (open != null && open.caller.equals(caller)) {
      open.read.cancel();
    }
  }

  void renewRead(long readId) {
    OpenRead open = readsById.get(readId);
    if (open != null) {
      open.read.renew();
    }
  }

  void cancelAllReads() {
    List.copyOf(readsById.values()).forEach(open -> open.read.cancel());
  }
}
