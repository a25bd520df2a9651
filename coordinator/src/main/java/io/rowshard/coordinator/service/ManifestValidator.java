package io.rowshard.coordinator.service;

import static com.google.common.base.Throwables.getRootCause;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.FormatMethod;
import com.google.protobuf.MessageLite;
import io.rowshard.coordinator.metadata.ManifestChange;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.MetadataStore;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.cluster.ChangeFile;
import io.rowshard.protocol.cluster.FileIds;
import io.rowshard.protocol.cluster.ManifestDiff;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.cluster.Topology;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.ReplicaId;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Checks that a manifest fits its record, and that metadata may reference its new files. */
final class ManifestValidator {
  /** Reserves space in a stored record for a range's bounds. */
  private static final int MAX_MANIFEST_BYTES =
      MetadataStore.MAX_VALUE_BYTES - 3 * Limits.MAX_ROW_KEY_BYTES;

  private final Metadata metadata;

  ManifestValidator(Metadata metadata) {
    this.metadata = metadata;
  }

  /** Validates the files that {@code range} lacks. An earlier commit has validated the others. */
  @CanIgnoreReturnValue
  ManifestChange validateChange(Range range, RangeManifest manifest) throws RpcException {
    try {
      ManifestChange change = new ManifestChange(range, manifest);
      validateManifest(manifest, listNewFiles(manifest, change.diff));
      return change;
    } catch (UncheckedIOException e) {
      throw createViolation("the manifest of range %d is malformed: %s", range.id, getRootCause(e));
    }
  }

  /** Returns the files of a manifest that replaces none. */
  static List<FileInfo> listAllFiles(RangeManifest manifest) throws RpcException {
    try {
      return listNewFiles(
          manifest, ManifestDiff.compare(RangeManifest.getDefaultInstance(), manifest));
    } catch (UncheckedIOException e) {
      throw createViolation("the manifest of a new range is malformed: %s", getRootCause(e));
    }
  }

  private static List<FileInfo> listNewFiles(RangeManifest manifest, ManifestDiff diff) {
    Manifests.validateSummaries(manifest, diff.runCount());
    var unused = ChangeFile.listEntries(manifest.getChanges());
    List<FileInfo> files = new ArrayList<>(diff.addedFiles());
    files.addAll(manifest.getPinnedFilesList());
    return files;
  }

  void validateManifest(MessageLite manifest, List<FileInfo> files) throws RpcException {
    if (manifest.getSerializedSize() > MAX_MANIFEST_BYTES) {
      throw createViolation(
          "a manifest has %d bytes, above the limit of %d",
          manifest.getSerializedSize(), MAX_MANIFEST_BYTES);
    }
    for (FileInfo file : files) {
      if (!Replicas.isCoded(file)) {
        validateFileId(file.getFileId());
      } else if (!Replicas.hasAllShards(file)) {
        throw createViolation(
            "coded file %d needs %d shards and a positive cell_bytes",
            file.getFileId(), Limits.SHARD_COUNT);
      }
      for (int index = 0; index < file.getShardIdsCount(); index++) {
        validateFileId(file.getShardIds(index));
      }
      for (int index = 0; index < file.getServerIdsCount(); index++) {
        if (metadata.getServer(file.getServerIds(index)) == null) {
          throw createViolation(
              "file %d has a replica on the unknown server_id=%d",
              file.getFileId(), file.getServerIds(index));
        }
      }
      if (Replicas.isCoded(file)) {
        validateShardHolders(file);
      } else if (file.getLength() > 0) {
        validateReplicaHolders(file);
      }
    }
  }

  /**
   * Neither a decommission nor a declaration of loss considers shards that no manifest lists yet,
   * so the operator may have removed their holders.
   */
  private void validateShardHolders(FileInfo file) throws RpcException {
    long retainedCount = Replicas.listReplicas(file).stream().filter(this::isRetained).count();
    if (retainedCount < Limits.DATA_SHARD_COUNT) {
      throw new RpcException(
          Code.UNAVAILABLE,
          "the new file %d has only %d shards on servers that are neither decommissioned nor declared lost"
              .formatted(file.getFileId(), retainedCount));
    }
  }

  /** Likewise for replicas, of which a moved file has none on its owner. */
  private void validateReplicaHolders(FileInfo file) throws RpcException {
    if (!metadata.getFiles().isReferenced(file.getFileId())
        && file.getServerIdsList().stream()
            .map(serverId -> requireNonNull(metadata.getServer(serverId)))
            .allMatch(
                holder ->
                    holder.info.getState() == ServerInfo.State.DECOMMISSIONED || isLost(holder))) {
      throw new RpcException(
          Code.UNAVAILABLE,
          "all holders of the new file %d are decommissioned or declared lost"
              .formatted(file.getFileId()));
    }
  }

  private boolean isRetained(ReplicaId shard) {
    Server holder = requireNonNull(metadata.getServer(shard.getServerId()));
    return !(Topology.isLeaving(holder.info) || isLost(holder))
        || metadata.getFiles().isReferenced(shard.getFileId());
  }

  /** A server that returns can receive files before its declaration is withdrawn. */
  private static boolean isLost(Server server) {
    return server.info.getDeclaredLost() && !server.isResponsive();
  }

  private void validateFileId(long fileId) throws RpcException {
    if (metadata.isGarbage(fileId)) {
      throw createViolation(
          "file %d of log %d is garbage, and may have been deleted",
          fileId, FileIds.getLogId(fileId));
    }
  }

  @FormatMethod
  static RpcException createViolation(String format, Object... arguments) {
    return new RpcException(Code.INVALID_ARGUMENT, String.format(format, arguments));
  }
}
