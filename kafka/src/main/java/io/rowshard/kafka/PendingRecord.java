package io.rowshard.kafka;

import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.RowMutations;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.connect.runtime.InternalSinkRecord;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** A record whose offset must not be committed yet. Confined to the task's thread. */
final class PendingRecord {
  /** Estimates the objects of a record, so that small records are bounded too. */
  private static final int RECORD_OVERHEAD_BYTES = 512;

  private static final int CELL_OVERHEAD_BYTES = 16;

  /** Estimates the consumer's record and Connect's context, without their arrays' contents. */
  private static final int SOURCE_OVERHEAD_BYTES = 256;

  private static final int HEADER_OVERHEAD_BYTES = 96;

  /** Has the original position, but no converted key, value or header. */
  final SinkRecord record;

  final Mutation mutation;
  final long sizeBytes;

  /** The order in which the scheduler received its records. */
  long sequence;

  /** The latest write of {@link #mutation}. */
  @Nullable CompletableFuture<WriteResult> attempt;

  /** The rejection whose marker has failed. {@link RejectionRecorder} sets it in a callback. */
  volatile @Nullable WriteException unrecordedRejection;

  /** Retains the bytes of {@code source} only if {@code isReportable}, for its dead letter. */
  PendingRecord(SinkRecord source, Mutation mutation, boolean isReportable) {
    this.mutation = mutation;
    String topic = source.originalTopic();
    int partition = source.originalKafkaPartition();
    record =
        isReportable
            ? source.newRecord(topic, partition, null, null, null, null, null, List.of())
            : new SinkRecord(
                topic, partition, null, null, null, null, source.originalKafkaOffset());
    sizeBytes =
        RECORD_OVERHEAD_BYTES
            + mutation.getRowKey().length
            + sumCellBytes(mutation)
            + (isReportable ? sumSourceBytes(source) : 0);
  }

  TopicPartition getPartition() {
    return getPartition(record);
  }

  static TopicPartition getPartition(SinkRecord record) {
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

  /**
   * Connect's API does not state the size of the consumer's record, which a schema or a
   * transformation can make far larger than the converted value.
   */
  private static long sumSourceBytes(SinkRecord record) {
    ConsumerRecord<byte[], byte[]> source = ((InternalSinkRecord) record).context().original();
    long byteCount = SOURCE_OVERHEAD_BYTES + getLength(source.key()) + getLength(source.value());
    for (Header header : source.headers()) {
      byteCount += HEADER_OVERHEAD_BYTES + header.key().length() + getLength(header.value());
    }
    return byteCount;
  }

  private static long getLength(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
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
