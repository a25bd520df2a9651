package io.rowshard.backup;

import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.BackupManifest;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** The division of a run into the files of a backup. {@code file} is as its cluster stored it. */
public record RunParts(String clusterId, int partBytes, FileInfo file) {
  public static final int MAX_PART_BYTES = 4 << 20;
  static final String ROOT_DIRECTORY = "runs";
  private static final Pattern CLUSTER_ID = Pattern.compile("[\\w-]+");
  private static final Pattern PART_NAME =
      Pattern.compile(ROOT_DIRECTORY + "/" + CLUSTER_ID + "/[0-9a-f]{16}-[0-9a-f]{8}\\.\\d+");

  /** Returns the runs of {@code ranges}. One that several of them share appears once. */
  static List<RunParts> listRuns(BackupManifest manifest, List<RangeRecord> ranges) {
    return ranges.stream()
        .flatMap(range -> Manifests.listRunFiles(range.getManifest()).stream())
        .distinct()
        .map(file -> new RunParts(manifest.getClusterId(), manifest.getPartBytes(), file))
        .toList();
  }

  static long sumLengths(Collection<RunParts> runs) {
    return runs.stream().mapToLong(run -> run.file.getLength()).sum();
  }

  /** Checks values from a request or a manifest. */
  public static void validateLayout(String clusterId, int partBytes) throws RpcException {
    if (!CLUSTER_ID.matcher(clusterId).matches() || partBytes < 1 || partBytes > MAX_PART_BYTES) {
      throw new RpcException(
          Code.INVALID_ARGUMENT,
          "cluster_id='%s' or part_bytes=%d is invalid".formatted(clusterId, partBytes));
    }
  }

  static String getDirectory(String clusterId) {
    return ROOT_DIRECTORY + "/" + clusterId;
  }

  public int getPartCount() {
    return (int) ((file.getLength() + partBytes - 1) / partBytes);
  }

  public long getOffset(int partIndex) {
    return (long) partIndex * partBytes;
  }

  public int getLength(int partIndex) {
    return (int) Math.min(partBytes, file.getLength() - getOffset(partIndex));
  }

  /** Clusters that were cloned from the same disks repeat file IDs, but not incarnations. */
  String getRunName() {
    HexFormat hex = HexFormat.of();
    return getDirectory(clusterId)
        + "/"
        + hex.toHexDigits(file.getFileId())
        + "-"
        + hex.toHexDigits(file.getIncarnationHash());
  }

  String getName(int partIndex) {
    return getRunName() + "." + partIndex;
  }

  static boolean isPartName(String name) {
    return PART_NAME.matcher(name).matches();
  }

  static String parseRunName(String partName) {
    return partName.substring(0, partName.lastIndexOf('.'));
  }
}
