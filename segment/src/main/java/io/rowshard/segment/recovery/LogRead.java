package io.rowshard.segment.recovery;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.RecordFilter;
import io.rowshard.segment.FencedLog.Records;
import io.rowshard.segment.FencedLog.ReplayFilter;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.ReplayPage;
import io.rowshard.segment.peer.Peers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Collects some ranges' records from the segments of a fenced log. Their size is unknown until they
 * arrive, so whenever they exceed the memory limit, the last range is dropped from the read.
 *
 * <p>A segment that takes three times as long as the median one is also requested from another
 * holder. A fixed timeout would double the work of holders that are all busy, so only a read of one
 * segment, which has no median, uses one.
 */
final class LogRead {
  /** That timeout, as a multiple of {@code lateLogNanos}. It exceeds a load and a cold scan. */
  private static final int ONLY_SEGMENT_TIMEOUT_FACTOR = 16;

  private record Selection(RecordFilter filter, ListMultimap<Integer, ByteBuf> recordsBySegment) {}

  private final SegmentContext context;
  private final Peers peers;
  private final PageDecoder decoder;

  /** The segment that holds the committed LSN counts as two, so that no page spans that LSN. */
  private final List<FencedSegment> segments;

  private final long committedLsn;
  private final LongPredicate reserver;
  private final List<Selection> selections = new ArrayList<>();
  private final Set<SegmentRead> unfinishedReads = new LinkedHashSet<>();
  private final Queue<SegmentRead> unstartedReads = new ArrayDeque<>();
  private final long startNanos;
  private long byteCount;

  /** {@code segments} are in log order and do not overlap. */
  LogRead(
      SegmentContext context,
      Peers peers,
      PageDecoder decoder,
      List<FencedSegment> segments,
      long committedLsn,
      List<ReplayFilter> filters,
      LongPredicate reserver) {
    checkArgument(
        filters.stream().mapToLong(ReplayFilter::rangeId).distinct().count() == filters.size(),
        "filters=%s name a range twice",
        filters);
    long baseLsn = filters.stream().mapToLong(ReplayFilter::flushedLsn).min().orElseThrow();
    this.context = context;
    this.peers = peers;
    this.decoder = decoder;
    this.segments =
        segments.stream()
            .map(segment -> segment.skipGroups(baseLsn))
            .flatMap(
                segment ->
                    Stream.of(segment.limitGroups(committedLsn), segment.skipGroups(committedLsn)))
            .filter(FencedSegment::hasGroups)
            .toList();
    this.committedLsn = committedLsn;
    this.reserver = reserver;
    this.startNanos = context.getNowNanos();
    for (ReplayFilter filter : filters) {
      selections.add(
          new Selection(toMessage(filter), MultimapBuilder.treeKeys().arrayListValues().build()));
    }
  }

  /**
   * Requests all segments at once, so that a holder has every reader's request before its scan. The
   * newest has the most records and goes first, so that its transfer overlaps the other scans.
   *
   * @param isOwnLog whether the local disk has the log. Its segments then take several pages each
   *     and have no other reader, so only as many are read at once as stay in the cache.
   */
  CompletableFuture<List<Records>> start(boolean isOwnLog) {
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    for (int index = segments.size() - 1; index >= 0; index--) {
      reads.add(0, queueRead(index));
    }
    startReads(isOwnLog ? context.config().getConcurrentScanCount() : segments.size());
    if (segments.stream().mapToLong(FencedSegment::fileId).distinct().count() == 1) {
      scheduleHedges(ONLY_SEGMENT_TIMEOUT_FACTOR * context.config().lateLogNanos());
    }
    return RecoveryBlockedException.awaitAll(reads).thenApply(completed -> takeRecords());
  }

  private CompletableFuture<Void> queueRead(int index) {
    SegmentRead read =
        new SegmentRead(
            context,
            peers,
            decoder,
            segments.get(index),
            this::listFilters,
            page -> addPage(index, page));
    unfinishedReads.add(read);
    unstartedReads.add(read);
    CompletableFuture<Void> result = read.getResult();
    context.loop().observe(result, completed -> finishRead(read), failure -> finishRead(read));
    return result;
  }

  private void startReads(int maxCount) {
    for (int count = 0; count < maxCount && !unstartedReads.isEmpty(); count++) {
      unstartedReads.remove().start();
    }
  }

  private void finishRead(SegmentRead read) {
    unfinishedReads.remove(read);
    if (unfinishedReads.size() == (segments.size() + 1) / 2) {
      long elapsedNanos = context.getNowNanos() - startNanos;
      scheduleHedges(2 * (elapsedNanos + context.config().lateLogNanos()));
    }
    startReads(1);
  }

  private void scheduleHedges(long delayNanos) {
    context
        .loop()
        .schedule(
            delayNanos,
            () -> {
              startReads(segments.size());
              List.copyOf(unfinishedReads).forEach(SegmentRead::addHolder);
            });
  }

  /** The holders still refer to this object, so it must not keep the records. */
  private List<Records> takeRecords() {
    List<Records> records = selections.stream().map(this::separateTail).toList();
    selections.clear();
    return records;
  }

  private Records separateTail(Selection selection) {
    List<ByteBuf> committed = new ArrayList<>();
    List<ByteBuf> tail = new ArrayList<>();
    selection.recordsBySegment.forEach(
        (index, buffer) ->
            (segments.get(index).lastLsn() <= committedLsn ? committed : tail).add(buffer));
    return new Records(committed, tail);
  }

  private List<RecordFilter> listFilters() {
    return selections.stream().map(Selection::filter).toList();
  }

  private void addPage(int segmentIndex, ReplayPage page) {
    for (Selection selection : selections) {
      ByteBuf records = page.recordsByRangeId().get(selection.filter.getRangeId());
      if (records != null) {
        selection.recordsBySegment.put(segmentIndex, records);
        byteCount += records.readableBytes();
      }
    }
    while (!selections.isEmpty() && !reserver.test(byteCount)) {
      Selection dropped = selections.remove(selections.size() - 1);
      byteCount -=
          dropped.recordsBySegment.values().stream().mapToLong(ByteBuf::readableBytes).sum();
    }
    if (selections.isEmpty()) {
      unstartedReads.clear();
      List.copyOf(unfinishedReads).forEach(SegmentRead::stop);
    }
  }

  static RecordFilter toMessage(ReplayFilter filter) {
    return RecordFilter.newBuilder()
        .setRangeId(filter.rangeId())
        .setEpoch(filter.epoch())
        .setFlushedLsn(filter.flushedLsn())
        .build();
  }
}
