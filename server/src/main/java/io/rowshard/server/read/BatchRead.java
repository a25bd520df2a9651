package io.rowshard.server.read;

import static io.rowshard.server.read.ReadProcessor.GET_COST_BYTES;
import static io.rowshard.server.read.ReadProcessor.MAX_PAGE_BYTES;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.client.ColumnPage;
import io.rowshard.protocol.client.RowBatch;
import io.rowshard.protocol.proto.GetBatchRequest;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.server.admission.ClientAccount;
import io.rowshard.server.admission.Task;
import io.rowshard.server.range.Grants;
import io.rowshard.server.range.Range;
import io.rowshard.server.write.GroupCommitter;
import io.rowshard.storage.ParsedSelection;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One batched get. Each row has its own snapshot, and one barrier after the last covers them all.
 * It serves only the common case: a row that is large, refused or unreadable is left to a single
 * get, which pages, waits or reports the error. Spanning ranges, it is scheduled by client alone.
 */
final class BatchRead extends Task implements GroupCommitter.Waiter {
  private final ReadContext context;
  private final GetBatchRequest request;
  private final Responder<ByteBuf> responder;
  private final ByteBuf response = Unpooled.buffer();

  /** Null before the first step. */
  private @Nullable ParsedSelection selection;

  // The next key.
  private int rangeIndex;
  private int keyIndexInRange;
  private int keyIndex;

  private int runningCount;

  /** The size of all results, including those that were dropped. */
  private long resultBytes;

  private long reservedBytes;
  private long revealedLsn;

  /** Set when the barrier has ended, and run when no get is running. */
  private @Nullable Runnable answer;

  BatchRead(
      ReadContext context,
      ClientAccount client,
      GetBatchRequest request,
      Responder<ByteBuf> responder) {
    super(client, client.getReadFlow(), client.getReadFlow());
    this.context = context;
    this.request = request;
    this.responder = responder;
  }

  @Override
  protected Status runStep(long deadlineNanos) {
    if (selection == null) {
      selection = ReadProcessor.parseSelection(request.getSelection(), responder);
      if (selection == null) {
        return Status.DONE;
      }
    }
    while (rangeIndex < request.getRangesCount() && resultBytes < MAX_PAGE_BYTES) {
      if (!context.admission().admitsResponse(client, GET_COST_BYTES)) {
        if (keyIndex == 0) {
          return Status.THROTTLED;
        }
        break;
      }
      startNextGet();
      if (rangeIndex < request.getRangesCount()
          && (context.loop().getMonotonicNanos() >= deadlineNanos
              || !context.admission().hasReadSlot(/* isSparse= */ false))) {
        return Status.RUNNABLE;
      }
    }
    holdResponse();
    return Status.DONE;
  }

  private void startNextGet() {
    GetBatchRequest.RangeRows rows = request.getRanges(rangeIndex);
    ByteString rowKey = rows.getRowKeys(keyIndexInRange++);
    if (keyIndexInRange == rows.getRowKeysCount()) {
      rangeIndex++;
      keyIndexInRange = 0;
    }
    Range range = context.ranges().find(rows.getRangeId(), rows.getEpoch());
    byte[] key = rowKey.toByteArray();
    if (range != null
        && range.admitsReads()
        && range.containsKey(key)
        && Grants.findReadDenial(responder.getCaller(), range.getTable()) == null) {
      startGet(range, key, keyIndex++);
    } else {
      addRow(keyIndex++, null);
    }
  }

  private void startGet(Range range, byte[] key, int index) {
    context.metrics().reads.increment();
    range.getLoad().addRead();
    revealedLsn =
        Math.max(revealedLsn, range.getLogPosition().findLastLsn(ReadProcessor.getRowMask(key)));
    long previousSnapshotBytes = context.snapshotBytes().getAsLong();
    CompletableFuture<ByteBuf> page =
        range.getStore().get(key, requireNonNull(selection), responder.getCaller());
    long costBytes =
        GET_COST_BYTES + Math.max(0, context.snapshotBytes().getAsLong() - previousSnapshotBytes);
    client.reserveResponse(costBytes);
    context.admission().occupyReadSlot(page);
    runningCount++;
    context
        .loop()
        .observe(
            page,
            body -> {
              client.releaseResponse(costBytes);
              addPage(range, index, body);
              body.release();
              finishGet();
            },
            failure -> {
              client.releaseResponse(costBytes);
              addRow(index, null);
              finishGet();
            });
  }

  private void addPage(Range range, int index, ByteBuf page) {
    long readId = ColumnPage.getReadId(page);
    if (readId != ColumnPage.NO_READ_ID && range.admitsReads()) {
      range.getStore().cancelRead(readId, responder.getCaller());
    }
    int byteCount = page.skipBytes(ColumnPage.HEADER_BYTES).readableBytes();
    resultBytes += byteCount;
    boolean fits =
        byteCount <= GET_COST_BYTES
            || (resultBytes <= 2L * MAX_PAGE_BYTES
                && context.admission().admitsResponse(client, byteCount));
    addRow(index, readId == ColumnPage.NO_READ_ID && fits ? page : null);
  }

  /** Adds a row with {@code cells}, or one that needs a single get if they are null. */
  private void addRow(int index, @Nullable ByteBuf cells) {
    if (cells == null) {
      RowBatch.writeRowHeader(response, index, RowBatch.NEEDS_SINGLE_GET);
    } else {
      RowBatch.writeRowHeader(response, index, cells.readableBytes()).writeBytes(cells);
    }
    client.reserveResponse(response.capacity() - reservedBytes);
    reservedBytes = response.capacity();
  }

  private void finishGet() {
    runningCount--;
    answerIfComplete();
  }

  @Override
  protected int getRequestBytes() {
    return 4 * request.getSerializedSize(); // Each decoded key and column bound is an object.
  }

  /** An earlier response would make the client send the selection and the other keys again. */
  @Override
  protected long getWaitNanos() {
    return MILLISECONDS.toNanos(request.getWaitMillis());
  }

  /** Returns the rows that have been started, so that a long batch makes progress. */
  @Override
  protected void refuse() {
    if (keyIndex > 0) {
      holdResponse();
    } else {
      context.refuseAsOverloaded(responder);
    }
  }

  private void holdResponse() {
    if (resultBytes > GET_COST_BYTES) {
      markExpensive();
    }
    context.groups().holdForLsn(this, revealedLsn);
  }

  @Override
  public void onCommit() {
    answer = () -> responder.respond(response);
    answerIfComplete();
  }

  /** Unlike {@link Code#WRONG_OWNER}, this names no range whose change the client could await. */
  @Override
  public void onAbort() {
    answer = () -> responder.fail(Code.UNAVAILABLE, "the server's log was closed");
    answerIfComplete();
  }

  private void answerIfComplete() {
    if (answer != null && runningCount == 0) {
      answer.run();
      client.releaseResponse(reservedBytes);
    }
  }
}
