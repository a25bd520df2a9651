package io.rowshard.client.internal.write;

import static io.rowshard.client.internal.write.WriteFixture.countRows;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.OverflowPolicy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The buffer holds 100 rows. Its timeouts are 0.4 s when it fills, and then 2 s. */
class StallPolicyTest {
  private final WriteFixture fixture = new WriteFixture(OverflowPolicy.FAIL_STALLED);
  private final WriteBuffer buffer = new WriteBuffer(fixture.context, () -> {});
  private final StallPolicy policy = new StallPolicy(fixture.context, buffer, fixture.tracker);
  private final ServerQueue server = fixture.createServer();

  @Test
  void onlyTheNewestRowsOfStalledRangesFailAndInBoundedSteps() {
    RangeQueue stalled = fixture.createRange(server, 80);
    RangeQueue healthy = fixture.createRange(server, 60);
    policy.markStalled(stalled);

    assertThat(policy.failExcessRows(20)).isFalse();
    assertThat(countRows(stalled)).isEqualTo(60);
    assertThat(policy.failExcessRows(20)).isTrue();
    assertThat(countRows(stalled)).isEqualTo(50);
    assertThat(stalled.getHeadSequence()).isEqualTo(1);
    assertThat(countRows(healthy)).isEqualTo(60);
  }

  @Test
  void secondStalledServerTakesItsShareFromTheFirst() {
    RangeQueue first = fixture.createRange(server, 50);
    RangeQueue second = fixture.createRange(fixture.createServer(), 10);
    policy.markStalled(second);
    policy.markStalled(first);

    policy.failExcessRows(100);
    assertThat(List.of(countRows(first), countRows(second))).containsExactly(40L, 10L);

    fixture.addRows(second, 40);
    policy.failExcessRows(100);
    assertThat(List.of(countRows(first), countRows(second))).containsExactly(25L, 25L);
  }

  @Test
  void rowsInFlightDoNotFail() {
    RangeQueue range = fixture.createRange(server, 30);
    int inFlightCount = fixture.startCall(server).writes.size();
    policy.markStalled(range);
    for (int i = 0; i < 9; i++) {
      policy.markStalled(fixture.createRange(fixture.createServer(), 30));
    }

    policy.failExcessRows(1_000);

    assertThat(countRows(range)).isEqualTo(inFlightCount).isBetween(20L, 29L);
  }

  /** Each server gets a request of 20 rows, and has 10 unsent rows. Beyond 200, none is free. */
  @ParameterizedTest
  @CsvSource({"2, 100", "3, 110", "5, 150", "8, 180", "10, 200", "12, 240"})
  void sentRowsBeyondHalfOfTheBufferExtendItUpToTwiceItsSize(
      int serverCount, int expectedRowCount) {
    assertThat(measureCapacityWithStalledServers(serverCount)).isEqualTo(expectedRowCount);
  }

  @Test
  @ExpectedToFail(
      value = "Unanswered rows cannot fail, and healthy ranges get space beside them",
      withExceptions = MultipleFailuresError.class)
  void sentRowsExtendTheBufferByAtMostHalf() {
    int rowCount = measureCapacityWithStalledServers(8);

    assertThat(rowCount).isBetween(150, 180);
    assertSoftly(softly -> softly.assertThat(rowCount).isEqualTo(150));
  }

  /** Returns the number of rows that the buffer admits. */
  private int measureCapacityWithStalledServers(int serverCount) {
    for (int i = 0; i < serverCount; i++) {
      RangeQueue range = fixture.createRange(fixture.createServer(), 20);
      fixture.startCall(range.server);
      fixture.addRows(range, 10);
      policy.markStalled(range);
    }
    policy.markStalled(fixture.createRange(server, 5)); // Within its share, but never sent.

    policy.failExcessRows(1_000);

    int rowCount = 0;
    while (buffer.add(WriteFixture.createWrite(), false) == WriteBuffer.Admission.ACCEPTED) {
      rowCount++;
    }
    return rowCount;
  }

  @Test
  void rangeInAFullBufferStallsAfterTheTimeoutUntilItSavesARowOnTime() {
    RangeQueue range = fixture.createRange(server, 10);
    long enqueueNanos = getNowNanos();

    keepBufferFull(1_900, 0, range);
    assertThat(range.share).isNull();
    RangeQueue younger = fixture.createRange(server, 10);
    keepBufferFull(200, 0, range);
    assertThat(range.share).isNotNull();
    assertThat(younger.share).isNull();

    policy.recordProgress(range, 1, enqueueNanos, getNowNanos());
    assertThat(range.share).isNotNull();
    policy.recordProgress(range, 1, getNowNanos(), getNowNanos());
    assertThat(range.share).isNull();
  }

  @ParameterizedTest
  @CsvSource({"100000, true", "1000000, false"})
  void oldRowsStallARangeOnlyIfItsServerSavesTooLittle(long bytesPerSecond, boolean isStalled) {
    RangeQueue range = fixture.createRange(server, 100);

    keepBufferFull(10_000, bytesPerSecond, range);

    assertThat(countRows(range)).isEqualTo(isStalled ? 50 : 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rangeThatIsLateWhenTheBufferFillsStallsUnlessThisProcessWasPaused(boolean wasPaused) {
    RangeQueue range = fixture.createRange(server, 10);
    fixture.simulation.runFor(ofMillis(500));

    policy.handleFullBuffer(List.of(server), wasPaused ? getNowNanos() : 0, getNowNanos());

    assertThat(range.share == null).isEqualTo(wasPaused);
  }

  private void keepBufferFull(int millis, long savedBytesPerSecond, RangeQueue range) {
    for (int i = 0; i < millis / 100; i++) {
      fixture.simulation.runFor(ofMillis(100));
      policy.recordProgress(
          range, savedBytesPerSecond / 10, range.getHead().enqueueNanos, getNowNanos());
      policy.handleFullBuffer(List.of(server), 0, getNowNanos());
      policy.failExcessRows(100);
    }
  }

  private long getNowNanos() {
    return fixture.context.getNowNanos();
  }
}
