package io.rowshard.client.internal.stream;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.rowshard.client.Change;
import io.rowshard.client.DataLossException;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.ExpiryPolicy;
import io.rowshard.client.Row;
import io.rowshard.client.RowshardException;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.RetrySchedule;
import io.rowshard.client.internal.read.RowReader;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.client.internal.routing.TableRoutes;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.ChangeCursorRecord;
import io.rowshard.protocol.proto.ChangePage;
import io.rowshard.protocol.proto.ReadChangesRequest;
import io.rowshard.protocol.proto.ReadChangesRequest.Mode;
import io.rowshard.protocol.proto.ReadChangesRequest.RangeSpan;
import io.rowshard.protocol.proto.ReadChangesResponse;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.StepTimer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Advances one cursor, with one request at a time for each server. It sends requests only while a
 * caller waits, and once after each batch, so an abandoned fetcher stops by itself. A response
 * counts only for a span that is still at the requested position. Confined to the event loop.
 */
final class ChangeFetcher {
  /** The interval between requests to a server for which the reader has caught up. */
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** Bounds the changes that are buffered or requested. */
  private static final int BUFFER_BYTES = 32 << 20;

  /** The most by which the timestamps of two servers differ while the cluster has a time. */
  private static final long MAX_CLOCK_SKEW_MILLIS = 1_000;

  private static final int MAX_RESPONSE_BYTES = 4 << 20;
  private static final int MIN_RESPONSE_BYTES = 128 << 10;
  private static final int MAX_REQUEST_BYTES = Methods.READ_CHANGES.maxRequestBytes() / 2;
  private static final int COPY_PAGE_BYTES = 1 << 20;
  private static final int MAX_CONCURRENT_COPY_COUNT = 8;

  /** The state of the requests to one server. */
  private final class Source {
    final Address address;
    final RetrySchedule retries = new RetrySchedule(context, RetrySchedule.OUTAGE_BACKOFF);
    boolean isWaiting;
    long sendNanos;
    long dueNanos;

    Source(Address address) {
      this.address = address;
    }

    boolean isLate() {
      return isWaiting && context.getNowNanos() - sendNanos > context.tuning().lateNanos();
    }
  }

  private final ClientContext context;
  private final Cluster cluster;
  private final RowReader rows;
  private final Mode mode;
  private final ExpiryPolicy policy;
  private final SpanTable spans;
  private final StepTimer timer;
  private final Map<Address, Source> sources = new LinkedHashMap<>();
  private final Map<SpanProgress, CompletableFuture<?>> copies = new LinkedHashMap<>();

  /** The cursor of the last batch. */
  private ChangeCursorRecord cursor;

  private List<Consumer<List<Change>>> pages = new ArrayList<>();

  /** An upper bound of the cluster time less the monotonic time, from the last response. */
  private long clockOffsetMillis;

  private long bufferedBytes;
  private long requestedBytes;
  private boolean mayHaveUncopiedSpans;
  private boolean isClosed;
  private boolean isRefreshingMap;
  private long nextRefreshNanos;
  private @Nullable String mapFailure;

  /** Ends the reading, and is reported after the buffered changes. */
  private @Nullable Supplier<RowshardException> failure;

  private @Nullable CompletableFuture<FetchedBatch> waiter;
  private long waitDeadlineNanos;

  /** For a {@code mode} that seeks, {@code cursor} must be that of a full copy. */
  ChangeFetcher(
      ClientContext context,
      Cluster cluster,
      RowReader rows,
      ChangeCursorRecord cursor,
      Mode mode,
      ExpiryPolicy policy) {
    this.context = context;
    this.cluster = cluster;
    this.rows = rows;
    this.cursor = cursor;
    this.mode = mode;
    this.policy = policy;
    mayHaveUncopiedSpans = mode == Mode.READ;
    spans = new SpanTable(cursor);
    timer = new StepTimer(context.loop(), this::runStep);
  }

  /** Returns whether the next batch follows {@code expectedCursor} itself, and can be fetched. */
  @SuppressWarnings(
      "ReferenceEquality") // An empty batch may be lost without a change of the value.
  boolean continuesFrom(ChangeCursorRecord expectedCursor, Cluster currentCluster) {
    return cursor == expectedCursor && cluster == currentCluster && waiter == null && !isClosed;
  }

  /**
   * Completes at {@code deadlineNanos}, or once there are changes or every span has been sought.
   */
  CompletableFuture<FetchedBatch> fetchBatch(long deadlineNanos) {
    CompletableFuture<FetchedBatch> batch = new CompletableFuture<>();
    waiter = batch;
    waitDeadlineNanos = deadlineNanos;
    runStep();
    return batch;
  }

  /** Fails the waiting caller, if any, and ends the copies. */
  void close() {
    CompletableFuture<FetchedBatch> batch = waiter;
    isClosed = true;
    waiter = null;
    timer.close();
    List.copyOf(copies.values()).forEach(copy -> copy.cancel(false));
    if (batch != null) {
      batch.completeExceptionally(
          failure != null
              ? failure.get()
              : createFailure(ErrorCode.INTERRUPTED, "the poll was abandoned"));
    }
  }

  private void runStep() {
    CompletableFuture<FetchedBatch> batch = waiter;
    if (batch == null) {
      return;
    }
    boolean isDue =
        !pages.isEmpty() || context.getNowNanos() >= waitDeadlineNanos || isSeekComplete();
    if (failure != null && pages.isEmpty()) {
      close();
    } else if (isDue) {
      waiter = null;
      FetchedBatch fetched = takeBatch();
      sendRequests();
      batch.complete(fetched);
    } else {
      timer.runBy(waitDeadlineNanos);
      sendRequests();
    }
  }

  private boolean isSeekComplete() {
    return mode != Mode.READ && spans.listSpans().stream().noneMatch(SpanProgress::isUncopied);
  }

  private FetchedBatch takeBatch() {
    List<SpanProgress> allSpans = spans.listSpans();
    long watermarkMillis = Long.MAX_VALUE;
    long lowestPosition = Long.MAX_VALUE;
    String delayReason = mapFailure != null ? mapFailure : describeLateSource();
    for (SpanProgress span : allSpans) {
      correctWatermark(span);
      watermarkMillis = Math.min(watermarkMillis, span.watermarkMillis);
      lowestPosition = Math.min(lowestPosition, span.minPosition);
      delayReason = delayReason == null ? span.delayReason : delayReason;
    }
    ChangeCursorRecord.Builder next = cursor.toBuilder().clearAcknowledgedLossPositions();
    for (long lossPosition : cursor.getAcknowledgedLossPositionsList()) {
      if (lossPosition > lowestPosition) {
        next.addAcknowledgedLossPositions(lossPosition);
      }
    }
    cursor = Cursors.buildCursor(next, allSpans);
    FetchedBatch batch = new FetchedBatch(pages, cursor, watermarkMillis, delayReason);
    pages = new ArrayList<>();
    bufferedBytes = 0;
    return batch;
  }

  /** Lowers a watermark from before the cluster's clocks were set back, also of a delayed span. */
  private void correctWatermark(SpanProgress span) {
    long requestMillis = NANOSECONDS.toMillis(span.watermarkNanos) + clockOffsetMillis;
    if (span.watermarkMillis != 0 && span.watermarkMillis - requestMillis > MAX_CLOCK_SKEW_MILLIS) {
      span.watermarkMillis = requestMillis;
    }
  }

  private @Nullable String describeLateSource() {
    return sources.values().stream()
        .filter(Source::isLate)
        .map(source -> "server=" + source.address + " has not answered")
        .findAny()
        .orElse(null);
  }

  private void sendRequests() {
    if (failure != null) {
      return;
    }
    long nowNanos = context.getNowNanos();
    timer.runBy(nowNanos + POLL_INTERVAL_NANOS);
    TableRoutes routes = cluster.locator().getRoutes(cursor.getTableName());
    if (routes == null || findStreamMismatch() != null) {
      refreshMap();
      return;
    }
    spans.routeSpans(routes, cluster.cache(), nowNanos);
    if (spans.hasUnassignedSpan()) {
      cluster.locator().watchMap(nowNanos);
    }
    Set<Address> owners = spans.getSpansByOwner().keySet();
    sources.keySet().retainAll(owners);
    int byteLimit =
        Ints.constrainToRange(
            BUFFER_BYTES / Math.max(1, owners.size()), MIN_RESPONSE_BYTES, MAX_RESPONSE_BYTES);
    List<Source> dueSources = new ArrayList<>();
    for (Address owner : owners) {
      Source source = sources.computeIfAbsent(owner, Source::new);
      if (source.isLate()) {
        cluster.locator().watchLateServer(owner, source.sendNanos);
      } else if (!source.isWaiting && nowNanos >= source.dueNanos) {
        dueSources.add(source);
      } else if (!source.isWaiting) {
        timer.runBy(source.dueNanos);
      }
    }
    dueSources.sort(comparingLong(source -> source.dueNanos));
    for (Source source : dueSources) {
      if (hasBufferSpace()) {
        sendRequest(source, routes.tableId, byteLimit);
      }
    }
    startCopies();
  }

  private boolean hasBufferSpace() {
    return bufferedBytes + requestedBytes <= BUFFER_BYTES;
  }

  /** Returns the error for the cached map, or null if that has the cursor's stream. */
  private @Nullable RowshardException findStreamMismatch() {
    TableInfo table = cluster.cache().getTable(cursor.getTableName());
    RowshardException absence = AsyncStreams.findStreamAbsence(cursor.getTableName(), table);
    if (absence != null
        || requireNonNull(table).getChangeStream().getStreamId() == cursor.getStreamId()) {
      return absence;
    }
    return createFailure(
        ErrorCode.STREAM_REPLACED,
        "the cursor has stream_id=%016x, but the table has stream_id=%016x; the stream or the table was created again, or this is another cluster"
            .formatted(
                cursor.getStreamId(), requireNonNull(table).getChangeStream().getStreamId()));
  }

  /** Only a current map proves that the stream is gone. A server's or the cached one may be old. */
  private void refreshMap() {
    if (isRefreshingMap || context.getNowNanos() < nextRefreshNanos) {
      return;
    }
    isRefreshingMap = true;
    long deadlineNanos = context.getNowNanos() + context.tuning().requestTimeoutNanos();
    context
        .loop()
        .observe(
            cluster
                .locator()
                .refreshTables(deadlineNanos)
                .thenCompose(
                    unused -> {
                      RowshardException mismatch = findStreamMismatch();
                      if (mismatch == null) {
                        return cluster.locator().refreshMap(cursor.getTableName(), deadlineNanos);
                      }
                      failure = () -> mismatch;
                      return completedFuture(null);
                    }),
            unused -> finishRefresh(null),
            cause -> {
              failIfPermanent(cause);
              finishRefresh(cause.getMessage());
            });
  }

  private void finishRefresh(@Nullable String reason) {
    mapFailure = reason;
    isRefreshingMap = false;
    nextRefreshNanos = context.getNowNanos() + POLL_INTERVAL_NANOS;
    requestStep();
  }

  /** Responses that arrive together share a step, and so a batch. */
  private void requestStep() {
    timer.runBy(context.getNowNanos());
  }

  private void failIfPermanent(IOException cause) {
    ErrorCode code =
        cluster.locator().isClusterIncompatible(cause)
            ? ErrorCode.INCOMPATIBLE_CLUSTER
            : RetrySchedule.getPermanentCode(cause);
    if (code != null && failure == null) {
      failure = () -> createFailure(code, String.valueOf(cause.getMessage()));
    }
  }

  private String describeFailure(String reason) {
    return "the change stream of table=" + cursor.getTableName() + ": " + reason;
  }

  private RowshardException createFailure(ErrorCode code, String reason) {
    return new RowshardException(code, describeFailure(reason));
  }

  /** The spans that are furthest behind come first, because a response may omit the last ones. */
  private void sendRequest(Source source, int tableId, int byteLimit) {
    long nowNanos = context.getNowNanos();
    List<SpanProgress> dueSpans =
        requireNonNull(spans.getSpansByOwner().get(source.address)).stream()
            .filter(span -> span.isUncopied() == (mode != Mode.READ) && span.retryNanos <= nowNanos)
            .sorted(comparingLong(span -> span.position))
            .toList();
    source.dueNanos = nowNanos + POLL_INTERVAL_NANOS;
    if (dueSpans.isEmpty()) {
      return;
    }
    ReadChangesRequest.Builder builder =
        ReadChangesRequest.newBuilder()
            .setTableId(tableId)
            .setStreamId(cursor.getStreamId())
            .setMode(mode)
            .setByteLimit(byteLimit)
            .addAllAcknowledgedLossPositions(cursor.getAcknowledgedLossPositionsList());
    for (int index = 0, sizeBytes = 0;
        index < dueSpans.size() && sizeBytes < MAX_REQUEST_BYTES;
        index++) {
      SpanProgress span = dueSpans.get(index);
      RangeSpan entry =
          RangeSpan.newBuilder().setRangeId(span.rangeId).setSpan(span.toMessage()).build();
      builder.addSpans(entry);
      sizeBytes += entry.getSerializedSize();
    }
    ReadChangesRequest request = builder.build();
    source.isWaiting = true;
    source.sendNanos = nowNanos;
    requestedBytes += byteLimit;
    long timeoutNanos = source.retries.getRequestTimeoutNanos();
    context
        .loop()
        .observe(
            cluster
                .channels()
                .getChannel(source.address)
                .callWhileResponsive(
                    Methods.READ_CHANGES,
                    request,
                    timeoutNanos / 2,
                    timeoutNanos / 2,
                    context.deliveryTimeoutNanos())
                .whenComplete(
                    (response, cause) -> {
                      source.isWaiting = false;
                      requestedBytes -= byteLimit;
                      requestStep();
                    }),
            response -> handleResponse(source, dueSpans, request, response, nowNanos),
            cause -> {
              failIfPermanent(cause);
              dueSpans.forEach(span -> span.delayReason = cause.getMessage());
              source.dueNanos = source.retries.recordFailure(cause, nowNanos);
              cluster.locator().watchMap(source.retries.getWaitStartNanos());
            });
  }

  private void handleResponse(
      Source source,
      List<SpanProgress> dueSpans,
      ReadChangesRequest request,
      ReadChangesResponse response,
      long sendNanos) {
    source.retries.recordProgress();
    if (response.getStreamMismatch()) {
      dueSpans.forEach(span -> span.delayReason = "server=" + source.address + " lacks the stream");
      refreshMap();
      return;
    }
    clockOffsetMillis = response.getTimeMillis() - NANOSECONDS.toMillis(sendNanos);
    boolean isBehind = response.getPagesCount() < dueSpans.size();
    for (int index = 0;
        index < Math.min(response.getPagesCount(), request.getSpansCount()) && failure == null;
        index++) {
      SpanProgress span = dueSpans.get(index);
      ChangePage page = response.getPages(index);
      if (!span.isReplaced && span.position == request.getSpans(index).getSpan().getPosition()) {
        applyPage(span, page, response.getWatermarkMillis(), sendNanos);
        isBehind |=
            mode == Mode.READ && page.getStatus() == ChangePage.Status.OK && !page.getComplete();
      }
    }
    if (isBehind) {
      source.dueNanos = context.getNowNanos();
    }
  }

  private void applyPage(SpanProgress span, ChangePage page, long watermarkMillis, long sendNanos) {
    span.delayReason = null;
    switch (page.getStatus()) {
      case OK -> {
        span.position = page.getPosition();
        span.termId = page.getTermId();
        span.minPosition = Math.max(span.minPosition, page.getMinPosition());
        if (page.getComplete()) {
          correctWatermark(span);
          span.watermarkMillis = Math.max(span.watermarkMillis, watermarkMillis);
          span.watermarkNanos = sendNanos;
        }
        ByteString changes = page.getChanges();
        if (!changes.isEmpty()) {
          addPage(changes.size(), target -> ChangeDecoder.decodeChanges(changes, target));
        }
      }
      case EXPIRED, DIVERGED ->
          handleGap(span, () -> createFailure(ErrorCode.CURSOR_EXPIRED, page.getReason()));
      case DATA_LOST ->
          handleGap(
              span,
              () ->
                  new DataLossException(
                      describeFailure(page.getReason()),
                      Cursors.encodeCursor(
                          cursor.toBuilder()
                              .addAcknowledgedLossPositions(page.getPosition())
                              .build())));
      case UNAVAILABLE, UNRECOGNIZED -> {
        span.delayReason = page.getReason();
        span.retryNanos = context.getNowNanos() + POLL_INTERVAL_NANOS / 2;
        cluster.locator().watchMap(context.getNowNanos());
      }
    }
  }

  private void addPage(int sizeBytes, Consumer<List<Change>> page) {
    pages.add(page);
    bufferedBytes += sizeBytes;
  }

  private void handleGap(SpanProgress span, Supplier<RowshardException> gap) {
    if (policy == ExpiryPolicy.FAIL) {
      failure = gap;
      return;
    }
    Change reset = Change.createReset(span.startKey.toByteArray(), span.endKey.toByteArray());
    addPage(0, target -> target.add(reset));
    spans.replaceSpan(
        span,
        List.of(
            new SpanProgress(
                span.toMessage().toBuilder().setPosition(Cursors.UNCOPIED).clearTermId().build())));
    mayHaveUncopiedSpans = true;
  }

  private void startCopies() {
    if (!mayHaveUncopiedSpans || copies.size() >= MAX_CONCURRENT_COPY_COUNT) {
      return;
    }
    List<SpanProgress> uncopiedSpans =
        spans.listSpans().stream().filter(SpanProgress::isUncopied).toList();
    mayHaveUncopiedSpans = !uncopiedSpans.isEmpty();
    for (SpanProgress span : uncopiedSpans) {
      if (copies.size() < MAX_CONCURRENT_COPY_COUNT
          && bufferedBytes < BUFFER_BYTES
          && span.retryNanos <= context.getNowNanos()
          && !copies.containsKey(span)) {
        startCopy(span);
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The last stage catches everything.
  private void startCopy(SpanProgress span) {
    long deadlineNanos = context.getNowNanos() + context.deliveryTimeoutNanos();
    var copy =
        rows.copyPage(
            cursor.getTableName(),
            span.toMessage(),
            cursor.getStreamId(),
            COPY_PAGE_BYTES,
            deadlineNanos);
    copies.put(span, copy);
    copy.handle(
            (page, cause) -> {
              copies.remove(span);
              if (isClosed) {
                return null;
              }
              requestStep();
              if (cause != null) {
                handleCopyFailure(
                    span,
                    cause instanceof CompletionException
                        ? requireNonNull(cause.getCause())
                        : cause);
              } else if (page.isPresent() && !span.isReplaced && failure == null) {
                applyCopy(span, page.get());
              }
              return null;
            })
        .exceptionally(
            unexpected -> {
              context.loop().abort(unexpected);
              return null;
            });
  }

  private void handleCopyFailure(SpanProgress span, Throwable cause) {
    if (!(cause instanceof RowshardException known)) {
      throw new IllegalStateException("a copy of rows failed unexpectedly", cause);
    }
    span.delayReason = known.getMessage();
    span.retryNanos = context.getNowNanos() + POLL_INTERVAL_NANOS;
    if (known.getCode() == ErrorCode.TABLE_NOT_FOUND) {
      refreshMap();
    } else if (known.getCode() != ErrorCode.TIMEOUT && failure == null) {
      failure = () -> known;
    }
  }

  /** The page's keys continue from its position, and the rest of {@code span} stays uncopied. */
  private void applyCopy(SpanProgress span, RowReader.CopiedPage page) {
    byte[] nextKey = page.rows().nextStartKey();
    ByteString endKey = nextKey == null ? span.endKey : ByteString.copyFrom(nextKey);
    if (nextKey != null && endKey.equals(span.startKey)) {
      return;
    }
    SpanProgress copied =
        new SpanProgress(
            span.toMessage().toBuilder()
                .setEndKey(endKey)
                .setPosition(page.position())
                .setTermId(page.termId())
                .build());
    spans.replaceSpan(
        span,
        nextKey == null ? List.of(copied) : List.of(copied, span.copyForKeys(endKey, span.endKey)));
    List<Row> copiedRows = page.rows().rows();
    if (!copiedRows.isEmpty()) {
      addPage(
          COPY_PAGE_BYTES,
          target ->
              copiedRows.forEach(row -> target.add(Change.createState(row, page.position()))));
    }
  }
}
