package io.rowshard.client.internal.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.OverflowPolicy;
import io.rowshard.client.WriteResult;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class PendingWriteTrackerTest {
  private final WriteFixture fixture = new WriteFixture(OverflowPolicy.BLOCK);
  private final PendingWriteTracker tracker = fixture.tracker;
  private final RangeQueue range = fixture.createRange(fixture.createServer(), 1);

  @Test
  void onlyAWriteWithAnUnansweredAttemptFailsAsUnknownAndStaysListed() {
    fixture.startCall(range.server);
    fixture.addRows(range, 1);
    PendingWrite sent = tracker.getOldest();
    PendingWrite unsent = tracker.getNewest();

    tracker.fail(sent, ErrorCode.TIMEOUT, "expired");
    tracker.fail(unsent, ErrorCode.TIMEOUT, "expired");
    fixture.simulation.runUntil(unsent::isDone);

    assertThatThrownBy(sent::join).hasMessageContaining("UNKNOWN");
    assertThatThrownBy(unsent::join).hasMessageContaining("NOT_APPLIED");
    assertThat(range.getUnknownWrites())
        .extracting(write -> write.sequence)
        .containsExactly(sent.sequence);
    assertThat(tracker.takeReleasedBytes()).isEqualTo(2L * WriteFixture.ROW_BYTES);
  }

  @Test
  void flushWaitsForExactlyTheEarlierWrites() {
    AtomicBoolean isFlushed = new AtomicBoolean();
    fixture.addRows(range, 2);
    tracker.addFlush(2, /* writer= */ null, () -> isFlushed.set(true));

    tracker.completeAsSaved(tracker.getOldest().next, WriteResult.EMPTY);
    tracker.finishFlushes();
    assertThat(isFlushed).isFalse();

    tracker.completeAsSaved(tracker.getOldest(), WriteResult.EMPTY);
    tracker.finishFlushes();
    assertThat(isFlushed).isTrue();
  }
}
