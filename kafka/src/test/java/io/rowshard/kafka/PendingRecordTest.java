package io.rowshard.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Increment;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.connect.runtime.InternalSinkRecord;
import org.apache.kafka.connect.runtime.errors.ProcessingContext;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PendingRecordTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsAllThatItRetains(boolean isReportable) {
    var source = new ConsumerRecord<>("trips", 2, 42, new byte[10_000], new byte[20_000]);
    source.headers().add("trace", new byte[40_000]);
    var record =
        new InternalSinkRecord(
            new ProcessingContext<>(source),
            new SinkRecord("renamed", 0, null, "key", null, "value", 42));
    record.headers().addString("trace", "converted");

    var pending = new PendingRecord(record, new Increment("t", new byte[1]), isReportable);

    assertThat(pending.record.key()).isNull();
    assertThat(pending.record.value()).isNull();
    assertThat(pending.record.headers()).isEmpty();
    assertThat(pending.getPartition()).hasToString("trips-2");
    assertThat(pending.record.originalKafkaOffset()).isEqualTo(42);
    assertThat(pending.record instanceof InternalSinkRecord).isEqualTo(isReportable);
    assertThat(pending.sizeBytes - (isReportable ? 70_000 : 0)).isBetween(0L, 1000L);
  }
}
