package io.rowshard.gateway;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.common.base.Strings;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.rowshard.client.PagedScanner;
import io.rowshard.client.RangeLocation;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.Row;
import io.rowshard.client.RowPage;
import io.rowshard.client.RowshardClient;
import io.rowshard.gateway.v1.GetRequest;
import io.rowshard.gateway.v1.GetResponse;
import io.rowshard.gateway.v1.ListRangesRequest;
import io.rowshard.gateway.v1.ListRangesResponse;
import io.rowshard.gateway.v1.Range;
import io.rowshard.gateway.v1.ScanRequest;
import io.rowshard.gateway.v1.ScanResponse;
import io.rowshard.gateway.v1.Selection;
import io.rowshard.gateway.v1.StoredCell;
import io.rowshard.protocol.Limits;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers read requests through a client. Each method, and its iterator, may block. */
final class Reads {
  static final int TARGET_RESPONSE_BYTES = 128 << 10;
  private static final int MAX_REQUEST_BYTES = 2 * Limits.MAX_SELECTION_BYTES;

  private Reads() {}

  static Responses<GetResponse> getRow(RowshardClient client, GetRequest request) {
    checkRequest(request);
    GetResponse.Builder response = GetResponse.newBuilder();
    client
        .get(
            request.getTable(),
            request.getRowKey().toByteArray(),
            convertSelection(request.getSelection()))
        .ifPresent(row -> response.setRow(convertRow(row)));
    return Responses.of(response.build());
  }

  /** With {@code reportsProgress}, a page without rows has a response too. */
  static Responses<ScanResponse> scanRows(
      RowshardClient client, ScanRequest request, boolean reportsProgress) {
    checkRequest(request);
    ReadOptions options = convertSelection(request.getSelection());
    options = request.getReverse() ? options.withReversed() : options;
    options = request.hasRowLimit() ? options.withRowLimit(request.getRowLimit()) : options;
    PagedScanner scanner =
        (PagedScanner)
            client.scan(
                request.getTable(),
                request.getStartKey().toByteArray(),
                request.getEndKey().toByteArray(),
                options);
    var responses =
        new AbstractIterator<ScanResponse>() {
          private Iterator<Row> rows = Collections.emptyIterator();

          @Override
          protected @Nullable ScanResponse computeNext() {
            ScanResponse.Builder response = ScanResponse.newBuilder();
            while (!rows.hasNext()) {
              RowPage page = scanner.readPage();
              if (page == null) {
                return endOfData();
              }
              rows = page.rows().iterator();
              byte[] resumeKey = page.nextStartKey();
              if (reportsProgress && !rows.hasNext() && resumeKey != null) {
                return response.setResumeKey(ByteString.copyFrom(resumeKey)).build();
              }
            }
            long sizeBytes = 0;
            while (sizeBytes < TARGET_RESPONSE_BYTES && rows.hasNext()) {
              io.rowshard.gateway.v1.Row row = convertRow(rows.next());
              response.addRows(row);
              sizeBytes += row.getSerializedSize();
            }
            return response.build();
          }
        };
    return new Responses<>(responses, scanner::close);
  }

  static Responses<ListRangesResponse> listRanges(
      RowshardClient client, ListRangesRequest request) {
    checkRequest(request);
    ListRangesResponse.Builder response = ListRangesResponse.newBuilder();
    for (RangeLocation range : client.admin().listRanges(request.getTable())) {
      response.addRanges(
          Range.newBuilder()
              .setStartKey(unsafeWrap(range.startKey()))
              .setEndKey(unsafeWrap(range.endKey()))
              .setServerAddress(Strings.nullToEmpty(range.serverAddress())));
    }
    return Responses.of(response.build());
  }

  static void checkRequest(Message request) {
    checkArgument(
        request.getSerializedSize() <= MAX_REQUEST_BYTES,
        "the request of %s bytes exceeds the limit of %s bytes",
        request.getSerializedSize(),
        MAX_REQUEST_BYTES);
    Mutations.checkFieldsKnown(request);
  }

  private static ReadOptions convertSelection(Selection selection) {
    Mutations.checkFieldsKnown(selection);
    ReadOptions options = ReadOptions.DEFAULT;
    if (selection.getColumnsCount() > 0) {
      options =
          options.withColumns(Lists.transform(selection.getColumnsList(), ByteString::toByteArray));
    }
    if (selection.hasStartTimeMillis() || selection.hasEndTimeMillis()) {
      options =
          options.withTimeRange(
              selection.hasStartTimeMillis()
                  ? selection.getStartTimeMillis()
                  : options.getStartMillis(),
              selection.hasEndTimeMillis() ? selection.getEndTimeMillis() : options.getEndMillis());
    }
    return selection.getKeysOnly() ? options.withKeysOnly() : options;
  }

  private static io.rowshard.gateway.v1.Row convertRow(Row row) {
    var converted = io.rowshard.gateway.v1.Row.newBuilder().setKey(unsafeWrap(row.getKey()));
    List<byte[]> columns = row.getColumns();
    List<byte[]> values = row.getValues();
    for (int i = 0; i < columns.size(); i++) {
      converted.addCells(
          StoredCell.newBuilder()
              .setColumn(unsafeWrap(columns.get(i)))
              .setValue(unsafeWrap(values.get(i)))
              .setTimestampMillis(row.getTimestamps()[i]));
    }
    return converted.build();
  }
}
