package io.rowshard.testing.simulation;

import com.google.common.base.Throwables;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.time.Duration;

/**
 * A machine and the program that it runs. A program that stops for an I/O error is started again,
 * as a service manager would do; any other abort fails the simulation.
 */
final class Node {
  private static final Duration RESTART_DELAY = Duration.ofMillis(500);

  /** Starts a program on its event loop. */
  interface Program {
    void start(SimulatedProcess process, MeterRegistry registry) throws IOException;
  }

  private final Simulation simulation;
  private final SimulatedMachine machine;
  private final String machineName;
  private final Program program;
  private final Counts earlierCounts = new Counts();
  private MeterRegistry registry = new SimpleMeterRegistry();
  private boolean isRetired;

  Node(Simulation simulation, SimulatedMachine machine, String machineName, Program program) {
    this.simulation = simulation;
    this.machine = machine;
    this.machineName = machineName;
    this.program = program;
  }

  SimulatedMachine getMachine() {
    return machine;
  }

  /**
   * Returns the physical machine, which the product may know under another name. A simulated
   * machine runs one process, so two nodes share a machine by having the same name here, the same
   * clock and the same power supply.
   */
  String getMachineName() {
    return machineName;
  }

  boolean isRunning() {
    return machine.findProcess() != null;
  }

  boolean isRetired() {
    return isRetired;
  }

  /** Starts the program, unless it is running or retired. */
  void start() {
    if (isRetired || isRunning()) {
      return;
    }
    earlierCounts.addCounters(registry);
    MeterRegistry processRegistry = new SimpleMeterRegistry();
    registry = processRegistry;
    SimulatedProcess process = machine.startProcess();
    process.setAbortHandler(this::handleAbort);
    process.execute(
        () -> {
          try {
            program.start(process, processRegistry);
          } catch (IOException e) {
            process.abort(e);
          }
        });
  }

  void kill() {
    SimulatedProcess process = machine.findProcess();
    if (process != null) {
      process.kill();
    }
  }

  /** Removes the machine and its data permanently. */
  void retire() {
    isRetired = true;
    machine.cutPower();
    machine.getDisk().erase();
  }

  /** Returns a counter of the latest process. */
  long getProcessCount(String counterName) {
    return (long) registry.counter(counterName).count();
  }

  /** Returns the counters of all processes so far. */
  Counts getCounts() {
    Counts counts = new Counts();
    earlierCounts.asMap().forEach(counts::add);
    counts.addCounters(registry);
    return counts;
  }

  /** Returns a gauge of the running process. */
  long readGauge(String gaugeName) {
    return (long) registry.get(gaugeName).gauge().value();
  }

  private void handleAbort(Throwable cause) {
    String message = String.valueOf(Throwables.getRootCause(cause).getMessage());
    if (cause instanceof IOException
        && (message.startsWith("injected I/O error") || message.startsWith("No space left"))) {
      earlierCounts.increment("node.io_error_exits");
      simulation.schedule(RESTART_DELAY, this::start);
    } else {
      simulation.fail(machine + " aborted: " + cause, cause);
    }
  }

  @Override
  public String toString() {
    return machine.getHost();
  }
}
