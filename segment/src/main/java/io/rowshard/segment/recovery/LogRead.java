package io.rowshard.segment.recovery;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.RecordFilter;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.FencedLog.ReplayFilter;
import io.rowshard.segment.format.ReplayPage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Collects some ranges' records from the segments of a fenced log. Their size is unknown until they
 * arrive, so whenever they exceed the memory limit, the last range is dropped from the read.
 */
final class LogRead {
  /** Keeps several holders busy, and bounds the time that a request waits in a holder's queue. */
  private static final int MAX_CONCURRENT_SEGMENTS = 8;

  /** Starts a {@link SegmentRead}. */
  interface SegmentReader {
    CompletableFuture<Void> readSegment(
        FencedSegment segment, Supplier<List<RecordFilter>> filters, Consumer<ReplayPage> onPage);
  }

  private record Selection(RecordFilter filter, ListMultimap<Integer, ByteBuf> recordsBySegment) {}

  private final EventLoop loop;
  private final SegmentReader reader;
  private final List<FencedSegment> segments;
  private final long maxBytes;
  private final List<Selection> selections = new ArrayList<>();
  private final List<IOException> failures = new ArrayList<>();
  private final CompletableFuture<List<List<ByteBuf>>> result = new CompletableFuture<>();
  private int nextSegmentIndex;
  private int runningCount;
  private long byteCount;

  /** {@code segments} are in log order and do not overlap. */
  LogRead(
      EventLoop loop,
      SegmentReader reader,
      List<FencedSegment> segments,
      List<ReplayFilter> filters,
      long maxBytes) {
    checkArgument(
        filters.stream().mapToLong(ReplayFilter::rangeId).distinct().count() == filters.size(),
        "filters=%s name a range twice",
        filters);
    long baseLsn = filters.stream().mapToLong(ReplayFilter::flushedLsn).min().orElseThrow();
    this.loop = loop;
    this.reader = reader;
    this.segments =
        segments.stream()
            .map(segment -> segment.skipGroups(baseLsn))
            .filter(FencedSegment::hasGroups)
            .toList();
    this.maxBytes = maxBytes;
    for (ReplayFilter filter : filters) {
      selections.add(
          new Selection(toMessage(filter), MultimapBuilder.treeKeys().arrayListValues().build()));
    }
  }

  CompletableFuture<List<List<ByteBuf>>> start() {
    startSegments();
    return result;
  }

  private void startSegments() {
    while (failures.isEmpty()
        && nextSegmentIndex < segments.size()
        && runningCount < MAX_CONCURRENT_SEGMENTS) {
      int index = nextSegmentIndex++;
      runningCount++;
      loop.observe(
          reader.readSegment(segments.get(index), this::listFilters, page -> addPage(index, page)),
          completed -> finishSegment(),
          failure -> {
            failures.add(failure);
            finishSegment();
          });
    }
    if (runningCount > 0) {
      return;
    }
    if (failures.isEmpty()) {
      result.complete(
          selections.stream().map(each -> List.copyOf(each.recordsBySegment.values())).toList());
    } else {
      result.completeExceptionally(RecoveryBlockedException.mergeFailures(failures));
    }
    selections.clear();
  }

  private void finishSegment() {
    runningCount--;
    startSegments();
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
    while (byteCount > maxBytes && selections.size() > 1) {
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
