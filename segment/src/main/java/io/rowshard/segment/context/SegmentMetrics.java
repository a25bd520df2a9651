package io.rowshard.segment.context;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Supplier;

/** The counters of this module. */
public final class SegmentMetrics {
  public final Counter syncs;
  public final Counter logBytes;
  public final Counter barriers;
  public final Counter lateSwitches;
  public final Counter slowRolls;
  public final Counter failureSwitches;
  public final Counter recycledFiles;
  public final Counter authoritativeLengths;
  public final Counter quorumLengths;
  public final Counter loadedSegments;
  public final Counter scannedSegments;
  public final Counter recoveredBytes;
  public final Counter runBytes;
  public final Counter recycledRunFiles;
  public final Counter failedRunWrites;
  public final Counter hedgedReads;
  public final Counter failedReads;
  public final Counter codedWrites;
  public final Counter reconstructedReads;
  public final Counter repairedShards;
  public final Counter repairedShardBytes;
  public final Counter corruptReplicas;
  public final Counter scrubbedBytes;

  private final MeterRegistry registry;

  public SegmentMetrics(MeterRegistry registry) {
    this.registry = registry;
    syncs = registerCounter("syncs", "Synced writes of groups to local log replicas");
    logBytes = registerCounter("log.bytes", "Bytes written to local log replicas, with padding");
    barriers = registerCounter("log.barriers", "Barriers sent to confirm ownership");
    slowRolls = registerCounter("log.rolls.slow", "Segments left because a holder is slow");
    lateSwitches = registerCounter("log.switches.late", "Switches to a spare after a late replica");
    failureSwitches =
        registerCounter("log.switches.failed", "Segments left after a replica was lost");
    recycledFiles = registerCounter("log.recycled", "Log replicas that reused a file");
    authoritativeLengths =
        registerCounter(
            "recovery.authoritative",
            "Unsealed segments measured by a running or cleanly stopped replica");
    quorumLengths =
        registerCounter("recovery.quorum", "Unsealed segments measured by replicas that crashed");
    loadedSegments = registerCounter("recovery.loads", "Local log replicas read for recoveries");
    scannedSegments =
        registerCounter(
            "recovery.scans", "Passes over local log replicas, each for all waiting recoveries");
    recoveredBytes =
        registerCounter("recovery.bytes", "Bytes fetched for replay, compressed unless local");
    runBytes = registerCounter("run.bytes", "Bytes written to local run replicas");
    recycledRunFiles = registerCounter("run.recycled", "Run replicas that reused a file");
    failedRunWrites =
        registerCounter("run.writes.failed", "Runs abandoned for a late or failed replica");
    hedgedReads = registerCounter("reads.hedged", "Reads that asked another replica after a delay");
    failedReads = registerCounter("reads.failed", "Reads that one replica failed");
    codedWrites = registerCounter("run.writes.coded", "Runs started as shards");
    reconstructedReads = registerCounter("reads.reconstructed", "Reads computed from six shards");
    repairedShards = registerCounter("shards.repaired", "Shards written by repairs");
    repairedShardBytes =
        registerCounter("shards.repaired.bytes", "Bytes of shards written by repairs");
    corruptReplicas = registerCounter("corrupt.replicas", "Local replicas found corrupt");
    scrubbedBytes = registerCounter("scrub.bytes", "Bytes of local replicas verified by the scrub");
  }

  /** Registers a gauge. {@code tags} alternates between names and values. */
  public void registerGauge(
      String name, String description, Supplier<Number> value, String... tags) {
    Gauge.builder("rowshard.segment." + name, value)
        .description(description)
        .tags(tags)
        .register(registry);
  }

  private Counter registerCounter(String name, String description) {
    return Counter.builder("rowshard.segment." + name).description(description).register(registry);
  }
}
