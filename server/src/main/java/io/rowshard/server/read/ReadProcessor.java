package io.rowshard.server.read;

import static com.google.common.base.Verify.verify;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.client.ColumnPage;
import io.rowshard.protocol.client.ScanPage;
import io.rowshard.protocol.cluster.TimeGap;
import io.rowshard.protocol.proto.CancelReadRequest;
import io.rowshard.protocol.proto.CellSelection;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.GetBatchRequest;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.admission.Admission;
import io.rowshard.server.admission.ClientAccount;
import io.rowshard.server.admission.Task;
import io.rowshard.server.range.Grants;
import io.rowshard.server.range.Range;
import io.rowshard.server.range.RangeLogPosition;
import io.rowshard.server.range.RangeTable;
import io.rowshard.server.stream.StateScans;
import io.rowshard.server.write.GroupCommitter;
import io.rowshard.storage.OverdueCellException;
import io.rowshard.storage.ParsedSelection;
import io.rowshard.storage.RangeStore;
import java.util.IntSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Serves gets and scan pages. A read takes its snapshot when it starts, and is held until the state
 * of its rows is committed and the log's replicas have confirmed that this server still owns it. No
 * lease or clock is involved. Each page of a large row is a get, and so passes the same checks.
 */
public final class ReadProcessor {
  static final int GET_COST_BYTES = 16 << 10;
  static final int MAX_PAGE_BYTES = 4 << 20;
  private static final long ALL_ROWS = -1L;

  private interface Evaluator {
    CompletableFuture<ByteBuf> evaluate(
        RangeStore store, ClientAccount client, ReadOperations.Request tracked);
  }

  /**
   * What a read addresses.
   *
   * @param key its row, or the lower bound of its page
   * @param readId the paged read that it continues
   * @param waitMillis how long its client waits. An earlier refusal would only cause a retry.
   * @param bufferEstimator returns the memory in which a store would read its runs
   */
  @SuppressWarnings("ArrayRecordComponent") // Targets are not compared.
  private record Target(
      byte[] key,
      long rowMask,
      CellSelection selection,
      long operationId,
      long readId,
      int waitMillis,
      ToLongFunction<RangeStore> bufferEstimator) {}

  private final EventLoop loop;
  private final Admission admission;
  private final ReadContext context;
  private final BooleanSupplier hasUnconfirmedGap;
  private final PagePrefetcher prefetcher;
  private final ReadOperations operations;

  /**
   * The last size of recent responses that exceeded {@link #GET_COST_BYTES}. Another get of the
   * same row waits for that much memory, instead of being evaluated and then dropped.
   */
  private final Cache<Integer, Integer> largeResponseBytes =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(256).build();

  /**
   * {@code snapshotBytes} returns the memory that the stores' reads hold while they wait for runs.
   */
  public ReadProcessor(
      EventLoop loop,
      Admission admission,
      RangeTable ranges,
      GroupCommitter groups,
      LongSupplier snapshotBytes,
      BooleanSupplier hasUnconfirmedGap,
      ServerMetrics metrics) {
    this.hasUnconfirmedGap = hasUnconfirmedGap;
    this.loop = loop;
    this.admission = admission;
    context = new ReadContext(loop, admission, ranges, groups, snapshotBytes, metrics);
    prefetcher = new PagePrefetcher(loop, admission.getBudget().responses());
    operations = new ReadOperations(loop);
  }

  @Nullable Range findRange(long rangeId, int epoch) {
    return context.ranges().find(rangeId, epoch);
  }

  static long getRowMask(byte[] key) {
    return RangeLogPosition.getRowMask(Unpooled.wrappedBuffer(key), 0, key.length);
  }

  /**
   * Returns null after refusing the request, if {@code selection} is invalid. A wide one takes a
   * millisecond, so only a step of the scheduler calls this.
   */
  static @Nullable ParsedSelection parseSelection(CellSelection selection, Responder<?> responder) {
    try {
      return new ParsedSelection(selection);
    } catch (IllegalArgumentException e) {
      responder.fail(Code.INVALID_ARGUMENT, "invalid selection: " + e.getMessage());
      return null;
    }
  }

  void startBatch(GetBatchRequest request, Responder<ByteBuf> responder) {
    IntSummaryStatistics keyCounts =
        request.getRangesList().stream()
            .mapToInt(GetBatchRequest.RangeRows::getRowKeysCount)
            .summaryStatistics();
    if (keyCounts.getMin() == 0 || keyCounts.getSum() > Limits.MAX_BATCH_KEY_COUNT) {
      responder.fail(
          Code.INVALID_ARGUMENT,
          "a batch needs a key in each range and at most %d keys, but has %d in %d ranges"
              .formatted(Limits.MAX_BATCH_KEY_COUNT, keyCounts.getSum(), keyCounts.getCount()));
      return;
    }
    ClientAccount client = admission.getAccount(responder.getPeer());
    admission.getReadScheduler().submit(new BatchRead(context, client, request, responder));
  }

  void startGet(Range range, GetRequest request, Responder<ByteBuf> responder) {
    byte[] key = request.getRowKey().toByteArray();
    Target target =
        new Target(
            key,
            getRowMask(key),
            request.getSelection(),
            request.getOperationId(),
            request.getReadId(),
            request.getWaitMillis(),
            store -> 0);
    int pageHash =
        Objects.hash(
            request.getRangeId(),
            request.getRowKey(),
            request.getPageIndex(),
            request.getSelection().getSerializedSize());
    int estimatedBytes =
        Objects.requireNonNullElse(largeResponseBytes.getIfPresent(pageHash), GET_COST_BYTES);
    submitRead(
        range,
        target,
        responder,
        request.getSerializedSize(),
        estimatedBytes,
        (store, client, tracked) ->
            store
                .get(request, responder.getCaller())
                .thenApply(
                    body -> {
                      tracked.setReadId(ColumnPage.getReadId(body));
                      if (Math.max(estimatedBytes, body.capacity()) > GET_COST_BYTES) {
                        largeResponseBytes.put(pageHash, Math.max(GET_COST_BYTES, body.capacity()));
                      }
                      return body;
                    }));
  }

  void startScan(Range range, ScanRequest request, Responder<ByteBuf> responder) {
    if (!StateScans.validateRequest(range, request, responder)) {
      return;
    }
    if (request.getRowLimit() <= 0 || request.getByteLimit() <= 0) {
      responder.fail(
          Code.INVALID_ARGUMENT,
          "row_limit %d and byte_limit %d must be positive"
              .formatted(request.getRowLimit(), request.getByteLimit()));
      return;
    }
    if (request.getExclusionsCount() > Limits.MAX_EXCLUSION_COUNT) {
      responder.fail(
          Code.INVALID_ARGUMENT,
          "the scan has %d exclusions, and the limit is %d"
              .formatted(request.getExclusionsCount(), Limits.MAX_EXCLUSION_COUNT));
      return;
    }
    byte[] startKey = request.getStartKey().toByteArray();
    int byteLimit = Math.min(request.getByteLimit(), MAX_PAGE_BYTES);
    ScanRequest limitedRequest = request.toBuilder().setByteLimit(byteLimit).build();
    int costBytes = (int) Math.min(byteLimit, (long) GET_COST_BYTES * request.getRowLimit());
    Target target =
        new Target(
            startKey,
            ALL_ROWS,
            request.getSelection(),
            request.getOperationId(),
            ColumnPage.NO_READ_ID,
            request.getWaitMillis(),
            store -> store.estimateScanBufferBytes(limitedRequest));
    submitRead(
        range,
        target,
        responder,
        request.getSerializedSize(),
        costBytes,
        (store, client, tracked) ->
            StateScans.scanPage(
                range,
                request,
                () ->
                    prefetcher
                        .readPage(store, limitedRequest, responder.getCaller(), client)
                        .thenApply(
                            body -> {
                              tracked.setReadId(ScanPage.readSummary(body).readId());
                              return body;
                            })));
  }

  public void handleCancel(CancelReadRequest request, Responder<Empty> responder) {
    operations.cancelOperation(responder.getCaller(), request.getOperationId());
    responder.respond(Empty.getDefaultInstance());
  }

  private void submitRead(
      Range range,
      Target target,
      Responder<ByteBuf> responder,
      int requestBytes,
      int costBytes,
      Evaluator evaluator) {
    ClientAccount client = admission.getAccount(responder.getPeer());
    new Read(client, range, target, responder, requestBytes, costBytes, evaluator).start();
  }

  static String describeWrongOwner(long rangeId, int epoch) {
    return "this server does not own range " + rangeId + " in epoch " + epoch;
  }

  /** One read, whose evaluation and barrier run concurrently. */
  private final class Read extends Task implements GroupCommitter.Waiter {
    private final Range range;
    private final Target target;
    private final Responder<ByteBuf> responder;
    private final int requestBytes;
    private final int estimatedBytes;
    private final Evaluator evaluator;
    private final ReadOperations.Request tracked;

    /** The body, or nothing if there was no memory for it. */
    private CompletableFuture<Optional<ByteBuf>> result =
        CompletableFuture.completedFuture(Optional.empty());

    private @Nullable String denialReason;
    private long responseBytes;

    Read(
        ClientAccount client,
        Range range,
        Target target,
        Responder<ByteBuf> responder,
        int requestBytes,
        int estimatedBytes,
        Evaluator evaluator) {
      super(client, client.getReadFlow(), range.getReadFlow());
      range.getLoad().addRead();
      this.range = range;
      this.target = target;
      this.responder = responder;
      this.requestBytes = requestBytes;
      this.estimatedBytes = estimatedBytes;
      this.evaluator = evaluator;
      tracked = operations.addRequest(responder, target.operationId, range, target.readId);
    }

    /**
     * A continuation skips admission. The reads that wait for its paged read's memory hold read
     * slots and response memory, so it would otherwise wait for them in turn.
     */
    void start() {
      if (tracked.isContinuation()) {
        verify(runStep(Long.MAX_VALUE) == Status.DONE);
      } else {
        admission.getReadScheduler().submit(this);
      }
    }

    private boolean admitsResponse(long byteCount) {
      return tracked.isContinuation() || admission.admitsResponse(client, byteCount);
    }

    @Override
    protected Status runStep(long deadlineNanos) {
      if (range.getState() == Range.State.DROPPED) {
        failAtOnce(Code.WRONG_OWNER, describeWrongOwner(range.getId(), range.getEpoch()));
        return Status.DONE;
      }
      String denial = Grants.findReadDenial(responder.getCaller(), range.getTable());
      if (denial != null) {
        return holdDenial(denial);
      }
      if (!range.containsKey(target.key)) {
        failAtOnce(Code.INVALID_ARGUMENT, "the row key is outside " + range);
      } else if (!range.admitsReads()) {
        failAtOnce(Code.UNAVAILABLE, range.describeUnavailability());
      } else if (tracked.isAbandoned()) {
        failAtOnce(Code.UNAVAILABLE, "the request was cancelled, or replaced by a later one");
      } else if (!admitsResponse(estimateEvaluationBytes())) {
        return Status.THROTTLED;
      } else if (parseSelection(target.selection, responder) == null) {
        tracked.finish();
      } else {
        startEvaluation();
        context.groups().holdForLsn(this, range.getLogPosition().findLastLsn(target.rowMask));
      }
      return Status.DONE;
    }

    private void failAtOnce(Code code, String message) {
      responder.fail(code, message);
      tracked.finish();
    }

    @Override
    protected int getRequestBytes() {
      return requestBytes + target.key.length;
    }

    @Override
    protected long getWaitNanos() {
      return TimeUnit.MILLISECONDS.toNanos(target.waitMillis);
    }

    @Override
    protected void refuse() {
      failAsOverloaded();
      tracked.finish();
    }

    private void failAsOverloaded() {
      context.refuseAsOverloaded(responder);
    }

    /** A former owner may lack a grant that has returned, so a denial needs a barrier too. */
    private Status holdDenial(String reason) {
      if (!admitsResponse(GET_COST_BYTES)) {
        return Status.THROTTLED;
      }
      resizeReservation(GET_COST_BYTES);
      denialReason = reason;
      context.groups().holdForLsn(this, /* lsn= */ 0);
      return Status.DONE;
    }

    private long estimateEvaluationBytes() {
      return estimatedBytes + target.bufferEstimator.applyAsLong(range.getStore());
    }

    private void startEvaluation() {
      long evaluationBytes = estimateEvaluationBytes();
      long previousSnapshotBytes = context.snapshotBytes().getAsLong();
      resizeReservation(evaluationBytes);
      CompletableFuture<ByteBuf> evaluation = evaluator.evaluate(range.getStore(), client, tracked);
      resizeReservation(
          evaluationBytes
              + Math.max(0, context.snapshotBytes().getAsLong() - previousSnapshotBytes));
      admission.occupyReadSlot(evaluation);
      result =
          evaluation
              .whenComplete(
                  (body, failure) -> {
                    if (failure != null || body.readableBytes() > GET_COST_BYTES) {
                      markExpensive();
                    }
                  })
              .thenApply(this::reserveBody);
    }

    /** Replaces the estimate with the real size, or drops a body for which there is no memory. */
    private Optional<ByteBuf> reserveBody(ByteBuf body) {
      resizeReservation(0);
      boolean isAdmitted = body.capacity() <= estimatedBytes || admitsResponse(body.capacity());
      resizeReservation(Math.max(GET_COST_BYTES, isAdmitted ? body.capacity() : 0));
      if (!isAdmitted) {
        body.release();
        return Optional.empty();
      }
      return Optional.of(body);
    }

    private void resizeReservation(long byteCount) {
      client.releaseResponse(responseBytes);
      client.reserveResponse(byteCount);
      responseBytes = byteCount;
    }

    @Override
    public void onCommit() {
      awaitResult(
          body -> {
            if (denialReason != null) {
              responder.fail(Code.PERMISSION_DENIED, denialReason);
            } else {
              body.ifPresentOrElse(responder::respond, this::failAsOverloaded);
            }
          });
    }

    @Override
    public void onAbort() {
      awaitResult(body -> responder.fail(Code.WRONG_OWNER, "the server's log was closed"));
    }

    private void awaitResult(Consumer<Optional<ByteBuf>> onResult) {
      loop.observe(
          result,
          body -> {
            onResult.accept(body);
            tracked.finish();
            body.ifPresent(ByteBuf::release);
            resizeReservation(0);
          },
          failure -> {
            resizeReservation(0);
            if (failure instanceof OverdueCellException && hasUnconfirmedGap.getAsBoolean()) {
              responder.fail(Code.TIME_UNCONFIRMED, TimeGap.CELL_MESSAGE);
            } else {
              responder.fail(Code.UNAVAILABLE, "the read failed: " + failure.getMessage());
            }
            tracked.finish();
          });
    }
  }
}
