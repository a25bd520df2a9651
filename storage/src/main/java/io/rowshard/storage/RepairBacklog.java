package io.rowshard.storage;

import static java.util.Comparator.comparingInt;

import io.rowshard.segment.RunFiles;
import io.rowshard.storage.run.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The runs of one range that must be repaired, relocated, coded or trimmed, one at a time. */
final class RepairBacklog {
  private final RangeState state;

  /** In ascending order of redundancy. */
  private final List<Run> damagedRuns = new ArrayList<>();

  /** Intact runs whose replicas span too few racks. */
  private final List<Run> misplacedRuns = new ArrayList<>();

  /** Cold runs that were replicated for want of holders, or that no merge has rewritten. */
  private final List<Run> uncodedRuns = new ArrayList<>();

  /** Inherited runs that keep the range from merging with a neighbor. */
  private final List<Run> untrimmedRuns = new ArrayList<>();

  RepairBacklog(RangeState state) {
    this.state = state;
  }

  /** Also finds the misplaced runs. */
  void findDamagedRuns() {
    RunFiles files = state.runContext.files();
    damagedRuns.clear();
    misplacedRuns.clear();
    for (Run run : state.getRuns()) {
      if (files.needsRepair(run.getInfo().getFile())) {
        (files.isDamaged(run.getInfo().getFile()) ? damagedRuns : misplacedRuns).add(run);
      }
    }
    damagedRuns.sort(comparingInt(this::getRedundancy));
  }

  void findUntrimmedRuns() {
    untrimmedRuns.clear();
    state.getRuns().stream().filter(state::isInherited).forEach(untrimmedRuns::add);
  }

  void clearUncodedRuns() {
    uncodedRuns.clear();
  }

  void addUncodedRun(Run run) {
    uncodedRuns.add(run);
  }

  void removeRuns(List<Run> runs) {
    streamLists().forEach(dueRuns -> dueRuns.removeAll(runs));
  }

  boolean containsRun(Run run) {
    return streamLists().anyMatch(dueRuns -> dueRuns.contains(run));
  }

  private Stream<List<Run>> streamLists() {
    return Stream.of(damagedRuns, misplacedRuns, uncodedRuns, untrimmedRuns);
  }

  boolean isEmpty() {
    return countRepairs() + uncodedRuns.size() + untrimmedRuns.size() == 0;
  }

  boolean isUncoded(Run run) {
    return uncodedRuns.contains(run);
  }

  boolean isUntrimmed(Run run) {
    return untrimmedRuns.contains(run);
  }

  /** Counts the damaged and the misplaced runs. */
  int countRepairs() {
    return damagedRuns.size() + misplacedRuns.size();
  }

  Stream<Run> streamDamagedRuns() {
    return damagedRuns.stream();
  }

  Stream<Run> streamMisplacedRuns() {
    return misplacedRuns.stream();
  }

  /** A due merge may replace the uncoded and untrimmed runs, so they wait for it. */
  Stream<Run> streamRelocations(boolean isMergeDue) {
    return isMergeDue
        ? Stream.empty()
        : Stream.concat(uncodedRuns.stream(), untrimmedRuns.stream());
  }

  int getRedundancy(Run run) {
    return state.runContext.files().getRedundancy(run.getInfo().getFile());
  }
}
