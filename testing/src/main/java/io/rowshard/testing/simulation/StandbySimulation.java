package io.rowshard.testing.simulation;

import static io.rowshard.testing.history.ViolationError.checkInvariant;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.ReplicationStatus;
import io.rowshard.client.ReplicationStatus.Role;
import io.rowshard.client.ReplicationVerification;
import io.rowshard.client.Row;
import io.rowshard.client.RowshardException;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.bytecode.MeteredThread;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.history.Violation.Kind;
import io.rowshard.testing.history.ViolationError;
import io.rowshard.testing.simulation.SeedRunner.Result;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seed with two clusters. A table is copied and followed under load, switchovers, purges, and
 * faults in both clusters and their link, while consumers read both streams. The seed ends with a
 * switchover, or with the loss or a rollback of the primary and a forced promotion, and then
 * replays every keyed write.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Commands during the faults may fail.
public final class StandbySimulation {
  static final String TABLE = "table";

  private static final Logger LOG = LoggerFactory.getLogger(StandbySimulation.class);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);
  private static final byte[] ERASED_KEY = "an erased row".getBytes(UTF_8);
  private static final int ERASED_WRITE_COUNT = 5;

  /** These need the clients of {@link ClusterSimulation}. */
  private static final ImmutableSet<FaultType> EXCLUDED_FAULTS =
      Sets.immutableEnumSet(
          FaultType.CRASH_AFTER_READ,
          FaultType.DELAYED_FIRST_FLUSH,
          FaultType.FOREIGN_DISK,
          FaultType.FOREIGN_CLIENT,
          FaultType.LATE_FRAMES,
          FaultType.LATE_FRAMES_OF_CRASHED_CLIENT,
          FaultType.CLIENT_CRASH,
          FaultType.CLIENT_PAUSE);

  /** The connections between the sites that a cut affects. */
  private enum Link {
    ALL,
    COORDINATORS,
    SERVERS
  }

  private final Simulation simulation;
  private final Choices choices;
  private final List<Site> sites;
  private final List<FaultType> faultTypes;
  private final StandbyWorkload workload;
  private final Counts counts;
  private final FaultSchedule linkFaults;
  private final Map<Site, String> lastRoles = new HashMap<>();
  private final List<StandbyConsumer> consumers = new ArrayList<>();
  private @Nullable StandbyExpiryWorkload expiryWorkload;
  private boolean isProbing = true;
  private int pendingCommandCount;

  private StandbySimulation(long seed, List<FaultType> allowedFaultTypes) {
    simulation = new Simulation(seed, MeteredThread::getWorkCount);
    choices = new Choices(simulation.getRandom());
    sites = List.of(new Site(simulation, choices, "east"), new Site(simulation, choices, "west"));
    List<FaultType> candidates =
        allowedFaultTypes.stream().filter(type -> !EXCLUDED_FAULTS.contains(type)).toList();
    faultTypes =
        Stream.generate(() -> choices.chooseElement(candidates))
            .limit(choices.chooseInt(1, 12))
            .toList();
    workload = new StandbyWorkload(simulation, choices, sites.get(0));
    counts = sites.get(0).cluster.getCounts();
    linkFaults = new FaultSchedule(sites.get(0).cluster);
    simulation
        .getNetwork()
        .setFrameFilter(
            (source, target, content) -> {
              Verdict verdict = sites.get(0).faults.filterFrame(source, target, content);
              return verdict == Verdict.DELIVER
                  ? sites.get(1).faults.filterFrame(source, target, content)
                  : verdict;
            });
    Duration linkDelay = choices.chooseDuration(1, 60);
    forEachLink(
        Link.ALL,
        (source, target) -> simulation.getNetwork().setLinkDelay(source, target, linkDelay));
  }

  /** See {@link ClusterSimulation#runSeed}. */
  public static Result runSeed(long seed, List<FaultType> faultTypes) {
    try {
      return new StandbySimulation(seed, faultTypes).run();
    } catch (CompletionException e) {
      throw new AssertionError("seed=" + seed + ": " + e.getCause(), e);
    }
  }

  private Result run() {
    createPrimary();
    workload.startWrites();
    simulation.runFor(choices.chooseDuration(500, 10_000));
    if (choices.isChosen(0.5)) {
      scheduleFaults(choices.chooseDuration(2_000, 10_000));
    }
    createStandby(TABLE);
    workload.setWrittenSites(sites);
    if (expiryWorkload != null) {
      createStandby(StandbyExpiryWorkload.TABLE);
      expiryWorkload.start();
    }
    sites.stream().filter(site -> choices.isChosen(0.7)).forEach(this::startConsumer);
    probeSites();
    Duration period = choices.chooseDuration(8_000, 50_000);
    scheduleFaults(period);
    scheduleCommands(period);
    simulation.runFor(period);
    sites.forEach(site -> site.faults.heal());
    linkFaults.healAllFaults();
    simulation.runFor(Duration.ofSeconds(1));
    sites.forEach(Site::recoverRanges);
    simulation.runUntil(() -> pendingCommandCount == 0, CATCH_UP_TIMEOUT);
    Site standby = awaitCurrentStandby();
    Site primary = getPeer(standby);
    verifyStandby(standby);
    if (expiryWorkload != null) {
      expiryWorkload.stop();
    }
    if (choices.isChosen(0.4)) {
      switchOver(primary, standby);
    } else if (choices.isChosen(0.6)) {
      losePrimary(primary, standby);
    } else {
      rollBackPrimary(primary, standby);
    }
    Counts total = sites.get(0).cluster.collectCounts();
    sites.get(1).cluster.collectCounts().asMap().forEach(total::add);
    return new Result(simulation.getTraceHash(), total.asMap());
  }

  private void verifyErasedKeys(Site site) {
    for (int number = 0; number < ERASED_WRITE_COUNT; number++) {
      Mutation repetition = createErasedWrite(number);
      checkInvariant(
          repeatCall(site, () -> site.client.write(repetition.createCopy())).isDuplicate(),
          Kind.UNREPLICATED_WRITE,
          "site=%s lacks a key of the erased row",
          site);
    }
  }

  /** Reports a violation in a callback through the simulation. */
  static void runCheck(Simulation simulation, Runnable check) {
    try {
      check.run();
    } catch (ViolationError e) {
      simulation.fail(String.valueOf(e.getMessage()), e);
    }
  }

  private void startConsumer(Site site) {
    if (site == sites.get(1)) {
      site.administrator
          .getAdmin()
          .enableChangeStream(TABLE, choices.chooseDuration(2_000, 120_000));
    }
    StandbyConsumer consumer =
        new StandbyConsumer(
            site,
            choices,
            workload.getRows(),
            () ->
                sites.stream()
                    .allMatch(each -> each.faults.getClockFaults().wereMostClocksCorrect()));
    consumers.add(consumer);
    consumer.start();
  }

  private Site getPeer(Site site) {
    return sites.get(1 - sites.indexOf(site));
  }

  private void forEachLink(Link link, BiConsumer<SimulatedMachine, SimulatedMachine> action) {
    for (Site site : sites) {
      SimulatedCluster peer = getPeer(site).cluster;
      for (Node source : site.cluster.getNodes()) {
        for (Node target : peer.getNodes()) {
          boolean joinsServers =
              site.cluster.getServers().contains(source) && peer.getServers().contains(target);
          if (link == Link.ALL || joinsServers == (link == Link.SERVERS)) {
            action.accept(source.getMachine(), target.getMachine());
          }
        }
      }
    }
  }

  /** Repeats {@code call} until it succeeds, and returns its result. */
  static <T> T repeatCall(Site site, Supplier<CompletableFuture<T>> call) {
    List<CompletableFuture<T>> attempts = new ArrayList<>();
    site.cluster.waitUntilAbsent(
        () -> {
          attempts.add(0, call.get());
          return site.cluster
              .getSimulation()
              .await(
                  attempts
                      .get(0)
                      .handle(
                          (result, failure) ->
                              failure == null ? null : "site=" + site + ": " + failure),
                  CATCH_UP_TIMEOUT);
        },
        CATCH_UP_TIMEOUT);
    return attempts.get(0).join();
  }

  /** A purge leaves only hashed keys of the erased row. A short retention causes new copies. */
  private void createPrimary() {
    Site primary = sites.get(0);
    AsyncAdmin admin = primary.administrator.getAdmin();
    simulation.await(primary.administrator.createTable(TABLE, choices.chooseInt(1, 10)));
    for (int number = 0; number < ERASED_WRITE_COUNT; number++) {
      simulation.await(primary.client.write(createErasedWrite(number)));
    }
    simulation.await(primary.client.write(new Delete(TABLE, ERASED_KEY)));
    if (choices.isChosen(0.3)) {
      counts.increment("standby.hashed_keys");
      simulation.await(admin.startPurge(TABLE));
      repeatCall(primary, () -> admin.finishPurge(TABLE, progress -> {}));
    }
    if (choices.isChosen(0.5)) {
      simulation.await(admin.enableChangeStream(TABLE, choices.chooseDuration(2_000, 6_000)));
    }
    if (choices.isChosen(0.5)) {
      expiryWorkload = new StandbyExpiryWorkload(simulation, choices, sites);
    }
  }

  private static Mutation createErasedWrite(int number) {
    return new Increment(TABLE, ERASED_KEY)
        .add("count", 1)
        .idempotencyKey(new byte[] {(byte) number});
  }

  /** An attempt that times out may have created the table. */
  private void createStandby(String table) {
    Site standby = sites.get(1);
    for (int attempt = 0; ; attempt++) {
      Throwable failure =
          simulation.await(
              standby
                  .getReplications()
                  .createReplication(table, sites.get(0).getAddresses())
                  .handle((result, cause) -> cause),
              CATCH_UP_TIMEOUT);
      if (failure == null
          || (failure instanceof RowshardException known
              && known.getCode() == ErrorCode.TABLE_EXISTS)) {
        return;
      }
      checkInvariant(attempt < 3, Kind.NO_RECOVERY, "createReplication keeps failing: %s", failure);
      sites.forEach(site -> site.faults.heal());
      sites.forEach(Site::recoverRanges);
    }
  }

  private void scheduleFaults(Duration period) {
    sites.forEach(site -> site.faults.scheduleFaults(faultTypes, period, 10));
    scheduleRepeatedly(period, 3, this::partitionSites);
  }

  private void scheduleRepeatedly(Duration period, int maxCount, Runnable action) {
    for (int remaining = choices.chooseCount(0, maxCount); remaining > 0; remaining--) {
      simulation.schedule(Duration.ofNanos(choices.random().nextLong(period.toNanos())), action);
    }
  }

  private void partitionSites() {
    if (linkFaults.isHealed()) {
      return;
    }
    Duration duration = choices.chooseDuration(500, 25_000);
    double share = choices.isChosen(0.6) ? 1 : choices.random().nextDouble();
    Link link = choices.chooseElement(List.of(Link.values()));
    LOG.info("Cutting share={} of the links of kind={} for {}", share, link, duration);
    counts.increment("standby.link_partitions." + link.name().toLowerCase(Locale.ROOT));
    forEachLink(
        link,
        (source, target) -> {
          if (choices.isChosen(share)) {
            linkFaults.blockLink(source, target, duration);
          }
        });
  }

  private void scheduleCommands(Duration period) {
    for (Site site : sites) {
      simulation.runUntil(() -> !site.cluster.getMetadata().getRanges().isEmpty());
      site.administrator.scheduleCommands(period, 12);
    }
    scheduleRepeatedly(
        period,
        6,
        () -> {
          Site site = choices.chooseElement(sites);
          LOG.info("Switching over to site={}", site);
          trackCommand(site.getReplications().promoteStandby(TABLE, /* force= */ false));
        });
    scheduleRepeatedly(period, 4, () -> startVerification(choices.chooseElement(sites)));
    if (expiryWorkload != null) {
      scheduleRepeatedly(period, 8, expiryWorkload::changeTimeToLive);
      scheduleRepeatedly(
          period,
          2,
          () ->
              trackCommand(
                  choices
                      .chooseElement(sites)
                      .getReplications()
                      .promoteStandby(StandbyExpiryWorkload.TABLE, /* force= */ false)));
    }
    if (choices.isChosen(0.3)) {
      scheduleRepeatedly(
          period,
          2,
          () ->
              trackCommand(
                  choices.chooseElement(sites).administrator.getAdmin().startPurge(TABLE)));
    }
    if (choices.isChosen(0.7)) {
      crashAtRoleChanges();
    }
  }

  /** It may fail, as on a primary, but must find no difference. */
  private void startVerification(Site site) {
    site.getReplications()
        .verifyReplication(TABLE)
        .thenAccept(result -> runCheck(simulation, () -> checkVerification(site, result)));
  }

  private void checkVerification(Site site, ReplicationVerification result) {
    counts.add("standby.compared_cells", result.cellCount());
    counts.add("standby.compared_keys", result.idempotencyKeyCount());
    checkInvariant(
        result.differenceCount() == 0,
        Kind.WRONG_REPLICA,
        "site=%s differs from its primary in rows %s",
        site,
        result.differingRowKeys().stream().map(HexFormat.of()::formatHex).toList());
  }

  private void verifyStandby(Site site) {
    checkVerification(
        site, repeatCall(site, () -> site.getReplications().verifyReplication(TABLE)));
  }

  private void trackCommand(CompletableFuture<?> command) {
    pendingCommandCount++;
    command.whenComplete((result, failure) -> pendingCommandCount--);
  }

  /** Injects a fault into either site just after a change of a role has committed. */
  private void crashAtRoleChanges() {
    if (linkFaults.isHealed()) {
      return;
    }
    simulation.schedule(Duration.ofMillis(10), this::crashAtRoleChanges);
    for (Site site : sites) {
      String role =
          site.cluster
              .getMetadata()
              .getReplication(TABLE)
              .getRole()
              .name()
              .toLowerCase(Locale.ROOT);
      String previousRole = lastRoles.put(site, role);
      if (previousRole != null && !previousRole.equals(role) && choices.isChosen(0.4)) {
        counts.increment("standby.fault_after_role." + role);
        choices
            .chooseElement(sites)
            .faults
            .injectFault(
                choices.chooseElement(
                    List.of(
                        FaultType.COORDINATOR_CRASH,
                        FaultType.TERM_LOSS,
                        FaultType.SERVER_POWER_LOSS,
                        FaultType.FALSE_SUSPICION,
                        FaultType.CLUSTER_POWER_LOSS)));
      }
    }
  }

  /** Reads from both sites, with the watermark that each reports as a standby. */
  private void probeSites() {
    if (!isProbing) {
      return;
    }
    simulation.schedule(choices.chooseDuration(50, 500), this::probeSites);
    Site site = choices.chooseElement(sites);
    if (choices.isChosen(0.2)) {
      long startMillis = workload.getNowMillis();
      site.getReplications()
          .waitUntilStandbyApplied(TABLE)
          .thenRun(
              () -> {
                counts.increment("standby.confirmed_waits");
                IntStream.range(0, 5)
                    .forEach(index -> workload.probeRow(getPeer(site), startMillis));
              });
    }
    site.getReplications()
        .getStatus(TABLE)
        .thenAccept(
            status -> {
              long watermarkMillis =
                  status
                      .flatMap(ReplicationStatus::watermark)
                      .map(Instant::toEpochMilli)
                      .orElse(0L);
              IntStream.range(0, 3)
                  .forEach(
                      index -> workload.probeRow(choices.chooseElement(sites), watermarkMillis));
            });
  }

  private ReplicationStatus getStatus(Site site) {
    return repeatCall(site, () -> site.getReplications().getStatus(TABLE)).orElseThrow();
  }

  /** Waits until the roles have settled, and the standby has all writes from before this call. */
  private Site awaitCurrentStandby() {
    Instant start = Instant.ofEpochMilli(workload.getNowMillis());
    sites
        .get(0)
        .cluster
        .waitUntilAbsent(
            () -> {
              sites.forEach(Site::recoverRanges);
              List<ReplicationStatus> statuses = sites.stream().map(this::getStatus).toList();
              boolean isCurrent =
                  statuses.stream()
                          .map(ReplicationStatus::role)
                          .collect(toSet())
                          .equals(Set.of(Role.PRIMARY, Role.STANDBY))
                      && statuses.stream()
                          .allMatch(
                              status ->
                                  status.copyingRangeCount() == 0
                                      && status.watermark().orElse(start).isAfter(start));
              return isCurrent ? null : "the standby is not current: " + statuses;
            },
            CATCH_UP_TIMEOUT);
    return sites.get(getStatus(sites.get(0)).role() == Role.STANDBY ? 0 : 1);
  }

  private void switchOver(Site primary, Site standby) {
    ReplicationStatus status =
        repeatCall(
            standby, () -> standby.getReplications().promoteStandby(TABLE, /* force= */ false));
    counts.add("standby.switchovers", status.generation());
    workload.verifyRows(standby, workload.getNowMillis());
    verifyRefusal(primary);
    simulation.runFor(choices.chooseDuration(100, 3_000));
    workload.stopWrites(/* retries= */ true);
    standby.cluster.waitUntilAbsent(workload::findPendingWrites, CATCH_UP_TIMEOUT);
    awaitCurrentStandby();
    List<Optional<Row>> expected = workload.verifyRows(standby, Long.MAX_VALUE);
    List<Optional<Row>> actual = workload.verifyRows(primary, Long.MAX_VALUE);
    for (int index = 0; index < expected.size(); index++) {
      long[] expectedTimestamps = expected.get(index).map(Row::getTimestamps).orElse(null);
      checkInvariant(
          Arrays.equals(expectedTimestamps, actual.get(index).map(Row::getTimestamps).orElse(null)),
          Kind.WRONG_REPLICA,
          "the sites have other timestamps for %s",
          expected.get(index));
    }
    workload.replayKeyedWrites(standby, Long.MAX_VALUE);
    verifyErasedKeys(standby);
  }

  /** A server of the standby, or its coordinator, may fail during the promotion. */
  private void losePrimary(Site primary, Site standby) {
    simulation.runFor(choices.chooseDuration(100, 3_000));
    LOG.info("Losing site={}", primary);
    stopClients(primary);
    primary.listMachines().forEach(SimulatedMachine::cutPower);
    simulation.runFor(choices.chooseDuration(1, 1_000));
    if (choices.isChosen(0.5)) {
      Node victim = choices.chooseElement(standby.cluster.getNodes());
      simulation.schedule(choices.chooseDuration(5_000, 7_000), victim.getMachine()::cutPower);
      simulation.schedule(Duration.ofSeconds(10), victim::start);
    }
    // An attempt that reaches the standby after its promotion would break the order of a replay.
    simulation.runFor(Duration.ofMillis(5_500));
    CompletableFuture<ReplicationStatus> attempt =
        standby.getReplications().promoteStandby(TABLE, /* force= */ true);
    if (simulation.await(
        attempt.handle(
            (status, failure) ->
                failure != null && String.valueOf(failure.getMessage()).contains("being copied")),
        CATCH_UP_TIMEOUT)) {
      counts.increment("standby.refused_promotions");
      primary.cluster.getNodes().forEach(Node::start);
      awaitCurrentStandby();
      primary.listMachines().forEach(SimulatedMachine::cutPower);
    }
    forcePromotion(standby);
    primary.cluster.getNodes().forEach(Node::start);
    primary.recoverRanges();
    primary.cluster.waitUntilAbsent(
        () -> getStatus(primary).role() == Role.FENCED ? null : "the former primary is not fenced",
        Site.RECOVERY_TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));
    verifyRefusal(primary);
    simulation.await(primary.getReplications().rejoinReplication(TABLE), CATCH_UP_TIMEOUT);
    awaitCurrentStandby();
    verifyStandby(primary);
    counts.increment("standby.rejoins");
  }

  /** The attempts that are in flight keep their outcome, and none is repeated. */
  private void stopClients(Site primary) {
    isProbing = false;
    consumers.forEach(StandbyConsumer::stop);
    workload.setWrittenSites(List.of(primary));
    workload.stopWrites(/* retries= */ false);
  }

  private void forcePromotion(Site standby) {
    ReplicationStatus status =
        repeatCall(
            standby, () -> standby.getReplications().promoteStandby(TABLE, /* force= */ true));
    counts.add("standby.switchovers", status.generation() - 1);
    counts.increment("standby.forced_promotions");
    long windowStartMillis = status.lossWindowStart().orElseThrow().toEpochMilli();
    workload.verifyRows(standby, windowStartMillis);
    workload.replayKeyedWrites(standby, windowStartMillis);
    verifyErasedKeys(standby);
  }

  /** The primary returns to a copy of its disks, which lacks writes that the standby has. */
  private void rollBackPrimary(Site primary, Site standby) {
    Runnable rollback = primary.cluster.prepareRollback();
    // A position from the second of the copy is in both histories.
    simulation.runFor(Duration.ofSeconds(3));
    List<Integer> stepCounts = workload.getRows().stream().map(row -> row.steps.size()).toList();
    simulation.runFor(choices.chooseDuration(2_000, 8_000));
    stopClients(primary);
    primary.cluster.waitUntilAbsent(workload::findPendingWrites, CATCH_UP_TIMEOUT);
    simulation.runFor(Duration.ofSeconds(6));
    repeatCall(primary, () -> primary.getReplications().waitUntilStandbyApplied(TABLE));
    List<ReplicatedRow> changedRows =
        Streams.zip(
                workload.getRows().stream(),
                stepCounts.stream(),
                (row, count) -> Stream.of(row).filter(each -> each.hasSavedChangeAfter(count)))
            .flatMap(Function.identity())
            .toList();
    LOG.info("Rolling back site={}", primary);
    counts.increment("standby.rollbacks");
    if (choices.isChosen(0.5)) {
      forEachLink(Link.COORDINATORS, simulation.getNetwork()::block);
    }
    rollback.run();
    RollbackCheck check = new RollbackCheck(choices, primary, standby, changedRows);
    check.overwriteRows();
    if (!changedRows.isEmpty() && choices.isChosen(0.5)) {
      check.verifyRowsAfterLoss();
    } else {
      workload.verifyRows(standby, Long.MAX_VALUE);
      forcePromotion(standby);
    }
  }

  private void verifyRefusal(Site site) {
    Throwable failure =
        simulation.await(
            site.client
                .write(new Put(TABLE, ERASED_KEY).add("value", ERASED_KEY))
                .handle((result, cause) -> cause));
    checkInvariant(
        failure != null, Kind.SPLIT_BRAIN, "site=%s took a write after its peer's promotion", site);
  }
}
