package io.rowshard.client.internal.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.OverflowPolicy;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ServerQueueTest {
  private final WriteFixture fixture = new WriteFixture(OverflowPolicy.BLOCK);
  private final ServerQueue server = fixture.createServer();

  @Test
  void rangeIsInOneRequestAtATimeWithAPrefixOfItsWrites() {
    RangeQueue range = fixture.createRange(server, 2);
    WriteCall first = fixture.startCall(server);
    fixture.addRows(range, 1);
    assertThat(server.canSend(4, 0)).isFalse();

    server.finishCall(first);
    server.resumeRange(range);

    assertThat(fixture.startCall(server).writes)
        .extracting(write -> write.sequence)
        .containsExactly(1L, 2L, 3L);
  }

  @Test
  void requestsInFlightAreLimitedInCountAndBytes() {
    fixture.createRange(server, 1);
    fixture.startCall(server);
    fixture.createRange(server, 50);
    assertThat(server.canSend(1, 0)).isFalse();
    assertThat(server.canSend(4, 0)).isTrue();

    assertThat(fixture.startCall(server).writes).hasSizeBetween(24, 28);

    fixture.createRange(server, 1);
    assertThat(server.canSend(4, 0)).isFalse();
  }

  @Test
  void backoffsEndTogetherButNeverBeforeTheirHint() {
    List<RangeQueue> ranges =
        Stream.generate(() -> fixture.createRange(server, 1)).limit(3).toList();
    server.finishCall(fixture.startCall(server));
    server.backOffRanges(ranges.subList(0, 1), 10, 20);
    server.backOffRanges(ranges.subList(1, 2), 15, 40);
    server.backOffRanges(ranges.subList(2, 3), 25, 30);

    assertThat(server.endBackoffs(19)).isEqualTo(20);
    assertThat(server.canSend(4, 19)).isFalse();
    assertThat(server.endBackoffs(20)).isEqualTo(30);
    assertThat(fixture.startCall(server).ranges).isEqualTo(ranges.subList(0, 2));
  }

  @Test
  void pauseHoldsAllRangesAndThenSendsOneRequestWithTheOldestFirst() {
    RangeQueue refused = fixture.createRange(server, 1);
    server.finishCall(fixture.startCall(server));
    RangeQueue newer = fixture.createRange(server, 1);

    server.pauseServer(List.of(refused), 10, "overloaded");

    assertThat(server.canSend(4, 9)).isFalse();
    assertThat(server.canSend(4, 10)).isTrue();
    assertThat(fixture.startCall(server).ranges).containsExactly(refused, newer);
    fixture.createRange(server, 1);
    assertThat(server.canSend(4, 10)).isFalse();
  }

  @Test
  void refusingRangeIsRetriedWithoutItsBacklog() {
    fixture.createRange(server, 20).isRefusing = true;

    assertThat(fixture.startCall(server).writes).hasSize(16);
  }
}
