package io.rowshard.testing.simulation;

import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.testing.simulation.CommittedMetadata.Replica;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/**
 * Recognizes complete log and run replicas by their file names. After a power loss, a run may have
 * the name of a recycled file, and is recognized as docs/internals/formats/segment.md describes.
 */
final class ReplicaFiles {
  private static final int FILE_ID_DIGITS = 16;
  private static final int DESCRIPTOR_OFFSET = 4072;
  private static final int DESCRIPTOR_MAGIC = 0x52534401;

  private ReplicaFiles() {}

  static boolean isReplica(SimulatedMachine machine, String fileName) {
    return isLogReplica(fileName)
        || fileName.endsWith(".run")
        || (isRecycled(fileName) && findFileId(machine, fileName) != parseFileId(fileName));
  }

  /** Returns whether a write to {@code fileName} belongs to the upload of a run. */
  static boolean isUpload(String fileName) {
    return fileName.endsWith(".partial") || isRecycled(fileName);
  }

  static boolean isRecycled(String fileName) {
    return fileName.endsWith(".recycled");
  }

  private static long parseFileId(String fileName) {
    return HexFormat.fromHexDigitsToLong(fileName, 0, FILE_ID_DIGITS);
  }

  private static long findFileId(SimulatedMachine machine, String fileName) {
    return parseFileId(findFinalName(machine, fileName));
  }

  /** Returns the name in the descriptor of a recycled file, and otherwise {@code fileName}. */
  private static String findFinalName(SimulatedMachine machine, String fileName) {
    ByteBuffer block = isRecycled(fileName) ? machine.getDisk().readLastBlock(fileName) : null;
    return block != null
            && block.getInt(DESCRIPTOR_OFFSET + 16) == DESCRIPTOR_MAGIC
            && PreviousFormatChecker.hasChecksum(
                block, DESCRIPTOR_OFFSET, 20, block.getInt(DESCRIPTOR_OFFSET + 20))
        ? "%016x-%016x.run"
            .formatted(block.getLong(DESCRIPTOR_OFFSET), block.getLong(DESCRIPTOR_OFFSET + 8))
        : fileName;
  }

  static boolean isLogReplica(String fileName) {
    return fileName.endsWith(".log");
  }

  static Replica parseReplica(SimulatedMachine machine, String fileName) {
    return new Replica(findFileId(machine, fileName), machine.getHost());
  }

  static List<String> listFileNames(SimulatedMachine machine) {
    return machine.getDisk().listFiles().stream().filter(name -> isReplica(machine, name)).toList();
  }

  /** Returns the replicas' sorted names after a start has repeated their unsynced renames. */
  static List<String> listFinalNames(SimulatedMachine machine) {
    return listFileNames(machine).stream()
        .map(name -> findFinalName(machine, name))
        .sorted()
        .toList();
  }

  /** Deletes the machine's replicas of {@code fileIds}, as another program might. */
  static void deleteReplicas(SimulatedMachine machine, Set<Long> fileIds) {
    listFileNames(machine).stream()
        .filter(name -> fileIds.contains(parseReplica(machine, name).fileId()))
        .forEach(machine.getDisk()::deleteFile);
  }

  static List<Replica> listReplicas(SimulatedMachine machine) {
    return listFileNames(machine).stream().map(name -> parseReplica(machine, name)).toList();
  }
}
