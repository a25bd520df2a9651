package io.rowshard.segment;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.segment.TestCluster.Server;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** All owners repair a lost server's shards beside their logs. All durations are virtual. */
class RepairBandwidthTest {
  private static final int SERVER_COUNT = 12;
  private static final long DISK_BYTES_PER_SECOND = 125 << 20;

  /** The concurrent repairs of one owner, as in the storage engine. */
  private static final int JOB_COUNT = 2;

  private final TestCluster cluster = new TestCluster(1, SERVER_COUNT, SegmentConfig.defaults());
  private final Simulation simulation = cluster.simulation;

  @Test
  void repairUsesMostOfTheDisksAndYieldsToTheLog() {
    List<TestLog> logs = cluster.servers.stream().skip(1).map(cluster::openLog).toList();
    Server lost = cluster.getServer(1);
    List<FileInfo> files =
        Stream.generate(() -> writeFile(logs.get(0)))
            .filter(file -> file.getServerIdsList().contains(lost.serverId))
            .limit(20)
            .toList();
    lost.machine.cutPower();
    lost.publish(info -> info.setLive(false).setDeclaredLost(true));
    logs.forEach(TestLog::warmUp);
    cluster.servers.forEach(server -> server.getDisk().setBandwidth(DISK_BYTES_PER_SECOND));
    for (TestLog log : logs) {
      appendPeriodically(log);
      for (int job = 0; job < JOB_COUNT; job++) {
        repairRepeatedly(log.writer.getRunFiles(), files);
      }
    }
    simulation.runFor(ofMillis(300));
    long startBytes = cluster.sumCounter("shards.repaired.bytes");

    simulation.runFor(ofSeconds(1));

    long diskBytes =
        (cluster.sumCounter("shards.repaired.bytes") - startBytes) * (Limits.DATA_SHARD_COUNT + 1);
    assertThat(diskBytes / logs.size()).isGreaterThan(DISK_BYTES_PER_SECOND / 2);
    assertThat(logs).allMatch(log -> log.maxCommitNanos < ofMillis(120).toNanos());
  }

  private FileInfo writeFile(TestLog log) {
    RunFiles.Writer writer = log.writer.getRunFiles().createWriter(RunFiles.WriteClass.CODED);
    byte[] content = new byte[SegmentConfig.defaults().getStripeBytes()];
    return simulation.await(writer.finish(Unpooled.wrappedBuffer(content)));
  }

  private void appendPeriodically(TestLog log) {
    log.append(140_000);
    simulation.schedule(ofMillis(20), () -> appendPeriodically(log));
  }

  private void repairRepeatedly(RunFiles runFiles, List<FileInfo> files) {
    RunFiles.ShardRepair repair =
        runFiles.createShardRepair(files.get(simulation.getRandom().nextInt(files.size())));
    CompletableFuture<Void> unused =
        repair
            .start()
            .thenRun(
                () -> {
                  repair.close();
                  simulation.schedule(Duration.ZERO, () -> repairRepeatedly(runFiles, files));
                });
  }
}
