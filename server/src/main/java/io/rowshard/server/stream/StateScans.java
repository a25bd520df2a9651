package io.rowshard.server.stream;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.server.range.Range;
import io.rowshard.storage.ChangeSource;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Makes a scan page the start of a change stream for its keys. */
public final class StateScans {
  private StateScans() {}

  /**
   * Returns the page that {@code scanner} takes during this call, followed by its position if
   * {@code request} asks for that. The reply of a scan waits for all of the range's records.
   */
  public static CompletableFuture<ByteBuf> scanPage(
      Range range, ScanRequest request, Supplier<CompletableFuture<ByteBuf>> scanner) {
    if (request.getStreamId() == 0) {
      return scanner.get();
    }
    ChangeSource changes = requireNonNull(range.getStore().getChanges());
    long position = getReaderPosition(range);
    long termId = changes.findTermId(position);
    return scanner.get().thenApply(page -> page.writeLong(position).writeLong(termId));
  }

  /** Returns the position of a reader that has all present changes of {@code range}. */
  static long getReaderPosition(Range range) {
    return Math.max(
        requireNonNull(range.getStore().getChanges()).getCurrentPosition(),
        range.getLossBound().getPosition());
  }

  /** Returns whether {@code request} may run. Otherwise this has failed it. */
  public static boolean validateRequest(Range range, ScanRequest request, Responder<?> responder) {
    if (request.getStreamId() == 0) {
      return true;
    }
    if (request.getScanId() != 0) {
      responder.fail(Code.INVALID_ARGUMENT, "stream_id excludes scan_id");
    } else if (request.getStreamId() != range.getTable().getChangeStream().getStreamId()) {
      responder.fail(
          Code.NOT_FOUND, "the table lacks stream_id=%016x".formatted(request.getStreamId()));
    } else {
      return true;
    }
    return false;
  }
}
