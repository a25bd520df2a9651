package io.rowshard.testing.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.simulator.SimulatedDisk;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.history.HistoryRecorder;
import io.rowshard.testing.simulation.SimulatedClient.Role;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects overlapping faults of random types, targets and durations, until {@link #heal}. */
final class FaultInjector {
  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);

  private static final int READ_BURST_COUNT = 10;
  private static final int READ_BURST_SIZE = 10;

  /** A barrier's frame is smaller than this, and a log group's is larger. */
  private static final int MAX_BARRIER_BYTES = 64;

  private record FrameFault(Verdict verdict, double probability) {}

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final List<SimulatedClient> clients;
  private final Choices choices;
  private final FaultSchedule schedule;
  private final DiskFaults diskFaults;
  private final ClockFaults clockFaults;
  private final RecoveryFaults recoveryFaults;
  private final TailFaults tailFaults;
  private final ReplayChecker replayChecker;
  private final CaptureFaults captureFaults;
  private final @Nullable FormerCluster formerCluster;
  private final Map<SimulatedMachine, FrameFault> frameFaults = new HashMap<>();
  private final Map<SimulatedMachine, Integer> diskOperationsUntilCrash = new HashMap<>();
  private final Map<Node, Integer> flushCommitsUntilCrash = new HashMap<>();
  private final List<SimulatedMachine> heldFrameSources = new ArrayList<>();
  private final Set<SimulatedMachine> crashingServers = new HashSet<>();
  private int transitionCrashCount;

  private boolean isCrashAfterReadDue;

  /** {@code formerCluster} is needed only for the foreign faults. */
  FaultInjector(
      SimulatedCluster cluster,
      List<SimulatedClient> clients,
      HistoryRecorder recorder,
      @Nullable FormerCluster formerCluster) {
    this.cluster = cluster;
    this.formerCluster = formerCluster;
    this.schedule = new FaultSchedule(cluster);
    this.diskFaults = new DiskFaults(cluster, schedule);
    this.clockFaults = new ClockFaults(cluster, schedule, recorder);
    this.recoveryFaults = new RecoveryFaults(cluster, schedule);
    this.tailFaults = new TailFaults(cluster, schedule, diskFaults, clients);
    this.replayChecker = new ReplayChecker(cluster, diskFaults);
    this.simulation = cluster.getSimulation();
    this.captureFaults = new CaptureFaults(simulation, schedule);
    this.network = simulation.getNetwork();
    this.clients = clients;
    this.choices = new Choices(simulation.getRandom());
    network.setFrameFilter(this::filterFrame);
    cluster.setDiskListener((machine, operation) -> countDiskOperation(machine));
    cluster.getMetadata().setTransitionListener(this::handleTransition);
    cluster.getMetadata().setFlushListener(this::countFlushCommit);
    cluster.getMetadata().setManifestListener(this::handleManifest);
  }

  Verdict filterFrame(SimulatedMachine source, SimulatedMachine target, ByteBuffer content) {
    return recoveryFaults.mustHoldFrame(source, content)
            || captureFaults.tryHoldFrame(source, content)
        ? Verdict.HOLD
        : requireNonNullElseGet(
            tailFaults.chooseVerdict(source, target, content),
            () -> chooseVerdict(source, target, content.remaining()));
  }

  int getFaultCount() {
    return schedule.getFaultCount();
  }

  DiskFaults getDiskFaults() {
    return diskFaults;
  }

  ClockFaults getClockFaults() {
    return clockFaults;
  }

  /**
   * Schedules up to {@code maxCount} faults within {@code period}. Some follow the previous one
   * closely, to interrupt its recovery.
   */
  void scheduleFaults(List<FaultType> types, Duration period, int maxCount) {
    long delayNanos = 0;
    for (int remaining = choices.chooseInt(2, maxCount); remaining > 0; remaining--) {
      boolean followsPrevious = delayNanos > 0 && choices.isChosen(0.4);
      delayNanos += followsPrevious ? choices.chooseNanos(1, 2_000) : 0;
      if (!followsPrevious || delayNanos >= period.toNanos()) {
        delayNanos = choices.random().nextLong(period.toNanos());
      }
      FaultType type = choices.chooseElement(types);
      simulation.schedule(Duration.ofNanos(delayNanos), () -> injectFault(type));
    }
  }

  /** Ends every fault now. */
  void heal() {

    diskOperationsUntilCrash.clear();
    flushCommitsUntilCrash.clear();
    transitionCrashCount = 0;
    isCrashAfterReadDue = false;
    schedule.healAllFaults();
  }

  /**
   * Delivers the frames that are still held, after an idle period in which sessions expire. If the
   * clocks go back first, their deadlines have not passed, and only a range's floor refuses them.
   */
  void deliverExpiredFrames() {
    if (heldFrameSources.isEmpty()) {
      return;
    }
    simulation.runFor(choices.chooseDuration(15_000, 45_000));
    Runnable delivery =
        () -> {
          heldFrameSources.forEach(network::releaseHeldFrames);
          simulation.runFor(Duration.ofSeconds(1));
        };
    if (choices.isChosen(0.5)) {
      clockFaults.runWithAllClocksBehind(Duration.ofMinutes(5), delivery);
    } else {
      delivery.run();
    }
  }

  /**
   * Crashes a writer while the network holds {@code requestCount} of its requests, and returns the
   * action that delivers them. Runs the simulation.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The history records every outcome.
  Runnable holdRequestsOfCrashedWriter(int requestCount) {
    SimulatedClient client = choices.chooseElement(listClients(Role.WRITER));
    frameFaults.put(client.getMachine(), new FrameFault(Verdict.HOLD, 1));
    client.issueRequests(requestCount);
    simulation.runFor(Duration.ofMillis(500));
    frameFaults.remove(client.getMachine());
    client.restart();
    return () -> network.releaseHeldFrames(client.getMachine());
  }

  /** Injects a fault, unless no server runs or it would exceed the fault model. */
  void injectFault(FaultType type) {
    List<Node> runningServers = listRunningServers();
    if (!runningServers.isEmpty()) {
      injectFault(type, choices.chooseElement(runningServers));
    }
  }

  private List<Node> listRunningServers() {
    return cluster.getServers().stream().filter(Node::isRunning).toList();
  }

  /** Likewise, with {@code server} as the target if the fault has one. */
  void injectFault(FaultType type, Node server) {
    List<Node> runningServers = listRunningServers();
    if (schedule.isHealed() || !runningServers.contains(server)) {
      return;
    }
    SimulatedMachine machine = server.getMachine();
    SimulatedDisk disk = machine.getDisk();
    SimulatedMetadataStore store = cluster.getStore();
    Duration duration = schedule.chooseFaultDuration();

    switch (type) {
      // These are recorded only if and when they take effect.
      case CRASH_IN_DISK_TASK,
          CRASH_IN_RANGE_TRANSITION,
          CRASH_AFTER_FLUSH_COMMIT,
          CRASH_AFTER_READ,
          DIVERGENT_TAIL,
          CRASH_IN_TAIL_COPY,
          DELAYED_FIRST_FLUSH,
          RESTART_AFTER_SERVER_LOSS,
          SERVER_LOSS,
          EMPTY_DISK,
          OLD_DISK,
          BIT_FLIPS,
          UNMOUNTED_DISK,
          FOREIGN_DISK,
          CLOCK_JUMP,
          WRONG_CLOCK -> {}
      default -> schedule.recordFault(type, server, " duration=" + duration);
    }
    switch (type) {
      case SERVER_KILL -> {
        server.kill();
        schedule.scheduleRepair(duration, server::start);
      }
      case SERVER_POWER_LOSS -> cutPower(List.of(server));
      case CRASH_IN_DISK_TASK -> diskOperationsUntilCrash.put(machine, choices.chooseInt(1, 40));
      case CRASH_IN_RANGE_TRANSITION -> transitionCrashCount++;
      case CRASH_AFTER_FLUSH_COMMIT -> {
        flushCommitsUntilCrash.put(server, choices.chooseCount(1, 3));
        slowDisk(disk, choices.chooseDuration(10, 100), duration);
      }
      case CRASH_AFTER_READ -> isCrashAfterReadDue = true;
      case TWO_SERVER_POWER_LOSS ->
          cutPower(List.of(server, choices.chooseElement(runningServers)));
      case CLUSTER_POWER_LOSS -> cutPower(cluster.getNodes());
      case CLEAN_STOP ->
          (choices.isChosen(0.5) ? runningServers : List.of(server)).forEach(this::stopCleanly);
      case SERVER_PAUSE -> pause(server, duration);
      case SERVER_LOSS -> diskFaults.loseServer(server);
      case EMPTY_DISK -> diskFaults.eraseDisk(server);
      case OLD_DISK -> schedule.scheduleRepair(duration, diskFaults.prepareRollback(server));
      case BIT_FLIPS -> diskFaults.flipBits(server);
      case SHARD_LOSS -> diskFaults.deleteShards(schedule::cutPower);
      case UNMOUNTED_DISK -> diskFaults.mountEmptyDirectory(server, duration);
      case FOREIGN_DISK -> {
        // After a restart no replica is authoritative, so a foreign one's length would count.
        cutPower(choices.isChosen(0.5) ? runningServers : List.of());
        diskFaults.mountForeignDirectory(
            server, requireNonNull(formerCluster).chooseDirectory(server), duration);
      }
      case MIXED_DISK_FAULTS -> injectMixedDiskFaults(duration);
      case DISK_ERRORS -> {
        disk.setErrorProbability(choices.chooseInt(1, 100) / 100.0);
        schedule.scheduleRepair(duration, () -> disk.setErrorProbability(0));
      }
      case FULL_DISK -> {
        fillDisk(disk, duration);
        choices.chooseSubset(runningServers, 0.2).stream()
            .map(other -> other.getMachine().getDisk())
            .forEach(other -> fillDisk(other, duration));
      }
      case SLOW_DISK -> slowDisk(disk, choices.chooseDuration(10, 3_000), duration);
      case COORDINATOR_CRASH -> crash(chooseCoordinator());
      case COORDINATOR_PAUSE -> pause(chooseCoordinator(), duration);
      case ALL_COORDINATORS_CRASH -> cluster.getCoordinators().forEach(this::crash);
      case TERM_LOSS -> store.expireTerm();
      case METADATA_UNKNOWN_RESULTS -> {
        store.setFailureProbability(choices.chooseInt(2, 50) / 100.0);
        schedule.scheduleRepair(duration, () -> store.setFailureProbability(0));
      }
      case SLOW_METADATA -> {
        store.setExtraLatency(choices.chooseDuration(20, 2_000));
        schedule.scheduleRepair(duration, () -> store.setExtraLatency(Duration.ZERO));
      }
      case SERVER_ISOLATION -> {
        List<SimulatedMachine> side = new ArrayList<>(List.of(machine));
        choices.chooseSubset(clients, 0.5).forEach(client -> side.add(client.getMachine()));
        partition(side, duration.plusSeconds(choices.chooseCount(0, 3)), /* isSymmetric= */ true);
      }
      case FALSE_SUSPICION -> causeSuspicion(server, duration.plusSeconds(2));
      case DELAYED_FENCE -> suspectWithDelayedFences(server, duration.plusSeconds(3));
      case DELAYED_REPLAY -> crashWithDelayedReplay(server, duration.plusSeconds(3));
      case DIVERGENT_TAIL, CRASH_IN_TAIL_COPY, DELAYED_FIRST_FLUSH, RESTART_AFTER_SERVER_LOSS ->
          tailFaults.startFailover(type, server);
      case DELAYED_CAPTURE -> captureFaults.delayCaptures();
      case COORDINATORS_UNREACHABLE ->
          cutOff(server, cluster.getCoordinators(), duration.plusSeconds(3));
      case PARTITION -> partition(chooseMachines(), duration, /* isSymmetric= */ true);
      case ONE_WAY_PARTITION -> partition(chooseMachines(), duration, /* isSymmetric= */ false);
      case RACK_PARTITION ->
          partition(cluster.listRackMachines(server), duration, /* isSymmetric= */ true);
      case SLOW_NETWORK -> {
        SimulatedMachine slow = chooseMachine(machine);
        slow.setSendDelay(choices.chooseDuration(10, 5_000));
        schedule.scheduleRepair(duration, () -> slow.setSendDelay(Duration.ZERO));
      }
      case PACKET_LOSS -> {
        SimulatedMachine lossy = chooseMachine(machine);
        lossy.setPacketLossProbability(choices.chooseCount(1, 40) / 100.0);
        schedule.scheduleRepair(duration.plusSeconds(5), () -> lossy.setPacketLossProbability(0));
      }
      case ADDRESS_SWAP ->
          swapAddresses(
              choices.isChosen(0.25) ? cluster.getCoordinators() : runningServers, duration);
      case CONNECTION_RESETS -> injectFrameFault(chooseMachine(machine), Verdict.RESET, duration);
      case FRAME_LOSS -> injectFrameFault(chooseMachine(machine), Verdict.DISCARD_REST, duration);
      case LATE_FRAMES -> {
        SimulatedMachine source = chooseMachine(choices.chooseElement(clients).getMachine());
        injectFrameFault(source, Verdict.HOLD, duration);
        if (choices.isChosen(0.5)) {
          schedule.scheduleRepair(
              duration.plus(choices.chooseDuration(500, 10_000)),
              () -> network.releaseHeldFrames(source));
        } else {
          heldFrameSources.add(source);
        }
      }
      case LATE_FRAMES_OF_CRASHED_CLIENT ->
          crashWithHeldFrames(choices.chooseElement(listClients(Role.WRITER)));
      case CLOCK_JUMP -> clockFaults.injectSmallError(chooseMachine(machine), duration);
      case WRONG_CLOCK ->
          injectWrongClocks(machine, duration.plusSeconds(choices.chooseCount(0, 8)));
      case SLOW_CPU -> {
        SimulatedMachine slow = choices.chooseElement(cluster.getNodes()).getMachine();
        int normalNanos = SimulatedMachine.DEFAULT_NANOS_PER_WORK_UNIT;
        slow.setNanosPerWorkUnit(normalNanos * choices.chooseInt(10, 1_000));
        schedule.scheduleRepair(duration, () -> slow.setNanosPerWorkUnit(normalNanos));
      }
      case CPU_STEAL ->
          (choices.isChosen(0.5) ? List.of(server) : choices.chooseSubset(cluster.getNodes(), 0.8))
              .forEach(node -> stealCpu(node.getMachine(), duration.plusSeconds(5)));
      case SLOW_TASK_QUEUE -> slowTaskQueue(server, duration.plusSeconds(3));
      case FOREIGN_CLIENT -> requireNonNull(formerCluster).issueRequests();
      case CLIENT_CRASH -> choices.chooseElement(clients).restart();
      case CLIENT_CLOSE -> choices.chooseSubset(clients, 0.5).forEach(SimulatedClient::reopen);
      case CLIENT_PAUSE ->
          schedule.scheduleRepair(duration, choices.chooseElement(clients).pause(duration));
    }
  }

  private void stealCpu(SimulatedMachine machine, Duration duration) {
    int normalNanos = SimulatedMachine.DEFAULT_NANOS_PER_WORK_UNIT;
    machine.setNanosPerWorkUnit(normalNanos * choices.chooseInt(1, 20));
    machine.setCpuSteal(
        choices.chooseCount(5, 90) / 100.0, Duration.ofMillis(5), Duration.ofMillis(150));
    schedule.scheduleRepair(
        duration,
        () -> {
          machine.setNanosPerWorkUnit(normalNanos);
          machine.clearCpuSteal();
        });
  }

  /** Copies every disk now. After {@code delay}, restarts all servers, each with a random fault. */
  private void injectMixedDiskFaults(Duration delay) {
    for (Node server : cluster.getServers()) {
      Runnable rollBack = diskFaults.prepareRollback(server);
      Runnable unmount =
          () -> diskFaults.mountEmptyDirectory(server, choices.chooseDuration(2_000, 15_000));
      Runnable fault =
          choices.chooseElement(
              List.of(
                  rollBack,
                  rollBack,
                  unmount,
                  unmount,
                  () -> diskFaults.flipBits(server),
                  () -> diskFaults.eraseDisk(server),
                  () -> {}));
      schedule.scheduleRepair(
          delay,
          () -> {
            schedule.cutPower(server);
            fault.run();
          });
    }
  }

  /**
   * Gives some machines the same error. They may also be cut off from the other servers, so that
   * wrong clocks are a majority of those that a coordinator among them can read.
   */
  private void injectWrongClocks(SimulatedMachine server, Duration duration) {
    Duration error = ClockFaults.chooseLargeError(choices);
    Set<SimulatedMachine> machines = new LinkedHashSet<>();
    machines.add(choices.isChosen(0.5) ? chooseCoordinator().getMachine() : chooseMachine(server));
    List<Node> candidates = choices.isChosen(0.5) ? cluster.getCoordinators() : cluster.getNodes();
    choices
        .chooseSubset(candidates, choices.isChosen(0.3) ? 1 : 0.4)
        .forEach(node -> machines.add(node.getMachine()));
    machines.forEach(machine -> clockFaults.injectLargeError(machine, error, duration));
    if (choices.isChosen(0.5)) {
      List<Node> side =
          cluster.getNodes().stream()
              .filter(node -> machines.contains(node.getMachine()))
              .flatMap(node -> cluster.listNodesOnMachine(node).stream())
              .toList();
      List<Node> otherServers =
          cluster.getServers().stream().filter(other -> !side.contains(other)).toList();
      side.forEach(node -> cutOff(node, otherServers, duration));
    }
    if (choices.isChosen(0.5)) {
      // A new term has no earlier readings to compare with.
      cluster.getStore().expireTerm();
    }
  }

  private void swapAddresses(List<Node> nodes, Duration duration) {
    SimulatedMachine first = choices.chooseElement(nodes).getMachine();
    SimulatedMachine second = choices.chooseElement(nodes).getMachine();
    for (SimulatedMachine caller :
        choices.chooseSubset(List.copyOf(simulation.getMachines()), 0.7)) {
      network.setHostRecord(caller, first, second);
      network.setHostRecord(caller, second, first);
      schedule.scheduleRepair(
          duration,
          () -> {
            network.setHostRecord(caller, first, first);
            network.setHostRecord(caller, second, second);
          });
    }
    network.resetConnections(first);
    network.resetConnections(second);
  }

  private Node chooseCoordinator() {
    Node active = cluster.findActiveCoordinator();
    return active != null && choices.isChosen(0.8)
        ? active
        : choices.chooseElement(cluster.getCoordinators());
  }

  /** Returns {@code preferred} half of the time, and otherwise a machine of any role. */
  private SimulatedMachine chooseMachine(SimulatedMachine preferred) {
    SimulatedMachine machine =
        choices.isChosen(0.5)
            ? preferred
            : choices.chooseElement(List.copyOf(simulation.getMachines()));
    LOG.info("The target is {}", machine);
    return machine;
  }

  private List<SimulatedMachine> chooseMachines() {
    return choices.chooseSubset(
        List.copyOf(simulation.getMachines()), choices.random().nextDouble());
  }

  private void crash(Node node) {
    LOG.info("Crashing {}", node);
    if (choices.isChosen(0.5)) {
      node.kill();
    } else {
      node.getMachine().cutPower();
    }
    schedule.scheduleRepair(schedule.chooseFaultDuration(), node::start);
  }

  private void stopCleanly(Node server) {
    Duration signalDelay = choices.chooseDuration(1, 300);
    Duration exitDelay = choices.chooseDuration(1, 300);
    simulation.schedule(
        signalDelay,
        () -> {
          if (!schedule.isHealed()) {
            cluster.stopServer(server, exitDelay);
            schedule.scheduleRepair(
                choices.chooseDuration(1, 1_000), () -> schedule.cutPower(server));
          }
        });
  }

  private void cutPower(List<Node> nodes) {
    nodes.forEach(schedule::cutPower);
  }

  private void pause(Node node, Duration duration) {
    SimulatedProcess process = node.getMachine().findProcess();
    if (process != null) {
      LOG.info("Pausing {}", node);
      process.pause();
      schedule.scheduleRepair(duration, process::resume);
    }
  }

  private void slowDisk(SimulatedDisk disk, Duration latency, Duration duration) {
    disk.setExtraLatency(latency);
    schedule.scheduleRepair(duration, () -> disk.setExtraLatency(Duration.ZERO));
  }

  private void fillDisk(SimulatedDisk disk, Duration duration) {
    disk.setCapacityBytes(disk.getUsedBytes() + choices.chooseLong(1, 256 << 10));
    schedule.scheduleRepair(
        duration, () -> disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES));
  }

  private void partition(List<SimulatedMachine> side, Duration duration, boolean isSymmetric) {
    LOG.info("Partitioning {} from the other machines", side);
    for (SimulatedMachine outside : simulation.getMachines()) {
      if (!side.contains(outside)) {
        for (SimulatedMachine inside : side) {
          schedule.blockLink(inside, outside, duration);
          if (isSymmetric) {
            schedule.blockLink(outside, inside, duration);
          }
        }
      }
    }
  }

  /** An eviction closes all stores of {@code server}, between two steps of their sliced tasks. */
  private void slowTaskQueue(Node server, Duration duration) {
    SimulatedMachine machine = server.getMachine();
    machine.setExtraTaskDelay(choices.chooseDuration(20, 400));
    schedule.scheduleRepair(duration, () -> machine.setExtraTaskDelay(Duration.ZERO));
    if (choices.isChosen(0.7)) {
      causeSuspicion(server, duration);
    }
  }

  /** Indirect probers ping over new connections, while the log keeps using its open ones. */
  private void causeSuspicion(Node server, Duration duration) {
    server.getMachine().setDroppingConnectRequests(true);
    schedule.scheduleRepair(duration, () -> server.getMachine().setDroppingConnectRequests(false));
    cutOff(server, cluster.getCoordinators(), duration);
  }

  private void cutOff(Node node, List<Node> others, Duration duration) {
    LOG.info("Cutting {} off from {}", node, others);
    for (Node other : others) {
      schedule.blockLink(node.getMachine(), other.getMachine(), duration);
      schedule.blockLink(other.getMachine(), node.getMachine(), duration);
    }
  }

  private void suspectWithDelayedFences(Node server, Duration duration) {
    recoveryFaults.delayFences(server, duration);
    causeSuspicion(server, duration);
    for (SimulatedClient client : clients) {
      boolean reachesOldOwner = choices.isChosen(0.5);
      cluster.getServers().stream()
          .filter(other -> other.equals(server) != reachesOldOwner)
          .forEach(other -> schedule.blockLink(client.getMachine(), other.getMachine(), duration));
    }
  }

  private void crashWithDelayedReplay(Node server, Duration duration) {
    recoveryFaults.delayLogReads(duration);
    // The retries of the last writes are then duplicates.
    Duration replyLoss = choices.chooseDuration(1, 1_000);
    for (SimulatedClient client : choices.chooseSubset(clients, 0.5)) {
      schedule.blockLink(server.getMachine(), client.getMachine(), replyLoss.plusSeconds(1));
    }
    schedule.scheduleRepair(replyLoss, () -> crash(server));
    for (int remaining = choices.chooseCount(0, 3); remaining > 0; remaining--) {
      simulation.schedule(
          Duration.ofNanos(choices.random().nextLong(duration.toNanos())), this::interruptReplay);
    }
  }

  private void interruptReplay() {
    List<Node> owners = recoveryFaults.listRecoveringOwners();
    if (owners.isEmpty() || schedule.isHealed()) {
      return;
    }
    cluster.getCounts().increment("fault.interrupted_replay");
    Node owner = choices.chooseElement(owners);
    Duration duration = schedule.chooseFaultDuration().plusSeconds(3);
    choices
        .<Runnable>chooseElement(
            List.of(
                () -> crash(owner),
                () -> suspectWithDelayedFences(owner, duration),
                () -> {
                  cutOff(owner, cluster.getCoordinators(), duration);
                  schedule.scheduleRepair(duration.plusSeconds(1), () -> crash(owner));
                }))
        .run();
  }

  private void crashWithHeldFrames(SimulatedClient client) {
    frameFaults.put(client.getMachine(), new FrameFault(Verdict.HOLD, 1));
    schedule.scheduleRepair(
        choices.chooseDuration(200, 1_000),
        () -> {
          frameFaults.remove(client.getMachine());
          client.restart();
        });
    schedule.scheduleRepair(
        choices.chooseDuration(6_000, 20_000),
        () -> network.releaseHeldFrames(client.getMachine()));
  }

  private void injectFrameFault(SimulatedMachine source, Verdict verdict, Duration duration) {
    frameFaults.put(source, new FrameFault(verdict, choices.chooseInt(1, 50) / 100.0));
    schedule.scheduleRepair(duration, () -> frameFaults.remove(source));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The history records every outcome.
  private void readAndCrash(Node server) {
    schedule.recordFault(FaultType.CRASH_AFTER_READ, server, "");
    crashingServers.add(server.getMachine());
    Duration interval = choices.chooseDuration(1, 4);
    for (int index = 0; index < READ_BURST_COUNT; index++) {
      simulation.schedule(
          interval.multipliedBy(index),
          () -> listClients(Role.READER).forEach(reader -> reader.issueRequests(READ_BURST_SIZE)));
    }
    simulation.schedule(
        interval.multipliedBy(READ_BURST_COUNT),
        () -> {
          crashingServers.remove(server.getMachine());
          crash(server);
          listClients(Role.WRITER).forEach(SimulatedClient::restart);
        });
  }

  private List<SimulatedClient> listClients(Role role) {
    return clients.stream().filter(client -> client.getRole() == role).toList();
  }

  private Verdict chooseVerdict(SimulatedMachine source, SimulatedMachine target, int frameBytes) {
    Node server = isCrashAfterReadDue ? cluster.findNode(target.getHost()) : null;
    if (server != null
        && listClients(Role.WRITER).stream().anyMatch(writer -> writer.getMachine() == source)) {
      isCrashAfterReadDue = false;
      simulation.schedule(Duration.ZERO, () -> readAndCrash(server));
    }
    if (crashingServers.contains(source)
        && cluster.findNode(target.getHost()) != null
        && frameBytes > MAX_BARRIER_BYTES) {
      // Reads still pass their barriers, but the writes that they might reveal reach no follower.
      return Verdict.DISCARD_REST;
    }
    FrameFault fault = frameFaults.get(source);
    return fault != null && choices.isChosen(fault.probability) ? fault.verdict : Verdict.DELIVER;
  }

  private void countDiskOperation(SimulatedMachine machine) {
    Node node = cluster.findNode(machine.getHost());
    if (node != null && countDown(diskOperationsUntilCrash, machine)) {
      schedule.recordFault(FaultType.CRASH_IN_DISK_TASK, node, "");
      crash(node);
    }
  }

  private void countFlushCommit(RangeRecord range) {
    Node owner = cluster.findNode(cluster.getMetadata().findOwnerHost(range));
    if (owner != null && countDown(flushCommitsUntilCrash, owner)) {
      schedule.recordFault(FaultType.CRASH_AFTER_FLUSH_COMMIT, owner, "");
      simulation.schedule(Duration.ZERO, () -> crash(owner));
    }
  }

  /** Decrements the count of {@code key}, if any, and returns whether that has removed it. */
  private static <K> boolean countDown(Map<K, Integer> counts, K key) {
    counts.computeIfPresent(key, (unused, count) -> count - 1);
    return counts.remove(key, 0);
  }

  private void handleManifest(RangeRecord previous, RangeRecord range) {
    if (range.getManifest().hasUnflushedReplay() && previous.getDataEpoch() != range.getEpoch()) {
      replayChecker.verifyOpen(range);
    }
    tailFaults.handleManifest(previous, range);
  }

  private void handleTransition(RangeRecord range) {
    if (recoveryFaults.handleAssignment(range) && choices.isChosen(0.3)) {
      simulation.schedule(
          choices.chooseDuration(1, 100),
          () -> recoveryFaults.listRecoveringOwners().stream().findFirst().ifPresent(this::crash));
    }
    if (transitionCrashCount == 0 || choices.isChosen(0.5)) {
      return;
    }
    transitionCrashCount--;
    Node owner = cluster.findNode(cluster.getMetadata().findOwnerHost(range));
    Node target = owner == null || choices.isChosen(0.3) ? chooseCoordinator() : owner;
    schedule.recordFault(FaultType.CRASH_IN_RANGE_TRANSITION, "range=" + range.getRangeId());
    simulation.schedule(choices.chooseDuration(1, 100), () -> crash(target));
  }
}
