package io.rowshard.segment;

import static io.rowshard.runtime.Disk.BLOCK_BYTES;
import static io.rowshard.segment.format.RunFormat.CONTENT_BYTES;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.cluster.FileIds;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RetiredFiles;
import io.rowshard.segment.TestCluster.Server;
import io.rowshard.simulator.SimulatedDisk;
import io.rowshard.simulator.SimulatedDisk.Operation;
import io.rowshard.simulator.Simulation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs that overwrite the files of deleted ones. Each of the three servers holds every run. */
class RecycledRunFilesTest {
  private static final RetiredFiles ALL_FILES =
      RetiredFiles.newBuilder().setLastLogId(1_000).build();

  private TestCluster cluster;
  private Simulation simulation;
  private Server holder;
  private SimulatedDisk disk;
  private RunFiles files;

  private void start(long seed, int runChunkBytes) {
    cluster =
        new TestCluster(
            seed,
            3,
            TestCluster.CONFIG.toBuilder()
                .runChunkBytes(runChunkBytes)
                .checkIntervalNanos(ofSeconds(30).toNanos())
                .build());
    simulation = cluster.simulation;
    holder = cluster.getServer(1);
    disk = holder.getDisk();
    openLog();
  }

  private void start() {
    start(1, 16 << 10);
  }

  @ParameterizedTest
  @CsvSource({
    // Blocks of the old run, of the new run and of its file, and the KiB of a request.
    "40, 39, 40, 512",
    "40, 36, 40, 512",
    "40, 36, 40, 16",
    "40, 40, 41, 512",
    "40, 30, 31, 512",
    "40, 0, 1, 16",
    "40, 1, 2, 16",
    "2, 300, 301, 16",
    "1024, 1024, 1025, 4096"
  })
  void runReplacesAllOldBytesAndSurvivesTheLossOfItsRename(
      int oldCount, int newCount, int expectedFileCount, int chunkKibibytes) {
    start(1, chunkKibibytes << 10);
    byte[] oldContent = new byte[oldCount * CONTENT_BYTES];
    Arrays.fill(oldContent, (byte) 0x5A);
    deleteRun(writeRun(oldContent));
    byte[] content = new byte[newCount * CONTENT_BYTES];
    Arrays.fill(content, (byte) 1);

    FileInfo file = writeRun(content);
    loseRenames();
    assertThat(listRecycledNames()).hasSize(1);
    restartCluster();

    assertThat(readRun(file)).isEqualTo(content);
    byte[] stored = disk.readFile(holder.getFileName(file.getFileId()));
    assertThat(stored).hasSize(expectedFileCount * BLOCK_BYTES);
    assertThat(Arrays.copyOfRange(stored, newCount * BLOCK_BYTES, stored.length - 24))
        .containsOnly(0);
    assertThat(cluster.sumCounter("reads.failed")).isZero();
  }

  @Test
  void runTakesTheFileWhoseLengthFits() {
    start(1, 512 << 10);
    List<FileInfo> oldRuns =
        List.of(writeBlocks(64), writeBlocks(70), writeBlocks(200), writeBlocks(3));
    oldRuns.forEach(this::deleteRun);
    long usedBytes = disk.getUsedBytes();

    writeBlocks(64);

    assertThat(disk.getUsedBytes()).isEqualTo(usedBytes);
    assertThat(holder.getCounter("run.recycled")).isOne();
  }

  @Test
  void deletedRunDoesNotReturnFromItsRecycledFile() {
    start();
    deleteRun(writeBlocks(2));
    FileInfo described = writeBlocks(2);
    deleteRun(described);
    assertThat(listRecycledNames()).hasSize(1);

    restartCluster();

    assertThat(holder.service.listFiles()).doesNotContain(described.getFileId());
    assertThat(listRecycledNames()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"OPEN", "READ", "RENAME"})
  void unrecoverableFileIsKeptAndRetried(Operation failingOperation) {
    start();
    deleteRun(writeBlocks(2));
    FileInfo file = writeBlocks(2);
    loseRenames();
    disk.setInterceptor(
        (operation, name) -> operation == failingOperation && name.endsWith(".recycled"));
    restartCluster();
    simulation.runFor(ofSeconds(100));
    assertThat(holder.service.listFiles()).doesNotContain(file.getFileId());
    List<String> names = listRecycledNames();
    assertThat(names).hasSize(1);
    holder.service.stopRecycling();

    disk.setInterceptor(null);
    simulation.runFor(ofSeconds(61));

    assertThat(holder.service.listFiles()).contains(file.getFileId());
    // The garbage scan of that purge has missed the run.
    assertThat(simulation.await(holder.service.listUndeletedFiles(ALL_FILES))).containsAll(names);
  }

  @Test
  void uploadCreatesAFileIfAnotherProgramHasDeletedTheRecycledOne() {
    start();
    deleteRun(writeBlocks(2));
    listRecycledNames().forEach(disk::deleteFile);

    FileInfo file = writeBlocks(2);
    loseRenames();

    assertThat(holder.getFileName(file.getFileId())).endsWith(".run");
  }

  @Test
  void abandonedUploadDeletesItsRecycledFile() {
    start();
    deleteRun(writeBlocks(2));
    RunFiles.Writer writer = files.createWriter(RunFiles.WriteClass.FLUSH);
    simulation.await(writer.append(Unpooled.wrappedBuffer(new byte[100_000])));
    assertThat(holder.getCounter("run.recycled")).isOne();

    writer.close();
    simulation.runFor(ofSeconds(1));

    assertThat(listRunNames()).isEmpty();
  }

  @Test
  void unusedFilesExpire() {
    start();
    deleteRun(writeBlocks(2));
    assertThat(listRecycledNames()).hasSize(1);

    simulation.runFor(ofSeconds(32));

    assertThat(listRunNames()).isEmpty();
  }

  @Test
  void poolIsBoundedInFilesAndBytes() {
    start();
    List<FileInfo> runs = LongStream.range(0, 300).mapToObj(index -> writeBlocks(1)).toList();
    runs.subList(0, 200).forEach(run -> holder.service.deleteFile(run.getFileId()));
    simulation.runFor(ofSeconds(1));
    runs.subList(200, 300).forEach(run -> holder.service.deleteFile(run.getFileId()));
    simulation.runFor(ofSeconds(1));
    assertThat(listRunNames()).hasSize(128);

    disk.setCapacityBytes(80L * 50 * BLOCK_BYTES);
    simulation.runFor(ofSeconds(3));

    assertThat(listRunNames()).hasSize(50);
  }

  @Test
  void fillingDiskGetsTheSpaceOfDeletedRuns() {
    start();
    FileInfo first = writeBlocks(1);
    FileInfo second = writeBlocks(1);
    deleteRun(first);
    assertThat(listRecycledNames()).hasSize(1);

    disk.setCapacityBytes(disk.getUsedBytes() * 100 / 82);
    simulation.runFor(ofSeconds(3));
    deleteRun(second);

    assertThat(holder.service.getDiskStatus().full()).isFalse();
    assertThat(listRunNames()).isEmpty();
  }

  @Test
  void largeCorruptAndInheritedRunsAreNotRecycled() {
    start();
    FileInfo inherited = writeBlocks(2);
    restartCluster();
    FileInfo corrupt = writeBlocks(2);
    disk.flipBit(holder.getFileName(corrupt.getFileId()), 10);
    readRun(corrupt);

    List.of(inherited, corrupt, writeBlocks(1025)).forEach(this::deleteRun);

    assertThat(listRunNames()).isEmpty();
  }

  @Test
  void nothingIsRecycledBeforeTheFinalization() {
    start();
    cluster.clusterVersion = ClusterVersion.V1;

    deleteRun(writeBlocks(2));

    assertThat(listRunNames()).isEmpty();
  }

  @Test
  void purgeRemovesIdleRenamingQueuedAndFutureFiles() {
    start();
    List<FileInfo> runs = LongStream.range(0, 4).mapToObj(index -> writeBlocks(2)).toList();
    deleteRun(runs.get(0));
    disk.setExtraLatency(ofMillis(100));
    holder.service.deleteFile(runs.get(1).getFileId());
    simulation.runFor(ofMillis(1));
    holder.service.deleteFile(runs.get(2).getFileId());

    holder.service.stopRecycling();
    deleteRun(runs.get(3));
    simulation.runFor(ofSeconds(2));

    assertThat(listRunNames()).isEmpty();
  }

  /** The name of the file is that of a run which is newer than the purge. */
  @Test
  void purgeWaitsForTheRecycledFileOfADelayedUpload() {
    start();
    RunFiles.Writer delayedWriter = files.createWriter(RunFiles.WriteClass.MERGE);
    holder.service.stopRecycling();
    FileInfo laterRun = writeBlocks(2);
    int logId = FileIds.getLogId(laterRun.getFileId());
    RetiredFiles retiredFiles =
        RetiredFiles.newBuilder()
            .setLastLogId(logId)
            .putRetainedFileIds(logId, laterRun.getFileId())
            .build();
    deleteRun(laterRun);
    simulation.await(delayedWriter.append(Unpooled.wrappedBuffer(new byte[100_000])));
    assertThat(holder.getCounter("run.recycled")).isOne();
    List<String> names = listRecycledNames();
    disk.setInterceptor((operation, name) -> operation == Operation.DELETE);

    holder.service.refuseWrites(retiredFiles);
    holder.service.stopRecycling();
    delayedWriter.close();
    simulation.runFor(ofMillis(100));

    assertThat(listRecycledNames()).hasSize(1).isEqualTo(names);
    assertThat(simulation.await(holder.service.listUndeletedFiles(retiredFiles)))
        .containsAll(names);
    disk.setInterceptor(null);
    simulation.runFor(ofSeconds(5));
    assertThat(simulation.await(holder.service.listUndeletedFiles(retiredFiles)))
        .doesNotContainAnyElementsOf(names);
  }

  static LongStream getSeeds() {
    return LongStream.rangeClosed(1, 40);
  }

  /** All machines lose power at one disk operation, with torn writes, amid disk errors. */
  @ParameterizedTest
  @MethodSource("getSeeds")
  void everyReplicaOfAnAcknowledgedRunSurvivesPowerLosses(long seed) {
    start(seed, 16 << 10);
    RandomGenerator random = simulation.getRandom();
    Map<FileInfo, byte[]> liveRuns = new LinkedHashMap<>();
    long recycledCount = 0;
    for (int round = 0; round < 5; round++) {
      int[] remainingCount = {random.nextInt(50, 400)};
      disk.setInterceptor(
          (operation, name) -> {
            if (--remainingCount[0] == 0) {
              cluster.servers.forEach(server -> server.machine.cutPower());
            }
            return operation != Operation.READ
                && !name.endsWith(".log")
                && random.nextInt(150) == 0;
          });
      while (holder.process.isAlive()) {
        byte[] content = TestLog.createBody(random.nextInt(), random.nextInt(60_000));
        CompletableFuture<FileInfo> file = startWrite(content);
        simulation.runUntil(() -> file.isDone() || !holder.process.isAlive());
        if (file.isDone() && !file.isCompletedExceptionally()) {
          liveRuns.put(file.join(), content);
        }
        if (holder.process.isAlive() && liveRuns.size() > 2 && random.nextInt(5) > 0) {
          FileInfo victim = new ArrayList<>(liveRuns.keySet()).get(liveRuns.size() - 2);
          liveRuns.remove(victim);
          cluster.servers.forEach(server -> server.service.deleteFile(victim.getFileId()));
        }
      }
      recycledCount += cluster.sumCounter("run.recycled");
      disk.setInterceptor(null);
      restartCluster();
      liveRuns.forEach(
          (file, content) -> {
            assertThat(readRun(file)).isEqualTo(content);
            assertThat(cluster.servers)
                .allSatisfy(
                    server -> assertThat(server.service.listFiles()).contains(file.getFileId()));
          });
      assertThat(cluster.sumCounter("reads.failed")).isZero();
    }
    assertThat(recycledCount).isPositive();
  }

  private void openLog() {
    files = cluster.openLog(holder).warmUp().writer.getRunFiles();
    simulation.runFor(ofSeconds(1));
  }

  private void loseRenames() {
    for (Server server : cluster.servers) {
      server.getDisk().setTearing(false);
      server.machine.cutPower();
    }
  }

  private void restartCluster() {
    cluster.servers.forEach(Server::restart);
    openLog();
  }

  private CompletableFuture<FileInfo> startWrite(byte[] content) {
    RunFiles.Writer writer = files.createWriter(RunFiles.WriteClass.FLUSH);
    return writer
        .finish(Unpooled.wrappedBuffer(content))
        .whenComplete((file, failure) -> writer.close());
  }

  private FileInfo writeRun(byte[] content) {
    return simulation.await(startWrite(content));
  }

  private FileInfo writeBlocks(int blockCount) {
    return writeRun(TestLog.createBody(blockCount, blockCount * CONTENT_BYTES));
  }

  private void deleteRun(FileInfo file) {
    cluster.servers.forEach(server -> server.service.deleteFile(file.getFileId()));
    simulation.runFor(ofMillis(100));
  }

  private byte[] readRun(FileInfo file) {
    ByteBuf content =
        simulation.await(files.read(file, 0, (int) file.getLength(), RunFiles.Priority.BACKGROUND));
    byte[] bytes = ByteBufUtil.getBytes(content);
    content.release();
    return bytes;
  }

  private List<String> listRecycledNames() {
    return disk.listFiles().stream().filter(name -> name.endsWith(".recycled")).toList();
  }

  private List<String> listRunNames() {
    return disk.listFiles().stream()
        .filter(name -> name.matches(".*\\.(run|recycled|partial|corrupt)"))
        .toList();
  }
}
