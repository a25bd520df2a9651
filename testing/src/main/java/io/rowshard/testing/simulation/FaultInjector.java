package io.rowshard.testing.simulation;

import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.simulator.SimulatedDisk;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.simulation.DataLossBudget.Loss;
import io.rowshard.testing.simulation.SimulatedClient.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects overlapping faults of random types, targets and durations, until {@link #heal}. */
final class FaultInjector {
  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);

  private static final int READ_BURST_SIZE = 30;

  private record FrameFault(Verdict verdict, double probability) {}

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final List<SimulatedClient> clients;
  private final Choices choices;
  private final DataLossBudget dataLossBudget;
  private final Set<Runnable> pendingRepairs = new LinkedHashSet<>();
  private final Map<SimulatedMachine, FrameFault> frameFaults = new HashMap<>();
  private final Map<SimulatedMachine, Integer> diskOperationsUntilCrash = new HashMap<>();
  private final List<SimulatedMachine> heldFrameSources = new ArrayList<>();
  private int transitionCrashCount;
  private int faultCount;
  private boolean isCrashAfterReadDue;
  private boolean isHealed;

  FaultInjector(
      SimulatedCluster cluster, List<SimulatedClient> clients, DataLossBudget dataLossBudget) {
    this.cluster = cluster;
    this.dataLossBudget = dataLossBudget;
    this.simulation = cluster.getSimulation();
    this.network = simulation.getNetwork();
    this.clients = clients;
    this.choices = new Choices(simulation.getRandom());
    network.setFrameFilter((source, target, content) -> chooseVerdict(source, target));
    cluster.setDiskListener((machine, operation) -> countDiskOperation(machine));
    cluster.getMetadata().setTransitionListener(this::handleTransition);
  }

  int getFaultCount() {
    return faultCount;
  }

  /**
   * Schedules up to {@code maxCount} faults within {@code period}. A few types repeated find other
   * bugs than all types mixed, so each seed uses a random subset. Some faults follow the previous
   * one closely, to interrupt its recovery.
   */
  void scheduleFaults(List<FaultType> allowedTypes, Duration period, int maxCount) {
    List<FaultType> types = new ArrayList<>();
    for (int remaining = choices.chooseInt(1, 20); remaining > 0; remaining--) {
      types.add(choices.chooseElement(allowedTypes));
    }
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
    LOG.info("Healing all faults");
    isHealed = true;
    diskOperationsUntilCrash.clear();
    transitionCrashCount = 0;
    isCrashAfterReadDue = false;
    List.copyOf(pendingRepairs).forEach(this::runRepair);
  }

  /** Delivers the frames that are still held, after an idle period in which sessions expire. */
  void deliverExpiredFrames() {
    if (!heldFrameSources.isEmpty()) {
      simulation.runFor(choices.chooseDuration(15_000, 45_000));
      heldFrameSources.forEach(network::releaseHeldFrames);
      simulation.runFor(Duration.ofSeconds(1));
    }
  }

  /** Injects a fault, unless no server runs or it would exceed the fault model. */
  void injectFault(FaultType type) {
    List<Node> runningServers = cluster.getServers().stream().filter(Node::isRunning).toList();
    if (isHealed || runningServers.isEmpty()) {
      return;
    }
    Node server = choices.chooseElement(runningServers);
    SimulatedMachine machine = server.getMachine();
    SimulatedDisk disk = machine.getDisk();
    SimulatedMetadataStore store = cluster.getStore();
    Duration duration = chooseFaultDuration();
    Loss loss = findLoss(type);
    if (loss != null && !dataLossBudget.tryAcquire(server, loss)) {
      return;
    }
    switch (type) {
      // These are recorded when they trigger.
      case CRASH_IN_DISK_TASK, CRASH_IN_RANGE_TRANSITION, CRASH_AFTER_READ -> {}
      default -> recordFault(type, "server=" + server + " duration=" + duration);
    }
    switch (type) {
      case SERVER_KILL -> {
        server.kill();
        scheduleRepair(duration, server::start);
      }
      case SERVER_POWER_LOSS -> cutPower(List.of(server));
      case CRASH_IN_DISK_TASK -> diskOperationsUntilCrash.put(machine, choices.chooseInt(1, 40));
      case CRASH_IN_RANGE_TRANSITION -> transitionCrashCount++;
      case CRASH_AFTER_READ -> isCrashAfterReadDue = true;
      case TWO_SERVER_POWER_LOSS ->
          cutPower(List.of(server, choices.chooseElement(runningServers)));
      case CLUSTER_POWER_LOSS -> cutPower(cluster.getNodes());
      case SERVER_PAUSE -> pause(server, duration);
      case SERVER_LOSS -> server.retire();
      case EMPTY_DISK -> replaceDisk(server, SimulatedDisk::erase);
      case OLD_DISK -> {
        SimulatedDisk.Snapshot snapshot = disk.createSnapshot();
        scheduleRepair(duration, () -> replaceDisk(server, newer -> newer.restore(snapshot)));
      }
      case BIT_FLIPS -> flipBits(machine);
      case DISK_ERRORS -> {
        disk.setErrorProbability(choices.chooseInt(1, 100) / 100.0);
        scheduleRepair(duration, () -> disk.setErrorProbability(0));
      }
      case FULL_DISK -> {
        fillDisk(disk, duration);
        choices.chooseSubset(runningServers, 0.2).stream()
            .map(other -> other.getMachine().getDisk())
            .forEach(other -> fillDisk(other, duration));
      }
      case SLOW_DISK -> {
        disk.setExtraLatency(choices.chooseDuration(10, 3_000));
        scheduleRepair(duration, () -> disk.setExtraLatency(Duration.ZERO));
      }
      case COORDINATOR_CRASH -> crash(chooseCoordinator());
      case COORDINATOR_PAUSE -> pause(chooseCoordinator(), duration);
      case ALL_COORDINATORS_CRASH -> cluster.getCoordinators().forEach(this::crash);
      case TERM_LOSS -> store.expireTerm();
      case METADATA_UNKNOWN_RESULTS -> {
        store.setFailureProbability(choices.chooseInt(2, 50) / 100.0);
        scheduleRepair(duration, () -> store.setFailureProbability(0));
      }
      case SLOW_METADATA -> {
        store.setExtraLatency(choices.chooseDuration(20, 2_000));
        scheduleRepair(duration, () -> store.setExtraLatency(Duration.ZERO));
      }
      case SERVER_ISOLATION -> {
        List<SimulatedMachine> side = new ArrayList<>(List.of(machine));
        choices.chooseSubset(clients, 0.5).forEach(client -> side.add(client.getMachine()));
        partition(side, duration.plusSeconds(choices.chooseCount(0, 3)), /* isSymmetric= */ true);
      }
      case FALSE_SUSPICION -> causeSuspicion(machine, duration.plusSeconds(2));
      case PARTITION -> partition(chooseMachines(), duration, /* isSymmetric= */ true);
      case ONE_WAY_PARTITION -> partition(chooseMachines(), duration, /* isSymmetric= */ false);
      case SLOW_NETWORK -> {
        SimulatedMachine slow = chooseMachine(machine);
        slow.setSendDelay(choices.chooseDuration(10, 5_000));
        scheduleRepair(duration, () -> slow.setSendDelay(Duration.ZERO));
      }
      case CONNECTION_RESETS -> injectFrameFault(chooseMachine(machine), Verdict.RESET, duration);
      case FRAME_LOSS -> injectFrameFault(chooseMachine(machine), Verdict.DISCARD_REST, duration);
      case LATE_FRAMES -> {
        SimulatedMachine source = chooseMachine(choices.chooseElement(clients).getMachine());
        injectFrameFault(source, Verdict.HOLD, duration);
        if (choices.isChosen(0.5)) {
          scheduleRepair(
              duration.plus(choices.chooseDuration(500, 10_000)),
              () -> network.releaseHeldFrames(source));
        } else {
          heldFrameSources.add(source);
        }
      }
      case CLOCK_JUMP -> jumpClock(chooseMachine(machine), duration);
      case CLIENT_CRASH -> choices.chooseElement(clients).restart();
      case CLIENT_PAUSE -> scheduleRepair(duration, choices.chooseElement(clients).pause(duration));
    }
  }

  private static @Nullable Loss findLoss(FaultType type) {
    return switch (type) {
      case EMPTY_DISK -> Loss.DETECTABLE;
      case OLD_DISK, BIT_FLIPS -> Loss.SILENT;
      case SERVER_LOSS -> Loss.PERMANENT;
      default -> null;
    };
  }

  private void recordFault(FaultType type, String details) {
    LOG.info("Fault {} {}", type, details);
    faultCount++;
    cluster.getCounts().increment("fault." + type.name().toLowerCase(Locale.ROOT));
  }

  private Duration chooseFaultDuration() {
    return choices.isChosen(0.3)
        ? choices.chooseDuration(5, 500)
        : choices.chooseDuration(500, 12_000);
  }

  /** Runs {@code repair} after {@code delay}, or when all faults are healed if that is earlier. */
  private void scheduleRepair(Duration delay, Runnable repair) {
    if (isHealed) {
      repair.run();
      return;
    }
    pendingRepairs.add(repair);
    simulation.schedule(delay, () -> runRepair(repair));
  }

  private void runRepair(Runnable repair) {
    if (pendingRepairs.remove(repair)) {
      repair.run();
    }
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
    scheduleRepair(chooseFaultDuration(), node::start);
  }

  private void cutPower(List<Node> nodes) {
    LOG.info("Cutting the power of {}", nodes);
    for (Node node : nodes) {
      node.getMachine().cutPower();
      scheduleRepair(chooseFaultDuration(), node::start);
    }
  }

  private void pause(Node node, Duration duration) {
    SimulatedProcess process = node.getMachine().findProcess();
    if (process != null) {
      LOG.info("Pausing {}", node);
      process.pause();
      scheduleRepair(duration, process::resume);
    }
  }

  private void replaceDisk(Node server, Consumer<SimulatedDisk> replacement) {
    LOG.info("Replacing the disk of {}", server);
    server.getMachine().cutPower();
    replacement.accept(server.getMachine().getDisk());
    scheduleRepair(chooseFaultDuration(), server::start);
  }

  /** Corrupts most replicas, mostly in the first bytes of a block, since the rest is padding. */
  private void flipBits(SimulatedMachine machine) {
    for (String name : choices.chooseSubset(ReplicaFiles.listFileNames(machine), 0.7)) {
      int length = machine.getDisk().readFile(name).length;
      if (length > 0) {
        int blockOffset = choices.chooseInt(1, length) - 1 & -4096;
        int offset = Math.min(length - 1, blockOffset + choices.chooseInt(1, 4096) - 1);
        machine.getDisk().flipBit(name, offset);
      }
    }
  }

  private void fillDisk(SimulatedDisk disk, Duration duration) {
    disk.setCapacityBytes(disk.getUsedBytes() + choices.chooseLong(1, 256 << 10));
    scheduleRepair(duration, () -> disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES));
  }

  private void partition(List<SimulatedMachine> side, Duration duration, boolean isSymmetric) {
    LOG.info("Partitioning {} from the other machines", side);
    for (SimulatedMachine outside : simulation.getMachines()) {
      if (!side.contains(outside)) {
        for (SimulatedMachine inside : side) {
          blockLink(inside, outside, duration);
          if (isSymmetric) {
            blockLink(outside, inside, duration);
          }
        }
      }
    }
  }

  /** Witnesses ping over new connections, while the log keeps using its open ones. */
  private void causeSuspicion(SimulatedMachine server, Duration duration) {
    server.setDroppingConnectRequests(true);
    scheduleRepair(duration, () -> server.setDroppingConnectRequests(false));
    for (Node coordinator : cluster.getCoordinators()) {
      blockLink(server, coordinator.getMachine(), duration);
      blockLink(coordinator.getMachine(), server, duration);
    }
  }

  private void blockLink(SimulatedMachine source, SimulatedMachine target, Duration duration) {
    network.block(source, target);
    scheduleRepair(duration, () -> network.unblock(source, target));
  }

  private void injectFrameFault(SimulatedMachine source, Verdict verdict, Duration duration) {
    frameFaults.put(source, new FrameFault(verdict, choices.chooseInt(1, 50) / 100.0));
    scheduleRepair(duration, () -> frameFaults.remove(source));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The history records every outcome.
  private void readAndCrash(Node server) {
    recordFault(FaultType.CRASH_AFTER_READ, "server=" + server);
    listClients(Role.READER).forEach(reader -> reader.issueRequests(READ_BURST_SIZE));
    simulation.schedule(
        choices.chooseDuration(2, 10),
        () -> {
          crash(server);
          listClients(Role.WRITER).forEach(SimulatedClient::restart);
        });
  }

  private List<SimulatedClient> listClients(Role role) {
    return clients.stream().filter(client -> client.getRole() == role).toList();
  }

  private Verdict chooseVerdict(SimulatedMachine source, SimulatedMachine target) {
    Node server = isCrashAfterReadDue ? cluster.findNode(target.getHost()) : null;
    if (server != null
        && listClients(Role.WRITER).stream().anyMatch(writer -> writer.getMachine() == source)) {
      isCrashAfterReadDue = false;
      simulation.schedule(Duration.ZERO, () -> readAndCrash(server));
    }
    FrameFault fault = frameFaults.get(source);
    return fault != null && choices.isChosen(fault.probability) ? fault.verdict : Verdict.DELIVER;
  }

  /** A clock that ran ahead may cause refusals for as long, so forward jumps are the smaller. */
  private void jumpClock(SimulatedMachine machine, Duration duration) {
    Duration offset =
        choices.isChosen(0.5)
            ? choices.chooseDuration(100, 60_000)
            : choices.chooseDuration(100, 1_200_000).negated();
    LOG.info("Moving the clock of {} by {}", machine, offset);
    machine.jumpWallClock(offset);
    scheduleRepair(duration, () -> machine.jumpWallClock(offset.negated()));
  }

  private void countDiskOperation(SimulatedMachine machine) {
    Integer remaining =
        diskOperationsUntilCrash.computeIfPresent(machine, (key, count) -> count - 1);
    Node node = cluster.findNode(machine.getHost());
    if (remaining != null && remaining == 0 && node != null) {
      diskOperationsUntilCrash.remove(machine);
      recordFault(FaultType.CRASH_IN_DISK_TASK, "server=" + node);
      crash(node);
    }
  }

  private void handleTransition(RangeRecord range) {
    if (transitionCrashCount == 0 || choices.isChosen(0.5)) {
      return;
    }
    transitionCrashCount--;
    Node owner = cluster.findNode(cluster.getMetadata().findOwnerHost(range));
    Node target = owner == null || choices.isChosen(0.3) ? chooseCoordinator() : owner;
    recordFault(FaultType.CRASH_IN_RANGE_TRANSITION, "range=" + range.getRangeId());
    simulation.schedule(choices.chooseDuration(1, 100), () -> crash(target));
  }
}
