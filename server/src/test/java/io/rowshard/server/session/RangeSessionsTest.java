package io.rowshard.server.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.server.write.MutationRecord;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

final class RangeSessionsTest {
  private static final SessionId CLIENT = new SessionId(1, 2);
  private static final long DEADLINE = 1_030_000;
  private static final RangeSessions.Now START = new RangeSessions.Now(1_000_000, 0);

  private static RangeSessions.Now after(long clusterMillis, long monotonicMillis) {
    return new RangeSessions.Now(START.clusterMillis() + clusterMillis, monotonicMillis);
  }

  private static RangeSessions createSessions(long... outcomeSequences) throws IOException {
    RangeSessions sessions = new RangeSessions(new byte[0], START);
    sessions.advanceSession(CLIENT, 1, DEADLINE, START);
    for (long sequence : outcomeSequences) {
      sessions.advanceSession(CLIENT, sequence, DEADLINE, START);
      sessions.retainOutcome(
          CLIENT,
          new RetainedOutcome(
              sequence,
              DEADLINE,
              WriteOutcome.SAVED,
              Longs.toByteArray(10 * sequence),
              new byte[] {(byte) sequence}));
    }
    return sessions;
  }

  @Test
  void dropsSessionOnlyWhenBothClocksPassItsDeadline() throws IOException {
    RangeSessions sessions = createSessions();
    assertThat(sessions.expireSessions(after(3_600_000, 1_000))).isZero();
    assertThat(sessions.expireSessions(after(1_000, 3_600_000))).isZero();
    assertThat(sessions.isExpired(DEADLINE)).isFalse();

    assertThat(sessions.expireSessions(after(30_001, 30_001))).isOne();
    assertThat(sessions.isExpired(DEADLINE)).isTrue();
    assertThat(sessions.isExpired(DEADLINE + 1)).isFalse();
    assertThat(sessions.getMemoryBytes()).isEqualTo(createSessions().getMemoryBytes());
  }

  @Test
  void acknowledgementKeepsUnknownAndLaterOutcomes() throws IOException {
    RangeSessions sessions = createSessions(2, 3, 4, 5);
    sessions.acknowledgeOutcomes(CLIENT, 5, new long[] {3});
    assertThat(
            LongStream.rangeClosed(1, 6)
                .filter(sequence -> sessions.findOutcome(CLIENT, sequence) != null))
        .containsExactly(3L, 5L);
    assertThat(sessions.hasAllOutcomes(DEADLINE)).isTrue();
  }

  @Property(tries = 200, seed = "1")
  void loggedIntervalsDropTheSameOutcomesAsTheAcknowledgement(@ForAll long seed)
      throws IOException {
    Random random = new Random(seed);
    long[] sequences = random.longs(12, 2, 30).sorted().distinct().toArray();
    long[] unknownSequences = random.longs(1 + random.nextInt(8), 1, 30).sorted().toArray();
    long acknowledgedBelow = random.nextInt(32);
    RangeSessions live = createSessions(sequences);
    RangeSessions replayed = createSessions(sequences);

    replayed.acknowledgeOutcomes(
        CLIENT, Math.min(acknowledgedBelow, unknownSequences[0]), new long[0]);
    replayed.acknowledgeIntervals(
        CLIENT, live.findAcknowledgedIntervals(CLIENT, acknowledgedBelow, unknownSequences));
    live.acknowledgeOutcomes(CLIENT, acknowledgedBelow, unknownSequences);

    assertThat(replayed.createCheckpoint(ClusterVersion.LATEST))
        .isEqualTo(live.createCheckpoint(ClusterVersion.LATEST));
  }

  @Test
  void replaysStoredLogRecordWithAcknowledgedIntervals() throws IOException {
    byte[] stored =
        HexFormat.of()
            .parseHex(
                "00000061000000000000000700000001" // length, rangeId, epoch
                    + "00000000000000010000000000000002" // sessionId
                    + "000000000000000600000000000fb770" // sequence, deadlineMillis
                    + "000000000000000300000000" // acknowledgedBelow, redoLength
                    + "000000000000000600000000000fb7700300000010" // an outcome of kind 3
                    + "00000000000000040000000000000006");
    RangeSessions sessions = createSessions(2, 3, 4, 5, 6);

    assertThat(MutationRecord.replay(List.of(Unpooled.wrappedBuffer(stored)), sessions, START))
        .isEmpty();

    assertThat(
            LongStream.rangeClosed(1, 6)
                .filter(sequence -> sessions.findOutcome(CLIENT, sequence) != null))
        .containsExactly(3L, 6L);
  }

  @Test
  void unacknowledgedOutcomeLastsTenMinutesAndThenRaisesFloor() throws IOException {
    RangeSessions sessions = createSessions(2);
    sessions.expireSessions(after(630_000, 630_000));
    assertThat(sessions.findOutcome(CLIENT, 2)).isNotNull();

    sessions.expireSessions(after(630_001, 630_001));
    RangeSessions restored =
        new RangeSessions(sessions.createCheckpoint(ClusterVersion.LATEST), START);
    assertThat(restored.getHighestSequence(CLIENT)).isZero();
    assertThat(restored.hasAllOutcomes(DEADLINE)).isFalse();
    assertThat(restored.isExpired(DEADLINE)).isTrue();
  }

  @Test
  void hundredThousandShortLivedClientsLeaveNoState() throws IOException {
    RangeSessions sessions = new RangeSessions(new byte[0], START);
    for (int i = 0; i < 100_000; i++) {
      sessions.advanceSession(new SessionId(i, i), 1, DEADLINE, START);
      sessions.retainOutcome(
          new SessionId(i, i),
          new RetainedOutcome(1, DEADLINE, WriteOutcome.SAVED, new byte[8], new byte[1]));
    }
    assertThat(sessions.getMemoryBytes()).isLessThan(48L << 20);
    assertThat(sessions.expireSessions(after(700_000, 700_000))).isEqualTo(100_000);
    assertThat(sessions.getMemoryBytes()).isEqualTo(createSessions().getMemoryBytes());
    assertThat(sessions.createCheckpoint(ClusterVersion.LATEST)).hasSize(17);
  }

  @Property(tries = 100, seed = "1")
  void expiryKeepsExactlyTheLiveSessions(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    RangeSessions sessions = new RangeSessions(new byte[0], START);
    Map<SessionId, Long> expectedDeadlines = new HashMap<>();
    for (long elapsedMillis = 0; elapsedMillis < 200_000; elapsedMillis += 5_000) {
      RangeSessions.Now now = after(elapsedMillis, elapsedMillis);
      for (int i = random.nextInt(200); i > 0; i--) {
        SessionId id = new SessionId(random.nextInt(30), random.nextInt(30));
        long deadlineMillis =
            expectedDeadlines.merge(
                id, now.clusterMillis() + 5_000 + random.nextInt(20_000), Math::max);
        sessions.advanceSession(id, deadlineMillis, deadlineMillis, now);
      }
      sessions.expireSessions(now);
      expectedDeadlines.forEach(
          (id, deadlineMillis) ->
              assertThat(sessions.getHighestSequence(id))
                  .isEqualTo(deadlineMillis < now.clusterMillis() ? 0 : deadlineMillis));
    }
  }

  @Test
  void opensStoredCheckpointOfFormatVersion1() throws IOException {
    byte[] stored =
        HexFormat.of()
            .parseHex(
                "01"
                    + "0000000000000000"
                    + "0000000000000000"
                    + "00000000000000010000000000000002"
                    + "0000000000000002"
                    + "00000000000fb770"
                    + "00000001"
                    + "0000000000000002"
                    + "00000000000fb770"
                    + "00"
                    + "00000008"
                    + "0000000000000014");
    RangeSessions sessions = new RangeSessions(stored, START);
    assertThat(sessions.getHighestSequence(CLIENT)).isEqualTo(2);
    assertThat(sessions.findOutcome(CLIENT, 2).payload()).isEqualTo(Longs.toByteArray(20));
    assertThat(sessions.createCheckpoint(ClusterVersion.V1))
        .endsWith(Arrays.copyOfRange(stored, 1, stored.length));

    stored[0] = 5;
    assertThatThrownBy(() -> new RangeSessions(stored, START))
        .hasMessageContaining("format version 5");
  }

  @Test
  void opensStoredCheckpointOfFormatVersion2() throws IOException {
    byte[] stored =
        HexFormat.of()
            .parseHex(
                "02"
                    + "0000000000000000" // expiredFloorMillis
                    + "0000000000000000" // outcomeFloorMillis
                    + "00000000000000030000000000000004" // sessionId
                    + "0000000000000005" // highestSequence
                    + "0000000000000006" // deadlineMillis
                    + "00000001" // outcomeCount
                    + "0000000000000005" // sequence
                    + "0000000000000006" // deadlineMillis
                    + "02" // outcome
                    + "00000000");

    RangeSessions opened = new RangeSessions(stored, START);

    assertThat(opened.findOutcome(new SessionId(3, 4), 5).outcome())
        .isEqualTo(WriteOutcome.DUPLICATE);
    stored[0] = 3;
    opened.finishRestore(rowKey -> false, START);
    assertThat(opened.createCheckpoint(ClusterVersion.V1))
        .as("a split keeps outcomes without a key")
        .isEqualTo(stored);
  }

  @Test
  void opensStoredCheckpointOfFormatVersion3() throws IOException {
    byte[] stored =
        HexFormat.of()
            .parseHex(
                "03"
                    + "0000000000000000" // expiredFloorMillis
                    + "0000000000000000" // outcomeFloorMillis
                    + "00000000000000010000000000000002" // sessionId
                    + "0000000000000005" // highestSequence
                    + "0000000000000006" // deadlineMillis
                    + "00000002" // outcomeCount
                    + "0000000000000003000000000000000603" // the session's floor
                    + "00000000"
                    + "0000000000000005000000000000000680" // a saved outcome with a row key
                    + "00000001ab"
                    + "0001cd");

    RangeSessions opened = new RangeSessions(stored, START);

    assertThat(opened.findOutcome(CLIENT, 2).outcome()).isEqualTo(WriteOutcome.UNKNOWN);
    assertThat(opened.findOutcome(CLIENT, 4)).isNull();
    assertThat(opened.findOutcome(CLIENT, 5).rowKey()).containsExactly(0xcd);
    assertThat(opened.createCheckpoint(ClusterVersion.V1)).isEqualTo(stored);
  }

  @Test
  void halfOfASplitKeepsEveryMarkAndOnlyTheOutcomesOfItsRows() throws IOException {
    RangeSessions half =
        new RangeSessions(createSessions(2, 3, 4).createCheckpoint(ClusterVersion.LATEST), START);
    half.finishRestore(rowKey -> rowKey[0] < 3, START);

    assertThat(half.getHighestSequence(CLIENT)).isEqualTo(4);
    assertThat(half.findOutcome(CLIENT, 2)).isNotNull();
    assertThat(half.getMemoryBytes()).isEqualTo(createSessions(2).getMemoryBytes());
    assertThat(half.hasAllOutcomes(DEADLINE)).isTrue();
  }

  @Test
  void moveDoesNotRestartTheRetention() throws IOException {
    RangeSessions.Now moved = after(600_000, 0);
    RangeSessions sessions =
        new RangeSessions(createSessions(2).createCheckpoint(ClusterVersion.LATEST), moved);
    sessions.finishRestore(rowKey -> true, moved);

    assertThat(sessions.expireSessions(after(630_000, 30_000))).isZero();
    assertThat(sessions.expireSessions(after(630_001, 30_001))).isOne();
  }

  @Test
  void replaysStoredLogRecordOfFormatVersion1() throws IOException {
    byte[] stored =
        HexFormat.of()
            .parseHex(
                "00000054"
                    + "0000000000000007"
                    + "00000001"
                    + "00000000000000010000000000000002"
                    + "0000000000000009"
                    + "00000000000fb770"
                    + "0000000000000003"
                    + "00000002"
                    + "abcd"
                    + "0000000000000009"
                    + "00000000000fb770"
                    + "01"
                    + "00000001"
                    + "78");
    RangeSessions sessions = createSessions(2, 3);
    List<ByteBuf> redos =
        MutationRecord.replay(List.of(Unpooled.wrappedBuffer(stored)), sessions, START);

    assertThat(redos).map(ByteBufUtil::hexDump).containsExactly("abcd");
    assertThat(sessions.getHighestSequence(CLIENT)).isEqualTo(9);
    assertThat(sessions.findOutcome(CLIENT, 2)).isNull();
    assertThat(sessions.findOutcome(CLIENT, 3)).isNotNull();
    assertThat(sessions.findOutcome(CLIENT, 9).outcome()).isEqualTo(WriteOutcome.REJECTED);
  }
}
