package io.rowshard.coordinator.clock;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.rowshard.coordinator.clock.ClockVote.Interval;
import io.rowshard.coordinator.clock.ClockVote.Role;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ClockVoteTest {
  private static final long TRUE_MILLIS = 1_000_000;

  @Test
  void boundsContainTrueTimeWhicheverMinorityIsWrongAndWhoeverResponds() {
    Random random = new Random(1);
    for (int round = 0; round < 50_000; round++) {
      int machineCount = random.nextInt(1, 10);
      int wrongCount = random.nextInt((machineCount + 1) / 2);
      long commonWrongMillis = random.nextLong(1, 2 * TRUE_MILLIS);
      boolean areAllCorrectAndResponding = wrongCount == 0;
      ClockVote vote = new ClockVote();
      for (int index = 0; index < machineCount; index++) {
        boolean responds = random.nextInt(4) > 0;
        areAllCorrectAndResponding &= responds;
        long wrongMillis =
            random.nextInt(4) > 0 ? commonWrongMillis : random.nextLong(1, 2 * TRUE_MILLIS);
        Interval reading =
            responds ? createReading(index < wrongCount ? wrongMillis : TRUE_MILLIS) : null;
        int serverCount = random.nextInt(index == 0 ? 1 : 0, 3);
        for (int remaining = serverCount; remaining > 0; remaining--) {
          vote.addProcess(Role.SERVER, "machine-" + index, reading);
        }
        if (serverCount == 0 || random.nextBoolean()) {
          String prefix = random.nextInt(4) == 0 ? "machine-" : "alias-";
          vote.addProcess(Role.COORDINATOR, prefix + index, reading);
        }
      }

      Interval bounds = vote.computeBounds();
      if (areAllCorrectAndResponding) {
        assertThat(bounds).isEqualTo(createReading(TRUE_MILLIS));
      } else if (bounds != null) {
        assertThat(TRUE_MILLIS).isBetween(bounds.earliestMillis(), bounds.latestMillis());
      }
      if (vote.computeCertainMillis() != 0) {
        assertThat(vote.computeCertainMillis())
            .isCloseTo(TRUE_MILLIS, within(ClockVote.TOLERANCE_MILLIS));
      }
    }
  }

  @Test
  void boundsOfThreeCoordinatorsNeedExactlyBothMajorities() {
    Random random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      String servers = generateClocks(random, random.nextInt(1, 10));
      String coordinators = generateClocks(random, 3);
      Interval bounds = createVote(servers, coordinators).computeBounds();

      if (!hasMajority(servers, "[^?]") || !hasMajority(servers + coordinators, "[^?]")) {
        assertThat(bounds).isNull();
      } else {
        assertThat(createReading(TRUE_MILLIS).equals(bounds))
            .isEqualTo(hasMajority(servers, "=") && hasMajority(servers + coordinators, "="));
      }
    }
  }

  /** A clock is correct (=), ahead (+) or missing (?). Each process has a name of its own. */
  @ParameterizedTest
  @CsvSource({
    "====+++, +++, false, true",
    "===++,   =++, false, true",
    "===??,   ==?, true,  true",
    "=++,     ===, true,  false",
    "==++,    ===, true,  false",
    "+++??,   ===, false, false",
    "+++????, +++, false, false"
  })
  void initialTimeIsCorrectOrAbsent(
      String servers, String coordinators, boolean isCertain, boolean hasServerMajority) {
    ClockVote vote = createVote(servers, coordinators);

    assertThat(vote.computeCertainMillis()).isEqualTo(isCertain ? TRUE_MILLIS : 0);
    assertThat(vote.computeServerMajorityMillis()).isEqualTo(hasServerMajority ? TRUE_MILLIS : 0);
  }

  private static String generateClocks(Random random, int count) {
    return random
        .ints(count, 0, 4)
        .mapToObj(index -> "==+?".substring(index, index + 1))
        .collect(joining());
  }

  private static boolean hasMajority(String clocks, String pattern) {
    return 2 * clocks.replaceAll(pattern, "").length() < clocks.length();
  }

  private static ClockVote createVote(String servers, String coordinators) {
    ClockVote vote = new ClockVote();
    String clocks = servers + coordinators;
    for (int index = 0; index < clocks.length(); index++) {
      char clock = clocks.charAt(index);
      vote.addProcess(
          index < servers.length() ? Role.SERVER : Role.COORDINATOR,
          "name-" + index,
          clock == '?' ? null : createReading(clock == '+' ? 2 * TRUE_MILLIS : TRUE_MILLIS));
    }
    return vote;
  }

  private static Interval createReading(long millis) {
    return new Interval(millis, millis);
  }
}
