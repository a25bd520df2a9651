package io.rowshard.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.protocol.proto.LogManifest;
import io.rowshard.protocol.proto.ReplicaId;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.segment.FencedLog.ReplayFilter;
import io.rowshard.segment.TestCluster.Server;
import io.rowshard.segment.format.GroupFormat;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * A log and its record in metadata. Each group has one record of {@link #RANGE_ID}, whose body is
 * derived from the group's LSN, between records that a recovery of that range must not return.
 */
final class TestLog implements ReplicatedLog.Listener {
  static final long RANGE_ID = 7;
  static final int EPOCH = 3;
  private static final Duration METADATA_LATENCY = Duration.ofMillis(3);

  final Server owner;
  final SegmentService.Writer writer;
  final ReplicatedLog log;
  LogManifest manifest = LogManifest.getDefaultInstance();
  long lastLsn;
  long committedLsn;
  long maxCommitNanos;
  boolean fenced;
  boolean metadataAvailable = true;
  List<SegmentInfo> acceptedSegments = List.of();
  int manifestCommitCount;

  private final TestCluster cluster;
  private final Simulation simulation;
  private final SimulatedProcess process;
  private final int logId;
  private final List<CompletableFuture<Void>> pendingRegistrations = new ArrayList<>();
  private final List<ReplicaId> lostReplicas = new ArrayList<>();
  private LogManifest pendingManifest;
  private boolean closed;

  TestLog(TestCluster cluster, Server owner, int logId) {
    this.cluster = cluster;
    this.simulation = cluster.simulation;
    this.owner = owner;
    this.process = owner.process;
    this.logId = logId;
    this.writer = owner.service.openWriter(owner.serverId, logId, this);
    this.log = writer.getLog();
  }

  @Override
  public CompletableFuture<Void> registerManifest(LogManifest newManifest, boolean urgent) {
    pendingManifest = newManifest;
    CompletableFuture<Void> registration = new CompletableFuture<>();
    pendingRegistrations.add(registration);
    if (pendingRegistrations.size() == 1) {
      simulation.schedule(METADATA_LATENCY, this::commitManifest);
    }
    return registration;
  }

  @Override
  public void onFenced() {
    assertThat(closed).as("the log is closed when it is fenced").isTrue();
    fenced = true;
  }

  void append(int bodyBytes) {
    long lsn = ++lastLsn;
    long startNanos = simulation.getNowNanos();
    ByteBuf group = process.getNetwork().getAllocator().ioBuffer();
    addRecord(group, RANGE_ID + 1, EPOCH, lsn, 0);
    addRecord(group, RANGE_ID, EPOCH, lsn, bodyBytes);
    addRecord(group, RANGE_ID, EPOCH - 1, lsn, 0);
    Runnable onCommit =
        () -> {
          assertThat(lsn).isEqualTo(++committedLsn);
          maxCommitNanos = Math.max(maxCommitNanos, simulation.getNowNanos() - startNanos);
        };
    assertThat(log.append(group, onCommit)).isEqualTo(lsn);
  }

  /** Appends groups one at a time, and waits for each. */
  void commitGroups(int groupCount) {
    for (int i = 0; i < groupCount; i++) {
      append(1000);
      awaitCommit();
    }
  }

  void awaitCommit() {
    simulation.runUntil(() -> committedLsn == lastLsn);
  }

  /** Commits one group, and waits until all spares are registered and pre-written. */
  TestLog warmUp() {
    commitGroups(1);
    simulation.runFor(Duration.ofSeconds(1));
    maxCommitNanos = 0;
    return this;
  }

  CompletableFuture<Void> confirmOwnership() {
    CompletableFuture<Void> confirmation = new CompletableFuture<>();
    log.confirmOwnership(() -> confirmation.complete(null));
    return confirmation;
  }

  /** Returns the segment that holds the first group. */
  SegmentInfo getFirstSegment() {
    for (SegmentInfo segment : manifest.getSegmentsList()) {
      Server holder = getHolders(segment).get(0);
      String name = holder.getFileName(segment.getFileId());
      ByteBuffer file = ByteBuffer.wrap(holder.getDisk().readFile(name));
      GroupFormat.Header header =
          assertDoesNotThrow(() -> GroupFormat.readHeader(file, ReplicaName.parse(name)));
      if (header != null && header.lsn() == 1) {
        return segment;
      }
    }
    throw new AssertionError("no segment starts with lsn=1");
  }

  /** Returns the servers of {@code segment}; the owner is the first if it is one of them. */
  List<Server> getHolders(SegmentInfo segment) {
    return segment.getReplicasList().stream()
        .map(SegmentReplica::getServerId)
        .map(cluster::getServer)
        .toList();
  }

  void declareReplicasLost(Server server) {
    for (SegmentInfo segment : manifest.getSegmentsList()) {
      lostReplicas.add(
          ReplicaId.newBuilder()
              .setFileId(segment.getFileId())
              .setServerId(server.serverId)
              .build());
    }
  }

  /** Closes the log in metadata, without telling its owner. */
  LogInfo close() {
    closed = true;
    return LogInfo.newBuilder()
        .setLogId(logId)
        .setServerId(owner.serverId)
        .setClosed(true)
        .setManifest(manifest)
        .addAllLostReplicas(lostReplicas)
        .addAllAcceptedSegmentIds(acceptedSegments.stream().map(SegmentInfo::getFileId).toList())
        .build();
  }

  /** Returns the LSNs of the recovered records, after checking their content. */
  CompletableFuture<List<Long>> recover(Server server, long flushedLsn) {
    return server
        .service
        .openLog(close(), flushedLsn)
        .thenCompose(
            fenced ->
                fenced.readRecords(
                    List.of(new ReplayFilter(RANGE_ID, EPOCH, flushedLsn)), byteCount -> true))
        .thenApply(ranges -> verifyRecords(ranges.get(0).listAll()));
  }

  /** Checks that a recovery returns consecutive groups, and among them every committed one. */
  void assertRecoverable(Server server) {
    assertComplete(simulation.await(recover(server, 0)));
  }

  void assertComplete(List<Long> recoveredLsns) {
    long baseLsn = manifest.getReleasedLsn();
    long endLsn = baseLsn + recoveredLsns.size();
    assertThat(recoveredLsns)
        .isEqualTo(LongStream.rangeClosed(baseLsn + 1, endLsn).boxed().toList());
    assertThat(endLsn).isBetween(committedLsn, lastLsn);
  }

  private void commitManifest() {
    if (closed) {
      return;
    }
    if (!metadataAvailable) {
      simulation.schedule(Duration.ofMillis(50), this::commitManifest);
      return;
    }
    manifest = pendingManifest;
    manifestCommitCount++;
    List<CompletableFuture<Void>> registrations = List.copyOf(pendingRegistrations);
    pendingRegistrations.clear();
    process.execute(() -> registrations.forEach(registration -> registration.complete(null)));
  }

  private static void addRecord(ByteBuf group, long rangeId, int epoch, long lsn, int bodyBytes) {
    int offset = LogRecords.begin(group, rangeId, epoch);
    group.writeLong(lsn).writeBytes(createBody(lsn, bodyBytes));
    LogRecords.end(group, offset);
  }

  private static List<Long> verifyRecords(List<ByteBuf> buffers) {
    List<Long> lsns = new ArrayList<>();
    for (ByteBuf records : buffers) {
      while (records.isReadable()) {
        lsns.add(
            verifyRecord(records.readSlice(LogRecords.getLength(records, records.readerIndex()))));
      }
    }
    return lsns;
  }

  private static long verifyRecord(ByteBuf record) {
    assertThat(LogRecords.getRangeId(record, 0)).isEqualTo(RANGE_ID);
    assertThat(LogRecords.getEpoch(record, 0)).isEqualTo(EPOCH);
    ByteBuf body = record.slice().skipBytes(LogRecords.HEADER_BYTES);
    long lsn = body.readLong();
    assertThat(ByteBufUtil.getBytes(body)).isEqualTo(createBody(lsn, body.readableBytes()));
    return lsn;
  }

  /**
   * Returns random bytes. For an even {@code seed}, half of them are zeros, so that they compress.
   */
  static byte[] createBody(long seed, int byteCount) {
    byte[] body = new byte[byteCount];
    new SplittableRandom(seed).nextBytes(body);
    if (seed % 2 == 0) {
      Arrays.fill(body, byteCount / 2, byteCount, (byte) 0);
    }
    return body;
  }
}
