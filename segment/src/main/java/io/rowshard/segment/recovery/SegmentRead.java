package io.rowshard.segment.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.proto.ReadSegmentRequest;
import io.rowshard.protocol.proto.RecordFilter;
import io.rowshard.runtime.EventLoop.Pool;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.ReplayPage;
import io.rowshard.segment.peer.Peers;
import io.rowshard.segment.peer.Peers.Traffic;
import io.rowshard.segment.peer.SegmentMethods;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches one server's records from a fenced segment, page by page. It reads only holders that have
 * answered the fence. When one fails or stalls, the next continues with the first missing page.
 */
final class SegmentRead {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(10);

  /**
   * A second holder is asked once the first has sent no page, of any segment, for this multiple of
   * {@code lateRunNanos}. The first is usually just busy, and all owners' hedges double the work.
   */
  private static final int HEDGE_FACTOR = 12;

  private final SegmentContext context;
  private final Peers peers;
  private final Int2LongMap lastPageNanosByServerId;
  private final FencedSegment segment;
  private final Supplier<List<RecordFilter>> filters;
  private final Consumer<ReplayPage> onPage;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private final List<Holder> unusedHolders;
  private final List<Holder> activeHolders = new ArrayList<>();
  private long lastStartNanos;
  private long nextLsn;
  private boolean hasRepeatedFences;

  SegmentRead(
      SegmentContext context,
      Peers peers,
      Int2LongMap lastPageNanosByServerId,
      FencedSegment segment,
      Supplier<List<RecordFilter>> filters,
      Consumer<ReplayPage> onPage) {
    this.context = context;
    this.peers = peers;
    this.lastPageNanosByServerId = lastPageNanosByServerId;
    this.segment = segment;
    this.filters = filters;
    this.onPage = onPage;
    this.unusedHolders = new ArrayList<>(segment.holders());
    this.lastStartNanos = context.getNowNanos();
    this.nextLsn = segment.firstLsn();
  }

  CompletableFuture<Void> start() {
    poll();
    return result;
  }

  private void poll() {
    advanceRead();
    if (!result.isDone()) {
      context.loop().schedule(POLL_NANOS, this::poll);
    }
  }

  private void advanceRead() {
    if (result.isDone() || activeHolders.stream().anyMatch(this::isMakingProgress)) {
      return;
    }
    Holder holder = chooseHolder();
    if (holder != null) {
      if (!activeHolders.isEmpty()) {
        context.metrics().hedgedReads.increment();
      }
      unusedHolders.remove(holder);
      activeHolders.add(holder);
      lastStartNanos = context.getNowNanos();
      requestPage(holder);
    } else if (!hasRepeatedFences && unusedHolders.stream().allMatch(Holder::hasOutcome)) {
      repeatFailedFences();
    } else if (activeHolders.isEmpty() && unusedHolders.stream().allMatch(Holder::hasOutcome)) {
      result.completeExceptionally(
          new RecoveryBlockedException(
              segment.fileId(), "no replica can be read", segment.holders()));
    }
  }

  /** A holder that was unreachable at the fence may be back. */
  private void repeatFailedFences() {
    hasRepeatedFences = true;
    for (Holder holder : unusedHolders) {
      if (holder.response == null) {
        holder.failure = null;
        holder.sendFence(peers, this::advanceRead);
      }
    }
  }

  private boolean isMakingProgress(Holder holder) {
    long progressNanos =
        Math.max(lastStartNanos, lastPageNanosByServerId.get(holder.getServerId()));
    return context.getNowNanos() - progressNanos <= HEDGE_FACTOR * context.config().lateRunNanos();
  }

  private @Nullable Holder chooseHolder() {
    for (Holder holder : unusedHolders) {
      if (segment.isReadableFrom(holder)) {
        return holder;
      }
      if (!holder.hasOutcome()
          && context.getNowNanos() - lastStartNanos < 2 * context.config().lateLogNanos()) {
        return null; // A preferred holder is not late against the others yet.
      }
    }
    return null;
  }

  private void requestPage(Holder holder) {
    ReadSegmentRequest request =
        ReadSegmentRequest.newBuilder()
            .setFileId(segment.fileId())
            .setFirstLsn(nextLsn)
            .setLastLsn(segment.lastLsn())
            .addAllFilters(filters.get())
            .setRemote(!peers.isLocal(holder.getServerId()))
            .build();
    peers.call(
        holder.getServerId(),
        Traffic.BULK,
        SegmentMethods.READ_SEGMENT,
        request,
        response -> decodePage(holder, request.getFirstLsn(), response),
        failure -> handleFailure(holder, failure));
  }

  private void decodePage(Holder holder, long firstLsn, ByteBuf response) {
    lastPageNanosByServerId.put(holder.getServerId(), context.getNowNanos());
    context.metrics().recoveredBytes.increment(response.readableBytes());
    ByteBuf bytes = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(response));
    context
        .loop()
        .observe(
            context
                .loop()
                .submit(Pool.READ, () -> ReplayPage.decode(bytes, firstLsn, segment.lastLsn())),
            page -> acceptPage(holder, firstLsn, page),
            failure -> handleFailure(holder, failure));
  }

  private void acceptPage(Holder holder, long firstLsn, ReplayPage page) {
    if (result.isDone()) {
      return;
    }
    if (firstLsn != nextLsn) {
      // Another holder was faster. This one remains a fallback.
      activeHolders.remove(holder);
      unusedHolders.add(holder);
      return;
    }
    nextLsn = page.lastLsn() + 1;
    onPage.accept(page);
    if (nextLsn > segment.lastLsn()) {
      result.complete(null);
    } else {
      requestPage(holder);
    }
  }

  private void handleFailure(Holder holder, IOException failure) {
    context.metrics().failedReads.increment();
    holder.failure = failure;
    activeHolders.remove(holder);
    advanceRead();
  }
}
