package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.Put;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.GetMapRequest;
import io.rowshard.protocol.proto.GetMapResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

@ForEachSeed
final class DroppedTablesScenarioTest {
  private final Scenario scenario;

  DroppedTablesScenarioTest(long seed) {
    scenario = new Scenario(seed);
  }

  @Test
  void droppedTablesLeaveTheMapAndCachesThatMissedTheDropLearnOfIt() {
    scenario.simulation.await(scenario.getAdmin().createTable("kept", List.of()));
    Node formerOwner = scenario.getOwner();
    scenario.network.isolate(formerOwner.getMachine());
    scenario.simulation.await(scenario.getAdmin().dropTable(TABLE));
    for (int index = 0; index < 50; index++) {
      scenario.simulation.await(scenario.getAdmin().createTable("table-" + index, List.of()));
      scenario.simulation.await(scenario.getAdmin().dropTable("table-" + index));
    }
    scenario.network.heal();
    scenario.simulation.runFor(Duration.ofSeconds(15));

    for (Node server : scenario.cluster.getServers()) {
      GetMapResponse response =
          scenario.simulation.await(
              scenario
                  .openChannel(server)
                  .call(Methods.GET_MAP, GetMapRequest.getDefaultInstance(), SECONDS.toNanos(1)));
      assertThat(response.getMap().getTablesList())
          .hasSizeBetween(1, 17)
          .noneMatch(table -> table.getName().equals(TABLE));
    }
    assertThat(scenario.awaitFailure(scenario.client.write(Scenario.createPut("late"))).getCode())
        .isEqualTo(ErrorCode.TABLE_NOT_FOUND);
    scenario.save(new Put("kept", KEY).add("value", KEY));
  }
}
