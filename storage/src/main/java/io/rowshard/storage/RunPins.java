package io.rowshard.storage;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.storage.run.Run;
import java.util.List;

/**
 * Counts the paged reads that use each run of one range. The manifest keeps the file of a pinned
 * run after a compaction has replaced it, so compactions neither wait for reads nor restart them.
 */
final class RunPins {
  private final RangeState state;
  private final Runnable onFilesReleased;
  private final Multiset<Run> pins = LinkedHashMultiset.create();

  RunPins(RangeState state, Runnable onFilesReleased) {
    this.state = state;
    this.onFilesReleased = onFilesReleased;
  }

  /**
   * Pins {@code runs}, and returns the task that unpins them. A run that has already left the
   * manifest is not pinned, because its file may be deleted and must not be referenced again.
   */
  Runnable pinRuns(List<Run> runs) {
    List<Run> pinned = runs.stream().filter(run -> isCurrent(run) || pins.contains(run)).toList();
    pins.addAll(pinned);
    return () -> {
      pinned.forEach(pins::remove);
      if (pinned.stream().anyMatch(run -> !isCurrent(run) && !pins.contains(run))) {
        onFilesReleased.run();
      }
    };
  }

  /** Returns the files of the pinned runs that the range no longer has. */
  List<FileInfo> getReplacedFiles() {
    return pins.elementSet().stream()
        .filter(run -> !isCurrent(run))
        .map(run -> run.getInfo().getFile())
        .toList();
  }

  private boolean isCurrent(Run run) {
    return state.getRuns().contains(run);
  }
}
