package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import io.rowshard.client.Put;
import io.rowshard.client.RowshardException;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.node.http.StatusReport;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.protocol.proto.TimeWindow;
import io.rowshard.runtime.Disk;
import io.rowshard.simulator.SimulatedDisk;
import io.rowshard.simulator.SimulatedDisk.Snapshot;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Old, corrupt, empty and unmounted disks, and the operator's commands. Durations are virtual. */
@ForEachSeed
class ReplicaEvidenceScenarioTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** A way to lose the last writes that a restarted server cannot notice. */
  enum Damage {
    OLD_COPY,
    FLIPPED_BIT
  }

  /** With three servers, each holds a replica of every file. */
  private final Scenario scenario;

  private final Simulation simulation;
  private final AsyncAdmin admin;
  private final List<Node> servers;
  private final Node owner;
  private final List<Node> followers;
  private final Map<Node, Snapshot> oldDisks = new HashMap<>();

  ReplicaEvidenceScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(3, ""));
    simulation = scenario.simulation;
    admin = scenario.getAdmin();
    servers = scenario.cluster.getServers();
    owner = scenario.getOwner();
    followers = servers.stream().filter(server -> server != owner).toList();
  }

  /** Saves two appends, and copies the disks between them. Metadata lacks the second one's LSN. */
  @BeforeEach
  void saveTwoAppends() {
    scenario.save(Scenario.createAppend("a"));
    simulation.runFor(Duration.ofSeconds(2));
    servers.forEach(server -> oldDisks.put(server, getDisk(server).createSnapshot()));
    scenario.save(Scenario.createAppend("b"));
  }

  @ParameterizedTest
  @EnumSource
  void recoveryWaitsForTwoUnmountedDisks(Damage damage) {
    List<Snapshot> intactDisks =
        followers.stream().map(server -> getDisk(server).createSnapshot()).toList();
    restartDamaged(owner, damage);
    followers.forEach(server -> restart(server, SimulatedDisk::erase));

    // Garbage collection has time to run.
    simulation.runFor(Duration.ofSeconds(90));
    assertRecoveryWaitsFor(followers);

    followers.forEach(
        server ->
            restart(server, disk -> disk.restore(intactDisks.get(followers.indexOf(server)))));
    assertThat(scenario.readText("list")).isEqualTo("ab");
    waitUntilHealthy();
  }

  @ParameterizedTest
  @EnumSource
  void recoveryWaitsForAPausedReplica(Damage damage) {
    SimulatedProcess paused = followers.get(1).getMachine().findProcess();
    paused.pause();
    restartDamaged(owner, damage);
    restartDamaged(followers.get(0), damage);
    assertRecoveryWaitsFor(followers.subList(1, 2));

    paused.resume();

    assertThat(scenario.readText("list")).isEqualTo("ab");
  }

  @Test
  void declarationsLetTheOnlyIntactReplicaDecide() {
    restart(owner, disk -> {});
    followers.forEach(server -> restart(server, SimulatedDisk::erase));
    assertRecoveryWaitsFor(followers);

    LossReport report = simulation.await(admin.previewReplicaLoss(getAddress(followers.get(0))));
    assertThat(report.getTableNamesList()).containsExactly(Scenario.TABLE);
    assertThat(report.getRanges(0).getLogAffected()).isTrue();
    assertRecoveryWaitsFor(followers);

    declareLost(followers.get(0));
    assertRecoveryWaitsFor(followers.subList(1, 2));
    declareLost(followers.get(1));
    assertThat(scenario.readText("list")).isEqualTo("ab");
    waitUntilHealthy();
  }

  @Test
  void destroyedServerBlocksRecoveryAfterAPowerLossUntilItIsDeclaredLost() {
    servers.forEach(server -> restart(server, disk -> {}));
    owner.retire();
    scenario.cluster.addServer("");
    assertRecoveryWaitsFor(List.of(owner));
    assertThatThrownBy(() -> simulation.await(callWaitThrough(followers.get(0))))
        .hasMessageContaining("blocked");

    declareLost(owner);
    scenario.cluster.findActiveCoordinator().kill();
    scenario.cluster.getCoordinators().forEach(Node::start);

    assertThat(scenario.readText("list")).isEqualTo("ab");
    simulation.await(admin.waitUntilReplicated());
  }

  @Test
  void declarationEndsWhenTheServerReturns() {
    Node returning = followers.get(1);
    returning.getMachine().findProcess().pause();
    simulation.runFor(Duration.ofSeconds(3));
    declareLost(returning);
    returning.getMachine().findProcess().resume();
    waitUntilHealthy();
    scenario.save(Scenario.createAppend("c"));

    returning.getMachine().cutPower();
    restart(owner, disk -> {});
    restart(followers.get(0), disk -> {});

    assertRecoveryWaitsFor(List.of(returning));
  }

  @ParameterizedTest
  @EnumSource
  void logThatEndsBelowItsCommittedLsnOpensOnlyOnceTheLossIsAccepted(Damage damage) {
    simulation.runFor(Duration.ofSeconds(2));
    restartDamaged(owner, damage);
    followers.forEach(server -> restart(server, SimulatedDisk::erase));
    assertRecoveryWaitsFor(followers);
    assertThat(simulation.await(admin.findDataLoss()).getRangeCount()).isZero();
    followers.forEach(this::declareLost);
    assertUnavailable();
    assertNextStepIsAcceptance();

    LossReport report = simulation.await(admin.findDataLoss());
    assertThat(report.getRanges(0).getLogAffected()).isTrue();
    simulation.await(admin.acceptDataLoss(report));

    assertThat(scenario.readText("list")).isEqualTo("a");
    waitUntilHealthy();
  }

  @Test
  void reportImmediatelyAfterTheDeclarationIncludesItsLog() {
    simulation.runFor(Duration.ofSeconds(2));
    servers.forEach(server -> restart(server, SimulatedDisk::erase));
    assertRecoveryWaitsFor(servers);
    servers.forEach(this::declareLost);

    LossReport report = simulation.await(admin.findDataLoss());

    assertThat(report.getRangeCount()).isOne();
    simulation.await(admin.acceptDataLoss(report));
    scenario.save(Scenario.createPut("later"));
  }

  @Test
  void reportIncludesALogWhoseRecoveryHasNotFailedYet() {
    simulation.runFor(Duration.ofSeconds(2));
    servers.forEach(server -> restart(server, SimulatedDisk::erase));
    simulation.runUntil(() -> servers.stream().allMatch(scenario.cluster::isReady));
    declareLost(servers);

    LossReport report = simulation.await(admin.findDataLoss());

    assertThat(report.getRangeCount()).isOne();
    simulation.await(admin.acceptDataLoss(report));
    scenario.save(Scenario.createPut("later"));
  }

  @Test
  void reportThatAwaitsARecoveryNamesTheMissingMachines() {
    servers.forEach(Node::kill);
    List.of("", "").forEach(scenario.cluster::addServer);
    simulation.runFor(Duration.ofSeconds(30));
    AsyncAdmin operator = scenario.addClient("operator", Duration.ofSeconds(40)).getAdmin();
    simulation.await(
        operator.declareStoppedMachinesLost(
            servers.stream().map(ReplicaEvidenceScenarioTest::getAddress).toArray(String[]::new)));

    assertThatThrownBy(() -> simulation.await(operator.findDataLoss(), TIMEOUT))
        .hasMessageContaining("fewer than 3 machines are available");

    Node added = scenario.cluster.addServer("");
    simulation.runUntil(() -> scenario.cluster.isReady(added));
    simulation.await(operator.findDataLoss(), TIMEOUT);
  }

  /** The fence waits for its timeout, because a holder does not respond. */
  @Test
  void reportIncludesALogWhoseFenceIsRunning() {
    simulation.runFor(Duration.ofSeconds(2));
    Node added = scenario.cluster.addServer("");
    simulation.runUntil(() -> scenario.cluster.isReady(added));
    followers.get(0).getMachine().cutPower();
    simulation.runFor(Duration.ofMillis(100));
    restart(followers.get(1), SimulatedDisk::erase);
    restart(owner, SimulatedDisk::erase);
    simulation.runFor(Duration.ofMillis(1500));
    declareLost(servers);

    LossReport report = simulation.await(admin.findDataLoss());

    assertThat(report.getRangeCount()).isOne();
    simulation.await(admin.acceptDataLoss(report));
    assertThat(simulation.await(scenario.observer.get(Scenario.TABLE, Scenario.KEY))).isEmpty();
  }

  @Test
  void reportOfALostRunCountsTheLogWhoseRecoveryIsUndecided() {
    scenario.flushTable();
    scenario.save(Scenario.createAppend("c"));
    simulation.runFor(Duration.ofSeconds(2));
    servers.forEach(Node::kill);
    List.of("", "").forEach(scenario.cluster::addServer);
    simulation.runFor(Duration.ofSeconds(30));
    AsyncAdmin operator = scenario.addClient("operator", TIMEOUT).getAdmin();
    simulation.await(
        operator.declareStoppedMachinesLost(
            servers.stream().map(ReplicaEvidenceScenarioTest::getAddress).toArray(String[]::new)));

    LossReport report = simulation.await(operator.findDataLoss());

    assertThat(report.getRanges(0).getRunCount()).isOne();
    assertThat(report.getRanges(0).getLogAffected()).isFalse();
    assertThat(report.getUndecidedLogCount()).isOne();

    scenario.cluster.addServer("");
    simulation.runFor(Duration.ofSeconds(30));
    LossReport laterReport = simulation.await(operator.findDataLoss());
    assertThat(laterReport.getRanges(0).getLogAffected()).isTrue();
    assertThat(laterReport.getUndecidedLogCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statusNamesTheAcceptanceOnlyAfterTheDeclarations(boolean hasLostRun) {
    if (hasLostRun) {
      scenario.flushTable();
      scenario.save(Scenario.createAppend("c"));
    }
    simulation.runFor(Duration.ofSeconds(2));
    servers.forEach(server -> restart(server, SimulatedDisk::erase));
    assertRecoveryWaitsFor(servers);
    assertThat(getStatus().replicas().actions())
        .noneMatch(action -> action.contains("accept-loss"));

    declareLost(servers);
    assertUnavailable();
    assertNextStepIsAcceptance();

    simulation.await(admin.acceptDataLoss(simulation.await(admin.findDataLoss())));
    waitUntilHealthy();
  }

  @Test
  void statusNamesNoCommandForASegmentThatItsOwnerCanReplace() {
    servers.forEach(server -> deleteLogWith(server, "list"));
    simulation.await(admin.findDataLoss()); // Each server lists its files.

    StatusReport status = getStatus();
    assertThat(status.replicas().unreadableFileCount()).isEqualTo(1);
    assertThat(status.replicas().actions()).isEmpty();
    waitUntilHealthy();
    restart(owner, disk -> {});
    assertThat(scenario.readText("list")).isEqualTo("ab");
  }

  @Test
  void acceptanceDoesNotCoverALaterDeclaration() {
    simulation.runFor(Duration.ofSeconds(2));
    restartDamaged(owner, Damage.OLD_COPY);
    followers.forEach(server -> restart(server, SimulatedDisk::erase));
    assertRecoveryWaitsFor(followers);
    declareLost(followers);
    assertUnavailable();
    // The recovery needs the owner's replica, so it cannot finish before that is lost too.
    followers.forEach(server -> scenario.network.block(server.getMachine(), owner.getMachine()));
    simulation.await(admin.acceptDataLoss(simulation.await(admin.findDataLoss())));

    restart(owner, SimulatedDisk::erase);
    scenario.network.heal();
    assertUnavailable();
    declareLost(owner);

    assertUnavailable();
    simulation.await(admin.acceptDataLoss(simulation.await(admin.findDataLoss())));
    waitUntilHealthy();
    assertThat(simulation.await(admin.listAcceptedLosses())).hasSize(2);
  }

  @Test
  void lostSegmentLosesOnlyItsOwnWritesAndTheReportIsKept() {
    scenario.flushTable();
    long flushMillis = getNowMillis();
    scenario.save(Scenario.createAppend("<lost>"));
    long lossMillis = getNowMillis();
    // 16 groups fill a segment.
    for (int i = 0; i < 20; i++) {
      scenario.save(Scenario.createPut("later"));
    }
    simulation.runFor(Duration.ofSeconds(3));
    long laterMillis = getNowMillis();
    scenario.save(Scenario.createAppend("c"));
    for (int index = 0; index < 100; index++) {
      scenario.save(new Put(Scenario.TABLE, Scenario.toBytes("key" + index)).add("c", new byte[1]));
    }
    simulation.runFor(Duration.ofSeconds(2));
    owner.getMachine().cutPower();
    servers.forEach(server -> deleteLogWith(server, "<lost>"));
    owner.start();
    assertUnavailable();
    declareLost(servers);
    assertUnavailable();

    LossReport report = simulation.await(admin.findDataLoss());
    assertThat(report.getWindow().getStartMillis()).isBetween(flushMillis - 3_000, lossMillis);
    assertThat(report.getWindow().getEndMillis()).isBetween(lossMillis, laterMillis);
    assertThat(report.getRanges(0).getWindow()).isEqualTo(report.getWindow());
    assertThat(simulation.await(admin.listAcceptedLosses())).isEmpty();
    simulation.await(admin.acceptDataLoss(report));
    waitUntilHealthy();

    restart(scenario.getOwner(), disk -> {}); // No cache hides what the recovery has flushed.
    assertThat(scenario.readText("list")).isEqualTo("abc");
    for (int index = 0; index < 100; index++) {
      assertThat(
              simulation.await(
                  scenario.observer.get(Scenario.TABLE, Scenario.toBytes("key" + index))))
          .isPresent();
    }
    scenario.cluster.findActiveCoordinator().kill();
    scenario.cluster.getCoordinators().forEach(Node::start);
    assertThat(simulation.await(admin.listAcceptedLosses()))
        .extracting(LossReport::getRangesList)
        .containsExactly(report.getRangesList());
  }

  @Test
  void declarationShowsAllWritesThatTheOwnerSavedWithoutACoordinator() {
    simulation.runFor(Duration.ofSeconds(3));
    followers.forEach(server -> oldDisks.put(server, getDisk(server).createSnapshot()));
    scenario.cluster.getCoordinators().forEach(Node::kill);
    long cutMillis = getNowMillis();
    for (int second = 0; second < 12; second++) {
      simulation.runFor(Duration.ofSeconds(1));
      scenario.save(Scenario.createAppend("c"));
    }
    long lastWriteMillis = getNowMillis();
    restart(owner, SimulatedDisk::erase);
    followers.forEach(server -> restartDamaged(server, Damage.OLD_COPY));
    scenario.cluster.getCoordinators().forEach(Node::start);
    assertRecoveryWaitsFor(List.of(owner));

    TimeWindow window = simulation.await(admin.previewReplicaLoss(getAddress(owner))).getWindow();
    declareLost(owner);

    assertThat(scenario.readText("list")).isEqualTo("ab");
    assertThat(window.getStartMillis()).isBetween(cutMillis - 3_000, cutMillis);
    assertThat(window.getEndMillis()).isGreaterThan(lastWriteMillis);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rangeContinuesWithoutALostRunOnceTheLossIsAccepted(boolean restarted) {
    long keptMillis = getNowMillis();
    scenario.flushTable();
    List<String> oldRuns = listFiles(owner, ".run");
    scenario.save(Scenario.createAppend("c"));
    long lostMillis = getNowMillis();
    scenario.flushTable();
    for (Node server : servers) {
      listFiles(server, ".run").stream()
          .filter(name -> !oldRuns.contains(name))
          .forEach(name -> getDisk(server).deleteFile(name));
      if (restarted) {
        restart(server, disk -> {});
      }
    }
    simulation.runFor(Duration.ofSeconds(35));
    assertThat(getStatus().replicas().unreadableFileCount()).isEqualTo(1);
    assertNextStepIsAcceptance();

    LossReport report = simulation.await(admin.findDataLoss());
    assertThat(report.getRanges(0).getRunCount()).isEqualTo(1);
    assertThat(report.getWindow().getStartMillis()).isCloseTo(keptMillis, within(500L));
    assertThat(report.getWindow().getEndMillis()).isCloseTo(lostMillis, within(500L));
    assertThatThrownBy(
            () -> simulation.await(admin.acceptDataLoss(LossReport.getDefaultInstance())))
        .hasMessageContaining("no longer those of the report");
    simulation.await(admin.acceptDataLoss(report));

    waitUntilHealthy();
    scenario.save(Scenario.createAppend("d"));
    assertThat(scenario.readText("list")).isEqualTo("abd");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyDiskOfAnIdleClusterCanBeEmptiedInTurn(boolean usesCommand) {
    scenario.flushTable();
    scenario.save(Scenario.createAppend("c"));

    for (Node server : List.of(followers.get(0), followers.get(1), owner)) {
      restart(server, SimulatedDisk::erase);
      if (usesCommand) {
        simulation.await(admin.waitUntilReplicated());
      } else {
        simulation.runUntil(() -> scenario.cluster.isReady(server));
        waitUntilHealthy();
      }
      assertThat(
              servers.stream()
                  .flatMap(holder -> ReplicaFiles.listReplicas(holder.getMachine()).stream()))
          .containsAll(scenario.cluster.getMetadata().getReferencedReplicas());
    }

    assertThat(scenario.readText("list")).isEqualTo("abc");
  }

  @Test
  void runThatIsCommittedAfterItsHolderWasEmptiedIsNotVerified() {
    // The flush returns about a second before its manifest is committed.
    simulation.runFor(Duration.ofSeconds(10));
    simulation.await(admin.flushTable(Scenario.TABLE));
    Node holder = followers.get(0);
    getDisk(holder).deleteFile(listFiles(holder, ".run").get(0));
    scenario.network.setFrameFilter(
        (source, target, content) ->
            source == owner.getMachine()
                    && List.of(Methods.COMMIT.id(), Methods.CHECK_REPLICAS.id())
                        .contains(Scenario.getMethodId(content))
                ? Verdict.RESET
                : Verdict.DELIVER);
    restart(holder, disk -> {});
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(getStatus().replicas().counts().missing()).isZero();

    scenario.network.setFrameFilter((source, target, content) -> Verdict.DELIVER);
    simulation.runUntil(() -> Manifests.listRuns(scenario.getRange().getManifest()).size() == 1);
    simulation.runFor(Duration.ofMillis(300));

    assertThat(getStatus().replicas().counts().missing()).isEqualTo(1);
  }

  @Test
  void waitDoesNotTrustEarlierEvidenceAboutAServerThatJustLostPower() {
    waitUntilHealthy();
    followers.get(0).getMachine().cutPower();

    assertThatThrownBy(() -> simulation.await(callWaitThrough(owner)))
        .hasMessageContaining(getAddress(followers.get(0)) + " has not confirmed");
  }

  @Test
  void waitFindsARunThatWasDeletedUnderARunningServer() {
    scenario.flushTable();
    waitUntilHealthy();
    getDisk(followers.get(0)).deleteFile(listFiles(owner, ".run").get(0));

    assertThatThrownBy(() -> simulation.await(callWaitThrough(owner)))
        .hasMessageContaining("1 missing");
  }

  /** A later append would restore the file's length, and leave a hole. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checkFindsALogThatWasTruncatedUnderARunningServer(boolean hasLaterAppend) {
    waitUntilHealthy();
    Node holder = followers.get(0);
    String name = Iterables.getOnlyElement(listLogsWith(holder, "list"));
    getDisk(holder).truncateFile(name, 2);
    if (hasLaterAppend) {
      scenario.save(Scenario.createPut("later"));
    }

    simulation.await(
        scenario.addClient("operator", TIMEOUT).getAdmin().waitUntilReplicated(), TIMEOUT);

    assertThat(scenario.cluster.getMetadata().listNeededReplicas())
        .doesNotContain(ReplicaFiles.parseReplica(holder.getMachine(), name));
    restart(owner, SimulatedDisk::erase);
    assertThat(scenario.readText("list")).isEqualTo("ab");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void corruptLogReplicasOfAnIdleClusterAreReportedAndReplaced(int laterGroupCount) {
    // 16 groups fill a segment, so 20 more seal the first one.
    for (int i = 0; i < laterGroupCount; i++) {
      scenario.save(Scenario.createPut("later"));
    }
    followers.forEach(this::flipBitInSecondAppend);

    scenario.cluster.waitUntilAbsent(
        () -> getStatus().replicas().counts().corrupt() > 0 ? null : "no corruption is reported",
        Duration.ofSeconds(65));
    assertThat(getStatus().problems()).isNotEmpty();
    waitUntilHealthy();

    restart(owner, SimulatedDisk::erase);
    assertThat(scenario.readText("list")).isEqualTo("ab");
  }

  @Test
  void evictedServerWithAFailedDiskDropsItsLogAndRejoinsOnceTheDiskWorks() {
    scenario.cluster.addServer("");
    simulation.runFor(Duration.ofSeconds(3));
    getDisk(owner).setErrorProbability(1);
    scenario.cluster.addServer(""); // The owner cannot store the version of this map change.

    scenario.awaitOwnerOtherThan(owner);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(scenario.cluster.isReady(owner)).isFalse();
    assertThat(getStatus().problems()).contains("1 of 5 servers down");

    getDisk(owner).setErrorProbability(0);
    waitUntilHealthy();
    assertThat(scenario.readText("list")).isEqualTo("ab");
  }

  /** Sends one attempt through a given server, so that it starts at once. */
  private CompletableFuture<AdminResponse> callWaitThrough(Node server) {
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request
        .getReplicaCommandBuilder()
        .setToken(1)
        .setWaitUntilReplicated(Empty.getDefaultInstance());
    return scenario.openChannel(server).call(Methods.ADMIN, request.build(), TIMEOUT.toNanos());
  }

  private void restartDamaged(Node server, Damage damage) {
    restart(
        server,
        damage == Damage.OLD_COPY
            ? disk -> disk.restore(oldDisks.get(server))
            : disk -> flipBitInSecondAppend(server));
  }

  /** That append is the third group of the log, and each group takes one block. */
  private void flipBitInSecondAppend(Node server) {
    listFiles(server, ".log").stream()
        .filter(name -> getDisk(server).readFile(name).length > 2 * Disk.BLOCK_BYTES)
        .forEach(name -> getDisk(server).flipBit(name, 2 * Disk.BLOCK_BYTES));
  }

  private static void deleteLogWith(Node server, String text) {
    listLogsWith(server, text).forEach(getDisk(server)::deleteFile);
  }

  private static List<String> listLogsWith(Node server, String text) {
    SimulatedDisk disk = getDisk(server);
    return listFiles(server, ".log").stream()
        .filter(name -> Bytes.indexOf(disk.readFile(name), Scenario.toBytes(text)) >= 0)
        .toList();
  }

  private static void restart(Node server, Consumer<SimulatedDisk> change) {
    server.getMachine().cutPower();
    change.accept(getDisk(server));
    server.start();
  }

  private static List<String> listFiles(Node server, String suffix) {
    return getDisk(server).listFiles().stream().filter(name -> name.endsWith(suffix)).toList();
  }

  private static SimulatedDisk getDisk(Node server) {
    return server.getMachine().getDisk();
  }

  private static String getAddress(Node server) {
    return SimulatedCluster.getClientAddress(server);
  }

  private void declareLost(Node server) {
    declareLost(List.of(server));
  }

  private void declareLost(List<Node> holders) {
    simulation.await(
        admin.declareReplicasLost(
            holders.stream().map(ReplicaEvidenceScenarioTest::getAddress).toArray(String[]::new)));
  }

  private long getNowMillis() {
    return scenario.clientMachine.findProcess().getWallClockMillis();
  }

  private StatusReport getStatus() {
    return StatusReport.create(simulation.await(admin.getClusterStatus()));
  }

  private void waitUntilHealthy() {
    scenario.cluster.waitUntilAbsent(
        () -> Iterables.getFirst(getStatus().problems(), null), TIMEOUT);
  }

  private void assertNextStepIsAcceptance() {
    assertThat(getStatus().replicas().actions())
        .singleElement()
        .asString()
        .contains("rowshard accept-loss");
  }

  private void assertUnavailable() {
    assertThatThrownBy(scenario::readRow).hasCauseInstanceOf(RowshardException.class);
  }

  private void assertRecoveryWaitsFor(List<Node> holders) {
    assertUnavailable();
    StatusReport status = getStatus();
    assertThat(status.problems()).contains("recovery of 1 logs blocked");
    assertThat(status.replicas().actions())
        .zipSatisfy(
            holders,
            (action, holder) ->
                assertThat(action).contains("rowshard declare-lost " + getAddress(holder)));
  }
}
