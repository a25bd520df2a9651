package io.rowshard.testing.simulation;

import static com.google.common.base.Preconditions.checkState;
import static io.rowshard.testing.history.ViolationError.checkInvariant;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.Limits;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.bytecode.MeteredThread;
import io.rowshard.testing.history.CheckReport;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.history.HistoryRecorder;
import io.rowshard.testing.history.Violation.Kind;
import io.rowshard.testing.history.Workload;
import io.rowshard.testing.history.WorkloadClient;
import io.rowshard.testing.history.WorkloadConfig;
import io.rowshard.testing.simulation.CommittedMetadata.Replica;
import io.rowshard.testing.simulation.SeedRunner.Result;
import io.rowshard.testing.simulation.SimulatedClient.Role;
import io.rowshard.testing.simulation.workload.BurstWorkload;
import io.rowshard.testing.simulation.workload.ExpiryWorkload;
import io.rowshard.testing.simulation.workload.MixedRowWorkload;
import io.rowshard.testing.simulation.workload.OverflowWorkload;
import io.rowshard.testing.simulation.workload.PurgeWorkload;
import io.rowshard.testing.simulation.workload.QuotaWorkload;
import io.rowshard.testing.simulation.workload.RecreationWorkload;
import io.rowshard.testing.simulation.workload.SelectionWorkload;
import io.rowshard.testing.simulation.workload.SnapshotWorkload;
import io.rowshard.testing.simulation.workload.TableWorkload;
import io.rowshard.testing.simulation.workload.WideRowReader;
import io.rowshard.testing.simulation.workload.WorkloadContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seed: a cluster with random settings takes load, commands and faults. After the faults are
 * healed it must serve every client again, and the recorded history must keep every promise.
 */
public final class ClusterSimulation {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterSimulation.class);
  private static final int MIN_SAVED_WRITE_COUNT = 1_000;
  private static final int PROBE_REQUEST_COUNT = 25;
  private static final int LASTING_FAULT_ROUND_COUNT = 4;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  /** Exceeds the longest delivery timeout of a client, and the 2 s of invariant I8. */
  private static final Duration LATE_WRITE_DELAY = Duration.ofSeconds(33);

  /** Three holders of a log, and one server that is being decommissioned. */
  private static final int MIN_HEALTHY_SERVER_COUNT = 4;

  /** Covers two forward clock jumps, for whose length a range may refuse writes. */
  private static final Duration CLIENT_TIMEOUT = Duration.ofMinutes(3);

  /** Covers the storage engine's own slice of 1 ms, and one indivisible mutation or page. */
  private static final Duration MAX_SLICE_OVERRUN = Duration.ofMillis(2);

  /** Exceeds the gap that a restart closes without a confirmation. */
  private static final Duration LONG_OUTAGE = Duration.ofMinutes(16);

  private static final Duration FILE_MAINTENANCE_TIMEOUT = Duration.ofMinutes(2);

  private final Simulation simulation;
  private final Choices choices;
  private final SimulatedCluster cluster;
  private final HistoryRecorder recorder;
  private final Administrator administrator;
  private final WorkloadContext context;
  private final Operator operator;
  private final List<FaultType> faultTypes;
  private final boolean hasIdlePeriod;
  private final FaultInjector faults;
  private final List<String> tables;
  private final List<TableWorkload> tableWorkloads = new ArrayList<>();
  private final List<SimulatedClient> clients = new ArrayList<>();

  /** Starts an empty cluster. */
  private ClusterSimulation(long seed, List<FaultType> allowedFaultTypes) {
    simulation = new Simulation(seed, MeteredThread::getWorkCount);
    choices = new Choices(simulation.getRandom());
    RandomSettings.chooseDatagramFaults(new Choices(new SplittableRandom(~seed)))
        .ifPresent(simulation.getNetwork()::enableDatagrams);
    hasIdlePeriod = choices.isChosen(0.3);
    cluster =
        new SimulatedCluster(
            simulation, RandomSettings.chooseClusterSettings(choices, hasIdlePeriod));
    recorder = new HistoryRecorder(simulation::getNowNanos);
    tables =
        IntStream.range(0, choices.chooseCount(1, 2)).mapToObj(index -> "table" + index).toList();
    // A few types repeated find other bugs than all types mixed, so each seed uses a random subset.
    faultTypes =
        Stream.generate(() -> choices.chooseElement(allowedFaultTypes))
            .limit(choices.chooseInt(1, 20))
            .toList();
    startServers();
    boolean needsFormerCluster =
        faultTypes.contains(FaultType.FOREIGN_DISK)
            || faultTypes.contains(FaultType.FOREIGN_CLIENT);
    faults =
        new FaultInjector(
            cluster, clients, recorder, needsFormerCluster ? runFormerCluster() : null);
    administrator = new Administrator(cluster, "administrator");
    context =
        new WorkloadContext(
            simulation, choices, cluster.getCounts(), administrator.getAdmin(), recorder);
    operator = new Operator(cluster, administrator.getAdmin(), faults.getDiskFaults());
  }

  /**
   * Runs one seed with faults of some of {@code faultTypes}. Call it through {@link
   * SeedRunner#create}, or steps take no time.
   *
   * @throws AssertionError if a check fails or a node aborts
   */
  public static Result runSeed(long seed, List<FaultType> faultTypes) {
    try {
      return new ClusterSimulation(seed, faultTypes).run();
    } catch (CompletionException e) {
      throw new AssertionError("seed=" + seed + ": " + e.getCause(), e);
    }
  }

  private Result run() {
    StreamWorkload streams = new StreamWorkload(cluster, context, startClients(), clients);
    if (choices.isChosen(0.5)) {
      streams.startStreams();
    }
    operator.pollStatus();
    runFaultyLoad();
    verifyLiveness();
    boolean mayHaveGap = cluster.hasRestartedAllServers();
    streams.stopConsumers();
    if (streams.hasConsumers() && choices.isChosen(0.6)) {
      streams.verifyStreams(getRequestRecoveryTimeout());
    }
    if (faults.getClockFaults().wereMostClocksCorrect()) {
      faults.deliverExpiredFrames();
    } else {
      waitForCorrectClusterTime();
      faults.deliverExpiredFrames();
      deliverLateWrites();
    }
    if (choices.isChosen(0.3)) {
      verifyLivenessDuringLastingFault();
    }
    // The power loss empties all caches, so the final scan reads what is left of the shards.
    boolean losesShards =
        !cluster.getMetadata().listCodedFiles().isEmpty() && choices.isChosen(0.7);
    if (losesShards) {
      cluster.getCounts().increment("check.final_shard_loss");
      faults.getDiskFaults().deleteShards(server -> server.getMachine().cutPower());
    }
    if (losesShards || choices.isChosen(0.3)) {
      restartAfterPowerLoss();
    }
    resolveUnknownWrites();
    // In cluster version 1, expiry is late after a long outage.
    if (cluster.isEnabled(Feature.TIME_CONFIRMATION) && choices.isChosen(0.1)) {
      restartAfterLongOutage();
    }
    if (mayHaveGap || !faults.getClockFaults().wereMostClocksCorrect()) {
      // A restart after a rejected step leaves a gap, and so does an outage above 5 s beside a
      // short
      // time to live. The final power loss is shorter, and must need no confirmation.
      cluster.waitUntilAbsent(operator::confirmTime, RECOVERY_TIMEOUT);
    }
    if (choices.isChosen(losesShards ? 0.6 : 0.3)) {
      cluster.getCounts().increment("check.file_maintenance");
      cluster.waitUntilAbsent(this::findFileProblem, FILE_MAINTENANCE_TIMEOUT);
      cluster.waitUntilAbsent(this::findLeak, RECOVERY_TIMEOUT);
    }
    readAllRows();
    verifyTableWorkloads();
    streams.verifyStreams(getRequestRecoveryTimeout());
    if (choices.isChosen(0.2)) {
      runBurst();
    }
    verifyHistory();
    cluster.waitUntilAbsent(cluster.getMetadata()::findUnflushedReplay, RECOVERY_TIMEOUT);
    if (choices.isChosen(0.3)) {
      verifyIsolation(/* faultCount= */ 1);
    } else if (choices.isChosen(0.5)) {
      verifyIsolation(/* faultCount= */ 2);
    }
    if (!cluster.isFinalized()) {
      cluster.getCounts().increment("check.unfinalized_upgrade");
      cluster.verifyPreviousFormats();
    }
    cluster.verifyStepsAreBounded(cluster.getTimeSlice().plus(MAX_SLICE_OVERRUN));
    cluster.getCounts().add("simulation.events", simulation.getEventCount());
    cluster.getCounts().add("simulation.millis", simulation.getNowNanos() / 1_000_000);
    return new Result(simulation.getTraceHash(), cluster.collectCounts().asMap());
  }

  private void startServers() {
    Duration minLatency = Duration.ofNanos(choices.chooseLong(20_000, 500_000));
    simulation
        .getNetwork()
        .setLatency(minLatency, minLatency.multipliedBy(choices.chooseInt(2, 8)));
    simulation.getNetwork().setSocketBufferBytes(choices.chooseInt(4 << 10, 256 << 10));
    // Runs are coded from nine servers on, unless there are only one or two racks.
    int serverCount =
        choices.isChosen(0.3) ? choices.chooseCount(9, 13) : choices.chooseCount(5, 8);
    int rackCount =
        serverCount >= 9 && choices.isChosen(0.7)
            ? choices.chooseElement(List.of(0, 3, 4))
            : choices.chooseCount(0, 4);
    List<Node> sharedMachines =
        choices.isChosen(0.6) ? choices.chooseSubset(cluster.getCoordinators(), 0.9) : List.of();
    boolean sharesNames = choices.isChosen(0.3);
    int firstSharingIndex = choices.chooseCount(0, 2);
    for (int index = 0; index < serverCount; index++) {
      String rack = rackCount == 0 ? "" : "rack-" + index % rackCount;
      int sharedIndex = Math.floorMod(index - firstSharingIndex, serverCount);
      Node server =
          sharedIndex < sharedMachines.size()
              ? cluster.addServerBeside(sharedMachines.get(sharedIndex), rack, sharesNames)
              : cluster.addServer(rack);
      cluster.jumpWallClock(server.getMachine(), Duration.ofMillis(choices.chooseCount(-200, 200)));
    }
    cluster.waitUntilAbsent(cluster::findUnavailability, RECOVERY_TIMEOUT);
  }

  private FormerCluster runFormerCluster() {
    Workload workload =
        createWorkload(new Administrator(cluster, "former-administrator"), Lists.reverse(tables));
    SimulatedClient client =
        new SimulatedClient(
            cluster,
            "former-client",
            Role.WRITER,
            workload,
            List.of(),
            new HistoryRecorder(simulation::getNowNanos));
    FormerCluster formerCluster = new FormerCluster(cluster, client, recorder);
    cluster.waitUntilAbsent(cluster::findUnavailability, RECOVERY_TIMEOUT);
    return formerCluster;
  }

  private Workload createWorkload(Administrator creator, List<String> tableNames) {
    for (String table : tableNames) {
      simulation.await(creator.createTable(table, choices.chooseInt(1, 10)));
    }
    WorkloadConfig config =
        new WorkloadConfig(tableNames, choices.chooseInt(8, 200), choices.chooseInt(16, 1_000));
    return new Workload(config, choices.random().nextLong());
  }

  private WorkloadConfig startClients() {
    Workload workload = createWorkload(administrator, tables);
    WideRowReader finalReader =
        new WideRowReader(context, () -> cluster.addDefaultClient("wide-row-reader"));
    tableWorkloads.addAll(
        choices.chooseSubset(
            List.of(
                new OverflowWorkload(context, finalReader),
                new MixedRowWorkload(context, finalReader),
                new SelectionWorkload(context),
                new QuotaWorkload(context),
                new SnapshotWorkload(context),
                new PurgeWorkload(
                    context,
                    tables,
                    cluster::findSecrets,
                    faults.getDiskFaults()::getRestoreCount,
                    cluster::listRetiredAddresses),
                new RecreationWorkload(context, cluster.getMetadata()::watchOwner),
                new ExpiryWorkload(context, faults.getClockFaults()::wereMostClocksCorrect)),
            0.5));
    tableWorkloads.forEach(each -> simulation.await(each.createTable()));
    List<Role> roles = new ArrayList<>(Collections.nCopies(choices.chooseCount(3, 5), Role.WRITER));
    if (faultTypes.contains(FaultType.DELAYED_FENCE)
        || faultTypes.contains(FaultType.DELAYED_REPLAY)
        || faultTypes.contains(FaultType.DIVERGENT_TAIL)) {
      roles.addAll(Collections.nCopies(3, Role.BLIND_WRITER));
    }
    roles.add(Role.READER);
    for (Role role : roles) {
      String host = role == Role.READER ? "reader" : "client-" + clients.size();
      clients.add(new SimulatedClient(cluster, host, role, workload, tableWorkloads, recorder));
    }
    return workload.getConfig();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The history records every outcome.
  private void runFaultyLoad() {
    Duration period = choices.chooseDuration(hasIdlePeriod ? 12_000 : 4_000, 40_000);
    double requestsPerSecond = choices.chooseCount(1_700, 2_600) * 1e9 / period.toNanos();
    runLoadPeriod(period, requestsPerSecond);
    if (hasIdlePeriod) {
      clients.forEach(SimulatedClient::stopLoad);
      new MergeFaults(cluster, faults, faultTypes).runIdlePeriod();
      clients.forEach(client -> client.issueRequests(PROBE_REQUEST_COUNT));
      runLoadPeriod(choices.chooseDuration(1_000, 5_000), requestsPerSecond);
    }
    if (faults.getFaultCount() == 0) {
      faults.injectFault(FaultType.SERVER_POWER_LOSS);
      simulation.runFor(Duration.ofSeconds(2));
    }
    clients.forEach(SimulatedClient::stopLoad);
    faults.heal();
  }

  private void runLoadPeriod(Duration period, double requestsPerSecond) {
    clients.forEach(client -> client.startLoad(requestsPerSecond / clients.size()));
    faults.scheduleFaults(faultTypes, period, 40);
    administrator.scheduleCommands(period, 24);
    for (TableWorkload workload : tableWorkloads) {
      for (int remaining = choices.chooseInt(1, 20); remaining > 0; remaining--) {
        simulation.schedule(
            Duration.ofNanos(choices.random().nextLong(period.toNanos())), workload::changeTable);
      }
    }
    simulation.runFor(period);
  }

  private void verifyLiveness() {
    // Delayed frames and crashes that were already scheduled take effect within this second.
    simulation.runFor(Duration.ofSeconds(1));
    recoverRanges();
    cluster.waitUntilAbsent(this::findPendingCalls, getRequestRecoveryTimeout());
    do {
      repeatUntilSuccessful(
          "a burst of requests",
          clients,
          client -> {
            // A log that the last fault stalled may be closed only now.
            unblockRecoveries();
            return client.issueRequests(PROBE_REQUEST_COUNT);
          });
    } while (recorder.getSavedWriteCount() < MIN_SAVED_WRITE_COUNT);
  }

  /** The scan shows which writes are absent, so that none of them can apply later unnoticed. */
  private void waitForCorrectClusterTime() {
    cluster.getCounts().increment("check.corrected_clocks");
    simulation.runFor(ClockFaults.READING_LIFETIME);
    verifyLiveness();
    faults.getClockFaults().recordCorrectClusterTime();
    simulation.runFor(Duration.ofMillis(1));
    readAllRows();
  }

  /** Delivers new writes after their deadlines, and after a scan has missed them. */
  private void deliverLateWrites() {
    Runnable delivery = faults.holdRequestsOfCrashedWriter(PROBE_REQUEST_COUNT);
    simulation.runFor(LATE_WRITE_DELAY.plus(faults.getClockFaults().getMaxClusterTimeLead()));
    readAllRows();
    delivery.run();
    verifyLiveness();
  }

  private void readAllRows() {
    repeatUntilSuccessful(
        "a full scan", clients.subList(0, 1), client -> client.getWorkloadClient().readAllRows());
  }

  /** Waits for all replicas, and returns a server that the cluster can lose, or null. */
  private @Nullable Node chooseRedundantServer() {
    cluster.waitUntilAbsent(operator::findReplicationProblem, FILE_MAINTENANCE_TIMEOUT);
    Node server = choices.chooseElement(cluster.getServers());
    return cluster.getServers().size() > MIN_HEALTHY_SERVER_COUNT
            && faults.getDiskFaults().canLoseServer(server)
        ? server
        : null;
  }

  /** Must be the last phase, because its faults, each on another server, are not repaired. */
  private void verifyIsolation(int faultCount) {
    IsolationChecker checker = new IsolationChecker(cluster);
    Node firstServer = chooseRedundantServer();
    if (firstServer == null
        || cluster.getServers().size() < MIN_HEALTHY_SERVER_COUNT + faultCount) {
      return;
    }
    List<Node> servers =
        Stream.iterate(firstServer, previous -> choices.chooseElement(cluster.getServers()))
            .distinct()
            .limit(faultCount)
            .toList();
    // Every log needs a server of the second rack, so no range would be healthy.
    if (cluster.getMetadata().isRequiredForSecondRack(servers)) {
      return;
    }
    cluster.getCounts().increment("check.isolation.fault_count_" + faultCount);
    checker.verifyHealthyRanges(servers, servers.stream().map(this::injectFinalFault).toList());
  }

  /** Returns the fault's name. */
  private String injectFinalFault(Node server) {
    if (choices.isChosen(0.2)) {
      LOG.info("Checking isolation from the killed server={}", server);
      server.kill();
      return FaultType.SERVER_KILL.name();
    }
    LastingFault fault = choices.chooseElement(List.of(LastingFault.values()));
    LOG.info("Checking isolation from fault={} server={}", fault, server);
    Runnable unusedRepair = fault.inject(cluster, server);
    return fault.name();
  }

  /**
   * Returns how long requests may keep failing once the ranges are open. A range may refuse writes
   * for as long as the cluster time was ahead.
   */
  private Duration getRequestRecoveryTimeout() {
    return Comparators.min(
        CLIENT_TIMEOUT, RECOVERY_TIMEOUT.plus(faults.getClockFaults().getMaxClusterTimeLead()));
  }

  /** Repeats {@code attempt} until it reports no problem. A late success is a violation too. */
  private void waitForRequests(String description, Supplier<@Nullable String> attempt) {
    Duration timeout = getRequestRecoveryTimeout();
    long startNanos = simulation.getNowNanos();
    cluster.waitUntilAbsent(attempt, timeout);
    Duration elapsed = Duration.ofNanos(simulation.getNowNanos() - startNanos);
    checkInvariant(
        elapsed.compareTo(timeout) <= 0,
        Kind.NO_RECOVERY,
        "%s succeeded only after %s, over timeout=%s",
        description,
        elapsed,
        timeout);
  }

  private void verifyLivenessDuringLastingFault() {
    Node server = chooseRedundantServer();
    if (server == null) {
      return;
    }
    LastingFault fault = choices.chooseElement(List.of(LastingFault.values()));
    boolean fillsCluster =
        fault == LastingFault.FULL_DISK
            && cluster.getMetadata().isRequiredForSecondRack(List.of(server));
    LOG.info("Lasting fault {} server={}", fault, server);
    cluster.getCounts().increment("lasting_fault." + fault.name().toLowerCase(Locale.ROOT));
    Runnable repair = fault.inject(cluster, server);
    for (int round = 0; round < LASTING_FAULT_ROUND_COUNT; round++) {
      repeatUntilSuccessful(
          "with fault=" + fault + ", a burst of requests",
          clients,
          client ->
              fillsCluster
                  ? client.issueRequestsToFullCluster(PROBE_REQUEST_COUNT)
                  : client.issueRequests(PROBE_REQUEST_COUNT));
      simulation.runFor(Duration.ofSeconds(1));
    }
    repair.run();
    verifyLiveness();
  }

  private void restartAfterPowerLoss() {
    LOG.info("Cutting the power of the healed cluster");
    cluster.getCounts().increment("check.final_power_loss");
    cluster.getNodes().forEach(node -> node.getMachine().cutPower());
    cluster.getNodes().forEach(Node::start);
    recoverRanges();
  }

  /** The clients use the cluster during the gap that the outage leaves. */
  private void restartAfterLongOutage() {
    LOG.info("Stopping the healed cluster for {}", LONG_OUTAGE);
    cluster.getCounts().increment("check.long_outage");
    cluster.getNodes().forEach(Node::kill);
    simulation.runFor(LONG_OUTAGE);
    cluster.getNodes().forEach(Node::start);
    verifyLiveness();
    cluster.waitUntilAbsent(operator::confirmTime, RECOVERY_TIMEOUT);
  }

  private void unblockRecoveries() {
    if (cluster.findUnavailability() != null
        && cluster.getServers().stream().allMatch(cluster::isReady)) {
      operator.unblockRecoveries();
    }
  }

  private void recoverRanges() {
    cluster.waitUntilAbsent(
        () -> {
          unblockRecoveries();
          return cluster.findUnavailability();
        },
        RECOVERY_TIMEOUT);
  }

  /**
   * Immediate resolves must decide every write. Those near the end of retention need only be true.
   */
  private void resolveUnknownWrites() {
    Function<SimulatedClient, CompletableFuture<Boolean>> resolve =
        client -> client.getWorkloadClient().resolveUnknownWrites();
    if (choices.isChosen(0.02)) {
      cluster.getCounts().increment("check.late_resolve");
      simulation.runFor(
          Duration.ofMillis(Limits.OUTCOME_RETENTION_MILLIS)
              .plusSeconds(choices.chooseCount(-30, 60)));
      clients.stream().map(resolve).toList().forEach(simulation::await);
    } else {
      repeatUntilSuccessful("resolve", clients, resolve);
    }
  }

  /** Uses a new client or one whose connections and routes have been through the faults. */
  private void verifyTableWorkloads() {
    simulation.runUntil(() -> !administrator.hasPendingCommands());
    ClientCore client =
        choices.isChosen(0.5) ? cluster.addDefaultClient("verifier") : clients.get(0).getCore();
    // A purge first waits for the deadlines of the table's writes.
    Duration timeout =
        Comparators.min(CLIENT_TIMEOUT, getRequestRecoveryTimeout().plus(LATE_WRITE_DELAY));
    for (TableWorkload workload : tableWorkloads) {
      String problem =
          "the last requests of " + workload.getClass().getSimpleName() + " keep failing";
      cluster.waitUntilAbsent(() -> workload.verifyTable(client) ? null : problem, timeout);
    }
  }

  private void runBurst() {
    cluster.getCounts().increment("check.burst");
    BurstWorkload burst = new BurstWorkload(context);
    simulation.await(burst.createTable());
    ClientCore client = cluster.addDefaultClient("burst-client");
    cluster.waitUntilAbsent(
        () -> burst.runBurst(client) ? null : "a burst of puts keeps failing",
        getRequestRecoveryTimeout());
  }

  private void verifyHistory() {
    CheckReport report = recorder.checkHistory();
    CheckReport.Statistics statistics = report.statistics();
    report.assertValid();
    checkState(statistics.unverifiedWriteCount() == 0, "the final scan missed writes: %s", report);
    Counts counts = cluster.getCounts();
    counts.add("history.writes.saved", statistics.savedWriteCount());
    counts.add("history.writes.not_applied", statistics.notAppliedWriteCount());
    counts.add("history.writes.unknown", statistics.unknownWriteCount());
    counts.add("history.writes.resolved", statistics.resolvedWriteCount());
    counts.add("history.writes.replayed", statistics.replayedWriteCount());
    counts.add("history.gets", statistics.getCount());
    counts.add("history.scans", statistics.scanCount());
    counts.add("history.reads.failed", statistics.failedReadCount());
  }

  private @Nullable String findPendingCalls() {
    for (SimulatedClient client : clients) {
      WorkloadClient workloadClient = client.getWorkloadClient();
      if (workloadClient.getPendingCount() > 0) {
        return "calls of " + client.getMachine() + " have no outcome";
      }
    }
    return null;
  }

  /** Checks that repair restores all replicas and racks, and that all garbage is deleted. */
  private @Nullable String findFileProblem() {
    Set<Replica> referencedReplicas = cluster.getMetadata().getReferencedReplicas();
    Set<Replica> storedReplicas = new HashSet<>();
    for (Node server : cluster.getServers()) {
      for (Replica replica : ReplicaFiles.listReplicas(server.getMachine())) {
        if (!referencedReplicas.contains(replica)) {
          return "garbage is not deleted: " + replica;
        }
        storedReplicas.add(replica);
      }
    }
    for (Replica replica : cluster.getMetadata().listRunReplicas()) {
      if (!storedReplicas.contains(replica)) {
        return "a lost run replica is not repaired: " + replica;
      }
    }
    Set<Long> misplacedFileIds = cluster.getMetadata().findMisplacedFiles().fileIds();
    return misplacedFileIds.isEmpty() ? null : "these files still lack a rack: " + misplacedFileIds;
  }

  /** An idle process may hold the buffer of an empty group, its identity file and log replicas. */
  private @Nullable String findLeak() {
    for (SimulatedMachine machine : simulation.getMachines()) {
      SimulatedProcess process = machine.findProcess();
      if (process == null) {
        continue;
      }
      long logReplicaCount =
          machine.getDisk().listFiles().stream().filter(ReplicaFiles::isLogReplica).count();
      if (process.getLiveBufferCount() > 1 || process.getOpenFileCount() > logReplicaCount + 1) {
        return "%s leaks: buffer_count=%d open_file_count=%d log_replica_count=%d"
            .formatted(
                machine, process.getLiveBufferCount(), process.getOpenFileCount(), logReplicaCount);
      }
    }
    return null;
  }

  /** Runs {@code attempt} on all {@code targets} at once, until it has succeeded on each. */
  private void repeatUntilSuccessful(
      String description,
      List<SimulatedClient> targets,
      Function<SimulatedClient, CompletableFuture<Boolean>> attempt) {
    List<SimulatedClient> remaining = new ArrayList<>(targets);
    waitForRequests(
        description,
        () -> {
          List<CompletableFuture<Boolean>> results = remaining.stream().map(attempt).toList();
          for (int index = results.size() - 1; index >= 0; index--) {
            if (simulation.await(results.get(index), CLIENT_TIMEOUT)) {
              remaining.remove(index);
            }
          }
          return remaining.isEmpty()
              ? null
              : "%s keeps failing on %s: %s"
                  .formatted(
                      description,
                      remaining.get(0).getMachine(),
                      remaining.get(0).findLastFailure());
        });
  }
}
