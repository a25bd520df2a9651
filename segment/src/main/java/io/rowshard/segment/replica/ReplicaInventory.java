package io.rowshard.segment.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.rowshard.protocol.cluster.FileIds;
import io.rowshard.protocol.proto.CheckReplicasRequest;
import io.rowshard.protocol.proto.CheckReplicasResponse;
import io.rowshard.protocol.proto.RetiredFiles;
import io.rowshard.runtime.Disk;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.ReplicaName;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells owners and the coordinator which of their files this server holds intact. */
public final class ReplicaInventory {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaInventory.class);
  private static final int LISTED_RUNS_PER_INTERVAL = 10_000;

  private final SegmentContext context;
  private final long incarnation;
  private final LocalDisk disk;
  private final LogReplicaStore logs;
  private final RunReplicaStore runs;
  private final DamagedReplicas damage;

  public ReplicaInventory(
      SegmentContext context,
      long incarnation,
      LocalDisk disk,
      LogReplicaStore logs,
      RunReplicaStore runs,
      DamagedReplicas damage) {
    this.context = context;
    this.incarnation = incarnation;
    this.disk = disk;
    this.logs = logs;
    this.runs = runs;
    this.damage = damage;
  }

  /**
   * Lists the directory periodically. That finds deleted and truncated files long before the scrub
   * reaches them. The interval grows with the number of files, which bounds the listings' share of
   * the CPU.
   */
  public void scheduleListing() {
    int intervalCount = 1 + runs.getRunCount() / LISTED_RUNS_PER_INTERVAL;
    context
        .loop()
        .schedule(
            intervalCount * context.config().checkIntervalNanos(),
            () -> context.loop().observe(inspectDirectory(), listed -> scheduleListing()));
  }

  public CompletableFuture<CheckReplicasResponse> checkReplicas(CheckReplicasRequest request) {
    if (request.getReconfirmCorruption()) {
      runs.clearCorruptionConfirmations();
    }
    return request.getListDirectory()
        ? inspectDirectory().thenApply(listed -> classifyReplicas(request))
        : completedFuture(classifyReplicas(request));
  }

  private CheckReplicasResponse classifyReplicas(CheckReplicasRequest request) {
    CheckReplicasResponse.Builder response =
        CheckReplicasResponse.newBuilder()
            .setIncarnation(incarnation)
            .setDiskFreeBytes(disk.getStatus().freeBytes());
    for (long fileId : request.getFileIdsList()) {
      if (!isIndexed(fileId) || damage.isMissing(fileId)) {
        response.addMissingFileIds(fileId);
      } else if (damage.isCorrupt(fileId)) {
        response.addCorruptFileIds(fileId);
        if (damage.mayBeIntact(fileId)) {
          response.setHasUnconfirmedCorruption(true);
        }
      } else if (logs.isFromEarlierProcess(fileId)) {
        response.addUnverifiedFileIds(fileId);
      }
    }
    return response.build();
  }

  private enum Defect {
    MISSING,
    TRUNCATED,
    INACCESSIBLE
  }

  /** Only a file that is in the index both before and after the listing must be in it. */
  private CompletableFuture<Void> inspectDirectory() {
    Map<ReplicaName, Long> minLengths = new LinkedHashMap<>();
    runs.listNames().forEach(name -> minLengths.put(name, runs.getFileBytes(name)));
    logs.listNames().forEach(name -> minLengths.put(name, logs.getAcknowledgedBytes(name)));
    return context
        .loop()
        .submit(EventLoop.Pool.REPLICA, () -> findDefects(minLengths))
        .thenAccept(this::recordDefects);
  }

  /** Blocks. */
  private ImmutableMap<ReplicaName, Defect> findDefects(Map<ReplicaName, Long> minLengths) {
    Set<String> listedNames;
    try {
      listedNames = new HashSet<>(disk.files.list());
    } catch (IOException e) {
      LOG.warn("Cannot list the data directory: {}", e.toString());
      return Maps.toMap(minLengths.keySet(), name -> Defect.INACCESSIBLE);
    }
    Map<ReplicaName, Defect> defects = new LinkedHashMap<>();
    for (Map.Entry<ReplicaName, Long> entry : minLengths.entrySet()) {
      ReplicaName name = entry.getKey();
      long minLength = entry.getValue();
      if (!listedNames.contains(name.toString())) {
        defects.put(name, Defect.MISSING);
      } else if (minLength > 0) {
        try (Disk.File file = disk.files.open(name.toString(), Disk.Mode.DIRECT)) {
          if (file.getLength() < minLength) {
            defects.put(name, Defect.TRUNCATED);
          }
        } catch (IOException e) {
          defects.put(name, Defect.INACCESSIBLE);
        }
      }
    }
    return ImmutableMap.copyOf(defects);
  }

  private void recordDefects(Map<ReplicaName, Defect> defects) {
    LongSet inaccessibleFileIds = new LongOpenHashSet();
    Maps.filterKeys(defects, name -> isIndexed(name.fileId()))
        .forEach(
            (name, defect) -> {
              switch (defect) {
                case MISSING -> damage.markMissing(name);
                case TRUNCATED ->
                    (name.kind() == ReplicaName.Kind.LOG ? logs : runs)
                        .markCorrupt(name, new IOException(name + " is truncated"));
                case INACCESSIBLE -> inaccessibleFileIds.add(name.fileId());
              }
            });
    damage.setInaccessibleFileIds(inaccessibleFileIds);
    runs.verifyCorruptRuns();
  }

  /**
   * Lists the retired files in the directory, except the runs in the index. All other deletions are
   * then durable. A log replica may have entered the index after the garbage scan.
   *
   * <p>Every recycled file counts, because its name does not identify the run that overwrites it. A
   * purge stops the recycling before each call, so these files run out.
   */
  public CompletableFuture<List<String>> listUndeletedFiles(RetiredFiles retiredFiles) {
    List<ReplicaName> changingNames = runs.getChangingNames();
    return context
        .loop()
        .submit(
            EventLoop.Pool.DELETE,
            () -> {
              List<String> names = disk.files.list();
              disk.files.syncDirectory();
              return Stream.concat(
                      changingNames.stream(),
                      names.stream().map(ReplicaName::parse).filter(Objects::nonNull))
                  .filter(
                      name ->
                          name.kind() == ReplicaName.Kind.RECYCLED
                              || FileIds.isRetired(name.fileId(), retiredFiles))
                  .toList();
            })
        .thenApply(
            names ->
                names.stream()
                    .filter(name -> !runs.hasRun(name.fileId()))
                    .map(ReplicaName::toString)
                    .toList());
  }

  private boolean isIndexed(long fileId) {
    return runs.hasRun(fileId) || logs.getFileIds().contains(fileId);
  }
}
