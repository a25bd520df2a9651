package io.rowshard.server.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.client.WriteOutcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

final class SessionCheckpointTest {
  private static final RangeSessions.Now NOW = new RangeSessions.Now(1_000_000, 0);
  private static final List<WriteOutcome> KINDS =
      List.of(WriteOutcome.SAVED, WriteOutcome.REJECTED, WriteOutcome.EXPIRY_DISPUTED);
  private static final byte[] STORED =
      HexFormat.of()
          .parseHex(
              "04"
                  + "0000000000000002" // expiredFloorMillis
                  + "0000000000000003" // outcomeFloorMillis
                  + "01000000000000000200000000000000" // idHigh, idLow
                  + "ac02" // highestSequence
                  + "14" // deadlineStep
                  + "02" // outcomeCount
                  + "0401030000" // the session's floor
                  + "00000001ab01cd" // a saved outcome with a row key
                  + "03000000000000000400000000000000"
                  + "070300");

  @Test
  void opensStoredCheckpointOfFormatVersion4() throws IOException {
    RangeSessions opened = new RangeSessions(STORED, NOW);

    SessionId first = new SessionId(1, 2);
    assertThat(opened.getExpiredFloorMillis()).isEqualTo(2);
    assertThat(opened.hasAllOutcomes(3)).isFalse();
    assertThat(opened.hasAllOutcomes(4)).isTrue();
    assertThat(opened.getHighestSequence(first)).isEqualTo(300);
    assertThat(opened.findOutcome(first, 1))
        .usingRecursiveComparison()
        .isEqualTo(RetainedOutcome.createFloor(296, 9));
    assertThat(opened.findOutcome(first, 300))
        .usingRecursiveComparison()
        .isEqualTo(
            new RetainedOutcome(
                300, 10, WriteOutcome.SAVED, new byte[] {(byte) 0xab}, new byte[] {(byte) 0xcd}));
    assertThat(opened.getHighestSequence(new SessionId(3, 4))).isEqualTo(7);
    assertThat(opened.getDeadlineMillis(new SessionId(3, 4))).isEqualTo(8);
  }

  @Test
  void writesVersion4OnlyAfterFinalization() throws IOException {
    RangeSessions sessions = new RangeSessions(STORED, NOW);

    assertThat(sessions.createCheckpoint(ClusterVersion.V1)).startsWith(3);
    assertThat(sessions.createCheckpoint(ClusterVersion.V2)).startsWith(4).hasSameSizeAs(STORED);
  }

  @Test
  void rejectsATruncatedCheckpoint() {
    assertThatIOException()
        .isThrownBy(() -> new RangeSessions(Arrays.copyOf(STORED, STORED.length - 1), NOW));
    assertThatIOException()
        .isThrownBy(() -> new RangeSessions(Arrays.copyOf(STORED, 5), NOW))
        .withMessage("session checkpoint of 5 bytes is malformed");
  }

  /** Acknowledgements and releases reorder the table's slots and its list of outcomes. */
  @Property(tries = 200, seed = "1")
  void restoresEveryMarkAndOutcome(@ForAll long seed, @ForAll ClusterVersion version)
      throws IOException {
    Random random = new Random(seed);
    RangeSessions live = new RangeSessions(new byte[0], NOW);
    Map<SessionId, List<RetainedOutcome>> expectedOutcomes = new HashMap<>();
    List<SessionId> ids =
        random.longs(40).mapToObj(high -> new SessionId(high, random.nextLong())).toList();
    for (int step = 0; step < 300; step++) {
      SessionId id = ids.get(random.nextInt(ids.size()));
      long sequence = live.getHighestSequence(id) + 1 + (generateMagnitude(random) >>> 10);
      long deadlineMillis = generateMagnitude(random);
      live.advanceSession(id, sequence, deadlineMillis, NOW);
      List<RetainedOutcome> outcomes =
          expectedOutcomes.computeIfAbsent(id, unused -> new ArrayList<>());
      switch (random.nextInt(7)) {
        case 2 -> {
          byte[] unused = live.createCheckpoint(version); // Caches encodings.
        }
        case 3 -> {} // A put, which only advances the mark.
        case 0 -> {
          live.releaseSession(id);
          expectedOutcomes.remove(id);
        }
        case 1 -> {
          live.acknowledgeOutcomes(id, sequence, new long[0]);
          outcomes.clear();
        }
        default -> {
          WriteOutcome kind = KINDS.get(random.nextInt(KINDS.size()));
          outcomes.add(
              new RetainedOutcome(
                  sequence, deadlineMillis, kind, generateBytes(random), generateBytes(random)));
          if (random.nextBoolean()) {
            byte[] unused = live.createCheckpoint(version);
          }
          live.retainOutcome(id, outcomes.get(outcomes.size() - 1));
        }
      }
    }

    Map<SessionId, List<RetainedOutcome>> storedOutcomes = new HashMap<>();
    SessionCheckpoint.decode(
        live.createCheckpoint(version),
        (id, sequence, deadlineMillis) -> {
          assertThat(sequence).isEqualTo(live.getHighestSequence(id));
          assertThat(deadlineMillis).isEqualTo(live.getDeadlineMillis(id));
          assertThat(storedOutcomes.put(id, new ArrayList<>())).isNull();
        },
        (id, outcome) -> storedOutcomes.get(id).add(outcome));

    assertThat(storedOutcomes).usingRecursiveComparison().isEqualTo(expectedOutcomes);
  }

  @Property(tries = 5_000, seed = "1")
  void corruptCheckpointFailsOnlyWithIoException(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] corrupt = Arrays.copyOf(STORED, 1 + random.nextInt(2 * STORED.length));
    for (int remaining = random.nextInt(6); remaining > 0; remaining--) {
      corrupt[random.nextInt(corrupt.length)] = (byte) random.nextInt();
    }

    Throwable failure =
        catchThrowable(
            () -> SessionCheckpoint.decode(corrupt, (id, mark, millis) -> {}, (id, each) -> {}));

    assertThat(failure == null || failure instanceof IOException).as("%s", failure).isTrue();
  }

  private static long generateMagnitude(Random random) {
    return random.nextLong() >>> (1 + random.nextInt(Long.SIZE - 1));
  }

  private static byte[] generateBytes(Random random) {
    byte[] bytes = new byte[random.nextInt(3) * random.nextInt(100)];
    random.nextBytes(bytes);
    return bytes;
  }
}
