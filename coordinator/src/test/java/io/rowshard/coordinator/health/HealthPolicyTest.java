package io.rowshard.coordinator.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.base.Splitter;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.runtime.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * Runs the policy alone for 150 s. An event is {@code SECONDS SYMPTOM SERVERS}, and lasts until the
 * same server's next one. Each server starts with 20 ranges. A size of {@code 12/3} means 12
 * servers in 3 racks of consecutive IDs, and {@code 4+2+2} gives each rack's size. {@code by 4}
 * puts four servers on each machine. {@code DECOMMISSIONED} in place of a symptom holds for the
 * whole run. Servers without a symptom recover each evicted server's ranges. {@code SHED} is the
 * start of a fall in capacity, {@code KEEP_N} its end at N percent, and {@code FULL} the return to
 * 100.
 */
final class HealthPolicyTest {
  private static final CoordinatorConfig CONFIG =
      CoordinatorConfig.builder(0, List.of(new Address("coordinator", 1))).build();
  private static final int TICK_MILLIS = 125;

  private enum Symptom {
    NONE,
    DEAD,
    PAUSED,
    /** Neither the coordinator's pings nor its requests to indirect probers arrive. */
    PARTITIONED,
    STALLED,
    /** Stalled, because no server in another rack works for it. */
    BLOCKED,
    /** Stalled, because its own disk hangs. */
    HUNG,
    /** Its delay is 2 s. */
    SLOW,
    /** Its process runs for a tenth of the time, and its delay is 400 ms. */
    STARVED,
    /** Its event loop is 400 ms late, and it reports no CPU pressure. */
    LATE_LOOP,
    /** Its delay is 200 ms. */
    LATE,
    /** Late, and releases no range. */
    STUCK,
    /** Its delay is 800 ms, and it releases no range. */
    STUCK_UNDER_LOAD,
    /** Slow, with many times the mean load. */
    BUSY
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          crash                           |  6 | 5 DEAD 0                          | 5.0 CRASH 0
          crash at the start of a term    |  6 | 0 DEAD 0                          | 0.6 CRASH 0
          short pause                     |  6 | 5 PAUSED 0, 5.5 NONE 0            | none
          long pause                      |  6 | 5 PAUSED 0                        | 5.6 SILENCE 0
          short pause after a return      |  6 | 2 NONE 0, 5 PAUSED 0, 6.25 NONE 0 | none
          long pause after a return       |  6 | 2 NONE 0, 5 PAUSED 0              | 6.5 SILENCE 0
          pause after another's return    |  6 | 2 NONE 1, 5 PAUSED 0              | 5.6 SILENCE 0
          pause long after a return       |  6 | 2 NONE 0, 11.125 PAUSED 0         | 11.8 SILENCE 0
          late server after a restart     |  6 | 0 DEAD 0-5, 0.25 NONE 1-5, 1.25 NONE 0 | none
          slow start after a restart      |  6 | 0 DEAD 0-5, 0.25 NONE 1-5, 8 NONE 0 | none
          no start after a restart        |  6 | 0 DEAD 0-5, 0.25 NONE 1-5         | 11.5 CRASH 0
          crash after a restart           |  6 | 0 DEAD 0-5, 0.25 NONE 0-5, 2 DEAD 0 | 2.0 CRASH 0
          pause before a crash            | 12 | 5 PAUSED 1, 5.5 DEAD 0            | 5.5 CRASH 0, 5.6 SILENCE 1
          pause during recoveries         | 12 | 5 DEAD 0, 6 PAUSED 1              | 5.0 CRASH 0, 12.0 SILENCE 1
          stall during recoveries         | 12 | 5 DEAD 0, 6 STALLED 1             | 5.0 CRASH 0, 12.0 LOG_STALL 1
          slow during recoveries          | 12 | 5 DEAD 0, 6 SLOW 1, 8.5 NONE 1    | 5.0 CRASH 0
          pause after recoveries          | 12 | 5 DEAD 0, 15 PAUSED 1             | 5.0 CRASH 0, 15.6 SILENCE 1
          pause of a slow server          |  6 | 4 LATE 0, 5 PAUSED 0              | 5.6 SILENCE 0
          coordinator cut off             |  6 | 5 PARTITIONED 0-5, 40 NONE 0-5    | none
          a quarter crash                 | 12 | 5 DEAD 0-2                        | 5.0 CRASH 0 1 2
          a third crash                   | 12 | 5 DEAD 0-3                        | 15.0 CRASH 0 1 2 3
          evictions count as an outage    | 12 | 5 DEAD 0-2, 7 DEAD 3              | 5.0 CRASH 0 1 2, 17.0 CRASH 3
          a return extends the grace      | 12 | 5 DEAD 0-3, 14 NONE 0             | 24.0 CRASH 1 2 3
          crash during another's grace    | 12 | 5 DEAD 0-3, 6 NONE 0-2, 7 DEAD 9  | 7.0 CRASH 9, 16.0 CRASH 3
          most servers crash              |  8 | 5 DEAD 0-4                        | 15.0 CRASH 0 1 2, 25.0 CRASH 3 4
          two machines remain             |  3 | 5 DEAD 0                          | none
          stalled log                     |  6 | 5 STALLED 0                       | 6.5 LOG_STALL 0
          all logs stalled                |  6 | 5 STALLED 0-5                     | none
          stall behind a silent follower  |  6 | 5 PAUSED 0, 5 STALLED 1, 7 NONE 1 | 5.6 SILENCE 0
          many stalled logs               | 20 | 5 STALLED 0-3                     | 6.5 LOG_STALL 0 1, 8.0 LOG_STALL 2 3
          slow server                     |  6 | 5 SLOW 0                          | 5.6 SEVERE_DELAY 0
          briefly slow server             |  6 | 5 SLOW 0, 5.625 NONE 0             | none
          slow servers go in rounds       |  8 | 5 SLOW 0-1                        | 5.6 SEVERE_DELAY 0, 7.0 SHED 1, 7.1 SEVERE_DELAY 1
          starved server                  |  6 | 5 STARVED 0                       | 5.6 SEVERE_DELAY 0
          late server                     |  6 | 5 LATE 0                          | 7.0 SHED 0
          briefly late server             |  6 | 5 LATE 0, 6.75 NONE 0             | none
          slow until it sheds             |  6 | 5 LATE 0, 8.5 NONE 0              | 7.0 SHED 0, 12.4 KEEP_70 0, 52.4 FULL 0
          late again after its return     |  6 | 2 LATE 0, 5.5 NONE 0, 30 LATE 0, 32.75 NONE 0 | 4.0 SHED 0, 9.4 KEEP_70 0, 32.0 SHED 0, 36.6 KEEP_64 0, 86.6 FULL 0
          slow server releases nothing    |  6 | 5 STUCK 0                         | 7.0 SHED 0, 8.5 SEVERE_DELAY 0
          no release under a common load  |  6 | 5 LATE 1-5, 5 STUCK_UNDER_LOAD 0  | 7.0 SHED 0, 10.3 SEVERE_DELAY 0
          all servers slow                |  6 | 5 SLOW 0-5                        | none
          all servers late                |  6 | 5 LATE 0-5                        | none
          shedding makes the others late  |  8 | 5 LATE 0, 8 LATE 1-7              | 7.0 SHED 0, 11.9 KEEP_80 0, 51.9 FULL 0
          one after another becomes late  |  8 | 5 LATE 0, 15 LATE 1, 25 SLOW 2, 35 SLOW 3 | 7.0 SHED 0, 17.0 SHED 1, 25.6 SEVERE_DELAY 2, 40.8 SEVERE_DELAY 3
          load saturates a third          | 12 | 5 SLOW 0-3                        | none
          long commit under a common load |  4 | 5 SLOW 0-3, 6 STALLED 0, 10 SLOW 0 | none
          stall under a common load       |  4 | 5 SLOW 0-3, 6 STALLED 0           | 16.0 LOG_STALL 0
          server with a hot range         |  6 | 5 BUSY 0                          | none
          rack cut off                    | 12/3 | 5 PAUSED 0-3                    | 5.6 SILENCE 0 1 2 3
          rack falls silent gradually     | 12/3 | 5 PAUSED 0-1, 5.25 PAUSED 2-3     | 5.6 SILENCE 0 1, 5.9 SILENCE 2 3
          rack falls silent over 12 s     | 18/3 | 5 PAUSED 0-1, 8 PAUSED 2, 11 PAUSED 3, 14 PAUSED 4, 17 PAUSED 5 | 5.6 SILENCE 0 1, 8.6 SILENCE 2, 11.6 SILENCE 3, 14.6 SILENCE 4, 17.6 SILENCE 5
          small rack falls silent         | 12/6 | 5 PAUSED 0, 5.25 PAUSED 1         | 5.6 SILENCE 0, 5.9 SILENCE 1
          rack lost with the coordinator  | 12/3 | 0 PAUSED 0-3                    | 0.6 SILENCE 0 1 2 3
          rack crashes gradually          | 18/3 | 5 DEAD 0-4, 6 DEAD 5            | 5.0 CRASH 0 1 2 3 4, 6.0 CRASH 5
          most of a rack crashes first    | 10/2 | 5 DEAD 0-3, 7 DEAD 4              | 5.0 CRASH 0 1 2 3, 7.0 CRASH 4
          only a rack remains of an outage | 12/3 | 5 DEAD 0-5, 5 DEAD 8, 7 NONE 4-5, 7 NONE 8 | 17.0 CRASH 0 1 2 3
          rack with an unconfirmed server | 12/3 | 5 PAUSED 0-2, 5 PARTITIONED 3     | 5.6 SILENCE 0 1 2
          rack and one other server       | 12/3 | 5 DEAD 0-4                      | 5.0 CRASH 0 1 2 3 4
          rack and many other servers     | 12/3 | 5 DEAD 0-6, 14 NONE 0-6         | none
          a third crash across racks      | 12/3 | 5 DEAD 2-5, 14 NONE 2-5         | none
          two racks in succession         | 12/3 | 5 DEAD 0-3, 7 DEAD 4-7          | 5.0 CRASH 0 1 2 3, 17.0 CRASH 4 5 6 7
          coordinator keeps only its rack | 12/3 | 5 PAUSED 4-11, 14 NONE 4-11     | none
          coordinator loses all racks     | 12/3 | 5 PARTITIONED 0-11, 40 NONE 0-11 | none
          machine of four is cut off      | 16 by 4 | 5 PAUSED 0-3                 | 5.6 SILENCE 0 1 2 3
          machine and one other server    | 16 by 4 | 5 DEAD 0-4                   | 5.0 CRASH 0 1 2 3 4
          one server on each machine      | 16 by 4 | 5 DEAD 3-4, 5 DEAD 11-12     | 5.0 CRASH 3 4 11 12
          three machines of eight         | 32 by 4 | 5 DEAD 0-11                  | 15.0 CRASH 0 1 2 3 4 5 6 7 8 9 10 11
          two machines of four            | 16 by 4 | 5 DEAD 0-7                   | none
          machine stalls                  | 16 by 4 | 5 STALLED 0-3                | 6.5 LOG_STALL 0 1 2 3
          machine is slow                 | 16 by 4 | 5 SLOW 0-3                   | 5.6 SEVERE_DELAY 0 1 2 3
          machine and a server of its rack | 24/3 by 4 | 5 DEAD 0-3, 6 PAUSED 4    | 5.0 CRASH 0 1 2 3, 6.6 SILENCE 4
          two racks cannot use each other |  8/2 | 5 BLOCKED 0-7, 6 NONE 0-3       | 5.0 UNUSABLE_RACK 4 5 6 7
          half of a rack is blocked       |  8/2 | 5 BLOCKED 0-1, 6 NONE 0-1       | none
          one blocked, other rack stalled | 4+1 | 5 BLOCKED 0, 5 STALLED 1, 5 HUNG 4, 12 NONE 0-1 | 6.5 UNUSABLE_RACK 4
          one blocked, brief other stall  | 4+1 | 5 BLOCKED 0, 5 STALLED 1, 5 HUNG 4, 6 NONE 4, 6 NONE 1, 6.25 NONE 0 | none
          one blocked, other rack in part | 6+2 | 5 BLOCKED 0, 5 STALLED 1, 5 HUNG 7, 12 NONE 0-7 | none
          one blocked, other rack waits   | 3+1 | 5 BLOCKED 0, 5 HUNG 1, 5 STALLED 3, 12 NONE 0-3 | none
          one blocked, its own rack hangs | 3+3 | 5 BLOCKED 0, 5 HUNG 1-2, 5 STALLED 3-5, 15 BLOCKED 3-5, 16 NONE 3-5 | 15.0 UNUSABLE_RACK 0 1 2
          one of three racks is blocked   | 12/3 | 5 BLOCKED 0-3, 9 NONE 0-3       | none
          largest of three racks is blocked | 4+2+2 | 5 BLOCKED 0-3, 9 NONE 0-3    | none
          third rack is already evicted   | 4+2+2 | 5 DEAD 6-7, 20 BLOCKED 0-3, 21 NONE 0-3 | 5.0 CRASH 6 7, 20.0 UNUSABLE_RACK 4 5
          restart with a late rack        | 12/3 | 5 DEAD 0-11, 30 NONE 0-7, 39 NONE 8-11 | none
          new term with a late rack       | 12/3 | 0 DEAD 0-11, 1 NONE 0-7, 9 NONE 8-11 | none
          crash with decommissioned ones  |  9 | 0 DECOMMISSIONED 5-8, 5 DEAD 4-8  | 5.0 CRASH 4 5 6 7 8
          pause after decommissioned ones |  9 | 0 DECOMMISSIONED 5-8, 5 DEAD 5-8, 6 PAUSED 0 | 5.0 CRASH 5 6 7 8, 6.6 SILENCE 0
          stall with decommissioned ones  |  9 | 0 DECOMMISSIONED 5-8, 5 STALLED 4-8 | 6.5 LOG_STALL 4
          most are decommissioned         |  9 | 0 DECOMMISSIONED 0-4, 5 DEAD 0-5  | 5.0 CRASH 0 1 2 3 4 5
          outage beside decommissioned ones | 12 | 0 DECOMMISSIONED 6-11, 5 DEAD 0-2 | 15.0 CRASH 0 1 2
          rack and a decommissioned rack  | 16/4 | 0 DECOMMISSIONED 0-3, 5 DEAD 0-7 | 5.0 CRASH 0 1 2 3 4 5 6 7
          """)
  void policyTakesExactlyTheExpectedActions(
      String name, String size, String events, String expectedActions) {
    assertThat(runPolicy(size, events)).as(name).isEqualTo(expectedActions);
  }

  @Test
  @ExpectedToFail(
      value = "Without CPU pressure, a step of 400 ms costs less than an eviction",
      withExceptions = MultipleFailuresError.class)
  void serverWithALateLoopIsEvictedPromptly() {
    String actions = runPolicy("6", "5 LATE_LOOP 0");

    assertThat(actions).isIn("5.6 SEVERE_DELAY 0", "7.0 SHED 0");
    assertSoftly(softly -> softly.assertThat(actions).isEqualTo("5.6 SEVERE_DELAY 0"));
  }

  /** Returns the policy's actions. */
  private static String runPolicy(String size, String events) {
    List<String> sizeParts = Splitter.on(" by ").splitToList(size);
    List<String> racks = parseRacks(sizeParts.get(0));
    int serversPerMachine = sizeParts.size() == 1 ? 1 : Integer.parseInt(sizeParts.get(1));
    List<ScriptedServer> servers =
        IntStream.range(0, racks.size())
            .mapToObj(
                id ->
                    new ScriptedServer(
                        id, "machine-" + id / serversPerMachine, racks.get(id), events))
            .toList();
    Map<String, List<String>> actionLog = new LinkedHashMap<>();
    HealthPolicy.State state = HealthPolicy.State.INITIAL;
    int evictionMillis = 0;
    for (int nowMillis = 0; nowMillis <= 150_000; nowMillis += TICK_MILLIS) {
      List<Observation> observations = new ArrayList<>();
      for (ScriptedServer server : servers) {
        if (!server.evicted) {
          observations.add(server.observe(nowMillis, evictionMillis));
        }
      }
      long nowNanos = MILLISECONDS.toNanos(nowMillis);
      int downCount =
          (int) servers.stream().filter(each -> each.evicted && !each.decommissioned).count();
      HealthPolicy.Decision decision =
          HealthPolicy.evaluateServers(CONFIG, state, observations, downCount, nowNanos);
      assertThat(HealthPolicy.evaluateServers(CONFIG, state, observations, downCount, nowNanos))
          .as("a repeated evaluation")
          .isEqualTo(decision);
      state = decision.state();
      String time = String.format(Locale.ROOT, "%.1f ", nowMillis / 1000.0);
      for (Eviction eviction : decision.evictions()) {
        servers.get(eviction.serverId()).evicted = true;
        evictionMillis =
            servers.get(eviction.serverId()).rangeCount > 0 ? nowMillis : evictionMillis;
        addEntry(actionLog, time + eviction.cause(), eviction.serverId());
      }
      for (ScriptedServer server : servers) {
        String change = server.applyCapacity(state.getHealth(server.id).capacity());
        if (change != null && !server.evicted) {
          addEntry(actionLog, time + change, server.id);
        }
      }
    }

    String actions =
        actionLog.entrySet().stream()
            .map(entry -> entry.getKey() + " " + String.join(" ", entry.getValue()))
            .collect(Collectors.joining(", "));
    return actions.isEmpty() ? "none" : actions;
  }

  /** Returns the rack of each server. */
  private static List<String> parseRacks(String size) {
    List<Integer> counts =
        Splitter.onPattern("[/+]").splitToStream(size).map(Integer::valueOf).toList();
    if (size.contains("+")) {
      return IntStream.range(0, counts.size())
          .boxed()
          .flatMap(index -> Collections.nCopies(counts.get(index), "rack-" + index).stream())
          .toList();
    }
    int serverCount = counts.get(0);
    return IntStream.range(0, serverCount)
        .mapToObj(id -> counts.size() == 1 ? "" : "rack-" + id * counts.get(1) / serverCount)
        .toList();
  }

  private static void addEntry(Map<String, List<String>> actionLog, String action, int serverId) {
    actionLog.computeIfAbsent(action, unused -> new ArrayList<>()).add(String.valueOf(serverId));
  }

  /** Produces what the {@link FailureDetector} would report of a server's symptoms. */
  private static final class ScriptedServer {
    private final int id;
    private final String machine;
    private final String rack;
    private final Map<Integer, Symptom> symptomsByMillis = new LinkedHashMap<>();
    private Symptom symptom = Symptom.NONE;
    private int sinceMillis;
    private int returnMillis;
    private int delayMillis;
    private int rangeCount = 20;
    private int recoveryMillis;
    private Capacity capacity = Capacity.FULL;
    private boolean evicted;
    private boolean decommissioned;

    ScriptedServer(int id, String machine, String rack, String events) {
      this.machine = machine;
      this.id = id;
      this.rack = rack;
      for (String event : Splitter.on(", ").split(events)) {
        List<String> words = Splitter.onPattern("[ -]").splitToList(event);
        if (id >= Integer.parseInt(words.get(2))
            && id <= Integer.parseInt(words.get(words.size() - 1))) {
          if (words.get(1).equals("DECOMMISSIONED")) {
            decommissioned = true;
            rangeCount = 0;
          } else {
            symptomsByMillis.put(
                (int) (1000 * Double.parseDouble(words.get(0))), Symptom.valueOf(words.get(1)));
          }
        }
      }
    }

    Observation observe(int nowMillis, int evictionMillis) {
      if (symptomsByMillis.containsKey(nowMillis)) {
        symptom = symptomsByMillis.get(nowMillis);
        sinceMillis = nowMillis;
        returnMillis = symptom == Symptom.NONE ? nowMillis : returnMillis;
      }
      if (symptom == Symptom.NONE && evictionMillis == nowMillis - TICK_MILLIS) {
        recoveryMillis = evictionMillis;
      }
      int ageMillis = nowMillis - sinceMillis;
      Liveness liveness =
          switch (symptom) {
            case DEAD -> Liveness.DEAD;
            case PAUSED -> getSilenceStage(ageMillis, Liveness.FAILED);
            case PARTITIONED -> getSilenceStage(ageMillis, Liveness.UNREACHABLE);
            default -> Liveness.RESPONSIVE;
          };
      boolean sendsHeartbeats =
          !List.of(Symptom.DEAD, Symptom.PAUSED, Symptom.PARTITIONED).contains(symptom);
      if (sendsHeartbeats) {
        delayMillis =
            switch (symptom) {
              case NONE, HUNG -> 10;
              case STALLED, BLOCKED -> Math.max(delayMillis, ageMillis);
              case LATE, STUCK -> 200;
              case STARVED, LATE_LOOP -> 400;
              case STUCK_UNDER_LOAD -> 800;
              default -> 2000;
            };
      }
      return new Observation(
          id,
          machine,
          rack,
          liveness,
          MILLISECONDS.toNanos(sendsHeartbeats ? nowMillis : Math.max(0, sinceMillis - 1)),
          MILLISECONDS.toNanos(returnMillis),
          MILLISECONDS.toNanos(recoveryMillis),
          MILLISECONDS.toNanos(600),
          MILLISECONDS.toNanos(
              List.of(Symptom.STALLED, Symptom.BLOCKED, Symptom.HUNG).contains(symptom)
                  ? ageMillis
                  : 0),
          symptom == Symptom.BLOCKED,
          symptom == Symptom.HUNG,
          delayMillis,
          /* medianDelayMillis= */ delayMillis,
          /* stepDelayMillis= */ symptom == Symptom.STARVED || symptom == Symptom.LATE_LOOP
              ? delayMillis
              : 10,
          /* cpuPressure= */ 0,
          /* recentCpuPressure= */ symptom == Symptom.STARVED ? 0.9 : 0,
          symptom == Symptom.BUSY ? 50_000 : 50 * rangeCount,
          rangeCount,
          /* hasOutgoingMoves= */ isStuck() && capacity.isShedding(),
          /* hasRecentBacklog= */ false,
          /* isWarm= */ true,
          /* leaving= */ decommissioned,
          decommissioned,
          /* failedOpen= */ false,
          /* readsFailing= */ false,
          /* canRangesOpenElsewhere= */ () -> true,
          /* unconfirmedNanos= */ 0);
    }

    private boolean isStuck() {
      return symptom == Symptom.STUCK || symptom == Symptom.STUCK_UNDER_LOAD;
    }

    private static Liveness getSilenceStage(int ageMillis, Liveness probeResult) {
      if (ageMillis < 360) {
        return Liveness.RESPONSIVE;
      }
      return ageMillis < 600 ? Liveness.SILENT : probeResult;
    }

    /** Returns the name of the change, or null if it has none. */
    @Nullable String applyCapacity(Capacity next) {
      Capacity previous = capacity;
      capacity = next;
      if (!isStuck() && !decommissioned) {
        rangeCount = (int) Math.round(20 * next.share());
      }
      if (next.isShedding() != previous.isShedding()) {
        return next.isShedding() ? "SHED" : "KEEP_" + Math.round(100 * next.share());
      }
      return next.share() == 1 && previous.share() < 1 ? "FULL" : null;
    }
  }
}
