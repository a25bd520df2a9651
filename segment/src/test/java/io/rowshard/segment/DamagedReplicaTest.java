package io.rowshard.segment;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.CheckReplicasRequest;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Disk;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.TestCluster.Server;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.simulator.SimulatedDisk.Operation;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a holder reports about a damaged run replica, and when its owner repairs the run. */
class DamagedReplicaTest {
  private static final byte[] CONTENT = TestLog.createBody(1, 12_000);

  /** No periodic check or scrub runs during a test. */
  private final TestCluster cluster =
      new TestCluster(
          1, 5, TestCluster.CONFIG.toBuilder().checkIntervalNanos(ofHours(1).toNanos()).build());

  private final Simulation simulation = cluster.simulation;
  private final SimulatedProcess auditor = simulation.addMachine("auditor").startProcess();
  private final Server holder = cluster.getServer(1);
  private final RunFiles files = cluster.openLog(holder).warmUp().writer.getRunFiles();
  private final FileInfo file =
      simulation.await(
          files.createWriter(RunFiles.WriteClass.FLUSH).finish(Unpooled.wrappedBuffer(CONTENT)));
  private final String fileName = holder.getFileName(file.getFileId());

  @Test
  void replicaIsCorruptAfterAnInputOutputError() {
    failOneRead();

    assertThat(isReportedCorrupt()).isTrue();
    assertThat(files.needsRepair(file)).isTrue();
  }

  @Test
  void replicaStaysCorruptAfterARestart() {
    holder.getDisk().flipBit(fileName, 5_000);
    readRun();

    holder.restart();

    assertThat(isReportedCorrupt()).isTrue();
    simulation.runFor(ofSeconds(10));
    assertThat(isReportedCorrupt()).isTrue();
  }

  @Test
  void failedWriteOfTheMarkerIsRetried() {
    holder.getDisk().flipBit(fileName, 5_000);
    holder.getDisk().setInterceptor((operation, name) -> operation == Operation.CREATE);
    readRun();
    holder.getDisk().setInterceptor(null);
    simulation.runFor(ofSeconds(10));

    holder.restart();

    assertThat(isReportedCorrupt()).isTrue();
  }

  @Test
  void replicaIsIntactOnceANewProcessHasReadAllOfIt() {
    failOneRead();

    holder.restart();
    simulation.runFor(ofSeconds(10));

    assertThat(isReportedCorrupt()).isFalse();
    assertThat(holder.getDisk().listFiles()).filteredOn(this::belongsToRun).containsOnly(fileName);
  }

  @Test
  void deletionOfACorruptReplicaLeavesNoFile() {
    failOneRead();

    holder.service.deleteFile(file.getFileId());
    simulation.runFor(ofSeconds(1));

    assertThat(holder.getDisk().listFiles()).noneMatch(this::belongsToRun);
  }

  @Test
  void truncatedReplicaIsCorrupt() {
    ByteBuffer firstBlock =
        ByteBuffer.wrap(holder.getDisk().readFile(fileName), 0, Disk.BLOCK_BYTES);
    holder.getDisk().deleteFile(fileName);
    simulation.await(
        holder.process.submit(
            EventLoop.Pool.READ,
            () -> {
              try (Disk.File replica =
                  holder.process.getDisk().create(fileName, Disk.Mode.BUFFERED)) {
                replica.write(0, firstBlock);
              }
              return fileName;
            }));

    assertThat(isReportedCorrupt()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"LIST", "OPEN"})
  void replicaIsCorruptWhileItIsInaccessible(Operation failingOperation) {
    holder.getDisk().setInterceptor((operation, name) -> operation == failingOperation);
    assertThat(isReportedCorrupt()).isTrue();

    holder.getDisk().setInterceptor(null);
    assertThat(isReportedCorrupt()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void runWithTwoReplicasOnOneMachineNeedsRepair(int rackCount) {
    cluster.servers.forEach(server -> server.publish(info -> info.setRack("rack1")));
    cluster.getServer(file.getServerIds(2)).publish(info -> info.setRack("rack" + rackCount));
    assertThat(files.needsRepair(file)).isFalse();

    for (int serverId : file.getServerIdsList().subList(0, 2)) {
      cluster.getServer(serverId).publish(info -> info.setMachine("shared"));
    }

    assertThat(files.needsRepair(file)).isTrue();
  }

  @Test
  void runOfAFailedServerNeedsRepairAfterTheDelayWithoutAnEviction() {
    cluster.getServer(file.getServerIds(2)).publish(info -> info.setFailed(true));
    assertThat(files.needsRepair(file)).isFalse();

    simulation.runFor(ofSeconds(61));

    assertThat(files.needsRepair(file)).isTrue();
  }

  private void failOneRead() {
    holder.getDisk().setInterceptor((operation, name) -> operation == Operation.READ);
    readRun();
    holder.getDisk().setInterceptor(null);
  }

  /** Reads the local replica first, and another one after its failure. */
  private void readRun() {
    simulation.await(files.read(file, 0, CONTENT.length, RunFiles.Priority.BACKGROUND)).release();
    simulation.runFor(ofSeconds(1));
  }

  private boolean belongsToRun(String name) {
    return name.startsWith(ReplicaName.formatId(file.getFileId()));
  }

  private boolean isReportedCorrupt() {
    CheckReplicasRequest request =
        CheckReplicasRequest.newBuilder()
            .addFileIds(file.getFileId())
            .setListDirectory(true)
            .build();
    RpcChannel channel =
        new RpcChannel(
            auditor, auditor.getNetwork(), holder.machine.getAddress(TestCluster.PEER_PORT));
    return simulation
        .await(channel.call(Methods.CHECK_REPLICAS, request, ofSeconds(10).toNanos()))
        .getCorruptFileIdsList()
        .contains(file.getFileId());
  }
}
