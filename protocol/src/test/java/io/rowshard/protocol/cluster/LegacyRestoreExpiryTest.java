package io.rowshard.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.ExpiryPause;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The restore of an earlier release stored a pause without {@code expired_before_millis}. */
final class LegacyRestoreExpiryTest {
  private static final long TIME_TO_LIVE_MILLIS = 15_000;
  private static final long RESTORE_MILLIS = 145_000;

  @Test
  void putWithATimestampBeforeTheRestoreExpiresOnTime() {
    ExpiryPause legacyPause =
        ExpiryPause.newBuilder().setStartMillis(100_000).setEndMillis(RESTORE_MILLIS).build();
    assertThat(expiresOnTime(legacyPause.toBuilder().setExpiredBeforeMillis(0).build())).isTrue();

    assertThat(expiresOnTime(legacyPause)).isTrue();
  }

  /** The expiry timestamp of each put that is accepted gives it the whole time to live, or less. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noAcceptedPutExpiresLate(boolean isLegacy) {
    long floorMillis = 95_000;
    ExpiryPause.Builder pause =
        ExpiryPause.newBuilder().setStartMillis(100_000).setEndMillis(RESTORE_MILLIS);
    TableInfo table =
        TableInfo.newBuilder()
            .setOptions(TableOptions.newBuilder().setTimeToLiveMillis(TIME_TO_LIVE_MILLIS))
            .setMinTimestampMillis(0)
            .setExpiredBeforeMillis(floorMillis)
            .addExpiryPauses(isLegacy ? pause : pause.setExpiredBeforeMillis(floorMillis))
            .build();
    long minMillis =
        TableExpiry.computeMinTimestampMillis(
            table, TableExpiry.computeRowCutoffMillis(table, RESTORE_MILLIS));

    assertThat(minMillis).isEqualTo(RESTORE_MILLIS - 5_000);
    for (long millis = minMillis; millis < RESTORE_MILLIS + 2_000; millis += 500) {
      assertThat(TableExpiry.computeExpiryTimestampMillis(table, millis))
          .isGreaterThanOrEqualTo(
              TableExpiry.computeRowCutoffMillis(table, millis + TIME_TO_LIVE_MILLIS - 1))
          .isLessThan(TableExpiry.computeRowCutoffMillis(table, millis + TIME_TO_LIVE_MILLIS + 1));
    }
  }

  private static boolean expiresOnTime(ExpiryPause pause) {
    TableInfo table =
        TableInfo.newBuilder()
            .setOptions(TableOptions.newBuilder().setTimeToLiveMillis(TIME_TO_LIVE_MILLIS))
            .setMinTimestampMillis(0)
            .addExpiryPauses(pause)
            .build();
    long timestampMillis = RESTORE_MILLIS - 9_000;
    return TableExpiry.computeExpiryTimestampMillis(table, timestampMillis)
        < TableExpiry.computeRowCutoffMillis(table, timestampMillis + TIME_TO_LIVE_MILLIS + 1_000);
  }
}
