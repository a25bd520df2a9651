package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.ClientCore;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A client with the routes of a dropped table gets no reply from the former owner. */
@ForEachSeed
final class RecreatedTableScenarioTest {
  private final Scenario scenario;

  RecreatedTableScenarioTest(long seed) {
    scenario = new Scenario(seed);
  }

  @Test
  void writesAfterTheCreationAreSavedOnceAndInOrder() {
    recreateTable();
    scenario.blockReplies();
    var first = scenario.client.write(createIncrement(1));
    scenario.simulation.runFor(Duration.ofMillis(200));
    var second = scenario.client.write(createIncrement(10));
    scenario.dropRepliesAndHeal();

    assertThat(scenario.simulation.await(first).getLong("count")).isEqualTo(1);
    assertThat(scenario.simulation.await(second).getLong("count")).isEqualTo(11);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(11);
  }

  @Test
  void writeDoesNotWaitForAPausedFormerOwner() {
    ClientCore client = scenario.addClient("short-timeout", Duration.ofSeconds(2));
    scenario.simulation.await(client.get(TABLE, KEY));
    Node formerOwner = scenario.getOwner();
    Node newOwner = scenario.findOtherServer();
    recreateTable();
    scenario.simulation.await(scenario.startMove(newOwner));
    formerOwner.getMachine().findProcess().pause();

    assertThat(scenario.simulation.await(client.write(createIncrement(7))).getLong("count"))
        .isEqualTo(7);
    formerOwner.getMachine().findProcess().resume();
    scenario.simulation.runFor(Duration.ofSeconds(1));
    assertThat(scenario.readRow().getLong("count")).isEqualTo(7);
  }

  @Test
  void writeThatTimedOutAtTheFormerOwnerResolvesAsNotApplied() {
    recreateTable();
    scenario.blockReplies();
    WriteException failure = scenario.awaitFailure(scenario.client.write(createIncrement(1)));
    scenario.dropRepliesAndHeal();

    assertThat(failure.getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(scenario.simulation.await(scenario.client.resolve(failure)))
        .isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(scenario.save(createIncrement(1)).getLong("count")).isEqualTo(1);
  }

  @Test
  void writeThatASnapshotHoldsIsNotRepeatedInTheRestoredTable() {
    scenario.blockReplies();
    var write = scenario.client.write(createIncrement(1));
    scenario.simulation.runFor(Duration.ofMillis(100));
    scenario.simulation.await(scenario.getAdmin().createSnapshot("snapshot", List.of(TABLE)));
    scenario.simulation.await(scenario.getAdmin().dropTable(TABLE));
    scenario.simulation.await(scenario.getAdmin().restoreSnapshot("snapshot", TABLE, TABLE));
    scenario.simulation.runFor(Duration.ofSeconds(5));
    scenario.dropRepliesAndHeal();

    WriteException failure = scenario.awaitFailure(write);
    assertThat(scenario.simulation.await(scenario.client.resolve(failure)))
        .isEqualTo(WriteStatus.UNKNOWN);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "a restarted server does not know the age of a table",
      withExceptions = MultipleFailuresError.class)
  void writeAfterTheCreationIsSavedAfterAllServersRestart() {
    recreateTable();
    scenario.blockReplies();
    var write = scenario.client.write(createIncrement(1));
    scenario.simulation.runFor(Duration.ofMillis(200));
    scenario.cluster.getServers().forEach(server -> server.getMachine().cutPower());
    scenario.cluster.getServers().forEach(Node::start);
    scenario.dropRepliesAndHeal();

    new OpenBugSteps(scenario)
        .assertAllSucceedSoftly(List.of(write), "UNKNOWN.* the table was dropped");
    assertThat(write.join().getLong("count")).isEqualTo(1);
  }

  private void recreateTable() {
    scenario.simulation.await(scenario.getAdmin().dropTable(TABLE));
    scenario.simulation.await(scenario.getAdmin().createTable(TABLE, List.of()));
    scenario.simulation.runFor(Duration.ofMillis(100));
  }
}
