package io.rowshard.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.RetiredFiles;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class FileIdsTest {
  @Test
  void mergeRetiresExactlyTheFilesOfEitherSweep() {
    List<RetiredFiles> sweeps =
        List.of(
            RetiredFiles.getDefaultInstance(),
            createSweep(2, Map.of(1, 1, 2, 2)),
            createSweep(2, Map.of(1, 2, 2, 1)),
            createSweep(2, Map.of(2, 1)),
            createSweep(3, Map.of(2, 1, 3, 1)));
    for (RetiredFiles first : sweeps) {
      for (RetiredFiles second : sweeps) {
        RetiredFiles merged = FileIds.mergeRetiredFiles(first, second);
        for (int index = 0; index < 12; index++) {
          long fileId = FileIds.getFirstFileId(1 + index / 3) + index % 3;
          assertThat(FileIds.isRetired(fileId, merged))
              .isEqualTo(FileIds.isRetired(fileId, first) || FileIds.isRetired(fileId, second));
        }
      }
    }
  }

  private static RetiredFiles createSweep(int lastLogId, Map<Integer, Integer> fileCountsByLogId) {
    RetiredFiles.Builder sweep = RetiredFiles.newBuilder().setLastLogId(lastLogId);
    fileCountsByLogId.forEach(
        (logId, count) -> sweep.putRetainedFileIds(logId, FileIds.getFirstFileId(logId) + count));
    return sweep.build();
  }
}
