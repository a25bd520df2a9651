package io.rowshard.segment.recovery;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.rowshard.segment.FencedLog.Prefix;
import io.rowshard.segment.FencedLog.ReplayFilter;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.ReplayPage;
import io.rowshard.segment.peer.Peers;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Collects one range's oldest records from a fenced log, one segment after another. */
final class PrefixRead {
  private final SegmentContext context;
  private final Peers peers;
  private final PageDecoder decoder;
  private final Iterator<FencedSegment> segments;
  private final ReplayFilter filter;
  private final LongPredicate reserver;
  private final List<ByteBuf> records = new ArrayList<>();

  /** Completes with {@link Prefix#lastLsn}. */
  private final CompletableFuture<OptionalLong> lastLsn = new CompletableFuture<>();

  private @Nullable SegmentRead read;
  private long byteCount;

  /** {@code segments} are in log order and do not overlap. */
  PrefixRead(
      SegmentContext context,
      Peers peers,
      PageDecoder decoder,
      List<FencedSegment> segments,
      ReplayFilter filter,
      LongPredicate reserver) {
    this.context = context;
    this.peers = peers;
    this.decoder = decoder;
    this.segments =
        segments.stream()
            .map(segment -> segment.skipGroups(filter.flushedLsn()))
            .filter(FencedSegment::hasGroups)
            .iterator();
    this.filter = filter;
    this.reserver = reserver;
  }

  CompletableFuture<Prefix> start() {
    readNextSegment();
    return lastLsn.thenApply(this::takePrefix);
  }

  private void readNextSegment() {
    if (lastLsn.isDone()) {
      return;
    }
    if (!segments.hasNext()) {
      lastLsn.complete(OptionalLong.empty());
      return;
    }
    FencedSegment segment = segments.next();
    read =
        new SegmentRead(
            context,
            peers,
            decoder,
            segment,
            () -> List.of(LogRead.toMessage(filter)),
            page -> addPage(segment, page));
    context
        .loop()
        .observe(read.getResult(), completed -> readNextSegment(), lastLsn::completeExceptionally);
    read.start();
  }

  private void addPage(FencedSegment segment, ReplayPage page) {
    ByteBuf pageRecords = page.recordsByRangeId().get(filter.rangeId());
    if (pageRecords == null) {
      return;
    }
    records.add(pageRecords);
    byteCount += pageRecords.readableBytes();
    if (!reserver.test(byteCount) && (page.lastLsn() < segment.lastLsn() || segments.hasNext())) {
      lastLsn.complete(OptionalLong.of(page.lastLsn()));
      requireNonNull(read).stop();
    }
  }

  /** The holders still refer to this object, so it must not keep the records. */
  private Prefix takePrefix(OptionalLong prefixLastLsn) {
    Prefix prefix = new Prefix(List.copyOf(records), prefixLastLsn);
    records.clear();
    return prefix;
  }
}
