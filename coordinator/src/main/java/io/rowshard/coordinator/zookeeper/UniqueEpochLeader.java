package io.rowshard.coordinator.zookeeper;

import java.io.IOException;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/**
 * A leader whose epoch no other quorum has used, so that a zxid names one transaction.
 *
 * <p>ZooKeeper relies on the member that two quorums share, but that member's disk may be old. Here
 * each pair of a leader and a follower has its own residue class of epochs. Only the same pair
 * could repeat an epoch, and one of the two remembers it.
 */
final class UniqueEpochLeader extends Leader {
  private final QuorumPeer peer;

  UniqueEpochLeader(QuorumPeer peer, LeaderZooKeeperServer server) throws IOException {
    super(peer, server);
    this.peer = peer;
  }

  @Override
  public long getEpochToPropose(long memberId, long acceptedEpoch)
      throws InterruptedException, IOException {
    if (memberId == peer.getMyId()) {
      return super.getEpochToPropose(memberId, acceptedEpoch);
    }
    int memberCount = peer.getView().size();
    long pairIndex = (peer.getMyId() - 1) * memberCount + (memberId - 1);
    long minEpoch = Math.max(acceptedEpoch, peer.getAcceptedEpoch()) + 1;
    long epoch = minEpoch + Math.floorMod(pairIndex - minEpoch, memberCount * memberCount);
    // ZooKeeper proposes the successor of the highest argument.
    return super.getEpochToPropose(memberId, epoch - 1);
  }
}
