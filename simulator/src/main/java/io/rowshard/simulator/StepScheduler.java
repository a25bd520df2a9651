package io.rowshard.simulator;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Runs the steps of one process's event loop in order. A step executes at one instant of the
 * simulation, but its work advances the loop's own clock. What the step sends or schedules counts
 * from that clock, and the next step waits until the simulation has caught up with it.
 */
final class StepScheduler {
  private final SimulatedProcess process;
  private final SimulatedMachine machine;
  private final Simulation simulation;
  private final Queue<Event> readyEvents = new ArrayDeque<>(0);
  private long clockNanos;
  private long chargedWorkCount;
  private boolean isInStep;
  private boolean isWakeUpScheduled;

  StepScheduler(SimulatedProcess process, SimulatedMachine machine) {
    this.process = process;
    this.machine = machine;
    this.simulation = machine.simulation;
  }

  /** Returns the simulation's time, or a later one while the loop is busy. */
  long getNowNanos() {
    if (isInStep) {
      long workCount = simulation.getWorkCount();
      clockNanos += machine.toCpuNanos(workCount - chargedWorkCount);
      chargedWorkCount = workCount;
    }
    return Math.max(clockNanos, simulation.getNowNanos());
  }

  /** Runs {@code event} after those that a pause or a busy loop has delayed. */
  void addEvent(Event event) {
    readyEvents.add(event);
    runReadyEvents();
  }

  /** Advances the clock of the current step. */
  void spendTime(long nanos) {
    clockNanos += nanos;
  }

  void discardEvents() {
    readyEvents.clear();
  }

  /** Makes the delayed events run as soon as the loop is idle. */
  void scheduleWakeUp() {
    if (!isWakeUpScheduled && !readyEvents.isEmpty()) {
      isWakeUpScheduled = true;
      simulation.scheduleAt(
          clockNanos,
          null,
          () -> {
            isWakeUpScheduled = false;
            runReadyEvents();
          });
    }
  }

  private void runReadyEvents() {
    simulation.traceHost(machine.getHost());
    while (!process.isPaused() && !readyEvents.isEmpty()) {
      clockNanos = Math.max(clockNanos, machine.getCpuResumeNanos());
      if (clockNanos > simulation.getNowNanos()) {
        scheduleWakeUp();
        return;
      }
      runStep(readyEvents.remove());
    }
  }

  private void runStep(Event event) {
    long startWorkCount = simulation.getWorkCount();
    clockNanos = simulation.getNowNanos();
    chargedWorkCount = startWorkCount;
    isInStep = true;
    try {
      event.run();
    } catch (RuntimeException | Error e) {
      process.abort(e);
    }
    clockNanos = getNowNanos();
    isInStep = false;
    machine.recordStep(chargedWorkCount - startWorkCount);
  }
}
