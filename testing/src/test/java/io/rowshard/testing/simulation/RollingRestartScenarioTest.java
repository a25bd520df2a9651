package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.SimulatedCluster.getClientAddress;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.rowshard.client.Increment;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.GetMetricsRequest;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;

/** The documented restart of servers, singly and in groups. */
@Execution(CONCURRENT)
class RollingRestartScenarioTest {
  private static final String TABLE = "spread";
  private static final int RANGE_COUNT = 240;
  private static final List<String> THREE_RACKS = List.of("a", "a", "b", "b", "c", "c");

  private final List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
  private Scenario scenario;
  private Simulation simulation;
  private AsyncAdmin admin;
  private boolean isWriting;

  @Test
  void racksRestartInTurnWithoutAFailedWriteOrAPileUp() {
    startCluster(THREE_RACKS, /* isBalancing= */ true);
    isWriting = true;
    writeRepeatedly();

    for (int first = 0; first < THREE_RACKS.size(); first += 2) {
      List<Node> group = scenario.cluster.getServers().subList(first, first + 2);
      simulation.await(admin.drainServers(listAddresses(first, first + 1)));
      assertThat(group).allMatch(server -> countRanges(server) == 0);
      group.forEach(server -> scenario.cluster.stopServer(server, Duration.ofMillis(300)));
      simulation.runFor(Duration.ofSeconds(3));
      group.forEach(Node::start);
      simulation.runUntil(() -> group.stream().allMatch(scenario.cluster::isReady));

      long startNanos = simulation.getNowNanos();
      simulation.await(admin.undrainServers(listAddresses(first, first + 1)));
      assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
          .isLessThan(Duration.ofSeconds(8));
      assertThat(group).allSatisfy(server -> assertThat(countRanges(server)).isBetween(34L, 46L));
      simulation.await(admin.waitUntilReplicated());
    }

    isWriting = false;
    for (int index = 0; index < writes.size(); index++) {
      assertThat(simulation.await(writes.get(index)).getLong("count"))
          .isEqualTo(index / RANGE_COUNT + 1);
    }
  }

  @Test
  void groupThatCanHoldTwoReplicasOfAFileIsRefused() {
    startCluster(THREE_RACKS, /* isBalancing= */ false);
    assertRefused("are not in one rack", 1, 2);

    simulation.await(admin.drainServers(listAddresses(4)));
    assertRefused("of another rack is drained", 0, 1);
  }

  @Test
  void groupIsCheckedAlthoughItsServersAreDrainedAlready() {
    startCluster(THREE_RACKS, /* isBalancing= */ false);
    simulation.await(admin.drainServers(listAddresses(0, 1)));
    simulation.await(admin.drainServers(listAddresses(0, 1)));
    simulation.await(admin.drainServers(listAddresses(2)));

    assertThatThrownBy(() -> simulation.await(admin.drainServers(listAddresses(1, 2))))
        .hasMessageContaining("are not in one rack");
    assertThatThrownBy(() -> simulation.await(admin.drainServers(listAddresses(0, 1))))
        .hasMessageContaining("of another rack is drained");
  }

  @Test
  void undrainOfAServerWithASlowDiskNamesTheCause() {
    startCluster(THREE_RACKS, /* isBalancing= */ true);
    simulation.await(admin.drainServers(listAddresses(0)));
    scenario
        .cluster
        .getServers()
        .get(0)
        .getMachine()
        .getDisk()
        .setExtraLatency(Duration.ofMillis(300));
    isWriting = true;
    writeRepeatedly();

    assertThatThrownBy(() -> simulation.await(admin.undrainServers(listAddresses(0))))
        .hasMessageContaining("is slow");
  }

  @Test
  void groupNeedsThreeRacks() {
    startCluster(List.of("a", "a", "a", "b", "b", "b"), /* isBalancing= */ false);
    assertRefused("needs 2 other racks", 0, 1);
  }

  @Test
  void serversWithoutRackLabelsFormNoGroup() {
    startCluster(List.of("", "", "", "", "", ""), /* isBalancing= */ false);
    assertRefused("are not in one rack", 0, 1);
  }

  @Test
  void stoppingServerDisconnectsItsClientsBeforeItExits() {
    scenario = new Scenario(1);
    Node server = scenario.findOtherServer();
    RpcChannel channel = scenario.openChannel(server);
    scenario.simulation.await(
        channel.call(
            Methods.GET_METRICS,
            GetMetricsRequest.getDefaultInstance(),
            Scenario.DELIVERY_TIMEOUT.toNanos()));

    scenario.cluster.stopServer(server, Duration.ofSeconds(1));
    scenario.simulation.runFor(Duration.ofMillis(10));
    assertThat(server.isRunning()).isTrue();
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void clientFetchesTheMapAfterAFewRedirects() {
    startCluster(THREE_RACKS, /* isBalancing= */ false);
    scenario.save(createIncrement(0));
    simulation.await(admin.drainServers(listAddresses(0, 1)));
    long requestCount = scenario.client.getMetrics().getWriteRequestCount();

    for (int index = 0; index < RANGE_COUNT; index++) {
      scenario.save(createIncrement(index));
    }

    long repeatedCount =
        scenario.client.getMetrics().getWriteRequestCount() - requestCount - RANGE_COUNT;
    assertThat(repeatedCount).as("redirects for 80 moved ranges").isBetween(1L, 30L);
  }

  private void startCluster(List<String> racks, boolean isBalancing) {
    scenario = new Scenario(1, racks, server -> server.memoryBytes(32 << 20), isBalancing);
    simulation = scenario.simulation;
    admin = scenario.getAdmin();
    simulation.await(
        admin.createTable(
            TABLE,
            IntStream.range(1, RANGE_COUNT).mapToObj(index -> new byte[] {(byte) index}).toList()));
  }

  private void writeRepeatedly() {
    if (isWriting) {
      writes.add(scenario.client.write(createIncrement(writes.size() % RANGE_COUNT)));
      simulation.schedule(Duration.ofMillis(20), this::writeRepeatedly);
    }
  }

  private static Increment createIncrement(int rangeIndex) {
    return new Increment(TABLE, new byte[] {(byte) rangeIndex}).add("count", 1);
  }

  private void assertRefused(String reason, int... serverIndexes) {
    String[] addresses = listAddresses(serverIndexes);
    assertThatThrownBy(() -> simulation.await(admin.drainServers(addresses)))
        .hasMessageContaining(reason);
    assertThat(simulation.await(admin.getClusterStatus()).getServersList())
        .filteredOn(status -> List.of(addresses).contains(status.getServer().getClientAddress()))
        .hasSize(addresses.length)
        .allMatch(status -> status.getServer().getState() == ServerInfo.State.ACTIVE);
  }

  private String[] listAddresses(int... serverIndexes) {
    return IntStream.of(serverIndexes)
        .mapToObj(index -> getClientAddress(scenario.cluster.getServers().get(index)))
        .toArray(String[]::new);
  }

  private long countRanges(Node server) {
    CommittedMetadata metadata = scenario.cluster.getMetadata();
    return metadata.getRanges().stream()
        .filter(range -> server.getMachine().getHost().equals(metadata.findOwnerHost(range)))
        .count();
  }
}
