package io.rowshard.client.internal.read;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Row;
import io.rowshard.client.RowKeys;
import io.rowshard.client.RowPage;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.Operations;
import io.rowshard.client.internal.health.HealthMonitor;
import io.rowshard.client.internal.read.ReadWindows.Destination;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.client.internal.routing.TableRoutes;
import io.rowshard.protocol.Keys;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.client.RowExclusions;
import io.rowshard.protocol.proto.CellSelection;
import io.rowshard.protocol.proto.ChangeSpan;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.ScanRequest;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gets and scan pages. Confined to the event loop. */
public final class RowReader {
  /** Either whole rows, or the start of one large row. */
  private record ScanResponse(
      RowPage page, @Nullable PagedRow incompleteRow, long position, long termId) {}

  /** Rows that hold exactly their changes up to {@code position}. */
  public record CopiedPage(RowPage rows, long position, long termId) {}

  private final ClientContext context;
  private final RangeCaller caller;

  public RowReader(
      ClientContext context, Cluster cluster, HealthMonitor monitor, Operations operations) {
    this.context = context;
    caller = new RangeCaller(context, cluster, monitor, operations);
  }

  public CompletableFuture<Optional<Row>> get(
      String table, byte[] key, CellSelection selection, long deadlineNanos) {
    ReadHandle handle = new ReadHandle(context);
    return handle.cancelOnFailure(
        readRemainingPages(handle, table, new PagedRow(key, selection), deadlineNanos));
  }

  public CompletableFuture<List<Optional<Row>>> getAll(
      String table, List<byte[]> keys, CellSelection selection, long deadlineNanos) {
    return new BatchGet(
            context.loop(),
            caller,
            table,
            keys,
            selection,
            deadlineNanos,
            key -> get(table, key, selection, deadlineNanos))
        .readRows();
  }

  private CompletableFuture<Optional<Row>> readRemainingPages(
      ReadHandle handle, String table, PagedRow row, long deadlineNanos) {
    CompletableFuture<Boolean> nextPage =
        caller.read(
            "get",
            table,
            row.getKey(),
            deadlineNanos,
            (operation, owner, routes, index) -> {
              long maxRowBytes = context.tuning().maxRowBytes();
              if (row.getMemoryBytes() > maxRowBytes) {
                operation.fail(
                    ErrorCode.RESOURCE_EXHAUSTED,
                    "the row needs more than %d bytes, which is half of this JVM's heap; raise -Xmx"
                        .formatted(maxRowBytes));
                return;
              }
              GetRequest.Builder request =
                  row.createNextRequest()
                      .setOperationId(handle.getOperationId())
                      .setRangeId(routes.getRangeId(index))
                      .setEpoch(routes.getEpoch(index))
                      .setMapVersion(routes.getVersion());
              caller.call(
                  handle::setChannel,
                  operation,
                  new Destination(owner, routes.getRangeId(index), row.isOpen()),
                  Methods.GET,
                  waitMillis -> request.setWaitMillis(waitMillis).build(),
                  row::addPage);
            });
    return handle
        .trackStep(nextPage)
        .thenCompose(
            isComplete ->
                isComplete
                    ? CompletableFuture.completedFuture(row.buildRow())
                    : readRemainingPages(handle, table, row, deadlineNanos));
  }

  public CompletableFuture<RowPage> scanPage(PageRequest scan, long deadlineNanos) {
    ReadHandle handle = new ReadHandle(context);
    return handle.cancelOnFailure(
        requestPage(handle, scan, /* streamId= */ 0, deadlineNanos)
            .thenCompose(received -> finishPage(handle, scan, received, deadlineNanos)));
  }

  /**
   * Reads the first rows of {@code span} at a position of their change stream. The result is empty
   * if a large row has lost its snapshot, so that the call must be repeated.
   */
  public CompletableFuture<Optional<CopiedPage>> copyPage(
      String table, ChangeSpan span, long streamId, int byteLimit, long deadlineNanos) {
    PageRequest scan =
        new PageRequest(
            table,
            span.getStartKey().toByteArray(),
            span.getEndKey().toByteArray(),
            CellSelection.getDefaultInstance(),
            List.of(),
            /* isReversed= */ false,
            /* rowLimit= */ Integer.MAX_VALUE,
            byteLimit,
            /* scanId= */ 0);
    ReadHandle handle = new ReadHandle(context);
    return handle.cancelOnFailure(
        requestPage(handle, scan, streamId, deadlineNanos)
            .thenCompose(
                received ->
                    finishPage(handle, scan, received, deadlineNanos)
                        .thenApply(
                            page ->
                                received.incompleteRow != null
                                        && received.incompleteRow.hasRestarted()
                                    ? Optional.empty()
                                    : Optional.of(
                                        new CopiedPage(
                                            page, received.position, received.termId)))));
  }

  private CompletableFuture<ScanResponse> requestPage(
      ReadHandle handle, PageRequest scan, long streamId, long deadlineNanos) {
    CompletableFuture<ScanResponse> response =
        caller.read(
            "scan",
            scan.table(),
            scan.isReversed() ? scan.endKey() : scan.startKey(),
            routes ->
                scan.isReversed()
                    ? routes.countRangesBelow(scan.endKey()) - 1
                    : routes.findRange(scan.startKey()),
            deadlineNanos,
            (operation, owner, routes, index) -> {
              if (!Keys.isInRange(scan.startKey(), scan.startKey(), scan.endKey())) {
                operation.complete(new ScanResponse(new RowPage(List.of(), null), null, 0, 0));
                return;
              }
              byte[] rangeBound =
                  scan.isReversed() ? routes.getStartKey(index) : routes.getEndKey(index);
              ScanRequest.Builder request =
                  createScanRequest(scan, routes, index)
                      .setOperationId(handle.getOperationId())
                      .setStreamId(streamId);
              caller.call(
                  handle::setChannel,
                  operation,
                  new Destination(owner, routes.getRangeId(index), /* isContinuation= */ false),
                  Methods.SCAN,
                  waitMillis -> request.setWaitMillis(waitMillis).build(),
                  body -> decodePage(scan, body, rangeBound, streamId != 0));
            });
    return handle.trackStep(response);
  }

  private ScanRequest.Builder createScanRequest(PageRequest scan, TableRoutes routes, int index) {
    byte[] rangeStartKey = routes.getStartKey(index);
    boolean startsInRange = Arrays.compareUnsigned(scan.startKey(), rangeStartKey) >= 0;
    return ScanRequest.newBuilder()
        .setRangeId(routes.getRangeId(index))
        .setEpoch(routes.getEpoch(index))
        .setMapVersion(routes.getVersion())
        .setStartKey(ByteString.copyFrom(startsInRange ? scan.startKey() : rangeStartKey))
        .setEndKey(ByteString.copyFrom(scan.endKey()))
        .setSelection(scan.selection())
        .addAllExclusions(selectServerExclusions(scan))
        .setReversed(scan.isReversed())
        .setRowLimit(scan.rowLimit())
        .setByteLimit(Math.min(scan.byteLimit(), context.tuning().maxScanPageBytes()))
        .setScanId(scan.scanId());
  }

  /** Returns the exclusions that fit in a request. {@link #createPage} applies all of them. */
  private static List<ScanRequest.Exclusion> selectServerExclusions(PageRequest scan) {
    int maxBytes = Limits.MAX_SELECTION_BYTES / Limits.MAX_EXCLUSION_COUNT;
    return scan.exclusions().stream()
        .filter(exclusion -> exclusion.getSerializedSize() <= maxBytes)
        .limit(Limits.MAX_EXCLUSION_COUNT)
        .toList();
  }

  private CompletableFuture<RowPage> finishPage(
      ReadHandle handle, PageRequest scan, ScanResponse response, long deadlineNanos) {
    PagedRow pagedRow = response.incompleteRow;
    if (pagedRow == null) {
      return CompletableFuture.completedFuture(response.page);
    }
    byte[] nextKey =
        scan.isReversed() ? pagedRow.getKey().clone() : RowKeys.getSuccessor(pagedRow.getKey());
    return readRemainingPages(handle, scan.table(), pagedRow, deadlineNanos)
        .thenApply(row -> createPage(scan, row.stream().toList(), nextKey));
  }

  /** {@code rangeBound} is where the scan leaves the range. */
  private static ScanResponse decodePage(
      PageRequest scan, ByteBuf body, byte[] rangeBound, boolean hasPosition) {
    long position = 0;
    long termId = 0;
    if (hasPosition) {
      int offset = body.writerIndex() - 2 * Long.BYTES;
      position = body.getLong(offset);
      termId = body.getLong(offset + Long.BYTES);
      body.writerIndex(offset);
    }
    RowPage page = ScannedRows.readPage(body);
    byte[] nextKey = page.nextStartKey() == null ? rangeBound : page.nextStartKey();
    PagedRow incompleteRow = null;
    if (body.isReadable()) {
      incompleteRow = new PagedRow(nextKey, scan.selection());
      incompleteRow.addPage(body);
    }
    return new ScanResponse(
        createPage(scan, page.rows(), nextKey), incompleteRow, position, termId);
  }

  private static RowPage createPage(PageRequest scan, List<Row> rows, byte[] nextKey) {
    boolean hasMore =
        scan.isReversed()
            ? Arrays.compareUnsigned(nextKey, scan.startKey()) > 0
            : nextKey.length > 0 && Keys.isInRange(nextKey, nextKey, scan.endKey());
    RowExclusions exclusions = new RowExclusions(scan.exclusions());
    List<Row> included = rows;
    if (!exclusions.isEmpty()) {
      Predicate<Row> isIncluded = row -> !exclusions.excludesRow(row::getValue);
      included =
          rows instanceof ScannedRows scanned
              ? scanned.filterRows(isIncluded)
              : rows.stream().filter(isIncluded).toList();
    }
    return new RowPage(included, hasMore ? nextKey : null);
  }
}
