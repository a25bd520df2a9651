package io.rowshard.coordinator.metadata;

import com.google.common.collect.Lists;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.LogManifest;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.protocol.proto.SegmentReplica;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts the manifests that reference each file, and lists the files that each server must hold. A
 * file that is only pinned for a read is kept from deletion, but needs no replica.
 */
public final class FileReferences {
  /** Learns when a file gains its first reference other than a pin, and when it loses its last. */
  public interface Listener {
    void onReferenced(FileInfo file);

    void onUnreferenced(FileInfo file);
  }

  private final Long2IntOpenHashMap countsByFile = new Long2IntOpenHashMap();
  private final Long2IntOpenHashMap pinCountsByFile = new Long2IntOpenHashMap();
  private final Int2ObjectMap<LongSet> fileIdsByServer = new Int2ObjectOpenHashMap<>();
  private final MisplacedFiles misplacedFiles;
  private @Nullable Listener listener;
  private List<FileInfo> unreferencedFiles = new ArrayList<>();

  FileReferences(MisplacedFiles misplacedFiles) {
    this.misplacedFiles = misplacedFiles;
  }

  public static List<FileInfo> listFiles(RangeManifest manifest) {
    List<FileInfo> files = new ArrayList<>(listRunFiles(manifest));
    files.addAll(manifest.getPinnedFilesList());
    return files;
  }

  public static List<FileInfo> listFiles(LogManifest manifest) {
    return Lists.transform(
        manifest.getSegmentsList(),
        segment ->
            FileInfo.newBuilder()
                .setFileId(segment.getFileId())
                .setIncarnationHash(Replicas.hashIncarnations(segment.getReplicasList()))
                .addAllServerIds(
                    Lists.transform(segment.getReplicasList(), SegmentReplica::getServerId))
                .build());
  }

  /** Replaces one manifest's references. A file in both lists stays referenced throughout. */
  private void replaceFiles(
      List<FileInfo> oldFiles,
      List<FileInfo> newFiles,
      Consumer<FileInfo> onAdded,
      Consumer<FileInfo> onRemoved) {
    for (FileInfo file : newFiles) {
      if (countsByFile.addTo(file.getFileId(), 1) == 0) {
        addReplicas(file);
        onAdded.accept(file);
      }
    }
    for (FileInfo file : oldFiles) {
      if (decrementCount(countsByFile, file)) {
        removeReplicas(file);
        onRemoved.accept(file);
      }
    }
  }

  void replaceManifest(LogManifest oldManifest, LogManifest newManifest) {
    replaceFiles(listFiles(oldManifest), listFiles(newManifest), file -> {}, file -> {});
    misplacedFiles.replaceManifest(oldManifest, newManifest);
  }

  void replaceManifest(RangeManifest oldManifest, RangeManifest newManifest) {
    replaceFiles(
        listRunFiles(oldManifest),
        listRunFiles(newManifest),
        misplacedFiles::addRun,
        misplacedFiles::removeRun);
    newManifest.getPinnedFilesList().forEach(file -> pinCountsByFile.addTo(file.getFileId(), 1));
    oldManifest.getPinnedFilesList().forEach(file -> decrementCount(pinCountsByFile, file));
  }

  private static List<FileInfo> listRunFiles(RangeManifest manifest) {
    return Lists.transform(manifest.getRunsList(), RunInfo::getFile);
  }

  /** Returns whether the count has reached 0. */
  private boolean decrementCount(Long2IntOpenHashMap counts, FileInfo file) {
    boolean wasLast = counts.addTo(file.getFileId(), -1) == 1;
    if (wasLast) {
      counts.remove(file.getFileId());
      unreferencedFiles.add(file);
    }
    return wasLast;
  }

  private void addReplicas(FileInfo file) {
    for (int index = 0; index < file.getServerIdsCount(); index++) {
      getFileIds(file.getServerIds(index)).add(file.getFileId());
    }
    if (listener != null) {
      listener.onReferenced(file);
    }
  }

  private void removeReplicas(FileInfo file) {
    for (int index = 0; index < file.getServerIdsCount(); index++) {
      getFileIds(file.getServerIds(index)).remove(file.getFileId());
    }
    if (listener != null) {
      listener.onUnreferenced(file);
    }
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  /** Returns the files that a server must hold. Callers must not change the set. */
  public LongSet getFileIds(int serverId) {
    return fileIdsByServer.computeIfAbsent(serverId, unused -> new LongOpenHashSet());
  }

  /** Returns the number of files on fewer racks than are available. Their owners repair them. */
  public int countMisplacedFiles() {
    return misplacedFiles.countFiles();
  }

  boolean isReferenced(long fileId) {
    return countsByFile.containsKey(fileId) || pinCountsByFile.containsKey(fileId);
  }

  public int getFileCount(int serverId) {
    return getFileIds(serverId).size();
  }

  /** Returns the files that have lost their last reference since the previous call. */
  List<FileInfo> takeUnreferencedFiles() {
    List<FileInfo> files = unreferencedFiles;
    unreferencedFiles = new ArrayList<>();
    files.removeIf(file -> isReferenced(file.getFileId()));
    return files;
  }
}
