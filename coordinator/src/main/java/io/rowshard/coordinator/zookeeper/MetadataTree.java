package io.rowshard.coordinator.zookeeper;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.rowshard.coordinator.metadata.MetadataKeys;
import io.rowshard.protocol.proto.ClusterRecord;
import io.rowshard.protocol.proto.MemberSummary;
import io.rowshard.protocol.proto.ServerInfo;
import java.util.List;
import java.util.Map;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.jspecify.annotations.Nullable;

/**
 * Reads the nodes of {@code docs/internals/formats/metadata.md} from a member's database. The
 * <i>name</i> of an entry's node is its key, and that of any other node is its absolute path.
 */
final class MetadataTree {
  static final String ROOT = "/rowshard";
  static final String TERM = ROOT + "/term";
  static final String VERSION = ROOT + "/version";
  static final String DIGEST = ROOT + "/digest";
  static final String EPOCHS = ROOT + "/epochs";
  static final String ENTRIES = ROOT + "/entries";
  static final String STAGED = ROOT + "/staged";
  static final String STAGED_MARKER = ROOT + "/staged-committed";

  private final DataTree tree;

  MetadataTree(DataTree tree) {
    this.tree = tree;
  }

  static boolean isEntry(String name) {
    return !name.startsWith("/");
  }

  static boolean isChunk(String name) {
    return name.startsWith(STAGED + "/");
  }

  static String toPath(String name) {
    return isEntry(name) ? ENTRIES + "/" + name : name;
  }

  /** Returns the node's array, which ZooKeeper replaces and never modifies, or null. */
  byte @Nullable [] readNode(String name) {
    DataNode node = tree.getNode(toPath(name));
    return node == null ? null : node.getData();
  }

  /** Returns every node that holds state, by name. */
  Map<String, byte[]> readNodes() {
    List<String> keys = listChildren(ENTRIES);
    Map<String, byte[]> nodes = Maps.newHashMapWithExpectedSize(keys.size());
    for (List<String> names :
        List.of(keys, listChunks(), List.of(VERSION, DIGEST, EPOCHS, STAGED_MARKER))) {
      for (String name : names) {
        byte[] data = readNode(name);
        if (data != null) {
          nodes.put(name, data);
        }
      }
    }
    return nodes;
  }

  /** Returns the entries among {@code nodes}, with which they share their arrays. */
  static Map<String, ByteString> selectEntries(Map<String, byte[]> nodes) {
    Map<String, ByteString> entries = Maps.newHashMapWithExpectedSize(nodes.size());
    Maps.filterKeys(nodes, MetadataTree::isEntry)
        .forEach((key, data) -> entries.put(key, UnsafeByteOperations.unsafeWrap(data)));
    return entries;
  }

  private List<String> listChunks() {
    return listChildren(STAGED).stream().map(child -> STAGED + "/" + child).toList();
  }

  /** Returns the version of the last batch, or 0 before the first term. */
  long readVersion() {
    return readStat(VERSION).getMzxid();
  }

  /** Returns the zxid of the transaction that started the latest term. */
  long readTermZxid() {
    return readStat(TERM).getMzxid();
  }

  EpochHistory readHistory() {
    return EpochHistory.decode(readNode(EPOCHS), readVersion());
  }

  MemberSummary readSummary() {
    MemberSummary.Builder summary =
        MemberSummary.newBuilder()
            .setMetadataVersion(readVersion())
            .addAllEpochs(readHistory().entries());
    try {
      byte[] cluster = readNode(MetadataKeys.CLUSTER);
      if (cluster != null) {
        ClusterRecord record = ClusterRecord.parseFrom(cluster);
        // A session proposes a transaction only after its previous one has committed.
        summary
            .setClusterId(record.getClusterId())
            .setClusterVersion(record.getClusterVersion())
            .setClusterIdCommitted(
                tree.lastProcessedZxid > readStat(MetadataKeys.CLUSTER).getCzxid());
      }
      for (String key : listChildren(ENTRIES)) {
        byte[] value = key.startsWith(MetadataKeys.SERVER) ? readNode(key) : null;
        if (value != null) {
          addServer(summary, ServerInfo.parseFrom(value));
        }
      }
    } catch (InvalidProtocolBufferException e) {
      throw new DamagedMetadataException("a cluster or server record is invalid: " + e);
    }
    return summary.build();
  }

  private static void addServer(MemberSummary.Builder summary, ServerInfo server) {
    if (server.getState() == ServerInfo.State.DECOMMISSIONED) {
      return;
    }
    if (server.getLive()) {
      summary.addLiveServers(server.getPeerAddress());
      summary.putClientAddresses(server.getPeerAddress(), server.getClientAddress());
      if (!server.getRack().isEmpty()) {
        summary.putRacks(server.getClientAddress(), server.getRack());
      }
    } else {
      summary.addDownServers(server.getPeerAddress());
    }
  }

  private Stat readStat(String name) {
    try {
      return tree.statNode(toPath(name), null);
    } catch (KeeperException.NoNodeException e) {
      return new Stat();
    }
  }

  private List<String> listChildren(String path) {
    try {
      return tree.getChildren(path, null, null);
    } catch (KeeperException.NoNodeException e) {
      return List.of();
    }
  }
}
