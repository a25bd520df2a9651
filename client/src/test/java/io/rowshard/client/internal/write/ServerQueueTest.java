package io.rowshard.client.internal.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.OverflowPolicy;
import java.util.List;
import java.util.Set;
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
  void onlyABacklogBeyondTheWindowNeedsACredit() {
    RangeQueue range = fixture.createRange(server, 3);
    assertThat(server.needsCredit()).isFalse();

    fixture.addRows(range, 20);
    assertThat(server.needsCredit()).isTrue();

    server.grantCredit(10_000, 0);
    assertThat(fixture.startCall(server).writes).hasSize(10);
  }

  @Test
  void creditRequestNamesOnlyTheOldestRangesThatACreditCovers() {
    List<RangeQueue> ranges =
        Stream.generate(() -> fixture.createRange(server, 10)).limit(20).toList();
    assertThat(server.startCreditCall(/* waitsForRange= */ false, 0).ranges)
        .isEqualTo(ranges.subList(0, 2));

    server.finishCreditCall(Set.copyOf(ranges.subList(0, 2)), 0);

    assertThat(server.startCreditCall(/* waitsForRange= */ false, 0).ranges)
        .isEqualTo(ranges.subList(0, 6));
  }

  @Test
  void refusedRangeDoesNotHoldBackTheOthers() {
    RangeQueue refused = fixture.createRange(server, 20);
    server.finishCall(fixture.startCall(server));
    server.refuseRanges(List.of(refused), 10);
    assertThat(server.isRetryDue(9)).isFalse();
    assertThat(server.isRetryDue(10)).isTrue();
    assertThat(server.startCreditCall(/* waitsForRange= */ true, 10)).isNotNull();

    RangeQueue other = fixture.createRange(server, 1);

    assertThat(server.canSend(4, 10)).isTrue();
    assertThat(server.needsCredit()).isFalse();
    assertThat(fixture.startCall(server).ranges).containsExactly(other);
  }

  @Test
  void pauseHoldsAllRangesAndThenSendsTheOldestFirst() {
    RangeQueue refused = fixture.createRange(server, 1);
    server.finishCall(fixture.startCall(server));
    RangeQueue newer = fixture.createRange(server, 1);

    server.pauseServer(List.of(refused), 10, "overloaded", 0);

    assertThat(server.canSend(4, 9)).isFalse();
    assertThat(server.canSend(4, 10)).isTrue();
    assertThat(server.needsCredit()).isTrue();
    assertThat(fixture.startCall(server).ranges).containsExactly(refused, newer);
  }

  @Test
  void rangesOfALongBacklogAdvanceTogether() {
    for (int index = 0; index < 8; index++) {
      fixture.createRange(server, 10);
    }
    server.grantCredit(10_000, 0);

    assertThat(fixture.startCall(server).ranges)
        .extracting(range -> range.sentCount)
        .containsExactly(5, 5);
  }

  @Test
  void refusingRangeIsProbedWithOneRow() {
    fixture.createRange(server, 20).isRefusing = true;

    assertThat(fixture.startCall(server).writes).hasSize(1);
  }
}
