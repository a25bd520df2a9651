package io.rowshard.segment.recovery;

import java.util.List;

/**
 * The groups {@code firstLsn} to {@code lastLsn} of a segment that can commit nothing more.
 *
 * @param lengthFixed whether the length is from metadata, so that the holders have reported none
 * @param holders in the order of preference. Late responses to the fence still reach them.
 */
record FencedSegment(
    long fileId, long firstLsn, long lastLsn, boolean lengthFixed, List<Holder> holders) {

  boolean isReadableFrom(Holder holder) {
    return holder.hasFile() && (lengthFixed || holder.hasGroup(lastLsn));
  }

  /** Returns the part above {@code lsn}, which may be empty. */
  FencedSegment skipGroups(long lsn) {
    return new FencedSegment(fileId, Math.max(firstLsn, lsn + 1), lastLsn, lengthFixed, holders);
  }

  /** Returns the part up to {@code lsn}, which may be empty. */
  FencedSegment limitGroups(long lsn) {
    return new FencedSegment(fileId, firstLsn, Math.min(lastLsn, lsn), lengthFixed, holders);
  }

  boolean hasGroups() {
    return firstLsn <= lastLsn;
  }
}
