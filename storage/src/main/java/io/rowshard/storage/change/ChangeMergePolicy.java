package io.rowshard.storage.change;

import com.google.common.primitives.Ints;
import io.rowshard.protocol.cluster.ChangeFile;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Bounds the number of a range's change files, and so the size of its manifest. */
public final class ChangeMergePolicy {
  /** At the fleet's load, the default retention needs no merge. */
  public static final int MAX_FILE_COUNT = 64;

  private static final int FAN_IN = 8;

  /** With a lower limit, merges would copy the same bytes too often. */
  private static final int MIN_FILE_LIMIT = 2 * FAN_IN;

  /** Bounds a repair, and the index that each read of the file loads. */
  private static final long MAX_FILE_BYTES = 256 << 20;

  private ChangeMergePolicy() {}

  /**
   * Returns the consecutive files to concatenate next, or none. They are those of the most similar
   * lengths, so that each copy of a byte multiplies the length of its file by about the fan-in.
   *
   * @param runBudget the runs per range for which the nodes have memory. A range has no more change
   *     files than that, if {@link #MIN_FILE_LIMIT} permits it.
   */
  public static List<ChangeFile> chooseInputs(List<ChangeFile> files, int runBudget) {
    int fileLimit = Ints.constrainToRange(runBudget, MIN_FILE_LIMIT, MAX_FILE_COUNT);
    List<ChangeFile> bestInputs = List.of();
    double bestShare = 1;
    for (int start = 0; files.size() > fileLimit && start + FAN_IN <= files.size(); start++) {
      List<ChangeFile> inputs = files.subList(start, start + FAN_IN);
      LongSummaryStatistics lengths =
          inputs.stream().mapToLong(input -> input.file().getLength()).summaryStatistics();
      double largestShare = (double) lengths.getMax() / lengths.getSum();
      if (lengths.getSum() <= MAX_FILE_BYTES && largestShare < bestShare) {
        bestShare = largestShare;
        bestInputs = inputs;
      }
    }
    return List.copyOf(bestInputs);
  }
}
