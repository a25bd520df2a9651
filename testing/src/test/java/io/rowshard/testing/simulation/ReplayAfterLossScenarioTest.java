package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.primitives.Bytes;
import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.RowMutations;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * After each loss, promotion, restore and finalization, a replay of all input counts no event
 * twice, and each lost write lies in a reported window.
 */
@ForEachSeed
final class ReplayAfterLossScenarioTest {
  private static final Duration OFFSET = Duration.ofMinutes(10);

  enum Loss {
    RUN,
    SEGMENT
  }

  /** Its increment changes one shared row, so a later value includes it. */
  private record Event(String name, long eventTimeMillis, long startMillis, long endMillis) {
    Increment createIncrement(String table) {
      Increment increment = new Increment(table, KEY).add("count", 1).add(name, 1);
      return eventTimeMillis == 0
          ? increment.idempotencyKey(toBytes(name))
          : increment.idempotencyKey(toBytes(name), eventTimeMillis);
    }
  }

  private final long seed;
  private final Random random;
  private final List<Event> events = new ArrayList<>();
  private StandbyScenario sites;
  private Scenario primary;

  ReplayAfterLossScenarioTest(long seed) {
    this.seed = seed;
    random = new Random(seed);
  }

  private void startSites(ClusterVersion version) {
    sites =
        new StandbyScenario(new Scenario(seed, version), /* memoryBytes= */ 8 << 20, version) {};
    primary = sites.primary;
  }

  @ParameterizedTest
  @EnumSource
  void lossWithFutureEventTimes(Loss loss) {
    startSites(ClusterVersion.LATEST);
    loseEvents(loss, OFFSET);

    checkWindows(primary.client);
    checkReplay(primary.client, TABLE);
    checkReplay(primary.client, restoreSnapshot("copy"));
  }

  @Test
  void duplicateRevivesNoDeletedRowAfterTheLossOfASegment() {
    startSites(ClusterVersion.LATEST);
    saveEvents(1, Duration.ZERO);
    for (int index = 0; index < 20; index++) { // 16 groups fill a segment.
      primary.save(Scenario.createPut("later"));
    }
    byte[] row = toBytes("deleted");
    RowMutations put =
        new RowMutations(TABLE, row).add(new Put(TABLE, row).add("value", KEY)).idempotencyKey(KEY);
    primary.save(put);
    primary.save(new Delete(TABLE, row));
    loseSegments(primary.cluster, primary.client, events.get(0));
    assertThat(await(primary.client.get(TABLE, row))).isEmpty();

    assertThat(primary.save(put).isDuplicate()).isTrue();

    assertThat(await(primary.client.get(TABLE, row))).isEmpty();
  }

  /** The servers' time lags their clocks, which the events use. */
  @Test
  void lossOfASegmentDuringARejectedStep() {
    startSites(ClusterVersion.V2);
    primary.observerProcess.getMachine().jumpWallClock(OFFSET);
    StandbyScenario.jumpClocks(primary.cluster, OFFSET);
    runFor(Duration.ofSeconds(10));
    loseEvents(Loss.SEGMENT, Duration.ZERO);

    checkWindows(primary.client);
    checkReplay(primary.client, TABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossAfterFastClocksWereCorrected(boolean followsCatchUp) {
    startSites(ClusterVersion.LATEST);
    Duration offset = Duration.ofMinutes(2);
    ClientCore client = writeUnderFastClocks(offset);
    long savedMillis = getTimeMillis();
    await(client.write(Scenario.createPut("lost")));
    runFor(followsCatchUp ? offset : Duration.ZERO);

    sites.loseNewestRun(primary.cluster, client.getAdmin(), KEY);

    assertThat(await(client.getAdmin().listLosses()).get(0).getWindow().getStartMillis())
        .isLessThanOrEqualTo(savedMillis);
    runFor(Duration.ofSeconds(1));
    await(client.write(new Event("new", getTimeMillis(), 0, 0).createIncrement(TABLE)));
  }

  @Test
  void lossOfKeysAfterFastClocksRefusesNoCurrentEvent() {
    startSites(ClusterVersion.LATEST);
    ClientCore client = writeUnderFastClocks(Duration.ofMinutes(2));
    await(client.write(new Event("lost", getTimeMillis(), 0, 0).createIncrement(TABLE)));
    sites.loseNewestRun(primary.cluster, client.getAdmin(), KEY);
    runFor(Duration.ofSeconds(5));

    await(client.write(new Event("new", getTimeMillis(), 0, 0).createIncrement(TABLE)));
  }

  @Test
  @ExpectedToFail(
      value = "A key without an event time counts with its write time, which is still ahead",
      withExceptions = MultipleFailuresError.class)
  void lossOfAKeyWithoutAnEventTimeAfterFastClocksRefusesNoCurrentEvent() {
    startSites(ClusterVersion.LATEST);
    ClientCore client = writeUnderFastClocks(Duration.ofMinutes(2));
    await(client.write(new Event("lost", 0, 0, 0).createIncrement(TABLE)));
    sites.loseNewestRun(primary.cluster, client.getAdmin(), KEY);
    runFor(Duration.ofSeconds(5));

    CompletableFuture<WriteResult> write =
        client.write(new Event("new", getTimeMillis(), 0, 0).createIncrement(TABLE));
    sites.simulation.runUntil(write::isDone);

    if (write.isCompletedExceptionally()) {
      assertThat(primary.awaitFailure(write).getCode()).isEqualTo(ErrorCode.KEY_EXPIRED);
    }
    assertSoftly(softly -> softly.assertThat(write).isCompleted());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossOfKeysAfterFastClocksRefusesTheirEventTimes(boolean hasEventTime) {
    startSites(ClusterVersion.LATEST);
    Duration offset = Duration.ofMinutes(2);
    long fastMillis = getTimeMillis() + offset.toMillis();
    ClientCore client = writeUnderFastClocks(offset);
    await(client.write(new Event("current", getTimeMillis(), 0, 0).createIncrement(TABLE)));
    await(
        client.write(
            new Event("lost", hasEventTime ? fastMillis : 0, 0, 0).createIncrement(TABLE)));
    sites.loseNewestRun(primary.cluster, client.getAdmin(), KEY);
    await(client.get(TABLE, KEY)); // The client learns of the new epoch.

    CompletableFuture<WriteResult> replay =
        client.write(new Event("lost", fastMillis, 0, 0).createIncrement(TABLE));

    assertThat(getTimeMillis()).isLessThan(fastMillis);
    assertThat(primary.awaitFailure(replay).getCode()).isEqualTo(ErrorCode.KEY_EXPIRED);
  }

  /** Leaves the range's write time ahead of the corrected clocks, and returns a new client. */
  private ClientCore writeUnderFastClocks(Duration offset) {
    sites.restartWithClockOffset(primary.cluster, offset);
    await(primary.addClient("early", offset.multipliedBy(2)).write(Scenario.createPut("early")));
    primary.flushTable();
    sites.restartWithClockOffset(primary.cluster, offset.negated());
    return primary.addClient("late", offset.multipliedBy(2));
  }

  @Test
  void lossBeforeFinalization() {
    startSites(ClusterVersion.V1);
    loseEvents(Loss.RUN, Duration.ZERO);
    await(primary.getAdmin().createSnapshot("old", List.of(TABLE)));
    await(primary.getAdmin().restoreSnapshot("old", TABLE, "before"));

    primary.finalizeUpgrade();

    await(primary.getAdmin().restoreSnapshot("old", TABLE, "after"));
    for (String table : List.of(TABLE, "before", "after", restoreSnapshot("copy"))) {
      checkReplay(primary.client, table);
    }
  }

  @ParameterizedTest
  @EnumSource
  void lossOfCopiedWritesAfterASwitchover(Loss loss) {
    startSites(ClusterVersion.LATEST);
    saveEvents(5, Duration.ZERO);
    runFor(Duration.ofSeconds(10));
    if (loss == Loss.RUN) {
      // The copy of these rows precedes that of the events' older rows.
      for (int index = 0; index < 40; index++) {
        byte[] value = new OpenBugSteps(primary).createRandomBytes(50_000);
        primary.save(new Put(TABLE, toBytes("a" + index)).add("value", value));
      }
    }
    sites.createStandby();
    await(sites.promoteStandby(/* force= */ false));
    await(sites.admin.getReplications().deleteReplication(TABLE, /* force= */ false));

    if (loss == Loss.RUN) {
      await(sites.admin.flushTable(TABLE));
      runFor(Duration.ofSeconds(2));
      List<FileInfo> files =
          Manifests.listRunFiles(sites.cluster.getMetadata().getRange(TABLE, KEY).getManifest());
      Set<Long> fileIds = files.stream().skip(1).map(FileInfo::getFileId).collect(toSet());
      sites
          .cluster
          .getServers()
          .forEach(server -> ReplicaFiles.deleteReplicas(server.getMachine(), fileIds));
      acceptLoss(sites.client);
    } else {
      loseSegments(sites.cluster, sites.client, events.get(0));
    }

    checkWindows(sites.client);
    checkReplay(sites.client, TABLE);
  }

  /** Without a delay, the coordinator may not know of the copy yet. */
  @ParameterizedTest
  @CsvSource({"PT0S, PT2S", "PT0S, PT0S", "PT10M, PT2S"})
  void forcedDeletionOfAStandbyThatLacksKeys(Duration eventLead, Duration deletionDelay) {
    startSites(ClusterVersion.LATEST);
    sites.createStandby();
    saveEvents(5, Duration.ZERO);
    sites.awaitWatermark();
    await(sites.admin.flushTable(TABLE));
    await(primary.getAdmin().enableChangeStream(TABLE, Duration.ofSeconds(5)));
    sites.partitionSites();
    saveEvents(5, eventLead);
    for (int index = 0; index < 40; index++) {
      byte[] value = new OpenBugSteps(primary).createRandomBytes(50_000);
      primary.save(new Put(TABLE, toBytes("z" + index)).add("value", value));
    }
    primary.flushTable();
    runFor(Duration.ofSeconds(20));
    primary.network.heal();
    byte[] lastName = toBytes(events.get(events.size() - 1).name());
    sites.simulation.runUntil(
        () ->
            sites.cluster.getServers().stream().anyMatch(server -> hasFileWith(server, lastName)));
    sites.partitionSites();
    if (!deletionDelay.isZero()) {
      runFor(deletionDelay);
      assertThat(sites.getStatus().copyingRangeCount()).isPositive();
    }

    await(sites.admin.getReplications().deleteReplication(TABLE, /* force= */ true));

    assertThat(checkReplay(sites.client, TABLE)).as("refused events").isPositive();
    assertThat(await(sites.admin.listAcceptedLosses()))
        .singleElement()
        .satisfies(report -> assertThat(report.getWindow().getStartMillis()).isZero());
  }

  @ParameterizedTest
  @EnumSource(names = {"V2", "V3"})
  void forcedDeletionAfterAStandbyHasLostAFutureEvent(ClusterVersion version) {
    startSites(version);
    sites.createStandby();
    saveEvents(1, OFFSET);
    sites.awaitWatermark();
    await(sites.admin.flushTable(TABLE));
    runFor(Duration.ofSeconds(2));
    Set<Long> fileIds =
        Manifests.listRunFiles(sites.cluster.getMetadata().getRange(TABLE, KEY).getManifest())
            .stream()
            .map(FileInfo::getFileId)
            .collect(toSet());
    saveEvents(1, Duration.ZERO);
    sites.awaitWatermark();
    sites.partitionSites();
    sites
        .cluster
        .getServers()
        .forEach(server -> ReplicaFiles.deleteReplicas(server.getMachine(), fileIds));
    acceptLoss(sites.client);
    await(sites.admin.getReplications().deleteReplication(TABLE, /* force= */ true));
    await(sites.client.get(TABLE, KEY)); // The client learns of the new epoch.

    CompletableFuture<WriteResult> replay =
        sites.client.write(events.get(0).createIncrement(TABLE));
    sites.simulation.runUntil(replay::isDone);

    long count =
        await(sites.client.write(new Increment(TABLE, KEY).add("count", 0))).getLong("count");
    assertThat(count).isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"V2", "V3"})
  void forcedDeletionGivesNoLossToACompleteRangeThatIsClosed(ClusterVersion version) {
    startSites(version);
    sites.createStandby();
    saveEvents(1, Duration.ZERO);
    sites.awaitWatermark();
    sites.partitionSites();
    byte[] name = toBytes(events.get(0).name());
    Node holder =
        sites.cluster.getServers().stream()
            .filter(server -> hasFileWith(server, name))
            .findFirst()
            .orElseThrow();
    sites.cluster.getNodes().forEach(Node::kill);
    sites.cluster.getNodes().stream().filter(node -> node != holder).forEach(Node::start);
    runFor(Duration.ofSeconds(30));

    CompletableFuture<?> deletion =
        sites.admin.getReplications().deleteReplication(TABLE, /* force= */ true);
    runFor(Duration.ofSeconds(5));
    holder.start();
    await(deletion);

    checkReplay(sites.client, TABLE);
    assertThat(await(sites.admin.listAcceptedLosses())).isEmpty();
  }

  @Test
  void interruptedDeletionEndsWithoutFencingThePrimary() {
    startSites(ClusterVersion.LATEST);
    sites.createStandby();
    sites.awaitWatermark();
    sites.cluster.getServers().stream().skip(1).forEach(Node::kill);
    CompletableFuture<?> deletion =
        sites.admin.getReplications().deleteReplication(TABLE, /* force= */ true);
    sites.simulation.runUntil(deletion::isDone);
    assertThat(deletion).isCompletedExceptionally();

    sites.cluster.getNodes().forEach(Node::kill);
    sites.cluster.getNodes().forEach(Node::start);
    runFor(Duration.ofSeconds(30));

    await(sites.client.write(Scenario.createPut("former standby")));
    primary.save(Scenario.createPut("primary"));
    assertThat(await(sites.admin.listAcceptedLosses())).isEmpty();
  }

  @Test
  void promotionAfterAStandbyHasCopiedItsLossAgain() {
    startSites(ClusterVersion.LATEST);
    sites.createStandby();
    saveEvents(5, OFFSET.negated());
    sites.awaitWatermark();
    sites.loseRuns(sites.cluster, sites.admin);
    sites.awaitWatermark();
    sites.partitionSites();
    saveEvents(5, OFFSET.negated());

    await(sites.promoteStandby(/* force= */ true));

    assertThat(checkReplay(sites.client, TABLE)).as("refused events").isZero();
  }

  @Test
  void switchoverRefusesOnlyTheKeysOfTheRangeWithALoss() {
    startSites(ClusterVersion.LATEST);
    await(primary.getAdmin().splitRange(TABLE, toBytes("s")));
    loseEvents(Loss.RUN, Duration.ZERO);
    await(primary.getAdmin().listPendingRepairs().thenCompose(primary.getAdmin()::finishRepair));
    sites.createStandby();

    await(sites.promoteStandby(/* force= */ false));

    List<Event> timedEvents =
        events.stream().filter(event -> event.eventTimeMillis() != 0).toList();
    assertThat(checkReplay(sites.client, TABLE, timedEvents)).as("refused events").isPositive();
    await(
        sites.client.write(
            new Increment(TABLE, toBytes("unaffected"))
                .add("count", 1)
                .idempotencyKey(KEY, getTimeMillis() - OFFSET.toMillis())));
  }

  /** Loses some events, whose effect on the counter survives in a later value. */
  private void loseEvents(Loss loss, Duration eventLead) {
    saveEvents(3, Duration.ZERO);
    primary.flushTable();
    runFor(Duration.ofSeconds(2));
    int lostIndex = events.size();
    saveEvents(4, eventLead);
    if (loss == Loss.RUN) {
      primary.flushTable();
      List<RunInfo> runs =
          Manifests.listRuns(primary.cluster.getMetadata().getRange(TABLE, KEY).getManifest());
      saveEvents(2, Duration.ZERO);
      new OpenBugSteps(primary)
          .deleteReplicas(Set.of(runs.get(runs.size() - 1).getFile().getFileId()));
      acceptLoss(primary.client);
    } else {
      for (int index = 0; index < 20; index++) { // 16 groups fill a segment.
        primary.save(Scenario.createPut("later"));
      }
      saveEvents(2, Duration.ZERO);
      loseSegments(primary.cluster, primary.client, events.get(lostIndex));
    }
    assertThat(await(primary.client.get(TABLE, toBytes("row" + events.get(lostIndex).name()))))
        .isEmpty();
  }

  private void loseSegments(SimulatedCluster site, ClientCore client, Event event) {
    runFor(Duration.ofSeconds(2));
    byte[] name = toBytes(event.name());
    site.getServers().forEach(Node::kill);
    List<Node> holders =
        site.getServers().stream().filter(server -> hasFileWith(server, name)).toList();
    for (Node server : site.getServers()) {
      listFilesWith(server, name).forEach(server.getMachine().getDisk()::deleteFile);
      server.start();
    }
    runFor(Duration.ofSeconds(5));
    await(
        client
            .getAdmin()
            .declareReplicasLost(
                holders.stream().map(SimulatedCluster::getClientAddress).toArray(String[]::new)));
    runFor(Duration.ofSeconds(5));
    acceptLoss(client);
  }

  private static boolean hasFileWith(Node server, byte[] content) {
    return !listFilesWith(server, content).isEmpty();
  }

  private static List<String> listFilesWith(Node server, byte[] content) {
    SimulatedDisk disk = server.getMachine().getDisk();
    return ReplicaFiles.listFileNames(server.getMachine()).stream()
        .filter(name -> Bytes.indexOf(disk.readFile(name), content) >= 0)
        .toList();
  }

  private void acceptLoss(ClientCore client) {
    LossReport report = await(client.getAdmin().findDataLoss());
    assertThat(report.getRangeCount()).isPositive();
    await(client.getAdmin().acceptDataLoss(report));
  }

  /** Every second event has an event time, which is at least half of {@code lead} away. */
  private void saveEvents(int count, Duration lead) {
    for (int index = 0; index < count; index++) {
      long startMillis = getTimeMillis();
      long leadMillis = (long) (lead.toMillis() * random.nextDouble(0.5, 1));
      String name = "<event-" + events.size() + ">";
      long eventTimeMillis = index % 2 == 0 ? startMillis + leadMillis : 0;
      primary.save(new Event(name, eventTimeMillis, 0, 0).createIncrement(TABLE));
      primary.save(new Put(TABLE, toBytes("row" + name)).add("value", KEY));
      events.add(new Event(name, eventTimeMillis, startMillis, getTimeMillis()));
      runFor(Duration.ofMillis(random.nextInt(200)));
    }
  }

  private int checkReplay(ClientCore client, String table) {
    return checkReplay(client, table, events);
  }

  /** Returns the number of refused events. */
  private int checkReplay(ClientCore client, String table, List<Event> replayedEvents) {
    int refusedCount = 0;
    for (Event event : replayedEvents) {
      CompletableFuture<WriteResult> write = client.write(event.createIncrement(table));
      sites.simulation.runUntil(write::isDone);
      if (write.isCompletedExceptionally()) {
        assertThat(primary.awaitFailure(write).getCode())
            .isIn(ErrorCode.KEY_EXPIRED, ErrorCode.REPAIR_PENDING);
        refusedCount++;
      }
    }
    long count = await(client.write(new Increment(table, KEY).add("count", 0))).getLong("count");
    assertThat(count).isBetween((long) events.size() - refusedCount, (long) events.size());
    return refusedCount;
  }

  private void checkWindows(ClientCore client) {
    List<LossReport> reports = await(client.getAdmin().listAcceptedLosses());
    assertThat(events)
        .filteredOn(event -> await(client.get(TABLE, toBytes("row" + event.name()))).isEmpty())
        .isNotEmpty()
        .allSatisfy(
            event ->
                assertThat(reports)
                    .map(LossReport::getWindow)
                    .anyMatch(
                        window ->
                            window.getStartMillis() <= event.endMillis()
                                && event.startMillis() <= window.getEndMillis()));
  }

  private String restoreSnapshot(String name) {
    await(primary.getAdmin().createSnapshot(name, List.of(TABLE)));
    await(primary.getAdmin().restoreSnapshot(name, TABLE, name));
    return name;
  }

  private long getTimeMillis() {
    return primary.observerProcess.getWallClockMillis();
  }

  private void runFor(Duration duration) {
    sites.simulation.runFor(duration);
  }

  private <T> T await(CompletableFuture<T> future) {
    return sites.simulation.await(future);
  }
}
