package io.rowshard.coordinator.metadata;

import com.google.common.collect.Lists;
import io.rowshard.protocol.cluster.ManifestDiff;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.cluster.Topology;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.LogManifest;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.ReplicaId;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.protocol.proto.ServerInfo;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the manifests that reference each file or shard, and the replicas that each server must
 * hold. A file that is only pinned for a read is kept from deletion, but needs no replica. {@link
 * ManifestSnapshot} lists a server's replicas.
 */
public final class FileReferences {
  /** Learns when a replica gains its first reference other than a pin, and loses its last. */
  public interface Listener {
    /** Receives a file that a manifest has gained, and those of its replicas that are new. */
    void onReferenced(FileInfo file, List<ReplicaId> replicas);

    void onUnreferenced(ReplicaId replica);
  }

  private final ReferenceCounts references = new ReferenceCounts();
  private final ReferenceCounts pins = new ReferenceCounts();
  private final Int2IntOpenHashMap replicaCountsByServer = new Int2IntOpenHashMap();
  private final Int2LongOpenHashMap storedBytesByServer = new Int2LongOpenHashMap();

  /** A standby keeps these current, so a new term decodes no list of files. */
  private final Long2IntOpenHashMap runCountsByRangeId = new Long2IntOpenHashMap();

  private final MisplacedFiles misplacedFiles = new MisplacedFiles();
  private @Nullable Listener listener;
  private List<ReplicaId> unreferencedReplicas = new ArrayList<>();
  private long runBytes;

  FileReferences() {}

  public static List<FileInfo> listFiles(LogManifest manifest) {
    return describeSegments(manifest.getSegmentsList());
  }

  /** Returns the files of the segments that {@code oldManifest} does not have in the same state. */
  public static List<FileInfo> listChangedFiles(LogManifest oldManifest, LogManifest newManifest) {
    return describeSegments(subtractSegments(newManifest, oldManifest));
  }

  private static List<FileInfo> describeSegments(List<SegmentInfo> segments) {
    return Lists.transform(
        segments,
        segment ->
            FileInfo.newBuilder()
                .setFileId(segment.getFileId())
                .setIncarnationHash(Replicas.hashIncarnations(segment.getReplicasList()))
                .addAllServerIds(
                    Lists.transform(segment.getReplicasList(), SegmentReplica::getServerId))
                .build());
  }

  void replaceManifest(LogManifest oldManifest, LogManifest newManifest) {
    List<SegmentInfo> removed = subtractSegments(oldManifest, newManifest);
    List<SegmentInfo> added = subtractSegments(newManifest, oldManifest);
    replaceFiles(
        describeSegments(removed), describeSegments(added), this::addFile, this::removeFile);
    misplacedFiles.replaceSegments(removed, added);
  }

  /** A log commits each second, and then has the same segments but for one or two. */
  private static List<SegmentInfo> subtractSegments(LogManifest manifest, LogManifest other) {
    Long2ObjectMap<SegmentInfo> othersById = new Long2ObjectOpenHashMap<>(other.getSegmentsCount());
    other.getSegmentsList().forEach(segment -> othersById.put(segment.getFileId(), segment));
    return manifest.getSegmentsList().stream()
        .filter(segment -> !segment.equals(othersById.remove(segment.getFileId())))
        .toList();
  }

  void replaceManifest(long rangeId, RangeManifest oldManifest, RangeManifest newManifest) {
    replaceManifest(
        rangeId, oldManifest, newManifest, ManifestDiff.compare(oldManifest, newManifest));
  }

  void replaceManifest(
      long rangeId, RangeManifest oldManifest, RangeManifest newManifest, ManifestDiff diff) {
    if (diff.runCount() == 0) {
      runCountsByRangeId.remove(rangeId);
    } else {
      runCountsByRangeId.put(rangeId, diff.runCount());
    }
    for (FileInfo file : diff.addedFiles()) {
      if (addFile(file)) {
        misplacedFiles.addRun(file);
      }
    }
    for (FileInfo file : diff.removedFiles()) {
      if (removeFile(file)) {
        misplacedFiles.removeRun(file);
      }
    }
    replaceFiles(
        oldManifest.getPinnedFilesList(),
        newManifest.getPinnedFilesList(),
        file -> Replicas.listReplicas(file).forEach(pin -> pins.addReference(pin.getFileId())),
        this::unpinFile);
  }

  /**
   * Visits only the files that differ. Additions come first, so a shared shard stays referenced.
   */
  private static void replaceFiles(
      List<FileInfo> oldFiles,
      List<FileInfo> newFiles,
      Consumer<FileInfo> onAdded,
      Consumer<FileInfo> onRemoved) {
    forEachMissingFile(newFiles, oldFiles, onAdded);
    if (!oldFiles.isEmpty()) {
      forEachMissingFile(oldFiles, newFiles, onRemoved);
    }
  }

  private static void forEachMissingFile(
      List<FileInfo> files, List<FileInfo> otherFiles, Consumer<FileInfo> action) {
    Long2ObjectMap<FileInfo> othersById = new Long2ObjectOpenHashMap<>(otherFiles.size());
    otherFiles.forEach(file -> othersById.put(file.getFileId(), file));
    for (FileInfo file : files) {
      if (othersById.remove(file.getFileId()) == null) {
        action.accept(file);
      }
    }
  }

  /** Returns whether the file has gained its first reference. */
  private boolean addFile(FileInfo file) {
    boolean isCoded = Replicas.isCoded(file);
    boolean isFirst = !isCoded && references.addReference(file.getFileId());
    List<ReplicaId> replicas = new ArrayList<>(0);
    for (int index = 0; index < file.getServerIdsCount(); index++) {
      if (isCoded ? references.addReference(file.getShardIds(index)) : isFirst) {
        replicaCountsByServer.addTo(file.getServerIds(index), 1);
        storedBytesByServer.addTo(file.getServerIds(index), Replicas.computeHolderBytes(file));
        runBytes += file.getLength() / file.getServerIdsCount();
        if (listener != null) {
          replicas.add(Replicas.getReplica(file, index));
        }
      }
    }
    if (listener != null) {
      listener.onReferenced(file, replicas);
    }
    return isFirst;
  }

  /** Returns whether the file has lost its last reference. */
  private boolean removeFile(FileInfo file) {
    boolean isCoded = Replicas.isCoded(file);
    boolean wasLast = !isCoded && references.removeReference(file.getFileId());
    for (ReplicaId replica : Replicas.listReplicas(file)) {
      if (isCoded ? references.removeReference(replica.getFileId()) : wasLast) {
        replicaCountsByServer.addTo(replica.getServerId(), -1);
        storedBytesByServer.addTo(replica.getServerId(), -Replicas.computeHolderBytes(file));
        runBytes -= file.getLength() / file.getServerIdsCount();
        unreferencedReplicas.add(replica);
        if (listener != null) {
          listener.onUnreferenced(replica);
        }
      }
    }
    return wasLast;
  }

  private void unpinFile(FileInfo file) {
    for (ReplicaId replica : Replicas.listReplicas(file)) {
      pins.removeReference(replica.getFileId());
      unreferencedReplicas.add(replica);
    }
  }

  /** Reports a file that no manifest has listed as if it had lost its last reference. */
  public void discardFile(FileInfo file) {
    unreferencedReplicas.addAll(Replicas.listReplicas(file));
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  /** Must follow each change of a server. */
  void setServers(Collection<ServerInfo> servers) {
    misplacedFiles.setServers(servers);
  }

  public Topology getTopology() {
    return misplacedFiles.getTopology();
  }

  /** Returns the number of replicated files on fewer racks or machines than are available. */
  public int countMisplacedFiles() {
    return misplacedFiles.countFiles();
  }

  /** Returns whether the holders of a file or shard must keep it intact. */
  public boolean isNeeded(long fileId) {
    return references.contains(fileId);
  }

  /** Returns whether manifests reference a replicated file, or all shards of a coded one. */
  public boolean isNeeded(FileInfo file) {
    return file.getServerIdsCount() > 0
        && IntStream.range(0, file.getServerIdsCount())
            .allMatch(index -> isNeeded(Replicas.getStoredId(file, index)));
  }

  /** Returns the size of the replicas and shards that a server must hold, without log segments. */
  public long getStoredBytes(int serverId) {
    return storedBytesByServer.get(serverId);
  }

  int getRunCount(long rangeId) {
    return runCountsByRangeId.get(rangeId);
  }

  /** Returns the length of all runs. One that several ranges share counts once. */
  public long getRunBytes() {
    return runBytes;
  }

  public boolean isReferenced(long fileId) {
    return isNeeded(fileId) || pins.contains(fileId);
  }

  /** Returns the number of replicas and shards that a server must hold. */
  public int getFileCount(int serverId) {
    return replicaCountsByServer.get(serverId);
  }

  void discardUnreferencedReplicas() {
    unreferencedReplicas.clear();
  }

  /** Returns the replicas that have lost their last reference since the previous call. */
  List<ReplicaId> takeUnreferencedReplicas() {
    List<ReplicaId> replicas = unreferencedReplicas;
    unreferencedReplicas = new ArrayList<>();
    replicas.removeIf(replica -> isReferenced(replica.getFileId()));
    return replicas;
  }
}
