package io.rowshard.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.rowshard.protocol.proto.ElectionRequest;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.NettyRuntime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class QuorumReportTest {
  /** In sequence, the timeouts of 2 s would add up to a minute. */
  private static final int COORDINATOR_COUNT = 30;

  @Test
  void silentCoordinatorDelaysNoCallOfAnother() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket socket = new ServerSocket(0, COORDINATOR_COUNT, loopback);
        NettyRuntime runtime = NettyRuntime.create("test", NettyRuntime::halt)) {
      List<Address> coordinators =
          Collections.nCopies(
              COORDINATOR_COUNT, new Address(loopback.getHostAddress(), socket.getLocalPort()));
      Stopwatch stopwatch = Stopwatch.createStarted();

      List<QuorumReport.Member> members =
          QuorumReport.queryMembers(
              runtime, null, coordinators, ElectionRequest.getDefaultInstance());

      assertThat(stopwatch.elapsed()).isBetween(Duration.ofSeconds(1), Duration.ofSeconds(50));
      assertThat(members)
          .hasSize(COORDINATOR_COUNT)
          .allMatch(member -> member.status() == null && member.state().startsWith("down: "));
    }
  }
}
