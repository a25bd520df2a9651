package io.rowshard.testing.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.KeyHistory;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** One client saves a failed write and its copy once, also if the write has an idempotency key. */
final class KeyedCopyScenarioTest {
  private Scenario scenario = new Scenario(1);

  @Test
  void copyOfAResolvedIncrementCountsOnceAfterItsKeyHasExpired() {
    WriteException failure = loseReply();
    assertThat(resolveFailure(failure)).isEqualTo(WriteStatus.SAVED);
    scenario.simulation.runFor(Duration.ofMinutes(2));

    WriteResult result = scenario.simulation.await(scenario.client.write(failure.getMutation()));

    assertThat(result.isDuplicate()).isTrue();
    assertThat(result.getLong("count")).isOne();
    assertThat(scenario.readRow().getLong("count")).isOne();
  }

  @Test
  void unresolvedCopyIsSentWithinTheRetention() {
    WriteException failure = loseReply();

    WriteResult result = scenario.simulation.await(scenario.client.write(failure.getMutation()));

    assertThat(result.isDuplicate()).isTrue();
    assertThat(scenario.readRow().getLong("count")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unresolvedCopyIsRefusedAfterTheRetentionUntilItIsResolved(boolean raisesRetention) {
    WriteException failure = loseReply();
    scenario.simulation.runFor(Duration.ofMinutes(2));
    if (raisesRetention) {
      setRetention(Duration.ofDays(1));
    }

    WriteException refusal = scenario.awaitFailure(scenario.client.write(failure.getMutation()));
    WriteException second = scenario.awaitFailure(scenario.client.write(refusal.getMutation()));

    assertThat(second.getCode()).isEqualTo(ErrorCode.KEY_EXPIRED);
    assertThat(second.getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(resolveFailure(second)).isEqualTo(WriteStatus.SAVED);
    scenario.save(second.getMutation());
    assertThat(scenario.readRow().getLong("count")).isOne();
  }

  /** A step of the client fails at most 2,048 writes. */
  @Test
  void noCopyIsSentIfMoreAreRefusedThanOneStepFails() {
    // With this memory, a server's window admits all copies without a request for credit.
    scenario = new Scenario(1, Collections.nCopies(3, ""), 256 << 20);
    setRetention(Duration.ofSeconds(100));
    List<WriteException> failures = new ArrayList<>();
    while (failures.size() <= 2_048) {
      scenario.save(Scenario.createPut("connected"));
      scenario.blockReplies();
      var writes =
          IntStream.range(failures.size(), failures.size() + 150)
              .mapToObj(index -> Scenario.toBytes("event-" + index))
              .map(key -> scenario.client.write(Scenario.createIncrement(1).idempotencyKey(key)))
              .toList();
      writes.forEach(write -> failures.add(scenario.awaitFailure(write)));
      scenario.dropRepliesAndHeal();
    }
    scenario.simulation.runFor(Duration.ofMinutes(2));
    setRetention(Duration.ofDays(1));
    scenario.save(Scenario.createPut("connected"));
    assertThat(scenario.readRow().getLong("count")).isEqualTo(failures.size());

    var copies =
        failures.stream().map(failure -> scenario.client.write(failure.getMutation())).toList();
    scenario.simulation.runFor(Duration.ofSeconds(5));

    assertThat(scenario.readRow().getLong("count")).isEqualTo(failures.size());
    assertThat(copies)
        .allMatch(copy -> scenario.awaitFailure(copy).getCode() == ErrorCode.KEY_EXPIRED);
  }

  @ParameterizedTest
  @EnumSource(names = {"V2", "V3"})
  void copyIsRefusedByATableThatWasCreatedJustAfterItsFirstAttempt(ClusterVersion version) {
    scenario = new Scenario(1, version);
    scenario.blockReplies();
    var write = scenario.client.write(createKeyedIncrement());
    scenario.simulation.runFor(Duration.ofMillis(100));
    assertThat(scenario.readRow().getLong("count")).isOne();
    recreateTable();
    WriteException failure = scenario.awaitFailure(write);
    scenario.dropRepliesAndHeal();

    WriteException refusal = scenario.awaitFailure(scenario.client.write(failure.getMutation()));

    assertThat(refusal.getCode()).isEqualTo(ErrorCode.KEY_EXPIRED);
    assertThat(scenario.simulation.await(scenario.observer.get(Scenario.TABLE, Scenario.KEY)))
        .isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void copyOfAWriteWhoseTableWasDroppedHasNoEffectInTheNextTable() {
    scenario.blockReplies();
    var write = scenario.client.write(createKeyedIncrement());
    scenario.simulation.runFor(Duration.ofSeconds(5));
    assertThat(scenario.readRow().getLong("count")).isOne();
    recreateTable();
    scenario.dropRepliesAndHeal();
    WriteException failure = scenario.awaitFailure(write);
    assertThat(failure.getCode()).isEqualTo(ErrorCode.TABLE_NOT_FOUND);
    assertThat(failure.getStatus()).isEqualTo(WriteStatus.UNKNOWN);

    scenario.simulation.runUntil(scenario.client.write(failure.getMutation())::isDone);

    var row = scenario.simulation.await(scenario.observer.get(Scenario.TABLE, Scenario.KEY));
    assertSoftly(softly -> softly.assertThat(row).isEmpty());
  }

  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void keyHistoryExcludesAnAttemptBeforeACreationAtVersion2() {
    checkHistoryAfterRecreation(ClusterVersion.V2, 10_000);
  }

  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void keyHistoryExcludesAnAttemptJustBeforeACreation() {
    checkHistoryAfterRecreation(ClusterVersion.V3, 100);
  }

  /** The gateway knows only the age of a retry's first attempt, and checks it with this history. */
  private void checkHistoryAfterRecreation(ClusterVersion version, long delayMillis) {
    scenario = new Scenario(1, version);
    long startNanos = scenario.simulation.getNowNanos();
    scenario.save(createKeyedIncrement());
    scenario.simulation.runFor(Duration.ofMillis(delayMillis));
    recreateTable();

    KeyHistory history =
        scenario.simulation.await(scenario.getAdmin().findKeyHistory(Scenario.TABLE, true));

    long ageMillis = NANOSECONDS.toMillis(scenario.simulation.getNowNanos() - startNanos);
    assertSoftly(
        softly -> softly.assertThat(history.computeRemainingMillis(ageMillis)).isNotPositive());
  }

  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void pendingCopyCountsOnceIfTheRetentionIsShortened() {
    WriteException failure = loseReply();
    scenario.save(Scenario.createPut("connected"));
    List<byte[]> requests = scenario.interceptRequests();
    var copy = scenario.client.write(failure.getMutation());
    scenario.simulation.runUntil(() -> !requests.isEmpty());
    setRetention(Duration.ofSeconds(10));
    scenario.network.setFrameFilter((source, target, content) -> Verdict.DELIVER);

    scenario.simulation.runUntil(copy::isDone);

    long count = scenario.readRow().getLong("count");
    assertThat(count).isBetween(1L, 2L);
    assertSoftly(softly -> softly.assertThat(count).isOne());
  }

  private static Increment createKeyedIncrement() {
    return Scenario.createIncrement(1).idempotencyKey(Scenario.KEY);
  }

  private void recreateTable() {
    scenario.simulation.await(scenario.getAdmin().dropTable(Scenario.TABLE));
    scenario.simulation.await(scenario.getAdmin().createTable(Scenario.TABLE, List.of()));
  }

  private WriteException loseReply() {
    setRetention(Duration.ofSeconds(100));
    scenario.save(Scenario.createPut("connected"));
    scenario.blockReplies();
    WriteException failure = scenario.awaitFailure(scenario.client.write(createKeyedIncrement()));
    scenario.dropRepliesAndHeal();
    return failure;
  }

  private WriteStatus resolveFailure(WriteException failure) {
    return scenario.simulation.await(scenario.client.resolve(failure));
  }

  private void setRetention(Duration retention) {
    TableOptions options = new TableOptions(Duration.ZERO, retention);
    scenario.simulation.await(scenario.getAdmin().alterTable(Scenario.TABLE, options));
  }
}
