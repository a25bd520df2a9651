package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Admin;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.ExpiryPolicy;
import io.rowshard.client.Put;
import io.rowshard.client.StartPosition;
import io.rowshard.client.internal.stream.FetchedBatch;
import io.rowshard.node.http.StatusReport;
import io.rowshard.protocol.proto.ChangeCursorRecord;
import io.rowshard.protocol.proto.ChangeSpan;
import io.rowshard.protocol.stream.Positions;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cursors at the bounds of a stream's history. Durations are virtual. */
@ForEachSeed
class ChangeCursorScenarioTest {
  private final Scenario scenario;
  private final Simulation simulation;

  ChangeCursorScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
  }

  /** A consumer has such a cursor after all disks of the cluster are restored from older copies. */
  @Test
  void cursorAheadOfTheClusterIsAGap() {
    simulation.await(enableStream(Duration.ofHours(1)));
    ScenarioReader reader = new ScenarioReader(scenario, StartPosition.LATEST);
    ChangeCursorRecord.Builder cursor = reader.cursor.toBuilder();
    ChangeSpan.Builder span = cursor.getSpansBuilder(0);
    span.setPosition(span.getPosition() + Positions.getTickStart(3_600));
    reader.cursor = cursor.build();
    scenario.save(createPut("below the cursor"));

    assertThat(reader.awaitFailure())
        .hasMessageContaining("rolled back")
        .extracting("code")
        .isEqualTo(ErrorCode.CURSOR_EXPIRED);
    reader.policy = ExpiryPolicy.RESYNC;
    assertThat(reader.catchUp().foldRows().values()).containsExactly(scenario.readRow());
  }

  @Test
  void cursorOfALostFutureStaysAGapAfterTheTickHasPassedIt() {
    simulation.await(enableStream(Duration.ofHours(1)));
    ScenarioReader survivor = new ScenarioReader(scenario, StartPosition.LATEST);
    ScenarioReader sameTerm = new ScenarioReader(scenario, StartPosition.LATEST);
    scenario.save(createPut("kept"));
    survivor.catchUp();
    simulation.runFor(Duration.ofSeconds(3));
    Runnable rollback = scenario.cluster.prepareRollback();
    simulation.runFor(Duration.ofSeconds(10));
    scenario.save(createPut("lost"));
    sameTerm.catchUp();
    replaceActiveCoordinator();
    ScenarioReader laterTerm = new ScenarioReader(scenario, StartPosition.LATEST);
    ScenarioReader copier = new ScenarioReader(scenario, StartPosition.FULL_COPY);
    copier.pollOnce(Duration.ofSeconds(5));
    rollback.run();
    simulation.await(
        scenario.addClient("writer", Scenario.DELIVERY_TIMEOUT).write(createPut("rewritten")));
    simulation.runFor(Duration.ofMinutes(1));

    for (ScenarioReader reader : List.of(sameTerm, laterTerm, copier)) {
      assertThat(reader.awaitFailure())
          .hasMessageContaining("rolled back")
          .extracting("code")
          .isEqualTo(ErrorCode.CURSOR_EXPIRED);
      reader.policy = ExpiryPolicy.RESYNC;
      assertThat(reader.catchUp().foldRows().values()).containsExactly(scenario.readRow());
    }
    assertThat(survivor.catchUp().listValues()).containsExactly("kept", "rewritten");
  }

  /** The copies are taken at several moments of a tick, also before the owner has learned it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20, 400, 900})
  void rollbackExpiresACursorFromTheTickOfTheCopy(int delayMillis) {
    simulation.await(enableStream(Duration.ofHours(1)));
    ScenarioReader reader = new ScenarioReader(scenario, StartPosition.LATEST).catchUp();
    ScenarioReader survivor = new ScenarioReader(scenario, StartPosition.LATEST);
    simulation.runFor(Duration.ofMillis(2_000 + delayMillis));
    scenario.save(createPut("kept"));
    survivor.pollOnce(Duration.ofSeconds(1));
    Runnable rollback = scenario.cluster.prepareRollback();
    scenario.save(createPut("lost"));
    reader.pollOnce(Duration.ofSeconds(1));
    ScenarioReader copier = new ScenarioReader(scenario, StartPosition.FULL_COPY);
    copier.pollOnce(Duration.ofSeconds(1));
    assertThat(reader.listValues()).containsExactly("kept", "lost");
    rollback.run();
    simulation.await(
        scenario.addClient("writer", Scenario.DELIVERY_TIMEOUT).write(createPut("rewritten")));
    simulation.runFor(Duration.ofMinutes(1));

    for (ScenarioReader each : List.of(reader, copier)) {
      assertThat(each.awaitFailure()).hasMessageContaining("rolled back");
    }
    assertThat(survivor.catchUp().listValues()).containsExactly("kept", "rewritten");
  }

  /** The servers lack the copy's last tick, and the reader continues for up to three more. */
  @ParameterizedTest
  @ValueSource(ints = {300, 800, 1_300, 1_800, 2_300, 2_800})
  void rollbackExpiresACursorThatHasBecomeIdle(int idleMillis) {
    simulation.await(enableStream(Duration.ofHours(1)));
    ScenarioReader reader = new ScenarioReader(scenario, StartPosition.LATEST).catchUp();
    simulation.runFor(Duration.ofSeconds(3));
    for (Node coordinator : scenario.cluster.getCoordinators()) {
      for (Node server : scenario.cluster.getServers()) {
        scenario.network.block(coordinator.getMachine(), server.getMachine());
      }
    }
    simulation.runFor(Duration.ofMillis(900));
    Runnable rollback = scenario.cluster.prepareRollback();
    scenario.save(createPut("lost"));
    scenario.network.heal();
    simulation.runFor(Duration.ofMillis(idleMillis));
    assertThat(reader.catchUp().listValues()).containsExactly("lost");
    rollback.run();
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(reader.awaitFailure()).hasMessageContaining("rolled back");
  }

  @Test
  void cursorFromTheLastTickSurvivesAPowerLossAndASplit() {
    simulation.await(enableStream(Duration.ofHours(1)));
    simulation.await(scenario.getAdmin().createTable("other", List.of()));
    simulation.await(scenario.getAdmin().enableChangeStream("other"));
    ScenarioReader reader = new ScenarioReader(scenario, StartPosition.LATEST);
    scenario.save(createPut("before"));
    scenario.save(new Put("other", Scenario.KEY).add("value", Scenario.KEY));
    reader.pollOnce(Duration.ofSeconds(1));
    scenario.cluster.getNodes().forEach(node -> node.getMachine().cutPower());
    scenario.cluster.getNodes().forEach(Node::start);
    scenario.save(createPut("after"));
    simulation.await(scenario.startSplit());

    assertThat(reader.catchUp().listValues()).containsExactly("before", "after");
  }

  @Test
  void cursorSurvivesTermsThatItsNextServerHasMissed() {
    simulation.await(enableStream(Duration.ofHours(1)));
    Node absent = scenario.findOtherServer();
    absent.kill();
    replaceActiveCoordinator();
    ScenarioReader reader = new ScenarioReader(scenario, StartPosition.LATEST);
    scenario.save(createPut("before"));
    replaceActiveCoordinator();
    absent.start();
    simulation.runUntil(() -> scenario.cluster.isReady(absent));
    simulation.await(scenario.startMove(absent));
    scenario.save(createPut("after"));

    assertThat(reader.catchUp().listValues()).containsExactly("before", "after");
  }

  private void replaceActiveCoordinator() {
    Node active = scenario.cluster.findActiveCoordinator();
    active.kill();
    simulation.runFor(Duration.ofSeconds(5));
    active.start();
  }

  @Test
  void earliestCursorOfAStreamThatDropsFilesCanBeRead() {
    simulation.await(enableStream(Duration.ofSeconds(80)));
    List<String> values = new ArrayList<>();
    for (int index = 0; index < 50; index++) {
      values.add("v" + index);
      scenario.save(createPut("v" + index));
      scenario.flushTable(); // This takes about 2 s.
    }
    ScenarioReader reader = new ScenarioReader(scenario, StartPosition.EARLIEST);
    simulation.runFor(Duration.ofSeconds(6));

    List<String> delivered = reader.catchUp().listValues();
    assertThat(delivered).hasSizeBetween(35, 42);
    assertThat(delivered).isEqualTo(values.subList(50 - delivered.size(), 50));
  }

  @Test
  void enablingWithoutARetentionKeepsThatOfAnExistingStream() {
    simulation.await(scenario.getAdmin().enableChangeStream(TABLE));
    assertThat(getRetention()).isEqualTo(Admin.DEFAULT_STREAM_RETENTION);
    simulation.await(enableStream(Duration.ofHours(24)));
    simulation.await(scenario.getAdmin().enableChangeStream(TABLE));

    assertThat(getRetention()).isEqualTo(Duration.ofHours(24));
  }

  private Duration getRetention() {
    return Duration.ofMillis(
        StatusReport.create(simulation.await(scenario.getAdmin().getClusterStatus()))
            .load()
            .streams()
            .get(0)
            .retentionMillis());
  }

  /** Slow requests for the other clocks make a starting server's estimate of the time too high. */
  @Test
  void watermarkDoesNotExceedTheTimestampOfALaterWrite() {
    simulation.await(enableStream(Duration.ofHours(1)));
    ScenarioReader reader = new ScenarioReader(scenario, StartPosition.EARLIEST);
    Node target = scenario.findOtherServer();
    for (Node coordinator : scenario.cluster.getCoordinators()) {
      for (Node server : scenario.cluster.getServers()) {
        if (!server.equals(target)) {
          scenario.network.setLinkDelay(
              coordinator.getMachine(), server.getMachine(), Duration.ofMillis(150));
        }
      }
    }
    simulation.runFor(ClockFaults.READING_LIFETIME);
    target.kill();
    target.start();
    simulation.runFor(Duration.ofSeconds(10));
    simulation.await(scenario.startMove(target));
    scenario.save(createPut("first"));
    FetchedBatch batch = reader.pollOnce(Duration.ofSeconds(5));
    scenario.save(createPut("later"));

    assertThat(batch.watermarkMillis())
        .isPositive()
        .isLessThanOrEqualTo(scenario.readRow().getTimestamp("value"));
  }

  @Test
  void enablingWaitsForAnOwnerThatMissesIt() {
    scenario.save(createPut("unrecorded"));
    Node owner = scenario.getOwner();
    scenario
        .cluster
        .getCoordinators()
        .forEach(node -> scenario.network.block(node.getMachine(), owner.getMachine()));
    simulation.await(enableStream(Duration.ofHours(1)));
    scenario.save(createPut("recorded"));
    scenario.network.heal();

    assertThat(new ScenarioReader(scenario, StartPosition.EARLIEST).catchUp().listValues())
        .containsExactly("recorded");
  }

  private CompletableFuture<Void> enableStream(Duration retention) {
    return scenario.getAdmin().enableChangeStream(TABLE, retention);
  }
}
