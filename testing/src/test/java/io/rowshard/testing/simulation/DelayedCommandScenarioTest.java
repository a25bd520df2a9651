package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.rowshard.client.Permission;
import io.rowshard.client.TableDescription;
import io.rowshard.client.TableOptions;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.ServerStatus;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** No retry or delayed copy of an administrative command undoes a later command. */
@ForEachSeed
class DelayedCommandScenarioTest {
  private static final Set<Permission> READ = Set.of(Permission.READ);

  private final Scenario scenario;
  private final Simulation simulation;
  private final AsyncAdmin firstAdmin;
  private final AsyncAdmin secondAdmin;
  private final Node server;
  private final String address;
  private final List<AdminRequest> commands = new ArrayList<>();

  DelayedCommandScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
    firstAdmin = scenario.client.getAdmin();
    secondAdmin = scenario.getAdmin();
    server = scenario.findOtherServer();
    address = SimulatedCluster.getClientAddress(server);
  }

  @Test
  void retriedGrantKeepsALaterRevocation() {
    interceptCommands(Verdict.DELIVER, scenario::blockReplies);
    CompletableFuture<Void> grant = firstAdmin.grant(Scenario.TABLE, "reader", READ);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(describeTable().grants()).containsKey("reader");
    simulation.await(secondAdmin.revoke(Scenario.TABLE, "reader", READ));

    restoreNetwork();
    simulation.await(grant);

    assertThat(describeTable().grants()).isEmpty();
  }

  @Test
  void retriedAlterationKeepsALaterOne() {
    TableOptions options = new TableOptions(Duration.ofHours(1), Duration.ofHours(1));
    interceptCommands(Verdict.DELIVER, scenario::blockReplies);
    CompletableFuture<Void> alteration = firstAdmin.alterTable(Scenario.TABLE, options);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(describeTable().options()).isEqualTo(options);
    simulation.await(secondAdmin.alterTable(Scenario.TABLE, TableOptions.DEFAULT));

    restoreNetwork();
    simulation.await(alteration);

    assertThat(describeTable().options()).isEqualTo(TableOptions.DEFAULT);
  }

  @Test
  void retriedDrainFailsAfterALaterUndrain() {
    interceptCommands(Verdict.DELIVER, scenario::blockReplies);
    CompletableFuture<Void> drain = firstAdmin.drainServer(address);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(describeServer().getState()).isEqualTo(ServerInfo.State.DRAINING);
    simulation.await(secondAdmin.undrainServer(address));

    restoreNetwork();

    assertThatThrownBy(() -> simulation.await(drain)).hasMessageContaining("a later command");
    assertThat(describeServer().getState()).isEqualTo(ServerInfo.State.ACTIVE);
  }

  @Test
  void delayedUndrainKeepsALaterDecommission() {
    interceptCommands(Verdict.DISCARD_REST, () -> {});
    awaitTimeout(firstAdmin.undrainServer(address));
    simulation.await(secondAdmin.decommissionServer(address));

    deliverCommands();

    assertThat(describeServer().getState()).isEqualTo(ServerInfo.State.DECOMMISSIONED);
  }

  @Test
  void delayedGrantKeepsALaterRevocationThatChangedNothing() {
    interceptCommands(Verdict.DISCARD_REST, () -> {});
    awaitTimeout(firstAdmin.grant(Scenario.TABLE, "reader", READ));
    simulation.await(secondAdmin.revoke(Scenario.TABLE, "reader", READ));

    deliverCommands();

    assertThat(describeTable().grants()).isEmpty();
  }

  @Test
  void delayedDeclarationHasNoEffectInALaterTerm() {
    interceptCommands(Verdict.DELIVER, () -> {});
    simulation.await(firstAdmin.declareReplicasLost(address));
    scenario.cluster.findActiveCoordinator().kill();
    scenario.cluster.getCoordinators().forEach(Node::start);
    simulation.await(secondAdmin.waitUntilReplicated());
    server.kill();
    simulation.runFor(Duration.ofSeconds(5));

    deliverCommands();

    assertThat(describeServer().getDeclaredLost()).isFalse();
  }

  /** Records the commands of {@link #firstAdmin}, except for its lookups. */
  private void interceptCommands(Verdict verdict, Runnable onCommand) {
    scenario.network.setFrameFilter(
        (source, target, content) -> {
          if (source != scenario.clientMachine
              || Scenario.getMethodId(content) != Methods.ADMIN.id()) {
            return Verdict.DELIVER;
          }
          ByteBuffer body = content.slice().position(Scenario.FRAME_HEADER_BYTES);
          AdminRequest request = assertDoesNotThrow(() -> AdminRequest.parseFrom(body));
          if (request.hasFindTable()) {
            return Verdict.DELIVER;
          }
          commands.add(request);
          onCommand.run();
          return verdict;
        });
  }

  private void restoreNetwork() {
    scenario.network.setFrameFilter(null);
    scenario.dropRepliesAndHeal();
  }

  private void awaitTimeout(CompletableFuture<Void> call) {
    simulation.runUntil(call::isCompletedExceptionally);
  }

  private void deliverCommands() {
    assertThat(commands).isNotEmpty();
    for (AdminRequest command : commands) {
      CompletableFuture<?> call =
          scenario
              .openChannel(scenario.getOwner())
              .call(Methods.ADMIN, command, Scenario.DELIVERY_TIMEOUT.toNanos());
      simulation.runUntil(call::isDone);
    }
  }

  private TableDescription describeTable() {
    return simulation.await(secondAdmin.listTables()).get(0);
  }

  private ServerInfo describeServer() {
    return simulation.await(secondAdmin.getClusterStatus()).getServersList().stream()
        .map(ServerStatus::getServer)
        .filter(info -> info.getClientAddress().equals(address))
        .findAny()
        .orElseThrow();
  }
}
