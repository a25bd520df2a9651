package io.rowshard.coordinator.zookeeper;

import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.ZKDatabase;

/**
 * One term's blocking reads and writes. See {@code docs/formats/metadata.md} for the layout.
 *
 * <p>Reads use the embedded member's database directly. It has applied every transaction up to the
 * last one acknowledged to this session, and no other session writes during the term.
 *
 * <p>A batch above the size limit of a transaction is first stored as staged chunks. Creating the
 * marker node commits it, and the chunks are then applied by this term or by the next.
 */
final class ZooKeeperSession {
  private static final String ROOT = "/rowshard";
  private static final String TERM = ROOT + "/term";
  private static final String VERSION = ROOT + "/version";
  private static final String ENTRIES = ROOT + "/entries";
  private static final String STAGED = ROOT + "/staged";
  private static final String STAGED_MARKER = ROOT + "/staged-committed";
  private static final byte[] NO_DATA = {};
  private static final int ANY_VERSION = -1;

  /** An upper bound on the encoding of an operation's type, path and access list. */
  private static final int OPERATION_OVERHEAD_BYTES = 128;

  private final ZooKeeper client;
  private final ZKDatabase database;
  private final int chunkBytes;
  private int termNumber;

  /** A transaction ends with the write that reaches {@code chunkBytes}. */
  ZooKeeperSession(ZooKeeper client, ZKDatabase database, int chunkBytes) {
    this.chunkBytes = chunkBytes;
    this.client = client;
    this.database = database;
  }

  /** Returns the entries in {@code database} whose key starts with {@code keyPrefix}. */
  static Map<String, ByteString> readEntries(ZKDatabase database, String keyPrefix)
      throws KeeperException {
    if (database.getNode(ENTRIES) == null) {
      return Map.of();
    }
    List<String> keys = database.getChildren(ENTRIES, null, null);
    Map<String, ByteString> entries = Maps.newHashMapWithExpectedSize(keys.size());
    Stat stat = new Stat();
    for (String key : keys) {
      if (key.startsWith(keyPrefix)) {
        // ZooKeeper replaces a node's array, and never modifies it.
        entries.put(
            key,
            UnsafeByteOperations.unsafeWrap(database.getData(ENTRIES + "/" + key, stat, null)));
      }
    }
    return entries;
  }

  /** Ends every earlier term, and completes or discards the batch that it left staged. */
  void claimTerm() throws KeeperException, InterruptedException {
    if (client.exists(ROOT, false) == null) {
      client.multi(
          List.of(ROOT, TERM, VERSION, ENTRIES, STAGED).stream()
              .map(path -> createNode(path, NO_DATA))
              .toList());
    }
    termNumber = client.setData(TERM, NO_DATA, ANY_VERSION).getVersion();
    if (database.getNode(STAGED_MARKER) != null) {
      applyStagedChunks();
    } else {
      for (String chunkName : database.getChildren(STAGED, null, null)) {
        executeTransaction(List.of(Op.delete(STAGED + "/" + chunkName, ANY_VERSION)));
      }
    }
  }

  /** Returns the version of the last committed batch. */
  long readVersion() throws KeeperException {
    Stat stat = new Stat();
    database.getData(VERSION, stat, null);
    return stat.getMzxid();
  }

  /** Returns every entry, after checking that no later term has changed one during the read. */
  Map<String, ByteString> readAllEntries() throws KeeperException, InterruptedException {
    Map<String, ByteString> entries = readEntries(database, "");
    executeTransaction(List.of());
    return entries;
  }

  /** Applies {@code writes} atomically and returns the batch's version. */
  long commit(List<Write> writes) throws KeeperException, InterruptedException {
    List<List<Write>> chunks = partitionWrites(writes);
    if (chunks.size() == 1) {
      return executeVersioned(toOperations(writes));
    }
    for (int index = 0; index < chunks.size(); index++) {
      executeTransaction(
          List.of(createNode(STAGED + "/" + index, StagedChunk.encode(chunks.get(index)))));
    }
    long version = executeVersioned(List.of(createNode(STAGED_MARKER, NO_DATA)));
    applyStagedChunks();
    return version;
  }

  private void applyStagedChunks() throws KeeperException, InterruptedException {
    // The keys of a batch are distinct, so the order of its chunks does not matter.
    for (String chunkName : database.getChildren(STAGED, null, null)) {
      String path = STAGED + "/" + chunkName;
      List<Op> operations =
          toOperations(StagedChunk.decode(database.getData(path, new Stat(), null)));
      operations.add(Op.delete(path, ANY_VERSION));
      executeTransaction(operations);
    }
    executeTransaction(List.of(Op.delete(STAGED_MARKER, ANY_VERSION)));
  }

  private long executeVersioned(List<Op> operations) throws KeeperException, InterruptedException {
    List<Op> versioned = new ArrayList<>(operations);
    versioned.add(Op.setData(VERSION, NO_DATA, ANY_VERSION));
    List<OpResult> results = executeTransaction(versioned);
    return ((OpResult.SetDataResult) results.get(results.size() - 1)).getStat().getMzxid();
  }

  /** Runs one transaction that fails unless this term is the latest. */
  private List<OpResult> executeTransaction(List<Op> operations)
      throws KeeperException, InterruptedException {
    List<Op> guarded = new ArrayList<>(operations.size() + 1);
    guarded.add(Op.check(TERM, termNumber));
    guarded.addAll(operations);
    return client.multi(guarded);
  }

  private List<Op> toOperations(List<Write> writes) {
    List<Op> operations = new ArrayList<>();
    for (Write write : writes) {
      String path = ENTRIES + "/" + write.key();
      boolean exists = database.getNode(path) != null;
      ByteString value = write.value();
      if (value != null) {
        byte[] data = value.toByteArray();
        operations.add(exists ? Op.setData(path, data, ANY_VERSION) : createNode(path, data));
      } else if (exists) {
        operations.add(Op.delete(path, ANY_VERSION));
      }
    }
    return operations;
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
