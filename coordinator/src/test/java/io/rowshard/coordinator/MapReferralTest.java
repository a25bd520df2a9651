package io.rowshard.coordinator;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.RangeRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A rack's loss changes too many routes for the coordinator to send to every server, and its
 * commits take most of a second each. Durations are virtual.
 */
class MapReferralTest {
  private static final int SERVER_COUNT = 90;
  private static final int SURVIVOR_COUNT = 60;
  private static final int WAVE_SERVER_COUNT = 10;

  private final ControlPlane cluster =
      new ControlPlane(
          SERVER_COUNT,
          200 * SERVER_COUNT,
          config -> config.balancingEnabled(false).mapBytesPerSecond(768 << 10),
          index -> "rack-" + index / (SERVER_COUNT - SURVIVOR_COUNT));
  private final List<ModelServer> survivors = cluster.servers.subList(0, SURVIVOR_COUNT);

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 600, 900})
  void assignmentsWaitForNoCommitAfterTheEvictions(int waveGapMillis) {
    cluster.servers.forEach(server -> server.peerMapVersions = this::getPeerMapVersion);
    cluster.runForSeconds(15);
    cluster.store.nanosPerWrite = MICROSECONDS.toNanos(300);

    for (int index = SURVIVOR_COUNT; index < SERVER_COUNT; index++) {
      cluster.getServerProcess(index).pause();
      if (index % WAVE_SERVER_COUNT == WAVE_SERVER_COUNT - 1) {
        cluster.runForSeconds(index + 1 == SERVER_COUNT ? 0 : waveGapMillis / 1e3);
      }
    }
    cluster.simulation.runUntil(
        () -> IntStream.range(SURVIVOR_COUNT, SERVER_COUNT).noneMatch(this::isLive),
        Duration.ofSeconds(30));
    long evictionNanos = cluster.simulation.getNowNanos();
    long mapVersion = cluster.readCluster().getMapVersion();
    Map<Integer, Set<Long>> rangeIdsByLogId =
        cluster.readRanges().stream()
            .collect(
                Collectors.groupingBy(
                    RangeRecord::getOwnerLogId,
                    Collectors.mapping(RangeRecord::getRangeId, Collectors.toSet())));

    cluster.simulation.runUntil(
        () -> survivors.stream().allMatch(server -> server.getMapVersion() >= mapVersion),
        Duration.ofSeconds(30));
    assertThat(Duration.ofNanos(cluster.simulation.getNowNanos() - evictionNanos))
        .isLessThan(Duration.ofMillis(100));
    for (ModelServer server : survivors) {
      assertThat(server.getRanges().stream().map(RangeRecord::getRangeId).sorted())
          .isEqualTo(rangeIdsByLogId.get(server.getLogId()).stream().sorted().toList());
    }
  }

  /** A real server would open the range again, and acknowledge puts that no later owner replays. */
  @Test
  void assignmentsListNoRangeThatWasSplitDuringTheFetchOfTheMap() {
    Set<Long> splitRangeIds = new HashSet<>();
    cluster.servers.forEach(server -> server.peerMapVersions = this::getPeerMapVersion);
    cluster.runForSeconds(15);
    for (ModelServer server : survivors) {
      RangeRecord range = server.getRanges().iterator().next();
      server.peerFetchNanos = MILLISECONDS.toNanos(200);
      server.peerMapVersions =
          peer -> {
            if (splitRangeIds.add(range.getRangeId())) {
              server.splitRange(range, range.getStartKey().concat(ByteString.copyFromUtf8("a")));
            }
            return getPeerMapVersion(peer);
          };
    }

    pauseLastRack();
    cluster.runForSeconds(10);

    assertThat(splitRangeIds).hasSizeGreaterThan(SURVIVOR_COUNT / 4);
    assertThat(survivors.stream().flatMap(server -> server.getRanges().stream()))
        .extracting(RangeRecord::getRangeId)
        .doesNotContainAnyElementsOf(splitRangeIds)
        .hasSize(200 * SERVER_COUNT + splitRangeIds.size());
  }

  /** A newer peer's page can end at any version, and omits the entries that later ones replace. */
  @Test
  void coordinatorSendsItsCurrentMapAfterAFailedFetch() {
    cluster.servers.forEach(server -> server.peerMapVersions = this::getPeerMapVersion);
    cluster.runForSeconds(15);
    for (ModelServer server : survivors) {
      server.peerFetchNanos = MILLISECONDS.toNanos(200);
      server.peerMapVersions =
          peer -> {
            server.peerMapVersions = null; // Its next watch accepts no referral.
            return getPeerMapVersion(peer);
          };
    }
    pauseLastRack();
    cluster.simulation.runUntil(
        () -> survivors.stream().anyMatch(server -> server.peerMapVersions == null),
        Duration.ofSeconds(30));
    cluster.runForSeconds(0.05);
    long fetchedVersion = cluster.readCluster().getMapVersion();
    List<Long> pageVersions = new ArrayList<>();
    survivors.stream()
        .filter(server -> server.peerMapVersions == null)
        .forEach(server -> server.mapListener = page -> pageVersions.add(page.getVersion()));

    cluster.addServer();
    cluster.runForSeconds(1);

    assertThat(pageVersions).isNotEmpty().allMatch(version -> version > fetchedVersion);
  }

  private long getPeerMapVersion(String address) {
    return cluster.servers.stream()
        .filter(server -> server.getAddress().equals(address))
        .findFirst()
        .orElseThrow()
        .getMapVersion();
  }

  private void pauseLastRack() {
    IntStream.range(SURVIVOR_COUNT, SERVER_COUNT)
        .forEach(index -> cluster.getServerProcess(index).pause());
  }

  private boolean isLive(int serverIndex) {
    return cluster.readServer(serverIndex).getLive();
  }
}
