package io.rowshard.benchmark.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Derives the kind and row of a write from its ID: the client's index and the write's index within
 * that client. Verification recomputes writes instead of storing them. Immutable.
 */
public final class Writes {
  public static final byte[] COUNTER_COLUMN = "total".getBytes(UTF_8);
  public static final int DEVICES_PER_SERVER = 10_000;

  private static final int SHARED_ROW_GROUP_SIZE = 1_000;
  private static final double SKEWED_PUT_FRACTION = 0.25;
  private static final int MAX_DELTA = 1_000;

  private final Workload workload;
  private final Workload.Traffic traffic;
  private final int deviceCount;
  private final long kindSeed;
  private final long rowSeed;
  private final long positionSeed;
  private final long deltaSeed;
  private final long sampleSeed;

  public Writes(Workload workload) {
    this.workload = workload;
    traffic = workload.traffic();
    deviceCount = DEVICES_PER_SERVER * workload.tables().serverCount();
    SplittableRandom random = new SplittableRandom(workload.seed());
    kindSeed = random.nextLong();
    rowSeed = random.nextLong();
    positionSeed = random.nextLong();
    deltaSeed = random.nextLong();
    sampleSeed = random.nextLong();
  }

  public static long toWriteId(int clientIndex, int writeIndex) {
    return ((long) clientIndex << 32) | writeIndex;
  }

  public static int getClientIndex(long writeId) {
    return (int) (writeId >>> 32);
  }

  public static int getWriteIndex(long writeId) {
    return (int) writeId;
  }

  public static String formatWriteId(long writeId) {
    return "client=" + getClientIndex(writeId) + " write_index=" + getWriteIndex(writeId);
  }

  public WriteKind getKind(long writeId) {
    double draw = SplitMix.getDouble(kindSeed, writeId);
    if (draw < traffic.incrementFraction()) {
      return WriteKind.INCREMENT;
    }
    return draw < traffic.incrementFraction() + traffic.appendFraction()
        ? WriteKind.APPEND
        : WriteKind.PUT;
  }

  /** Every put creates a row; increments and appends of all clients share rows. */
  public long getRowId(WriteKind kind, long writeId) {
    return switch (kind) {
      case PUT -> writeId;
      case INCREMENT -> chooseSkewed(writeId, traffic.counterCount(), SHARED_ROW_GROUP_SIZE);
      case APPEND -> chooseSkewed(writeId, traffic.appendRowCount(), SHARED_ROW_GROUP_SIZE);
    };
  }

  /** The position of a put is that of its device, so the rows of a busy device are adjacent. */
  public long getPosition(WriteKind kind, long rowId) {
    if (kind == WriteKind.PUT && traffic.sequentialKeys()) {
      return getWriteIndex(rowId);
    }
    long entity = kind == WriteKind.PUT ? chooseDevice(rowId) : rowId;
    return SplitMix.getLong(positionSeed, entity) >>> 32;
  }

  public byte[] getKey(WriteKind kind, long rowId) {
    return RowKeys.encodeKey(getPosition(kind, rowId), workload.runId(), rowId);
  }

  /** Deltas are positive and varied, so a lost and a doubled increment rarely cancel out. */
  public long getDelta(long writeId) {
    return 1L + SplitMix.getInt(deltaSeed, writeId, MAX_DELTA);
  }

  public byte @Nullable [] getIdempotencyKey(long writeId) {
    return traffic.idempotencyKeys()
        ? ByteBuffer.allocate(Long.BYTES).putLong(writeId).array()
        : null;
  }

  public boolean isSampled(long writeId) {
    return SplitMix.getDouble(sampleSeed, writeId) < workload.checks().sampleFraction();
  }

  private int chooseDevice(long writeId) {
    if (!traffic.deviceKeys()) {
      return chooseDevice(writeId, deviceCount);
    }
    int countPerClient = Math.max(1, deviceCount / traffic.clientCount());
    return getClientIndex(writeId) * countPerClient + chooseDevice(writeId, countPerClient);
  }

  private int chooseDevice(long writeId, int count) {
    long seed = SplitMix.getLong(rowSeed, writeId);
    return SplitMix.getDouble(seed, 2) < SKEWED_PUT_FRACTION
        ? chooseSkewed(writeId, count, DEVICES_PER_SERVER)
        : SplitMix.getInt(seed, 3, count);
  }

  /**
   * Chooses a group of rows uniformly and a rank within it by Zipf's law. One distribution over all
   * rows would make the busiest row's rate grow with the fleet, until it exceeds any one server.
   */
  private int chooseSkewed(long writeId, int rowCount, int maxGroupSize) {
    long seed = SplitMix.getLong(rowSeed, writeId);
    int groupStart = SplitMix.getInt(seed, 0, rowCount) / maxGroupSize * maxGroupSize;
    int groupSize = Math.min(maxGroupSize, rowCount - groupStart);
    int rank = (int) Math.pow(groupSize + 1, SplitMix.getDouble(seed, 1));
    return groupStart + Math.min(rank, groupSize) - 1;
  }
}
