package io.rowshard.testing.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.ElectionRequest;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Servers join while one coordinator is down, so that only a live server can witness them. */
@ForEachSeed
final class AdmissionScenarioTest {
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(40);

  private final long seed;
  private final Set<SimulatedMachine> watchingMachines = new HashSet<>();
  private Scenario scenario;
  private List<Node> witnesses;
  private Node standby;
  private Verdict watchVerdict = Verdict.DELIVER;

  AdmissionScenarioTest(long seed) {
    this.seed = seed;
  }

  @Test
  void liveServerAdmitsANewOneAtOnce() {
    startCluster(ClusterVersion.LATEST);

    Node added = scenario.cluster.addServer("");

    scenario.simulation.runFor(Duration.ofSeconds(1));
    assertThat(isAdmitted(added)).isTrue();
  }

  @Test
  void newServersWaitThroughRestartsAndTermsUntilOneWitnessReturns() {
    startCluster(ClusterVersion.LATEST);
    List<Node> added = replaceWitnesses();
    assertWaiting(added);

    added.get(0).kill();
    added.get(0).start();
    assertWaiting(added);
    scenario.cluster.getStore().expireTerm();
    assertWaiting(added);

    witnesses.get(0).start();
    scenario.simulation.runUntil(() -> added.stream().allMatch(this::isAdmitted));
  }

  @Test
  void allCoordinatorsAdmitNewServers() {
    startCluster(ClusterVersion.LATEST);
    List<Node> added = replaceWitnesses();
    assertWaiting(added);

    standby.start();

    scenario.simulation.runUntil(() -> added.stream().allMatch(this::isAdmitted));
  }

  @Test
  void operatorEndsTheWaitOnlyByAssertingThatAllWitnessesAreStopped() {
    startCluster(ClusterVersion.LATEST);
    List<Node> added = replaceWitnesses();
    assertWaiting(added);

    declareLost(witnesses, /* areMachinesStopped= */ false);
    declareLost(witnesses.subList(1, witnesses.size()), /* areMachinesStopped= */ true);
    assertWaiting(added);

    declareLost(witnesses, /* areMachinesStopped= */ true);
    scenario.simulation.runUntil(() -> added.stream().allMatch(this::isAdmitted));
  }

  @Test
  void evictedServerIsNoWitness() {
    startCluster(ClusterVersion.LATEST);
    Node evicted = witnesses.get(0);
    evicted.kill();
    scenario.simulation.runFor(Duration.ofSeconds(5));
    witnesses.subList(1, witnesses.size()).forEach(Node::kill);

    watchingMachines.clear();
    evicted.start();

    assertWaiting(List.of(evicted));
  }

  @Test
  void serverThatHasNotReceivedTheRegistrationIsNoWitness() {
    startCluster(ClusterVersion.LATEST);
    watchVerdict = Verdict.DISCARD_REST;

    assertWaiting(List.of(scenario.cluster.addServer("")));
  }

  @Test
  void restartOfAllLiveServersNeedsNoWitness() {
    startCluster(ClusterVersion.LATEST);
    witnesses.forEach(Node::kill);

    witnesses.forEach(Node::start);

    assertThat(scenario.readText("value")).isEqualTo("saved");
  }

  @Test
  void admissionNeedsNoWitnessBeforeFinalization() {
    startCluster(ClusterVersion.V1);

    List<Node> added = replaceWitnesses();

    scenario.simulation.runUntil(() -> added.stream().allMatch(this::isAdmitted));
  }

  private void startCluster(ClusterVersion version) {
    scenario = new Scenario(seed, version);
    scenario.save(Scenario.createPut("saved"));
    witnesses = List.copyOf(scenario.cluster.getServers());
    Node active = requireNonNull(scenario.cluster.findActiveCoordinator());
    standby =
        scenario.cluster.getCoordinators().stream()
            .filter(node -> !node.equals(active))
            .findFirst()
            .orElseThrow();
    standby.kill();
    scenario.network.setFrameFilter(
        (source, target, frame) -> {
          if (Scenario.getMethodId(frame) != Methods.WATCH.id()) {
            return Verdict.DELIVER;
          }
          watchingMachines.add(source);
          return watchVerdict;
        });
  }

  /** Enough servers join to let the coordinator evict the others, if it counted them. */
  private List<Node> replaceWitnesses() {
    witnesses.forEach(Node::kill);
    return Stream.generate(() -> scenario.cluster.addServer(""))
        .limit(witnesses.size() + 1)
        .toList();
  }

  private void declareLost(List<Node> servers, boolean areMachinesStopped) {
    scenario.callElection(
        requireNonNull(scenario.cluster.findActiveCoordinator()),
        ElectionRequest.newBuilder()
            .addAllLostServers(servers.stream().map(SimulatedCluster::getClientAddress).toList())
            .setMachinesAreStopped(areMachinesStopped)
            .build());
  }

  private void assertWaiting(List<Node> servers) {
    scenario.simulation.runFor(OBSERVATION_TIME);
    assertThat(servers).noneMatch(this::isAdmitted);
  }

  /** A server watches the map once it is admitted. */
  private boolean isAdmitted(Node server) {
    return watchingMachines.contains(server.getMachine());
  }
}
