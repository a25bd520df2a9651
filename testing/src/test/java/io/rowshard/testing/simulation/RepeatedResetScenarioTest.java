package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowMutations;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two recipients of the same failures each repeat all of them, and some reset a counter. */
@ForEachSeed
final class RepeatedResetScenarioTest {
  private static final String TABLE = "billing";

  private final Scenario scenario;
  private final Mutation increment = new Increment(TABLE, KEY).add("cents", 500);
  private final Mutation periodEnd =
      new RowMutations(TABLE, KEY)
          .add(createReset(0))
          .add(new Increment(TABLE, KEY).add("period", 1));

  RepeatedResetScenarioTest(long seed) {
    scenario = new Scenario(seed);
  }

  @Test
  void incrementDoesNotFollowTheEndOfItsPeriod() {
    Row row = writeTwice(failAndCreateTable(increment, periodEnd));

    assertThat(row.getLong("cents")).isZero();
    assertThat(row.getLong("period")).isOne();
  }

  @Test
  void earlierResetDoesNotMoveTheIncrementToTheNextPeriod() {
    Row row = writeTwice(failAndCreateTable(createReset(0), increment, periodEnd));

    assertThat(row.getLong("cents")).isZero();
  }

  @Test
  void failuresApplyOnceInTheOrderOfTheirFirstRepetitions() {
    List<Mutation> copies = failAndCreateTable(periodEnd, increment);
    assertThat(scenario.save(copies.get(1)).getLong("cents")).isEqualTo(500);

    Row row = writeTwice(copies);

    assertThat(row.getLong("cents")).isZero();
    assertThat(row.getLong("period")).isOne();
  }

  @Test
  void incrementFollowsTheEndOfAnEarlierPeriod() {
    Row row = writeTwice(failAndCreateTable(periodEnd, increment));

    assertThat(row.getLong("cents")).isEqualTo(500);
  }

  @Test
  void putDoesNotFollowTheEndOfItsPeriod() {
    Row row = writeTwice(failAndCreateTable(createReset(7), periodEnd));

    assertThat(row.getLong("cents")).isZero();
  }

  @Test
  void incrementDoesNotFollowANewReset() {
    Mutation copy = failAndCreateTable(increment).get(0);
    scenario.save(copy);
    scenario.save(createReset(0));

    scenario.save(copy);

    assertThat(readRow().getLong("cents")).isZero();
  }

  private static Put createReset(long cents) {
    return new Put(TABLE, KEY).add("cents", Longs.toByteArray(cents));
  }

  private List<Mutation> failAndCreateTable(Mutation... mutations) {
    List<Mutation> copies =
        Stream.of(mutations)
            .map(mutation -> scenario.awaitFailure(scenario.client.write(mutation)).getMutation())
            .toList();
    scenario.simulation.await(scenario.getAdmin().createTable(TABLE, List.of()));
    return copies;
  }

  private Row writeTwice(List<Mutation> copies) {
    copies.forEach(scenario::save);
    copies.forEach(scenario::save);
    return readRow();
  }

  private Row readRow() {
    return scenario.simulation.await(scenario.observer.get(TABLE, KEY)).orElseThrow();
  }
}
