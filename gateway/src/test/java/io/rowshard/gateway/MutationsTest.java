package io.rowshard.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.WriteStatus;
import io.rowshard.gateway.v1.Outcome;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class MutationsTest {
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void temporaryRefusalIsRetryable() {
    assertThat(createRefusal("certificate 'ingest' has no write grant").getRetryable()).isFalse();
    assertSoftly(
        softly -> softly.assertThat(createRefusal("the cluster is full").getRetryable()).isTrue());
  }

  private static Outcome createRefusal(String reason) {
    return Mutations.createFailure(
        1, WriteStatus.NOT_APPLIED, ErrorCode.REFUSED, new RuntimeException(reason));
  }
}
