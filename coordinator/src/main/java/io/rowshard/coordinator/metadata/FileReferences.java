package io.rowshard.coordinator.metadata;

import com.google.common.collect.Lists;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.LogManifest;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.protocol.proto.SegmentReplica;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Counts the manifests that reference each file, and the referenced files on each server. */
public final class FileReferences {
  private final Long2IntOpenHashMap countsByFile = new Long2IntOpenHashMap();
  private final Int2IntOpenHashMap fileCountsByServer = new Int2IntOpenHashMap();
  private List<FileInfo> unreferencedFiles = new ArrayList<>();

  public static List<FileInfo> listFiles(RangeManifest manifest) {
    List<FileInfo> files =
        new ArrayList<>(Lists.transform(manifest.getRunsList(), RunInfo::getFile));
    files.addAll(manifest.getPinnedFilesList());
    return files;
  }

  public static List<FileInfo> listFiles(LogManifest manifest) {
    return Lists.transform(
        manifest.getSegmentsList(),
        segment ->
            FileInfo.newBuilder()
                .setFileId(segment.getFileId())
                .addAllServerIds(
                    Lists.transform(segment.getReplicasList(), SegmentReplica::getServerId))
                .build());
  }

  /** Replaces one manifest's references. A file in both lists stays referenced throughout. */
  void replaceFiles(List<FileInfo> oldFiles, List<FileInfo> newFiles) {
    for (FileInfo file : newFiles) {
      if (countsByFile.addTo(file.getFileId(), 1) == 0) {
        countReplicas(file, 1);
      }
    }
    for (FileInfo file : oldFiles) {
      if (countsByFile.addTo(file.getFileId(), -1) == 1) {
        countsByFile.remove(file.getFileId());
        countReplicas(file, -1);
        unreferencedFiles.add(file);
      }
    }
  }

  private void countReplicas(FileInfo file, int delta) {
    for (int index = 0; index < file.getServerIdsCount(); index++) {
      fileCountsByServer.addTo(file.getServerIds(index), delta);
    }
  }

  boolean isReferenced(long fileId) {
    return countsByFile.containsKey(fileId);
  }

  public int getFileCount(int serverId) {
    return fileCountsByServer.get(serverId);
  }

  /** Returns the files that have lost their last reference since the previous call. */
  List<FileInfo> takeUnreferencedFiles() {
    List<FileInfo> files = unreferencedFiles;
    unreferencedFiles = new ArrayList<>();
    files.removeIf(file -> isReferenced(file.getFileId()));
    return files;
  }
}
