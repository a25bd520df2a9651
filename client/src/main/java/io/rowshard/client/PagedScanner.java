package io.rowshard.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.rowshard.client.internal.ClientCore;
import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** A scanner that fetches the next page while its user reads the current one. */
final class PagedScanner implements RowScanner {
  /** Pages start small, so that a scan that is closed early wastes little, and then double. */
  private static final int FIRST_PAGE_BYTES = 128 << 10;

  /** From this page size on, the server builds the next page while it sends the current one. */
  private static final int LONG_SCAN_PAGE_BYTES = 4 << 20;

  private final long scanId = ThreadLocalRandom.current().nextLong();
  private final ClientCore core;
  private final String table;
  private final byte[] endKey;
  private long remainingRowCount;
  private int pageBytes = FIRST_PAGE_BYTES;
  private @Nullable CompletableFuture<RowPage> nextPage;
  private Iterator<Row> rows = Collections.emptyIterator();
  private boolean isIterated;

  PagedScanner(ClientCore core, String table, byte[] startKey, byte[] endKey, long rowLimit) {
    checkArgument(rowLimit >= 0, "rowLimit=%s must not be negative", rowLimit);
    this.core = core;
    this.table = table;
    this.endKey = endKey.clone();
    remainingRowCount = rowLimit;
    requestPage(requireNonNull(startKey, "startKey"));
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

  private void requestPage(byte @Nullable [] startKey) {
    nextPage = null;
    if (startKey != null && remainingRowCount > 0) {
      int rowLimit = (int) Math.min(remainingRowCount, Integer.MAX_VALUE);
      nextPage =
          core.scanPageOnLoop(
              table,
              startKey,
              endKey,
              rowLimit,
              pageBytes,
              pageBytes < LONG_SCAN_PAGE_BYTES ? 0 : scanId);
      pageBytes = (int) Math.min(2L * pageBytes, Integer.MAX_VALUE);
    }
  }
}
