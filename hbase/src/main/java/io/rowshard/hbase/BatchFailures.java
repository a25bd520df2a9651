package io.rowshard.hbase;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.hadoop.hbase.client.RetriesExhaustedWithDetailsException;
import org.apache.hadoop.hbase.client.Row;

/** Collects the failed actions of a batch. Not thread-safe. */
final class BatchFailures {
  private final List<Throwable> causes = new ArrayList<>();
  private final List<Row> actions = new ArrayList<>();

  void add(Row action, IOException cause) {
    actions.add(action);
    causes.add(cause);
  }

  boolean isEmpty() {
    return actions.isEmpty();
  }

  RetriesExhaustedWithDetailsException toException() {
    // Each cause's message names its server.
    return new RetriesExhaustedWithDetailsException(
        causes, actions, Collections.nCopies(actions.size(), "rowshard"));
  }
}
