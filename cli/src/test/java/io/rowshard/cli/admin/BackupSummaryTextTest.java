package io.rowshard.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.backup.BackupSummary;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BackupSummaryTextTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1999 | copied 1,999 of 2,000 bytes",
        "2000 | copied 2,000 of 2,000 bytes",
        "2001 | copied 2,001 bytes, including repeated files, for a total of 2,000"
      })
  void explainsOnlyACountAboveTheTotal(long copiedBytes, String expectedCounts) {
    BackupSummary summary = new BackupSummary(List.of("a", "b"), Instant.EPOCH, 2000, copiedBytes);

    assertThat(BackupCommand.formatTransfer("backed up", summary))
        .isEqualTo("backed up a, b: " + expectedCounts + ", as of 1970-01-01T00:00:00Z");
  }
}
