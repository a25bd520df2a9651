package io.rowshard.coordinator.zookeeper;

import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest ZooKeeper epochs in which a term started, in ascending order.
 *
 * <p>A member with an old disk forgets its epochs, so two quorums can continue from the same state.
 * A higher zxid then does not imply more history, and these lists tell the branches apart.
 */
record EpochHistory(List<Long> epochs) {
  private static final int MAX_EPOCH_COUNT = 1024;

  static EpochHistory decode(byte @Nullable [] data) {
    if (data == null) {
      return new EpochHistory(List.of());
    }
    long[] epochs = new long[data.length / Long.BYTES];
    ByteBuffer.wrap(data).asLongBuffer().get(epochs);
    return new EpochHistory(Longs.asList(epochs));
  }

  byte[] encode() {
    byte[] data = new byte[epochs.size() * Long.BYTES];
    ByteBuffer.wrap(data).asLongBuffer().put(Longs.toArray(epochs));
    return data;
  }

  EpochHistory withEpoch(long epoch) {
    List<Long> extended = Stream.concat(epochs.stream(), Stream.of(epoch)).distinct().toList();
    return new EpochHistory(
        extended.subList(Math.max(0, extended.size() - MAX_EPOCH_COUNT), extended.size()));
  }

  /** Returns whether a member reached {@code currentEpoch} without the terms of {@code epoch}. */
  boolean hasSkipped(long epoch, long currentEpoch) {
    return !epochs.isEmpty()
        && epochs.get(0) < epoch
        && epoch < currentEpoch
        && !epochs.contains(epoch);
  }
}
