package io.rowshard.testing.history;

import static io.rowshard.client.WriteStatus.NOT_APPLIED;
import static io.rowshard.client.WriteStatus.SAVED;
import static io.rowshard.client.WriteStatus.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.RowshardException;
import io.rowshard.client.WriteStatus;
import io.rowshard.testing.history.ReadOperation.ReturnedRow;
import io.rowshard.testing.history.Violation.Kind;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The smallest history for each violation, on every kind of row that can show it. */
class HistoryCheckerTest {
  private final AtomicLong clock = new AtomicLong();
  private final HistoryRecorder recorder = new HistoryRecorder(clock::get);
  private final Session clientA = recorder.openSession(Duration.ofSeconds(30), Duration.ZERO);
  private final Session clientB = recorder.openSession(Duration.ofSeconds(30), Duration.ZERO);
  private RowId row = RowId.create(0, 64, RowKind.COUNTER);

  @ParameterizedTest
  @EnumSource
  void detectsLostWrite(RowKind kind) {
    selectRow(kind);
    completeWrite(clientA, 0, SAVED);
    completeWrite(clientB, 1, SAVED);
    readState(0);
    assertViolations(Kind.LOST_WRITE);
  }

  @ParameterizedTest
  @EnumSource
  void detectsStaleRead(RowKind kind) {
    selectRow(kind);
    completeWrite(clientA, 0, SAVED);
    completeWrite(clientB, 1, UNKNOWN);
    readState(0, 1);
    readState(0);
    assertViolations(Kind.STALE_READ);
  }

  @ParameterizedTest
  @EnumSource
  void detectsReadOfFutureWrite(RowKind kind) {
    selectRow(kind);
    readState(0);
    completeWrite(clientA, 0, SAVED);
    assertViolations(Kind.NOT_LINEARIZABLE);
  }

  @ParameterizedTest
  @EnumSource
  void detectsVisibleWriteThatWasNotApplied(RowKind kind) {
    selectRow(kind);
    recorder.recordResolve(completeWrite(clientA, 0, UNKNOWN), NOT_APPLIED);
    readState(0);
    assertViolations(Kind.NOT_APPLIED_VISIBLE);
  }

  @ParameterizedTest
  @EnumSource
  void detectsMissingWriteThatWasResolvedAsSaved(RowKind kind) {
    selectRow(kind);
    recorder.recordResolve(completeWrite(clientA, 0, UNKNOWN), SAVED);
    readState();
    assertViolations(Kind.LOST_WRITE);
  }

  @ParameterizedTest
  @EnumSource
  void detectsUnknownWriteAfterLaterSavedWriteOfSameClient(RowKind kind) {
    selectRow(kind);
    completeWrite(clientA, 0, UNKNOWN);
    completeWrite(clientA, 1, SAVED);
    readState(1);
    readState(1, 0);
    assertViolations(Kind.CLIENT_ORDER);
  }

  @ParameterizedTest
  @EnumSource
  void acceptsUnknownWriteAfterSavedWriteOfOtherClient(RowKind kind) {
    selectRow(kind);
    completeWrite(clientA, 0, UNKNOWN);
    completeWrite(clientB, 1, SAVED);
    readState(1);
    readState(1, 0);
    assertViolations();
  }

  @ParameterizedTest
  @EnumSource
  void detectsWriteThatWasNeverIssued(RowKind kind) {
    selectRow(kind);
    completeWrite(clientA, 0, SAVED);
    readState(0, 1);
    assertViolations(Kind.CORRUPT_ROW);
  }

  @Test
  void detectsListWhoseOrderChanges() {
    selectRow(RowKind.LIST);
    completeWrite(clientA, 0, UNKNOWN);
    completeWrite(clientB, 1, UNKNOWN);
    readState(0, 1);
    readState(1, 0);
    assertViolations(Kind.NOT_LINEARIZABLE);
  }

  @Test
  void detectsRowThatReappearsAfterUnknownDelete() {
    selectRow(RowKind.REGISTER);
    completeWrite(clientA, 0, SAVED);
    recorder.endWrite(startWrite(clientB, 1, RowWrite.Type.DELETE), UNKNOWN, null);
    readState();
    assertViolations();
    readState(0);
    assertViolations(Kind.STALE_READ);
  }

  @Test
  void detectsUnknownDeleteAfterLaterSavedPutOfSameClient() {
    selectRow(RowKind.REGISTER);
    recorder.endWrite(startWrite(clientA, 0, RowWrite.Type.DELETE), UNKNOWN, null);
    completeWrite(clientA, 1, SAVED);
    readState();
    assertViolations(Kind.LOST_WRITE);
  }

  @Test
  void detectsTwoIncrementsWithSameResult() {
    WriteOperation first = startWrite(clientA, 0, RowWrite.Type.UPDATE);
    WriteOperation second = startWrite(clientB, 1, RowWrite.Type.UPDATE);
    recorder.endWrite(first, SAVED, RowState.ofLastWrite(0b11, 0));
    recorder.endWrite(second, SAVED, RowState.ofLastWrite(0b11, 1));
    assertViolations(Kind.NOT_LINEARIZABLE);
  }

  @Test
  void detectsReplayWithDifferentResult() {
    recorder.endWrite(
        startWrite(clientA, 0, RowWrite.Type.IDEMPOTENT), SAVED, RowState.ofLastWrite(0b01, 0));
    recorder.endWrite(
        startWrite(clientA, 1, RowWrite.Type.UPDATE), SAVED, RowState.ofLastWrite(0b11, 1));
    recorder.endWrite(
        startWrite(clientB, 0, RowWrite.Type.IDEMPOTENT), SAVED, RowState.ofLastWrite(0b01, 0));
    assertViolations();
    recorder.endWrite(
        startWrite(clientB, 0, RowWrite.Type.IDEMPOTENT), SAVED, RowState.ofLastWrite(0b11, 0));
    assertViolations(Kind.WRONG_RESULT);
  }

  @Test
  void requiresOutcomeUnlessClientCrashed() {
    startWrite(clientA, 0, RowWrite.Type.UPDATE);
    assertViolations(Kind.MISSING_OUTCOME);
    recorder.recordCrash(clientA);
    assertViolations();
  }

  @Test
  void requiresTimelyOutcomeUnlessClientWasPaused() {
    WriteOperation write = startWrite(clientA, 0, RowWrite.Type.UPDATE);
    recorder.extendOutcomeTimeout(clientA, Duration.ofSeconds(1));
    clock.set(Duration.ofSeconds(31).toNanos());
    recorder.endWrite(write, UNKNOWN, null);
    assertViolations();

    WriteOperation writeAfterPause = startWrite(clientA, 1, RowWrite.Type.UPDATE);
    clock.addAndGet(Duration.ofSeconds(31).toNanos());
    recorder.endWrite(writeAfterPause, UNKNOWN, null);
    assertViolations(Kind.LATE_OUTCOME);
  }

  @Test
  void pauseDoesNotPermitALateWrite() {
    WriteOperation write = startWrite(clientA, 0, RowWrite.Type.UPDATE);
    recorder.extendOutcomeTimeout(clientA, Duration.ofSeconds(40));
    clock.set(Duration.ofSeconds(40).toNanos());
    readState();
    recorder.endWrite(write, UNKNOWN, null);
    readState(0);
    assertViolations(Kind.LATE_WRITE);
  }

  @ParameterizedTest
  @CsvSource({"32000, false", "32001, true"})
  void writeMayApplyForTwoSecondsWhateverTheSchedulingMargin(long missMillis, boolean isLate) {
    completeWrite(recorder.openSession(Duration.ofSeconds(30), Duration.ofSeconds(20)), 0, UNKNOWN);
    clock.set(Duration.ofMillis(missMillis).toNanos());
    readState();
    readState(0);
    assertViolations(isLate ? new Kind[] {Kind.LATE_WRITE} : new Kind[0]);
  }

  @Test
  void wrongClocksExcuseOnlyTheLateWritesThatTheyOverlap() {
    completeWrite(clientA, 0, UNKNOWN);
    clock.addAndGet(Duration.ofSeconds(40).toNanos());
    readState();
    recorder.recordWrongClocks();
    recorder.recordCorrectClocks(Duration.ZERO);
    clock.incrementAndGet();
    readState(0);
    assertViolations();

    completeWrite(clientA, 1, UNKNOWN);
    clock.addAndGet(Duration.ofSeconds(40).toNanos());
    readState(0);
    readState(0, 1);
    clock.incrementAndGet();
    recorder.recordWrongClocks();
    assertViolations(Kind.LATE_WRITE);
  }

  @ParameterizedTest
  @CsvSource({"0, 39, false", "0, 41, true", "20, 52, false", "20, 53, true"})
  void correctedClocksExtendADeadlineOnlyByTheirLead(
      long leadSeconds, long missSeconds, boolean isLate) {
    recorder.recordWrongClocks();
    completeWrite(clientA, 0, UNKNOWN);
    clock.set(Duration.ofSeconds(39).toNanos());
    readState();
    recorder.recordCorrectClocks(Duration.ofSeconds(leadSeconds));
    clock.set(Duration.ofSeconds(missSeconds).toNanos());
    readState();
    readState(0);
    assertViolations(isLate ? new Kind[] {Kind.LATE_WRITE} : new Kind[0]);
  }

  @Test
  void blockingOfACallDoesNotPermitALateWrite() {
    WriteOperation write = startWrite(clientA, 0, RowWrite.Type.UPDATE);
    clock.set(Duration.ofSeconds(29).toNanos());
    recorder.recordReturn(write);
    recorder.endWrite(write, UNKNOWN, null);
    clock.set(Duration.ofSeconds(33).toNanos());
    readState();
    readState(0);
    assertViolations(Kind.LATE_WRITE);
  }

  @Test
  void requiresTimelyFailureOfReadUnlessProcessWasPaused() {
    CompletableFuture<Void> get = new CompletableFuture<>();
    CompletableFuture<Void> unused =
        recorder.timeCall(recorder.startRead(clientA, row, row, 1), () -> get);
    clock.set(Duration.ofSeconds(31).toNanos());
    get.completeExceptionally(new RowshardException(ErrorCode.TIMEOUT, "injected"));
    assertViolations(Kind.LATE_OUTCOME);

    recorder.recordPastPause(Duration.ofSeconds(1));
    assertViolations();
  }

  @Test
  void detectsSecondOutcomeAndContradictoryResolve() {
    recorder.endWrite(completeWrite(clientA, 0, NOT_APPLIED), SAVED, null);
    recorder.recordResolve(completeWrite(clientA, 1, NOT_APPLIED), SAVED);
    assertViolations(Kind.INVALID_OUTCOME, Kind.INVALID_OUTCOME);
  }

  @Test
  void countsSavedWritesThatNoReadFollowed() {
    completeWrite(clientA, 0, SAVED);
    readState(0);
    completeWrite(clientA, 1, SAVED);
    assertThat(recorder.checkHistory().statistics().unverifiedWriteCount()).isEqualTo(1);
  }

  private void selectRow(RowKind kind) {
    row = RowId.create(0, 64, kind);
  }

  private WriteOperation startWrite(Session session, int index, RowWrite.Type type) {
    return recorder.startWrite(session, new RowWrite(row, index, type));
  }

  private WriteOperation completeWrite(Session session, int index, WriteStatus status) {
    WriteOperation write = startWrite(session, index, RowWrite.Type.UPDATE);
    recorder.endWrite(write, status, null);
    return write;
  }

  /** Records a get that returns what the given writes produce when applied in this order. */
  private void readState(Integer... writeOrder) {
    ReadOperation read = recorder.startRead(clientB, row, row, 1);
    recorder.endRead(
        read,
        writeOrder.length == 0
            ? List.of()
            : List.of(new ReturnedRow(row, createState(List.of(writeOrder)))));
  }

  private RowState createState(List<Integer> writeOrder) {
    long writeMask = writeOrder.stream().mapToLong(index -> 1L << index).sum();
    int lastIndex = writeOrder.get(writeOrder.size() - 1);
    return switch (row.getKind()) {
      case REGISTER -> RowState.ofLastWrite(1L << lastIndex, lastIndex);
      case WIDE -> RowState.ofLastWrite(writeMask, lastIndex);
      case COUNTER -> new RowState(writeMask, List.of(), null);
      case LIST -> new RowState(writeMask, writeOrder, null);
    };
  }

  private void assertViolations(Kind... expectedKinds) {
    assertThat(recorder.checkHistory().violations())
        .extracting(Violation::kind)
        .containsExactly(expectedKinds);
  }
}
