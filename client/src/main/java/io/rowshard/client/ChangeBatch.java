package io.rowshard.client;

import io.rowshard.client.internal.stream.FetchedBatch;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** The result of one {@link ChangeReader#pollChanges}. */
public final class ChangeBatch {
  private final List<Change> changes;
  private final FetchedBatch fetched;

  ChangeBatch(FetchedBatch fetched) {
    this.fetched = fetched;
    changes = Collections.unmodifiableList(fetched.decodeChanges());
  }

  /** Returns the changes. Those of one row are in order, and different rows have no order. */
  public List<Change> getChanges() {
    return changes;
  }

  /** Returns the cursor after this batch. It also advances in an empty batch. */
  public ChangeCursor getCursor() {
    return new ChangeCursor(fetched.cursor());
  }

  /**
   * Returns a time, as exact as cell timestamps, such that every write to the cursor's keys that
   * was saved before it is in this batch or before it. It is 0 until the reader has caught up once,
   * and falls if the cluster's clocks are set back.
   */
  public long getWatermarkMillis() {
    return fetched.watermarkMillis();
  }

  /**
   * Returns why some keys cannot be read at present. The reader keeps trying, and reads the others.
   */
  public Optional<String> getDelayReason() {
    return Optional.ofNullable(fetched.delayReason());
  }
}
