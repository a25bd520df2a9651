package io.rowshard.client.internal.read;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.rowshard.client.Row;
import io.rowshard.client.internal.Operation;
import io.rowshard.client.internal.read.ReadWindows.Destination;
import io.rowshard.client.internal.routing.TableRoutes;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.client.RowBatch;
import io.rowshard.protocol.proto.CellSelection;
import io.rowshard.protocol.proto.GetBatchRequest;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gets many rows with one request per server. It takes as many keys at a time as one request may
 * have, which also bounds each step of the event loop. Confined to that loop.
 */
final class BatchGet {
  private final EventLoop loop;
  private final RangeCaller caller;
  private final String table;
  private final List<byte[]> keys;
  private final CellSelection selection;
  private final long deadlineNanos;
  private final Function<byte[], CompletableFuture<Optional<Row>>> singleGet;
  private final RowDecoder decoder = new RowDecoder();
  private final CompletableFuture<List<Optional<Row>>> result = new CompletableFuture<>();

  // By the index of the key.
  private final List<Optional<Row>> rows;
  private final BitSet isAnswered = new BitSet();
  private final BitSet needsSingleGet = new BitSet();

  private int startedCount;
  private int finishedCount;

  BatchGet(
      EventLoop loop,
      RangeCaller caller,
      String table,
      List<byte[]> keys,
      CellSelection selection,
      long deadlineNanos,
      Function<byte[], CompletableFuture<Optional<Row>>> singleGet) {
    this.loop = loop;
    this.caller = caller;
    this.table = table;
    this.keys = keys;
    this.selection = selection;
    this.deadlineNanos = deadlineNanos;
    this.singleGet = singleGet;
    rows = new ArrayList<>(Collections.nCopies(keys.size(), Optional.empty()));
  }

  CompletableFuture<List<Optional<Row>>> readRows() {
    startNextKeys();
    return result;
  }

  private void startNextKeys() {
    IntList indexes = new IntArrayList();
    for (long keyBytes = 0;
        startedCount < keys.size()
            && indexes.size() < Limits.MAX_BATCH_KEY_COUNT
            && keyBytes + keys.get(startedCount).length <= Limits.MAX_BATCH_KEY_BYTES;
        startedCount++) {
      keyBytes += keys.get(startedCount).length;
      indexes.add(startedCount);
    }
    if (indexes.isEmpty()) {
      result.complete(Collections.unmodifiableList(rows));
    } else {
      readKeys(indexes);
    }
  }

  /**
   * Starts an operation that is responsible for the keys of {@code indexes}, which it may shorten.
   */
  private void readKeys(IntList indexes) {
    whenSucceeded(
        caller.<Boolean>read(
            "getAll",
            table,
            keys.get(indexes.getInt(0)),
            deadlineNanos,
            (operation, owner, routes, index) -> sendRequest(operation, owner, routes, indexes)),
        unused -> finishRequest(indexes));
  }

  /** Keeps the keys of the first one's server, and hands the others to new operations. */
  private void sendRequest(
      Operation<Boolean> operation, @Nullable Address owner, TableRoutes routes, IntList indexes) {
    Map<Integer, Map<Integer, IntList>> indexesByServerAndRange = new LinkedHashMap<>();
    for (int index : indexes) {
      int rangeIndex = routes.findRange(keys.get(index));
      indexesByServerAndRange
          .computeIfAbsent(routes.getServerId(rangeIndex), serverId -> new LinkedHashMap<>())
          .computeIfAbsent(rangeIndex, unused -> new IntArrayList())
          .add(index);
    }
    List<Map<Integer, IntList>> servers = List.copyOf(indexesByServerAndRange.values());
    GetBatchRequest.Builder request = createRequest(routes, servers.get(0));
    indexes.clear();
    servers.get(0).values().forEach(indexes::addAll);
    caller.call(
        channel -> {},
        operation,
        new Destination(owner, request.getRanges(0).getRangeId(), /* isContinuation= */ false),
        Methods.GET_BATCH,
        waitMillis -> request.setWaitMillis(waitMillis).build(),
        body -> decodeRows(body, indexes));
    for (Map<Integer, IntList> ranges : servers.subList(1, servers.size())) {
      IntList otherIndexes = new IntArrayList();
      ranges.values().forEach(otherIndexes::addAll);
      readKeys(otherIndexes);
    }
  }

  private GetBatchRequest.Builder createRequest(
      TableRoutes routes, Map<Integer, IntList> indexesByRange) {
    GetBatchRequest.Builder request = GetBatchRequest.newBuilder().setSelection(selection);
    indexesByRange.forEach(
        (rangeIndex, indexes) ->
            request.addRanges(
                GetBatchRequest.RangeRows.newBuilder()
                    .setRangeId(routes.getRangeId(rangeIndex))
                    .setEpoch(routes.getEpoch(rangeIndex))
                    .addAllRowKeys(
                        indexes
                            .intStream()
                            .mapToObj(keys::get)
                            .map(ByteString::copyFrom)
                            .toList())));
    return request;
  }

  private boolean decodeRows(ByteBuf body, IntList indexes) {
    do {
      int index = indexes.getInt(body.readUnsignedShort());
      int cellsLength = body.readInt();
      if (cellsLength == RowBatch.NEEDS_SINGLE_GET) {
        needsSingleGet.set(index);
      } else if (cellsLength != 0) {
        rows.set(index, Optional.of(decoder.readRow(keys.get(index), body, cellsLength)));
      }
      isAnswered.set(index);
    } while (body.isReadable());
    return true;
  }

  private void finishRequest(IntList indexes) {
    IntList omittedIndexes = new IntArrayList();
    for (int index : indexes) {
      if (!isAnswered.get(index)) {
        omittedIndexes.add(index);
      } else if (needsSingleGet.get(index)) {
        whenSucceeded(
            singleGet.apply(keys.get(index)),
            row -> {
              rows.set(index, row);
              finishRow();
            });
      } else {
        finishRow();
      }
    }
    if (!omittedIndexes.isEmpty()) {
      readKeys(omittedIndexes);
    }
  }

  private void finishRow() {
    if (++finishedCount == startedCount) {
      startNextKeys();
    }
  }

  /** The first failure fails the whole call, which then starts nothing more. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback catches everything.
  private <T> void whenSucceeded(CompletableFuture<T> step, Consumer<T> continuation) {
    step.whenComplete(
        (value, failure) -> {
          try {
            if (failure != null) {
              result.completeExceptionally(failure);
            } else if (!result.isDone()) {
              continuation.accept(value);
            }
          } catch (Throwable unexpected) {
            loop.abort(unexpected);
          }
        });
  }
}
