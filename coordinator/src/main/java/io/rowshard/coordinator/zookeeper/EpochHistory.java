package io.rowshard.coordinator.zookeeper;

import static org.apache.zookeeper.server.util.ZxidUtils.getEpochFromZxid;
import static org.apache.zookeeper.server.util.ZxidUtils.makeZxid;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.rowshard.protocol.proto.MemberSummary;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The metadata versions that one database has passed through.
 *
 * <p>A member with an old disk forgets its epochs, so two quorums can continue from the same state.
 * A higher version then does not imply more history, and this class tells the branches apart.
 *
 * @param entries one for each of the latest ZooKeeper epochs in which a term started, in ascending
 *     order of epochs: the epoch's last version, or only its number if no end is recorded
 * @param lastVersion an upper bound on the versions in this history
 */
record EpochHistory(List<Long> entries, long lastVersion) {
  private static final int MAX_EPOCH_COUNT = 1024;

  static EpochHistory decode(byte @Nullable [] data, long lastVersion) {
    if (data == null) {
      return new EpochHistory(List.of(), lastVersion);
    }
    long[] entries = new long[data.length / Long.BYTES];
    ByteBuffer.wrap(data).asLongBuffer().get(entries);
    return new EpochHistory(Longs.asList(entries), lastVersion);
  }

  static EpochHistory fromSummary(MemberSummary member) {
    EpochHistory history = new EpochHistory(member.getEpochsList(), member.getMetadataVersion());
    return member.getLeadingEpoch() == 0 ? history : history.startEpoch(member.getLeadingEpoch());
  }

  byte[] encode() {
    byte[] data = new byte[entries.size() * Long.BYTES];
    ByteBuffer.wrap(data).asLongBuffer().put(Longs.toArray(entries));
    return data;
  }

  /** Returns the history of the leader of {@code epoch}, which has every version of that epoch. */
  EpochHistory startEpoch(long epoch) {
    long lastEpoch = getEpochFromZxid(lastVersion);
    List<Long> extended = new ArrayList<>();
    for (long entry : entries.isEmpty() ? List.of(lastEpoch) : entries) {
      if (entry != epoch) {
        boolean endsNow = !hasEnd(entry) && entry >= lastEpoch;
        extended.add(endsNow ? Math.max(lastVersion, makeZxid(entry, 0)) : entry);
      }
    }
    extended.add(epoch);
    return new EpochHistory(
        extended.subList(Math.max(0, extended.size() - MAX_EPOCH_COUNT), extended.size()),
        makeZxid(epoch + 1, 0) - 1);
  }

  /** Returns false if {@code version} is later than this history, or on another branch. */
  boolean containsVersion(long version) {
    long epoch = getEpochFromZxid(version);
    Long entry = findEntry(epoch);
    return version <= lastVersion
        && (entry == null ? !coversEpoch(epoch) : !hasEnd(entry) || version <= entry);
  }

  /** Returns whether a member reached {@code currentEpoch} without the terms of {@code epoch}. */
  boolean hasSkippedEpoch(long epoch, long currentEpoch) {
    return epoch < currentEpoch && coversEpoch(epoch) && findEntry(epoch) == null;
  }

  private boolean coversEpoch(long epoch) {
    return !entries.isEmpty() && getEpoch(entries.get(0)) <= epoch;
  }

  private @Nullable Long findEntry(long epoch) {
    return Lists.reverse(entries).stream()
        .filter(entry -> getEpoch(entry) == epoch)
        .findFirst()
        .orElse(null);
  }

  private static boolean hasEnd(long entry) {
    return getEpochFromZxid(entry) > 0;
  }

  private static long getEpoch(long entry) {
    return hasEnd(entry) ? getEpochFromZxid(entry) : entry;
  }
}
