package io.rowshard.segment.writer;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.segment.ReplicatedLog;
import io.rowshard.segment.RunFiles;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.segment.SegmentService;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.peer.CopysetRotation;
import io.rowshard.segment.peer.ShardPlacement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One log, and the runs that its server writes while the log is open. */
public final class ReplicatedFileWriter implements SegmentService.Writer {
  private final SegmentContext context;
  private final WriterContext writer;
  private final RunReader runReader;
  private final ReplicaHealthMonitor healthMonitor;
  private final ShardPlacement shardPlacement;
  private final CopysetRotation copysetRotation;
  private final ShardRepairPolicy shardRepairPolicy;
  private final LogWriter log;
  private final RunFiles runFiles = new ReplicatedRunFiles();
  private final LatenessPolicy latenessPolicy;
  private final SuspectProber suspectProber;
  private final List<RunWriter> runWriters = new ArrayList<>();
  private final FlushFailures flushFailures;
  private final ReadFailures readFailures;
  private boolean closed;

  public ReplicatedFileWriter(
      SegmentContext context, WriterContext writer, ReplicatedLog.Listener listener) {
    this.context = context;
    this.writer = writer;
    this.flushFailures = new FlushFailures(context);
    this.healthMonitor = new ReplicaHealthMonitor(context, writer.peers(), writer.placement());
    this.runReader = new RunReader(context, writer.peers(), writer.placement(), healthMonitor);
    this.latenessPolicy = new LatenessPolicy(context.config().lateLogNanos());
    this.readFailures = new ReadFailures(context, runReader, healthMonitor);
    this.shardPlacement =
        new ShardPlacement(
            writer.placement(), healthMonitor::getFreeBytes, context.loop().getRandom());
    this.copysetRotation = new CopysetRotation(writer.placement(), healthMonitor::getFreeBytes);
    this.shardRepairPolicy =
        new ShardRepairPolicy(context.config(), writer.placement(), shardPlacement, healthMonitor);
    this.log = new LogWriter(context, writer, healthMonitor, latenessPolicy, listener);
    this.suspectProber = new SuspectProber(context, writer, latenessPolicy);
  }

  @Override
  public ReplicatedLog getLog() {
    return log;
  }

  @Override
  public RunFiles getRunFiles() {
    return runFiles;
  }

  @Override
  public long getFileIdFloor() {
    return writer.fileIds().getFloor();
  }

  @Override
  public long getIoStallNanos() {
    long diskStallNanos =
        context.scheduler().getOldestOperationNanos() - context.config().rpcTimeoutNanos();
    return Math.max(diskStallNanos, flushFailures.getStallNanos());
  }

  @Override
  public void recordDiskProbe(long delayNanos) {
    suspectProber.recordDiskProbe(delayNanos);
  }

  @Override
  public Set<Long> takeUnreachableFileIds() {
    return readFailures.takeFileIds();
  }

  @Override
  public boolean areFlushesFailing() {
    return flushFailures.hasLastingFailure();
  }

  public boolean areReadsFailing() {
    return readFailures.isFailing();
  }

  @Override
  public void close() {
    closed = true;
    log.close();
    readFailures.close();
    suspectProber.close();
    runWriters.forEach(ReplicatedFileWriter::abortRun);
  }

  /** Reacts to a change of the live servers. */
  public void maintainSegments() {
    log.maintainSegments();
  }

  public boolean isBlockedByOtherRacks() {
    return log.isBlockedByOtherRacks()
        || (flushFailures.hasLastingFailure()
            && writer.placement().areOtherRacksUnusable(flushFailures.getFirstFailureNanos()));
  }

  public boolean isClosed() {
    return closed;
  }

  private static void abortRun(RunWriter runWriter) {
    runWriter.abort(new IOException("the log that the run belongs to is closed"));
  }

  private final class ReplicatedRunFiles implements RunFiles {
    @Override
    public RunFiles.Writer createWriter(WriteClass writeClass) {
      SegmentConfig config = context.config();
      return switch (writeClass) {
        case RECOVERY, FLUSH, MERGE, RECLAMATION -> createRunWriter(writeClass);
        case CODED -> createCodedWriter(WriteClass.MERGE, config.getMinCodedBytes());
        case REPAIR -> createCodedWriter(WriteClass.REPAIR, config.getStripeBytes());
      };
    }

    private CodedWriter createCodedWriter(WriteClass writeClass, int minCodedBytes) {
      return new CodedWriter(
          context, shardPlacement, minCodedBytes, () -> createRunWriter(writeClass));
    }

    private RunWriter createRunWriter(WriteClass writeClass) {
      RunWriter runWriter =
          new RunWriter(
              context,
              writer,
              writeClass,
              latenessPolicy,
              copysetRotation::chooseRotation,
              runWriters::remove);
      runWriters.add(runWriter);
      if (writeClass.isFlush()) {
        flushFailures.observeFlush(runWriter.getResult());
      }
      if (closed) {
        abortRun(runWriter);
      }
      return runWriter;
    }

    @Override
    public CompletableFuture<ByteBuf> read(
        FileInfo file, long offset, int length, Priority priority) {
      return runReader
          .read(file, offset, length, priority)
          .whenComplete(
              (content, failure) -> {
                if (failure != null) {
                  readFailures.recordFailure(file, offset);
                }
              });
    }

    @Override
    public boolean needsRepair(FileInfo file) {
      return Replicas.isCoded(file)
          ? shardRepairPolicy.needsRepair(file)
          : healthMonitor.needsRepair(file);
    }

    @Override
    public long getHealthVersion() {
      return healthMonitor.getVersion();
    }

    @Override
    public boolean isDamaged(FileInfo file) {
      return Replicas.isCoded(file)
          ? shardRepairPolicy.isDamaged(file)
          : healthMonitor.isDamaged(file);
    }

    @Override
    public int getRedundancy(FileInfo file) {
      return healthMonitor.getRedundancy(file);
    }

    @Override
    public boolean isConfirmedReadable(FileInfo file) {
      return healthMonitor.isConfirmedReadable(file);
    }

    @Override
    public @Nullable ShardRepair createShardRepair(FileInfo file) {
      if (!Replicas.isCoded(file)) {
        return null;
      }
      SortedMap<Integer, SegmentReplica> holders = shardRepairPolicy.planRepair(file);
      return holders.isEmpty()
          ? null
          : new ShardRepairer(
              context,
              runReader.getShardReader(),
              file,
              holders,
              () -> createRunWriter(WriteClass.REPAIR));
    }

    @Override
    public boolean canMove(FileInfo file, List<Integer> serverIds) {
      return !isDamaged(file)
          && Replicas.isSafeMove(file, serverIds, writer.placement().getTopology())
          && Replicas.listWrittenIndexes(file, serverIds).stream()
              .allMatch(index -> writer.placement().isPreferred(serverIds.get(index)));
    }

    @Override
    public RunFiles.Writer createMoveWriter(List<Integer> serverIds) {
      RunWriter runWriter = createRunWriter(WriteClass.MERGE);
      runWriter.setHolders(serverIds.stream().map(writer.placement()::getReplica).toList());
      return runWriter;
    }

    @Override
    public ShardRepair createShardMove(FileInfo file, List<Integer> serverIds) {
      SortedMap<Integer, SegmentReplica> holders = new TreeMap<>();
      Replicas.listWrittenIndexes(file, serverIds)
          .forEach(
              index -> holders.put(index, writer.placement().getReplica(serverIds.get(index))));
      return new ShardRepairer(
          context,
          runReader.getShardReader(),
          file,
          holders,
          () -> createRunWriter(WriteClass.MERGE));
    }

    @Override
    public boolean canCode(FileInfo file) {
      return !Replicas.isCoded(file)
          && file.getLength() >= context.config().getMinCodedBytes()
          && !shardPlacement.chooseHolders().isEmpty();
    }

    @Override
    public boolean isClusterFull() {
      return writer.placement().isClusterFull();
    }
  }
}
