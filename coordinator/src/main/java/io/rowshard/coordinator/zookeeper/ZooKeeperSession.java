package io.rowshard.coordinator.zookeeper;

import static io.rowshard.coordinator.zookeeper.MetadataTree.DIGEST;
import static io.rowshard.coordinator.zookeeper.MetadataTree.ENTRIES;
import static io.rowshard.coordinator.zookeeper.MetadataTree.EPOCHS;
import static io.rowshard.coordinator.zookeeper.MetadataTree.ROOT;
import static io.rowshard.coordinator.zookeeper.MetadataTree.STAGED;
import static io.rowshard.coordinator.zookeeper.MetadataTree.STAGED_MARKER;
import static io.rowshard.coordinator.zookeeper.MetadataTree.TERM;
import static io.rowshard.coordinator.zookeeper.MetadataTree.VERSION;
import static java.util.Objects.requireNonNull;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.rowshard.coordinator.metadata.MetadataKeys;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;

/**
 * One term's blocking reads and writes. See {@code docs/internals/formats/metadata.md} for the
 * layout.
 *
 * <p>Reads use the embedded member's database directly. It has applied every transaction up to the
 * last one acknowledged to this session, and no other session writes during the term.
 *
 * <p>A batch above the size limit of a transaction is first stored as staged chunks. Creating the
 * marker node commits it, and the chunks are then applied by this term or by the next.
 */
final class ZooKeeperSession {
  private static final Write VERSION_WRITE = createWrite(VERSION, new byte[] {1});
  private static final byte[] NO_DATA = {};
  private static final int ANY_VERSION = -1;

  /** An upper bound on the encoding of an operation's type, path and access list. */
  private static final int OPERATION_OVERHEAD_BYTES = 128;

  private final ZooKeeper client;
  private final MetadataTree tree;
  private final int chunkBytes;
  private final int termNumber;
  private final long startVersion;
  private final EpochHistory history;
  private MetadataDigest digest = MetadataDigest.verifyNodes(Map.of());
  private boolean failed;

  private ZooKeeperSession(ZooKeeper client, MetadataTree tree, Stat term, int chunkBytes) {
    this.chunkBytes = chunkBytes;
    this.client = client;
    this.tree = tree;
    termNumber = term.getVersion();
    startVersion = tree.readVersion();
    history = tree.readHistory().startEpoch(ZxidUtils.getEpochFromZxid(term.getMzxid()));
  }

  /**
   * Ends every earlier term. {@link #recoverEntries} must be the session's first call.
   *
   * @param treeSupplier returns the member's current tree, which a received snapshot replaces
   * @param chunkBytes a transaction ends with the write that reaches this size
   */
  static ZooKeeperSession claimTerm(
      ZooKeeper client, Supplier<MetadataTree> treeSupplier, int chunkBytes)
      throws IOException, KeeperException, InterruptedException {
    if (client.exists(ROOT, false) == null) {
      client.multi(
          List.of(ROOT, TERM, VERSION, ENTRIES, STAGED).stream()
              .map(path -> createNode(path, NO_DATA))
              .toList());
    }
    Stat term = client.setData(TERM, NO_DATA, ANY_VERSION);
    MetadataTree tree = treeSupplier.get();
    long treeZxid = tree.readTermZxid();
    if (treeZxid != term.getMzxid()) {
      throw new IOException(
          "this term started at zxid=0x%x, but the local database's at zxid=0x%x"
              .formatted(term.getMzxid(), treeZxid));
    }
    return new ZooKeeperSession(client, tree, term, chunkBytes);
  }

  /**
   * Completes or discards the batch that an earlier term left staged.
   *
   * @param earlier its digest becomes this session's
   * @return every entry
   * @throws DamagedMetadataException before any change of state, if the digest does not match
   */
  Map<String, ByteString> recoverEntries(MetadataDigest.Verification earlier)
      throws KeeperException, InterruptedException {
    Map<String, byte[]> nodes = readNodes();
    digest = earlier.digest();
    digest.replaceNodes(earlier.nodes(), nodes);
    writeNodes(List.of(), createWrite(EPOCHS, history.encode()));
    finishStagedBatch(nodes);

    return MetadataTree.selectEntries(nodes);
  }

  /** Returns the version of the last batch before this term. */
  long getStartVersion() {
    return startVersion;
  }

  /** Returns the history up to the end of this term's epoch. Thread-safe. */
  EpochHistory getHistory() {
    return history;
  }

  /** Applies a committed batch to the entries in {@code nodes} too. */
  private void finishStagedBatch(Map<String, byte[]> nodes)
      throws KeeperException, InterruptedException {
    boolean committed = nodes.containsKey(STAGED_MARKER);
    // The keys of a batch are distinct, so the order of its chunks does not matter.
    for (String name : nodes.keySet().stream().filter(MetadataTree::isChunk).toList()) {
      List<Write> writes =
          committed ? StagedChunk.decode(requireNonNull(nodes.get(name))) : List.of();
      writeNodes(writes, new Write(name, null));
      writes.forEach(write -> nodes.compute(write.key(), (key, oldData) -> copyValue(write)));
    }
    if (committed) {
      writeNodes(List.of(), new Write(STAGED_MARKER, null));
    }
  }

  /** Throws {@link DamagedMetadataException} if the database no longer matches its digest. */
  MetadataDigest verifyDatabase() throws KeeperException, InterruptedException {
    return MetadataDigest.verifyNodes(readNodes());
  }

  /** Returns every node, after checking that no later term has changed one during the read. */
  private Map<String, byte[]> readNodes() throws KeeperException, InterruptedException {
    Map<String, byte[]> nodes = tree.readNodes();
    executeTransaction(List.of());
    return nodes;
  }

  /** Applies {@code writes} atomically and returns the batch's version. */
  long commit(List<Write> writes) throws KeeperException, InterruptedException {
    List<List<Write>> chunks = partitionWrites(writes);
    if (chunks.size() > 1) {
      return commitChunks(chunks);
    }
    boolean clusterExisted = tree.readNode(MetadataKeys.CLUSTER) != null;
    long version = writeNodes(writes, VERSION_WRITE);
    if (!clusterExisted && tree.readNode(MetadataKeys.CLUSTER) != null) {
      // This transaction shows a quorum that the cluster ID is committed, before anyone uses it.
      executeTransaction(List.of());
    }
    return version;
  }

  private long commitChunks(List<List<Write>> chunks) throws KeeperException, InterruptedException {
    for (int index = 0; index < chunks.size(); index++) {
      writeNodes(
          List.of(), createWrite(STAGED + "/" + index, StagedChunk.encode(chunks.get(index))));
    }
    long version = writeNodes(List.of(createWrite(STAGED_MARKER, NO_DATA)), VERSION_WRITE);
    for (int index = 0; index < chunks.size(); index++) {
      writeNodes(chunks.get(index), new Write(STAGED + "/" + index, null));
    }
    writeNodes(List.of(), new Write(STAGED_MARKER, null));
    return version;
  }

  /**
   * Commits the writes, whose keys are node names, with the resulting digest, and returns the
   * transaction's zxid.
   */
  private long writeNodes(List<Write> writes, Write lastWrite)
      throws KeeperException, InterruptedException {
    List<Op> operations = new ArrayList<>();
    writes.forEach(write -> addOperation(operations, write));
    addOperation(operations, lastWrite);
    if (tree.readNode(DIGEST) == null) {
      operations.add(createNode(DIGEST, NO_DATA));
    }
    operations.add(Op.setData(DIGEST, digest.encode(), ANY_VERSION));
    List<OpResult> results = executeTransaction(operations);
    return ((OpResult.SetDataResult) results.get(results.size() - 1)).getStat().getMzxid();
  }

  private void addOperation(List<Op> operations, Write write) {
    String path = MetadataTree.toPath(write.key());
    byte[] data = copyValue(write);
    boolean exists = digest.updateNode(write.key(), data);
    if (data != null) {
      operations.add(exists ? Op.setData(path, data, ANY_VERSION) : createNode(path, data));
    } else if (exists) {
      operations.add(Op.delete(path, ANY_VERSION));
    }
  }

  /**
   * Runs one transaction that fails unless this term is the latest. A failure is final, because it
   * leaves unknown whether {@link #digest} describes the database.
   */
  private List<OpResult> executeTransaction(List<Op> operations)
      throws KeeperException, InterruptedException {
    if (failed) {
      throw new KeeperException.SessionExpiredException();
    }
    List<Op> guarded = new ArrayList<>(operations.size() + 1);
    guarded.add(Op.check(TERM, termNumber));
    guarded.addAll(operations);
    failed = true;
    List<OpResult> results = client.multi(guarded);
    failed = false;
    return results;
  }

  private static byte @Nullable [] copyValue(Write write) {
    ByteString value = write.value();
    return value == null ? null : value.toByteArray();
  }

  private static Write createWrite(String name, byte[] data) {
    return new Write(name, UnsafeByteOperations.unsafeWrap(data));
  }

  private static Op createNode(String path, byte[] data) {
    return Op.create(path, data, OPEN_ACL_UNSAFE, PERSISTENT);
  }

  private List<List<Write>> partitionWrites(List<Write> writes) {
    List<List<Write>> chunks = new ArrayList<>();
    int startIndex = 0;
    int sizeBytes = 0;
    for (int index = 0; index < writes.size(); index++) {
      if (sizeBytes >= chunkBytes) {
        chunks.add(writes.subList(startIndex, index));
        startIndex = index;
        sizeBytes = 0;
      }
      ByteString value = writes.get(index).value();
      sizeBytes += OPERATION_OVERHEAD_BYTES + (value == null ? 0 : value.size());
    }
    chunks.add(writes.subList(startIndex, writes.size()));
    return chunks;
  }
}
