package io.rowshard.hbase;

import io.rowshard.client.Delete;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.Row;
import io.rowshard.client.RowMutations;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.hbase.Schemas.TableVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Completes the committed deletion {@code deletionId} of {@code family}: deletes the cells, and
 * then the deletion's marker in the schema.
 *
 * <p>Several connections may do so at once, and the family can be added again when the first has
 * finished. The others must not delete its new cells. So they delete only cells that they read
 * while the marker was still present, and only if those still have the timestamps that they read.
 */
record FamilyDeletion(
    RowshardClient client, Schemas schemas, TableVersion table, Bytes family, long deletionId) {
  /** Also with names of the maximum length, so many columns fit in one mutation. */
  private static final int BATCH_CELL_COUNT = 8_192;

  /** No connection may still have a lease from before the deletion. */
  void completeDeletion() throws IOException {
    try {
      deleteCells();
    } catch (RowshardException e) {
      throw Failures.toIoException(e);
    }
    while (true) {
      TableVersion current = schemas.reloadTable(table);
      if (!isPending(current)) {
        return;
      }
      schemas.commitChange(
          current,
          changeId -> current.getSchema().withoutDeletion(family),
          encoded -> client.getSchemaAdmin().replaceSchema(current.state(), encoded, null));
    }
  }

  private void deleteCells() throws IOException {
    String name = table.state().description().name();
    ReadOptions options =
        ReadOptions.DEFAULT
            .withKeysOnly()
            .withColumnRange(Cells.getFamilyStart(family.get()), Cells.getFamilyEnd(family.get()));
    List<RowMutations> batch = new ArrayList<>();
    int cellCount = 0;
    try (RowScanner scanner =
        client.scan(name, HConstants.EMPTY_START_ROW, HConstants.EMPTY_END_ROW, options)) {
      for (Row row : scanner) {
        byte[] key = row.getKey();
        List<byte[]> columns = row.getColumns();
        long[] timestampsMillis = row.getTimestamps();
        for (int index = 0; index < columns.size(); index++) {
          if (index == 0 || batch.isEmpty()) {
            batch.add(new RowMutations(name, key));
          }
          Delete delete = new Delete(name, key).add(columns.get(index));
          batch.get(batch.size() - 1).add(delete.exactTimestamp(timestampsMillis[index]));
          if (++cellCount == BATCH_CELL_COUNT) {
            if (!writeBatchIfPending(batch)) {
              return;
            }
            batch.clear();
            cellCount = 0;
          }
        }
      }
    }
    writeBatchIfPending(batch);
  }

  /** Returns false, and writes nothing, if another connection has completed the deletion. */
  private boolean writeBatchIfPending(List<RowMutations> batch) throws IOException {
    if (!isPending(schemas.reloadTable(table))) {
      return false;
    }
    Failures.await(
        CompletableFuture.allOf(
            batch.stream().map(client::write).toArray(CompletableFuture<?>[]::new)));
    return true;
  }

  private boolean isPending(TableVersion current) {
    return Objects.equals(current.getSchema().deletionIdsByFamily().get(family), deletionId);
  }
}
