package io.rowshard.coordinator.metadata;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.LogManifest;
import io.rowshard.protocol.proto.RangeRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/**
 * All manifests at one moment. It shares their immutable encodings, so it is cheap to take. A scan
 * takes time in proportion to all files, and belongs on a background thread.
 */
public final class ManifestSnapshot {
  private final List<LogManifest> logs;
  private final List<ByteString> encodedRanges;

  public ManifestSnapshot(Collection<Log> logs, Collection<Range> ranges) {
    this.logs = logs.stream().map(log -> log.record.getManifest()).toList();
    this.encodedRanges = ranges.stream().map(Range::getEncodedRecord).toList();
  }

  /**
   * Finds the IDs that each of {@code serverIds} must hold, and passes each coded file to {@code
   * codedFileAction}. A file that ranges share appears once for each.
   */
  public Int2ObjectMap<LongList> listFileIds(
      Collection<Integer> serverIds, Consumer<FileInfo> codedFileAction) {
    Int2ObjectMap<LongList> fileIdsByServer = new Int2ObjectOpenHashMap<>();
    serverIds.forEach(serverId -> fileIdsByServer.put((int) serverId, new LongArrayList()));
    Consumer<FileInfo> collector =
        file -> {
          for (int index = 0; index < file.getServerIdsCount(); index++) {
            LongList fileIds = fileIdsByServer.get(file.getServerIds(index));
            if (fileIds != null) {
              fileIds.add(Replicas.getStoredId(file, index));
            }
          }
          if (Replicas.isCoded(file)) {
            codedFileAction.accept(file);
          }
        };
    listSegments().forEach(collector);
    listRanges()
        .forEach(range -> Manifests.listReplicatedFiles(range.getManifest()).forEach(collector));
    return fileIdsByServer;
  }

  public List<FileInfo> listSegments() {
    return logs.stream().flatMap(log -> FileReferences.listFiles(log).stream()).toList();
  }

  /** Returns a view that decodes a record at each access. */
  public List<RangeRecord> listRanges() {
    return Lists.transform(
        encodedRanges, encoded -> MetadataCodec.decode(RangeRecord.parser(), encoded));
  }
}
