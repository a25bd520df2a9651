package io.rowshard.server.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.simulator.Simulation;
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

  /** Version 3 has no cache, so it shows a change that leaves a cached encoding in use. */
  @Property(tries = 50, seed = "1")
  void versionsAgreeAfterEveryKindOfChange(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    SessionMemory memory =
        new SessionMemory(
            new Simulation(seed).addMachine("server").startProcess(),
            new MemoryPool(1 << 30),
            new SimpleMeterRegistry().counter("evictions"));
    RangeSessions live = new RangeSessions(new byte[0], NOW);
    live.chargeMemory(memory);
    RangeSessions.Now now = NOW;
    for (int step = 0; step < 400; step++) {
      SessionId id = new SessionId(random.nextInt(12), -1);
      long sequence = live.getHighestSequence(id);
      long[] unknownSequences = {Math.max(1, sequence - random.nextInt(4))};
      switch (random.nextInt(14)) {
        case 0 -> live.acknowledgeOutcomes(id, sequence, unknownSequences);
        case 1 ->
            live.acknowledgeIntervals(
                id, live.findAcknowledgedIntervals(id, sequence + 1, unknownSequences));
        case 2 -> live.purgeOutcomes(live.listLastOutcomes(), now);
        case 3 -> live.finishRestore(key -> key[0] > -100, now);
        case 4 -> {
          long elapsedMillis = random.nextInt(200_000);
          now =
              new RangeSessions.Now(
                  now.clusterMillis() + elapsedMillis, now.monotonicMillis() + elapsedMillis);
          live.expireSessions(now);
        }
        case 5 -> {
          live.releaseMemory();
          live = new RangeSessions(live.createCheckpoint(ClusterVersion.V2), now);
          live.chargeMemory(memory);
        }
        case 6 -> {
          live.startSpill();
          byte[] spilled = live.createCheckpoint(ClusterVersion.V2);
          live.finishSpill();
          live.acknowledgeOutcomes(id, sequence, unknownSequences);
          if (live.hasSpilledMarks()) {
            live.reloadMarks(spilled, now);
          }
        }
        default -> {
          sequence += random.nextBoolean() ? 1 : 1 + random.nextInt(200);
          long deadlineMillis = now.clusterMillis() + random.nextInt(30_000);
          live.advanceSession(id, sequence, deadlineMillis, now);
          if (random.nextInt(4) > 0) {
            byte[] payload = generateBytes(random);
            byte[] rowKey = {(byte) random.nextInt()};
            live.retainOutcome(
                id,
                new RetainedOutcome(sequence, deadlineMillis, WriteOutcome.SAVED, payload, rowKey));
          }
        }
      }

      assertThat(describeCheckpoint(live.createCheckpoint(ClusterVersion.V2)))
          .isEqualTo(describeCheckpoint(live.createCheckpoint(ClusterVersion.V1)));
    }
  }

  private static List<String> describeCheckpoint(byte[] checkpoint) throws IOException {
    List<String> items = new ArrayList<>();
    SessionCheckpoint.Floors floors =
        SessionCheckpoint.decode(
            checkpoint,
            (id, sequence, deadlineMillis) -> items.add(id + " " + sequence + " " + deadlineMillis),
            (id, outcome) -> {
              ByteBuf encoding = Unpooled.buffer();
              outcome.write(encoding);
              items.add(ByteBufUtil.hexDump(encoding));
            });
    items.add(floors.toString());
    return items;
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
