package io.rowshard.server.standby;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseLimitTest {
  private static final long POOL_BYTES = 1 << 30;
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(60);

  private final ResponseLimit limit = new ResponseLimit();

  @Test
  void reachesItsMaximumOnAFastLink() {
    transferResponses(10, 100 << 20);

    assertThat(chooseBytes()).isEqualTo(4 << 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 5_000, 100_000})
  void followsALinkThatSlowsDown(int bytesPerSecond) {
    transferResponses(10, 100 << 20);
    transferResponses(15, bytesPerSecond);

    assertThat(chooseBytes()).isBetween(bytesPerSecond, 10 * bytesPerSecond);
  }

  @Test
  void admitsAWithheldCellBeyondItsWindow() {
    limit.recordResponse(chooseBytes(), /* responseBytes= */ 20, 10 << 20, /* elapsedNanos= */ 1);
    assertThat(chooseBytes()).isGreaterThan(10 << 20);
    limit.recordResponse(chooseBytes(), 10 << 20, 10 << 20, SECONDS.toNanos(80));

    assertThat(chooseBytes()).isLessThan(1 << 20);
  }

  private int chooseBytes() {
    return limit.chooseBytes(POOL_BYTES, /* serverCount= */ 3);
  }

  /** Each response is full, and half of it is a state. */
  private void transferResponses(int count, int bytesPerSecond) {
    for (int index = 0; index < count; index++) {
      int byteCount = chooseBytes();
      long elapsedNanos = SECONDS.toNanos(byteCount) / bytesPerSecond;
      if (elapsedNanos > TIMEOUT_NANOS) {
        limit.recordTimeout(byteCount);
      } else {
        limit.recordResponse(byteCount, byteCount, byteCount * 3 / 2, elapsedNanos);
      }
    }
  }
}
