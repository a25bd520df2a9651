package io.rowshard.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.IllegalWorkerStateException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.junit.jupiter.api.Test;

/** Covers the interleavings that {@link WorkerSimulationTest} reaches rarely or never. */
final class PartitionControlTest {
  private static final TopicPartition FIRST = new TopicPartition("events", 0);
  private static final TopicPartition SECOND = new TopicPartition("events", 1);

  private final List<TopicPartition> pausedPartitions = new ArrayList<>();
  private Set<TopicPartition> assignment = Set.of(FIRST);
  private Runnable beforePause = () -> {};
  private final PartitionControl control =
      new PartitionControl(
          Reflection.newProxy(
              SinkTaskContext.class,
              (proxy, method, arguments) -> {
                if (method.getName().equals("pause")) {
                  pausePartitions(List.of((TopicPartition[]) arguments[0]));
                }
                return method.getName().equals("assignment") ? assignment : null;
              }));

  @Test
  void stopsAtARecordOfAPartitionThatWasNotPausedAfterARevocation() {
    control.openPartitions(assignment);
    control.closePartitions(assignment);
    assignment = Set.of(SECOND);
    control.startBatch(List.of());

    assertThatThrownBy(
            () ->
                control.startBatch(List.of(new SinkRecord("events", 1, null, null, null, null, 7))))
        .hasMessageContaining("partition=events-1", "restart the task");
    assertThat(control.isOpen(SECOND)).isFalse();
  }

  @Test
  void pausesTheRemainingPartitionsIfTheAssignmentShrinksMeanwhile() {
    assignment = Set.of(FIRST, SECOND);
    beforePause = () -> assignment = Set.of(SECOND);

    control.updatePause(partition -> true);

    assertThat(pausedPartitions).containsExactly(SECOND);
  }

  private void pausePartitions(List<TopicPartition> partitions) {
    beforePause.run();
    if (!assignment.containsAll(partitions)) {
      throw new IllegalWorkerStateException(partitions + " are not all in " + assignment);
    }
    pausedPartitions.addAll(partitions);
  }
}
