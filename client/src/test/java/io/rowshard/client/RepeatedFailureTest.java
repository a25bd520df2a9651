package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.createIncrement;
import static io.rowshard.client.ClientSimulation.createPut;
import static io.rowshard.client.ClientSimulation.encode;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.protocol.client.WriteOutcome;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The effect of repeating a failed write that one or two flushes have listed. */
final class RepeatedFailureTest {
  private final ClientSimulation test = new ClientSimulation(1);
  private final ClientCore client = test.connect(test.configure().bufferBytes(1 << 20));
  private final Increment original = createIncrement("a");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repetitionForEachListingAppliesOnce(boolean isFirstFinished) {
    Mutation copy = listFailureTwice();
    var first = client.write(copy);
    if (isFirstFinished) {
      test.await(first);
    }

    assertThat(writeAndGetCount(copy)).isOne();
    assertThat(writeAndGetCount(copy)).as("a write beyond the listings").isOne();
  }

  @Test
  void secondWriteOfACopyIsADuplicate() {
    writeDeniedIncrement();
    Mutation copy = getListedMutation(client.flush());
    test.getServer(0).refusal = null;

    assertThat(test.await(client.write(copy)).isDuplicate()).isFalse();
    assertThat(test.await(client.write(copy)).isDuplicate()).isTrue();
    assertThat(test.getCounter("a")).isOne();
  }

  @Test
  void reusedOriginalAndModifiedCopyAreIndependentWrites() {
    Increment copy = (Increment) listFailureTwice();

    assertThat(writeAndGetCount(copy)).isOne();
    assertThat(writeAndGetCount(original)).isEqualTo(2);
    assertThat(writeAndGetCount(copy.add("other", 1))).isEqualTo(3);
    assertThat(writeAndGetCount(copy)).isEqualTo(4);
    assertThat(writeAndGetCount(copy)).isEqualTo(5);
  }

  @Test
  void modifiedCopyStaysANewWriteIfItsValueReturns() {
    Put copy = (Put) listFailureTwice(createPut("a", "on"));

    for (String value : List.of("on", "off", "on", "off")) {
      assertThat(test.await(client.write(copy.add("c", encode(value)))).isDuplicate()).isFalse();
      assertThat(test.cluster.getCell("t", "a", "c")).isEqualTo(encode(value));
    }
  }

  @Test
  void copyWithAModifiedArrayStaysANewWriteIfItsValueReturns() {
    Mutation copy = listFailureTwice(createPut("a", "0"));

    for (byte value : encode("0101")) {
      copy.getValue(0)[0] = value;
      test.await(client.write(copy));
      assertThat(test.cluster.getCell("t", "a", "c")).containsExactly(value);
    }
  }

  @ParameterizedTest
  @MethodSource("listModifications")
  <M extends Mutation> void eachModificationMakesACopyANewWrite(M mutation, Consumer<M> modifier) {
    @SuppressWarnings("unchecked")
    M copy = (M) listFailureTwice(mutation);
    test.getServer(0).refusal = WriteOutcome.DENIED;
    modifier.accept(copy);

    var first = client.write(copy);
    var second = client.write(copy);

    assertThat(test.awaitFailure(first)).isNotSameAs(test.awaitFailure(second));
  }

  private static List<Arguments> listModifications() {
    byte[] key = encode("a");
    Supplier<RowMutations> row = () -> new RowMutations("t", key).add(createPut("a", "v"));
    return List.of(
        createModification(createPut("a", "v"), put -> put.add("c", encode("v"))),
        createModification(createPut("a", "v"), put -> put.timestamp(1)),
        createModification(createPut("a", "v"), put -> put.condition(Condition.isAbsent("c"))),
        createModification(createPut("a", "v"), put -> put.getRowKey()[0]++),
        createModification(
            createPut("a", "v").condition(Condition.isAbsent("c")),
            put -> put.condition(Condition.isPresent("c"))),
        createModification(createIncrement("a"), increment -> increment.add("n", 0)),
        createModification(createIncrement("a"), increment -> increment.idempotencyKey(key)),
        createModification(
            createIncrement("a").idempotencyKey(key),
            increment -> increment.idempotencyKey(key, 1)),
        createModification(createIncrement("a"), Increment::returnCells),
        createModification(new Delete("t", key), delete -> delete.add("c")),
        createModification(new Delete("t", key), delete -> delete.addRange(key, key)),
        createModification(new Delete("t", key), delete -> delete.maxTimestamp(1)),
        createModification(
            new Delete("t", key).maxTimestamp(1), delete -> delete.exactTimestamp(1)),
        createModification(row.get(), steps -> steps.add(new Delete("t", key))),
        createModification(row.get(), steps -> ((Put) steps.getMutations().get(0)).timestamp(1)),
        createModification(row.get(), RowMutations::useDeleteMarkers),
        createModification(row.get(), RowMutations::keepFutureTimestamps));
  }

  private static <M extends Mutation> Arguments createModification(
      M mutation, Consumer<M> modifier) {
    return Arguments.of(mutation, modifier);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void copyOfAnUnknownWriteIsSentOnlyIfResolvedAsNotApplied(boolean isCopy, boolean isSaved) {
    WriteException unknown = writeWithoutReply(isCopy ? listFailureTwice() : original, isSaved);
    Mutation copy = unknown.getMutation();

    assertThat(test.awaitFailure(client.write(copy))).isSameAs(unknown);
    assertThat(test.await(client.resolve(unknown)))
        .isEqualTo(isSaved ? WriteStatus.SAVED : WriteStatus.NOT_APPLIED);
    var last = client.write(copy);
    test.measureWait(last);

    assertThat(last.isCompletedExceptionally()).isEqualTo(isSaved);
    assertThat(test.getCounter("a")).isOne();
  }

  @ParameterizedTest
  @MethodSource("listRepeatableWrites")
  void copyOfAnUnknownWriteIsSentIfItIsSafeToRepeatOrHasAKey(Mutation mutation) {
    Mutation copy = listFailureTwice(mutation);
    Mutation secondCopy = writeWithoutReply(copy, /* isSaved= */ false).getMutation();
    Mutation unknownCopy = writeWithoutReply(mutation, /* isSaved= */ false).getMutation();
    test.getServer(0).refusal = WriteOutcome.DENIED;

    assertThat(List.of(copy, secondCopy, unknownCopy))
        .extracting(repeated -> test.awaitFailure(client.write(repeated)).getCode())
        .containsOnly(ErrorCode.REFUSED);
  }

  private static List<Mutation> listRepeatableWrites() {
    byte[] key = encode("a");
    return List.of(
        createPut("a", "v"),
        createPut("a", "v").add("c", 7, key),
        new Delete("t", key),
        new Delete("t", key).maxTimestamp(7),
        new Delete("t", key).add("c").exactTimestamp(7),
        createIncrement("a").idempotencyKey(key));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedRepetitionFailsBothFlushesAndIsRepeatedOnce(boolean isFirstFinished) {
    Mutation copy = listFailureTwice();
    test.getServer(0).refusal = WriteOutcome.DENIED;
    var otherFlush = writeAndFlushOnOtherThread(copy);
    if (isFirstFinished) {
      test.simulation.runFor(ofSeconds(1));
    }
    var joined = client.write(copy);
    Mutation ownCopy = getListedMutation(client.flush());
    test.getServer(0).refusal = null;

    assertThat(joined).isCompletedExceptionally();
    assertThat(writeAndGetCount(ownCopy)).isOne();
    assertThat(writeAndGetCount(getListedMutation(otherFlush, isFirstFinished ? 1 : 2))).isOne();
    test.await(client.close(ofSeconds(1)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void retriesOfOneCopyApplyOnce(int failedAttemptCount) {
    Mutation copy = listFailureTwice();
    test.getServer(0).refusal = WriteOutcome.DENIED;
    for (int i = 0; i < failedAttemptCount; i++) {
      assertThat(test.awaitFailure(client.write(copy)).getStatus())
          .isEqualTo(WriteStatus.NOT_APPLIED);
    }
    test.getServer(0).refusal = null;

    assertThat(writeAndGetCount(copy)).isOne();
    assertThat(writeAndGetCount(copy)).isOne();
    assertThat(writeAndGetCount(copy)).as("a write beyond the listings").isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retriesOfTheFirstAndSecondCopyApplyOnce(boolean isFirstCopyEarlier) {
    Mutation copy = listFailureTwice();
    test.getServer(0).refusal = WriteOutcome.DENIED;
    var unused = client.write(copy);
    Mutation secondCopy = test.awaitFailure(client.write(copy)).getMutation();
    test.getServer(0).refusal = null;

    assertThat(writeAndGetCount(isFirstCopyEarlier ? copy : secondCopy)).isOne();
    assertThat(writeAndGetCount(isFirstCopyEarlier ? secondCopy : copy)).isOne();
  }

  @Test
  void failedWritesOfACopyThatWasListedOnceAreRepeatedOnce() {
    writeDeniedIncrement();
    Mutation copy = getListedMutation(client.flush());
    WriteException first = test.awaitFailure(client.write(copy));
    WriteException second = test.awaitFailure(client.write(copy));
    test.getServer(0).refusal = null;

    assertThat(writeAndGetCount(first.getMutation())).isOne();
    assertThat(writeAndGetCount(second.getMutation())).isOne();
  }

  @Test
  void lateRepetitionJoinsTheLatestOne() {
    Mutation copy = listFailureTwice();
    test.getServer(0).refusal = WriteOutcome.DENIED;
    Mutation secondCopy = getListedMutation(writeAndFlushOnOtherThread(copy));
    test.getServer(0).refusal = null;

    assertThat(writeAndGetCount(secondCopy)).isOne();
    assertThat(writeAndGetCount(copy)).isOne();
  }

  @Test
  void repetitionThatAFullBufferRefusedIsRepeatedOnce() {
    Mutation copy = listFailureTwice();
    var large = client.write(new Put("t", new byte[] {'b'}).add("c", new byte[1 << 20]));
    WriteException first = test.awaitFailure(client.tryWrite(copy));
    WriteException second = test.awaitFailure(client.tryWrite(copy));
    test.await(large);

    assertThat(second.getCode()).isEqualTo(ErrorCode.BUFFER_FULL);
    assertThat(writeAndGetCount(first.getMutation())).isOne();
    assertThat(writeAndGetCount(second.getMutation())).isOne();
  }

  @Test
  void rebuiltMutationIsANewWrite() {
    Mutation copy = listFailureTwice();
    test.await(client.write(copy));

    assertThat(writeAndGetCount(new Increment("t", copy.getRowKey()).add("n", 1))).isEqualTo(2);
  }

  @Test
  void secondRepetitionOfAPutReplacesNoLaterWrite() {
    Mutation copy = listFailureTwice(createPut("a", "repeated"));
    test.await(writeAndFlushOnOtherThread(copy));
    test.await(client.write(createPut("a", "later")));

    assertThat(test.await(client.write(copy)).isDuplicate()).isTrue();
    assertThat(test.cluster.getCell("t", "a", "c")).isEqualTo(encode("later"));
  }

  /** Each bit of {@code schedule} chooses the recipient that repeats its next failure. */
  @ParameterizedTest
  @ValueSource(
      ints = {
        0b000111, 0b001011, 0b001101, 0b001110, 0b010011, 0b010101, 0b010110, 0b011001, 0b011010,
        0b011100
      })
  void interleavedRecipientsGetTheResultOfOnePass(int schedule) {
    List<Mutation> copies =
        List.of(
            listFailureTwice(new Increment("t", encode("a")).add("n", 10)),
            listFailureTwice(new Delete("t", encode("a"))),
            listFailureTwice());
    int[] nextIndexes = new int[2];

    for (int step = 0; step < 2 * copies.size(); step++) {
      var unused = client.write(copies.get(nextIndexes[schedule >> step & 1]++));
    }

    test.await(client.flush());
    assertThat(test.getCounter("a")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedPutOfAnotherColumnAndIncrementLeaveOne(boolean isPutACopy) {
    Mutation put = isPutACopy ? listFailureTwice(createPut("a", "value")) : createPut("a", "value");
    Mutation copy = listFailureTwice();

    for (int i = 0; i < 2; i++) {
      var unusedPut = client.write(put);
      var unusedIncrement = client.write(copy);
    }

    test.await(client.flush());
    assertThat(test.getCounter("a")).isOne();
  }

  @ParameterizedTest
  @MethodSource("listWritesThatKeepTheCounter")
  void duplicateFollowsAWriteThatKeepsTheCounter(Mutation write) {
    Mutation copy = listFailureTwice(createIncrement("a").add("today", 1));
    test.await(client.write(copy));

    var unused = client.write(write);
    var duplicate = client.write(copy);

    assertThat(duplicate).isCompletedWithValueMatching(WriteResult::isDuplicate);
  }

  private static List<Mutation> listWritesThatKeepTheCounter() {
    byte[] zero = new byte[Long.BYTES];
    return List.of(
        new Delete("t", encode("a")).addRange(encode("event:0"), encode("event:5")),
        new Delete("t", encode("a")).maxTimestamp(1),
        new Put("t", encode("a"))
            .add("n", zero)
            .add("today", zero)
            .condition(Condition.isAbsent("n")),
        new Put("t", encode("a")).add("today", zero));
  }

  @ParameterizedTest
  @MethodSource("listResets")
  void duplicateDoesNotUndoALaterReset(Mutation reset) {
    Mutation copy = listFailureTwice(createIncrement("a").add("total", 1));
    test.await(client.write(copy));
    test.await(client.write(reset));

    assertThat(test.await(client.write(copy)).isDuplicate()).isTrue();
    assertThat(test.getCounter("a")).isZero();
  }

  private static List<Mutation> listResets() {
    byte[] zero = new byte[Long.BYTES];
    return List.of(
        new Delete("t", encode("a")),
        new Put("t", encode("a")).add("n", zero),
        new Put("t", encode("a")).add("n", zero).add("total", zero));
  }

  @Test
  void duplicateSucceedsAfterIncrementsAndWritesToOtherRows() {
    Mutation copy = listFailureTwice();
    test.await(client.write(copy));
    test.await(client.write(createIncrement("a")));
    test.await(client.write(createPut("b", "value")));

    assertThat(test.await(client.write(copy)).isDuplicate()).isTrue();
    assertThat(test.getCounter("a")).isEqualTo(2);
  }

  @Test
  void copyOfAFutureAndOfAnotherThreadsFlushAppliesOnce() {
    test.getServer(0).refusal = WriteOutcome.DENIED;
    Mutation copy = test.awaitFailure(client.write(original)).getMutation();
    test.getServer(0).refusal = null;
    Mutation listed = getListedMutation(writeAndFlushOnOtherThread(createPut("b", "value")));

    assertThat(writeAndGetCount(listed)).isOne();
    assertThat(writeAndGetCount(copy)).isOne();
  }

  @Test
  void listingAfterAFailedAndASavedRepetitionAppliesOnce() {
    test.getServer(0).refusal = WriteOutcome.DENIED;
    Mutation copy = test.awaitFailure(client.write(original)).getMutation();
    test.awaitFailure(writeAndFlushOnOtherThread(copy), FlushException.class);
    test.getServer(0).refusal = null;
    test.await(writeAndFlushOnOtherThread(copy));

    assertThat(writeAndGetCount(getListedMutation(client.flush()))).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unknownRepetitionIsReplacedOnlyIfResolvedAsNotApplied(boolean isSaved) {
    Mutation copy = listFailureTwice();
    WriteException unknown = writeWithoutReply(copy, isSaved);

    assertThat(test.awaitFailure(client.write(copy))).isSameAs(unknown);
    assertThat(test.await(client.resolve(unknown)))
        .isEqualTo(isSaved ? WriteStatus.SAVED : WriteStatus.NOT_APPLIED);
    var last = client.write(copy);
    test.measureWait(last);

    assertThat(last.isCompletedExceptionally()).isEqualTo(isSaved);
    assertThat(test.getCounter("a")).isOne();
  }

  @Test
  void unknownRepetitionOfAPutIsReplaced() {
    Mutation copy = listFailureTwice(createPut("a", "value"));
    writeWithoutReply(copy, /* isSaved= */ false);

    assertThat(test.await(client.write(copy)).isDuplicate()).isFalse();
    assertThat(test.cluster.getCell("t", "a", "c")).isEqualTo(encode("value"));
  }

  @Test
  void eachClientSavesACopyOnce() {
    Mutation copy = listFailureTwice();
    ClientCore otherClient = test.connect();

    for (int i = 0; i < 2; i++) {
      test.await(client.write(copy));
      test.await(otherClient.write(copy));
    }

    assertThat(test.getCounter("a")).isEqualTo(2);
  }

  private WriteException writeWithoutReply(Mutation mutation, boolean isSaved) {
    FakeServer server = test.getServer(0);
    server.dropsRequests = !isSaved;
    server.replyFilter = answers -> null;
    WriteException failure = test.awaitFailure(client.write(mutation));
    assertThat(failure.getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    server.dropsRequests = false;
    server.replyFilter = answers -> answers;
    return failure;
  }

  private void writeDeniedIncrement() {
    test.getServer(0).refusal = WriteOutcome.DENIED;
    var unused = client.write(original);
  }

  private Mutation listFailureTwice() {
    return listFailureTwice(original);
  }

  private Mutation listFailureTwice(Mutation mutation) {
    test.getServer(0).refusal = WriteOutcome.DENIED;
    var unused = client.write(mutation);
    var timedOut = client.flush();
    assertThatThrownBy(() -> timedOut.get(1, NANOSECONDS)).isInstanceOf(TimeoutException.class);
    Mutation copy =
        test.awaitFailure(timedOut, FlushException.class).getFailures().get(0).getMutation();
    assertThat(getListedMutation(client.flush())).isSameAs(copy);
    test.getServer(0).refusal = null;
    return copy;
  }

  private CompletableFuture<Void> writeAndFlushOnOtherThread(Mutation mutation) {
    CompletableFuture<CompletableFuture<Void>> flush = new CompletableFuture<>();
    new Thread(
            () -> {
              var unused = client.write(mutation);
              flush.complete(client.flush());
            })
        .start();
    return flush.join();
  }

  private Mutation getListedMutation(CompletableFuture<Void> flush) {
    return getListedMutation(flush, 1);
  }

  /** A duplicate is a further failed write, with the exception of its repetition. */
  private Mutation getListedMutation(CompletableFuture<Void> flush, int failedWriteCount) {
    FlushException report = test.awaitFailure(flush, FlushException.class);
    client.getFailureLog().dismissFailures(report);
    assertThat(report.getFailures()).hasSize(failedWriteCount);
    return Iterables.getOnlyElement(Set.copyOf(report.getFailures())).getMutation();
  }

  private long writeAndGetCount(Mutation mutation) {
    long count = test.await(client.write(mutation)).getLong("n");
    assertThat(test.getCounter("a")).isEqualTo(count);
    return count;
  }
}
