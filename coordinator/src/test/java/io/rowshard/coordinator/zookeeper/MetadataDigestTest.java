package io.rowshard.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.coordinator.metadata.MetadataKeys;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.proto.ClusterRecord;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class MetadataDigestTest {
  private static final String DIGEST_HEX = "01" + "00000005" + "f6830701ff4659c0";
  private static final String EPOCHS_HEX = "0000000000000007" + "0000000000000010";

  /** A stored example, which must stay valid. */
  private final Map<String, byte[]> nodes =
      new HashMap<>(
          Map.of(
              "a", new byte[] {1},
              "b", new byte[] {2},
              "/rowshard/staged/0", new byte[] {3},
              "/rowshard/version", new byte[] {1},
              "/rowshard/epochs", HexFormat.of().parseHex(EPOCHS_HEX),
              "/rowshard/digest", HexFormat.of().parseHex(DIGEST_HEX)));

  @Test
  void storedExampleIsValid() {
    assertThat(MetadataDigest.verifyNodes(nodes).encode())
        .asHexString()
        .isEqualToIgnoringCase(DIGEST_HEX);
    assertThat(EpochHistory.decode(nodes.get(MetadataTree.EPOCHS), 0).entries())
        .containsExactly(7L, 16L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "/rowshard/staged/0", "/rowshard/epochs", "/rowshard/digest"})
  void missingNodeIsDetected(String name) {
    nodes.remove(name);
    assertDamaged();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "/rowshard/staged/0", "/rowshard/digest"})
  void changeAfterAVerificationIsDetected(String name) {
    Map<String, byte[]> oldNodes = Map.copyOf(nodes);
    MetadataDigest.verifyNodes(oldNodes).replaceNodes(oldNodes, nodes);

    nodes.put(name, new byte[] {1, 9});
    assertThatThrownBy(() -> MetadataDigest.verifyNodes(oldNodes).replaceNodes(oldNodes, nodes))
        .isInstanceOf(DamagedMetadataException.class);
    nodes.remove(name);
    assertThatThrownBy(() -> MetadataDigest.verifyNodes(oldNodes).replaceNodes(oldNodes, nodes))
        .isInstanceOf(DamagedMetadataException.class);
  }

  @Test
  void exchangedValuesAreDetected() {
    nodes.put("a", nodes.put("b", nodes.get("a")));
    assertDamaged();
  }

  @Test
  void additionalEmptyNodeIsDetected() {
    nodes.put(MetadataTree.STAGED_MARKER, new byte[0]);
    assertDamaged();
  }

  @Test
  void batchAfterAMissedFirstDigestDoesNotLookLikeAnUpgrade() {
    nodes.remove(MetadataTree.DIGEST);
    nodes.remove(MetadataTree.EPOCHS);
    assertDamaged();
  }

  @Test
  void digestOfALaterVersionIsRefused() {
    nodes.get(MetadataTree.DIGEST)[0] = 4;
    assertThatThrownBy(() -> MetadataDigest.verifyNodes(nodes))
        .isInstanceOf(UnsupportedOperationException.class)
        .hasMessageContaining("format version 4");
  }

  @Test
  void formatIsTheClusterVersion() {
    MetadataDigest digest = MetadataDigest.verifyNodes(nodes);
    byte[] cluster = ClusterRecord.newBuilder().setClusterVersion(2).build().toByteArray();
    nodes.put(MetadataKeys.CLUSTER, cluster);
    digest.updateNode(MetadataKeys.CLUSTER, cluster);
    nodes.put(MetadataTree.DIGEST, digest.encode());

    assertThat(digest.encode()).startsWith(2).isEqualTo(MetadataDigest.verifyNodes(nodes).encode());
  }

  /**
   * A leader logs this transaction before it commits, so it may remain in the directory of a
   * cluster that was never finalized. The previous release refuses a digest of a later format.
   */
  @Test
  @ExpectedToFail(
      value = "One transaction raises the cluster version and the format of the digest",
      withExceptions = MultipleFailuresError.class)
  void finalizingTransactionKeepsThePreviousFormat() {
    int version = ClusterVersion.LATEST.getNumber();
    ClusterRecord.Builder cluster = ClusterRecord.newBuilder().setClusterVersion(version - 1);
    MetadataDigest digest = MetadataDigest.verifyNodes(nodes);
    digest.updateNode(MetadataKeys.CLUSTER, cluster.build().toByteArray());

    digest.updateNode(
        MetadataKeys.CLUSTER, cluster.setClusterVersion(version).build().toByteArray());

    int format = digest.encode()[0];
    assertThat(format).isBetween(1, version);
    assertSoftly(softly -> softly.assertThat(format).isLessThan(version));
  }

  private void assertDamaged() {
    assertThatThrownBy(() -> MetadataDigest.verifyNodes(nodes))
        .isInstanceOf(DamagedMetadataException.class);
  }
}
