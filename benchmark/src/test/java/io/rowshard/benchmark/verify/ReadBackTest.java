package io.rowshard.benchmark.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.rowshard.benchmark.backend.Outcome;
import io.rowshard.benchmark.workload.Slice;
import io.rowshard.benchmark.workload.Tables;
import io.rowshard.benchmark.workload.Watch;
import io.rowshard.benchmark.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReadBackTest {
  private static final int CLIENT_COUNT = 4_000;

  /** The busiest of 300 servers takes 7,333 puts/s. */
  @ParameterizedTest
  @CsvSource({"1, 0, 20, 1833", "120, 0, 20, 1833", "120, 120, 20, 1833", "120, 120, 70, 3667"})
  void ratesOfAllPartsAddUpToTheLowestThatPrecedesExpiry(
      int partCount, int timeToLiveSeconds, int windowSeconds, double expectedRate) {
    Watch watch = new Watch(List.of("server:1"), 100, 100 + windowSeconds);
    Workload workload =
        new Workload(
            1,
            1,
            "fleet",
            new Tables("bench", 300, 200, timeToLiveSeconds),
            Workload.Traffic.ofPuts(CLIENT_COUNT, 2_000_000, 0),
            null,
            null,
            null,
            new Workload.Checks(Workload.VerifyMode.SAMPLED, 0, 20, List.of(watch)),
            null);
    double rate =
        IntStream.range(0, partCount)
            .mapToObj(index -> new Slice(0, CLIENT_COUNT).getPart(index, partCount))
            .mapToDouble(clients -> ReadBackRates.compute(workload, watch, clients).duringLoad())
            .sum();
    assertThat(rate).isCloseTo(expectedRate, withinPercentage(0.1));
  }

  @ParameterizedTest
  @CsvSource({"true, PT1H", "false, PT0.3S"})
  void reportsEachPutThatCannotBeReadOnce(boolean isExpired, Duration retryTimeout) {
    Queue<Long> incompleteIds = new ConcurrentLinkedQueue<>();
    ReadBackQueue.Reader reader =
        new ReadBackQueue.Reader() {
          @Override
          public CompletableFuture<?> checkPut(CompletedPut put) {
            return put.writeId() % 2 == 0
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new IllegalStateException("injected"));
          }

          @Override
          public boolean mayHaveExpired(CompletedPut put) {
            return isExpired;
          }

          @Override
          public void reportIncomplete(CompletedPut put, String reason) {
            incompleteIds.add(put.writeId());
          }
        };
    ReadBackQueue queue = new ReadBackQueue(reader, 0, 1e6, retryTimeout);
    for (long writeId : new long[] {0, 2, 1, 3}) {
      queue.enqueue(new CompletedPut(writeId, Outcome.SAVED, 0, 0));
    }
    queue.start();
    queue.startFinishing(1e6);
    queue.awaitTermination();
    assertThat(incompleteIds).containsExactlyInAnyOrder(1L, 3L);
  }
}
