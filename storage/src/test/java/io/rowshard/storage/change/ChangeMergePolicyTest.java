package io.rowshard.storage.change;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.cluster.ChangeFile;
import io.rowshard.protocol.proto.FileInfo;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeMergePolicyTest {
  private static final long FLUSH_BYTES = 600_000;
  private static final long FLUSH_INTERVAL_MILLIS = 33_000;

  /** A range of the fleet flushes for three days. */
  @ParameterizedTest
  @CsvSource({"25, 100, 64, 0", "120, 100, 64, 2", "1440, 100, 64, 2", "1440, 0, 16, 5.2"})
  void boundsFileCountAndCopies(
      int retentionMinutes, int runBudget, int maxFileCount, double maxCopyCount) {
    List<ChangeFile> files = new ArrayList<>();
    long flushCount = DAYS.toMillis(3) / FLUSH_INTERVAL_MILLIS;
    long copiedBytes = 0;
    for (int index = 0; index < flushCount; index++) {
      long nowMillis = index * FLUSH_INTERVAL_MILLIS;
      files.add(createFile(FLUSH_BYTES, nowMillis));
      files.removeIf(file -> file.timeMillis() < nowMillis - MINUTES.toMillis(retentionMinutes));
      List<ChangeFile> inputs = ChangeMergePolicy.chooseInputs(files, runBudget);
      if (!inputs.isEmpty()) {
        long length = inputs.stream().mapToLong(input -> input.file().getLength()).sum();
        int start = files.indexOf(inputs.get(0));
        files.subList(start, start + inputs.size()).clear();
        files.add(start, createFile(length, inputs.get(inputs.size() - 1).timeMillis()));
        copiedBytes += length;
      }
      assertThat(files).hasSizeLessThanOrEqualTo(maxFileCount);
    }

    assertThat((double) copiedBytes / (flushCount * FLUSH_BYTES)).isLessThanOrEqualTo(maxCopyCount);
  }

  private static ChangeFile createFile(long length, long timeMillis) {
    return new ChangeFile(
        FileInfo.newBuilder().setLength(length).build(), timeMillis, timeMillis, 0);
  }
}
