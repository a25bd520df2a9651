package io.rowshard.storage;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.ChangePage;
import io.rowshard.protocol.proto.SourceCursor;
import io.rowshard.protocol.proto.SourceProgress.CopyPoint;
import io.rowshard.protocol.proto.SourceSpan;
import io.rowshard.protocol.proto.VerifyStandbyResponse;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Applies a primary's pages to one open range of its standby. Each redo record has entries and the
 * cursor that they reach, so both survive together. Confined to the event loop.
 */
public interface StandbySink {
  /**
   * What holds for the keys of a complete page.
   *
   * @param rowCutoffMillis the primary's, so no later change depends on a cell below it
   * @param keyCutoffMillis the primary's, below which a copy omits idempotency keys, or 0
   */
  record SourceTimes(long watermarkMillis, long rowCutoffMillis, long keyCutoffMillis) {}

  /** The remaining records of one page. */
  interface Page extends AutoCloseable {
    enum Status {
      HAS_MORE,
      /** Call {@link #startLoad}, and continue once that completes. */
      NEEDS_LOAD,
      /** The page is applied, or another page has advanced its keys. */
      FINISHED
    }

    /**
     * Applies the next part of the page, and appends at most one record to {@code redo}.
     *
     * @throws IOException if the page is malformed or the cursor is full, in which case this part
     *     has no effect
     */
    Status applyNext(ByteBuf redo) throws IOException;

    CompletableFuture<Void> startLoad();

    @Override
    void close();
  }

  /**
   * Returns the progress of the range's keys in {@code [startKey, endKey)}, which has not committed
   * yet. An empty {@code endKey} is unbounded.
   *
   * @param lossNumber of the range's last accepted loss; another number starts a new copy
   */
  List<SourceSpan> listSpans(int lossNumber, ByteString startKey, ByteString endKey);

  /** Returns the progress of all the range's keys. */
  List<SourceSpan> listSpans(int lossNumber);

  /** Returns the progress of all the range's keys as of its last record. */
  SourceCursor getLoggedCursor(int lossNumber);

  /** Returns {@code copy_key_cutoff_millis} of {@link #getLoggedCursor}. */
  long getCopyKeyCutoffMillis(int lossNumber);

  /** Returns the keys at which the range must split for the size of its cursor, if any. */
  List<ByteString> findCursorSplitKeys();

  /**
   * Returns whether the range has expired cells to free a full cluster, and still lacks changes
   * that may have renewed them.
   */
  boolean hasUnconfirmedExpiry();

  /** Makes the keys of {@code span} start a new copy, if they still have its progress. */
  void restartCopy(SourceSpan span);

  /** Starts to apply {@code page}, a successful answer for {@code span}. */
  Page startPage(SourceSpan span, ChangePage page, SourceTimes times);

  /**
   * Compares the rows in {@code [startKey, endKey)} with the state of {@code page}, which begins at
   * {@code start}. Returns null unless they are copied and at the page's position.
   */
  @Nullable CompletableFuture<VerifyStandbyResponse> compareState(
      ByteString startKey, ByteString endKey, CopyPoint start, ChangePage page, int byteLimit);
}
