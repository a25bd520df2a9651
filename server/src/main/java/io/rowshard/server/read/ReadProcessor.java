package io.rowshard.server.read;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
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
import io.rowshard.server.write.GroupCommitter;
import io.rowshard.storage.RangeStore;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves gets and scan pages. A read takes its snapshot when it starts, and is held until that
 * state is committed and the log's replicas have confirmed that this server still owns it. No lease
 * or clock is involved. Each page of a large row is a get, and so passes the same checks.
 */
public final class ReadProcessor {
  private static final int GET_COST_BYTES = 16 << 10;
  private static final int MAX_PAGE_BYTES = 4 << 20;
  private static final long ALL_ROWS = -1L;

  private interface Evaluator {
    CompletableFuture<ByteBuf> evaluate(RangeStore store, ClientAccount client);
  }

  /** What a read addresses. {@code key} is its row, or the start of its page. */
  @SuppressWarnings("ArrayRecordComponent") // Targets are not compared.
  private record Target(long rangeId, int epoch, byte[] key, long rowMask) {}

  private final EventLoop loop;
  private final Admission admission;
  private final RangeTable ranges;
  private final GroupCommitter groups;
  private final LongSupplier snapshotBytes;
  private final ServerMetrics metrics;
  private final PagePrefetcher prefetcher;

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
      ServerMetrics metrics) {
    this.loop = loop;
    this.admission = admission;
    this.ranges = ranges;
    this.groups = groups;
    this.snapshotBytes = snapshotBytes;
    this.metrics = metrics;
    prefetcher = new PagePrefetcher(loop, admission.getBudget().responses());
  }

  public void handleGet(GetRequest request, Responder<ByteBuf> responder) {
    byte[] key = request.getRowKey().toByteArray();
    long rowMask = RangeLogPosition.getRowMask(Unpooled.wrappedBuffer(key), 0, key.length);
    Target target = new Target(request.getRangeId(), request.getEpoch(), key, rowMask);
    int pageHash = Objects.hash(request.getRangeId(), request.getRowKey(), request.getPageIndex());
    int estimatedBytes =
        Objects.requireNonNullElse(largeResponseBytes.getIfPresent(pageHash), GET_COST_BYTES);
    submitRead(
        target,
        responder,
        request.getSerializedSize(),
        estimatedBytes,
        (store, client) ->
            store
                .get(request, responder.getCaller())
                .thenApply(
                    body -> {
                      if (Math.max(estimatedBytes, body.capacity()) > GET_COST_BYTES) {
                        largeResponseBytes.put(pageHash, Math.max(GET_COST_BYTES, body.capacity()));
                      }
                      return body;
                    }));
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
        target,
        responder,
        request.getSerializedSize(),
        costBytes,
        (store, client) ->
            prefetcher.readPage(store, limitedRequest, responder.getCaller(), client));
  }

  private void submitRead(
      Target target,
      Responder<ByteBuf> responder,
      int requestBytes,
      int costBytes,
      Evaluator evaluator) {
    metrics.reads.increment();
    ClientAccount client = admission.getAccount(responder.getPeer());
    Range range = ranges.find(target.rangeId, target.epoch);
    if (range == null) {
      failAsWrongOwner(target, responder);
    } else {
      admission
          .getReadScheduler()
          .submit(new Read(client, range, target, responder, requestBytes, costBytes, evaluator));
    }
  }

  private static void failAsWrongOwner(Target target, Responder<ByteBuf> responder) {
    responder.fail(
        Code.WRONG_OWNER,
        "this server does not own range " + target.rangeId + " in epoch " + target.epoch);
  }

  /** One read, whose evaluation and barrier run concurrently. */
  private final class Read extends Task implements GroupCommitter.Waiter {
    private final Range range;
    private final Target target;
    private final Responder<ByteBuf> responder;
    private final int requestBytes;
    private final int estimatedBytes;
    private final Evaluator evaluator;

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
      this.range = range;
      this.target = target;
      this.responder = responder;
      this.requestBytes = requestBytes;
      this.estimatedBytes = estimatedBytes;
      this.evaluator = evaluator;
    }

    @Override
    protected Status runStep(long deadlineNanos) {
      if (range.getState() == Range.State.DROPPED) {
        failAsWrongOwner(target, responder);
        return Status.DONE;
      }
      String denial = Grants.findReadDenial(responder.getCaller(), range.getTable());
      if (denial != null) {
        return holdDenial(denial);
      }
      if (!range.containsKey(target.key)) {
        responder.fail(Code.INVALID_ARGUMENT, "the row key is outside " + range);
      } else if (!range.isReadable()) {
        responder.fail(Code.UNAVAILABLE, range.describeUnavailability());
      } else if (!admission.admitsResponse(client, estimatedBytes)) {
        return Status.THROTTLED;
      } else {
        startEvaluation();
        holdResponse(target.rowMask);
      }
      return Status.DONE;
    }

    @Override
    protected int getRequestBytes() {
      return requestBytes + target.key.length;
    }

    @Override
    protected void refuse() {
      metrics.refusedReads.increment();
      admission.refuseAsOverloaded(responder, "reads are behind");
    }

    /** A former owner may lack a grant that has returned, so a denial needs a barrier too. */
    private Status holdDenial(String reason) {
      if (!admission.admitsResponse(client, GET_COST_BYTES)) {
        return Status.THROTTLED;
      }
      resizeReservation(GET_COST_BYTES);
      denialReason = reason;
      groups.holdForAppendedGroups(this);
      return Status.DONE;
    }

    private void startEvaluation() {
      long previousSnapshotBytes = snapshotBytes.getAsLong();
      resizeReservation(estimatedBytes);
      CompletableFuture<ByteBuf> evaluation = evaluator.evaluate(range.getStore(), client);
      resizeReservation(
          estimatedBytes + Math.max(0, snapshotBytes.getAsLong() - previousSnapshotBytes));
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
      boolean isAdmitted =
          body.capacity() <= estimatedBytes || admission.admitsResponse(client, body.capacity());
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

    private void holdResponse(long rowMask) {
      if (range.getLogPosition().isWrittenIn(groups.getOpenLsn(), rowMask)) {
        groups.holdForAllRecords(this, loop.getMonotonicNanos());
      } else {
        groups.holdForAppendedGroups(this);
      }
    }

    @Override
    public void onCommit() {
      awaitResult(
          body -> {
            if (denialReason != null) {
              responder.fail(Code.PERMISSION_DENIED, denialReason);
            } else {
              body.ifPresentOrElse(responder::respond, this::refuse);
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
            body.ifPresent(ByteBuf::release);
            resizeReservation(0);
          },
          failure -> {
            resizeReservation(0);
            responder.fail(Code.UNAVAILABLE, "the read failed: " + failure.getMessage());
          });
    }
  }
}
