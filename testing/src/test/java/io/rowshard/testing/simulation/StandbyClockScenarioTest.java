package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.ExpiryPolicy;
import io.rowshard.client.Increment;
import io.rowshard.client.StartPosition;
import io.rowshard.client.TableOptions;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.admin.AsyncAdmin;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A promotion keeps the ages of cells and keys, whatever the two clusters' times are. */
@ForEachSeed
final class StandbyClockScenarioTest extends StandbyScenario {
  private static final Duration LIFETIME = Duration.ofMinutes(2);
  private static final Duration OFFSET = Duration.ofHours(1);
  private static final Duration MARGIN = Duration.ofSeconds(4);

  StandbyClockScenarioTest(long seed) {
    super(seed);
    simulation.await(primary.getAdmin().alterTable(TABLE, new TableOptions(LIFETIME, LIFETIME)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keysDoNotAgeByAGapThatOnlyTheStandbyHasConfirmed(boolean confirmsBeforePromotion) {
    Increment event = createIncrement(1).idempotencyKey(KEY);
    primary.save(event);
    createStandby();
    cluster.getNodes().forEach(Node::kill);
    restartWithClockOffset(primary.cluster, OFFSET);
    restartWithClockOffset(cluster, OFFSET);
    if (confirmsBeforePromotion) {
      confirmTime(admin);
    }
    primary.cluster.getNodes().forEach(Node::kill);
    simulation.await(promoteStandby(/* force= */ true));
    confirmTime(admin);

    assertThat(simulation.await(createClient().write(event)).isDuplicate()).isTrue();
  }

  @Test
  void standbyWithAnUnconfirmedGapRefusesEventsWhoseKeysWereNotCopied() {
    stepClocks(cluster, OFFSET.negated());
    simulation.await(admin.createTable("other", List.of()));
    simulation.runFor(MARGIN);
    restartWithClockOffset(cluster, OFFSET);
    Increment event = createIncrement(1).idempotencyKey(KEY, getNowMillis());
    primary.save(event);
    simulation.runFor(LIFETIME.plus(MARGIN));
    simulation.await(admin.getReplications().createReplication(TABLE, getAddress(primary.cluster)));
    simulation.runFor(Duration.ofSeconds(10));
    simulation.await(promoteStandby(/* force= */ false));
    confirmTime(admin);

    assertThat(primary.awaitFailure(createClient().write(event)).getCode())
        .isEqualTo(ErrorCode.KEY_EXPIRED);
  }

  /** Both clusters have one time source, whose correction only the standby has confirmed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void promotionKeepsTheLifetimeOfCellsFromARejectedStep(boolean isForced) {
    createStandby();
    jumpClocks(primary.cluster, OFFSET);
    jumpClocks(cluster, OFFSET);
    simulation.runFor(ClockFaults.READING_LIFETIME);
    confirmTime(admin);
    simulation.runFor(Duration.ofSeconds(20));
    primary.save(createPut("saved during the step"));
    long writeMillis = getNowMillis();
    simulation.runFor(Duration.ofSeconds(5));
    if (isForced) {
      primary.cluster.getNodes().forEach(Node::kill);
      cluster.findActiveCoordinator().kill();
    }
    simulation.await(promoteStandby(isForced));
    if (!isForced) {
      confirmTime(primary.getAdmin());
    }

    simulation.runFor(LIFETIME.minus(MARGIN).minusMillis(getNowMillis() - writeMillis));
    assertThat(readStandby(KEY)).isPresent();
    simulation.runFor(MARGIN.multipliedBy(2));
    assertThat(readStandby(KEY)).isEmpty();
  }

  /** Both clusters' clocks are corrected, and only the standby restarts for that. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gapOfTheStandbyDoesNotAgeCellsFromARejectedStep(boolean confirmsBeforePromotion) {
    createStandby();
    jumpClocks(primary.cluster, OFFSET);
    restartWithClockOffset(cluster, OFFSET);
    primary.save(createPut("saved during the step"));
    long writeMillis = getNowMillis();
    simulation.runFor(Duration.ofSeconds(5));
    primary.cluster.getNodes().forEach(Node::kill);
    if (confirmsBeforePromotion) {
      confirmTime(admin);
    }
    simulation.await(promoteStandby(/* force= */ true));
    confirmTime(admin);

    simulation.runFor(LIFETIME.minus(MARGIN).minusMillis(getNowMillis() - writeMillis));
    assertThat(readStandby(KEY)).isPresent();
    simulation.runFor(MARGIN.multipliedBy(3));
    assertThat(readStandby(KEY)).isEmpty();
  }

  @Test
  void standbyKeepsItsChangesAfterItConfirmsItsOwnStep() {
    createStandby();
    simulation.await(admin.enableChangeStream(TABLE, LIFETIME));
    jumpClocks(cluster, OFFSET);
    simulation.runFor(ClockFaults.READING_LIFETIME);
    var cursor = simulation.await(client.getStreams().createCursor(TABLE, StartPosition.EARLIEST));
    primary.save(createPut("saved during the step"));
    awaitWatermark();
    simulation.await(admin.flushTable(TABLE));
    confirmTime(admin);
    simulation.runFor(Duration.ofSeconds(10));

    var reader = client.getStreams().createReader(ExpiryPolicy.FAIL);
    assertThat(simulation.await(reader.pollChanges(cursor, MARGIN)).decodeChanges()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossWindowContainsTheLostWriteIfBothClustersAreAhead(boolean isCorrectedBeforePromotion) {
    simulation.await(primary.getAdmin().alterTable(TABLE, TableOptions.DEFAULT));
    Duration lead = Duration.ofMinutes(10);
    restartWithClockOffset(primary.cluster, lead);
    restartWithClockOffset(cluster, lead);
    createStandby();
    simulation.runFor(Duration.ofSeconds(5));
    partitionSites();
    simulation.await(
        primary.addClient("writer", Scenario.DELIVERY_TIMEOUT).write(createPut("lost")));
    Instant saveTime = Instant.ofEpochMilli(getNowMillis());
    if (isCorrectedBeforePromotion) {
      stepClocks(cluster, lead.negated());
    }

    assertThat(getStatus().watermark().orElseThrow()).isBefore(saveTime);
    assertThat(simulation.await(promoteStandby(/* force= */ true)).lossWindowStart().orElseThrow())
        .isBetween(saveTime.minusSeconds(10), saveTime);
  }

  private long getNowMillis() {
    return primary.observerProcess.getWallClockMillis();
  }

  private ClientCore createClient() {
    return cluster.addDefaultClient("west-later-client");
  }

  private void confirmTime(AsyncAdmin siteAdmin) {
    simulation.await(siteAdmin.confirmTime(/* discardsStep= */ false));
    simulation.runFor(Duration.ofSeconds(3));
  }
}
