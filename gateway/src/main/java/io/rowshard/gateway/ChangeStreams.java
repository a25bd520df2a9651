package io.rowshard.gateway;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.common.collect.AbstractIterator;
import com.google.protobuf.ByteString;
import io.rowshard.client.CellChange;
import io.rowshard.client.ChangeBatch;
import io.rowshard.client.ChangeCursor;
import io.rowshard.client.ChangeReader;
import io.rowshard.client.ExpiryPolicy;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.StartPosition;
import io.rowshard.gateway.v1.BatchEnd;
import io.rowshard.gateway.v1.Change;
import io.rowshard.gateway.v1.ChangedCell;
import io.rowshard.gateway.v1.CreateChangeCursorRequest;
import io.rowshard.gateway.v1.CreateChangeCursorResponse;
import io.rowshard.gateway.v1.ReadChangesRequest;
import io.rowshard.gateway.v1.ReadChangesResponse;
import io.rowshard.gateway.v1.RepartitionChangeCursorsRequest;
import io.rowshard.gateway.v1.RepartitionChangeCursorsResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Answers requests for change streams through a client. Each method and iterator may block. */
final class ChangeStreams {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  private ChangeStreams() {}

  static Responses<CreateChangeCursorResponse> createCursor(
      RowshardClient client, CreateChangeCursorRequest request) {
    Reads.checkRequest(request);
    StartPosition start =
        switch (request.getStart()) {
          case LATEST -> StartPosition.LATEST;
          case EARLIEST -> StartPosition.EARLIEST;
          case FULL_COPY -> StartPosition.FULL_COPY;
          case START_UNSPECIFIED, UNRECOGNIZED ->
              throw new IllegalArgumentException(
                  "start=" + request.getStartValue() + " must be LATEST, EARLIEST or FULL_COPY");
        };
    ChangeCursor cursor = client.createChangeCursor(request.getTable(), start);
    return Responses.of(
        CreateChangeCursorResponse.newBuilder().setCursor(encodeCursor(cursor)).build());
  }

  static Responses<RepartitionChangeCursorsResponse> repartitionCursors(
      RowshardClient client, RepartitionChangeCursorsRequest request) {
    Mutations.checkFieldsKnown(request);
    ChangeCursor merged =
        client.mergeChangeCursors(
            request.getCursorsList().stream().map(ChangeStreams::decodeCursor).toList());
    var response = RepartitionChangeCursorsResponse.newBuilder();
    for (ChangeCursor part : client.splitChangeCursor(merged, request.getConsumerCount())) {
      response.addCursors(encodeCursor(part));
    }
    return Responses.of(response.build());
  }

  /** The responses have no end. */
  static Responses<ReadChangesResponse> readChanges(
      RowshardClient client, ReadChangesRequest request) {
    Mutations.checkFieldsKnown(request);
    ChangeReader reader =
        client.openChangeReader(
            decodeCursor(request.getCursor()),
            request.getResync() ? ExpiryPolicy.RESYNC : ExpiryPolicy.FAIL);
    var responses =
        new AbstractIterator<ReadChangesResponse>() {
          private @Nullable ChangeBatch batch;
          private Iterator<io.rowshard.client.Change> changes = Collections.emptyIterator();

          @Override
          protected ReadChangesResponse computeNext() {
            ChangeBatch current = batch;
            if (current == null) {
              current = reader.pollChanges(POLL_TIMEOUT);
              changes = current.getChanges().iterator();
            }
            ReadChangesResponse.Builder response = ReadChangesResponse.newBuilder();
            long sizeBytes = 0;
            while (sizeBytes < Reads.TARGET_RESPONSE_BYTES && changes.hasNext()) {
              Change change = convertChange(changes.next());
              response.addChanges(change);
              sizeBytes += change.getSerializedSize();
            }
            batch = changes.hasNext() ? current : null;
            if (batch == null) {
              response.setBatchEnd(
                  BatchEnd.newBuilder()
                      .setCursor(encodeCursor(current.getCursor()))
                      .setWatermarkMillis(current.getWatermarkMillis())
                      .setDelayReason(current.getDelayReason().orElse("")));
            }
            return response.build();
          }
        };
    return new Responses<>(responses, reader::close);
  }

  private static Change convertChange(io.rowshard.client.Change change) {
    Change.Builder converted =
        Change.newBuilder()
            .setType(Change.Type.valueOf(change.getType().name()))
            .setRowKey(unsafeWrap(change.getRowKey()))
            .setEndKey(unsafeWrap(change.getEndKey()))
            .setPosition(change.getPosition())
            .setTimestampMillis(change.getTimestampMillis())
            .setDeletesRow(change.deletesRow());
    for (CellChange cell : change.getCells()) {
      converted.addCells(
          ChangedCell.newBuilder()
              .setType(ChangedCell.Type.valueOf(cell.type().name()))
              .setColumn(unsafeWrap(cell.column()))
              .setValue(unsafeWrap(cell.value()))
              .setTimestampMillis(cell.timestampMillis()));
    }
    return converted.build();
  }

  private static ChangeCursor decodeCursor(ByteString bytes) {
    return ChangeCursor.fromByteArray(bytes.toByteArray());
  }

  private static ByteString encodeCursor(ChangeCursor cursor) {
    return unsafeWrap(cursor.toByteArray());
  }
}
