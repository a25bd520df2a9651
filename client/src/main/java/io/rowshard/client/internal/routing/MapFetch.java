package io.rowshard.client.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rowshard.client.internal.ClientContext;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.GetMapRequest;
import io.rowshard.protocol.proto.GetMapResponse;
import io.rowshard.protocol.rpc.RpcChannel;
import java.util.concurrent.CompletableFuture;

/** One map request to one server, and the further pages of its answer. */
final class MapFetch {
  final RpcChannel channel;
  final GetMapRequest request;
  final long startNanos;

  private final ClientContext context;
  private final long timeoutNanos;

  /** The frames that the channel had received when it was last known to work, or -1. */
  private long startFrameCount;

  private final GetMapResponse.Builder pages = GetMapResponse.newBuilder();
  private final CompletableFuture<GetMapResponse> result = new CompletableFuture<>();
  private long lastFrameNanos;
  private long keepAliveNanos = Long.MAX_VALUE;
  private long pageDueNanos;

  // The incomplete response that isReceiving takes for this fetch's, and its last known progress.
  private long partialStartNanos = Long.MAX_VALUE;
  private long partialFrameCount;
  private long partialProgressNanos;

  MapFetch(ClientContext context, RpcChannel channel, GetMapRequest request, long timeoutNanos) {
    this.context = context;
    this.channel = channel;
    this.request = request;
    this.timeoutNanos = timeoutNanos;
    startNanos = context.getNowNanos();
    lastFrameNanos = startNanos;
    startFrameCount = channel.isOpen() ? channel.getReceivedFrameCount() : -1;
  }

  /** Returns all pages, merged. The future can complete long after {@link #getPageDueNanos}. */
  CompletableFuture<GetMapResponse> start() {
    requestPage(request);
    return result;
  }

  boolean isFinished() {
    return result.isDone();
  }

  /** Returns when the requested page is overdue, although its server may still send it. */
  long getPageDueNanos() {
    return pageDueNanos;
  }

  /**
   * Returns whether a page seems to be arriving. The call of an incomplete response is unknown, so
   * only the first that this method sees for each page counts.
   */
  boolean isReceiving(long nowNanos) {
    long responseStartNanos = channel.getPartialResponseStartNanos();
    if (partialStartNanos == Long.MAX_VALUE) {
      partialStartNanos = responseStartNanos;
    }
    if (responseStartNanos == Long.MAX_VALUE || responseStartNanos != partialStartNanos) {
      return false;
    }
    if (channel.getReceivedFrameCount() != partialFrameCount) {
      partialFrameCount = channel.getReceivedFrameCount();
      partialProgressNanos = nowNanos;
    }
    return nowNanos - partialProgressNanos < context.tuning().unhealthyNanos();
  }

  boolean isLongPoll() {
    return request.getWaitMillis() > 0;
  }

  /** Returns when this request was sent, or its server was last found to send frames. */
  long getLastFrameNanos() {
    return lastFrameNanos;
  }

  /** Returns whether the server has sent anything since this request. */
  boolean hasReceivedFrame() {
    return channel.isOpen() && channel.getReceivedFrameCount() > Math.max(0, startFrameCount);
  }

  /** Makes {@link #checkSilenceNanos} require a new frame, if it has had one. */
  void renewSilenceCheck() {
    if (channel.isOpen() && channel.getReceivedFrameCount() > startFrameCount) {
      startFrameCount = channel.getReceivedFrameCount();
      lastFrameNanos = context.getNowNanos();
      keepAliveNanos = Long.MAX_VALUE;
    }
  }

  /**
   * Returns how long the server of this long poll has owed a frame. A server that holds the poll
   * looks like one that has failed, so one that has sent nothing yet is asked for a keep-alive. A
   * server whose response is overdue, but which sends other frames, is only busy.
   */
  long checkSilenceNanos(long nowNanos) {
    if (!channel.isOpen()) {
      return nowNanos - startNanos;
    }
    long dueNanos = startNanos + MILLISECONDS.toNanos(request.getWaitMillis());
    if (nowNanos >= dueNanos) {
      renewSilenceCheck();
      dueNanos = Math.max(dueNanos, lastFrameNanos);
    }
    if (channel.getReceivedFrameCount() <= startFrameCount
        && nowNanos - lastFrameNanos >= context.tuning().lateNanos()) {
      if (keepAliveNanos == Long.MAX_VALUE) {
        keepAliveNanos = nowNanos;
        channel.requestKeepAlive();
      }
      dueNanos = Math.min(dueNanos, keepAliveNanos);
    }
    return nowNanos - dueNanos;
  }

  private void requestPage(GetMapRequest pageRequest) {
    context.counters().locationRequestCount.incrementAndGet();
    long waitNanos = MILLISECONDS.toNanos(pageRequest.getWaitMillis());
    pageDueNanos = context.getNowNanos() + waitNanos + timeoutNanos;
    partialStartNanos = Long.MAX_VALUE;
    CompletableFuture<GetMapResponse> response =
        channel.callWhileResponsive(
            Methods.GET_MAP,
            pageRequest,
            waitNanos + timeoutNanos / 2,
            timeoutNanos / 2,
            waitNanos + context.deliveryTimeoutNanos());
    if (waitNanos > 0) {
      channel.markLongPoll(response);
    }
    context.loop().observe(response, this::handlePage, result::completeExceptionally);
  }

  private void handlePage(GetMapResponse page) {
    pages.mergeFrom(page);
    if (page.getMap().getComplete()) {
      result.complete(pages.build());
    } else {
      requestPage(
          request.toBuilder().setVersion(page.getMap().getVersion()).clearWaitMillis().build());
    }
  }
}
