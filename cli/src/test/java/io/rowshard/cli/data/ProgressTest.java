package io.rowshard.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.Writer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ProgressTest {
  @ParameterizedTest
  @CsvSource({
    "0, 1, ''",
    "1, 4, '[#####---------------] 1/4 ranges, '",
    "60000, 60000, '[####################] 60,000/60,000 ranges, '"
  })
  void barShowsTheShareOfFinishedRanges(int finishedCount, int rangeCount, String expectedBar) {
    Progress progress = new Progress(new PrintWriter(Writer.nullWriter()), "exported", "rows");

    progress.setFinishedRanges(finishedCount, rangeCount);

    assertThat(progress.formatBar()).isEqualTo(expectedBar);
  }
}
