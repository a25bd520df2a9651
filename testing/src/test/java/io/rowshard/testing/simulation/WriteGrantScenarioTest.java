package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.primitives.Longs;
import io.rowshard.client.Permission;
import io.rowshard.client.Put;
import io.rowshard.client.WriteResult;
import io.rowshard.runtime.PeerIdentity;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A client with only a write grant must learn nothing about stored cells. */
@ForEachSeed
final class WriteGrantScenarioTest {
  private final Scenario scenario;
  private final OpenBugSteps steps;

  WriteGrantScenarioTest(long seed) {
    scenario = new Scenario(seed);
    steps = new OpenBugSteps(scenario);
    scenario.simulation.await(scenario.getAdmin().grant(TABLE, "writer", Set.of(Permission.WRITE)));
    scenario.clientMachine.setIdentity(new PeerIdentity(PeerIdentity.Role.CLIENT, "writer"));
    scenario.network.resetConnections(scenario.clientMachine);
    assertThat(steps.awaitError(scenario.client.get(TABLE, KEY)).orElseThrow())
        .contains("has no read grant");
  }

  @Test
  @ExpectedToFail(
      value = "An increment returns its result without a read grant",
      withExceptions = MultipleFailuresError.class)
  void incrementRevealsNoCellOf8Bytes() {
    byte[] secret = toBytes("password");

    Long result =
        scenario.simulation.await(
            incrementCell(secret)
                .handle((saved, failure) -> saved == null ? null : saved.getLong("count")));

    assertSoftly(
        softly ->
            softly.assertThat(result).isNotEqualTo(Long.valueOf(Longs.fromByteArray(secret))));
  }

  @Test
  @ExpectedToFail(
      value = "The error of an increment states the length of a cell that is no counter",
      withExceptions = MultipleFailuresError.class)
  void failedIncrementRevealsNoCellLength() {
    String message = scenario.awaitFailure(incrementCell(new byte[12_345])).getMessage();

    assertSoftly(softly -> softly.assertThat(message).doesNotContain("12345"));
  }

  /** Stores {@code value} through another client, and increments it by 0. */
  private CompletableFuture<WriteResult> incrementCell(byte[] value) {
    scenario.simulation.await(scenario.observer.write(new Put(TABLE, KEY).add("count", value)));
    return scenario.client.write(createIncrement(0));
  }
}
