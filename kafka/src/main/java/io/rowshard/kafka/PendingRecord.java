package io.rowshard.kafka;

import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.RowMutations;
import io.rowshard.client.WriteResult;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** A record whose offset must not be committed yet. Confined to the task's thread. */
final class PendingRecord {
  /** Estimates the objects of a record, so that small records are bounded too. */
  private static final int RECORD_OVERHEAD_BYTES = 512;

  private static final int CELL_OVERHEAD_BYTES = 16;

  final SinkRecord record;
  final Mutation mutation;
  final long sizeBytes;

  /** The latest write of {@link #mutation}. */
  @Nullable CompletableFuture<WriteResult> attempt;

  PendingRecord(SinkRecord record, Mutation mutation) {
    this.record = record;
    this.mutation = mutation;
    sizeBytes = RECORD_OVERHEAD_BYTES + mutation.getRowKey().length + sumCellBytes(mutation);
  }

  TopicPartition getPartition() {
    return new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
  }

  /**
   * Returns whether this record may be in flight with others of its row that return true. That
   * needs the same final state if it fails, a later one is saved, and both are then repeated:
   * increments commute, and a mutation without an idempotency key takes effect again.
   */
  boolean canPipeline() {
    return mutation instanceof Increment || mutation.getIdempotencyKey() == null;
  }

  private static long sumCellBytes(Mutation mutation) {
    if (mutation instanceof RowMutations compound) {
      return sumCellBytes(compound.getMutations().get(0));
    }
    long byteCount = 0;
    for (int i = 0; i < mutation.getColumnCount(); i++) {
      byteCount += CELL_OVERHEAD_BYTES + mutation.getColumn(i).length + mutation.getValue(i).length;
    }
    return byteCount;
  }
}
