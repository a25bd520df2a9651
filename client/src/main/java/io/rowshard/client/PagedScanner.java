package io.rowshard.client;

import static com.google.common.base.Preconditions.checkState;

import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.read.ScannedRows;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A scanner that fetches the next page while its user reads the current one. It is public for the
 * gateway, not for applications.
 */
public final class PagedScanner implements RowScanner {
  /** From this page size on, the server builds the next page while it sends the current one. */
  private static final int LONG_SCAN_PAGE_BYTES = 4 << 20;

  private final long scanId = ThreadLocalRandom.current().nextLong();
  private final ClientCore core;
  private final String table;
  private final byte[] startKey;
  private final byte[] endKey;
  private final ReadOptions options;
  private final PageSizer pageSizer;
  private long remainingRowCount;

  /** Where the next page starts, or null after the last one. */
  private byte @Nullable [] pageKey;

  private @Nullable CompletableFuture<RowPage> nextPage;

  /** The read from which {@link #nextPage} is derived. */
  private @Nullable CompletableFuture<RowPage> pageRead;

  private Iterator<Row> rows = Collections.emptyIterator();
  private boolean isIterated;

  PagedScanner(
      ClientCore core,
      String table,
      byte[] startKey,
      byte[] endKey,
      ReadOptions options,
      Duration deliveryTimeout) {
    pageSizer = new PageSizer(deliveryTimeout);
    this.core = core;
    this.table = table;
    this.startKey = startKey.clone();
    this.endKey = endKey.clone();
    this.options = options;
    remainingRowCount = options.getRowLimit();
    prefetchPage(options.isReversed() ? this.endKey : this.startKey);
  }

  @Override
  public Iterator<Row> iterator() {
    checkState(!isIterated, "a RowScanner can be iterated only once");
    isIterated = true;
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        for (RowPage page; !rows.hasNext() && (page = readPage()) != null; ) {
          rows = page.rows().iterator();
        }
        return rows.hasNext();
      }

      @Override
      public Row next() {
        if (!hasNext()) {
          throw new NoSuchElementException("the scan has no more rows");
        }
        return rows.next();
      }
    };
  }

  /** Returns the next page, which may have no rows, or null at the end. */
  public @Nullable RowPage readPage() {
    if (pageKey == null) {
      return null;
    }
    RowPage page = awaitPage(pageKey);
    remainingRowCount -= page.rows().size();
    prefetchPage(page.nextStartKey());
    return page;
  }

  @Override
  public void close() {
    if (pageRead != null && !pageRead.isDone()) {
      pageRead.cancel(false);
    }
    pageRead = null;
    pageKey = null;
    nextPage = null;
    rows = Collections.emptyIterator();
  }

  private void prefetchPage(byte @Nullable [] nextKey) {
    nextPage = null;
    pageRead = null;
    pageKey = remainingRowCount > 0 ? nextKey : null;
    if (pageKey != null) {
      nextPage = requestPage(pageKey, core.getNowNanos());
    }
  }

  /** Waits for one delivery timeout from now, however long ago the page was prefetched. */
  private RowPage awaitPage(byte[] key) {
    long startNanos = core.getNowNanos();
    RowshardException timeout = null;
    if (nextPage != null) {
      boolean wasPending = !nextPage.isDone();
      try {
        return Blocking.await(nextPage);
      } catch (RowshardException e) {
        if (e.getCode() != ErrorCode.TIMEOUT) {
          throw e;
        }
        timeout = wasPending ? e : null;
      }
    }
    nextPage = requestPage(key, startNanos);
    try {
      return Blocking.await(nextPage);
    } catch (RowshardException e) {
      // The second request may have been too short to learn the cause.
      throw timeout != null && e.getCode() == ErrorCode.TIMEOUT ? timeout : e;
    }
  }

  private CompletableFuture<RowPage> requestPage(byte[] key, long timeoutStartNanos) {
    int pageBytes = pageSizer.getPageBytes();
    long startNanos = core.getNowNanos();
    pageRead =
        core.scanPageOnLoop(
            table,
            options.isReversed() ? startKey : key,
            options.isReversed() ? key : endKey,
            options.withRowLimit(remainingRowCount),
            pageBytes,
            pageBytes < LONG_SCAN_PAGE_BYTES ? 0 : scanId,
            timeoutStartNanos);
    return pageRead.whenComplete(
        (page, failure) ->
            pageSizer.recordPage(getSizeBytes(page), core.getNowNanos() - startNanos));
  }

  private static int getSizeBytes(@Nullable RowPage page) {
    return page != null && page.rows() instanceof ScannedRows scanned ? scanned.getSizeBytes() : 0;
  }
}
