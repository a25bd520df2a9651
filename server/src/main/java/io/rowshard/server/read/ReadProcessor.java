package io.rowshard.server.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.server.ServerContext;
import io.rowshard.server.admission.ReadScheduler;
import io.rowshard.server.range.Grants;
import io.rowshard.server.range.Range;
import io.rowshard.server.range.RangeLogPosition;
import io.rowshard.server.range.RangeTable;
import io.rowshard.server.write.GroupCommitter;
import io.rowshard.storage.RangeStore;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves gets and scan pages. A read takes its snapshot when it starts, and is held until that
 * state is committed and the log's replicas have confirmed that this server still owns it. No lease
 * or clock is involved. Each page of a large row is a get, and so passes the same checks.
 */
public final class ReadProcessor {
  private static final int GET_COST_BYTES = 16 << 10;
  private static final int MAX_PAGE_BYTES = 4 << 20;
  private static final int QUEUED_READ_BYTES = 512;

  /** A page takes one more slot of the scheduler for each multiple of this size. */
  private static final int BYTES_PER_SLOT = 1 << 20;

  private static final long ALL_ROWS = -1L;
  private static final String OVERLOAD_MESSAGE = "the server is overloaded: reads are behind";

  /** What a read addresses. {@code key} is its row, or the start of its page. */
  @SuppressWarnings("ArrayRecordComponent") // Targets are not compared.
  private record Target(long rangeId, int epoch, byte[] key, long rowMask) {}

  private final ServerContext context;
  private final RangeTable ranges;
  private final GroupCommitter groups;
  private final ReadScheduler scheduler;
  private final PagePrefetcher prefetcher;
  private long reservedBytes;

  public ReadProcessor(ServerContext context, RangeTable ranges, GroupCommitter groups) {
    this.context = context;
    this.ranges = ranges;
    this.groups = groups;
    scheduler = new ReadScheduler(context.loop(), context.config().getMaxQueueBytes() / 8);
    prefetcher =
        new PagePrefetcher(
            context.loop(), context.config().getMaxQueueBytes() / 4 / MAX_PAGE_BYTES);
  }

  public void handleGet(GetRequest request, Responder<ByteBuf> responder) {
    byte[] key = request.getRowKey().toByteArray();
    long rowMask = RangeLogPosition.getRowMask(Unpooled.wrappedBuffer(key), 0, key.length);
    Target target = new Target(request.getRangeId(), request.getEpoch(), key, rowMask);
    submitRead(
        new Read(
            target, responder, GET_COST_BYTES, store -> store.get(request, responder.getCaller())),
        request.getSerializedSize());
  }

  public void handleScan(ScanRequest request, Responder<ByteBuf> responder) {
    if (request.getRowLimit() <= 0 || request.getByteLimit() <= 0) {
      responder.fail(
          Code.INVALID_ARGUMENT,
          "row_limit %d and byte_limit %d must be positive"
              .formatted(request.getRowLimit(), request.getByteLimit()));
      return;
    }
    byte[] startKey = request.getStartKey().toByteArray();
    int byteLimit = Math.min(request.getByteLimit(), MAX_PAGE_BYTES);
    ScanRequest limitedRequest = request.toBuilder().setByteLimit(byteLimit).build();
    int costBytes = (int) Math.min(byteLimit, (long) GET_COST_BYTES * request.getRowLimit());
    Target target = new Target(request.getRangeId(), request.getEpoch(), startKey, ALL_ROWS);
    submitRead(
        new Read(
            target,
            responder,
            costBytes,
            store -> prefetcher.readPage(store, limitedRequest, responder.getCaller())),
        request.getSerializedSize());
  }

  private void submitRead(Read read, int requestBytes) {
    context.metrics().reads.increment();
    scheduler.submit(
        read, 1 + read.costBytes / BYTES_PER_SLOT, QUEUED_READ_BYTES + 2 * requestBytes);
  }

  /** One read, whose evaluation and barrier run concurrently. */
  private final class Read implements ReadScheduler.Task, GroupCommitter.Waiter {
    private final Target target;
    private final Responder<ByteBuf> responder;
    private final Function<RangeStore, CompletableFuture<ByteBuf>> evaluator;
    private CompletableFuture<ByteBuf> result =
        CompletableFuture.completedFuture(Unpooled.EMPTY_BUFFER);
    private int costBytes;

    Read(
        Target target,
        Responder<ByteBuf> responder,
        int costBytes,
        Function<RangeStore, CompletableFuture<ByteBuf>> evaluator) {
      this.target = target;
      this.responder = responder;
      this.costBytes = costBytes;
      this.evaluator = evaluator;
    }

    @Override
    public CompletableFuture<?> start() {
      Range range = findReadableRange();
      if (range != null) {
        reservedBytes += costBytes;
        result = evaluator.apply(range.getStore()).thenCompose(this::reserveBody);
        holdResponse(range, target.rowMask);
      }
      return result;
    }

    @Override
    public void refuse(int retryAfterMillis) {
      context.metrics().refusedReads.increment();
      responder.failAsOverloaded(retryAfterMillis, OVERLOAD_MESSAGE);
    }

    /** Returns the range to read, or answers with a failure and returns null. */
    private @Nullable Range findReadableRange() {
      Range range = ranges.find(target.rangeId, target.epoch);
      if (range == null) {
        responder.fail(
            Code.WRONG_OWNER,
            "this server does not own range " + target.rangeId + " in epoch " + target.epoch);
        return null;
      }
      String denial = Grants.findReadDenial(responder.getCaller(), range.getTable());
      if (denial != null) {
        responder.fail(Code.PERMISSION_DENIED, denial);
      } else if (!range.containsKey(target.key)) {
        responder.fail(Code.INVALID_ARGUMENT, "the row key is outside " + range);
      } else if (!range.isReadable()) {
        responder.fail(Code.UNAVAILABLE, range.describeUnavailability());
      } else if (reservedBytes + context.engine().getReadBytes()
              > context.config().getMaxQueueBytes()
          || responder.isBacklogged()) {
        refuse(scheduler.allocateRetryMillis());
      } else {
        return range;
      }
      return null;
    }

    /** Replaces the estimate with the real size, or drops a body for which there is no memory. */
    private CompletableFuture<ByteBuf> reserveBody(ByteBuf body) {
      int excessBytes = Math.max(0, body.capacity() - costBytes);
      if (excessBytes > 0 && reservedBytes - costBytes > 2 * context.config().getMaxQueueBytes()) {
        body.release();
        return CompletableFuture.failedFuture(new IOException(OVERLOAD_MESSAGE));
      }
      costBytes += excessBytes;
      reservedBytes += excessBytes;
      return CompletableFuture.completedFuture(body);
    }

    private void holdResponse(Range range, long rowMask) {
      if (range.getLogPosition().isWrittenIn(groups.getOpenLsn(), rowMask)) {
        groups.holdForAllRecords(this, context.loop().getMonotonicNanos());
      } else {
        groups.holdForAppendedGroups(this);
      }
    }

    @Override
    public void onCommit() {
      awaitResult(this::sendResponse);
    }

    @Override
    public void onAbort() {
      awaitResult(body -> responder.fail(Code.WRONG_OWNER, "the server's log was closed"));
    }

    private void sendResponse(ByteBuf body) {
      if (!context.responses().trySend(responder, body, body.readableBytes())) {
        responder.fail(Code.UNAVAILABLE, OVERLOAD_MESSAGE);
      }
    }

    private void awaitResult(Consumer<ByteBuf> onResult) {
      context
          .loop()
          .observe(
              result,
              body -> {
                reservedBytes -= costBytes;
                onResult.accept(body);
                body.release();
              },
              failure -> {
                reservedBytes -= costBytes;
                responder.fail(Code.UNAVAILABLE, "the read failed: " + failure.getMessage());
              });
    }
  }
}
