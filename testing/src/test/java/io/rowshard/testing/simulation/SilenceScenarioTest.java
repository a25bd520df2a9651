package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.createPut;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.GetMapRequest;
import io.rowshard.protocol.proto.GetMapResponse;
import io.rowshard.protocol.proto.ProbeRequest;
import io.rowshard.protocol.proto.ProbeResponse;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A server falls silent in a settled cluster with the production timeouts. Times are virtual. */
@ForEachSeed
class SilenceScenarioTest {
  private final Scenario scenario;
  private final Simulation simulation;

  SilenceScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
    simulation.runFor(Duration.ofSeconds(10).plusMillis(seed * 83 % 250));
    scenario.save(createPut("before"));
  }

  @Test
  void putToAPausedServerIsSavedWithinOneSecond() {
    getProcess(scenario.getOwner()).pause();
    assertFailoverWithin(Duration.ofSeconds(1));
  }

  @Test
  void putToAnIsolatedServerIsSavedWithinOneSecond() {
    scenario.network.isolate(scenario.getOwner().getMachine());
    assertFailoverWithin(Duration.ofSeconds(1));
  }

  @Test
  void putToAServerWithLatePacketsIsSavedWithinTwoSeconds() {
    scenario.getOwner().getMachine().setSendDelay(Duration.ofMillis(700));
    assertFailoverWithin(Duration.ofSeconds(2));
  }

  @Test
  void indirectProberThatWasStalledConfirmsNoSilence() {
    Node suspect = scenario.getOwner();
    Node indirectProber = scenario.findOtherServer();
    scenario.network.block(indirectProber.getMachine(), suspect.getMachine());
    assertThat(simulation.await(requestProbe(indirectProber, suspect)).getReachable()).isFalse();

    CompletableFuture<ProbeResponse> probe = requestProbe(indirectProber, suspect);
    simulation.runFor(Duration.ofMillis(50));
    getProcess(indirectProber).pause();
    simulation.runFor(Duration.ofMillis(170));
    getProcess(indirectProber).resume();

    assertThat(catchThrowable(() -> simulation.await(probe))).hasMessageContaining("stalled");
  }

  private void assertFailoverWithin(Duration limit) {
    Node owner = scenario.getOwner();
    CompletableFuture<?> put = scenario.client.write(createPut("after"));
    simulation.runFor(limit);
    assertThat(put).isCompleted();
    assertThat(scenario.getOwner()).isNotEqualTo(owner);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(scenario.getCount("coordinator.evictions")).isOne();
    assertThat(scenario.readText("value")).isEqualTo("after");
  }

  private CompletableFuture<ProbeResponse> requestProbe(Node indirectProber, Node suspect) {
    SimulatedProcess caller = getProcess(scenario.cluster.findActiveCoordinator());
    ProbeRequest request =
        ProbeRequest.newBuilder()
            .setPeerAddress(getPeerAddress(suspect).toString())
            .setTimeoutMillis(240)
            .build();
    return new RpcChannel(
            caller,
            ClusterNetwork.createForClient(caller.getNetwork()),
            getPeerAddress(indirectProber))
        .call(Methods.PROBE, request, SECONDS.toNanos(1));
  }

  @Test
  void pollForAnEvictionIgnoresTheReturnOfAnEvictedServer() {
    Node owner = scenario.getOwner();
    RpcChannel channel = scenario.openChannel(scenario.findOtherServer());
    CompletableFuture<GetMapResponse> firstPoll = startEvictionPoll(channel);
    owner.kill();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(firstPoll).isCompleted();

    CompletableFuture<GetMapResponse> secondPoll = startEvictionPoll(channel);
    owner.start();
    simulation.runUntil(() -> scenario.cluster.isReady(owner));
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(secondPoll).isNotDone();

    owner.kill();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(secondPoll).isCompleted();
  }

  private CompletableFuture<GetMapResponse> startEvictionPoll(RpcChannel channel) {
    long timeoutNanos = SECONDS.toNanos(60);
    GetMapResponse current =
        simulation.await(
            channel.call(Methods.GET_MAP, GetMapRequest.getDefaultInstance(), timeoutNanos));
    GetMapRequest poll =
        GetMapRequest.newBuilder()
            .setVersion(current.getMap().getVersion())
            .setWaitMillis(30_000)
            .setWaitsForServerChange(true)
            .build();
    return channel.call(Methods.GET_MAP, poll, timeoutNanos);
  }

  private static Address getPeerAddress(Node server) {
    return server.getMachine().getAddress(SimulatedCluster.PEER_PORT);
  }

  private static SimulatedProcess getProcess(Node node) {
    return node.getMachine().findProcess();
  }
}
