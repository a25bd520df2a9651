package io.rowshard.testing.stress;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

final class TargetTest {
  @Test
  void isMetOnlyByANumberWithinItsBound() {
    Target target = Target.atMost("p99_ms", 100);
    assertThat(target.isMetBy(Map.of("p99_ms", "100.0"))).isTrue();
    assertThat(target.isMetBy(Map.of("p99_ms", 101L))).isFalse();
    assertThat(target.isMetBy(Map.of("p99_ms", "never"))).isFalse();
    assertThat(target.isMetBy(Map.of("max_ms", 1))).isFalse();
  }
}
