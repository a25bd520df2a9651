package io.rowshard.protocol.client;

/**
 * One assignment of a range. The assignments that contain a row key ascend over time, because a
 * split or merge creates ranges with higher IDs.
 */
public record RangeEpoch(long rangeId, int epoch) implements Comparable<RangeEpoch> {
  @Override
  public int compareTo(RangeEpoch other) {
    return rangeId == other.rangeId
        ? Integer.compare(epoch, other.epoch)
        : Long.compare(rangeId, other.rangeId);
  }
}
