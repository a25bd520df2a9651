package io.rowshard.client.internal.stream;

import io.rowshard.client.Change;
import io.rowshard.protocol.proto.ChangeCursorRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A batch whose changes are decoded later, on the consumer's thread.
 *
 * @param pages each adds its changes to a list
 */
public record FetchedBatch(
    List<Consumer<List<Change>>> pages,
    ChangeCursorRecord cursor,
    long watermarkMillis,
    @Nullable String delayReason) {
  public List<Change> decodeChanges() {
    List<Change> changes = new ArrayList<>();
    pages.forEach(page -> page.accept(changes));
    return changes;
  }
}
