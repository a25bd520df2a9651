package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.ExpiryPolicy;
import io.rowshard.client.ReplicationStatus;
import io.rowshard.client.StartPosition;
import io.rowshard.client.internal.stream.AsyncStreams;
import io.rowshard.protocol.proto.Replication.Role;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A consumer stays on the former primary, which is the standby after a switchover. */
@ForEachSeed
class StandbyStreamScenarioTest extends StandbyScenario {
  StandbyStreamScenarioTest(long seed) {
    super(seed);
  }

  enum Recovery {
    NONE,
    REPLAY,
    FLUSH
  }

  @ParameterizedTest
  @EnumSource
  void copyExpiresTheCursorsOfTheStandbysStream(Recovery recovery) {
    createStandby();
    ScenarioReader reader = new ScenarioReader(primary, StartPosition.FULL_COPY).catchUp();
    simulation.await(promoteStandby(/* force= */ false));
    simulation.await(admin.enableChangeStream(TABLE, Duration.ofSeconds(2)));
    primary.flushTable();
    blockServers(primary.cluster, cluster);
    simulation.await(client.write(createPut("skipped")));
    simulation.await(client.write(createPut("copied")));
    simulation.await(admin.flushTable(TABLE));
    simulation.runFor(Duration.ofSeconds(15));
    primary.network.heal();
    simulation.await(admin.getReplications().waitUntilStandbyApplied(TABLE));
    ScenarioReader laterReader = new ScenarioReader(primary, StartPosition.LATEST);
    simulation.await(client.write(createPut("followed")));
    simulation.await(admin.getReplications().waitUntilStandbyApplied(TABLE));
    if (recovery == Recovery.FLUSH) {
      primary.flushTable();
    }
    if (recovery != Recovery.NONE) {
      primary.crashOwner();
    }

    assertThat(reader.awaitFailure().getCode()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    assertThat(reader.listValues()).containsExactly("first");
    assertThat(laterReader.catchUp().listValues()).containsExactly("followed");
    assertThat(new ScenarioReader(primary, StartPosition.EARLIEST).catchUp().listValues())
        .containsExactly("followed");
    reader.policy = ExpiryPolicy.RESYNC;
    assertThat(reader.catchUp().foldRows().values()).containsExactly(primary.readRow());
  }

  @Test
  void watermarkOfADrainingPrimaryPrecedesTheWritesOfItsSuccessor() {
    createStandby();
    ScenarioReader reader = new ScenarioReader(primary, StartPosition.LATEST);
    AsyncStreams.Reader session = reader.openReader();
    reader.pollOnce(session, Duration.ofSeconds(1));
    CompletableFuture<ReplicationStatus> switchover = promoteStandby(/* force= */ false);
    simulation.runUntil(
        () -> cluster.getMetadata().getReplication(TABLE).getRole() == Role.PROMOTING);
    partitionSites();
    simulation.await(switchover);
    simulation.await(client.write(createPut("west")));
    long savedMillis = primary.observerProcess.getWallClockMillis();

    assertThat(primary.cluster.getMetadata().getReplication(TABLE).getRole())
        .isEqualTo(Role.DRAINING);
    assertThat(reader.pollOnce(session, Duration.ofSeconds(5)).watermarkMillis())
        .isBetween(savedMillis - 10_000, savedMillis);
  }

  @Test
  void watermarkFallsWithTheClocksOfThePrimary() {
    createStandby();
    ScenarioReader reader = new ScenarioReader(primary, StartPosition.LATEST);
    simulation.await(promoteStandby(/* force= */ false));
    AsyncStreams.Reader session = reader.openReader();
    reader.pollOnce(session, Duration.ofSeconds(3));
    stepClocks(cluster, Duration.ofMinutes(-10));
    long watermarkMillis = reader.pollOnce(session, Duration.ofSeconds(3)).watermarkMillis();

    assertThat(watermarkMillis)
        .isPositive()
        .isLessThan(primary.observerProcess.getWallClockMillis() - 9 * 60_000);
  }
}
