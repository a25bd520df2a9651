package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.Increment;
import io.rowshard.client.Permission;
import io.rowshard.client.TableDescription;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Once a change of a table has returned, no server answers according to the old state (I14). */
@ForEachSeed
final class TableChangeScenarioTest {
  private static final TableOptions SHORT_OPTIONS =
      new TableOptions(Duration.ofSeconds(2), Duration.ofSeconds(2));
  private static final TableOptions LONG_OPTIONS =
      new TableOptions(Duration.ofDays(30), Duration.ofDays(30));

  /** What keeps a change from the owner. */
  enum Fault {
    /** The coordinators' responses take a second. */
    DELAY,
    /** The owner reaches its followers and clients, but no coordinator. */
    PARTITION,
    /** Likewise, and the active coordinator is killed every few seconds. */
    PARTITION_AND_FAILOVERS,
    /** Likewise, and the owner is evicted during a pause, which ends when the command returns. */
    PARTITION_AND_PAUSE
  }

  private final Scenario scenario;
  private final Simulation simulation;
  private final Node owner;
  private final AsyncAdmin admin;

  TableChangeScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
    owner = scenario.getOwner();
    admin = connectAdmin("admin", scenario.cluster.getServers());
  }

  private AsyncAdmin connectAdmin(String host, List<Node> bootstrapServers) {
    SimulatedProcess process = simulation.addMachine(host).startProcess();
    ClientConfig.Builder config = ClientConfig.builder().deliveryTimeout(Duration.ofSeconds(110));
    return SimulatedCluster.createClient(process, bootstrapServers, config, ClientTuning.defaults())
        .getAdmin();
  }

  private void injectFault(Fault fault) {
    for (Node coordinator : scenario.cluster.getCoordinators()) {
      if (fault == Fault.DELAY) {
        scenario.network.setLinkDelay(
            coordinator.getMachine(), owner.getMachine(), Duration.ofSeconds(1));
      } else {
        scenario.network.block(coordinator.getMachine(), owner.getMachine());
        scenario.network.block(owner.getMachine(), coordinator.getMachine());
      }
    }
    if (fault == Fault.PARTITION_AND_FAILOVERS) {
      simulation.schedule(Duration.ofSeconds(1), this::restartActiveCoordinator);
      simulation.schedule(Duration.ofSeconds(7), this::restartActiveCoordinator);
    } else if (fault == Fault.PARTITION_AND_PAUSE) {
      getProcess(owner).pause();
    }
  }

  private static SimulatedProcess getProcess(Node node) {
    return requireNonNull(node.getMachine().findProcess());
  }

  private void restartActiveCoordinator() {
    Node active = requireNonNull(scenario.cluster.findActiveCoordinator());
    active.kill();
    active.start();
  }

  private void awaitCommand(CompletableFuture<Void> command) {
    simulation.await(command);
    getProcess(owner).resume();
  }

  @ParameterizedTest
  @EnumSource
  void getReturnsNoDroppedRow(Fault fault) {
    injectFault(fault);
    awaitCommand(admin.dropTable(TABLE));

    assertThatThrownBy(() -> simulation.await(scenario.client.get(TABLE, KEY)))
        .hasMessageContaining("does not exist");
  }

  @ParameterizedTest
  @EnumSource
  void putAfterRecreationIsNotSavedInDroppedTable(Fault fault) {
    injectFault(fault);
    awaitCommand(admin.dropTable(TABLE).thenCompose(unused -> admin.createTable(TABLE, List.of())));

    assertSavedPutIsInNewTable();
  }

  @ParameterizedTest
  @EnumSource
  void putAfterVisibleTruncationIsNotSavedInDroppedTable(Fault fault) {
    TableInfo table = simulation.await(admin.getClusterStatus()).getTables(0);
    AdminRequest.ChangeTable command =
        AdminRequest.ChangeTable.newBuilder()
            .setName(TABLE)
            .setExpectedMapVersion(table.getMapVersion())
            .setTruncateTable(AdminRequest.ChangeTable.TruncateTable.getDefaultInstance())
            .build();
    injectFault(fault);
    CompletableFuture<Void> truncation = admin.changeTableConditionally(command);
    while (!truncation.isDone()
        && simulation.await(admin.listTables()).stream()
            .allMatch(listed -> listed.id() == table.getTableId())) {
      simulation.runFor(Duration.ofMillis(10));
    }
    getProcess(owner).resume();

    assertSavedPutIsInNewTable();
    simulation.await(truncation);
    assertThat(simulation.await(admin.listTables()).get(0).id()).isGreaterThan(table.getTableId());
  }

  @ParameterizedTest
  @EnumSource
  void serverWithOldMapDoesNotDenyThatNewTableExists(Fault fault) {
    injectFault(fault);
    awaitCommand(admin.createTable("other", List.of()));
    restrictClientTo(owner);

    assertThat(simulation.await(scenario.client.get("other", KEY))).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void serverWithOldMapDoesNotListOldTables(Fault fault) {
    injectFault(fault);
    awaitCommand(admin.dropTable(TABLE));
    awaitCommand(admin.createTable("other", List.of()));
    restrictClientTo(owner);

    assertThat(simulation.await(scenario.client.getAdmin().listTables()))
        .extracting(TableDescription::name)
        .containsExactly("other");
  }

  /** No recovery fences its log, and the failover delays the deletion of that log's segments. */
  @Test
  void evictedServerWithoutRangesDoesNotDenyThatNewTableExists() {
    Node server = scenario.findOtherServer();
    for (Node coordinator : scenario.cluster.getCoordinators()) {
      scenario.network.block(server.getMachine(), coordinator.getMachine());
      scenario.network.block(coordinator.getMachine(), server.getMachine());
    }
    simulation.runUntil(
        () -> !scenario.cluster.getMetadata().hasOpenLog(server.getMachine().getHost()));
    restartActiveCoordinator();
    simulation.await(admin.createTable("other", List.of()));
    restrictClientTo(server);

    assertThat(simulation.await(scenario.client.get("other", KEY))).isEmpty();
  }

  private void restrictClientTo(Node reachable) {
    scenario.cluster.getServers().stream()
        .filter(server -> server != reachable)
        .forEach(server -> scenario.network.block(scenario.clientMachine, server.getMachine()));
    simulation.schedule(Duration.ofSeconds(20), scenario.network::heal);
  }

  @Test
  void recreationByAnotherClientWaitsForTheDrop() {
    injectFault(Fault.PARTITION);
    CompletableFuture<Void> drop = admin.dropTable(TABLE);
    simulation.runUntil(() -> scenario.cluster.getMetadata().getRanges().isEmpty());
    simulation.await(scenario.getAdmin().createTable(TABLE, List.of()));

    assertSavedPutIsInNewTable();
    simulation.await(drop);
  }

  /** A put that reaches a fenced owner may fail, but must not succeed without effect. */
  private void assertSavedPutIsInNewTable() {
    boolean isSaved =
        simulation.await(
            scenario
                .client
                .write(createPut("second"))
                .handle((result, failure) -> failure == null));
    if (!isSaved) {
      scenario.save(createPut("second"));
    }
    scenario.network.heal();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(scenario.readText("value")).isEqualTo("second");
  }

  @Test
  void newCoordinatorFencesLogThatWasClosedBeforeTheDrop() {
    scenario.network.setFrameFilter(
        (source, target, frame) ->
            Scenario.getMethodId(frame) == Methods.FENCE.id()
                ? Verdict.DISCARD_REST
                : Verdict.DELIVER);
    injectFault(Fault.PARTITION);
    simulation.runUntil(() -> scenario.getOwner() != owner);
    CompletableFuture<Void> drop = admin.dropTable(TABLE);
    simulation.runUntil(() -> scenario.cluster.getMetadata().getRanges().isEmpty());
    restartActiveCoordinator();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(drop).isNotDone();

    scenario.network.setFrameFilter(null);
    simulation.await(drop);
    assertThatThrownBy(() -> simulation.await(scenario.client.get(TABLE, KEY)))
        .hasMessageContaining("does not exist");
  }

  @ParameterizedTest
  @EnumSource
  void longerRetentionHoldsWhenAlterReturns(Fault fault) {
    simulation.await(
        admin.alterTable(
            TABLE, TableOptions.DEFAULT.withIdempotencyKeyRetention(Duration.ofMillis(100))));
    simulation.runFor(Duration.ofSeconds(1));
    injectFault(fault);
    awaitCommand(admin.alterTable(TABLE, LONG_OPTIONS));

    assertThat(incrementWithKey()).isEqualTo(7);
    simulation.runFor(Duration.ofMillis(700));
    assertThat(incrementWithKey()).isEqualTo(7);
  }

  @Test
  void ownerWithOldOptionsExpiresNothingThatNewOptionsKeep() {
    simulation.await(admin.alterTable(TABLE, SHORT_OPTIONS));
    simulation.runFor(Duration.ofSeconds(1));
    incrementWithKey();
    partitionOwnerAtAlteration();
    verifyNothingExpiresDuring(admin.alterTable(TABLE, LONG_OPTIONS));
  }

  @Test
  void ownerPartitionedBeforeTheAlterationExpiresNothingThatNewOptionsKeep() {
    simulation.await(admin.alterTable(TABLE, SHORT_OPTIONS));
    simulation.runFor(Duration.ofSeconds(1));
    incrementWithKey();
    injectFault(Fault.PARTITION);
    // The owner could not forward the command before the cell expires.
    AsyncAdmin otherAdmin = connectAdmin("other-admin", List.of(scenario.findOtherServer()));
    verifyNothingExpiresDuring(otherAdmin.alterTable(TABLE, LONG_OPTIONS));
  }

  private void verifyNothingExpiresDuring(CompletableFuture<Void> alter) {
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(scenario.getOwner()).isEqualTo(owner);
    assertThat(alter).as("the owner has not confirmed the new options").isNotDone();
    assertThat(simulation.await(scenario.client.get(TABLE, KEY))).isPresent();
    simulation.await(alter);
    assertThat(incrementWithKey()).isEqualTo(7);
  }

  /** Each client polls a random server, so some would choose the owner, whose map is stale. */
  @Test
  void readsThatAPartitionedOwnerRefusesFollowItsEviction() {
    simulation.await(admin.alterTable(TABLE, SHORT_OPTIONS));
    incrementWithKey();
    injectFault(Fault.PARTITION);
    simulation.runFor(Duration.ofSeconds(5));

    var reads =
        IntStream.range(0, 30)
            .mapToObj(
                i -> scenario.addClient("reader-" + i, Duration.ofSeconds(30)).get(TABLE, KEY))
            .toList();

    reads.forEach(read -> assertThat(simulation.await(read)).isEmpty());
  }

  @Test
  void longerOptionsReviveNeitherCellsNorKeys() {
    simulation.await(admin.alterTable(TABLE, SHORT_OPTIONS));
    incrementWithKey();
    simulation.runFor(Duration.ofSeconds(4));
    assertThat(simulation.await(scenario.client.get(TABLE, KEY))).isEmpty();
    simulation.await(admin.alterTable(TABLE, LONG_OPTIONS));
    scenario.crashOwner();

    assertThat(simulation.await(scenario.client.get(TABLE, KEY))).isEmpty();
    incrementWithKey();
    assertThat(scenario.readRow().getLong("count")).isEqualTo(7);
  }

  /** An earlier partition would delay a command that the owner forwards until the cell expires. */
  private void partitionOwnerAtAlteration() {
    Node active = requireNonNull(scenario.cluster.findActiveCoordinator());
    scenario.network.setFrameFilter(
        (source, target, frame) -> {
          if (target == active.getMachine()
              && Scenario.getMethodId(frame) == Methods.ADMIN.id()
              && parseCommand(frame).hasAlterTable()) {
            scenario.network.block(target, owner.getMachine());
            simulation.schedule(Duration.ofMillis(50), () -> injectFault(Fault.PARTITION));
          }
          return Verdict.DELIVER;
        });
  }

  private long incrementWithKey() {
    return scenario.save(createIncrement(7).idempotencyKey(toBytes("invoice"))).getLong("count");
  }

  @ParameterizedTest
  @EnumSource
  void ownerWithOldGrantsDeniesNoWriteWhenGrantReturns(Fault fault) {
    addGrantDuringFault(fault, Permission.READ, Permission.WRITE);

    assertThat(scenario.save(createIncrement(7)).getLong("count")).isEqualTo(7);
  }

  @ParameterizedTest
  @EnumSource
  void ownerWithOldGrantsDeniesNoReadWhenGrantReturns(Fault fault) {
    addGrantDuringFault(fault, Permission.WRITE, Permission.READ);

    assertThat(simulation.await(scenario.client.get(TABLE, KEY))).isPresent();
  }

  private void addGrantDuringFault(Fault fault, Permission initial, Permission added) {
    simulation.await(admin.grant(TABLE, "worker", Set.of(initial)));
    scenario.clientMachine.setIdentity(new PeerIdentity(PeerIdentity.Role.CLIENT, "worker"));
    scenario.network.resetConnections(scenario.clientMachine);
    CompletableFuture<?> denied =
        added == Permission.READ
            ? scenario.client.get(TABLE, KEY)
            : scenario.client.write(createIncrement(1));
    assertThatThrownBy(() -> simulation.await(denied)).hasMessageContaining("grant on table");
    injectFault(fault);
    awaitCommand(admin.grant(TABLE, "worker", Set.of(added)));
  }

  @ParameterizedTest
  @EnumSource(names = "DELAY", mode = EnumSource.Mode.EXCLUDE)
  void ownerWithOldGrantsServesNoReadWhenRevokeReturns(Fault fault) {
    simulation.await(admin.grant(TABLE, "worker", Set.of(Permission.READ)));
    GetRequest request =
        GetRequest.newBuilder()
            .setRangeId(scenario.getRange().getRangeId())
            .setEpoch(scenario.getRange().getEpoch())
            .setRowKey(ByteString.copyFrom(KEY))
            .build();
    Supplier<Object> read =
        () ->
            simulation.await(
                scenario.openChannel(owner).call(Methods.GET, request, SECONDS.toNanos(5)));
    assertThat(read.get()).isNotNull();
    injectFault(fault);
    awaitCommand(admin.revoke(TABLE, "worker", Set.of(Permission.READ)));

    assertThatThrownBy(read::get).hasCauseInstanceOf(RpcException.class);
  }

  @Test
  void delayedCopiesOfCommandsOverrideNoLaterChange() {
    List<AdminRequest> requests = new ArrayList<>();
    scenario.network.setFrameFilter(
        (source, target, frame) -> {
          if (source.getHost().equals("admin")
              && Scenario.getMethodId(frame) == Methods.ADMIN.id()) {
            requests.add(parseCommand(frame));
          }
          return Verdict.DELIVER;
        });
    simulation.await(admin.createTable("other", List.of()));
    simulation.await(admin.alterTable(TABLE, SHORT_OPTIONS));
    simulation.await(admin.grant(TABLE, "worker", Set.of(Permission.READ)));
    scenario.network.setFrameFilter(null);
    simulation.await(admin.dropTable("other"));
    simulation.await(admin.alterTable(TABLE, LONG_OPTIONS));
    simulation.await(admin.revoke(TABLE, "worker", Set.of(Permission.READ)));

    assertThat(requests).hasSizeGreaterThanOrEqualTo(3);
    for (AdminRequest request : requests) {
      simulation.runUntil(
          scenario.openChannel(owner).call(Methods.ADMIN, request, SECONDS.toNanos(10))::isDone);
    }
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(simulation.await(admin.listTables()))
        .extracting(TableDescription::name, TableDescription::options, TableDescription::grants)
        .containsExactly(tuple(TABLE, LONG_OPTIONS, new TreeMap<>()));
  }

  private static AdminRequest parseCommand(ByteBuffer frame) {
    try {
      return AdminRequest.parseFrom(
          frame.duplicate().position(frame.position() + Scenario.FRAME_HEADER_BYTES));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void idleClientSavesIncrementsAfterRecreation() {
    List<byte[]> keys = Stream.of("a", "b", "c", "d", "e").map(Scenario::toBytes).toList();
    for (int round = 0; round < 2; round++) {
      simulation.await(admin.dropTable(TABLE));
      simulation.await(admin.createTable(TABLE, keys));
      // One refusal is still under way when another has made the client fetch the new table.
      scenario.network.setLinkDelay(
          owner.getMachine(), scenario.clientMachine, Duration.ofMillis(200));
      List<CompletableFuture<WriteResult>> writes =
          keys.stream()
              .map(key -> scenario.client.write(new Increment(TABLE, key).add("count", 7)))
              .toList();

      assertThat(writes)
          .allSatisfy(write -> assertThat(simulation.await(write).getLong("count")).isEqualTo(7));
    }
  }
}
