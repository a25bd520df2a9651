package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.RowshardException;
import io.rowshard.client.TableOptions;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.history.Choices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Mixes forward steps of all clocks with outages, failovers and confirmations, and compares each
 * answer with the true age of its cell or key.
 */
@ForEachSeed
final class RandomTimeGapScenarioTest {
  private static final String KEYED_TABLE = "keyed";
  private static final Duration LIFETIME = Duration.ofSeconds(100);
  private static final Duration STEP = Duration.ofMinutes(20);
  private static final long MARGIN_MILLIS = 4_000;
  private static final int ACTION_COUNT = 16;

  /** A cell and an idempotency key. Times are those of the observer, whose clock is correct. */
  private static final class Write {
    byte[] rowKey;
    Increment event;
    long timeMillis;
    boolean followsRestartInStep;
    boolean mayExpireLate;
  }

  private final Scenario scenario;
  private final Simulation simulation;
  private final Choices choices;
  private final List<Node> nodes;
  private final List<Write> writes = new ArrayList<>();
  private final List<String> actions = new ArrayList<>();
  private ClientCore client;

  /** How far the clocks of the nodes are ahead of the observer's, other than by a wrong step. */
  private long correctionMillis;

  private boolean hasUnresolvedStep;
  private int restartCountSinceStep;
  private boolean areClocksWrong;
  private boolean areTimestampsWrong;

  RandomTimeGapScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
    choices = new Choices(simulation.getRandom());
    nodes = scenario.cluster.getNodes();
    client = scenario.client;
    simulation.await(scenario.getAdmin().alterTable(TABLE, new TableOptions(LIFETIME, LIFETIME)));
    TableOptions options = TableOptions.DEFAULT.withIdempotencyKeyRetention(LIFETIME);
    simulation.await(scenario.getAdmin().createTable(KEYED_TABLE, List.of(), options));
  }

  /** A step is either an error, which is reverted before a confirmation, or a correction. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersMatchTheTrueAges(boolean areStepsWrong) {
    for (int index = 0; index < ACTION_COUNT; index++) {
      addWrite();
      switch (simulation.getRandom().nextInt(6)) {
        case 0 -> stepClocks(areStepsWrong);
        case 1 -> restartNodes();
        case 2 -> replaceCoordinator();
        case 3 -> confirmTime(areStepsWrong);
        case 4 -> simulation.await(scenario.getAdmin().flushTable(KEYED_TABLE));
        default -> scenario.crashOwner();
      }
      simulation.runFor(choices.chooseDuration(100, 15_000));
      writes.forEach(write -> verifyWrite(write, /* isConfirmed= */ false));
    }
    confirmTime(areStepsWrong);
    for (int index = 0; index < 10; index++) {
      writes.forEach(write -> verifyWrite(write, /* isConfirmed= */ true));
      simulation.runFor(LIFETIME.dividedBy(8));
    }
  }

  private long getNowMillis() {
    return scenario.observerProcess.getWallClockMillis();
  }

  private void addWrite() {
    Write write = new Write();
    write.rowKey = toBytes("row " + writes.size());
    write.timeMillis = getNowMillis();
    write.followsRestartInStep = restartCountSinceStep > 0;
    write.mayExpireLate = areTimestampsWrong;
    write.event =
        new Increment(KEYED_TABLE, write.rowKey)
            .add("count", 1)
            .idempotencyKey(write.rowKey, write.timeMillis + correctionMillis);
    simulation.await(client.write(new Put(TABLE, write.rowKey).add("value", write.rowKey)));
    simulation.await(client.write(write.event));
    writes.add(write);
  }

  private void stepClocks(boolean isWrong) {
    if (areClocksWrong) {
      revertStep();
    } else if (!hasUnresolvedStep) {
      actions.add("step at " + getNowMillis());
      jumpClocks(STEP);
      correctionMillis += isWrong ? 0 : STEP.toMillis();
      areClocksWrong = isWrong;
      hasUnresolvedStep = true;
    }
  }

  private void revertStep() {
    actions.add("reversal at " + getNowMillis());
    jumpClocks(STEP.negated());
    areClocksWrong = false;
    areTimestampsWrong = false;
  }

  private void jumpClocks(Duration offset) {
    nodes.forEach(node -> node.getMachine().jumpWallClock(offset));
    simulation.runFor(ClockFaults.READING_LIFETIME);
    replaceClient();
  }

  /** A new client has no outdated estimate of the cluster time. */
  private void replaceClient() {
    client = scenario.addClient("client-" + actions.size(), Scenario.DELIVERY_TIMEOUT);
  }

  private void restartNodes() {
    actions.add("restart at " + getNowMillis());
    nodes.forEach(Node::kill);
    simulation.runFor(choices.chooseDuration(2_000, 60_000));
    nodes.forEach(Node::start);
    simulation.runUntil(() -> scenario.cluster.findUnavailability() == null);
    simulation.runFor(ClockFaults.READING_LIFETIME);
    replaceClient();
    areTimestampsWrong = areClocksWrong;
    restartCountSinceStep += hasUnresolvedStep ? 1 : 0;
  }

  private void replaceCoordinator() {
    actions.add("failover at " + getNowMillis());
    Node active = scenario.cluster.findActiveCoordinator();
    active.kill();
    simulation.runFor(ClockFaults.READING_LIFETIME);
    active.start();
  }

  private void confirmTime(boolean areStepsWrong) {
    if (areClocksWrong) {
      revertStep();
    }
    actions.add("confirmation at " + getNowMillis());
    simulation.await(scenario.getAdmin().confirmTime(/* discardsStep= */ areStepsWrong));
    if (restartCountSinceStep > 1 && !areStepsWrong) {
      // A stated limit: the later outages count as part of the step for these cells.
      writes.stream()
          .filter(write -> write.followsRestartInStep)
          .forEach(write -> write.mayExpireLate = true);
    }
    writes.forEach(write -> write.followsRestartInStep = false);
    restartCountSinceStep = 0;
    hasUnresolvedStep = false;
    replaceClient();
  }

  private void verifyWrite(Write write, boolean isConfirmed) {
    long ageMillis = getNowMillis() - write.timeMillis;
    String description =
        "the write at %d, aged %d ms, after %s".formatted(write.timeMillis, ageMillis, actions);
    boolean isLive = ageMillis < LIFETIME.toMillis() - MARGIN_MILLIS;
    boolean isExpired = ageMillis > LIFETIME.toMillis() + MARGIN_MILLIS && !write.mayExpireLate;
    Optional<Boolean> isVisible =
        awaitUnless(
            client.get(TABLE, write.rowKey).thenApply(Optional::isPresent),
            ErrorCode.TIME_UNCONFIRMED);
    if (isConfirmed) {
      assertThat(isVisible).as(description).isPresent();
    }
    if (isVisible.isPresent() && (isLive || isExpired)) {
      assertThat(isVisible).as(description).contains(isLive);
    }
    Optional<Boolean> isDuplicate =
        awaitUnless(
            client.write(write.event).thenApply(result -> result.isDuplicate()),
            ErrorCode.KEY_EXPIRED);
    assertThat(isDuplicate.orElse(!isLive)).as("the key of " + description).isTrue();
  }

  /** Returns the result of {@code call}, or nothing if it fails with {@code code}. */
  private <T> Optional<T> awaitUnless(CompletableFuture<T> call, ErrorCode code) {
    try {
      return Optional.of(simulation.await(call));
    } catch (CompletionException e) {
      if (e.getCause() instanceof RowshardException failure && failure.getCode() == code) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
