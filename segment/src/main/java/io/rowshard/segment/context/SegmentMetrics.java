package io.rowshard.segment.context;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** The counters of this module. */
public final class SegmentMetrics {
  public final Counter syncs;
  public final Counter logBytes;
  public final Counter barriers;
  public final Counter lateSwitches;
  public final Counter failureSwitches;
  public final Counter recycledFiles;
  public final Counter authoritativeLengths;
  public final Counter quorumLengths;
  public final Counter loadedSegments;
  public final Counter recoveredBytes;
  public final Counter runBytes;
  public final Counter failedRunWrites;
  public final Counter hedgedReads;
  public final Counter failedReads;
  public final Counter corruptReplicas;
  public final Counter scrubbedBytes;

  private final MeterRegistry registry;

  public SegmentMetrics(MeterRegistry registry) {
    this.registry = registry;
    syncs = register("syncs", "Synced writes of groups to local log replicas");
    logBytes = register("log.bytes", "Bytes written to local log replicas, with padding");
    barriers = register("log.barriers", "Barriers sent to confirm ownership");
    lateSwitches = register("log.switches.late", "Switches to a spare after a late replica");
    failureSwitches = register("log.switches.failed", "Segments left after a replica was lost");
    recycledFiles = register("log.recycled", "Log replicas that reused a file");
    authoritativeLengths =
        register("recovery.authoritative", "Unsealed segments measured by a running replica");
    quorumLengths = register("recovery.quorum", "Unsealed segments measured by restarted replicas");
    loadedSegments = register("recovery.loads", "Local log replicas read for recoveries");
    recoveredBytes = register("recovery.bytes", "Bytes of records fetched for replay");
    runBytes = register("run.bytes", "Bytes written to local run replicas");
    failedRunWrites = register("run.writes.failed", "Runs abandoned for a late or failed replica");
    hedgedReads = register("reads.hedged", "Reads that asked another replica after a delay");
    failedReads = register("reads.failed", "Reads that one replica failed");
    corruptReplicas = register("corrupt.replicas", "Local replicas found corrupt");
    scrubbedBytes = register("scrub.bytes", "Bytes of local run replicas verified by the scrub");
  }

  private Counter register(String name, String description) {
    return Counter.builder("rowshard.segment." + name).description(description).register(registry);
  }
}
