package io.rowshard.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.MetadataStore;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every member restarts with another kind of damage that an interrupted write can leave. */
class PowerLossTest {
  private static final ByteString SAVED = ByteString.copyFromUtf8("saved");
  private static final ByteString TORN = ByteString.copyFromUtf8("torn-".repeat(100));

  @TempDir Path directory;

  @Test
  void membersStartWithTornLogsAndLostEpochs() throws Exception {
    try (Ensemble ensemble = new Ensemble(directory)) {
      ensemble.start(0, 1, 2);
      ensemble.waitUntilJoined(0, 1, 2);
      MetadataStore.Activation activation = ensemble.acquireTerm();
      ensemble.commit(activation, List.of(new Write("key", SAVED)));
      long version = ensemble.commit(activation, List.of(new Write("key", TORN)));
      for (int index = 0; index < 3; index++) {
        int memberIndex = index;
        Ensemble.waitUntil(
            () ->
                ensemble.listFiles(memberIndex, "log").stream()
                    .anyMatch(log -> findTornValue(log) >= 0));
      }
      ensemble.stop(0, 1, 2);

      for (int index = 0; index < 3; index++) {
        Path log = ensemble.listFiles(index, "log").get(0);
        byte[] content = Files.readAllBytes(log);
        int offset = findTornValue(log);
        Arrays.fill(content, offset, offset + 100, (byte) 0);
        Files.write(log, index == 0 ? Arrays.copyOf(content, offset) : content);
      }
      Files.write(getFile(ensemble, 1, "log.%x".formatted(version + 99)), new byte[4096]);
      Files.writeString(getFile(ensemble, 2, "currentEpoch"), "0");

      ensemble.start(0, 1, 2);
      ensemble.waitUntilJoined(0, 1, 2);
      assertThat(ensemble.acquireTerm().entries()).isEqualTo(Map.of("key", SAVED));
    }
  }

  private static Path getFile(Ensemble ensemble, int index, String name) {
    return ensemble.getDirectory(index).resolve("version-2").resolve(name);
  }

  private static int findTornValue(Path log) {
    try {
      return Bytes.indexOf(Files.readAllBytes(log), TORN.toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
