package io.rowshard.coordinator.zookeeper;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the other members' connections from port probes, by their first bytes. ZooKeeper would log
 * an error for each probe, and take the start of an HTTP request for a member's ID.
 *
 * <p>Both methods block until the socket's timeout at most, and consume no byte of {@code input}.
 */
final class CallerFilter {
  private static final Logger LOG = LoggerFactory.getLogger(CallerFilter.class);
  private static final int MAX_HEADER_BYTES = 32;

  /** The type of a follower's first packet. ZooKeeper's constant is not public. */
  private static final int FOLLOWER_INFO_TYPE = 11;

  /** A member ID, a protocol version and a configuration version. */
  private static final int FOLLOWER_INFO_BYTES = 20;

  private static final long NO_MEMBER = 0;

  private interface HeaderParser {
    long readMemberId(DataInputStream header) throws IOException;
  }

  private CallerFilter() {}

  /** Returns whether another member has opened a connection to the election port. */
  static boolean isVoter(QuorumPeer peer, Socket socket, BufferedInputStream input) {
    return isOtherMember(
        peer,
        socket,
        input,
        header ->
            header.readLong() == QuorumCnxManager.PROTOCOL_VERSION_V2
                ? header.readLong()
                : NO_MEMBER);
  }

  /** Returns whether another member has opened a connection to the quorum port. */
  static boolean isFollower(QuorumPeer peer, Socket socket, BufferedInputStream input) {
    return isOtherMember(
        peer,
        socket,
        input,
        header -> {
          if (header.readInt() != FOLLOWER_INFO_TYPE) {
            return NO_MEMBER;
          }
          header.skipNBytes(Long.BYTES); // The zxid.
          return header.readInt() == FOLLOWER_INFO_BYTES ? header.readLong() : NO_MEMBER;
        });
  }

  private static boolean isOtherMember(
      QuorumPeer peer, Socket socket, BufferedInputStream input, HeaderParser parser) {
    try {
      input.mark(MAX_HEADER_BYTES);
      long memberId = parser.readMemberId(new DataInputStream(input));
      input.reset();
      return memberId != peer.getMyId() && peer.getView().containsKey(memberId);
    } catch (IOException e) {
      LOG.debug("Cannot identify the caller of {}: {}", socket, e.toString());
      return false;
    }
  }
}
