package io.rowshard.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.ClockStatus;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.ServerStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StatusReportTest {
  @Test
  void threeMachinesAreHealthy() {
    assertThat(findProblems(createServer("a"), createServer("b"), createServer("c"))).isEmpty();
  }

  @Test
  void serversOnTwoMachinesCannotSaveWrites() {
    assertThat(findProblems(createServer("a"), createServer("b"), createServer("b")))
        .containsExactly("writes need 3 machines, but 2 are up");
  }

  @Test
  void fullClusterIsNamed() {
    assertThat(
            findProblems(createServer("a"), createServer("b"), createServer("c").setDiskFull(true)))
        .containsExactly("the cluster is full, and writes fail", "1 of 3 servers disk full");
  }

  @Test
  void clusterIsFullIfOnlyOneRackHasSpace() {
    assertThat(
            findProblems(
                createServer("a").setServerId(1).setRack("large"),
                createServer("b").setServerId(2).setRack("large"),
                createServer("c").setServerId(3).setRack("large"),
                createServer("d").setServerId(4).setRack("small").setDiskFull(true)))
        .containsExactly("the cluster is full, and writes fail", "1 of 4 servers disk full");
  }

  @Test
  void decommissionedServerIsNotCounted() {
    assertThat(
            findProblems(
                createServer("a"),
                createServer("b"),
                createServer("c").setLive(false),
                createServer("d").setState(ServerInfo.State.DECOMMISSIONED)))
        .containsExactly("writes need 3 machines, but 2 are up", "1 of 3 servers down");
  }

  @Test
  void wrongClocksAreProblems() {
    ClockStatus.Builder clocks =
        ClockStatus.newBuilder()
            .setMajorityMissing(true)
            .setMachineCount(7)
            .setRespondingMachineCount(4);
    clocks
        .addSkewsBuilder()
        .setAddress("store-c:7400")
        .setMachine("store-c")
        .setSkewMillis(-10_799_998);

    assertThat(StatusReport.create(ClusterStatus.newBuilder().setClocks(clocks).build()).problems())
        .contains("the clock of store-c:7400 on machine store-c is 3h behind")
        .anyMatch(
            problem ->
                problem.startsWith("no majority of the 7 machines agrees on the time (4 respond)"));
  }

  private static ServerInfo.Builder createServer(String machine) {
    return ServerInfo.newBuilder().setMachine(machine).setLive(true);
  }

  private static List<String> findProblems(ServerInfo.Builder... servers) {
    ClusterStatus.Builder status = ClusterStatus.newBuilder();
    for (ServerInfo.Builder server : servers) {
      status.addServers(ServerStatus.newBuilder().setServer(server));
    }
    return StatusReport.create(status.build()).problems();
  }
}
