package io.rowshard.simulator;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.rowshard.runtime.Address;
import io.rowshard.runtime.PeerIdentity;
import java.time.Duration;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A host with one disk, a wall clock and at most one running process. */
public final class SimulatedMachine {
  /** About the cost of a call or loop iteration on a current CPU, with its library calls. */
  public static final int DEFAULT_NANOS_PER_WORK_UNIT = 5;

  /** The reading of a correct wall clock at the start of a simulation. */
  public static final long START_EPOCH_MILLIS = 1_800_000_000_000L;

  final Simulation simulation;
  final int index;
  private final String host;
  private final SplittableRandom random;
  private final SimulatedDisk disk;
  private final Traffic traffic = new Traffic();
  private @Nullable SimulatedProcess process;
  private PeerIdentity identity = PeerIdentity.UNAUTHENTICATED;
  private boolean isPowered = true;
  private boolean isDroppingConnectRequests;
  private long wallClockOffsetMillis;
  private long sendDelayNanos;
  private double packetLossProbability;
  private long extraTaskDelayNanos;
  private int nanosPerWorkUnit = DEFAULT_NANOS_PER_WORK_UNIT;
  private long nanosPerReceivedFrame;
  private long nanosPerReceivedByte;
  private long maxStepWorkCount;
  private @Nullable CpuSteal cpuSteal;

  SimulatedMachine(Simulation simulation, String host, int index, SplittableRandom random) {
    this.simulation = simulation;
    this.host = host;
    this.index = index;
    this.random = random;
    this.disk = new SimulatedDisk(random.split());
  }

  public String getHost() {
    return host;
  }

  public Address getAddress(int port) {
    return new Address(host, port);
  }

  /** Returns the disk's fault controls. Code under test uses {@link SimulatedProcess#getDisk}. */
  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Gives the machine's processes a certificate, which the peers of their connections see. */
  public void setIdentity(PeerIdentity identity) {
    this.identity = identity;
  }

  PeerIdentity getIdentity() {
    return identity;
  }

  /** Returns the totals of all processes that have run on this machine. */
  public Traffic getTraffic() {
    return traffic;
  }

  /** Returns the running or paused process, if there is one. */
  public @Nullable SimulatedProcess findProcess() {
    return process != null && process.isAlive() ? process : null;
  }

  /** Restores the power if necessary and starts a process that has no task yet. */
  public SimulatedProcess startProcess() {
    checkState(findProcess() == null, "host %s already runs a process", host);
    if (!isPowered) {
      isPowered = true;
      simulation.getNetwork().retryBlockedStreams();
    }
    process = new SimulatedProcess(this, random.split());
    return process;
  }

  /**
   * Ends the process without closing its connections, and drops or tears unsynced data. The host
   * answers no packet until {@link #startProcess}.
   */
  public void cutPower() {
    isPowered = false;
    if (process != null) {
      process.kill();
    }
    disk.losePower();
  }

  public boolean isPowered() {
    return isPowered;
  }

  /** Moves the wall clock by {@code offset}, which may be negative. */
  public void jumpWallClock(Duration offset) {
    wallClockOffsetMillis += offset.toMillis();
  }

  /** Adds {@code delay} to everything that this machine sends from now on. */
  public void setSendDelay(Duration delay) {
    sendDelayNanos = delay.toNanos();
  }

  /**
   * Loses packets from and to this machine. Each arrives after its retransmission, and delays the
   * rest of its connection.
   */
  public void setPacketLossProbability(double probability) {
    checkArgument(
        probability >= 0 && probability < 1, "probability=%s must be below 1", probability);
    packetLossProbability = probability;
  }

  double getPacketLossProbability() {
    return packetLossProbability;
  }

  /** Sets the speed of the CPU. It matters only in a simulation that counts work. */
  public void setNanosPerWorkUnit(int nanos) {
    nanosPerWorkUnit = nanos;
  }

  /**
   * Withholds the CPU for about {@code share} of the time, in pauses of random length, as a busy
   * hypervisor does. Unlike {@link SimulatedProcess#pause}, it applies to later processes too.
   */
  public void setCpuSteal(double share, Duration minPause, Duration maxPause) {
    cpuSteal = new CpuSteal(random.split(), simulation.getNowNanos(), share, minPause, maxPause);
  }

  public void clearCpuSteal() {
    cpuSteal = null;
  }

  /** Returns the simulation's time, or the end of the pause that withholds the CPU now. */
  long getCpuResumeNanos() {
    long nowNanos = simulation.getNowNanos();
    return cpuSteal == null ? nowNanos : cpuSteal.getResumeNanos(nowNanos);
  }

  /**
   * Makes each task of {@link SimulatedProcess#execute} wait up to {@code maxDelay} longer. I/O
   * events and timers do not wait, so they run between the steps of sliced work.
   */
  public void setExtraTaskDelay(Duration maxDelay) {
    extraTaskDelayNanos = maxDelay.toNanos();
  }

  /**
   * Makes each received frame occupy the event loop, whether or not its request is then refused. By
   * default, receiving takes no time.
   */
  public void setReceiveCost(Duration perFrame, Duration perByte) {
    nanosPerReceivedFrame = perFrame.toNanos();
    nanosPerReceivedByte = perByte.toNanos();
  }

  long getReceiveNanos(int frameBytes) {
    return nanosPerReceivedFrame + nanosPerReceivedByte * frameBytes;
  }

  long getExtraTaskDelayNanos() {
    return extraTaskDelayNanos;
  }

  /** Returns the longest step of any event loop on this machine, at the default CPU speed. */
  public Duration getLongestStep() {
    return Duration.ofNanos(maxStepWorkCount * DEFAULT_NANOS_PER_WORK_UNIT);
  }

  /** Silently drops requests for new connections, as a full backlog does. Open ones still work. */
  public void setDroppingConnectRequests(boolean isDropping) {
    isDroppingConnectRequests = isDropping;
  }

  boolean isDroppingConnectRequests() {
    return isDroppingConnectRequests;
  }

  long toCpuNanos(long workCount) {
    return workCount * nanosPerWorkUnit;
  }

  void recordStep(long workCount) {
    maxStepWorkCount = Math.max(maxStepWorkCount, workCount);
  }

  long getSendDelayNanos() {
    return sendDelayNanos;
  }

  long getWallClockMillis(long nowNanos) {
    return START_EPOCH_MILLIS + nowNanos / 1_000_000 + wallClockOffsetMillis;
  }

  @Override
  public String toString() {
    return host;
  }
}
