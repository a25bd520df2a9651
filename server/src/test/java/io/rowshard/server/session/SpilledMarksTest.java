package io.rowshard.server.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.server.session.RangeSessions.Now;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class SpilledMarksTest {
  private static final SessionId PUT_CLIENT = new SessionId(1, 1);
  private static final SessionId INCREMENT_CLIENT = new SessionId(2, 2);
  private static final Now START = new Now(0, 0);

  private final RangeSessions sessions = new RangeSessions(new byte[0], START);
  private final byte[] olderCheckpoint;
  private final byte[] checkpoint;

  SpilledMarksTest() throws IOException {
    sessions.advanceSession(PUT_CLIENT, 7, 30_000, START);
    olderCheckpoint = sessions.createCheckpoint(ClusterVersion.LATEST);
    sessions.advanceSession(INCREMENT_CLIENT, 9, 60_000, START);
    sessions.retainOutcome(
        INCREMENT_CLIENT,
        new RetainedOutcome(9, 60_000, WriteOutcome.SAVED, new byte[8], new byte[1]));
    sessions.startSpill();
    checkpoint = sessions.createCheckpoint(ClusterVersion.LATEST);
    sessions.finishSpill();
  }

  @Test
  void spilledMarksAreNeverTakenForAbsent() {
    acknowledgeIncrement();
    sessions.expireSessions(START);
    assertThat(sessions.isEmpty()).isFalse();
    assertThatIllegalStateException().isThrownBy(() -> sessions.getHighestSequence(PUT_CLIENT));
    assertThatIllegalStateException()
        .isThrownBy(() -> sessions.createCheckpoint(ClusterVersion.LATEST));
  }

  @Test
  void reloadRestoresTheMarksAndKeepsTheOutcomes() throws IOException {
    sessions.reloadMarks(checkpoint, START);
    assertThat(sessions.createCheckpoint(ClusterVersion.LATEST)).isEqualTo(checkpoint);
  }

  @Test
  void reloadRestoresNoAcknowledgedOutcome() throws IOException {
    acknowledgeIncrement();
    sessions.reloadMarks(checkpoint, START);
    assertThat(sessions.getHighestSequence(INCREMENT_CLIENT)).isEqualTo(9);
    assertThat(sessions.findOutcome(INCREMENT_CLIENT, 9)).isNull();
  }

  @Test
  void reloadRefusesAnotherCheckpoint() {
    assertThatIOException().isThrownBy(() -> sessions.reloadMarks(olderCheckpoint, START));
    assertThat(sessions.hasUsableMarks()).isFalse();
  }

  @Test
  void reloadKeepsTheMonotonicDeadlines() throws IOException {
    sessions.reloadMarks(checkpoint, new Now(3_600_000, 29_000));
    assertThat(sessions.getHighestSequence(PUT_CLIENT)).isEqualTo(7);
    assertThat(sessions.expireSessions(new Now(3_600_000, 30_000))).isZero();
    assertThat(sessions.expireSessions(new Now(3_600_000, 30_001))).isOne();
  }

  @Test
  void spilledMarksExpireOnlyWhenBothClocksPassTheLatestDeadline() {
    acknowledgeIncrement();
    sessions.expireSessions(new Now(3_600_000, 60_000));
    sessions.expireSessions(new Now(60_000, 3_600_000));
    assertThat(sessions.hasUsableMarks()).isFalse();

    sessions.expireSessions(new Now(60_001, 3_600_000));
    assertThat(sessions.isEmpty()).isTrue();
    assertThat(sessions.getExpiredFloorMillis()).isEqualTo(60_000);
  }

  private void acknowledgeIncrement() {
    assertThat(sessions.acknowledgeOutcomes(INCREMENT_CLIENT, 10, new long[0])).isTrue();
  }
}
