package io.rowshard.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.SourceProgress;
import io.rowshard.protocol.proto.SourceSpan;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CursorLimitsTest {
  @Test
  void cursorThatPagesCanYieldIsStoredWhole() {
    List<SourceSpan> spans = createSpans(25);

    assertThat(CursorLimits.measureSpans(spans)).isGreaterThan(CursorLimits.MAX_LOGGED_BYTES);
    assertThat(CursorLimits.fitSpans(spans)).isEqualTo(spans);
  }

  @Test
  void oversizedCursorEndsWithANewCopyOfReadableRows() {
    List<SourceSpan> spans = createSpans(200);
    List<SourceSpan> fitted = CursorLimits.fitSpans(spans);
    int keptCount = fitted.size() - 1;
    SourceSpan last = Iterables.getLast(fitted);

    assertThat(CursorLimits.measureSpans(fitted)).isLessThan(400 << 10);
    assertThat(fitted.subList(0, keptCount)).isNotEmpty().isEqualTo(spans.subList(0, keptCount));
    assertThat(last.getStartKey()).isEqualTo(spans.get(keptCount).getStartKey());
    assertThat(last.getEndKey()).isEqualTo(Iterables.getLast(spans).getEndKey());
    assertThat(last.getProgress())
        .isEqualTo(
            spans.get(keptCount).getProgress().toBuilder()
                .setCopyPoint(CopyPoints.FIRST_ROW)
                .setRestarts(true)
                .build());
  }

  private static List<SourceSpan> createSpans(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                SourceSpan.newBuilder()
                    .setStartKey(createKey(index))
                    .setEndKey(createKey(index + 1))
                    .setProgress(SourceProgress.newBuilder().setPosition(1 + index).setTermId(7))
                    .build())
        .toList();
  }

  private static ByteString createKey(int index) {
    return ByteString.copyFromUtf8("%04d".formatted(index).repeat(1024));
  }
}
