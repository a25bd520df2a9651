package io.rowshard.segment.recovery;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.ReadSegmentRequest;
import io.rowshard.protocol.proto.RecordFilter;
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
 * answered the fence. When one fails, the next continues with the first missing page. Of two that
 * are asked for a page, the faster one continues.
 */
final class SegmentRead {
  private final SegmentContext context;
  private final Peers peers;
  private final PageDecoder decoder;
  private final FencedSegment segment;
  private final Supplier<List<RecordFilter>> filters;
  private final Consumer<ReplayPage> onPage;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private final List<Holder> unusedHolders;
  private long nextLsn;
  private int requestCount;
  private boolean awaitsPreferredHolder = true;
  private boolean hasRepeatedFences;

  SegmentRead(
      SegmentContext context,
      Peers peers,
      PageDecoder decoder,
      FencedSegment segment,
      Supplier<List<RecordFilter>> filters,
      Consumer<ReplayPage> onPage) {
    this.context = context;
    this.peers = peers;
    this.decoder = decoder;
    this.segment = segment;
    this.filters = filters;
    this.onPage = onPage;
    this.unusedHolders = new ArrayList<>(segment.holders());
    this.nextLsn = segment.firstLsn();
  }

  CompletableFuture<Void> getResult() {
    return result;
  }

  void start() {
    advanceRead();
    if (requestCount == 0) {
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
  }

  /** Completes the read without its remaining pages. */
  void stop() {
    result.complete(null);
  }

  /** Also requests the next page from another holder, if one has responded to the fence. */
  void addHolder() {
    awaitsPreferredHolder = false;
    Holder holder = chooseHolder();
    if (holder != null) {
      context.metrics().hedgedReads.increment();
      requestPage(holder);
    }
  }

  private void advanceRead() {
    if (requestCount > 0 || result.isDone()) {
      return;
    }
    Holder holder = chooseHolder();
    if (holder != null) {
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
    unusedHolders.remove(holder);
    requestCount++;
    ReadSegmentRequest request =
        ReadSegmentRequest.newBuilder()
            .setFileId(segment.fileId())
            .setFirstLsn(nextLsn)
            .setLastLsn(segment.lastLsn())
            .addAllFilters(filters.get())
            .setRemote(!peers.isLocal(holder.getServerId()))
            .setAcceptsParts(true)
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
    context.metrics().recoveredBytes.increment(response.readableBytes());
    if (result.isDone()) {
      return;
    }
    context
        .loop()
        .observe(
            decoder.decodePage(response, firstLsn, segment.lastLsn()),
            page -> acceptPage(holder, firstLsn, page),
            failure -> handleFailure(holder, failure));
  }

  private void acceptPage(Holder holder, long firstLsn, ReplayPage page) {
    requestCount--;
    if (result.isDone()) {
      return;
    }
    if (firstLsn != nextLsn) {
      unusedHolders.add(holder); // The faster holder may still fail.
      advanceRead();
      return;
    }
    nextLsn = page.lastLsn() + 1;
    onPage.accept(page);
    if (nextLsn > segment.lastLsn()) {
      result.complete(null);
    } else if (!result.isDone()) {
      requestPage(holder);
    }
  }

  private void handleFailure(Holder holder, IOException failure) {
    context.metrics().failedReads.increment();
    holder.failure = failure;
    requestCount--;
    advanceRead();
  }
}
