package io.rowshard.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.protocol.proto.ExpiryPause;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableOptions;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The restore of an earlier release stored a pause without {@code expired_before_millis}. */
final class LegacyRestoreExpiryTest {
  private static final long TIME_TO_LIVE_MILLIS = 15_000;
  private static final long RESTORE_MILLIS = 145_000;

  @Test
  @ExpectedToFail(
      value = "The pause of an earlier release also prolongs puts that follow the restore",
      withExceptions = MultipleFailuresError.class)
  void putWithATimestampBeforeTheRestoreExpiresOnTime() {
    ExpiryPause legacyPause =
        ExpiryPause.newBuilder().setStartMillis(100_000).setEndMillis(RESTORE_MILLIS).build();
    assertThat(expiresOnTime(legacyPause.toBuilder().setExpiredBeforeMillis(0).build())).isTrue();

    boolean isExpired = expiresOnTime(legacyPause);

    assertSoftly(
        softly -> softly.assertThat(isExpired).as("expired 1 s after the time to live").isTrue());
  }

  private static boolean expiresOnTime(ExpiryPause pause) {
    TableInfo table =
        TableInfo.newBuilder()
            .setOptions(TableOptions.newBuilder().setTimeToLiveMillis(TIME_TO_LIVE_MILLIS))
            .addExpiryPauses(pause)
            .build();
    long timestampMillis = RESTORE_MILLIS - 9_000;
    return TableExpiry.computeExpiryTimestampMillis(table, timestampMillis)
        < TableExpiry.computeRowCutoffMillis(table, timestampMillis + TIME_TO_LIVE_MILLIS + 1_000);
  }
}
