package io.rowshard.hbase;

import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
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
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Completes the committed deletion {@code deletionId} of {@code family}: deletes the cells, and
 * then the deletion's marker in the schema.
 *
 * <p>Several connections may do so at once, and the family can be added again when the first has
 * finished. The others must not delete its new cells. So each delete names a version of the table
 * that had the marker, and the marker's removal fences the family against those versions. A delete
 * also names its cell's timestamp, because a later table of the same name lacks the fence.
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
          encoded ->
              client
                  .getSchemaAdmin()
                  .replaceSchema(
                      current.state(), encoded, null, List.of(Cells.getFamilyStart(family.get()))));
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
        List<Delete> deletes = createDeletes(name, row);
        for (List<Delete> part : Lists.partition(deletes, BATCH_CELL_COUNT)) {
          batch.add(combineDeletes(name, row, part));
          cellCount += part.size();
          if (cellCount >= BATCH_CELL_COUNT) {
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

  private static List<Delete> createDeletes(String name, Row row) {
    byte[] key = row.getKey();
    long[] timestampsMillis = row.getTimestamps();
    List<byte[]> columns = row.getColumns();
    return IntStream.range(0, columns.size())
        .mapToObj(
            index ->
                new Delete(name, key)
                    .add(columns.get(index))
                    .exactTimestamp(timestampsMillis[index]))
        .toList();
  }

  private RowMutations combineDeletes(String name, Row row, List<Delete> deletes) {
    RowMutations mutation = new RowMutations(name, row.getKey());
    Hasher hasher = Hashing.murmur3_128().newHasher().putLong(deletionId);
    for (Delete delete : deletes) {
      mutation.add(delete);
      byte[] column = delete.getColumn(0);
      hasher.putInt(column.length).putBytes(column).putLong(delete.getTimestamp());
    }
    return mutation.idempotencyKey(hasher.hash().asBytes());
  }

  /** Returns false, and writes nothing, if another connection has completed the deletion. */
  private boolean writeBatchIfPending(List<RowMutations> batch) throws IOException {
    TableVersion current = schemas.reloadTable(table);
    while (isPending(current)) {
      long tableVersion = current.state().version();
      batch.forEach(mutation -> mutation.setTableVersion(tableVersion));
      try {
        Failures.await(
            CompletableFuture.allOf(
                batch.stream().map(client::write).toArray(CompletableFuture<?>[]::new)));
        return true;
      } catch (IOException e) {
        current = schemas.reloadTable(table);
        if (current.state().version() == tableVersion) {
          throw e; // No fence caused it.
        }
      }
    }
    return false;
  }

  private boolean isPending(TableVersion current) {
    return Objects.equals(current.getSchema().deletionIdsByFamily().get(family), deletionId);
  }
}
