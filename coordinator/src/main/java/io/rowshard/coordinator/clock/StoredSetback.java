package io.rowshard.coordinator.clock;

import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.cluster.TimeGap;
import io.rowshard.protocol.proto.ClusterTime;
import io.rowshard.protocol.proto.ExpiryPause;

/**
 * Stores how far the clocks were set back. Timestamps lag by up to that much, so a later gap may be
 * the return of the clocks, which must not age the entries from the setback.
 */
final class StoredSetback {
  private final Metadata metadata;

  /** The setback at this term's last precise vote. */
  private long measuredMillis;

  StoredSetback(Metadata metadata) {
    this.metadata = metadata;
  }

  private boolean isEnabled() {
    return metadata.getClusterVersion().isEnabled(Feature.STANDSTILL_PAUSES);
  }

  /** Compares the vote {@code time} with the confirmed time {@code limitMillis}. */
  void recordVote(ClusterTime time, long limitMillis) {
    if (!isEnabled() || time.getLatestMillis() == 0) {
      return;
    }
    long setbackMillis = TimeGap.computeLengthMillis(limitMillis, time.getLatestMillis());
    if (setbackMillis > metadata.getSetbackMillis() + TableExpiry.STEP_MILLIS) {
      metadata.setSetback(setbackMillis, findStartMillis(time.getLatestMillis()));
    }
    if (ExpiryTime.isPrecise(time)) {
      if (setbackMillis == 0) {
        subtractSetback(measuredMillis);
      }
      measuredMillis = setbackMillis;
    }
  }

  /** The expiry time stands still from the start of a setback until the slow clocks reach it. */
  private long findStartMillis(long slowMillis) {
    if (metadata.getSetbackMillis() != 0) {
      return metadata.getSetbackStartMillis();
    }
    long expiryTimeMillis = metadata.getExpiryTimeMillis();
    return isEnabled() && slowMillis < expiryTimeMillis ? expiryTimeMillis : 0;
  }

  /** Pauses expiry while the servers' timestamps step from {@code serverMillis} to the end. */
  void excludeReturn(long serverMillis, long endMillis) {
    addPauses(
        Math.max(serverMillis, metadata.getExpiryTimeMillis()),
        endMillis,
        findStartMillis(serverMillis));
    clearSetback();
  }

  /** Pauses expiry in the part of a gap that may be the return, and returns that part's end. */
  long excludeFromGap(long startMillis, long endMillis) {
    long lengthMillis = Math.min(metadata.getSetbackMillis(), endMillis - startMillis);
    if (lengthMillis <= 0) {
      return startMillis;
    }
    addPauses(startMillis, startMillis + lengthMillis, metadata.getSetbackStartMillis());
    subtractSetback(lengthMillis);
    return startMillis + lengthMillis;
  }

  void clearSetback() {
    subtractSetback(metadata.getSetbackMillis());
  }

  private void subtractSetback(long lengthMillis) {
    if (lengthMillis != 0 && metadata.getSetbackMillis() != 0) {
      long restMillis = TimeGap.computeLengthMillis(metadata.getSetbackMillis(), lengthMillis);
      metadata.setSetback(restMillis, restMillis == 0 ? 0 : metadata.getSetbackStartMillis());
    }
  }

  private void addPauses(long startMillis, long endMillis, long setbackStartMillis) {
    ClockStepPauses.addPauses(
        metadata,
        metadata.getTables(),
        startMillis,
        endMillis,
        ExpiryPause.newBuilder().setSetbackStartMillis(setbackStartMillis).build());
  }
}
