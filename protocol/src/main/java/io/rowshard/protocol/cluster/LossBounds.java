package io.rowshard.protocol.cluster;

import com.google.common.collect.Comparators;
import io.rowshard.protocol.client.RangeEpoch;
import io.rowshard.protocol.proto.LossBound;
import io.rowshard.protocol.proto.TableInfo;

/** Operations on the bound of a range's accepted losses. */
public final class LossBounds {
  /** A manifest records only the event times that are further ahead of their write times. */
  public static final long MAX_UNRECORDED_LEAD_MILLIS = 5_000;

  private LossBounds() {}

  /** Returns the last assignment whose session marks and outcomes may be lost. */
  public static RangeEpoch getLastEpoch(LossBound bound) {
    return new RangeEpoch(bound.getRangeId(), bound.getEpoch());
  }

  /** Returns the lowest bound that covers both. */
  public static LossBound mergeBounds(LossBound first, LossBound second) {
    RangeEpoch lastEpoch = Comparators.max(getLastEpoch(first), getLastEpoch(second));
    return LossBound.newBuilder()
        .setRangeId(lastEpoch.rangeId())
        .setEpoch(lastEpoch.epoch())
        .setEventTimeMillis(Math.max(first.getEventTimeMillis(), second.getEventTimeMillis()))
        .setLossNumber(Math.max(first.getLossNumber(), second.getLossNumber()))
        .setPosition(Math.max(first.getPosition(), second.getPosition()))
        .setAcceptanceMillis(Math.max(first.getAcceptanceMillis(), second.getAcceptanceMillis()))
        .setStandbyEventTimeMillis(
            Math.max(first.getStandbyEventTimeMillis(), second.getStandbyEventTimeMillis()))
        .build();
  }

  /** Returns whether the range may lack keys, although no repair of that loss is tracked. */
  public static boolean isUnnumbered(LossBound bound) {
    return bound.getEventTimeMillis() != 0 && bound.getLossNumber() == 0;
  }

  /** Returns whether no operator has finished the repair of a loss in a range of {@code table}. */
  public static boolean isUnrepaired(LossBound bound, TableInfo table) {
    return bound.getLossNumber() > table.getRepairedLossNumber();
  }
}
