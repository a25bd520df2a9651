package io.rowshard.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.RowshardException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

final class StandbyOffsetsTest {
  private static final TopicPartition PARTITION = new TopicPartition("trips", 0);

  private final Queue<Runnable> waits = new ArrayDeque<>();
  private final List<String> awaitedTables = new ArrayList<>();
  private boolean isStandbyDown;
  private final StandbyOffsets offsets = new StandbyOffsets(this::awaitStandby, waits::add);

  @Test
  void commitsOnlyTheOffsetsFromBeforeASuccessfulWait() {
    offsets.recordWrite("billing");
    assertThat(offsets.confirmOffsets(createOffsets(5))).isEmpty();
    offsets.recordWrite("events");
    assertThat(offsets.confirmOffsets(createOffsets(7))).isEmpty();
    waits.remove().run();
    assertThat(offsets.confirmOffsets(createOffsets(9))).isEqualTo(createOffsets(5));
    waits.remove().run();

    assertThat(offsets.confirmOffsets(createOffsets(9))).isEqualTo(createOffsets(9));
    assertThat(awaitedTables).containsExactly("billing", "events");
  }

  @Test
  void repeatsAFailedWaitWithoutANewWrite() {
    isStandbyDown = true;
    offsets.recordWrite("billing");
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(offsets.confirmOffsets(createOffsets(5))).isEmpty();
      isStandbyDown = attempt < 2;
      waits.remove().run();
    }

    assertThat(offsets.confirmOffsets(createOffsets(5))).isEqualTo(createOffsets(5));
  }

  @Test
  void forgetsTheOffsetsOfARevokedPartition() {
    assertThat(offsets.confirmOffsets(createOffsets(5))).isEmpty();
    waits.remove().run();
    assertThat(offsets.confirmOffsets(createOffsets(9))).isEqualTo(createOffsets(5));
    offsets.removePartitions(List.of(PARTITION));
    waits.remove().run();

    assertThat(offsets.confirmOffsets(createOffsets(1))).isEmpty();
  }

  @Test
  void failsIfAWrittenTableWasReplaced() {
    offsets.recordWrite("replaced");
    assertThat(offsets.confirmOffsets(createOffsets(5))).isEmpty();
    waits.remove().run();

    assertThatThrownBy(() -> offsets.confirmOffsets(createOffsets(5)))
        .hasMessageContaining("restart the task");
  }

  private void awaitStandby(String table) {
    if (table.equals("replaced")) {
      throw new RowshardException(ErrorCode.TABLE_NOT_FOUND, "a rejoin has replaced the table");
    }
    if (isStandbyDown) {
      throw new RowshardException(ErrorCode.TIMEOUT, "the standby is down");
    }
    awaitedTables.add(table);
  }

  private static Map<TopicPartition, OffsetAndMetadata> createOffsets(long offset) {
    return Map.of(PARTITION, new OffsetAndMetadata(offset));
  }
}
