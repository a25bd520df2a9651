package io.rowshard.server.lifecycle;

import io.rowshard.protocol.proto.CommitMark;
import io.rowshard.protocol.proto.LogManifest;
import io.rowshard.protocol.proto.SegmentInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Records when a log reached certain LSNs, so that an operator can learn the time window of lost
 * groups. Groups are lost by the segment, so only the marks next to a segment's ends are kept.
 */
final class CommitMarks {
  private List<CommitMark> marks = List.of();

  /**
   * Records the start of a log that opened before the cluster time was known. Call this before the
   * log has a range, so that the mark precedes every write.
   */
  void markStart(long nowMillis) {
    if (marks.isEmpty()) {
      marks = List.of(CommitMark.newBuilder().setTimeMillis(nowMillis).build());
    }
  }

  /**
   * Returns {@code manifest} with the marks. Its committed LSN must be that of {@code nowMillis},
   * which is 0 if the cluster time is unknown.
   */
  LogManifest addMarks(LogManifest manifest, long nowMillis) {
    List<CommitMark> candidates = new ArrayList<>(marks);
    if (nowMillis != 0) {
      candidates.add(
          CommitMark.newBuilder()
              .setLsn(manifest.getCommittedLsn())
              .setTimeMillis(nowMillis)
              .build());
    }
    NavigableSet<Long> boundaries = listBoundaries(manifest);
    marks = new ArrayList<>();
    for (int index = 0; index < candidates.size(); index++) {
      long lsn = candidates.get(index).getLsn();
      boolean isLastBeforeBoundary =
          index == candidates.size() - 1
              || !boundaries.subSet(lsn, true, candidates.get(index + 1).getLsn(), false).isEmpty();
      boolean isFirstAfterBoundary =
          index > 0
              && !boundaries.subSet(candidates.get(index - 1).getLsn(), false, lsn, true).isEmpty();
      if (isLastBeforeBoundary || isFirstAfterBoundary) {
        marks.add(candidates.get(index));
      }
    }
    return manifest.toBuilder().addAllCommitMarks(marks).build();
  }

  private static NavigableSet<Long> listBoundaries(LogManifest manifest) {
    NavigableSet<Long> boundaries = new TreeSet<>(List.of(manifest.getReleasedLsn()));
    for (SegmentInfo segment : manifest.getSegmentsList()) {
      if (segment.getSealed()) {
        boundaries.add(segment.getLastLsn());
      }
    }
    return boundaries;
  }
}
