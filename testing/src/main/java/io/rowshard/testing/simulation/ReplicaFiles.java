package io.rowshard.testing.simulation;

import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.testing.simulation.CommittedMetadata.Replica;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/** Recognizes complete log and run replicas by their file names. */
final class ReplicaFiles {
  private static final int FILE_ID_DIGITS = 16;

  private ReplicaFiles() {}

  static boolean isReplica(String fileName) {
    return isLogReplica(fileName) || fileName.endsWith(".run");
  }

  static boolean isLogReplica(String fileName) {
    return fileName.endsWith(".log");
  }

  static Replica parseReplica(SimulatedMachine machine, String fileName) {
    return new Replica(
        HexFormat.fromHexDigitsToLong(fileName, 0, FILE_ID_DIGITS), machine.getHost());
  }

  static List<String> listFileNames(SimulatedMachine machine) {
    return machine.getDisk().listFiles().stream().filter(ReplicaFiles::isReplica).toList();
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
