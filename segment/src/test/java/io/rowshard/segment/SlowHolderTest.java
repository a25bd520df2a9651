package io.rowshard.segment;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.segment.RunFiles.WriteClass;
import io.rowshard.segment.TestCluster.Server;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Slow holders cause no repeated work, and background work yields. Durations are virtual. */
final class SlowHolderTest {
  private static final int MIB = 1 << 20;

  private final TestCluster cluster = new TestCluster(1, 5, SegmentConfig.defaults());
  private final Simulation simulation = cluster.simulation;
  private final TestLog log = cluster.openLog(cluster.getServer(1)).warmUp();

  @Test
  void groupsThatQueueBeyondTheTimeoutAreWrittenOnce() {
    setBandwidth(MIB / 4);

    for (int i = 0; i < 12; i++) {
      log.append(MIB / 4);
      simulation.runFor(ofMillis(300));
    }
    log.awaitCommit();

    assertThat(Duration.ofNanos(log.maxCommitNanos)).isGreaterThan(ofSeconds(7));
    assertThat(cluster.sumCounter("log.switches.failed")).isZero();
    assertThat(cluster.sumCounter("log.switches.late")).isZero();
  }

  @Test
  void abandonedReplicaDropsTheGroupsThatWaitForItsDisk() {
    Server follower = log.getHolders(log.getFirstSegment()).get(1);
    follower.getDisk().setExtraLatency(ofMillis(500));
    long startBytes = follower.getCounter("log.bytes");

    for (int i = 0; i < 10; i++) {
      log.append(100_000);
    }
    log.awaitCommit();
    simulation.runFor(ofSeconds(3));

    assertThat(log.owner.getCounter("log.switches.late")).isOne();
    assertThat(follower.getCounter("log.bytes") - startBytes).isLessThan(200_000);
  }

  @Test
  void mergesWaitForALateReplica() {
    cluster.getServer(3).getDisk().setExtraLatency(ofSeconds(1));

    assertThat(awaitRuns(startRuns(log, WriteClass.MERGE, 4, MIB)))
        .anyMatch(file -> file.getServerIdsList().contains(3));
  }

  @Test
  void listedSlowServerGetsNoRunAndNoRead() {
    List<FileInfo> files = awaitRuns(startRuns(log, WriteClass.MERGE, 4, MIB));
    TestLog readerLog = cluster.openLog(cluster.getServer(5)).warmUp();
    for (TestLog each : List.of(log, readerLog)) {
      each.owner.service.setSlowServerIds(List.of(1));
    }

    assertThat(awaitRuns(startRuns(log, WriteClass.MERGE, 4, MIB)))
        .noneMatch(file -> file.getServerIdsList().contains(1));

    cluster.getServer(1).process.pause();
    assertThat(files).anyMatch(file -> !file.getServerIdsList().contains(5));
    for (FileInfo file : files) {
      simulation
          .await(readerLog.writer.getRunFiles().read(file, 0, 100, RunFiles.Priority.FOREGROUND))
          .release();
    }
    assertThat(readerLog.owner.getCounter("reads.hedged")).isZero();
  }

  @Test
  void mergeFailsWhenItsHolderMakesNoProgress() {
    cluster.getServer(3).getDisk().setExtraLatency(ofSeconds(60));
    List<CompletableFuture<FileInfo>> files = startRuns(log, WriteClass.MERGE, 4, MIB);

    simulation.runUntil(() -> files.stream().allMatch(CompletableFuture::isDone), ofSeconds(7));

    assertThatThrownBy(() -> awaitRuns(files)).hasMessageContaining("serverId=3 made no progress");
  }

  @Test
  void flushesWaitInTheQueueOfABusyHolder() {
    cluster.getServer(3).getDisk().setBandwidth(32 * MIB);
    TestLog busyOwner = cluster.openLog(cluster.getServer(3)).warmUp();
    simulation.runFor(ofSeconds(3));

    List<CompletableFuture<FileInfo>> backlog = startRuns(busyOwner, WriteClass.FLUSH, 40, MIB);
    List<FileInfo> files = awaitRuns(startRuns(log, WriteClass.FLUSH, 4, MIB));

    assertThat(files).anyMatch(file -> file.getServerIdsList().contains(3));
    assertThat(awaitRuns(backlog)).hasSize(40);
  }

  @ParameterizedTest
  @CsvSource({"FLUSH, 48, RECOVERY", "MERGE, 200, FLUSH"})
  void urgentRunsOvertakeABacklog(WriteClass backlogClass, int runCount, WriteClass urgentClass) {
    setBandwidth(32 * MIB);
    List<CompletableFuture<FileInfo>> backlog = startRuns(log, backlogClass, runCount, MIB);
    simulation.runFor(ofMillis(50));

    assertThat(awaitRuns(startRuns(log, urgentClass, 2, MIB))).hasSize(2);

    assertThat(backlog.stream().filter(file -> !file.isDone())).hasSizeGreaterThan(24);
  }

  @Test
  void repairsThatSaturateTheDisksDoNotDelayTheLog() {
    setBandwidth(32 * MIB);
    List<CompletableFuture<FileInfo>> files = startRuns(log, WriteClass.REPAIR, 32, 4 * MIB);
    long startBytes = log.owner.getDisk().getUsedBytes();
    long startNanos = simulation.getNowNanos();

    while (!files.stream().allMatch(CompletableFuture::isDone)) {
      log.commitGroups(1);
    }

    assertThat(awaitRuns(files)).hasSize(32);
    assertThat(Duration.ofNanos(log.maxCommitNanos)).isLessThan(ofMillis(150));
    long writtenBytes = log.owner.getDisk().getUsedBytes() - startBytes;
    assertThat(writtenBytes * 1e9 / (simulation.getNowNanos() - startNanos))
        .as("bytes per second")
        .isGreaterThan(0.9 * 32 * MIB);
  }

  @Test
  void sparesArePrewrittenWhileTheCurrentSegmentIsAlwaysBusy() {
    SegmentConfig config = SegmentConfig.defaults();

    TestLog busyLog = startBusyLog(new TestCluster(1, 3, config));

    assertThat(busyLog.owner.getDisk().getUsedBytes())
        .isGreaterThanOrEqualTo((long) config.minSpareCount() * config.segmentBytes());
  }

  @Test
  void prewritingDoesNotPollAStalledAppend() {
    TestCluster stalled = new TestCluster(1, 3, SegmentConfig.defaults());
    TestLog busyLog = startBusyLog(stalled);
    stalled.servers.forEach(server -> server.getDisk().setExtraLatency(ofSeconds(60)));
    busyLog.append(100);
    long startEventCount = stalled.simulation.getEventCount();

    stalled.simulation.runFor(ofSeconds(2));

    assertThat(stalled.simulation.getEventCount() - startEventCount).isLessThan(1_000);
  }

  /** Appends faster than the disks sync, from before the first segment is pre-written. */
  private static TestLog startBusyLog(TestCluster newCluster) {
    newCluster.servers.forEach(server -> server.getDisk().setExtraLatency(ofMillis(10)));
    TestLog busyLog = newCluster.openLog(newCluster.getServer(1));
    for (int i = 0; i < 300; i++) {
      busyLog.append(100);
      newCluster.simulation.runFor(ofMillis(4));
    }
    return busyLog;
  }

  private void setBandwidth(long bytesPerSecond) {
    cluster.servers.forEach(server -> server.getDisk().setBandwidth(bytesPerSecond));
  }

  private static List<CompletableFuture<FileInfo>> startRuns(
      TestLog ownerLog, WriteClass writeClass, int runCount, int runBytes) {
    return Stream.generate(
            () -> {
              ByteBuf content =
                  ownerLog.owner.process.getNetwork().getAllocator().ioBuffer(runBytes);
              return ownerLog
                  .writer
                  .getRunFiles()
                  .createWriter(writeClass)
                  .finish(content.writeZero(runBytes));
            })
        .limit(runCount)
        .toList();
  }

  private List<FileInfo> awaitRuns(List<CompletableFuture<FileInfo>> files) {
    return files.stream().map(simulation::await).toList();
  }
}
