package io.rowshard.server.admission;

import static io.rowshard.protocol.Limits.MIN_CREDIT_BYTES;
import static io.rowshard.server.admission.CreditPool.MIN_LIMIT_BYTES;
import static io.rowshard.server.admission.CreditPool.TARGET_QUEUE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class CreditPoolTest {
  private static final int MAX_LIMIT_BYTES = 16 << 20;
  private static final int GRANTS_AT_MIN_LIMIT = (int) MIN_LIMIT_BYTES / MIN_CREDIT_BYTES;
  private static final int TABLE_ID = 1;
  private static final int SMALL_REQUEST_BYTES = 5_000;

  private record Grant(ClientAccount client, long oldestRowNanos, int byteCount) {}

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.addMachine("server").startProcess();
  private final CreditPool pool = new CreditPool(process, MAX_LIMIT_BYTES);
  private final List<Grant> grants = new ArrayList<>();
  private final ClientAccount newcomer = createClient(TABLE_ID);

  @Test
  void oldestRowsGetCreditsUpToTheLimit() {
    LongStream.range(0, 4_000).forEach(index -> addWaiter(25_000, 4_000 - index));
    runSteps();

    assertThat(grants).hasSize(GRANTS_AT_MIN_LIMIT);
    assertThat(grants).extracting(Grant::oldestRowNanos).startsWith(1L, 2L).isSorted();

    useCredit(grants.get(0), TARGET_QUEUE_NANOS);
    assertThat(grants).hasSize(GRANTS_AT_MIN_LIMIT + 1);
  }

  @Test
  void smallRequestsNeedACreditOnlyWhileOldRowsOfManyClientsWait() {
    LongStream.range(0, 4_000).forEach(index -> addWaiter(25_000, process.getMonotonicNanos()));
    assertThat(pool.getWindowBytes(newcomer)).isEqualTo(CreditPool.MIN_WINDOW_BYTES);

    simulation.runFor(Duration.ofNanos(CreditPool.MAX_LAG_NANOS).plusMillis(1));

    assertThat(pool.getWindowBytes(newcomer)).isZero();
  }

  @Test
  void oldRowsThatFitTheLimitKeepTheWindowAndGetTheirCreditsInOneStep() {
    int idleWindowBytes = pool.getWindowBytes(newcomer);
    long rowNanos = process.getMonotonicNanos() - 2 * CreditPool.MAX_LAG_NANOS;
    LongStream.range(0, 4_000).forEach(index -> addWaiter(100, rowNanos));
    assertThat(pool.getWindowBytes(newcomer)).isEqualTo(idleWindowBytes);

    List<Integer> grantCounts = new ArrayList<>();
    process.execute(() -> grantCounts.add(grants.size()));
    runSteps();

    assertThat(grantCounts).containsExactly(4_000);
  }

  @Test
  void largeBacklogsDoNotWaitForEachOthersCredits() {
    LongStream.range(0, 40).forEach(index -> addWaiter(2_200_000, index));

    runSteps();

    assertThat(grants).hasSizeGreaterThan(20);
  }

  @Test
  void fewBulkClientsLeaveAWindowToOthers() {
    LongStream.range(0, 8).forEach(index -> addWaiter(4 << 20, index));

    assertThat(pool.getWindowBytes(newcomer)).isGreaterThan(50_000);
  }

  @Test
  void smallCreditCoversTheRowsThatArrivedDuringTheWait() {
    long rowNanos = process.getMonotonicNanos();
    for (int i = 0; i < 2; i++) {
      addWaiter(MAX_LIMIT_BYTES, 0); // Takes half of the limit until its timeout.
      runSteps();
    }
    simulation.runFor(Duration.ofNanos(ClientAccount.NEXT_REQUEST_TIMEOUT_NANOS / 4));
    addWaiter(1_000, rowNanos);

    simulation.runFor(Duration.ofNanos(ClientAccount.NEXT_REQUEST_TIMEOUT_NANOS));

    assertThat(Iterables.getLast(grants).byteCount()).isBetween(3_900, 4_100);
  }

  @Test
  void promotedWaiterGoesFirstAndOnlyOnce() {
    LongStream.range(0, 4_000).forEach(index -> addWaiter(25_000, 10 + index));
    pool.promoteWaiter(addWaiter(25_000, 5_000), 1);

    simulation.runFor(Duration.ofMinutes(5));

    assertThat(grants).extracting(Grant::oldestRowNanos).hasSize(4_001).startsWith(5_000L, 10L);
  }

  @Test
  void unusedCreditsExpire() {
    LongStream.range(0, 4_000).forEach(index -> addWaiter(25_000, index));

    simulation.runFor(Duration.ofNanos(ClientAccount.NEXT_REQUEST_TIMEOUT_NANOS).plusMillis(10));

    assertThat(grants).hasSize(2 * GRANTS_AT_MIN_LIMIT);
  }

  @Test
  void limitFollowsTheDelayOfLargeRequests() {
    sendRequests(TARGET_QUEUE_NANOS / 2);
    assertThat(pool.getWindowBytes(newcomer)).isEqualTo(MAX_LIMIT_BYTES / 2);
    for (int i = 0; i < 100_000; i++) {
      pool.finishRequest(
          pool.startRequest(newcomer, 1_000), 2 * TARGET_QUEUE_NANOS, 2 * TARGET_QUEUE_NANOS);
    }
    assertThat(pool.getWindowBytes(newcomer)).isEqualTo(MAX_LIMIT_BYTES / 2);
    sendRequests(2 * TARGET_QUEUE_NANOS);
    assertThat(pool.getWindowBytes(newcomer)).isEqualTo(MIN_LIMIT_BYTES / 2);
  }

  @Test
  void backlogOfOneTableNeitherClosesTheWindowOfAnotherNorDelaysItsCredit() {
    LongStream.range(0, 4_000).forEach(index -> addWaiter(25_000, process.getMonotonicNanos()));
    simulation.runFor(Duration.ofNanos(CreditPool.MAX_LAG_NANOS).plusMillis(1));
    ClientAccount neighbor = createClient(TABLE_ID + 1);

    assertThat(pool.getWindowBytes(newcomer)).isZero();
    assertThat(pool.getWindowBytes(neighbor)).isGreaterThan(500_000);

    addWaiter(neighbor, 25_000, process.getMonotonicNanos());
    useCredit(Iterables.getLast(grants), TARGET_QUEUE_NANOS);

    assertThat(Iterables.getLast(grants).client()).isSameAs(neighbor);
  }

  @Test
  void onlyABurstBesideAnotherClientIsLimited() {
    ClientAccount neighbor = createClient(TABLE_ID + 1);
    assertThat(sendLoad(neighbor, 10_000, Duration.ofMinutes(2), true)).as("usual load").isFalse();
    assertThat(sendLoad(neighbor, 15_000, Duration.ofSeconds(5), true)).as("small rise").isFalse();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(sendLoad(newcomer, 50_000, Duration.ofSeconds(3), false)).as("alone").isFalse();
    assertThat(sendLoad(newcomer, 50_000, Duration.ofSeconds(1), true)).isTrue();
    assertThat(sendLoad(newcomer, 50_000, Duration.ofMinutes(1), true))
        .as("never waited")
        .isFalse();
  }

  @Test
  void slowBurstIsHeldAtTheMinimumUntilItsRowsAreOld() {
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(sendLoad(newcomer, 50_000, Duration.ofSeconds(1), true)).isTrue();
    long rowNanos = process.getMonotonicNanos();
    LongStream.range(0, 4_000).forEach(index -> addWaiter(25_000, rowNanos));
    runSteps();

    assertThat(grants).hasSize((int) BurstLimiter.MIN_LIMIT_BYTES / MIN_CREDIT_BYTES);
    assertThat(pool.getWindowBytes(newcomer)).isEqualTo(CreditPool.MIN_WINDOW_BYTES);
    Duration maxAge = Duration.ofNanos(BurstLimiter.MAX_ROW_AGE_NANOS);
    assertThat(sendLoad(newcomer, 50_000, maxAge.minusSeconds(1), true)).isTrue();
    assertThat(sendLoad(newcomer, 50_000, Duration.ofSeconds(2), true)).isFalse();
  }

  @Test
  void slowBurstGetsAsMuchInFlightAsAnotherTableHas() {
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(sendLoad(newcomer, 100_000, Duration.ofSeconds(1), true)).isTrue();
    var unused = pool.startRequest(createClient(TABLE_ID + 1), 20 * MIN_CREDIT_BYTES);

    LongStream.range(0, 4_000).forEach(index -> addWaiter(25_000, process.getMonotonicNanos()));
    simulation.runFor(Duration.ofMillis(200));

    assertThat(grants).hasSize(20);
  }

  /**
   * Sends {@code byteCount} in slow requests every 10 ms, and returns whether the last one was
   * limited.
   */
  private boolean sendLoad(
      ClientAccount client, int byteCount, Duration duration, boolean hasReader) {
    ClientAccount reader = createClient(TABLE_ID + 2);
    boolean isLimited = false;
    for (long i = duration.toMillis() / 10; i > 0; i--) {
      if (hasReader) {
        pool.recordRead(reader);
      }
      for (int sentBytes = 0; sentBytes < byteCount; sentBytes += SMALL_REQUEST_BYTES) {
        CreditPool.Request request = pool.startRequest(client, SMALL_REQUEST_BYTES);
        isLimited = request.isLimited();
        pool.finishRequest(request, 0, 10 * BurstLimiter.TARGET_DELAY_NANOS);
      }
      simulation.runFor(Duration.ofMillis(10));
    }
    return isLimited;
  }

  private void sendRequests(long queueNanos) {
    for (int i = 0; i < 30; i++) {
      addWaiter(4 << 20, 0);
      runSteps();
      useCredit(grants.remove(0), queueNanos);
    }
  }

  @CanIgnoreReturnValue
  private CreditPool.Waiter addWaiter(int requestedBytes, long oldestRowNanos) {
    return addWaiter(createClient(TABLE_ID), requestedBytes, oldestRowNanos);
  }

  private static ClientAccount createClient(int tableId) {
    ClientAccount client = new ClientAccount(new FakePeer(), MemoryBudget.divide(1 << 30));
    client.recordTable(tableId, 1);
    return client;
  }

  @CanIgnoreReturnValue
  private CreditPool.Waiter addWaiter(
      ClientAccount client, int requestedBytes, long oldestRowNanos) {
    return pool.addWaiter(
        client,
        requestedBytes,
        oldestRowNanos,
        byteCount -> grants.add(new Grant(client, oldestRowNanos, byteCount)));
  }

  private void useCredit(Grant grant, long queueNanos) {
    CreditPool.Request request = pool.startRequest(grant.client(), grant.byteCount());
    assertThat(request.usesCredit()).isTrue();
    pool.finishRequest(request, queueNanos, queueNanos);
    runSteps();
  }

  private void runSteps() {
    simulation.runFor(Duration.ofMillis(1));
  }
}
