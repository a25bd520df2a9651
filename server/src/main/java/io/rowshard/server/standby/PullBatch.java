package io.rowshard.server.standby;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.ReadChangesRequest.RangeSpan;
import io.rowshard.protocol.proto.SourceProgress;
import io.rowshard.protocol.proto.SourceProgress.CopyPoint;
import io.rowshard.protocol.proto.SourceSpan;
import io.rowshard.protocol.stream.ChangeFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the spans of one request, with bounded work. Those that are being copied come first. The
 * primary sends the state of the first, and of others only if their ranges are small.
 */
final class PullBatch {
  private static final int MAX_REQUEST_BYTES = Methods.READ_CHANGES.maxRequestBytes() / 2;
  private static final int MAX_VISITED_SPAN_COUNT = 2048;

  /** Leaves most of a small response to the spans that follow changes. */
  private static final int RESPONSE_BYTES_PER_COPY = 2 << 10;

  /** Covers the numbers and the framing of a span in a request. */
  private static final int SPAN_OVERHEAD_BYTES = 48;

  /** A span in a request. With {@code statePoint}, it asks for the entries from there on. */
  record Pull(SourceInterval interval, SourceSpan span, @Nullable CopyPoint statePoint) {
    SourceProgress getProgress() {
      return span.getProgress();
    }

    int estimateBytes() {
      return SPAN_OVERHEAD_BYTES
          + span.getStartKey().size()
          + span.getEndKey().size()
          + (statePoint == null ? 0 : statePoint.getSerializedSize());
    }

    RangeSpan toMessage() {
      RangeSpan.Builder message =
          RangeSpan.newBuilder()
              .setRangeId(interval.part.rangeId())
              .setRestarts(getProgress().getRestarts());
      message
          .getSpanBuilder()
          .setStartKey(span.getStartKey())
          .setEndKey(span.getEndKey())
          .setPosition(getProgress().getPosition())
          .setTermId(getProgress().getTermId());
      return (statePoint == null ? message : message.setCopyPoint(statePoint)).build();
    }
  }

  private final List<Pull> pulls = new ArrayList<>();

  /** The spans of the visited intervals that the request lacks. */
  private final List<Pull> omittedPulls = new ArrayList<>();

  private final boolean isVerifying;
  private int requestBytes;

  /**
   * @param admitsPages tests whether an interval's range takes pages now
   * @param verification comes first unless a span is copied
   */
  PullBatch(
      SourceServer server,
      Predicate<SourceInterval> admitsPages,
      @Nullable Pull verification,
      int byteLimit,
      long nowNanos) {
    List<Pull> candidates = listCandidates(server, admitsPages);
    List<Pull> copies =
        candidates.stream()
            .filter(pull -> pull.getProgress().hasCopyPoint() && pull.interval.dueNanos <= nowNanos)
            .sorted(
                comparing((Pull pull) -> !pull.interval.problem.isEmpty())
                    .thenComparing(pull -> pull.getProgress().getRestarts()))
            .limit(
                Ints.constrainToRange(
                    byteLimit / RESPONSE_BYTES_PER_COPY, 1, ChangeFormat.MAX_STATE_COUNT))
            .toList();
    Set<Pull> addedPulls = Sets.newIdentityHashSet();
    for (Pull copy : copies) {
      if (requestBytes < MAX_REQUEST_BYTES / 2) {
        addedPulls.add(copy);
        addPull(new Pull(copy.interval, copy.span, copy.getProgress().getCopyPoint()));
      }
    }
    isVerifying = verification != null && copies.isEmpty();
    if (verification != null && isVerifying) {
      addPull(verification);
      candidates.removeIf(
          pull -> pull.interval == verification.interval && pull.span.equals(verification.span));
    }
    candidates.removeIf(addedPulls::contains);
    for (Pull pull : candidates) {
      if (pull.getProgress().getRestarts() || requestBytes >= MAX_REQUEST_BYTES) {
        omittedPulls.add(pull);
      } else {
        addPull(pull);
      }
    }
  }

  private static List<Pull> listCandidates(
      SourceServer server, Predicate<SourceInterval> admitsPages) {
    List<Pull> candidates = new ArrayList<>();
    int candidateBytes = 0;
    for (SourceInterval interval : server.intervals) {
      if (candidates.size() >= MAX_VISITED_SPAN_COUNT) {
        break;
      }
      if ((candidateBytes < MAX_REQUEST_BYTES || interval.isCopying)
          && admitsPages.test(interval)) {
        // A response may omit the last spans, so those that are furthest behind come first.
        List<SourceSpan> spans = new ArrayList<>(interval.listSpans());
        spans.sort(comparingLong(span -> span.getProgress().getPosition()));
        interval.isCopying = spans.stream().anyMatch(span -> span.getProgress().hasCopyPoint());
        for (SourceSpan span : spans) {
          Pull pull = new Pull(interval, span, null);
          candidates.add(pull);
          candidateBytes += pull.getProgress().getRestarts() ? 0 : pull.estimateBytes();
        }
      }
    }
    return candidates;
  }

  private void addPull(Pull pull) {
    pulls.add(pull);
    requestBytes += pull.estimateBytes();
  }

  /** Returns the spans in the order of the request. */
  List<Pull> getPulls() {
    return pulls;
  }

  List<Pull> getOmittedPulls() {
    return omittedPulls;
  }

  /** Returns whether the first span is that of the verification. */
  boolean isVerifying() {
    return isVerifying;
  }
}
