package io.rowshard.coordinator.zookeeper;

import static io.rowshard.coordinator.zookeeper.MetadataTree.DIGEST;
import static io.rowshard.coordinator.zookeeper.MetadataTree.EPOCHS;
import static io.rowshard.coordinator.zookeeper.MetadataTree.VERSION;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.InvalidProtocolBufferException;
import io.rowshard.coordinator.metadata.MetadataKeys;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.proto.ClusterRecord;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The sum of the hashes of the nodes that hold state. Each transaction commits the sum that results
 * from it.
 *
 * <p>An update subtracts the hash that the node had when it was verified or written, and does not
 * read the node again. Damage to the writer's database thus never enters the committed digest,
 * where it would invalidate the correct replicas too.
 *
 * <pre>
 * digest:  formatVersion:u8  nodeCount:i32  sum:i64
 * </pre>
 *
 * <p>{@code formatVersion} is the {@link ClusterVersion}. A coordinator checks it when it reads its
 * directory and before it stores the leader's snapshot, so an older release uses neither.
 */
final class MetadataDigest {
  private static final int ENCODED_BYTES = 1 + Integer.BYTES + Long.BYTES;

  /** Nodes that have matched their digest. */
  record Verification(Map<String, byte[]> nodes, MetadataDigest digest) {
    static Verification verifyNodes(Map<String, byte[]> nodes) {
      return new Verification(nodes, MetadataDigest.verifyNodes(nodes));
    }
  }

  private final Object2LongMap<String> hashes;
  private long sum;
  private ClusterVersion clusterVersion = ClusterVersion.V1;

  private MetadataDigest(int expectedNodeCount) {
    hashes = new Object2LongOpenHashMap<>(expectedNodeCount);
  }

  /**
   * Returns the digest of {@code nodes}, the result of {@link MetadataTree#readNodes}.
   *
   * @throws DamagedMetadataException unless it equals the stored digest, or none was ever stored
   * @throws UnsupportedOperationException if a later release stored the digest
   */
  static MetadataDigest verifyNodes(Map<String, byte[]> nodes) {
    MetadataDigest digest = new MetadataDigest(nodes.size());
    digest.replaceNodes(Map.of(), nodes);
    return digest;
  }

  /**
   * Changes this from the digest of {@code oldNodes} to that of {@code nodes}, and verifies it as
   * {@link #verifyNodes} does. An array that both have is not hashed again.
   */
  void replaceNodes(Map<String, byte[]> oldNodes, Map<String, byte[]> nodes) {
    nodes.forEach(
        (name, data) -> {
          if (data != oldNodes.get(name)) {
            updateNode(name, data);
          }
        });
    updateNode(DIGEST, null);
    if (hashes.size() > nodes.size() - (nodes.containsKey(DIGEST) ? 1 : 0)) {
      Sets.difference(oldNodes.keySet(), nodes.keySet()).forEach(name -> updateNode(name, null));
    }
    byte[] stored = nodes.get(DIGEST);
    if (stored == null) {
      // Each later term and batch leaves one of these marks, even if the first digest was missed.
      byte[] version = nodes.get(VERSION);
      if (nodes.containsKey(EPOCHS) || (version != null && version.length > 0)) {
        throw new DamagedMetadataException("the committed digest is missing");
      }
    } else if (stored.length > 0 && stored[0] != ClusterVersion.fromNumber(stored[0]).getNumber()) {
      throw new UnsupportedOperationException(
          "the metadata digest has format version %d, but this release supports only cluster versions up to %d; start a newer release"
              .formatted(stored[0], ClusterVersion.LATEST.getNumber()));
    } else if (stored.length != ENCODED_BYTES
        // An older release that completes a staged finalization does not raise the format.
        || !Arrays.equals(stored, 1, ENCODED_BYTES, encode(), 1, ENCODED_BYTES)) {
      HexFormat hex = HexFormat.of();
      throw new DamagedMetadataException(
          "the records have digest=%s, but digest=%s was committed with them"
              .formatted(hex.formatHex(encode()), hex.formatHex(stored)));
    }
  }

  /** Sets a node, or deletes it if {@code data} is null. Returns whether it existed before. */
  boolean updateNode(String name, byte @Nullable [] data) {
    boolean existed = hashes.containsKey(name);
    if (data == null) {
      sum -= hashes.removeLong(name);
    } else {
      long hash = hashBytes(Bytes.concat(name.getBytes(UTF_8), Longs.toByteArray(hashBytes(data))));
      sum += hash - hashes.put(name, hash);
      if (name.equals(MetadataKeys.CLUSTER)) {
        clusterVersion = readClusterVersion(data);
      }
    }
    return existed;
  }

  private static ClusterVersion readClusterVersion(byte[] record) {
    try {
      return ClusterVersion.fromNumber(ClusterRecord.parseFrom(record).getClusterVersion());
    } catch (InvalidProtocolBufferException e) {
      throw new DamagedMetadataException("the cluster record is invalid: " + e);
    }
  }

  private static long hashBytes(byte[] bytes) {
    return Hashing.farmHashFingerprint64().hashBytes(bytes).asLong();
  }

  byte[] encode() {
    return ByteBuffer.allocate(ENCODED_BYTES)
        .put((byte) clusterVersion.getNumber())
        .putInt(hashes.size())
        .putLong(sum)
        .array();
  }
}
