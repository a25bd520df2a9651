package io.rowshard.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.File;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.quorum.QuorumPeer.ZabState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every member's disk is slow, but within the 2.5 s that a leader waits for its followers. */
final class SlowSyncTest {
  private static final Duration SYNC_LATENCY = Duration.ofSeconds(2);

  private final CountDownLatch startLatch = new CountDownLatch(1);
  private final CountDownLatch endLatch = new CountDownLatch(1);
  private final AtomicInteger candidateSyncCount = new AtomicInteger();

  @Test
  void followerWaitsForTheSyncsOfItsCandidate(@TempDir Path directory) throws Exception {
    try (Ensemble ensemble = new Ensemble(directory)) {
      ensemble.createCluster();
      int leaderIndex = ensemble.waitForLeader();
      List<GuardedQuorumPeer> standbys =
          IntStream.range(0, 3)
              .filter(index -> index != leaderIndex)
              .mapToObj(ensemble::getPeer)
              .toList();
      try {
        for (GuardedQuorumPeer standby : standbys) {
          delaySyncs(standby);
        }
        ensemble.stop(leaderIndex);
        // The latency starts with the follower's timeout, however late that thread runs.
        Ensemble.waitUntil(
            () ->
                candidateSyncCount.get() > 0
                    && standbys.stream()
                        .anyMatch(
                            peer -> isFollowing(peer) && peer.getZabState() == ZabState.DISCOVERY));
        startLatch.countDown();

        Ensemble.waitUntil(
            () -> ensemble.hasQuorum() || standbys.stream().noneMatch(SlowSyncTest::isFollowing));

        assertThat(ensemble.hasQuorum()).as("a quorum before the follower's timeout").isTrue();
      } finally {
        startLatch.countDown();
        endLatch.countDown();
      }
    }
  }

  private static boolean isFollowing(GuardedQuorumPeer peer) {
    return peer.getPeerState() == ServerState.FOLLOWING;
  }

  /** Delays each sync of the directory, also for the sync of a file that precedes it. */
  private void delaySyncs(GuardedQuorumPeer peer) throws ReflectiveOperationException {
    FileTxnSnapLog files = peer.getDatabase().getFiles();
    Field field = FileTxnSnapLog.class.getDeclaredField("snapDir");
    field.setAccessible(true);
    field.set(files, new SlowDirectory(peer, files.getSnapDir()));
  }

  /** {@link DurableSnapLog#syncDirectory} calls {@link #toPath} once for each sync. */
  @SuppressWarnings("serial") // Instances are never serialized.
  private final class SlowDirectory extends File {
    private final GuardedQuorumPeer peer;

    SlowDirectory(GuardedQuorumPeer peer, File directory) {
      super(directory.getPath());
      this.peer = peer;
    }

    @Override
    public Path toPath() {
      if (peer.getPeerState() == ServerState.LEADING) {
        candidateSyncCount.incrementAndGet();
        Uninterruptibles.awaitUninterruptibly(startLatch);
      }
      boolean unused =
          Uninterruptibles.awaitUninterruptibly(endLatch, SYNC_LATENCY.multipliedBy(2));
      return super.toPath();
    }
  }
}
