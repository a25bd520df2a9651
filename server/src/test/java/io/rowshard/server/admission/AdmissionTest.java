package io.rowshard.server.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class AdmissionTest {
  private static final int LARGE_BYTES = 1 << 20;

  private final Simulation simulation = new Simulation(1);
  private final MemoryBudget budget = MemoryBudget.divide(256 << 20);
  private final Admission admission =
      new Admission(
          simulation.addMachine("server").startProcess(), budget, MILLISECONDS.toNanos(4));

  private boolean trySendResponse(FakePeer peer, int byteCount) {
    boolean isAdmitted = admission.admitsResponse(admission.getAccount(peer), byteCount);
    if (isAdmitted) {
      peer.sendResponse(byteCount);
    }
    return isAdmitted;
  }

  /** Returns the ones of 300 clients that are admitted a large response. */
  private List<FakePeer> fillResponseMemory() {
    return Stream.generate(FakePeer::new)
        .limit(300)
        .filter(peer -> trySendResponse(peer, LARGE_BYTES))
        .toList();
  }

  @Test
  void unreadLargeResponsesLeaveMemoryForSmallOnes() {
    assertThat(fillResponseMemory()).hasSize(15);
    assertThat(trySendResponse(new FakePeer(), 16 << 10)).isTrue();
    assertThat(budget.responses().getFreeBytes()).isPositive();
  }

  @Test
  void oneClientGetsAboutHalfOfAPool() {
    FakePeer peer = new FakePeer();
    assertThat(IntStream.range(0, 300).filter(index -> trySendResponse(peer, LARGE_BYTES)))
        .hasSize(9);
    assertThat(trySendResponse(new FakePeer(), LARGE_BYTES)).isTrue();
  }

  @Test
  void responseLargerThanThePoolIsAdmittedAlone() {
    assertThat(trySendResponse(new FakePeer(), 20 * LARGE_BYTES)).isTrue();
    assertThat(trySendResponse(new FakePeer(), 20 * LARGE_BYTES)).isFalse();
  }

  @Test
  void responseHoldsMemoryUntilItIsRead() {
    FakePeer peer = new FakePeer();
    assertThat(trySendResponse(peer, LARGE_BYTES)).isTrue();
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(budget.responses().getUsedBytes()).isEqualTo(LARGE_BYTES);

    peer.readResponse(LARGE_BYTES);
    simulation.runFor(Duration.ofMillis(20));
    assertThat(budget.responses().getUsedBytes()).isZero();
    assertThat(peer.isClosed()).isFalse();
  }

  @Test
  void memoryPressureDisconnectsOnlyTheClientsThatDoNotRead() {
    List<FakePeer> peers = fillResponseMemory();
    FakePeer reader = peers.get(0);
    for (int round = 0; round < 4; round++) {
      simulation.runFor(Duration.ofNanos(ClientAccount.READ_TIMEOUT_NANOS / 3));
      reader.sendResponse(LARGE_BYTES);
      reader.readResponse(LARGE_BYTES);
    }
    assertThat(peers).filteredOn(peer -> !peer.isClosed()).containsExactly(reader);
    assertThat(trySendResponse(new FakePeer(), LARGE_BYTES)).isTrue();
  }

  @Test
  void memoryPressureDisconnectsNoClientThatReadsSlowly() {
    List<FakePeer> peers = fillResponseMemory();
    for (int round = 0; round < 8; round++) {
      simulation.runFor(Duration.ofNanos(ClientAccount.READ_TIMEOUT_NANOS / 2));
      peers.forEach(peer -> peer.readResponse(ClientAccount.MIN_TRACKED_BYTES));
    }
    assertThat(peers).noneMatch(FakePeer::isClosed);

    simulation.runFor(Duration.ofNanos(2 * ClientAccount.READ_TIMEOUT_NANOS));
    assertThat(peers).allMatch(FakePeer::isClosed);
  }

  @Test
  void slowReadersLeaveMemoryForAFastClientsLargeResponse() {
    List<FakePeer> peers = fillResponseMemory();
    for (int second = 0; second < 30; second++) {
      simulation.runFor(Duration.ofSeconds(1));
      peers.forEach(peer -> peer.readResponse(ClientAccount.MIN_TRACKED_BYTES / 4));
    }

    assertThat(trySendResponse(new FakePeer(), 4 * LARGE_BYTES)).isTrue();
  }

  @Test
  void slowReadersHoldAtMostTwiceThePool() {
    List<FakePeer> peers = new ArrayList<>();
    for (int second = 0; second < 30; second++) {
      peers.addAll(fillResponseMemory());
      simulation.runFor(Duration.ofSeconds(1));
      peers.forEach(peer -> peer.readResponse(ClientAccount.MIN_TRACKED_BYTES));
    }

    long limitBytes = budget.responses().getLimitBytes();
    assertThat(budget.responses().getUsedBytes()).isBetween(limitBytes, 2 * limitBytes);
  }

  @Test
  void slowReaderExceedsThePoolOnlyAfterItHasBecomeFast() {
    int responseBytes = 10 * LARGE_BYTES;
    FakePeer first = new FakePeer();
    FakePeer second = new FakePeer();
    assertThat(trySendResponse(first, responseBytes + 2 * ClientAccount.MIN_TRACKED_BYTES))
        .isTrue();
    for (int index = 0; index < 2; index++) {
      simulation.runFor(Duration.ofMillis(500));
      first.readResponse(ClientAccount.MIN_TRACKED_BYTES);
      simulation.runFor(Duration.ofMillis(500));
    }
    assertThat(trySendResponse(second, responseBytes)).isTrue();
    for (int readBytes = 0; readBytes < responseBytes; readBytes += LARGE_BYTES) {
      first.readResponse(LARGE_BYTES);
      second.readResponse(ClientAccount.MIN_TRACKED_BYTES);
      simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(trySendResponse(first, responseBytes)).isFalse();

    first.sendResponse(responseBytes);
    first.readResponse(responseBytes);
    simulation.runFor(Duration.ofMillis(20));

    assertThat(trySendResponse(first, responseBytes)).isTrue();
  }

  @Test
  void retryHintsSpreadWithTheRefusedWorkAndThenDecay() {
    int[] hints = IntStream.generate(() -> admission.allocateRetryMillis()).limit(5_000).toArray();
    assertThat(hints).isSorted().startsWith(50).contains(500).endsWith(1_000);

    simulation.runFor(Duration.ofSeconds(2));
    assertThat(admission.allocateRetryMillis()).isEqualTo(50);
  }
}
