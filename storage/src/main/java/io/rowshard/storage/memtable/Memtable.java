package io.rowshard.storage.memtable;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.protocol.cluster.LossBounds;
import io.rowshard.protocol.proto.SourceCursor;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.CellWindows;
import io.rowshard.storage.entry.ColumnSet;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.SeekableVersion;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionCursor;
import io.rowshard.storage.entry.VersionMerger;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Maps each key to a chain of versions, newest first. An arena record is {@code previousAddress:u64
 * length:u32 version}.
 *
 * <p>A write appends its version and reads nothing. After every few writes to one key, their
 * versions are merged, along with older ones of similar size. A chain's length and the copying per
 * byte are therefore logarithmic in the size of the row, however often it is written.
 *
 * <p>One thread writes. Other threads read through a {@link MemtableSnapshot} or a {@link
 * VersionChain}, each with its own {@link Workspace}, so a record must never change.
 */
public final class Memtable {
  /** Scratch space that one thread reuses for all memtables. */
  public static final class Workspace {
    private final ByteBuilder header = new ByteBuilder();
    private final ByteBuilder copies = new ByteBuilder();
    private final ByteBuilder windows = new ByteBuilder();
    private final Slice view = new Slice();
    private final VersionCursor keyCell = new VersionCursor();
    private final List<Slice> slicePool = new ArrayList<>();
    private final List<Slice> versions = new ArrayList<>();
    private final VersionMerger merger = new VersionMerger();

    /** Both from the last record header that was read. */
    private long previousAddress;

    private int versionLength;

    private void clearVersions() {
      copies.clear();
      versions.forEach(version -> version.wrap(Bytes.EMPTY, 0, 0));
      versions.clear();
    }

    /** Expires nothing, because a later suffix may extend a cell and so renew it. */
    private Slice mergeVersions() {
      Slice merged = merger.merge(versions, VersionMerger.Mode.PARTIAL, Long.MIN_VALUE);
      return merged == null ? Version.sliceHeader(versions.get(0)) : merged;
    }
  }

  private static final int RECORD_HEADER_BYTES = 12;
  private static final long NO_ADDRESS = -1;
  private static final int WRITES_PER_MERGE = 8;

  /** Longer versions stay in their chain, because the event loop would copy too much at once. */
  private static final int MAX_MERGED_VERSION_BYTES = 1 << 20;

  private final ChunkPool pool;
  private final Arena arena;
  private final ArenaVersion visitedVersion;
  private final KeyTable keys = new KeyTable();

  /** All indexed by key ID. */
  private final LongArrayList headAddresses = new LongArrayList();

  private final IntArrayList writeCounts = new IntArrayList();
  private final IntArrayList chainBytes = new IntArrayList();

  private final List<MemtableSnapshot> snapshots = new ArrayList<>();

  /** Of the long versions that a selection has read. Readers add them, so writes pay nothing. */
  private final Map<Long, CellWindows> windowsByAddress = new ConcurrentHashMap<>();

  private @Nullable ChangeJournal journal;
  private @Nullable SourceSpans sourceSpans;
  private long changeFloorPosition;
  private boolean hasHashedKeys;
  private long futureEventTimeMillis;
  private long maxEventTimeMillis;
  private int referenceCount = 1;
  private long memoryBytes;
  private long heapBytes;

  /** Copied from {@link #visitedVersion}, so that a put touches no further cache line. */
  private long cellIndexBytes;

  private int maxChainBytes;
  private long newestTimestampMillis;

  public Memtable(ChunkPool pool) {
    this.pool = pool;
    arena = new Arena(pool);
    visitedVersion = new ArenaVersion(arena);
  }

  public long getMemoryBytes() {
    return memoryBytes;
  }

  /** Returns an upper bound on the size of any one key's merged versions. */
  public int getMaxRowBytes() {
    return maxChainBytes;
  }

  public long getNewestTimestampMillis() {
    return newestTimestampMillis;
  }

  /** Returns the current contents, and retains the memtable until the snapshot is closed. */
  public MemtableSnapshot openSnapshot() {
    MemtableSnapshot snapshot = retain().viewFrozen();
    snapshots.add(snapshot);
    return snapshot;
  }

  void closeSnapshot(MemtableSnapshot snapshot) {
    snapshots.remove(snapshot);
    release();
  }

  /**
   * Returns, on any thread, the contents of a memtable whose writes have ended. It is not closed.
   */
  public MemtableSnapshot viewFrozen() {
    return new MemtableSnapshot(
        this, keys.new Snapshot(), headAddresses.elements(), chainBytes.elements());
  }

  /** Returns the memtable's changes, or null if it has none. */
  public @Nullable ChangeJournal getJournal() {
    return journal;
  }

  /**
   * Like {@link #add}, and records {@code change} at {@code position}.
   *
   * @param change is {@code version} unless it is shorter, and then has suffixes for some values
   */
  public void addChange(
      long position, Slice key, Slice version, Slice change, Workspace workspace) {
    long changeAddress = arena.getLength();
    if (change.getLength() < version.getLength()) {
      arena.append(change);
    } else {
      changeAddress += RECORD_HEADER_BYTES;
    }
    int id = add(key, version, workspace);
    if (journal == null) {
      journal = new ChangeJournal(arena, keys);
    }
    if (EntryKey.Namespace.of(key) == EntryKey.Namespace.ROW) {
      journal.addChange(position, id, changeAddress, change.getLength());
    } else {
      journal.addKeyEntry(position, id, changeAddress, change.getLength());
    }
  }

  /** Returns the last position of a standby's copy, which precedes all readable changes, or 0. */
  public long getChangeFloorPosition() {
    return changeFloorPosition;
  }

  public void setChangeFloorPosition(long position) {
    changeFloorPosition = position;
  }

  /** Returns the progress that the memtable's entries add to a standby, or null. */
  public @Nullable SourceSpans getSourceSpans() {
    return sourceSpans;
  }

  public void addSourceCursor(SourceCursor update) {
    if (sourceSpans == null) {
      sourceSpans = new SourceSpans();
    }
    sourceSpans.addCursor(update);
  }

  /** Returns whether the memtable has a hashed key, which only a standby's copy adds. */
  public boolean hasHashedKeys() {
    return hasHashedKeys;
  }

  public void markHashedKeys() {
    hasHashedKeys = true;
  }

  /** Returns the ID of {@code key}. */
  @CanIgnoreReturnValue
  public int add(Slice key, Slice version, Workspace workspace) {
    checkRetained();
    int id = keys.findOrAdd(key, key.computeHash());
    if (id == headAddresses.size()) {
      headAddresses.add(NO_ADDRESS);
      writeCounts.add(0);
      chainBytes.add(0);
    } else {
      for (int index = 0; index < snapshots.size(); index++) {
        snapshots.get(index).saveChain(id);
      }
    }
    int olderBytes = Version.hasFlag(version, Version.HIDES_OLDER) ? 0 : chainBytes.getInt(id);
    chainBytes.set(id, olderBytes + version.getLength());
    maxChainBytes = Math.max(maxChainBytes, chainBytes.getInt(id));
    setHead(id, version, headAddresses.getLong(id), workspace);
    int writeCount = writeCounts.getInt(id) + 1;
    writeCounts.set(id, writeCount % WRITES_PER_MERGE);
    if (writeCount == WRITES_PER_MERGE) {
      shortenChain(id, workspace);
    }
    newestTimestampMillis = Math.max(newestTimestampMillis, Version.getTimestampMillis(version));
    if (EntryKey.Namespace.of(key) != EntryKey.Namespace.ROW) {
      recordEventTime(key, version, workspace.keyCell.wrap(version));
      workspace.keyCell.clear();
    }
    setMemoryBytes(
        arena.getCapacity()
            + keys.getHeapBytes()
            + cellIndexBytes
            + (journal == null ? 0 : journal.getHeapBytes())
            + (long) (Long.BYTES + 2 * Integer.BYTES) * headAddresses.elements().length);
    return id;
  }

  private void recordEventTime(Slice key, Slice keyVersion, VersionCursor cell) {
    if (!cell.next()) {
      return;
    }
    boolean hasPlainFingerprint =
        Version.hasFlag(keyVersion, Version.HAS_FINGERPRINT) && !EntryKey.isHashed(key);
    maxEventTimeMillis =
        Math.max(maxEventTimeMillis, cell.getMaxEventTimeMillis(hasPlainFingerprint));
    if (cell.getTimestampMillis() - Version.getTimestampMillis(keyVersion)
        > LossBounds.MAX_UNRECORDED_LEAD_MILLIS) {
      futureEventTimeMillis = Math.max(futureEventTimeMillis, cell.getTimestampMillis());
    }
  }

  /** Returns the highest event time that was far ahead of its write time, or 0. */
  public long getFutureEventTimeMillis() {
    return futureEventTimeMillis;
  }

  /** Returns an upper bound on the event times of the idempotency keys, or 0 if there is none. */
  public long getMaxEventTimeMillis() {
    return maxEventTimeMillis;
  }

  private void setHead(int id, Slice version, long previousAddress, Workspace workspace) {
    headAddresses.set(id, arena.getLength());
    workspace
        .header
        .clear()
        .appendLong(Version.hasFlag(version, Version.HIDES_OLDER) ? NO_ADDRESS : previousAddress)
        .appendInt(version.getLength());
    arena.append(workspace.header.slice(0, workspace.view));
    arena.append(version);
  }

  /** Returns all of the key's versions as one, or null if it has none. */
  public byte @Nullable [] read(EntryKey key, Workspace workspace) {
    VersionChain chain = findChain(key);
    return chain == null ? null : chain.read(workspace).toByteArray();
  }

  /**
   * Returns the key's versions, newest first, with their sparse indexes and without copying them.
   * Only the writing thread may call this.
   */
  public List<SeekableVersion> listIndexedVersions(EntryKey key, Workspace workspace) {
    List<SeekableVersion> versions = new ArrayList<>();
    visitVersions(
        key,
        workspace,
        unused -> {
          versions.add(visitedVersion.copyView());
          return false;
        });
    return versions;
  }

  /** Returns the key's current versions, or null if it has none. */
  public @Nullable VersionChain findChain(EntryKey key) {
    int id = findKeyId(key);
    return id == KeyTable.NOT_FOUND
        ? null
        : new VersionChain(this, headAddresses.getLong(id), chainBytes.getInt(id));
  }

  private int findKeyId(EntryKey key) {
    checkRetained();
    return keys.find(key.getBytes(), key.getHash());
  }

  /** Returns the merge of a chain, in its canonical encoding. */
  Slice readChain(long headAddress, Workspace workspace) {
    copyChain(headAddress, ColumnSet.ALL, workspace);
    return workspace.mergeVersions();
  }

  /** Returns the cells of a chain that are in {@code columns}, as one version. */
  Slice readColumns(long headAddress, ColumnSet columns, Workspace workspace) {
    copyChain(headAddress, columns, workspace);
    Slice newest = workspace.versions.get(0);
    return workspace.versions.size() == 1 ? newest : workspace.mergeVersions();
  }

  /** Returns the versions of a chain, newest first, without copying them. */
  List<SeekableVersion> listVersions(long headAddress) {
    checkRetained();
    Workspace workspace = new Workspace();
    List<SeekableVersion> versions = new ArrayList<>();
    for (long address = headAddress; address != NO_ADDRESS; address = workspace.previousAddress) {
      readHeader(address, workspace);
      versions.add(
          new ArenaVersion(arena).wrap(address + RECORD_HEADER_BYTES, workspace.versionLength));
    }
    return versions;
  }

  private void copyChain(long headAddress, ColumnSet columns, Workspace workspace) {
    checkRetained();
    workspace.clearVersions();
    int maxCopiedBytes = MAX_MERGED_VERSION_BYTES;
    for (long address = headAddress; address != NO_ADDRESS; address = workspace.previousAddress) {
      if (workspace.copies.getLength() > maxCopiedBytes) {
        Slice merged = Slice.of(workspace.mergeVersions().toByteArray());
        workspace.clearVersions(); // Overwritten values do not accumulate on the heap.
        workspace.versions.add(merged);
        maxCopiedBytes = Math.max(maxCopiedBytes, merged.getLength());
      }
      readHeader(address, workspace);
      if (columns.containsAll()) {
        copyVersion(address, workspace);
      } else {
        Slice cells = copyWindows(address + RECORD_HEADER_BYTES, columns, workspace);
        workspace.versions.add(columns.copySelectedCells(cells, workspace.copies));
      }
    }
  }

  /** Returns at least {@code columns} of the version whose record header was just read. */
  private Slice copyWindows(long versionAddress, ColumnSet columns, Workspace workspace) {
    ByteBuilder target = workspace.windows.clear();
    boolean isLong = workspace.versionLength >= CellWindows.MIN_VERSION_BYTES;
    CellWindows windows = isLong ? windowsByAddress.get(versionAddress) : null;
    if (windows != null) {
      windows.copyWindows(
          (offset, byteCount, bytes) -> arena.copy(versionAddress + offset, byteCount, bytes),
          columns,
          target);
    } else {
      arena.copy(versionAddress, workspace.versionLength, target);
      if (isLong) {
        windowsByAddress.put(versionAddress, new CellWindows(target.slice(0, new Slice())));
      }
    }
    return target.slice(0, new Slice());
  }

  /** Merges the latest writes, and each next version that is at most twice as large as those. */
  private void shortenChain(int id, Workspace workspace) {
    workspace.clearVersions();
    long address = headAddresses.getLong(id);
    for (; address != NO_ADDRESS; address = workspace.previousAddress) {
      readHeader(address, workspace);
      if (workspace.versionLength > MAX_MERGED_VERSION_BYTES
          || (workspace.versions.size() >= WRITES_PER_MERGE
              && workspace.versionLength > 2L * workspace.copies.getLength())) {
        break;
      }
      copyVersion(address, workspace);
      visitedVersion.dropCellIndex(address + RECORD_HEADER_BYTES);
    }
    cellIndexBytes = visitedVersion.getHeapBytes();
    if (workspace.versions.size() > 1) {
      Slice merged = workspace.mergeVersions();
      chainBytes.set(id, chainBytes.getInt(id) - workspace.copies.getLength() + merged.getLength());
      setHead(id, merged, address, workspace);
    }
  }

  /** Adds to the workspace's versions the one whose header was just read. */
  private void copyVersion(long address, Workspace workspace) {
    int index = workspace.versions.size();
    while (workspace.slicePool.size() <= index) {
      workspace.slicePool.add(new Slice());
    }
    int offset =
        arena.copy(address + RECORD_HEADER_BYTES, workspace.versionLength, workspace.copies);
    workspace.versions.add(workspace.copies.slice(offset, workspace.slicePool.get(index)));
  }

  /**
   * Passes the key's versions, newest first and without copying them, until {@code visitor} returns
   * true, and returns whether it did. Only the writing thread may call this.
   */
  public boolean visitVersions(
      EntryKey key, Workspace workspace, Predicate<SeekableVersion> visitor) {
    int id = findKeyId(key);
    long address = id == KeyTable.NOT_FOUND ? NO_ADDRESS : headAddresses.getLong(id);
    boolean isDone = false;
    for (; address != NO_ADDRESS && !isDone; address = workspace.previousAddress) {
      readHeader(address, workspace);
      isDone =
          visitor.test(visitedVersion.wrap(address + RECORD_HEADER_BYTES, workspace.versionLength));
    }
    setMemoryBytes(memoryBytes + visitedVersion.getHeapBytes() - cellIndexBytes);
    cellIndexBytes = visitedVersion.getHeapBytes();
    return isDone;
  }

  private void readHeader(long address, Workspace workspace) {
    arena.copy(address, RECORD_HEADER_BYTES, workspace.header.clear());
    workspace.previousAddress = Bytes.getLong(workspace.header.getArray(), 0);
    workspace.versionLength = Bytes.getInt(workspace.header.getArray(), Long.BYTES);
  }

  /** Returns up to {@code maxCount} keys, evenly spaced in the order of their first write. */
  public List<byte[]> sampleKeys(int maxCount) {
    int sampleCount = Math.min(maxCount, keys.getKeyCount());
    List<byte[]> samples = new ArrayList<>(sampleCount);
    for (long index = 0; index < sampleCount; index++) {
      int id = (int) (index * keys.getKeyCount() / sampleCount);
      samples.add(keys.sliceKey(id, new Slice()).toByteArray());
    }
    return samples;
  }

  /** Adds a reference, which {@link #release} removes. The creator holds the first one. */
  public Memtable retain() {
    checkRetained();
    referenceCount++;
    return this;
  }

  /** Removes a reference. The last one returns the memory to the pool. */
  public void release() {
    checkRetained();
    if (--referenceCount == 0) {
      arena.release();
      setMemoryBytes(0);
    }
  }

  boolean isRetained() {
    return referenceCount > 0;
  }

  private void checkRetained() {
    checkState(isRetained(), "a memtable is used after its release");
  }

  private void setMemoryBytes(long newMemoryBytes) {
    if (newMemoryBytes != memoryBytes) {
      long newHeapBytes = newMemoryBytes - arena.getCapacity();
      pool.addUsedBytes(newMemoryBytes - memoryBytes, newHeapBytes - heapBytes);
      heapBytes = newHeapBytes;
      memoryBytes = newMemoryBytes;
    }
  }
}
