package io.rowshard.testing.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.runtime.Disk;
import io.rowshard.simulator.SimulatedDisk;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.history.Violation.Kind;
import io.rowshard.testing.history.ViolationError;
import io.rowshard.testing.simulation.CommittedMetadata.Replica;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Destroys and hides the synced data of servers. Any number of directories may be hidden at once.
 * Destruction is allowed whenever every file that is or may become referenced keeps one intact
 * replica or six intact shards, hidden or not, so each repair makes room for further losses.
 */
final class DiskFaults {
  private static final Logger LOG = LoggerFactory.getLogger(DiskFaults.class);

  /** A server's own directory, while an empty or a foreign one is mounted instead. */
  private record HiddenDirectory(
      SimulatedDisk.Snapshot content, List<Replica> replicas, boolean isSubstituteForeign) {}

  private final SimulatedCluster cluster;
  private final FaultSchedule schedule;
  private final Choices choices;
  private final Map<Node, HiddenDirectory> hiddenDirectories = new HashMap<>();

  /** Replicas whose files may exist, but with flipped bits or without their last groups. */
  private final Set<Replica> damagedReplicas = new HashSet<>();

  /** The servers that have ever lost or hidden a whole directory. Not iterated. */
  private final Set<Node> resetServers = new HashSet<>();

  private boolean hasLostServer;
  private int restoreCount;

  DiskFaults(SimulatedCluster cluster, FaultSchedule schedule) {
    this.cluster = cluster;
    this.schedule = schedule;
    this.choices = new Choices(cluster.getSimulation().getRandom());
  }

  /** Returns the replicas of {@code server} that hold everything that was ever synced to them. */
  Set<Replica> findIntactReplicas(Node server) {
    Set<Replica> replicas = new HashSet<>();
    HiddenDirectory hidden = hiddenDirectories.get(server);
    if (hidden != null) {
      replicas.addAll(hidden.replicas);
    }
    if (hidden == null || !hidden.isSubstituteForeign) {
      replicas.addAll(ReplicaFiles.listReplicas(server.getMachine()));
    }
    replicas.removeIf(damagedReplicas::contains);
    return replicas;
  }

  /** Returns whether a fault may have removed what {@code server} had synced to a log replica. */
  boolean mayLackSyncedGroups(Node server, long fileId) {
    return server.isRetired()
        || resetServers.contains(server)
        || damagedReplicas.contains(new Replica(fileId, server.getMachine().getHost()));
  }

  /** Returns whether the data, and enough servers to write, would remain without {@code server}. */
  boolean canLoseServer(Node server) {
    return !hasLostServer && canLoseDisk(server);
  }

  void loseServer(Node server) {
    if (canLoseServer(server)) {
      schedule.recordFault(FaultType.SERVER_LOSS, server, "");
      hasLostServer = true;
      server.retire();
    }
  }

  void eraseDisk(Node server) {
    if (canLoseDisk(server)) {
      schedule.recordFault(FaultType.EMPTY_DISK, server, "");
      resetServers.add(server);
      schedule.cutPower(server);
      getDisk(server).erase();
    }
  }

  /** Returns how often a server has got earlier files back. */
  int getRestoreCount() {
    return restoreCount;
  }

  /** Copies the disk now, and returns the action that restores the copy. */
  Runnable prepareRollback(Node server) {
    if (hiddenDirectories.containsKey(server)) {
      return () -> {};
    }
    SimulatedDisk.Snapshot snapshot = getDisk(server).createSnapshot();
    return () -> {
      if (canLoseDisk(server)) {
        schedule.recordFault(FaultType.OLD_DISK, server, "");
        resetServers.add(server);
        schedule.cutPower(server);
        getDisk(server).restore(snapshot);
        restoreCount++;
        getDisk(server).listFiles().stream()
            .filter(ReplicaFiles::isLogReplica)
            .forEach(
                name -> damagedReplicas.add(ReplicaFiles.parseReplica(server.getMachine(), name)));
      }
    };
  }

  /** Corrupts most replicas, mostly in the first bytes of a block, since the rest is padding. */
  void flipBits(Node server) {
    if (hiddenDirectories.containsKey(server)) {
      return;
    }
    schedule.recordFault(FaultType.BIT_FLIPS, server, "");
    List<String> lastCopies = listLastCopies(server);
    for (String name : choices.chooseSubset(ReplicaFiles.listFileNames(server.getMachine()), 0.7)) {
      int length = getDisk(server).readFile(name).length;
      if (length > 0 && !lastCopies.contains(name)) {
        damagedReplicas.add(ReplicaFiles.parseReplica(server.getMachine(), name));
        int blockOffset = (choices.chooseInt(1, length) - 1) & -Disk.BLOCK_BYTES;
        getDisk(server)
            .flipBit(
                name,
                Math.min(length - 1, blockOffset + choices.chooseInt(1, Disk.BLOCK_BYTES) - 1));
      }
    }
  }

  /** Deletes every shard that can be spared on three servers, each during a power loss. */
  void deleteShards(Consumer<Node> powerLoss) {
    for (int count = 0; count < 3; count++) {
      Node server = choices.chooseElement(cluster.getServers());
      if (hiddenDirectories.containsKey(server)) {
        continue;
      }
      powerLoss.accept(server);
      Set<Long> shardIds = new HashSet<>();
      cluster
          .getMetadata()
          .listCodedFiles()
          .forEach(file -> shardIds.addAll(file.getShardIdsList()));
      listLastCopies(server)
          .forEach(
              name ->
                  shardIds.remove(ReplicaFiles.parseReplica(server.getMachine(), name).fileId()));
      ReplicaFiles.deleteReplicas(server.getMachine(), shardIds);
    }
  }

  /** Runs {@code server} on an empty directory for {@code duration}, as after a failed mount. */
  void mountEmptyDirectory(Node server, Duration duration) {
    if (tryHideDirectory(FaultType.UNMOUNTED_DISK, server, duration)) {
      getDisk(server).erase();
      // Discarding the last copy of a file that was written meanwhile would be the operator's loss.
      schedule.scheduleRepair(duration, () -> restoreDirectory(server, listLastCopies(server)));
    }
  }

  /** Runs {@code server} on another cluster's directory, which must keep all its replicas. */
  void mountForeignDirectory(Node server, SimulatedDisk.Snapshot content, Duration duration) {
    if (tryHideDirectory(FaultType.FOREIGN_DISK, server, duration)) {
      getDisk(server).restore(content);
      List<String> expectedNames = ReplicaFiles.listFinalNames(server.getMachine());
      schedule.scheduleRepair(
          duration,
          () -> {
            ViolationError.checkInvariant(
                server.isRetired()
                    || ReplicaFiles.listFinalNames(server.getMachine()).equals(expectedNames),
                Kind.FOREIGN_CLUSTER,
                "%s changed the replicas of another cluster",
                server);
            restoreDirectory(server, List.of());
          });
    }
  }

  private boolean tryHideDirectory(FaultType type, Node server, Duration duration) {
    if (hiddenDirectories.containsKey(server) || schedule.isHealed()) {
      return false;
    }
    schedule.recordFault(type, server, " duration=" + duration);
    resetServers.add(server);
    server.getMachine().cutPower();
    hiddenDirectories.put(
        server,
        new HiddenDirectory(
            getDisk(server).createSnapshot(),
            ReplicaFiles.listReplicas(server.getMachine()),
            type == FaultType.FOREIGN_DISK));
    schedule.scheduleRepair(choices.chooseDuration(1, 500), server::start);
    return true;
  }

  private void restoreDirectory(Node server, List<String> keptFileNames) {
    HiddenDirectory hidden = requireNonNull(hiddenDirectories.remove(server));
    if (!server.isRetired()) {
      restoreCount++;
      LOG.info("Restoring the directory of {}, plus {}", server, keptFileNames);
      SimulatedDisk.Snapshot substitute = getDisk(server).createSnapshot();
      server.getMachine().cutPower();
      SimulatedDisk.Snapshot content = hidden.content.withFilesOf(substitute, keptFileNames);
      // The hidden directory may have been new, and replicas are accepted only beside an identity.
      getDisk(server)
          .restore(
              keptFileNames.isEmpty()
                  ? content
                  : content.withFilesOf(substitute, List.of("identity")));
      server.start();
    }
  }

  private boolean canLoseDisk(Node server) {
    return !server.isRetired()
        && !hiddenDirectories.containsKey(server)
        && listLastCopies(server).isEmpty();
  }

  /**
   * Returns the names of the needed files on {@code server} that the other servers cannot replace.
   */
  private List<String> listLastCopies(Node server) {
    Set<Long> safeFileIds = new HashSet<>();
    for (Node other : cluster.getServers()) {
      if (other != server) {
        findIntactReplicas(other).forEach(replica -> safeFileIds.add(replica.fileId()));
      }
    }
    // A shard of a file that is not committed yet is never redundant, because its file is unknown.
    Set<Long> redundantShardIds = new HashSet<>();
    Set<Long> requiredShardIds = new HashSet<>();
    for (FileInfo file : cluster.getMetadata().listCodedFiles()) {
      long safeCount = file.getShardIdsList().stream().filter(safeFileIds::contains).count();
      (safeCount >= 6 ? redundantShardIds : requiredShardIds).addAll(file.getShardIdsList());
      cluster.getCounts().add("check.coded_file.at_last_six_shards", safeCount == 6 ? 1 : 0);
    }
    safeFileIds.addAll(Sets.difference(redundantShardIds, requiredShardIds));
    return ReplicaFiles.listFileNames(server.getMachine()).stream()
        .filter(
            name -> {
              long fileId = ReplicaFiles.parseReplica(server.getMachine(), name).fileId();
              return !safeFileIds.contains(fileId) && cluster.getMetadata().mayReference(fileId);
            })
        .toList();
  }

  private static SimulatedDisk getDisk(Node server) {
    return server.getMachine().getDisk();
  }
}
