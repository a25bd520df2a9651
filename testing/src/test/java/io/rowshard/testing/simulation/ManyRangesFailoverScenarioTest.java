package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The work of a failover does not grow with the product of opened and owned ranges. */
@ExtendWith(MeteredSteps.class)
final class ManyRangesFailoverScenarioTest {
  private static final int RANGE_COUNT = 24_000;

  @ParameterizedTest
  @ValueSource(longs = 1)
  void opensOfOneCommitDoNotStallTheirServer(long seed) {
    Scenario scenario = new Scenario(seed, Collections.nCopies(4, ""), 1L << 30);
    List<byte[]> splitKeys = IntStream.range(1, RANGE_COUNT).mapToObj(Ints::toByteArray).toList();
    scenario.simulation.await(scenario.getAdmin().createTable("many", splitKeys));
    scenario.simulation.runFor(Duration.ofSeconds(2));
    long openCount = scenario.getCount("server.range.opens");

    scenario.getOwner().getMachine().cutPower();
    scenario.simulation.runFor(Duration.ofSeconds(10));

    assertThat(scenario.getCount("server.range.opens") - openCount).isGreaterThan(RANGE_COUNT / 5);
    assertThat(scenario.cluster.getServers())
        .map(server -> server.getMachine().getLongestStep())
        .allSatisfy(step -> assertThat(step).isLessThan(Duration.ofMillis(50)));
  }
}
