package io.rowshard.testing.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.rowshard.client.CellChange;
import io.rowshard.client.Change;
import io.rowshard.client.StartPosition;
import io.rowshard.protocol.proto.ChangeCursorRecord;
import io.rowshard.testing.history.Violation.Kind;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two consumers have a change at one position. A cell is {@code TYPE:COLUMN:VALUE:TIMESTAMP}. */
final class ChangeCheckerTest {
  private static final String TABLE = "table";
  private static final byte[] KEY = {1};

  /** Neither consumer knows the previous row, so only the comparison of the cells applies. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "value, VALUE:a:x:1, VALUE:a:y:1",
    "column, VALUE:a:x:1, VALUE:b:x:1",
    "timestamp, VALUE:a:x:1, VALUE:a:x:2",
    "cell count, VALUE:a:x:1, VALUE:a:x:1 VALUE:b:x:1",
    "second cell, VALUE:a:x:1 VALUE:b:x:1, VALUE:a:x:1 VALUE:b:y:1",
    "type of put, VALUE:a:x:1, TIMESTAMPED_VALUE:a:x:1",
    "deletion and empty value, DELETION:a::1, VALUE:a::1",
    "deletion and value, DELETION:a::1, VALUE:a:x:1",
    "deleted column, DELETION:a::1, DELETION:b::1",
    "suffixes, SUFFIX:a:y:1, SUFFIX:a:xy:1",
    "value ends with other value, VALUE:a:y:1, VALUE:a:xy:1",
    "suffix and other ending, SUFFIX:a:y:1, VALUE:a:xz:1",
    "suffix is a prefix, SUFFIX:a:x:1, VALUE:a:xy:1",
    "suffix equals value, SUFFIX:a:y:1, VALUE:a:y:1",
    "suffix exceeds value, SUFFIX:a:xy:1, VALUE:a:y:1",
    "suffix and timestamped value, SUFFIX:a:y:1, TIMESTAMPED_VALUE:a:xy:1",
    "column of suffix, SUFFIX:a:y:1, VALUE:b:xy:1",
    "timestamp of suffix, SUFFIX:a:y:1, VALUE:a:xy:2"
  })
  void rejectsDifferentCells(String difference, String cells, String otherCells) {
    assertRejected(createChange(1, false, cells), createChange(1, false, otherCells));
  }

  @Test
  void rejectsADifferentRowDeletion() {
    assertRejected(createChange(1, true, "VALUE:a:x:1"), createChange(1, false, "VALUE:a:x:1"));
  }

  @Test
  void rejectsADifferentPosition() {
    assertRejected(createChange(1, false, "VALUE:a:x:1"), createChange(2, false, "VALUE:a:x:1"));
  }

  @ParameterizedTest
  @CsvSource({
    "VALUE:a:x:1, VALUE:a:x:1",
    "DELETION:a::1, DELETION:a::1",
    "SUFFIX:a:y:1, SUFFIX:a:y:1",
    "SUFFIX:a:y:1, VALUE:a:xy:1",
    "VALUE:a:xy:1, SUFFIX:a:y:1"
  })
  void acceptsBothFormsOfOneWrite(String cells, String otherCells) {
    assertThat(compareChanges(createChange(1, false, cells), createChange(1, false, otherCells)))
        .isEmpty();
  }

  /** The previous value is "x", and the append adds "y". */
  @ParameterizedTest
  @CsvSource({"xy, true", "zy, false", "xyy, false"})
  void requiresTheSameRowIfThePreviousRowIsKnown(String wholeValue, boolean isValid) {
    Change put = createChange(1, false, "VALUE:a:x:1");
    Change append = createChange(2, false, "SUFFIX:a:y:2");
    Change replay = createChange(2, false, "VALUE:a:" + wholeValue + ":2");
    HistoryRecorder recorder = new HistoryRecorder(() -> 0);

    new ChangeChecker(recorder, createWorkload(), TABLE, List.of(append.applyTo(put.applyTo(null))))
        .checkStreams(
            List.of(
                createHistory(recorder, StartPosition.EARLIEST, put, append),
                createHistory(recorder, StartPosition.LATEST, replay)));

    assertThat(listViolationKinds(recorder))
        .isEqualTo(isValid ? List.of() : List.of(Kind.WRONG_CHANGE));
  }

  private static void assertRejected(Change change, Change other) {
    assertThat(compareChanges(change, other)).containsExactly(Kind.WRONG_CHANGE);
    assertThat(compareChanges(other, change)).containsExactly(Kind.WRONG_CHANGE);
  }

  private static List<Kind> compareChanges(Change change, Change other) {
    HistoryRecorder recorder = new HistoryRecorder(() -> 0);
    new ChangeChecker(recorder, createWorkload(), TABLE, List.of())
        .checkStreams(
            Stream.of(change, other)
                .map(each -> createHistory(recorder, StartPosition.LATEST, each))
                .toList());
    return listViolationKinds(recorder);
  }

  /** The workload lacks {@link #TABLE}, so the checker needs no recorded calls. */
  private static WorkloadConfig createWorkload() {
    return new WorkloadConfig(List.of("other"), 1, 1);
  }

  private static List<Kind> listViolationKinds(HistoryRecorder recorder) {
    return recorder.checkHistory().violations().stream().map(Violation::kind).toList();
  }

  private static ChangeHistory createHistory(
      HistoryRecorder recorder, StartPosition start, Change... changes) {
    ChangeHistory history = new ChangeHistory(TABLE, start, recorder, () -> 0);
    history.addBatch(List.of(changes), ChangeCursorRecord.getDefaultInstance(), 0);
    return history;
  }

  private static Change createChange(long position, boolean deletesRow, String cells) {
    return Change.createMutation(
        KEY,
        position,
        /* timestampMillis= */ 1,
        deletesRow,
        Splitter.on(' ').splitToStream(cells).map(ChangeCheckerTest::parseCell).toList());
  }

  private static CellChange parseCell(String cell) {
    List<String> parts = Splitter.on(':').splitToList(cell);
    return new CellChange(
        CellChange.Type.valueOf(parts.get(0)),
        parts.get(1).getBytes(UTF_8),
        parts.get(2).getBytes(UTF_8),
        Long.parseLong(parts.get(3)));
  }
}
