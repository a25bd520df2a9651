package io.rowshard.server.standby;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.ChangePage;
import io.rowshard.protocol.proto.SourceProgress.CopyPoint;
import io.rowshard.protocol.proto.SourceSpan;
import io.rowshard.protocol.proto.VerifyStandbyRequest;
import io.rowshard.protocol.proto.VerifyStandbyResponse;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.server.range.Range;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;

/**
 * A request to compare one page of a standby's range with the primary. It waits for an ordinary
 * pull of its keys, which then also fetches the primary's entries. Confined to the event loop.
 */
final class Verification {
  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();

  final Range range;
  final long deadlineNanos;
  private final VerifyStandbyRequest request;
  private final Responder<VerifyStandbyResponse> responder;

  /** Whether no step has routed this yet. The first one pulls its keys without a pause. */
  boolean isNew = true;

  private boolean isAnswered;

  Verification(
      Range range,
      VerifyStandbyRequest request,
      Responder<VerifyStandbyResponse> responder,
      long deadlineNanos) {
    this.range = range;
    this.request = request;
    this.responder = responder;
    this.deadlineNanos = deadlineNanos;
  }

  CopyPoint getStart() {
    return request.getStart();
  }

  boolean isAnswered() {
    return isAnswered;
  }

  /** Returns whether {@code span} of the range has the first key, and is not being copied. */
  boolean startsIn(SourceSpan span) {
    return !span.getProgress().hasCopyPoint()
        && KEY_ORDER.compare(span.getStartKey(), request.getStartKey()) <= 0
        && isBelow(request.getStartKey(), span.getEndKey());
  }

  private static boolean isBelow(ByteString key, ByteString endKey) {
    return endKey.isEmpty() || KEY_ORDER.compare(key, endKey) < 0;
  }

  /**
   * Compares the state of {@code page}, if that was just applied to {@code span}. Otherwise this
   * waits for another pull. The future never fails.
   */
  CompletableFuture<?> comparePage(SourceSpan span, ChangePage page, int byteLimit) {
    ByteString endKey =
        !request.getEndKey().isEmpty() && isBelow(request.getEndKey(), span.getEndKey())
            ? request.getEndKey()
            : span.getEndKey();
    CompletableFuture<VerifyStandbyResponse> comparison =
        isAnswered || range.getState() != Range.State.OPEN
            ? null
            : RangeProgresses.getSink(range)
                .compareState(request.getStartKey(), endKey, getStart(), page, byteLimit);
    if (comparison == null) {
      return CompletableFuture.completedFuture(null);
    }
    return comparison.handle(
        (response, failure) -> {
          if (failure != null) {
            fail("cannot be compared: " + failure.getMessage());
          } else if (!isAnswered) {
            isAnswered = true;
            responder.respond(response);
          }
          return response;
        });
  }

  void fail(String reason) {
    if (!isAnswered) {
      isAnswered = true;
      responder.fail(Code.UNAVAILABLE, range + " " + reason);
    }
  }
}
