package io.rowshard.simulator;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A discrete-event scheduler for a group of machines. Everything runs on the calling thread, and
 * only inside the {@code run} and {@code await} methods, so a test may call any state machine
 * directly between them. The same seed and calls give the same execution.
 *
 * <pre>{@code
 * Simulation simulation = new Simulation(seed);
 * SimulatedProcess process = simulation.addMachine("server-0").startProcess();
 * Store store = new Store(process, process.getNetwork(), process.getDisk());
 * simulation.await(store.append(bytes));
 * process.getMachine().cutPower();
 * }</pre>
 *
 * <p>With {@code -Drowshard.simulator.trace=true}, the thread is renamed before each event, so that
 * log lines show the virtual time and the host.
 */
public final class Simulation {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_EVENTS_PER_MILLISECOND = 5_000_000;
  private static final int MIN_PURGE_SIZE = 256;
  private static final boolean IS_TRACING = Boolean.getBoolean("rowshard.simulator.trace");

  private final long seed;
  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<String, SimulatedMachine> machines = new LinkedHashMap<>();
  private final SimulatedNetwork network;
  private final LongSupplier workCounter;
  private long nowNanos;
  private int purgeSize = MIN_PURGE_SIZE;
  private long nextEventSequence;
  private long eventCount;
  private long eventCountAtLastMillisecond;
  private long traceHash;
  private @Nullable SimulationFailure failure;

  /** Creates a simulation in which processing takes no time. */
  public Simulation(long seed) {
    this(seed, () -> 0);
  }

  /**
   * Creates a simulation in which each step takes time in proportion to its work.
   *
   * @param workCounter returns the units of work so far; its differences must be deterministic
   * @see SimulatedMachine#setNanosPerWorkUnit
   */
  public Simulation(long seed, LongSupplier workCounter) {
    this.workCounter = workCounter;
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.network = new SimulatedNetwork(this, random.split());
  }

  /** Adds a machine with an empty disk. {@code host} is the host part of its addresses. */
  public SimulatedMachine addMachine(String host) {
    checkArgument(!machines.containsKey(host), "host %s already exists", host);
    SimulatedMachine machine = new SimulatedMachine(this, host, machines.size(), random.split());
    machines.put(host, machine);
    return machine;
  }

  public @Nullable SimulatedMachine findMachine(String host) {
    return machines.get(host);
  }

  public Collection<SimulatedMachine> getMachines() {
    return Collections.unmodifiableCollection(machines.values());
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public long getSeed() {
    return seed;
  }

  /** Returns the random source for the test's own decisions. */
  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns the true time since the start, which no process can read. */
  public long getNowNanos() {
    return nowNanos;
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Returns a hash of every event's time and every delivered frame, to compare executions. */
  public long getTraceHash() {
    return traceHash;
  }

  /** Schedules a task that belongs to no process, such as a fault. */
  public void schedule(Duration delay, Runnable task) {
    scheduleAt(nowNanos + delay.toNanos(), null, task);
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /** Runs until {@code condition} holds; fails after two minutes of virtual time. */
  public void runUntil(BooleanSupplier condition) {
    runUntil(condition, DEFAULT_TIMEOUT);
  }

  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw createFailure("the condition did not hold within timeout=" + timeout, null);
    }
  }

  /**
   * Runs until {@code condition}, evaluated after each event, holds.
   *
   * @return false if {@code timeout} expired first
   * @throws SimulationFailure if a process aborted or a task threw
   */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (true) {
      if (failure != null) {
        throw failure;
      }
      if (condition.getAsBoolean()) {
        return true;
      }
      Event next = events.peek();
      if (next == null || next.timeNanos > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      runEvent(events.remove());
    }
  }

  /** Runs until {@code future} completes, then returns {@link CompletableFuture#join}. */
  public <T> T await(CompletableFuture<T> future) {
    return await(future, DEFAULT_TIMEOUT);
  }

  public <T> T await(CompletableFuture<T> future, Duration timeout) {
    runUntil(future::isDone, timeout);
    return future.join();
  }

  /** Makes the current and every later {@code run} call throw. The first failure wins. */
  public void fail(String message, @Nullable Throwable cause) {
    if (failure == null) {
      failure = createFailure(message, cause);
    }
  }

  Event scheduleAt(long timeNanos, @Nullable SimulatedProcess process, Runnable task) {
    Event event = new Event(Math.max(timeNanos, nowNanos), nextEventSequence++, process, task);
    events.add(event);
    if (events.size() > purgeSize) {
      // Most timeouts are cancelled long before they are due, and would slow down the queue.
      events.removeIf(Event::isCancelled);
      purgeSize = Math.max(MIN_PURGE_SIZE, 2 * events.size());
    }
    return event;
  }

  /** Drops the events of a process that has ended, which would keep its state on the heap. */
  void removeEvents(SimulatedProcess process) {
    events.removeIf(event -> event.process == process);
  }

  long getWorkCount() {
    return workCounter.getAsLong();
  }

  void addToTrace(long value) {
    traceHash = Long.rotateLeft(traceHash ^ value, 23) * 0x9E3779B97F4A7C15L;
  }

  void traceHost(String host) {
    if (IS_TRACING) {
      Thread.currentThread().setName(formatNow() + " " + host);
    }
  }

  private void runEvent(Event event) {
    if (event.isCancelled()) {
      return;
    }
    if (event.timeNanos >> 20 != nowNanos >> 20) {
      eventCountAtLastMillisecond = eventCount;
    }
    checkState(
        ++eventCount - eventCountAtLastMillisecond < MAX_EVENTS_PER_MILLISECOND,
        "seed=%s: livelock, the virtual clock does not advance",
        seed);
    nowNanos = event.timeNanos;
    addToTrace(nowNanos);
    if (event.process != null) {
      event.process.dispatch(event);
      return;
    }
    traceHost("simulation");
    try {
      event.run();
    } catch (RuntimeException | AssertionError e) {
      fail("a scheduled task threw " + e, e);
    }
  }

  private SimulationFailure createFailure(String message, @Nullable Throwable cause) {
    return new SimulationFailure("seed=" + seed + " time=" + formatNow() + ": " + message, cause);
  }

  private String formatNow() {
    return String.format(Locale.ROOT, "%.6fs", nowNanos / 1e9);
  }
}
