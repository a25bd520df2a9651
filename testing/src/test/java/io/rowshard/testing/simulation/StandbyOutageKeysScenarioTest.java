package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteResult;
import io.rowshard.protocol.ClusterVersion;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An outage of only the standby does not change the key cutoff that a promotion adopts. */
@ForEachSeed
final class StandbyOutageKeysScenarioTest {
  private static final Duration RETENTION = Duration.ofMinutes(1);
  private static final Duration OUTAGE = RETENTION.plusSeconds(10);

  private final long seed;

  StandbyOutageKeysScenarioTest(long seed) {
    this.seed = seed;
  }

  @ParameterizedTest
  @EnumSource(names = {"V2", "V3"})
  void eventWhoseKeyWasNotCopiedStaysExpired(ClusterVersion standbyVersion) {
    Sites sites = new Sites(seed, standbyVersion);
    sites.cluster.getNodes().forEach(Node::kill);
    sites.simulation.runFor(Duration.ofSeconds(5));
    Increment event = sites.createEvent(Duration.ZERO);
    sites.primary.save(event);
    sites.simulation.await(sites.primary.getAdmin().flushTable(TABLE));
    sites.endOutage();
    sites.simulation.await(sites.promoteStandby(/* force= */ false));

    assertThat(sites.primary.awaitFailure(sites.writeEvent(event)).getCode())
        .isEqualTo(ErrorCode.KEY_EXPIRED);
  }

  @ParameterizedTest
  @EnumSource(names = {"V2", "V3"})
  void latePromotionAcceptsEventsWithinTheRetention(ClusterVersion standbyVersion) {
    Sites sites = new Sites(seed, standbyVersion);
    sites.cluster.getNodes().forEach(Node::kill);
    sites.endOutage();
    sites.primary.cluster.getNodes().forEach(Node::kill);
    sites.simulation.runFor(RETENTION);
    sites.simulation.await(sites.promoteStandby(/* force= */ true));

    Increment expiredEvent = sites.createEvent(RETENTION.plusSeconds(5));
    assertThat(sites.primary.awaitFailure(sites.writeEvent(expiredEvent)).getCode())
        .isEqualTo(ErrorCode.KEY_EXPIRED);
    Increment recentEvent = sites.createEvent(RETENTION.minusSeconds(5));
    assertThat(sites.simulation.await(sites.writeEvent(recentEvent)).isDuplicate()).isFalse();
  }

  private static final class Sites extends StandbyScenario {
    Sites(long seed, ClusterVersion standbyVersion) {
      super(new Scenario(seed), 8 << 20, standbyVersion);
      TableOptions options = TableOptions.DEFAULT.withIdempotencyKeyRetention(RETENTION);
      simulation.await(primary.getAdmin().alterTable(TABLE, options));
      createStandby();
      simulation.await(primary.getAdmin().enableChangeStream(TABLE, Duration.ofSeconds(10)));
    }

    void endOutage() {
      simulation.runFor(OUTAGE);
      cluster.getNodes().forEach(Node::start);
      simulation.runFor(Duration.ofSeconds(10));
      awaitWatermark();
    }

    Increment createEvent(Duration age) {
      long eventMillis = primary.observerProcess.getWallClockMillis() - age.toMillis();
      return createIncrement(1).idempotencyKey(KEY, eventMillis);
    }

    CompletableFuture<WriteResult> writeEvent(Increment event) {
      String name = "west-client-" + simulation.getMachines().size();
      return cluster.addDefaultClient(name).write(event);
    }
  }
}
