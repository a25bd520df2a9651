package io.rowshard.segment;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.segment.TestCluster.Server;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No garbage collection runs in these tests, as in a cluster without a coordinator. */
class SpareDiskUsageTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void deadServerThatIsNotEvictedCostsTheOthersNoFile(int serverCount) {
    TestCluster cluster = new TestCluster(serverCount);
    cluster.getServer(2).process.kill();
    TestLog log = cluster.openLog(cluster.getServer(1));
    log.append(1000);
    cluster.simulation.runFor(ofSeconds(2));
    log.metadataAvailable = false;
    List<String> fileNames = listFileNames(cluster);

    cluster.simulation.runFor(ofSeconds(30));

    assertThat(listFileNames(cluster)).containsExactlyInAnyOrderElementsOf(fileNames);
  }

  private static List<String> listFileNames(TestCluster cluster) {
    return cluster.servers.stream()
        .flatMap(server -> server.getDisk().listFiles().stream())
        .toList();
  }

  @Test
  void spareThatIsDiscardedDuringItsCreationIsDeleted() {
    TestCluster cluster = new TestCluster(3);
    cluster.getServer(2).getDisk().setExtraLatency(ofMillis(50));
    cluster.getServer(3).process.kill();

    cluster.openLog(cluster.getServer(1));
    cluster.simulation.runFor(ofSeconds(5));

    assertThat(cluster.getServer(1).service.listFiles()).isEmpty();
    assertThat(cluster.getServer(2).service.listFiles()).isEmpty();
  }

  @Test
  void prewritingMakesNoDiskFull() {
    SegmentConfig config = SegmentConfig.defaults();
    TestCluster cluster = new TestCluster(1, 3, config);
    cluster.servers.forEach(
        server -> server.getDisk().setCapacityBytes(2L * config.segmentBytes()));
    cluster.simulation.runFor(ofSeconds(2));

    cluster.openLog(cluster.getServer(1)).warmUp();

    assertThat(cluster.servers)
        .allMatch(server -> server.getDisk().getUsedBytes() > config.segmentBytes())
        .noneMatch(server -> server.service.getDiskStatus().full());
  }

  @Test
  void sparesThatCannotBeRegisteredStayBounded() {
    TestCluster cluster = new TestCluster(3);
    TestLog log = cluster.openLog(cluster.getServer(1)).warmUp();
    log.metadataAvailable = false;
    Server follower = cluster.getServer(2);

    for (int restartCount = 0; restartCount < 30; restartCount++) {
      follower.restart();
      cluster.simulation.runFor(ofSeconds(1));
    }

    assertThat(log.owner.service.listFiles()).hasSizeLessThan(20);
    log.metadataAvailable = true;
    log.commitGroups(1);
  }
}
