package io.rowshard.segment.replica;

import com.google.common.collect.Maps;
import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.FenceRequest;
import io.rowshard.protocol.proto.FenceResponse;
import io.rowshard.protocol.proto.FenceResponse.State;
import io.rowshard.protocol.proto.FinalRecord;
import io.rowshard.protocol.proto.ReadSegmentRequest;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Disk;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.EventLoop.Pool;
import io.rowshard.segment.context.IoScheduler;
import io.rowshard.segment.context.IoScheduler.IoClass;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.FinalRecordFile;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.segment.format.ReplicaName.Kind;
import io.rowshard.segment.format.SegmentContent;
import io.rowshard.segment.peer.AppendRequest;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The log replicas on the local disk, of any server's log, and the files kept for recycling. */
public final class LogReplicaStore implements Scrubber.Store {
  private static final Logger LOG = LoggerFactory.getLogger(LogReplicaStore.class);
  private static final int MAX_FREE_FILE_COUNT = 48;

  /** Runs cannot use the space of recycled files, so these take at most this share of a disk. */
  private static final double MAX_FREE_DISK_SHARE = 0.0625;

  /**
   * @param appender null if an earlier process created the file
   * @param finalRecord null unless that process stopped cleanly
   */
  private record Replica(
      ReplicaName name, @Nullable LogAppender appender, @Nullable FinalRecord finalRecord) {
    /** Returns the groups that the replica has acknowledged, or null if they are unknown. */
    @Nullable FinalRecord findAcknowledgedGroups() {
      return appender == null
          ? finalRecord
          : FinalRecord.newBuilder()
              .setFileId(name.fileId())
              .setFirstLsn(appender.getFirstLsn())
              .setLastLsn(appender.getLastLsn())
              .build();
    }
  }

  private record FreeFile(ReplicaName name, long sizeBytes) {}

  private final SegmentContext context;
  private final LocalDisk disk;
  private final DamagedReplicas damage;
  private final SegmentCache cache;
  private final ReplayReader reader;
  private final Long2ObjectLinkedOpenHashMap<Replica> replicas =
      new Long2ObjectLinkedOpenHashMap<>();

  /** The replicas that are being created, and have not been deleted in the meantime. */
  private final LongSet pendingFileIds = new LongOpenHashSet();

  /** The replicas whose blocks may be reused. The others may hold data that has been purged. */
  private final LongSet recyclableFileIds = new LongOpenHashSet();

  private final ArrayDeque<FreeFile> freeFiles = new ArrayDeque<>();
  private boolean prewriting;
  private boolean isStopped;

  public LogReplicaStore(
      SegmentContext context,
      LocalDisk disk,
      DamagedReplicas damage,
      List<ReplicaName> existingFiles) {
    this.context = context;
    this.disk = disk;
    this.damage = damage;
    this.cache = new SegmentCache(context, disk);
    this.reader = new ReplayReader(context, cache, this::markCorrupt);
    Map<Long, FinalRecord> finalRecords = loadFinalRecords(disk.files);
    try {
      FinalRecordFile.allocateFile(disk.files, List.copyOf(finalRecords.values()));
    } catch (IOException e) {
      LOG.warn("A clean stop will need free disk space: {}", e.toString());
    }
    for (ReplicaName name : existingFiles) {
      if (name.kind() == Kind.LOG) {
        replicas.put(name.fileId(), new Replica(name, null, finalRecords.get(name.fileId())));
        recyclableFileIds.add(name.fileId());
      } else if (name.kind() == Kind.FREE) {
        freeFiles.add(new FreeFile(name, context.config().segmentBytes()));
      }
    }
  }

  private static Map<Long, FinalRecord> loadFinalRecords(Disk files) {
    try {
      return Maps.uniqueIndex(FinalRecordFile.readRecords(files), FinalRecord::getFileId);
    } catch (IOException e) {
      LOG.warn("Treating the last stop as a crash: {}", e.getMessage());
      return Map.of();
    }
  }

  /**
   * Refuses all appends from now on, and records what each replica has acknowledged. A later
   * process then answers a fence as this one would.
   */
  public CompletableFuture<Void> stop() {
    isStopped = true;
    List<FinalRecord> records = new ArrayList<>();
    for (Replica replica : replicas.values()) {
      if (replica.appender != null) {
        replica.appender.stop();
      }
      FinalRecord record = replica.findAcknowledgedGroups();
      if (record != null) {
        records.add(record);
      }
    }
    return disk.submit(Pool.LOG, () -> FinalRecordFile.writeRecords(disk.files, records));
  }

  public LongCollection getFileIds() {
    return replicas.keySet();
  }

  /** Returns whether the replica exists, but this process cannot know whether it is complete. */
  boolean isFromEarlierProcess(long fileId) {
    Replica replica = replicas.get(fileId);
    return replica != null && replica.appender == null;
  }

  /** Returns the size of a replica's acknowledged groups, or 0 if this process did not write it. */
  long getAcknowledgedBytes(ReplicaName name) {
    Replica replica = replicas.get(name.fileId());
    return replica == null || replica.appender == null
        ? 0
        : replica.appender.getAcknowledgedBytes();
  }

  @Override
  public List<ReplicaName> listNames() {
    return replicas.values().stream().map(Replica::name).toList();
  }

  @Override
  public long getFileBytes(ReplicaName name) {
    return context.config().segmentBytes();
  }

  /**
   * Verifies, in one part, that a replica still holds every group that it acknowledged. Replicas of
   * earlier processes are skipped: they count as unverified until their logs have released them.
   */
  @Override
  public CompletableFuture<Long> verifyPart(ReplicaName name, long offset) {
    Replica replica = replicas.get(name.fileId());
    LogAppender appender = replica == null ? null : replica.appender;
    if (offset > 0 || appender == null || appender.getLastLsn() == 0) {
      return CompletableFuture.completedFuture(0L);
    }
    long expectedLsn = appender.getLastLsn();
    long byteCount = appender.getGroupBytes();
    return context
        .scheduler()
        .submit(
            IoClass.MAINTENANCE,
            byteCount,
            () -> {
              verifyGroups(name, expectedLsn);
              return byteCount;
            });
  }

  @Override
  public void markCorrupt(ReplicaName name, Throwable cause) {
    if (replicas.containsKey(name.fileId())) {
      damage.markCorrupt(name, cause);
    }
  }

  /** Estimates the size of the replicas and the recycled files. */
  public long estimateStoredBytes() {
    return freeFiles.stream().mapToLong(FreeFile::sizeBytes).sum()
        + replicas.values().stream().mapToLong(this::estimateFileBytes).sum();
  }

  private long estimateFileBytes(Replica replica) {
    LogAppender appender = replica.appender;
    return appender == null ? context.config().segmentBytes() : appender.getFileBytes();
  }

  public CompletableFuture<Empty> create(long fileId) throws IOException {
    if (replicas.containsKey(fileId) || !pendingFileIds.add(fileId)) {
      throw new RpcException(
          Code.ALREADY_EXISTS, "segment " + ReplicaName.formatId(fileId) + " exists");
    }
    ReplicaName name = new ReplicaName(fileId, context.loop().getRandom().nextLong(), Kind.LOG);
    recyclableFileIds.add(fileId);
    ReplicaName freeFile = freeFiles.isEmpty() ? null : freeFiles.removeLast().name();
    if (freeFile != null) {
      context.metrics().recycledFiles.increment();
    }
    return context
        .scheduler()
        .submitForeground(Pool.LOG, () -> createFile(name, freeFile))
        .whenComplete(
            (appender, failure) -> {
              if (failure != null) {
                pendingFileIds.remove(fileId);
                deleteFile(name);
                if (freeFile != null) {
                  disk.deleteFile(freeFile);
                }
              }
            })
        .thenCompose(
            appender -> {
              replicas.put(fileId, new Replica(name, appender, null));
              if (!pendingFileIds.remove(fileId) || isStopped) {
                delete(fileId);
              } else if (!prewriting) {
                prewriteNextFile();
              }
              // A new replica would have no final record.
              return isStopped
                  ? CompletableFuture.failedFuture(
                      new RpcException(Code.UNAVAILABLE, "the holder is stopping"))
                  : CompletableFuture.completedFuture(Empty.getDefaultInstance());
            });
  }

  public CompletableFuture<Empty> append(AppendRequest request) throws IOException {
    return getAppender(request.fileId()).append(request);
  }

  public void cancelAppends(long fileId) throws IOException {
    getAppender(fileId).cancelAppends();
  }

  public void checkWritable(long fileId) throws IOException {
    getAppender(fileId).checkWritable();
  }

  public CompletableFuture<FenceResponse> fence(FenceRequest request) {
    Replica replica = fenceReplica(request.getFileId());
    if (replica == null) {
      return CompletableFuture.completedFuture(createResponse(State.MISSING, 0, 0));
    }
    if (request.getSealed()) {
      return CompletableFuture.completedFuture(createResponse(State.LOWER_BOUND, 0, 0));
    }
    FinalRecord acknowledged = replica.findAcknowledgedGroups();
    if (acknowledged != null && !request.getVerify()) {
      return CompletableFuture.completedFuture(describeAcknowledgedGroups(acknowledged));
    }
    return findExtent(replica.name)
        .thenApply(
            extent ->
                acknowledged != null && extent.lastLsn() >= acknowledged.getLastLsn()
                    ? describeAcknowledgedGroups(acknowledged)
                    : createResponse(State.LOWER_BOUND, extent.firstLsn(), extent.lastLsn()));
  }

  public CompletableFuture<ByteBuf> read(ReadSegmentRequest request) throws IOException {
    Replica replica = fenceReplica(request.getFileId());
    if (replica == null) {
      throw new RpcException(
          Code.NOT_FOUND, "segment " + ReplicaName.formatId(request.getFileId()) + " is missing");
    }
    if (request.getFirstLsn() <= 0 || request.getFirstLsn() > request.getLastLsn()) {
      throw new RpcException(
          Code.INVALID_ARGUMENT,
          "first_lsn=%d must be from 1 to last_lsn=%d"
              .formatted(request.getFirstLsn(), request.getLastLsn()));
    }
    return reader.readPage(replica.name, request);
  }

  /** Deletes a replica now or, if it is being created, as soon as it exists. */
  public void delete(long fileId) {
    pendingFileIds.remove(fileId);
    Replica replica = replicas.remove(fileId);
    if (replica == null) {
      return;
    }
    LogAppender appender = replica.appender;
    if (appender == null) {
      recycleFile(replica);
    } else if (appender.getFileBytes() > 2L * context.config().segmentBytes()) {
      appender.close(() -> deleteFile(replica.name));
    } else {
      appender.close(() -> recycleFile(replica));
    }
  }

  /** Deletes the recycled files, and keeps the present replicas from being recycled. */
  public void stopRecycling() {
    recyclableFileIds.clear();
    freeFiles.forEach(file -> disk.deleteFile(file.name()));
    freeFiles.clear();
  }

  private void deleteFile(ReplicaName name) {
    recyclableFileIds.remove(name.fileId());
    disk.deleteFile(name);
  }

  /** Blocks. The name is durable before any append, so a synced group is never under an old one. */
  private LogAppender createFile(ReplicaName name, @Nullable ReplicaName freeFile)
      throws IOException {
    Disk.File file;
    if (freeFile == null) {
      file = disk.files.create(name.toString(), Disk.Mode.DIRECT_SYNC);
    } else {
      disk.files.rename(freeFile.toString(), name.toString());
      file = disk.files.open(name.toString(), Disk.Mode.DIRECT_SYNC);
    }
    try {
      if (freeFile == null) {
        file.sync();
      }
      disk.files.syncDirectory();
      return new LogAppender(context, disk, name, file, file.getLength());
    } catch (IOException e) {
      try (file) {
        throw e;
      }
    }
  }

  /**
   * Pre-writes new files in small steps, oldest first, which is the order of their use. That
   * doubles the bytes of a log, so a congested or nearly full holder omits it.
   */
  private void prewriteNextFile() {
    IoScheduler scheduler = context.scheduler();
    int byteCount = Math.min(LogAppender.PREWRITE_BYTES, context.config().segmentBytes());
    prewriting =
        disk.hasSurplusBytes(byteCount)
            && !scheduler.isCongested()
            && listUnwrittenAppenders().findAny().isPresent();
    if (prewriting) {
      EventLoop loop = context.loop();
      Runnable next = () -> loop.execute(this::prewriteNextFile);
      loop.observe(
          scheduler.schedule(IoClass.MAINTENANCE, byteCount, this::prewriteIdleFile),
          written -> next.run(),
          failure -> loop.observe(scheduler.awaitProgress(), ended -> next.run()));
    }
  }

  /** Fails at once, and so uses none of the background rate, if each file has a running write. */
  private CompletableFuture<Void> prewriteIdleFile() {
    return listUnwrittenAppenders()
        .filter(appender -> !appender.isWriting())
        .findFirst()
        .map(LogAppender::prewriteFile)
        .orElseGet(
            () ->
                CompletableFuture.failedFuture(
                    new RpcException(Code.UNAVAILABLE, "no idle log replica needs pre-writing")));
  }

  private Stream<LogAppender> listUnwrittenAppenders() {
    return replicas.values().stream()
        .map(Replica::appender)
        .filter(appender -> appender != null && appender.needsPrewrite());
  }

  private boolean canKeepFreeFile() {
    return freeFiles.size() < MAX_FREE_FILE_COUNT
        && (freeFiles.size() + 1.0) * context.config().segmentBytes()
            <= MAX_FREE_DISK_SHARE * disk.getStatus().totalBytes();
  }

  private void recycleFile(Replica replica) {
    ReplicaName name = replica.name;
    // A purge's listing of the directory could miss a file that is being renamed.
    if (!recyclableFileIds.contains(name.fileId()) || !canKeepFreeFile() || disk.isFull()) {
      deleteFile(name);
      return;
    }
    ReplicaName freeFile = name.withKind(Kind.FREE);
    context
        .loop()
        .observe(
            disk.submit(Pool.LOG, () -> disk.files.rename(name.toString(), freeFile.toString())),
            renamed -> {
              if (recyclableFileIds.remove(name.fileId()) && canKeepFreeFile()) {
                freeFiles.addLast(new FreeFile(freeFile, estimateFileBytes(replica)));
              } else {
                disk.deleteFile(freeFile);
              }
            },
            failure -> {
              LOG.warn("Cannot recycle {}: {}", name, failure.toString());
              deleteFile(name);
            });
  }

  private LogAppender getAppender(long fileId) throws RpcException {
    Replica replica = replicas.get(fileId);
    if (replica == null || replica.appender == null) {
      throw new RpcException(
          Code.NOT_FOUND,
          "segment " + ReplicaName.formatId(fileId) + " is not open in this process");
    }
    return replica.appender;
  }

  private @Nullable Replica fenceReplica(long fileId) {
    Replica replica = replicas.get(fileId);
    if (replica != null && replica.appender != null) {
      replica.appender.fence();
    }
    return replica;
  }

  /** Blocks. */
  private void verifyGroups(ReplicaName name, long expectedLsn) throws IOException {
    long lastLsn = cache.readExtent(name).lastLsn();
    if (lastLsn < expectedLsn) {
      throw new IOException(
          "%s is valid up to lsn=%d, expected %d".formatted(name, lastLsn, expectedLsn));
    }
  }

  private CompletableFuture<SegmentContent.Extent> findExtent(ReplicaName name) {
    return cache
        .findExtent(name)
        .whenComplete(
            (extent, failure) -> {
              if (failure != null) {
                markCorrupt(name, failure);
              }
            });
  }

  private static FenceResponse describeAcknowledgedGroups(FinalRecord groups) {
    return createResponse(State.AUTHORITATIVE, groups.getFirstLsn(), groups.getLastLsn());
  }

  private static FenceResponse createResponse(State state, long firstLsn, long lastLsn) {
    return FenceResponse.newBuilder()
        .setState(state)
        .setFirstLsn(firstLsn)
        .setLastLsn(lastLsn)
        .build();
  }
}
