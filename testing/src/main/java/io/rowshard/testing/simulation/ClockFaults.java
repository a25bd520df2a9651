package io.rowshard.testing.simulation;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.history.HistoryRecorder;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Moves wall clocks. An error of any size is allowed on clients and on a minority of the cluster's
 * machines. Small errors are also allowed on a majority, which may change the time of an expiry.
 */
final class ClockFaults {
  /** How long a coordinator may go on using a reading of a clock that has been corrected. */
  static final Duration READING_LIFETIME = Duration.ofSeconds(6);

  private final SimulatedCluster cluster;
  private final FaultSchedule schedule;
  private final Choices choices;
  private final long minVoterCount;
  private final Multiset<String> wrongMachines = HashMultiset.create();
  private int largeErrorCount;
  private boolean wereMostClocksCorrect = true;
  private boolean mayClusterTimeBeWrong;

  /** The sum of each machine's present small errors that are forward. */
  private final Map<String, Duration> leadsByMachine = new HashMap<>();

  private Duration maxLead = Duration.ZERO;
  private final HistoryRecorder recorder;

  /** All present servers of {@code cluster} must have registered. */
  ClockFaults(SimulatedCluster cluster, FaultSchedule schedule, HistoryRecorder recorder) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.schedule = schedule;
    this.choices = new Choices(cluster.getSimulation().getRandom());
    // One server may be decommissioned, and then has no vote.
    this.minVoterCount =
        cluster.getNodes().stream().map(Node::getMachineName).distinct().count() - 1;
  }

  /** Returns an error of an hour to ten years, in either direction. */
  static Duration chooseLargeError(Choices choices) {
    Duration error = Duration.ofHours(choices.chooseLong(1, 10 * 365 * 24));
    return choices.isChosen(0.6) ? error : error.negated();
  }

  /**
   * Disregards {@link #runWithAllClocksBehind}, which expires nothing and has no lasting effect.
   */
  boolean wereMostClocksCorrect() {
    return wereMostClocksCorrect;
  }

  /** Returns the most that the cluster time may have been ahead. */
  Duration getMaxClusterTimeLead() {
    return wereMostClocksCorrect ? Duration.ZERO : maxLead;
  }

  /**
   * Resumes the checks of deadlines and timestamps after an error of most clocks. Requires that all
   * clocks have been correct for {@link #READING_LIFETIME}, and each client had a reply after that.
   */
  void recordCorrectClusterTime() {
    mayClusterTimeBeWrong = false;
    recorder.recordCorrectClocks(getMaxClusterTimeLead());
  }

  /** Most clocks running ahead may cause refusals for as long, so forward jumps are the smaller. */
  void injectSmallError(SimulatedMachine machine, Duration duration) {
    Duration error =
        choices.isChosen(0.5)
            ? choices.chooseDuration(100, 60_000)
            : choices.chooseDuration(100, 1_200_000).negated();
    injectError(FaultType.CLOCK_JUMP, machine, error, duration);
  }

  void injectLargeError(SimulatedMachine machine, Duration error, Duration duration) {
    injectError(FaultType.WRONG_CLOCK, machine, error, duration);
  }

  /**
   * Runs {@code action} while the cluster time is {@code backward step} behind. Runs the
   * simulation.
   */
  void runWithAllClocksBehind(Duration backwardStep, Runnable action) {
    recorder.recordWrongClocks();
    jumpAllClocks(backwardStep.negated());
    action.run();
    jumpAllClocks(backwardStep);
    if (!mayClusterTimeBeWrong) {
      recordCorrectClusterTime();
    }
  }

  private void jumpAllClocks(Duration offset) {
    cluster.getNodes().forEach(node -> node.getMachine().jumpWallClock(offset));
    cluster.getSimulation().runFor(READING_LIFETIME);
  }

  private void injectError(
      FaultType type, SimulatedMachine machine, Duration error, Duration duration) {
    Node node = cluster.findNode(machine.getHost());
    if (node == null
        || tryAdmitError(node.getMachineName(), type == FaultType.WRONG_CLOCK, error, duration)) {
      schedule.recordFault(
          type, "machine=%s error=%s duration=%s".formatted(machine, error, duration));
      cluster.jumpWallClock(machine, error);
      schedule.scheduleRepair(duration, () -> cluster.jumpWallClock(machine, error.negated()));
    }
  }

  private boolean tryAdmitError(
      String machineName, boolean isLarge, Duration error, Duration duration) {
    int wrongCount =
        wrongMachines.elementSet().size() + (wrongMachines.contains(machineName) ? 0 : 1);
    if (2L * wrongCount >= minVoterCount) {
      if (isLarge || largeErrorCount > 0) {
        return false;
      }
      wereMostClocksCorrect = false;
      mayClusterTimeBeWrong = true;
      recorder.recordWrongClocks();
    }
    wrongMachines.add(machineName);
    largeErrorCount += isLarge ? 1 : 0;
    Duration lead = isLarge || error.isNegative() ? Duration.ZERO : error;
    maxLead = Comparators.max(maxLead, leadsByMachine.merge(machineName, lead, Duration::plus));
    cluster
        .getSimulation()
        .schedule(
            duration.plus(READING_LIFETIME),
            () -> {
              wrongMachines.remove(machineName);
              leadsByMachine.merge(machineName, lead, Duration::minus);
              largeErrorCount -= isLarge ? 1 : 0;
            });
    return true;
  }
}
