package io.rowshard.server.lifecycle;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.MetadataPressure;
import io.rowshard.server.ServerContext;
import io.rowshard.server.range.Range;
import io.rowshard.server.range.Release;
import io.rowshard.server.session.SessionMemory;
import io.rowshard.server.standby.RangeProgresses;
import java.util.List;
import java.util.function.Supplier;

/** Starts the splits of the ranges that are too busy or too large. */
final class AutomaticSplitter {
  private final ServerContext context;
  private final RangeReleaser releaser;
  private final SessionMemory sessionMemory;
  private final Supplier<MetadataPressure> metadataPressure;
  private long stepStartNanos;

  AutomaticSplitter(
      ServerContext context,
      RangeReleaser releaser,
      SessionMemory sessionMemory,
      Supplier<MetadataPressure> metadataPressure) {
    this.context = context;
    this.releaser = releaser;
    this.sessionMemory = sessionMemory;
    this.metadataPressure = metadataPressure;
    stepStartNanos = context.loop().getMonotonicNanos();
  }

  /**
   * Ends a step of each range's load measurement, and splits those whose demand needs it, or whose
   * cursor does as a standby's.
   */
  void splitBusyRanges(List<Range> openRanges) {
    long nowNanos = context.loop().getMonotonicNanos();
    double stepSeconds = (nowNanos - stepStartNanos) / 1e9;
    stepStartNanos = nowNanos;
    double splitRowsPerSecond = context.getCurrentConfig().splitRowsPerSecond();
    for (Range range : openRanges) {
      Release.Split split =
          range
              .getLoad()
              .getSplitDetector()
              .endStep(stepSeconds, splitRowsPerSecond, () -> computeMaxPartCount(range));
      List<ByteString> cursorKeys = RangeProgresses.findSplitKeys(range);
      if (!cursorKeys.isEmpty()) {
        List<ByteString> keys = cursorKeys.stream().limit(computeMaxPartCount(range) - 1).toList();
        split = new Release.Split(keys, List.of(), /* isAutomatic= */ true);
      }
      if (split != null && admitsSplit(range)) {
        releaser.splitRange(range, isMultiwayEnabled() ? split : split.withoutRates());
      }
    }
  }

  /** Halves {@code range} if it stores at least {@code splitBytes}. */
  void splitIfLarge(Range range, long splitBytes) {
    if (range.getStore().getStoredBytes() >= splitBytes && admitsSplit(range)) {
      releaser.halveRange(range, /* isAutomatic= */ true);
    }
  }

  /** Each part keeps every high-water mark, and all parts may go to one server. */
  private int computeMaxPartCount(Range range) {
    return (int)
        Longs.constrainToRange(
            sessionMemory.countAdmittedCopies(range.getSessions()),
            2,
            isMultiwayEnabled() ? Limits.MAX_SPLIT_PART_COUNT : 2);
  }

  private boolean isMultiwayEnabled() {
    return context.getFeatures().isEnabled(Feature.MULTIWAY_SPLITS);
  }

  private boolean admitsSplit(Range range) {
    return metadataPressure.get() == MetadataPressure.NO_PRESSURE
        && sessionMemory.admitsDoubling(range.getSessions());
  }
}
