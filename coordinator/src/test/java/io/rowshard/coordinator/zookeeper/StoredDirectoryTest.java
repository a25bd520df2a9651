package io.rowshard.coordinator.zookeeper;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import io.rowshard.coordinator.metadata.MetadataStore.Activation;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stored examples of a coordinator's data directory and of a chunk, which must stay readable. */
class StoredDirectoryTest {
  private static final String CHUNK_HEX =
      "00" + "000002" + "0001" + "61" + "00000003" + "6e6577" + "0001" + "62" + "ffffffff";

  /**
   * ZooKeeper 3.9.6 wrote the directory. Its snapshot sets three keys to "old", and its log holds a
   * committed batch whose two chunks are not applied yet. It has no digest.
   */
  @Test
  void storedDirectoryOpensWithItsStagedBatchAndGetsADigest(@TempDir Path directory)
      throws Exception {
    Path fixture = Path.of(Resources.getResource("zookeeper-directory").toURI());
    try (Ensemble ensemble = new Ensemble(directory)) {
      for (int index = 0; index < 3; index++) {
        Ensemble.copyDirectory(fixture, ensemble.getDirectory(index));
      }
      ensemble.start(0, 1, 2);
      ensemble.waitUntilJoined(0, 1, 2);

      Activation activation = ensemble.acquireTerm();

      assertThat(activation.version()).isEqualTo(0x10000000aL);
      assertThat(activation.entries())
          .isEqualTo(
              Map.of(
                  "kept", copyFromUtf8("old"),
                  "replaced", copyFromUtf8("new"),
                  "created", copyFromUtf8("new")));

      ensemble.restartOnly(0, 1, 2);
      Map<String, byte[]> nodes = ensemble.getDatabase(0).getMetadataTree().readNodes();
      assertThat(MetadataDigest.verifyNodes(nodes).encode())
          .isEqualTo(nodes.remove(MetadataTree.DIGEST));
      assertThatThrownBy(() -> MetadataDigest.verifyNodes(nodes))
          .hasMessageContaining("digest is missing");
      assertThat(ensemble.acquireTerm().entries()).isEqualTo(activation.entries());
    }
  }

  @Test
  void chunkMatchesItsStoredExample() {
    List<Write> writes = List.of(new Write("a", copyFromUtf8("new")), new Write("b", null));

    assertThat(StagedChunk.encode(writes)).asHexString().isEqualToIgnoringCase(CHUNK_HEX);
    assertThat(StagedChunk.decode(HexFormat.of().parseHex(CHUNK_HEX))).isEqualTo(writes);
  }

  @Test
  void chunkOfALaterVersionIsRefused() {
    byte[] chunk = HexFormat.of().parseHex(CHUNK_HEX);
    chunk[0] = 1;

    assertThatThrownBy(() -> StagedChunk.decode(chunk)).hasMessageContaining("format version 1");
  }
}
