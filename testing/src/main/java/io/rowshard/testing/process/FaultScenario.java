package io.rowshard.testing.process;

import static io.rowshard.testing.process.TestCluster.Routing.DIRECT;
import static io.rowshard.testing.process.TestCluster.Routing.PROXIED;

import io.rowshard.testing.process.ReplicaFaults.Damage;
import java.util.function.Consumer;

/**
 * The scenarios of the fault suite. Each injects its faults while the load runs, and returns with
 * the cluster able to recover; {@link FaultRun} then requires recovery and a valid history.
 */
@SuppressWarnings("ImmutableEnumChecker") // The method references have no state.
enum FaultScenario {
  KILL_SERVER(DIRECT, ServerFaults::killServer),
  PAUSE_SERVER(DIRECT, ServerFaults::pauseServer),
  STARVE_SERVER(DIRECT, ServerFaults::starveServer),
  STARVE_SERVER_IN_SHORT_PAUSES(DIRECT, CpuFaults::starveServerInShortPauses),
  STEAL_CPU_OF_ALL_SERVERS(DIRECT, CpuFaults::stealCpuOfAllServers),
  SLOW_DISK(DIRECT, ServerFaults::slowDisk),
  KILL_TWO_SERVERS(DIRECT, ServerFaults::killTwoServers),
  KILL_NEW_OWNER(DIRECT, ServerFaults::killNewOwner),
  KILL_OWNER_WITH_PENDING_RECORDS(DIRECT, PendingWriteFaults::killOwnerWithPendingRecords),
  FAULTS_DURING_RECOVERIES(DIRECT, PendingWriteFaults::interruptRecoveries),
  RESTART_FOLLOWERS_OF_PAUSED_OWNER(DIRECT, ServerFaults::restartFollowersOfPausedOwner),
  EMPTY_SERVER_DISK(DIRECT, ServerFaults::restartWithEmptyDisk),
  OLD_SERVER_DISK(DIRECT, ServerFaults::restartWithOldDisk),
  LOSE_EVERY_DISK_IN_TURN(DIRECT, ServerFaults::loseEveryDiskInTurn),
  KILL_CLUSTER(DIRECT, ServerFaults::killCluster),
  KILL_CLUSTER_WITH_FULL_LOGS(DIRECT, ServerFaults::killClusterWithFullLogs),

  OLD_DISK_AND_TWO_UNMOUNTED(run -> new ReplicaFaults(run).unmountTwoDisks(Damage.OLD_COPY)),
  CORRUPT_LOG_AND_TWO_UNMOUNTED(run -> new ReplicaFaults(run).unmountTwoDisks(Damage.FLIPPED_BIT)),
  OLD_DISK_AND_TWO_EMPTY(run -> new ReplicaFaults(run).emptyTwoDisks(Damage.OLD_COPY)),
  CORRUPT_LOG_AND_TWO_EMPTY(run -> new ReplicaFaults(run).emptyTwoDisks(Damage.FLIPPED_BIT)),
  TWO_OLD_DISKS_AND_PAUSE(run -> new ReplicaFaults(run).pauseTheIntactReplica(Damage.OLD_COPY)),
  TWO_CORRUPT_LOGS_AND_PAUSE(
      run -> new ReplicaFaults(run).pauseTheIntactReplica(Damage.FLIPPED_BIT)),
  LOST_LOG_SEGMENT(run -> new ReplicaFaults(run).loseLogSegment()),
  OLD_DISKS_WITHOUT_COORDINATORS(run -> new ReplicaFaults(run).loseWritesThatMetadataLacks()),
  EMPTY_EACH_DISK_WHEN_HEALTHY(run -> new ReplicaFaults(run).emptyEachDiskWhenHealthy()),
  TWO_CORRUPT_RUNNING_REPLICAS(run -> new ReplicaFaults(run).corruptTwoRunningReplicas()),
  LOST_SHARDS_AND_RACK(run -> new ShardFaults(run).loseShardsAndRack()),

  SLOW_LINKS(PROXIED, NetworkFaults::delayServer),
  LOSSY_LINKS(PROXIED, NetworkFaults::losePackets),
  DROP_REPLIES(PROXIED, NetworkFaults::dropReplies),
  DROP_REPLIES_THEN_KILL(PROXIED, NetworkFaults::dropRepliesThenKill),
  ISOLATE_SERVER(PROXIED, NetworkFaults::isolateServer),
  ISOLATE_SERVER_WITH_CLIENTS(PROXIED, NetworkFaults::isolateServerWithClients),
  RANDOM_PARTITIONS(PROXIED, NetworkFaults::partitionRandomly),

  KILL_ACTIVE_COORDINATOR(DIRECT, CoordinatorFaults::killActiveCoordinator),
  PAUSE_ACTIVE_COORDINATOR(DIRECT, CoordinatorFaults::pauseActiveCoordinator),
  KILL_ALL_COORDINATORS(DIRECT, CoordinatorFaults::killAllCoordinators),
  EMPTY_COORDINATOR_DISK(DIRECT, CoordinatorFaults::restartWithEmptyDisk),
  OLD_COORDINATOR_DISK(DIRECT, CoordinatorFaults::restartWithOldDisk),
  OLD_COORDINATOR_DISK_AFTER_SNAPSHOT(DIRECT, CoordinatorFaults::restoreDiskAfterSnapshot),
  OLD_COORDINATOR_DISK_WITH_NEW_SERVER(DIRECT, CoordinatorFaults::restoreDiskBeforeServerJoined),
  RANDOM_COORDINATOR_FAULTS(DIRECT, CoordinatorFaults::injectRandomFaults),
  RESTART_WITH_60000_RANGES(DIRECT, CoordinatorFaults::restartWithManyRanges),

  CHANGE_TABLES_OF_CUT_OFF_OWNER(PROXIED, TableChangeFaults::changeTablesOfCutOffOwner),
  CHANGE_TABLES_OF_PAUSED_OWNER(DIRECT, TableChangeFaults::changeTablesOfPausedOwner),
  RECREATE_TABLE_OF_IDLE_CLIENT(DIRECT, TableChangeFaults::recreateTableOfIdleClient),
  KILL_DURING_SNAPSHOTS(DIRECT, SnapshotFaults::killDuringSnapshots),
  CLOCKS_AHEAD_IN_PARTITION(PROXIED, ClockFaults::partitionWithClocksAhead),
  CLOCK_BRIEFLY_AHEAD(DIRECT, ClockFaults::advanceClockBriefly),
  CLOCK_BEHIND(DIRECT, ClockFaults::setClockBehind),
  WRITE_AFTER_DEADLINE(PROXIED, ClockFaults::deliverWriteAfterDeadline),
  ROLLING_RESTART(DIRECT, Maintenance::restartEveryNode),
  GROW_AND_DECOMMISSION(DIRECT, Maintenance::growAndDecommission),
  SPLIT_AND_MOVE(DIRECT, Maintenance::splitAndMove),
  KILL_DURING_SPLITS_AND_MOVES(DIRECT, Maintenance::killDuringSplitsAndMoves);

  private final TestCluster.Routing routing;
  private final Consumer<FaultRun> faults;
  private final boolean idle;

  FaultScenario(TestCluster.Routing routing, Consumer<FaultRun> faults) {
    this.routing = routing;
    this.faults = faults;
    this.idle = false;
  }

  /** Creates an {@link #isIdle idle} scenario. */
  FaultScenario(Consumer<FaultRun> faults) {
    this.routing = DIRECT;
    this.faults = faults;
    this.idle = true;
  }

  /**
   * Returns whether the scenario runs on three servers after the load has ended, and verifies its
   * own rows.
   */
  boolean isIdle() {
    return idle;
  }

  TestCluster.Routing getRouting() {
    return routing;
  }

  void injectFaults(FaultRun run) {
    faults.accept(run);
  }
}
