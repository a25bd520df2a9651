package io.rowshard.client;

import static com.google.common.base.Preconditions.checkState;

import io.rowshard.client.internal.ClientCore;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** A scanner that fetches the next page while its user reads the current one. */
final class PagedScanner implements RowScanner {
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
  private @Nullable CompletableFuture<RowPage> nextPage;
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
    requestPage(options.isReversed() ? endKey : startKey);
  }

  @Override
  public Iterator<Row> iterator() {
    checkState(!isIterated, "a RowScanner can be iterated only once");
    isIterated = true;
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        while (!rows.hasNext() && nextPage != null) {
          RowPage page = Blocking.await(nextPage);
          remainingRowCount -= page.rows().size();
          rows = page.rows().iterator();
          requestPage(page.nextStartKey());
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

  @Override
  public void close() {
    nextPage = null;
    rows = Collections.emptyIterator();
  }

  private void requestPage(byte @Nullable [] nextKey) {
    nextPage = null;
    if (nextKey != null && remainingRowCount > 0) {
      int pageBytes = pageSizer.getPageBytes();
      long startNanos = System.nanoTime();
      nextPage =
          core.scanPageOnLoop(
                  table,
                  options.isReversed() ? startKey : nextKey,
                  options.isReversed() ? nextKey : endKey,
                  options.withRowLimit(remainingRowCount),
                  pageBytes,
                  pageBytes < LONG_SCAN_PAGE_BYTES ? 0 : scanId)
              .whenComplete(
                  (page, failure) -> pageSizer.recordPage(System.nanoTime() - startNanos));
    }
  }
}
