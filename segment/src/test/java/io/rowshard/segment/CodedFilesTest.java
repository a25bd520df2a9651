package io.rowshard.segment;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.segment.TestCluster.Server;
import io.rowshard.simulator.SimulatedDisk;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner is drained, so that it holds no shard and survives every fault. */
class CodedFilesTest {
  private static final int CELL_BYTES = 20_000;
  private static final int STRIPE_BYTES = 6 * CELL_BYTES;
  private static final byte[] CONTENT = TestLog.createBody(1, 2 * STRIPE_BYTES + 1001);

  private final TestCluster cluster =
      new TestCluster(1, 13, TestCluster.CONFIG.toBuilder().cellBytes(CELL_BYTES).build());
  private final Simulation simulation = cluster.simulation;
  private final Server owner = cluster.getServer(13);
  private final TestLog log = cluster.openLog(owner).warmUp();
  private final RunFiles files = log.writer.getRunFiles();

  CodedFilesTest() {
    owner.publish(info -> info.setState(ServerInfo.State.DRAINING));
  }

  @ParameterizedTest
  @ValueSource(
      ints = {
        5001,
        6 * 4088,
        STRIPE_BYTES - 1,
        STRIPE_BYTES,
        STRIPE_BYTES + 1,
        3 * STRIPE_BYTES + 7
      })
  void readsAnyIntervalWithAndWithoutThreeShards(int length) {
    byte[] content = TestLog.createBody(length, length);
    FileInfo file = write(content);
    assertThat(file.getServerIdsList()).hasSize(9).doesNotHaveDuplicates();
    file.getServerIdsList().forEach(serverId -> cluster.getServer(serverId).restart());
    simulation.runFor(ofSeconds(20));

    verifyIntervals(file, content);
    assertThat(owner.getCounter("reads.reconstructed")).isZero();
    List.of(0, 2, 5).forEach(index -> eraseHolder(file, index));
    verifyIntervals(file, content);
    assertThat(owner.getCounter("reads.reconstructed")).isPositive();
    simulation.runFor(ofSeconds(1));
    assertThat(owner.process.getLiveBufferCount()).isZero();
  }

  @Test
  void anySixShardsYieldTheContentAndFiveDoNot() {
    FileInfo file = write(CONTENT);
    Set<Integer> indexes = Set.of(0, 1, 2, 3, 4, 5, 6, 7, 8);

    for (Set<Integer> absent : Sets.combinations(Sets.newTreeSet(indexes), 3)) {
      assertThat(read(omitShards(file, absent), 0, CONTENT.length)).isEqualTo(CONTENT);
    }
    assertThatThrownBy(() -> read(omitShards(file, Set.of(1, 6, 7, 8)), 0, CONTENT.length))
        .hasCauseInstanceOf(IOException.class)
        .hasMessageContaining("fewer than 6 shards");
    simulation.runFor(ofSeconds(1));
    assertThat(owner.process.getLiveBufferCount()).isZero();
  }

  @Test
  void healthyReadTouchesOneMachine() {
    FileInfo file = write(CONTENT);
    cluster.servers.stream()
        .filter(server -> server != owner && server.serverId != file.getServerIds(2))
        .forEach(server -> server.machine.cutPower());

    assertThat(read(file, 2 * CELL_BYTES, CELL_BYTES))
        .isEqualTo(Arrays.copyOfRange(CONTENT, 2 * CELL_BYTES, 3 * CELL_BYTES));
    assertThat(owner.getCounter("reads.reconstructed") + owner.getCounter("reads.hedged")).isZero();
  }

  @Test
  void foregroundReadDoesNotWaitForPausedHolders() {
    FileInfo file = write(CONTENT);
    List.of(0, 1, 6).forEach(index -> getHolder(file, index).process.pause());
    long startNanos = simulation.getNowNanos();

    assertThat(read(file, 0, 100)).isEqualTo(Arrays.copyOf(CONTENT, 100));
    assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(100));
  }

  @Test
  void repairReplacesOnlyTheDamagedShards() {
    FileInfo file = write(CONTENT);
    eraseHolder(file, 1);
    eraseHolder(file, 7);
    Server corrupt = getHolder(file, 4);
    corrupt.getDisk().flipBit(corrupt.getFileName(file.getShardIds(4)), 5000);
    simulation.runFor(ofSeconds(10));

    FileInfo repaired = repair(file);

    assertThat(Sets.difference(listShardIds(file), listShardIds(repaired)))
        .containsExactlyInAnyOrder(file.getShardIds(1), file.getShardIds(4), file.getShardIds(7));
    assertThat(repaired.getServerIdsList()).doesNotHaveDuplicates();
    assertThat(needsRepair(repaired)).isFalse();
    assertThat(read(omitShards(repaired, Set.of(0, 2, 3)), 0, CONTENT.length)).isEqualTo(CONTENT);
  }

  @Test
  void oneAbsentHolderGetsLongerToReturnThanTwo() {
    FileInfo file = write(CONTENT);
    stopServer(getHolder(file, 0));
    assertThat(needsRepairAfter(file, ofMinutes(2))).isFalse();
    stopServer(getHolder(file, 8));
    assertThat(needsRepairAfter(file, ofMinutes(1))).isTrue();
    FileInfo repaired = repair(file);

    stopServer(getHolder(repaired, 3));
    assertThat(needsRepairAfter(repaired, ofMinutes(9))).isFalse();
    assertThat(needsRepairAfter(repaired, ofMinutes(1))).isTrue();
  }

  @Test
  void fileThatLacksOneOfThreeRacksIsReadableAndIsCopiedOnlyOnceTheRackIsDeclaredLost() {
    setRacks(serverId -> "rack-" + serverId % 3);
    FileInfo file = write(CONTENT);
    List.of(3, 6, 9, 12).forEach(serverId -> stopServer(cluster.getServer(serverId)));

    assertThat(read(file, 0, CONTENT.length)).isEqualTo(CONTENT);
    assertThat(needsRepairAfter(file, ofMinutes(20))).isFalse();
    List.of(3, 6, 9, 12)
        .forEach(
            serverId -> cluster.getServer(serverId).publish(info -> info.setDeclaredLost(true)));
    assertThat(needsRepair(file)).isTrue();
    assertThat(files.createShardRepair(file)).isNull();
  }

  @Test
  void fileThatLacksTheOnlyMachineOfARackIsCopiedAfterTheLongDelay() {
    setRacks(serverId -> "rack-" + serverId);
    FileInfo file = write(CONTENT);
    cluster.servers.stream()
        .filter(server -> !file.getServerIdsList().contains(server.serverId))
        .forEach(server -> server.publish(info -> info.setLive(false)));
    stopServer(getHolder(file, file.getServerIds(0) == owner.serverId ? 1 : 0));

    assertThat(needsRepairAfter(file, ofMinutes(9))).isFalse();
    assertThat(needsRepairAfter(file, ofMinutes(2))).isTrue();
    assertThat(files.createShardRepair(file)).isNull();
  }

  @Test
  void shardsSpreadOverAllServersWithAtMostThreeInARack() {
    setRacks(serverId -> serverId <= 6 ? "large" : "rack-" + serverId % 2);
    Set<Integer> holderIds = new HashSet<>();
    for (int count = 0; count < 20; count++) {
      List<Integer> serverIds = write(new byte[CELL_BYTES]).getServerIdsList();
      assertThat(serverIds).hasSize(9).filteredOn(serverId -> serverId <= 6).hasSize(3);
      holderIds.addAll(serverIds);
    }
    assertThat(holderIds).hasSize(12);
  }

  @Test
  void holdersAreChosenByFreeSpace() {
    for (Server server : cluster.servers) {
      server
          .getDisk()
          .setCapacityBytes(
              server.serverId == 1 ? 200L << 20 : server.serverId == 2 ? 100L << 30 : 2L << 30);
    }
    simulation.runFor(ofSeconds(2));
    Multiset<Integer> holderIds = HashMultiset.create();

    for (int count = 0; count < 100; count++) {
      FileInfo file = write(new byte[CELL_BYTES]);
      assertThat(files.needsRepair(file)).isFalse();
      simulation.runFor(ofMillis(200));
      holderIds.addAll(file.getServerIdsList());
    }

    // A uniform choice gives each server 75 shards.
    assertThat(holderIds.count(1)).isLessThan(30);
    assertThat(holderIds.count(2)).isGreaterThan(90);
  }

  @Test
  void redundancyCountsIntactReplicasAndShardsOnLiveServers() {
    FileInfo coded = write(CONTENT);
    assertThat(files.getRedundancy(coded)).isEqualTo(3);
    stopServer(getHolder(coded, 0));
    eraseHolder(coded, 1);
    simulation.runFor(ofSeconds(20));
    assertThat(needsRepair(coded)).isTrue();
    assertThat(files.getRedundancy(coded)).isOne();

    FileInfo replicated = writeReplicated(new byte[100]);
    assertThat(files.getRedundancy(replicated)).isEqualTo(2);
    stopServer(getHolder(replicated, 2));
    assertThat(files.getRedundancy(replicated)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {STRIPE_BYTES - 1, STRIPE_BYTES})
  void repairCodesItsCopyFromOneStripeOn(int length) {
    RunFiles.Writer writer = files.createWriter(RunFiles.WriteClass.REPAIR);

    FileInfo file = simulation.await(writer.finish(toBuffer(CONTENT, 0, length)));

    assertThat(Replicas.isCoded(file)).isEqualTo(length == STRIPE_BYTES);
    assertThat(read(file, 0, length)).isEqualTo(Arrays.copyOf(CONTENT, length));
  }

  @Test
  void newLabelsThatBreakTheRuleMoveShards() {
    FileInfo file = write(CONTENT);
    List<Integer> sameRack = file.getServerIdsList().subList(0, 5);
    setRacks(serverId -> sameRack.contains(serverId) ? "shared" : "");

    assertThat(files.isDamaged(file)).isFalse();
    FileInfo repaired = repair(file);

    assertThat(
            repaired.getServerIdsList().stream()
                .collect(groupingBy(sameRack::contains, counting())))
        .containsEntry(true, 3L);
    assertThat(read(repaired, 0, CONTENT.length)).isEqualTo(CONTENT);
  }

  @Test
  void fileIsReplicatedIfItIsSmallOrLacksMachinesOrRacks() {
    assertThat(files.canCode(writeReplicated(new byte[CELL_BYTES / 4]))).isFalse();

    setRacks(serverId -> "rack-" + serverId % 2);
    FileInfo file = writeReplicated(CONTENT);
    assertThat(files.canCode(file)).isFalse();
    setRacks(serverId -> "");
    assertThat(files.canCode(file)).isTrue();

    for (int serverId = 1; serverId <= 5; serverId++) {
      cluster.getServer(serverId).publish(info -> info.setMachine("shared"));
    }
    assertThat(files.canCode(writeReplicated(CONTENT))).isFalse();
  }

  @Test
  void failedHolderFailsTheFileWhoseShardsAreProtectedUntilItIsClosed() {
    long floor = log.writer.getFileIdFloor();
    RunFiles.Writer writer = files.createWriter(RunFiles.WriteClass.CODED);
    simulation.await(writer.append(toBuffer(CONTENT, 0, CONTENT.length)));
    simulation.runFor(ofSeconds(1));
    cluster.servers.stream()
        .filter(server -> Arrays.stream(server.service.listFiles()).anyMatch(id -> id == floor + 8))
        .findFirst()
        .orElseThrow()
        .getDisk()
        .setCapacityBytes(1);

    CompletableFuture<FileInfo> file = writer.finish(toBuffer(CONTENT, 0, CONTENT.length));
    assertThatThrownBy(() -> simulation.await(file)).hasCauseInstanceOf(IOException.class);
    assertThat(log.writer.getFileIdFloor()).isEqualTo(floor);
    writer.close();
    simulation.runFor(ofSeconds(1));

    assertThat(log.writer.getFileIdFloor()).isGreaterThanOrEqualTo(floor + 9);
    assertThat(owner.process.getLiveBufferCount()).isZero();
  }

  @Test
  void fileFailsIfAHolderIsDecommissionedDuringItsWrite() {
    RunFiles.Writer writer = files.createWriter(RunFiles.WriteClass.CODED);
    simulation.await(writer.append(toBuffer(CONTENT, 0, CONTENT.length)));
    for (Server server : cluster.servers.subList(0, 7)) {
      server.publish(info -> info.setState(ServerInfo.State.DECOMMISSIONED));
    }

    CompletableFuture<FileInfo> file = writer.finish(toBuffer(CONTENT, 0, 1));

    assertThatThrownBy(() -> simulation.await(file))
        .hasCauseInstanceOf(IOException.class)
        .hasMessageContaining("decommissioned");
  }

  @Test
  void repairDoesNotStoreAResponseThatWasCorruptedInTransit() {
    FileInfo file = write(CONTENT);
    eraseHolder(file, 1);
    simulation.runFor(ofSeconds(10));
    simulation
        .getNetwork()
        .setFrameFilter(
            (source, target, frame) ->
                source == getHolder(file, 0).machine
                        && target == owner.machine
                        && frame.remaining() > 1000
                    ? Verdict.FLIP_BIT
                    : Verdict.DELIVER);

    FileInfo repaired = repair(file);

    simulation.getNetwork().setFrameFilter(null);
    assertThat(read(repaired, 0, CONTENT.length)).isEqualTo(CONTENT);
  }

  @Test
  void backgroundReadWaitsForAHolderThatWasLateButAvoidsOneThatFailed() {
    FileInfo replicated = writeReplicated(new byte[100]);
    Server holder = cluster.getServer(replicated.getServerIds(0));
    FileInfo file = write(CONTENT);
    while (!file.getServerIdsList().subList(0, 6).contains(holder.serverId)) {
      file = write(CONTENT);
    }
    holder.process.pause();
    read(replicated, 0, 100);
    holder.process.resume();

    simulation.await(files.read(file, 0, CONTENT.length, Priority.BACKGROUND)).release();
    assertThat(owner.getCounter("reads.reconstructed")).isZero();

    holder.process.pause();
    simulation.await(files.read(file, 0, CONTENT.length, Priority.BACKGROUND)).release();
    assertThat(owner.getCounter("reads.failed")).isOne();
  }

  private void verifyIntervals(FileInfo file, byte[] content) {
    assertThat(read(file, 0, content.length)).isEqualTo(content);
    assertThat(read(file, content.length - 1, 1)).containsExactly(content[content.length - 1]);
    for (int count = 0; count < 20; count++) {
      int start = simulation.getRandom().nextInt(content.length);
      int end = simulation.getRandom().nextInt(start, Math.min(content.length, start + 30_000) + 1);
      assertThat(read(file, start, end - start)).isEqualTo(Arrays.copyOfRange(content, start, end));
    }
  }

  /** Replaces some shard IDs with ones that no server has. */
  private static FileInfo omitShards(FileInfo file, Set<Integer> indexes) {
    FileInfo.Builder builder = file.toBuilder();
    indexes.forEach(index -> builder.setShardIds(index, index));
    return builder.build();
  }

  private static Set<Long> listShardIds(FileInfo file) {
    return Set.copyOf(file.getShardIdsList());
  }

  private Server getHolder(FileInfo file, int index) {
    return cluster.getServer(file.getServerIds(index));
  }

  private void eraseHolder(FileInfo file, int index) {
    SimulatedDisk disk = getHolder(file, index).getDisk();
    getHolder(file, index).restart(disk::erase);
  }

  private static void stopServer(Server server) {
    server.machine.cutPower();
    server.publish(info -> info.setLive(false));
  }

  private void setRacks(IntFunction<String> rackByServerId) {
    for (Server server : cluster.servers) {
      server.publish(info -> info.setRack(rackByServerId.apply(server.serverId)));
    }
  }

  private boolean needsRepair(FileInfo file) {
    return needsRepairAfter(file, ofSeconds(1));
  }

  /** The first call starts the checks and the delays. */
  private boolean needsRepairAfter(FileInfo file, Duration delay) {
    boolean unused = files.needsRepair(file);
    simulation.runFor(delay);
    return files.needsRepair(file);
  }

  private FileInfo repair(FileInfo file) {
    assertThat(needsRepair(file)).isTrue();
    RunFiles.ShardRepair repair = files.createShardRepair(file);
    FileInfo repaired = simulation.await(repair.start());
    repair.close();
    return repaired;
  }

  private FileInfo writeReplicated(byte[] content) {
    FileInfo file = write(content);
    assertThat(Replicas.isCoded(file)).isFalse();
    assertThat(file.getServerIdsList()).hasSize(3);
    assertThat(read(file, 0, content.length)).isEqualTo(content);
    return file;
  }

  private FileInfo write(byte[] content) {
    RunFiles.Writer writer = files.createWriter(RunFiles.WriteClass.CODED);
    int offset = 0;
    while (offset < content.length && simulation.getRandom().nextInt(8) > 0) {
      int length = Math.min(content.length - offset, simulation.getRandom().nextInt(70_000));
      simulation.await(writer.append(toBuffer(content, offset, length)));
      offset += length;
    }
    FileInfo file =
        simulation.await(writer.finish(toBuffer(content, offset, content.length - offset)));
    writer.close();
    return file;
  }

  private ByteBuf toBuffer(byte[] content, int offset, int length) {
    return owner
        .process
        .getNetwork()
        .getAllocator()
        .ioBuffer(length)
        .writeBytes(content, offset, length);
  }

  private byte[] read(FileInfo file, int offset, int length) {
    ByteBuf content = simulation.await(files.read(file, offset, length, Priority.FOREGROUND));
    byte[] bytes = ByteBufUtil.getBytes(content);
    content.release();
    return bytes;
  }
}
