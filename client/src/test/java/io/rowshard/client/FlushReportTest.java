package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.createIncrement;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.FailureOwner;
import io.rowshard.client.internal.write.PendingWrite;
import io.rowshard.protocol.client.WriteOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Which flush reports which failure. Writes to keys from "a" fail on the server, those to keys from
 * "b" are saved, and those to the empty key fail on the calling thread.
 */
final class FlushReportTest {
  private final ClientSimulation test = new ClientSimulation(2);
  private ClientCore client = test.connect();

  FlushReportTest() {
    test.getServer(0).refusal = WriteOutcome.DENIED;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachPipelinedFlushReportsItsOwnBatch(boolean hasListener) {
    if (hasListener) {
      client = test.connect(test.configure().failureListener(failure -> {}));
    }
    var flushes =
        List.of(
            flushBatch("b1"),
            flushBatch("a2"),
            flushBatch("b3"),
            flushBatch("", "b4"),
            flushBatch("a5", "a6"));

    assertThat(flushes.stream().map(this::listAndDismissFailedKeys))
        .containsExactly(List.of(), List.of("a2"), List.of(), List.of(""), List.of("a5", "a6"));
    assertThat(listFailedKeys(client.close(ofSeconds(1)))).isEmpty();
  }

  @Test
  void flushListsAllFailuresOfItsBatch() {
    var first = flushBatch("a");
    for (int index = 0; index < 1_500; index++) {
      writeRows("");
    }
    var second = client.flush();

    assertThat(listFailedKeys(first)).containsExactly("a");
    FlushException report = test.awaitFailure(second, FlushException.class);
    assertThat(report.getFailureCount()).isEqualTo(1_500);
    assertThat(report.getFailures()).hasSize(1_500);
    assertThat(listFailedKeys(client.flush())).isEmpty();
  }

  @Test
  void failureAfterAPendingFlushRemainsForOtherThreads() {
    var flush = flushBatch("b");
    writeRows("");

    assertThat(listFailedKeys(flush)).isEmpty();
    assertThat(listFailedKeys(callOnNewThread(client::flush))).containsExactly("");
  }

  static List<Consumer<CompletableFuture<Void>>> createAbortedWaits() {
    return List.of(
        flush -> flush.cancel(false),
        flush -> assertTimeout(flush),
        flush -> assertTimeout(flush.thenRun(() -> {}).thenRun(() -> {})),
        flush -> assertTimeout(flush.whenComplete((value, failure) -> {})),
        flush -> flush.thenRun(() -> {}).cancel(false),
        flush -> flush.thenRun(() -> {}).completeOnTimeout(null, 1, NANOSECONDS).join(),
        flush ->
            assertThatThrownBy(flush.copy().orTimeout(1, NANOSECONDS)::join)
                .hasCauseInstanceOf(TimeoutException.class));
  }

  @ParameterizedTest
  @MethodSource("createAbortedWaits")
  void abortedWaitLeavesTheFailuresToTheNextFlush(Consumer<CompletableFuture<Void>> abortedWait) {
    abortedWait.accept(flushBatch("a1"));
    abortedWait.accept(flushBatch("a2"));
    test.simulation.runFor(ofSeconds(1));

    assertThat(listAndDismissFailedKeys(client.flush())).containsExactlyInAnyOrder("a1", "a2");
    assertThat(listFailedKeys(client.close(ofSeconds(1)))).isEmpty();
  }

  @Test
  void timeoutThatDoesNotElapseRetrievesNoFailure() {
    var limited = flushBatch("a1").orTimeout(1, DAYS).thenRun(() -> {});
    var defaulted = flushBatch("a2").thenRun(() -> {}).completeOnTimeout(null, 1, DAYS);
    test.simulation.runFor(ofSeconds(1));

    assertThat(List.of(limited, defaulted)).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(listFailedKeys(client.close(ofSeconds(1)))).containsExactlyInAnyOrder("a1", "a2");
  }

  @Test
  void joinOfAStageThatATimerCompletedRetrievesNoFailure() {
    CompletableFuture<Void> timer = new CompletableFuture<>();
    var flush = flushBatch("a");
    var either = flush.applyToEither(timer, unused -> true);
    timer.complete(null);
    either.join();
    test.simulation.runFor(ofSeconds(1));
    assertThat(flush.isCompletedExceptionally()).isTrue();

    List<String> failedKeys = listFailedKeys(client.close(ofSeconds(1)));

    assertThat(failedKeys).containsExactly("a");
  }

  @Test
  void closeReportsTheFailuresThatNobodyDismissed() {
    assertTimeout(CompletableFuture.allOf(flushBatch("a1"), flushBatch("a2").thenRun(() -> {})));
    var joined = flushBatch("a3");
    var handled = flushBatch("a4").thenRun(() -> {}).exceptionally(failure -> null);
    test.simulation.runFor(ofSeconds(1));
    assertThatThrownBy(joined::join).hasCauseInstanceOf(FlushException.class);
    dismissFailures(flushBatch("a6"));
    writeRows("a5");

    assertThat(handled).isCompleted();
    assertThat(listFailedKeys(client.close(ofSeconds(1))))
        .containsExactlyInAnyOrder("a1", "a2", "a3", "a4", "a5");
    assertThat(listFailedKeys(client.close(ofSeconds(1)))).isEmpty();
  }

  @Test
  void flushInAListenerDoesNotConsumeTheFailuresOfTheCallingThread() {
    List<String> keys = new ArrayList<>();
    client =
        test.connect(
            test.configure()
                .failureListener(
                    failure -> {
                      keys.add(getKey(failure));
                      if (getKey(failure).isEmpty()) {
                        var unused = client.flush().exceptionally(report -> null);
                      }
                    }));
    writeRows("a", "");
    test.simulation.runFor(ofSeconds(1));

    assertThat(keys).containsExactly("", "a");
    assertThat(listFailedKeys(client.flush())).containsExactly("", "a");
  }

  @Test
  void flushInANestedListenerDoesNotConsumeTheFailuresOfTheOuterOne() {
    List<CompletableFuture<Void>> flushes = new ArrayList<>();
    AtomicInteger callCount = new AtomicInteger();
    client =
        test.connect(
            test.configure()
                .failureListener(
                    failure -> {
                      if (callCount.incrementAndGet() == 1) {
                        writeRows("");
                      }
                      flushes.add(client.flush());
                    }));
    writeRows("");
    test.simulation.runFor(ofSeconds(1));

    assertThat(flushes).hasSize(2);
    assertThat(listFailedKeys(flushes.get(1))).contains("");
  }

  @Test
  void pipelinedFlushesListFailuresOfSeveralMebibytes() {
    var flushes = List.of(flushLargeBatch(), flushLargeBatch(), flushLargeBatch());

    assertThat(flushes).allSatisfy(flush -> assertThat(listFailedKeys(flush)).hasSize(4));
  }

  @Test
  void flushAfterATimeoutListsFailuresOfSeveralMebibytes() {
    assertTimeout(flushLargeBatch());
    assertTimeout(flushLargeBatch());

    assertThat(listFailedKeys(client.flush())).hasSize(8);
  }

  private CompletableFuture<Void> flushLargeBatch() {
    writeInvalidRows(4, 1 << 20);
    return client.flush();
  }

  static List<Mutation> createLargeMutations() {
    byte[] key = {'a'};
    byte[] value = new byte[8 << 20];
    return List.of(
        new Put("t", key).add("c", value),
        new RowMutations("t", key).add(new Put("t", key).add("c", value)),
        new Delete("t", key).condition(Condition.isEqual("c", value)),
        new Delete("t", key).addRange(new byte[0], value));
  }

  @ParameterizedTest
  @MethodSource("createLargeMutations")
  void listOfFailuresIsBoundedInBytes(Mutation mutation) {
    test.await(client.close(ofSeconds(1)));
    for (int index = 0; index < 12; index++) {
      var unused = client.write(mutation);
    }

    FlushException report = test.awaitFailure(client.flush(), FlushException.class);

    assertThat(report.getFailureCount()).isEqualTo(12);
    assertThat(report.getFailures()).hasSize(8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shortListFailsLaterFlushesUntilDismissedUnlessAListenerHasAllFailures(boolean hasListener) {
    if (hasListener) {
      client = test.connect(test.configure().failureListener(failure -> {}));
    }
    writeInvalidRows(10, 8 << 20);
    FlushException report = test.awaitFailure(client.flush(), FlushException.class);
    var laterFlushes = List.of(flushBatch("b"), callOnNewThread(client::flush));
    test.simulation.runFor(ofSeconds(1));

    assertThat(report.getFailures()).hasSize(8);
    assertThat(laterFlushes).allMatch(flush -> flush.isCompletedExceptionally() != hasListener);
    client.getFailureLog().dismissFailures(report);
    assertThat(listFailedKeys(client.close(ofSeconds(1)))).isEmpty();
  }

  @Test
  void undismissedFailuresAreCountedButShortenNoLaterList() {
    for (int index = 0; index < 20; index++) {
      writeInvalidRows(1, 8 << 20);
      assertThat(listFailedKeys(client.flush())).hasSize(1);
    }

    FlushException report = test.awaitFailure(client.close(ofSeconds(1)), FlushException.class);

    assertThat(report.getFailureCount()).isEqualTo(20);
    assertThat(report.getFailures()).hasSize(8);
  }

  @Test
  void unlistedFailuresOfManyBatchesAndThreadsAreCountedExactly() {
    client = test.connect(test.configure().failureListener(failure -> {}));
    writeInvalidRows(8, 8 << 20);
    List<CompletableFuture<Void>> flushes = new ArrayList<>(List.of(client.flush()));
    for (int index = 0; index < 1_500; index++) {
      flushes.add(flushBatch("", ""));
      var unused = callOnNewThread(() -> client.write(createIncrement("")));
    }

    assertThat(flushes.stream().map(flush -> test.awaitFailure(flush, FlushException.class)))
        .extracting(FlushException::getFailureCount)
        .startsWith(8L + 1_500)
        .filteredOn(count -> count == 2)
        .hasSize(1_500);
    assertThat(
            test.awaitFailure(client.close(ofSeconds(1)), FlushException.class).getFailureCount())
        .isEqualTo(8 + 3 * 1_500);
  }

  @Test
  void dismissalOfATimedOutFlushTakesNoLaterFailure() {
    writeRows("");
    var timedOut =
        callOnNewThread(
            () -> {
              var flush = client.flush();
              assertTimeout(flush);
              return flush;
            });
    FlushException report = test.awaitFailure(timedOut, FlushException.class);
    writeRows("a");
    test.simulation.runFor(ofSeconds(1));

    client.getFailureLog().dismissFailures(report);

    assertThat(listFailedKeys(callOnNewThread(() -> client.close(ofSeconds(1)))))
        .containsExactly("a");
  }

  @Test
  void flushOfAWriterDoesNotWaitForTheSlowRangeOfAnother() {
    test.warmUp(client);
    test.getServer(0).replyDelay = ofSeconds(2);
    FailureOwner slow = client.getFailureLog().createWriterOwner(this);
    FailureOwner fast = client.getFailureLog().createWriterOwner(this);
    var slowWrite = writeRow(slow, createIncrement("a"));
    var fastWrite = writeRow(fast, createIncrement("b"));
    var slowFlush = client.flush(slow);
    var fastFlush = client.flush(fast);
    var unused = writeRow(fast, createIncrement("a"));

    assertThat(test.measureWait(fastFlush)).isLessThan(ofMillis(100));
    assertThat(fastWrite).isCompleted();
    assertThat(slowFlush).isNotDone();
    assertThat(listFailedKeys(slowFlush)).containsExactly("a");
    assertThat(slowWrite).isDone();
  }

  @Test
  void flushOfAWriterWaitsForTheRepetitionThatItDuplicates() {
    Mutation copy = test.awaitFailure(client.write(createIncrement("a"))).getMutation();
    test.getServer(0).replyDelay = ofSeconds(2);
    FailureOwner writer = client.getFailureLog().createWriterOwner(this);
    var unusedRepetition = client.write(copy);
    var unusedDuplicate = writeRow(writer, copy);

    assertThat(listFailedKeys(client.flush(writer))).containsExactly("a");
  }

  private CompletableFuture<WriteResult> writeRow(FailureOwner owner, Mutation mutation) {
    return client.addWrite(owner, mutation, /* mayExceedCapacity= */ true, PendingWrite.NO_EXPIRY);
  }

  private void writeInvalidRows(int rowCount, int valueBytes) {
    for (int index = 0; index < rowCount; index++) {
      var unused = client.write(new Put("t", new byte[0]).add("c", new byte[valueBytes]));
    }
  }

  private static <T> T callOnNewThread(Supplier<T> call) {
    return CompletableFuture.supplyAsync(call, task -> new Thread(task).start()).join();
  }

  private List<String> listAndDismissFailedKeys(CompletableFuture<Void> flush) {
    List<String> keys = listFailedKeys(flush);
    if (!keys.isEmpty()) {
      dismissFailures(flush);
    }
    return keys;
  }

  private void dismissFailures(CompletableFuture<Void> flush) {
    client.getFailureLog().dismissFailures(test.awaitFailure(flush, FlushException.class));
  }

  private static void assertTimeout(CompletableFuture<?> future) {
    assertThatThrownBy(() -> future.get(1, NANOSECONDS)).isInstanceOf(TimeoutException.class);
  }

  private void writeRows(String... keys) {
    for (String key : keys) {
      var unused = client.write(createIncrement(key));
    }
  }

  private CompletableFuture<Void> flushBatch(String... keys) {
    writeRows(keys);
    return client.flush();
  }

  private List<String> listFailedKeys(CompletableFuture<Void> flush) {
    Throwable thrown = test.await(flush.handle((value, failure) -> failure));
    if (thrown == null) {
      return List.of();
    }
    FlushException report = (FlushException) Throwables.getRootCause(thrown);
    assertThat(report.getFailureCount()).isEqualTo(report.getFailures().size());
    return report.getFailures().stream().map(FlushReportTest::getKey).toList();
  }

  private static String getKey(WriteException failure) {
    return new String(failure.getMutation().getRowKey(), UTF_8);
  }
}
