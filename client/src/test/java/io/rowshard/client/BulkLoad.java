package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.createPut;
import static io.rowshard.client.ClientSimulation.getRangeKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import io.rowshard.client.internal.ClientCore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;

/** The result of writing rows of 1 KB as fast as a client allows. */
record BulkLoad(Duration longestBlock, Set<Integer> failedServerIndexes) {
  private static final String VALUE = "x".repeat(1_000);

  private record Write(int serverIndex, String key, CompletableFuture<WriteResult> result) {}

  /** Asserts that each row is either saved, or refused for lack of buffer and absent. */
  static BulkLoad run(
      ClientSimulation test, ClientCore client, int rowCount, IntUnaryOperator serverChooser) {
    Duration longestBlock = Duration.ZERO;
    List<Write> writes = new ArrayList<>();
    for (int i = 0; i < rowCount; i++) {
      int serverIndex = serverChooser.applyAsInt(i);
      String key = getRangeKey(serverIndex) + i;
      writes.add(new Write(serverIndex, key, client.write(createPut(key, VALUE))));
      longestBlock = Comparators.max(longestBlock, test.measureWait(client.whenWritable()));
    }
    test.simulation.runFor(Duration.ofSeconds(10));

    Set<Integer> failedServerIndexes = new TreeSet<>();
    for (Write write : writes) {
      assertThat(write.result()).isDone();
      boolean isSaved = !write.result().isCompletedExceptionally();
      assertThat(test.cluster.getCell("t", write.key(), "c") != null).isEqualTo(isSaved);
      if (!isSaved) {
        WriteException failure = test.awaitFailure(write.result());
        assertThat(failure.getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
        assertThat(failure.getCode()).isEqualTo(ErrorCode.BUFFER_FULL);
        failedServerIndexes.add(write.serverIndex());
      }
    }
    return new BulkLoad(longestBlock, failedServerIndexes);
  }
}
