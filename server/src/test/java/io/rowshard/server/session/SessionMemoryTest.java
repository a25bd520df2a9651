package io.rowshard.server.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

final class SessionMemoryTest {
  private static final int LIMIT_BYTES = 1 << 20;
  private static final long DEADLINE_MILLIS = 30_000;
  private static final RangeSessions.Now NOW = new RangeSessions.Now(0, 0);
  private static final Duration MIN_RETENTION =
      Duration.ofMillis(RangeSessions.MIN_RETENTION_MILLIS);
  private static final SessionId CLIENT = new SessionId(0, 0);

  private final Simulation simulation = new Simulation(1);
  private final MemoryPool pool = new MemoryPool(LIMIT_BYTES);
  private final SessionMemory memory =
      new SessionMemory(
          simulation.addMachine("server").startProcess(),
          pool,
          new SimpleMeterRegistry().counter("evictions"));
  private final List<RangeSessions> ranges = new ArrayList<>();
  private long sessionCount;

  private RangeSessions addRange(byte[] checkpoint) throws IOException {
    RangeSessions range = new RangeSessions(checkpoint, NOW);
    range.chargeMemory(memory);
    ranges.add(range);
    return range;
  }

  private SessionId createSessionId() {
    return new SessionId(1, ++sessionCount);
  }

  private boolean tryAddOutcome(RangeSessions range, SessionId id, int payloadBytes) {
    if (!memory.admitsOutcome(range, id, payloadBytes)) {
      return false;
    }
    long sequence = range.getHighestSequence(id) + 1;
    range.advanceSession(id, sequence, DEADLINE_MILLIS, NOW);
    range.retainOutcome(
        id,
        new RetainedOutcome(
            sequence, DEADLINE_MILLIS, WriteOutcome.SAVED, new byte[payloadBytes], new byte[1]));
    return true;
  }

  /** Adds sessions with one outcome each until one is refused, and returns their number. */
  private int fillWithOutcomes(RangeSessions range, int payloadBytes) {
    int count = 0;
    while (tryAddOutcome(range, createSessionId(), payloadBytes)) {
      count++;
    }
    return count;
  }

  @AfterEach
  void assertPoolMatchesRanges() {
    assertThat(pool.getUsedBytes())
        .isEqualTo(ranges.stream().mapToLong(RangeSessions::getMemoryBytes).sum());
    ranges.forEach(RangeSessions::releaseMemory);
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void largeOutcomesLeaveMemoryForSmallOnesAndForSessions() throws IOException {
    RangeSessions range = addRange(new byte[0]);
    assertThat(fillWithOutcomes(range, 10_000)).isPositive();
    assertThat(tryAddOutcome(range, CLIENT, 8)).isTrue();
    fillWithOutcomes(range, 8);
    assertThat(memory.admitsSession(range)).isTrue();
  }

  @Test
  void marksThatFitAreReloadedWithoutASpill() throws IOException {
    while (pool.getUsedBytes() < 0.8 * LIMIT_BYTES) {
      addRange(new byte[0]).advanceSession(createSessionId(), 1, DEADLINE_MILLIS, NOW);
    }

    assertThat(memory.admitsReload(1000, /* isOnlyReload= */ true)).isTrue();
  }

  @Test
  void reloadsLeaveMemoryForOutcomesUntilAllSpilledMarksFit() throws IOException {
    RangeSessions spilled = addRange(new byte[0]);
    while (spilled.getTableBytes() < LIMIT_BYTES / 4) {
      spilled.advanceSession(createSessionId(), 1, DEADLINE_MILLIS, NOW);
    }
    spilled.startSpill();
    byte[] unused = spilled.createCheckpoint(ClusterVersion.LATEST);
    spilled.finishSpill();
    fillWithMarks(0.8);
    assertThat(memory.admitsReload(1000, /* isOnlyReload= */ true)).isFalse();
    assertThat(memory.updateSpillTarget()).isPositive();

    spilled.expireSessions(new RangeSessions.Now(2 * DEADLINE_MILLIS, 2 * DEADLINE_MILLIS));

    assertThat(memory.admitsReload(1000, /* isOnlyReload= */ true)).isTrue();
    assertThat(memory.updateSpillTarget()).isZero();
  }

  @Test
  void reloadsLeaveMemoryForTheRetryOfARefusedWrite() throws IOException {
    fillWithMarks(0.8);
    assertThat(memory.admitsOutcome(ranges.get(0), CLIENT, LIMIT_BYTES)).isFalse();
    assertThat(memory.admitsReload(1000, /* isOnlyReload= */ true)).isFalse();

    simulation.runFor(MIN_RETENTION.multipliedBy(2));

    assertThat(memory.admitsReload(1000, /* isOnlyReload= */ true)).isTrue();
  }

  private void fillWithMarks(double poolShare) throws IOException {
    while (pool.getUsedBytes() < poolShare * LIMIT_BYTES) {
      addRange(new byte[0]).advanceSession(createSessionId(), 1, DEADLINE_MILLIS, NOW);
    }
  }

  @Test
  void vanishedClientsAreEvictedBeforeAnOlderSmallOutcome() throws IOException {
    RangeSessions range = addRange(new byte[0]);
    assertThat(tryAddOutcome(range, CLIENT, 8)).isTrue();
    int initialCount = fillWithOutcomes(range, 10_000);
    for (int round = 0; round < 3; round++) {
      simulation.runFor(MIN_RETENTION);
      assertThat(fillWithOutcomes(range, 10_000)).isGreaterThanOrEqualTo(initialCount - 1);
    }
    assertThat(range.findOutcome(CLIENT, 1).outcome()).isEqualTo(WriteOutcome.SAVED);
    assertThat(range.hasAllOutcomes(DEADLINE_MILLIS)).isTrue();
  }

  @Test
  void claimedOutcomesOutlastOthersUntilTheClaimExpires() throws IOException {
    RangeSessions range = addRange(new byte[0]);
    assertThat(tryAddOutcome(range, CLIENT, 20_000)).isTrue();
    memory.claimOutcomes(CLIENT);
    for (int round = 0; round < 3; round++) {
      simulation.runFor(MIN_RETENTION);
      memory.poll();
      assertThat(fillWithOutcomes(range, 10_000)).isPositive();
    }
    assertThat(range.findOutcome(CLIENT, 1).outcome()).isEqualTo(WriteOutcome.SAVED);

    simulation.runFor(Duration.ofMillis(EvictionPolicy.CLAIM_DURATION_MILLIS));
    memory.poll();
    fillWithOutcomes(range, 10_000);
    assertThat(range.findOutcome(CLIENT, 1).outcome()).isEqualTo(WriteOutcome.UNKNOWN);
  }

  @Test
  void claimedOutcomesLockOutNoOtherClient() throws IOException {
    RangeSessions range = addRange(new byte[0]);
    int claimCount = fillWithOutcomes(range, 10_000);
    for (int index = 1; index <= claimCount; index++) {
      memory.claimOutcomes(new SessionId(1, index));
    }
    simulation.runFor(MIN_RETENTION);
    assertThat(fillWithOutcomes(range, 10_000)).isGreaterThan(claimCount / 3);
  }

  @Test
  void returnedCellsInManyRangesLeaveMemoryForOtherClients() throws IOException {
    while (memory.admitsReturnedCells(CLIENT, 8)) {
      assertThat(tryAddOutcome(addRange(new byte[0]), CLIENT, 10_000)).isTrue();
    }
    assertThat(fillWithOutcomes(ranges.get(0), 10_000)).isGreaterThan(ranges.size());
  }

  @Test
  void evictionOfTheRequestersOwnOutcomesSparesThoseOfOthers() throws IOException {
    RangeSessions range = addRange(new byte[0]);
    assertThat(tryAddOutcome(range, CLIENT, 8)).isTrue();
    SessionId requester = createSessionId();
    assertThat(tryAddOutcome(range, requester, 100_000)).isTrue();
    simulation.runFor(MIN_RETENTION);

    assertThat(tryAddOutcome(range, requester, 100_000)).isTrue();

    assertThat(range.findOutcome(requester, 1).outcome()).isEqualTo(WriteOutcome.UNKNOWN);
    assertThat(range.findOutcome(CLIENT, 1).outcome()).isEqualTo(WriteOutcome.SAVED);
    assertThat(range.hasAllOutcomes(DEADLINE_MILLIS)).isTrue();
  }

  @Test
  void evictionKeepsTheMarkAndRaisesTheFloorOfTheSessionAndThenOfTheRange() throws IOException {
    RangeSessions range = addRange(new byte[0]);
    assertThat(tryAddOutcome(range, CLIENT, 10_000)).isTrue();
    assertThat(tryAddOutcome(range, CLIENT, 10_000)).isTrue();
    simulation.runFor(MIN_RETENTION);
    fillWithOutcomes(addRange(new byte[0]), 8);

    assertThat(range.acknowledgeOutcomes(CLIENT, 3, new long[] {1})).isFalse();
    RangeSessions restored = new RangeSessions(range.createCheckpoint(ClusterVersion.LATEST), NOW);
    assertThat(restored.findOutcome(CLIENT, 1).outcome()).isEqualTo(WriteOutcome.UNKNOWN);
    assertThat(restored.hasAllOutcomes(DEADLINE_MILLIS)).isTrue();

    simulation.runFor(MIN_RETENTION);
    fillWithOutcomes(ranges.get(1), 8);
    assertThat(range.findOutcome(CLIENT, 1)).isNull();
    assertThat(range.hasAllOutcomes(DEADLINE_MILLIS)).isFalse();
    assertThat(range.hasAllOutcomes(CLIENT, DEADLINE_MILLIS)).isFalse();
    assertThat(range.hasAllOutcomes(createSessionId(), DEADLINE_MILLIS)).isTrue();
    assertThat(
            addRange(range.createCheckpoint(ClusterVersion.LATEST))
                .hasAllOutcomes(createSessionId(), DEADLINE_MILLIS))
        .as("a checkpoint does not name the evicted sessions")
        .isFalse();
    assertThat(range.getHighestSequence(CLIENT)).isEqualTo(2);
  }

  @Test
  void uniformLoadUsesMostOfThePoolAndOneRangeCannotFillIt() throws IOException {
    RangeSessions hotRange = addRange(new byte[0]);
    while (memory.admitsSession(hotRange)) {
      hotRange.advanceSession(createSessionId(), 1, DEADLINE_MILLIS, NOW);
    }
    assertThat(pool.getUsedBytes()).isLessThan(LIMIT_BYTES / 2);

    for (int index = 0; index < 100; index++) {
      addRange(new byte[0]);
    }
    for (int round = 0; round < 200; round++) {
      ranges.stream()
          .filter(memory::admitsSession)
          .forEach(range -> range.advanceSession(createSessionId(), 1, DEADLINE_MILLIS, NOW));
    }
    assertThat(pool.getUsedBytes()).isBetween(LIMIT_BYTES * 9L / 10, (long) LIMIT_BYTES);
  }

  @Test
  @ExpectedToFail(
      value = "The marks of a range are reloaded as a whole, so they must fit in the pool",
      withExceptions = MultipleFailuresError.class)
  void marksOfOneRangeLockOutNoNewClient() throws IOException {
    RangeSessions range = addRange(new byte[0]);
    for (int index = 0; index < 10_000 && memory.admitsSession(range); index++) {
      range.advanceSession(createSessionId(), 1, DEADLINE_MILLIS, NOW);
    }
    assertSoftly(softly -> softly.assertThat(memory.admitsSession(range)).isTrue());
  }

  @Test
  void restoreWaitsUntilEarlierRestoredOutcomesAreEvicted() throws IOException {
    RangeSessions range = addRange(new byte[0]);
    fillWithOutcomes(range, 10_000);
    addRange(range.createCheckpoint(ClusterVersion.LATEST));
    AtomicBoolean isGranted = new AtomicBoolean();
    SessionMemory.Reservation reservation =
        memory.reserve(range.getRestoreBytes(), () -> isGranted.set(true));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(isGranted).isFalse();

    simulation.runFor(MIN_RETENTION);
    memory.poll();
    assertThat(isGranted).isTrue();
    assertThat(pool.getFreeBytes()).isNotNegative();
    reservation.close();
  }
}
