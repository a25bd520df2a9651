package io.rowshard.segment.recovery;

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
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches one server's records from a fenced segment, page by page. It reads only holders that have
 * answered the fence. When one fails, the next continues with the first missing page.
 */
final class SegmentRead {
  private final SegmentContext context;
  private final Peers peers;
  private final FencedSegment segment;
  private final Supplier<List<RecordFilter>> filters;
  private final Consumer<ReplayPage> onPage;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private final List<Holder> unusedHolders;
  private long nextLsn;
  private boolean isReading;
  private boolean awaitsPreferredHolder = true;
  private boolean hasRepeatedFences;

  SegmentRead(
      SegmentContext context,
      Peers peers,
      FencedSegment segment,
      Supplier<List<RecordFilter>> filters,
      Consumer<ReplayPage> onPage) {
    this.context = context;
    this.peers = peers;
    this.segment = segment;
    this.filters = filters;
    this.onPage = onPage;
    this.unusedHolders = new ArrayList<>(segment.holders());
    this.nextLsn = segment.firstLsn();
  }

  CompletableFuture<Void> start() {
    advanceRead();
    if (!isReading) {
      context
          .loop()
          .schedule(
              2 * context.config().lateLogNanos(),
              () -> {
                awaitsPreferredHolder = false;
                advanceRead();
              });
    }
    segment.holders().forEach(holder -> holder.addListener(this::advanceRead));
    return result;
  }

  private void advanceRead() {
    if (isReading || result.isDone()) {
      return;
    }
    Holder holder = chooseHolder();
    if (holder != null) {
      isReading = true;
      unusedHolders.remove(holder);
      requestPage(holder);
    } else if (unusedHolders.stream().allMatch(Holder::hasOutcome) && !tryRepeatFences()) {
      result.completeExceptionally(
          new RecoveryBlockedException(
              segment.fileId(), "no replica can be read", segment.holders()));
    }
  }

  private @Nullable Holder chooseHolder() {
    for (Holder holder : unusedHolders) {
      if (segment.isReadableFrom(holder)) {
        return holder;
      }
      if (!holder.hasOutcome() && awaitsPreferredHolder) {
        return null;
      }
    }
    return null;
  }

  /** Asks the holders that were unreachable at the fence once more, because they may be back. */
  private boolean tryRepeatFences() {
    List<Holder> unreachable =
        unusedHolders.stream().filter(holder -> holder.response == null).toList();
    if (hasRepeatedFences || unreachable.isEmpty()) {
      return false;
    }
    hasRepeatedFences = true;
    for (Holder holder : unreachable) {
      holder.failure = null;
      holder.sendFence(peers);
    }
    return true;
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
        response -> decodePage(holder, Unpooled.wrappedBuffer(ByteBufUtil.getBytes(response))),
        failure -> handleFailure(holder, failure));
  }

  private void decodePage(Holder holder, ByteBuf response) {
    context.metrics().recoveredBytes.increment(response.readableBytes());
    long firstLsn = nextLsn;
    context
        .loop()
        .observe(
            context
                .loop()
                .submit(
                    Pool.REPLICA, () -> ReplayPage.decode(response, firstLsn, segment.lastLsn())),
            page -> acceptPage(holder, page),
            failure -> handleFailure(holder, failure));
  }

  private void acceptPage(Holder holder, ReplayPage page) {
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
    isReading = false;
    advanceRead();
  }
}
