package io.rowshard.client;

import static com.google.common.base.Preconditions.checkState;

import io.rowshard.client.internal.stream.AsyncStreams;
import io.rowshard.client.internal.stream.FetchedBatch;
import io.rowshard.protocol.proto.ChangeCursorRecord;
import java.time.Duration;

/**
 * Delivers each change after a cursor once. It holds nothing on the servers, and fetches at most
 * one batch ahead. Not thread-safe.
 *
 * <pre>{@code
 * try (ChangeReader reader = client.openChangeReader(cursor)) {
 *   while (true) {
 *     ChangeBatch batch = reader.pollChanges(Duration.ofSeconds(1));
 *     output.commit(batch.getChanges(), batch.getCursor().toByteArray());
 *   }
 * }
 * }</pre>
 */
public final class ChangeReader implements AutoCloseable {
  private final AsyncStreams.Reader reader;
  private ChangeCursorRecord cursor;
  private boolean isClosed;

  ChangeReader(AsyncStreams.Reader reader, ChangeCursor cursor) {
    this.reader = reader;
    this.cursor = cursor.getRecord();
  }

  /**
   * Returns as soon as there are changes, or an empty batch after {@code timeout}. Unreachable
   * servers cause no exception: see {@link ChangeBatch#getDelayReason}. After an exception, the
   * next call continues from the last batch.
   *
   * @throws RowshardException for a gap, with {@link ErrorCode#CURSOR_EXPIRED}, {@link
   *     ErrorCode#DATA_LOST} or {@link ErrorCode#STREAM_REPLACED}; or if the table, its stream or
   *     the read grant is gone
   */
  public ChangeBatch pollChanges(Duration timeout) {
    checkState(!isClosed, "the reader is closed");
    FetchedBatch fetched = Blocking.awaitRead(reader.pollChanges(cursor, timeout));
    ChangeBatch batch = new ChangeBatch(fetched);
    cursor = fetched.cursor();
    return batch;
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      reader.close();
    }
  }
}
