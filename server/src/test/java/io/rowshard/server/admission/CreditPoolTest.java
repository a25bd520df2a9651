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
  void backlogIsTheAgeOfTheOldestRowThatWaitsBeyondTheLimit() {
    long rowNanos = process.getMonotonicNanos() - 5 * CreditPool.MAX_LAG_NANOS;
    addWaiter(100, rowNanos);
    assertThat(pool.getBacklogNanos()).isZero();

    LongStream.range(0, 4_000).forEach(index -> addWaiter(25_000, rowNanos + index));

    assertThat(pool.getBacklogNanos()).isEqualTo(5 * CreditPool.MAX_LAG_NANOS);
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
  void waitOfOneLongIterationInTheIntakeQueueStillRaisesTheLimit() {
    LongStream.range(0, 4_000).forEach(index -> addWaiter(25_000, index));
    runSteps();

    for (Grant grant : List.copyOf(grants)) {
      CreditPool.Request request = pool.startRequest(grant.client(), grant.byteCount());
      request.intakeWaitNanos = 2 * TARGET_QUEUE_NANOS;
      pool.finishRequest(request, request.intakeWaitNanos);
    }
    grants.clear();
    runSteps();

    assertThat(grants).hasSizeGreaterThan(GRANTS_AT_MIN_LIMIT * 3 / 2);
  }

  @Test
  void longWaitsInTheIntakeQueueDoNotEnlargeCreditsBeyondIt() {
    LongStream.range(0, 400).forEach(index -> addWaiter(1 << 20, index));
    runSteps();

    for (int index = 0; index < 5_000; index++) {
      Grant grant = grants.get(index);
      CreditPool.Request request = pool.startRequest(grant.client(), grant.byteCount());
      request.intakeWaitNanos = 2 * TARGET_QUEUE_NANOS;
      pool.finishRequest(request, request.intakeWaitNanos);
      addWaiter(grant.client(), 1 << 20, 400 + index);
      runSteps();
    }

    assertThat(grants).allMatch(grant -> grant.byteCount() <= IntakeQueue.MAX_REQUEST_BYTES);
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
      pool.finishRequest(pool.startRequest(newcomer, 1_000), 2 * TARGET_QUEUE_NANOS);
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
    pool.finishRequest(request, queueNanos);
    runSteps();
  }

  private void runSteps() {
    simulation.runFor(Duration.ofMillis(1));
  }
}
