package io.rowshard.segment;

import static io.rowshard.segment.format.RunFormat.CONTENT_BYTES;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.ServerInfo.State;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.segment.TestCluster.Server;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.simulator.SimulatedDisk.Snapshot;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes, reads and health checks of runs. Durations are in the simulator's virtual time. */
class RunFilesTest {
  private static final byte[] CONTENT = TestLog.createBody(1, 200_000);

  private final TestCluster cluster = new TestCluster(5);
  private final Simulation simulation = cluster.simulation;
  private final Server owner = cluster.getServer(1);
  private TestLog log = cluster.openLog(owner).warmUp();
  private RunFiles files = log.writer.getRunFiles();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, CONTENT_BYTES, CONTENT_BYTES + 1, 4 * CONTENT_BYTES, 9_000_000})
  void readsAnyRangeAfterAllMachinesLosePower(int length) {
    byte[] content = TestLog.createBody(length, length);
    FileInfo file = write(content);
    assertThat(file.getServerIdsList()).hasSize(3).doesNotHaveDuplicates().contains(1);
    assertThat(owner.process.getLiveBufferCount()).isZero();

    cluster.servers.forEach(Server::restart);
    reopenLog();

    assertThat(read(file, 0, length)).isEqualTo(content);
    RandomGenerator random = simulation.getRandom();
    for (int i = 0; i < 20; i++) {
      int start = random.nextInt(length + 1);
      int end = random.nextInt(start, Math.min(length, start + 20_000) + 1);
      assertThat(read(file, start, end - start)).isEqualTo(Arrays.copyOfRange(content, start, end));
    }
    assertThat(owner.getCounter("reads.failed")).isZero();
    assertThat(cluster.servers).allMatch(server -> server.process.getLiveBufferCount() == 0);
  }

  private long healthVersion = -1;

  @Test
  void abandonsAPausedReplicaOnceAndThenAvoidsIt() {
    cluster.getServer(3).process.pause();
    long startNanos = simulation.getNowNanos();

    int failureCount = 0;
    for (int i = 0; i < 8; i++) {
      CompletableFuture<FileInfo> file = startWrite(CONTENT);
      simulation.runUntil(file::isDone);
      failureCount += file.isCompletedExceptionally() ? 1 : 0;
    }

    assertThat(failureCount).isEqualTo(1);
    assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos)).isLessThan(ofMillis(500));
  }

  @Test
  void waitsForALateReplicaThatNoServerCanReplace() {
    cluster.getServer(4).publish(info -> info.setLive(false));
    cluster.getServer(5).publish(info -> info.setLive(false));
    cluster.getServer(3).getDisk().setExtraLatency(ofMillis(400));

    assertThat(write(CONTENT).getServerIdsList()).containsExactlyInAnyOrder(1, 2, 3);
  }

  @Test
  void protectsAnOpenFileAndDeletesAnAbandonedOne() {
    long floor = log.writer.getFileIdFloor();
    RunFiles.Writer writer = files.createWriter(RunFiles.WriteClass.FLUSH);
    simulation.await(writer.append(toBuffer(CONTENT, 0, CONTENT.length)));
    write(CONTENT);
    assertThat(log.writer.getFileIdFloor()).isEqualTo(floor);
    assertThat(owner.service.listFiles()).contains(floor);

    writer.close();
    simulation.runFor(ofSeconds(1));

    assertThat(log.writer.getFileIdFloor()).isEqualTo(floor + 2);
    for (Server server : cluster.servers) {
      assertThat(server.getDisk().listFiles())
          .noneMatch(name -> name.startsWith(ReplicaName.formatId(floor)));
    }
  }

  @Test
  void failsWritesAfterTheLogIsClosed() {
    CompletableFuture<FileInfo> file = startWrite(CONTENT);

    log.writer.close();

    assertThatThrownBy(() -> simulation.await(file)).hasCauseInstanceOf(IOException.class);
    assertThatThrownBy(() -> write(CONTENT)).hasCauseInstanceOf(IOException.class);
  }

  @Test
  void readsPastCorruptReplicasAndAsksForRepair() {
    FileInfo file = write(CONTENT);
    corrupt(file, 0);
    corrupt(file, 1);

    assertThat(read(file, 0, CONTENT.length)).isEqualTo(CONTENT);
    assertThat(files.needsRepair(file)).isTrue();

    corrupt(file, 2);
    assertThatThrownBy(() -> read(file, 0, CONTENT.length))
        .cause()
        .isInstanceOf(IOException.class)
        .hasMessageContaining("wrong checksum in block 24");
  }

  @Test
  void hedgesAReadFromAStalledDisk() {
    FileInfo file = write(CONTENT);
    owner.getDisk().setExtraLatency(ofSeconds(2));

    for (int i = 0; i < 5; i++) {
      simulation.await(files.read(file, 0, 100, Priority.FOREGROUND), ofMillis(30)).release();
    }
    simulation.runFor(ofSeconds(10));

    assertThat(owner.getCounter("reads.hedged")).isEqualTo(1);
    assertThat(owner.process.getLiveBufferCount()).isZero();
  }

  @Test
  void readsFromAnUnresponsiveHolderFailAtOnceUntilItResponds() {
    FileInfo written = write(CONTENT);
    Server holder = cluster.getServer(written.getServerIds(1));
    FileInfo file =
        written.toBuilder().clearServerIds().addServerIds(written.getServerIds(1)).build();
    holder.process.pause();
    assertThatThrownBy(() -> read(file, 0, 100)).hasMessageContaining("made no progress");

    for (int i = 0; i < 20; i++) {
      CompletableFuture<ByteBuf> read = files.read(file, 0, 100, Priority.FOREGROUND);
      simulation.runFor(ofMillis(900));
      assertThat(read).isCompletedExceptionally();
    }
    holder.process.resume();
    simulation.runFor(ofMillis(100));

    assertThat(read(file, 0, CONTENT.length)).isEqualTo(CONTENT);
  }

  @Test
  void stopsHedgingWhenAllHoldersAreSlow() {
    FileInfo file = write(CONTENT);
    cluster.servers.forEach(server -> server.getDisk().setExtraLatency(ofMillis(100)));

    for (int i = 0; i < 100; i++) {
      simulation.await(files.read(file, 0, 100, Priority.FOREGROUND)).release();
    }

    assertThat(owner.getCounter("reads.hedged")).isLessThan(20);
  }

  @Test
  void findsCorruptionThatNoReadMeets() {
    FileInfo file = write(CONTENT);
    assertThat(needsRepairWithin(file, ofSeconds(10))).isFalse();

    corrupt(file, 2);

    assertThat(needsRepairWithin(file, ofSeconds(10))).isTrue();
  }

  @Test
  void findsAReplicaMissingFromAnOldDiskButNotAfterAPlainRestart() {
    List<Snapshot> oldDisks =
        cluster.servers.stream().map(server -> server.getDisk().createSnapshot()).toList();
    FileInfo file = write(CONTENT);
    Server holder = cluster.getServer(file.getServerIds(1));
    holder.restart();
    assertThat(needsRepairWithin(file, ofSeconds(5))).isFalse();

    holder.restart(() -> holder.getDisk().restore(oldDisks.get(holder.serverId - 1)));

    assertThat(needsRepairWithin(file, ofSeconds(1))).isTrue();
  }

  @Test
  void asksForRepairOnlyAfterAHolderStaysDown() {
    FileInfo file = write(CONTENT);
    cluster.getServer(file.getServerIds(1)).publish(info -> info.setLive(false));

    assertThat(needsRepairWithin(file, ofSeconds(55))).isFalse();
    assertThat(needsRepairWithin(file, ofSeconds(10))).isTrue();
  }

  @Test
  void healthVersionOfAnIntactFileChangesOnlyWithTheCheckInterval() {
    FileInfo file = write(CONTENT);
    long firstVersion = files.getHealthVersion();

    assertThat(needsRepairWithin(file, ofSeconds(10))).isFalse();

    assertThat(files.getHealthVersion()).isEqualTo(firstVersion + 5);
  }

  @Test
  void asksForRepairWhenAHolderIsDecommissioned() {
    FileInfo file = write(CONTENT);
    assertThat(needsRepairWithin(file, ofSeconds(1))).isFalse();

    cluster.getServer(file.getServerIds(2)).publish(info -> info.setState(State.DECOMMISSIONING));

    assertThat(needsRepairWithin(file, Duration.ofMillis(1))).isTrue();
  }

  @Test
  void refusesRunsButNotGroupsUntilAFullDiskHasSpaceAgain() {
    FileInfo file = write(TestLog.createBody(1, 3_000_000));
    for (Server server : cluster.servers) {
      server.getDisk().setCapacityBytes(server.getDisk().getUsedBytes() * 51 / 50);
    }
    simulation.runFor(ofSeconds(2));
    assertThat(owner.service.getDiskStatus().full()).isTrue();
    assertThatThrownBy(() -> write(CONTENT)).hasMessageContaining("the disk is full");
    log.commitGroups(10);
    cluster.servers.forEach(server -> server.publish(info -> info.setDiskFull(true)));
    assertThat(files.isClusterFull()).isTrue();

    for (int serverId : file.getServerIdsList()) {
      cluster.getServer(serverId).service.deleteFile(file.getFileId());
    }
    simulation.runFor(ofSeconds(2));
    for (Server server : cluster.servers) {
      server.publish(info -> info.setDiskFull(server.service.getDiskStatus().full()));
    }

    assertThat(files.isClusterFull()).isFalse();
    assertThat(write(CONTENT).getServerIdsList())
        .containsExactlyInAnyOrderElementsOf(file.getServerIdsList());
  }

  @Test
  void writesRunsToHalfOfTheReserveOnlyWhenTheClusterIsFull() {
    cluster.getServer(1).publish(info -> info.setDiskFull(true));
    assertThat(write(CONTENT).getServerIdsList()).doesNotContain(1);

    for (Server server : cluster.servers) {
      server.getDisk().setCapacityBytes(server.getDisk().getUsedBytes() * 100 / 91);
      server.publish(info -> info.setDiskFull(true));
    }
    simulation.runFor(ofSeconds(2));

    assertThat(cluster.servers).allMatch(server -> server.service.getDiskStatus().full());
    assertThat(write(new byte[100]).getLength()).isEqualTo(100);
    assertThatThrownBy(() -> write(CONTENT)).hasMessageContaining("the disk is full");
  }

  @Test
  void mergeThatDoesNotFitLeavesNoDiskFull() {
    for (Server server : cluster.servers) {
      server.getDisk().setCapacityBytes(server.getDisk().getUsedBytes() + 2_000_000);
    }
    simulation.runFor(ofSeconds(2));
    RunFiles.Writer merge = files.createWriter(RunFiles.WriteClass.MERGE);

    assertThatThrownBy(
            () -> simulation.await(writeChunks(merge, TestLog.createBody(1, 3_000_000), 0)))
        .hasMessageContaining("the disk is full");

    assertThat(cluster.servers).noneMatch(server -> server.service.getDiskStatus().full());
  }

  private void reopenLog() {
    log = cluster.openLog(owner);
    files = log.writer.getRunFiles();
  }

  private FileInfo write(byte[] content) {
    return simulation.await(startWrite(content));
  }

  private CompletableFuture<FileInfo> startWrite(byte[] content) {
    RunFiles.Writer writer = files.createWriter(RunFiles.WriteClass.FLUSH);
    return writeChunks(writer, content, 0).whenComplete((file, failure) -> writer.close());
  }

  private CompletableFuture<FileInfo> writeChunks(
      RunFiles.Writer writer, byte[] content, int offset) {
    int length = Math.min(content.length - offset, simulation.getRandom().nextInt(40_000));
    ByteBuf chunk = toBuffer(content, offset, length);
    return length == 0 && offset == content.length
        ? writer.finish(chunk)
        : writer
            .append(chunk)
            .thenCompose(writable -> writeChunks(writer, content, offset + length));
  }

  private ByteBuf toBuffer(byte[] content, int offset, int length) {
    return owner.process.getNetwork().getAllocator().ioBuffer().writeBytes(content, offset, length);
  }

  private byte[] read(FileInfo file, int offset, int length) {
    ByteBuf content = simulation.await(files.read(file, offset, length, Priority.BACKGROUND));
    byte[] bytes = ByteBufUtil.getBytes(content);
    content.release();
    return bytes;
  }

  private void corrupt(FileInfo file, int replicaIndex) {
    Server holder = cluster.getServer(file.getServerIds(replicaIndex));
    holder.getDisk().flipBit(holder.getFileName(file.getFileId()), 100_000);
  }

  /** Calls {@code needsRepair} only after a change of the health version, as a range does. */
  private boolean needsRepairWithin(FileInfo file, Duration timeout) {
    return simulation.tryRunUntil(
        () -> {
          long previousVersion = healthVersion;
          healthVersion = files.getHealthVersion();
          return healthVersion != previousVersion && files.needsRepair(file);
        },
        timeout);
  }
}
