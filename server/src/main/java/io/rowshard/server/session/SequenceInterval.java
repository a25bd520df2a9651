package io.rowshard.server.session;

import com.google.common.collect.Lists;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The sequences of one session from {@code startSequence}, and below {@code endSequence}.
 *
 * <pre>
 * intervals: (startSequence:u64 endSequence:u64)*
 * </pre>
 */
public record SequenceInterval(long startSequence, long endSequence) {
  public static byte[] encodeIntervals(List<SequenceInterval> intervals) {
    ByteBuffer target = ByteBuffer.allocate(2 * Long.BYTES * intervals.size());
    intervals.forEach(each -> target.putLong(each.startSequence).putLong(each.endSequence));
    return target.array();
  }

  public static List<SequenceInterval> decodeIntervals(byte[] encoding) {
    List<SequenceInterval> intervals = new ArrayList<>();
    for (ByteBuffer source = ByteBuffer.wrap(encoding); source.hasRemaining(); ) {
      intervals.add(new SequenceInterval(source.getLong(), source.getLong()));
    }
    return intervals;
  }

  /** Requires that {@code intervals} ascend and do not overlap. */
  static boolean containsSequence(List<SequenceInterval> intervals, long sequence) {
    int index =
        Collections.binarySearch(
            Lists.transform(intervals, SequenceInterval::startSequence), sequence);
    int floorIndex = index >= 0 ? index : -index - 2;
    return floorIndex >= 0 && sequence < intervals.get(floorIndex).endSequence;
  }
}
