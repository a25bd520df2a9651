package io.rowshard.coordinator.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.rowshard.protocol.proto.ElectionMessage;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** ZooKeeper's ports meet port probes, and other members than those that a name should lead to. */
class UnexpectedPeerTest {
  private static final int QUORUM_PORT_OFFSET = 1;
  private static final int ELECTION_PORT_OFFSET = 2;
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @TempDir Path directory;

  @Test
  void probesAreClosedWithoutALogLine() throws Exception {
    Random random = new Random(1);
    List<byte[]> requests = new ArrayList<>();
    requests.add(new byte[0]);
    requests.add(new byte[64]);
    requests.add("GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
    for (int count = 0; count < 50; count++) {
      byte[] request = new byte[random.nextInt(100)];
      random.nextBytes(request);
      requests.add(request);
    }
    try (Ensemble ensemble = new Ensemble(directory)) {
      ensemble.createCluster();
      int leaderIndex = ensemble.waitForLeader();
      ByteArrayOutputStream log = new ByteArrayOutputStream();
      PrintStream standardError = System.err;
      System.setErr(new PrintStream(log, true, UTF_8));
      try {
        for (byte[] request : requests) {
          sendProbe(getPort(ensemble, leaderIndex, QUORUM_PORT_OFFSET), request);
          sendProbe(getPort(ensemble, leaderIndex, ELECTION_PORT_OFFSET), request);
        }
      } finally {
        System.setErr(standardError);
      }
      assertThat(log.toString(UTF_8)).doesNotContain("ERROR", "QuorumCnxManager");
    }
  }

  @Test
  void idleProbesCountAsNoFollowerAndDelayNoVoter() throws Exception {
    List<Socket> probes = new ArrayList<>();
    try (Ensemble ensemble = new Ensemble(directory)) {
      ensemble.createCluster();
      int leaderIndex = ensemble.waitForLeader();
      for (int count = 0; count < 30; count++) {
        probes.add(new Socket(LOOPBACK, getPort(ensemble, leaderIndex, QUORUM_PORT_OFFSET)));
        probes.add(new Socket(LOOPBACK, getPort(ensemble, leaderIndex, ELECTION_PORT_OFFSET)));
      }

      // A voter's connection would be refused like the last probe's, which must still be open.
      Socket lastProbe = probes.get(probes.size() - 1);
      lastProbe.setSoTimeout(300);
      assertThatIOException()
          .isThrownBy(() -> lastProbe.getInputStream().read())
          .withMessageContaining("timed out");
      assertThat(ensemble.getPeer(leaderIndex).leader.getLearners()).hasSize(2);
    } finally {
      for (Socket probe : probes) {
        probe.close();
      }
    }
  }

  @Test
  void voteCountsOnlyFromTheExpectedMember() throws Exception {
    try (Ensemble ensemble = new Ensemble(directory)) {
      ensemble.createCluster();
      ensemble.stop(0, 1);
      GuardedQuorumPeer candidate = ensemble.getPeer(2);
      Ensemble.waitUntil(() -> candidate.getPeerState() == ServerState.LOOKING);
      try (ServerSocket port =
          new ServerSocket(getPort(ensemble, 0, ELECTION_PORT_OFFSET), 8, LOOPBACK)) {
        port.setSoTimeout(30_000);
        long endNanos = System.nanoTime() + SECONDS.toNanos(3);
        while (System.nanoTime() < endNanos) {
          echoVotes(port, /* senderId= */ 2, candidate);
          assertThat(candidate.getPeerState()).isEqualTo(ServerState.LOOKING);
        }

        while (candidate.getPeerState() == ServerState.LOOKING) {
          assertThat(System.nanoTime()).isLessThan(endNanos + SECONDS.toNanos(30));
          echoVotes(port, /* senderId= */ 1, candidate);
        }
      }
    }
  }

  @Test
  void followerAcceptsNoEpochOfAnotherLeader() throws Exception {
    try (Ensemble ensemble = new Ensemble(directory)) {
      ensemble.createCluster();
      GuardedQuorumPeer follower = ensemble.getPeer((ensemble.waitForLeader() + 1) % 3);
      long epoch = follower.getAcceptedEpoch();
      long otherLeaderEpoch = epoch + 6;

      assertThatIOException()
          .isThrownBy(() -> follower.setAcceptedEpoch(otherLeaderEpoch))
          .withMessageContaining("leads to the one with index=");
      assertThatIOException().isThrownBy(() -> follower.setCurrentEpoch(otherLeaderEpoch));
      assertThat(follower.getAcceptedEpoch()).isEqualTo(epoch);
    }
  }

  /** Votes for {@code candidate} on one connection, until that closes or the election ends. */
  private static void echoVotes(ServerSocket port, long senderId, GuardedQuorumPeer candidate)
      throws IOException {
    try (Socket socket = port.accept()) {
      socket.setSoTimeout(1_000);
      DataInputStream input = new DataInputStream(socket.getInputStream());
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      try {
        input.skipNBytes(2 * Long.BYTES);
        input.skipNBytes(input.readInt());
        while (candidate.getPeerState() == ServerState.LOOKING) {
          ElectionMessage vote = ElectionMessage.parseFrom(input.readNBytes(input.readInt()));
          byte[] echo = vote.toBuilder().setSenderId(senderId).build().toByteArray();
          output.writeInt(echo.length);
          output.write(echo);
        }
      } catch (IOException e) {
        // The candidate has closed the connection, or has stopped voting.
      }
    }
  }

  /** Returns once the member has closed the connection. */
  private static void sendProbe(int port, byte[] request) throws IOException {
    try (Socket socket = new Socket(LOOPBACK, port)) {
      socket.setSoTimeout(30_000);
      try {
        socket.getOutputStream().write(request);
        socket.shutdownOutput();
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      } catch (SocketException e) {
        // A reset closes it too.
      }
    }
  }

  private static int getPort(Ensemble ensemble, int index, int offset) {
    return ensemble.listMemberAddresses().get(index).port() + offset;
  }
}
