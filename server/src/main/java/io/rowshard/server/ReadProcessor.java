package io.rowshard.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.GetRowPartRequest;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.storage.RangeStore;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves gets and scan pages. A read takes its snapshot at once, and is held until that state is
 * committed and the log's replicas have confirmed that this server still owns it. No lease or clock
 * is involved.
 */
final class ReadProcessor {
  private static final int GET_COST_BYTES = 16 << 10;
  private static final int MAX_PAGE_BYTES = 4 << 20;
  private static final long ALL_ROWS = -1L;
  private static final String OVERLOAD_MESSAGE = "the server is overloaded: reads are behind";

  private final ServerContext context;
  private final RangeTable ranges;
  private final GroupCommitter groups;
  private long reservedBytes;

  ReadProcessor(ServerContext context, RangeTable ranges, GroupCommitter groups) {
    this.context = context;
    this.ranges = ranges;
    this.groups = groups;
  }

  void handleGet(GetRequest request, Responder<ByteBuf> responder) {
    readRow(request, responder, RangeStore::get);
  }

  void handleGetRowPart(GetRowPartRequest request, Responder<ByteBuf> responder) {
    byte[] cursor = request.getCursor().toByteArray();
    readRow(request.getRow(), responder, (store, key) -> store.getRowPart(key, cursor));
  }

  private void readRow(
      GetRequest request,
      Responder<ByteBuf> responder,
      BiFunction<RangeStore, byte[], CompletableFuture<ByteBuf>> read) {
    byte[] key = request.getRowKey().toByteArray();
    Range range = admitRead(request.getRangeId(), request.getEpoch(), key, responder);
    if (range != null) {
      long rowMask = RangeLogPosition.getRowMask(Unpooled.wrappedBuffer(key), 0, key.length);
      new Read(responder, GET_COST_BYTES, read.apply(range.getStore(), key))
          .holdResponse(range, rowMask);
    }
  }

  void handleScan(ScanRequest request, Responder<ByteBuf> responder) {
    if (request.getRowLimit() <= 0 || request.getByteLimit() <= 0) {
      responder.fail(
          Code.INVALID_ARGUMENT,
          "row_limit %d and byte_limit %d must be positive"
              .formatted(request.getRowLimit(), request.getByteLimit()));
      return;
    }
    byte[] startKey = request.getStartKey().toByteArray();
    Range range = admitRead(request.getRangeId(), request.getEpoch(), startKey, responder);
    if (range != null) {
      int byteLimit = Math.min(request.getByteLimit(), MAX_PAGE_BYTES);
      int costBytes = (int) Math.min(byteLimit, (long) GET_COST_BYTES * request.getRowLimit());
      CompletableFuture<ByteBuf> page =
          range
              .getStore()
              .scan(startKey, request.getEndKey().toByteArray(), request.getRowLimit(), byteLimit);
      new Read(responder, costBytes, page).holdResponse(range, ALL_ROWS);
    }
  }

  /** Returns the range to read, or answers with a failure and returns null. */
  private @Nullable Range admitRead(
      long rangeId, int epoch, byte[] key, Responder<ByteBuf> responder) {
    context.metrics().reads.increment();
    Range range = ranges.find(rangeId, epoch);
    if (range == null) {
      responder.fail(
          Code.WRONG_OWNER, "this server does not own range " + rangeId + " in epoch " + epoch);
      return null;
    }
    String denial = Grants.findReadDenial(responder.getCaller(), range.getTable());
    if (denial != null) {
      responder.fail(Code.PERMISSION_DENIED, denial);
    } else if (!range.containsKey(key)) {
      responder.fail(Code.INVALID_ARGUMENT, "the row key is outside " + range);
    } else if (!range.isReadable()) {
      responder.fail(Code.UNAVAILABLE, range.describeUnavailability());
    } else if (reservedBytes + context.engine().getReadBytes() > context.config().getMaxQueueBytes()
        || responder.isBacklogged()) {
      responder.fail(Code.UNAVAILABLE, OVERLOAD_MESSAGE);
    } else {
      return range;
    }
    return null;
  }

  /** One read, whose evaluation and barrier run concurrently. */
  private final class Read implements GroupCommitter.Waiter {
    private final Responder<ByteBuf> responder;
    private final CompletableFuture<ByteBuf> result;
    private int costBytes;

    Read(Responder<ByteBuf> responder, int costBytes, CompletableFuture<ByteBuf> result) {
      this.responder = responder;
      this.costBytes = costBytes;
      reservedBytes += costBytes;
      this.result = result.thenCompose(this::reserveBody);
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

    void holdResponse(Range range, long rowMask) {
      RangeLogPosition position = range.getLogPosition();
      if (!position.hasUncommittedRecord(groups.getCommittedLsn(), rowMask)) {
        groups.holdForBarrier(this);
      } else if (position.isWrittenIn(groups.getOpenLsn(), rowMask)) {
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
                Code code = RpcException.getCode(failure);
                responder.fail(
                    code == Code.ROW_TOO_LARGE ? code : Code.UNAVAILABLE,
                    "the read failed: " + failure.getMessage());
              });
    }
  }
}
