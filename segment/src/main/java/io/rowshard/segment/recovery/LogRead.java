package io.rowshard.segment.recovery;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.RecordFilter;
import io.rowshard.segment.FencedLog.ReplayFilter;
import io.rowshard.segment.format.ReplayPage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Collects some ranges' records from the segments of a fenced log. Their size is unknown until they
 * arrive, so whenever they exceed the memory limit, the last range is dropped from the read.
 */
final class LogRead {
  /** Starts a {@link SegmentRead}. */
  interface SegmentReader {
    CompletableFuture<Void> readSegment(
        FencedSegment segment, Supplier<List<RecordFilter>> filters, Consumer<ReplayPage> onPage);
  }

  private record Selection(RecordFilter filter, ListMultimap<Integer, ByteBuf> recordsBySegment) {}

  private final SegmentReader reader;
  private final List<FencedSegment> segments;
  private final LongPredicate reserver;
  private final List<Selection> selections = new ArrayList<>();
  private long byteCount;

  /** {@code segments} are in log order and do not overlap. */
  LogRead(
      SegmentReader reader,
      List<FencedSegment> segments,
      List<ReplayFilter> filters,
      LongPredicate reserver) {
    checkArgument(
        filters.stream().mapToLong(ReplayFilter::rangeId).distinct().count() == filters.size(),
        "filters=%s name a range twice",
        filters);
    long baseLsn = filters.stream().mapToLong(ReplayFilter::flushedLsn).min().orElseThrow();
    this.reader = reader;
    this.segments =
        segments.stream()
            .map(segment -> segment.skipGroups(baseLsn))
            .filter(FencedSegment::hasGroups)
            .toList();
    this.reserver = reserver;
    for (ReplayFilter filter : filters) {
      selections.add(
          new Selection(toMessage(filter), MultimapBuilder.treeKeys().arrayListValues().build()));
    }
  }

  /** Requests all segments at once, so that a holder has every reader's request before its scan. */
  CompletableFuture<List<List<ByteBuf>>> start() {
    List<CompletableFuture<Void>> reads =
        IntStream.range(0, segments.size())
            .mapToObj(
                index ->
                    reader.readSegment(
                        segments.get(index), this::listFilters, page -> addPage(index, page)))
            .toList();
    return RecoveryBlockedException.awaitAll(reads).thenApply(completed -> takeRecords());
  }

  /** The holders still refer to this object, so it must not keep the records. */
  private List<List<ByteBuf>> takeRecords() {
    List<List<ByteBuf>> records =
        selections.stream().map(each -> List.copyOf(each.recordsBySegment.values())).toList();
    selections.clear();
    return records;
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
    while (!reserver.test(byteCount) && selections.size() > 1) {
      Selection dropped = selections.remove(selections.size() - 1);
      byteCount -=
          dropped.recordsBySegment.values().stream().mapToLong(ByteBuf::readableBytes).sum();
    }
  }

  private static RecordFilter toMessage(ReplayFilter filter) {
    return RecordFilter.newBuilder()
        .setRangeId(filter.rangeId())
        .setEpoch(filter.epoch())
        .setFlushedLsn(filter.flushedLsn())
        .build();
  }
}
