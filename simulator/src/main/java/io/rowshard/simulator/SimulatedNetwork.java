package io.rowshard.simulator;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The links between all machines, and their faults. As with TCP, a connection never reorders,
 * repeats or skips a frame: a partition holds frames until it heals, even if their sender has
 * closed the connection by then.
 */
public final class SimulatedNetwork {
  /** Linux's shortest retransmission timeout. */
  private static final long RETRANSMISSION_NANOS = Duration.ofMillis(200).toNanos();

  private static final long MAX_RETRANSMIT_DELAY_NANOS = 200_000_000;

  /** What happens to a frame and to the rest of its stream. */
  public enum Verdict {
    DELIVER,
    /** Delivers this frame with one wrong bit in its middle. */
    FLIP_BIT,
    /** Holds this frame and all later ones in its direction until {@link #releaseHeldFrames}. */
    HOLD,
    /** Silently discards this frame and all later ones in its direction. */
    DISCARD_REST,
    /** Discards this frame and closes both ends with an error. */
    RESET
  }

  /** Inspects each frame just before its delivery. */
  public interface FrameFilter {
    /** {@code content} is read-only, excludes the length, and is valid only during the call. */
    Verdict inspect(SimulatedMachine source, SimulatedMachine target, ByteBuffer content);
  }

  private record Link(int sourceIndex, int targetIndex) {
    Link(SimulatedMachine source, SimulatedMachine target) {
      this(source.index, target.index);
    }
  }

  final Simulation simulation;
  final SplittableRandom random;
  private final Set<Link> blockedLinks = new HashSet<>();
  private final Map<Link, Long> linkDelayNanos = new HashMap<>();
  private final Map<Link, SimulatedMachine> outdatedRecords = new HashMap<>();
  private final BiMap<SimulatedMachine, String> ipAddresses = HashBiMap.create();
  private final CRC32C checksum = new CRC32C();
  private List<Stream> blockedStreams = new ArrayList<>();
  private @Nullable FrameFilter frameFilter;
  private @Nullable DatagramFaults datagramFaults;
  private long minLatencyNanos = 50_000;
  private long maxLatencyNanos = 300_000;
  private int socketBufferBytes = 256 << 10;

  SimulatedNetwork(Simulation simulation, SplittableRandom random) {
    this.simulation = simulation;
    this.random = random;
  }

  /** Sets the bounds of every link's one-way latency. The default is 50 to 300 microseconds. */
  public void setLatency(Duration min, Duration max) {
    checkArgument(min.compareTo(max) <= 0, "min=%s exceeds max=%s", min, max);
    minLatencyNanos = min.toNanos();
    maxLatencyNanos = max.toNanos();
  }

  /** Sets how many undelivered bytes a connection holds before it reports pending bytes. */
  public void setSocketBufferBytes(int bytes) {
    socketBufferBytes = bytes;
  }

  public void setFrameFilter(@Nullable FrameFilter filter) {
    frameFilter = filter;
  }

  /**
   * Lets the connections that open from now on use datagrams, and replaces the faults of all
   * datagrams. The frame filter sees no datagram, so without this call it sees every frame.
   */
  public void enableDatagrams(DatagramFaults faults) {
    datagramFaults = faults;
  }

  @Nullable DatagramFaults getDatagramFaults() {
    return datagramFaults;
  }

  /** Adds {@code delay} to frames sent from now on, in one direction. */
  public void setLinkDelay(SimulatedMachine source, SimulatedMachine target, Duration delay) {
    linkDelayNanos.put(new Link(source, target), delay.toNanos());
  }

  /**
   * Makes the connections that {@code source} opens from now on to the host of {@code named} reach
   * {@code reached}, as with an outdated DNS record. Passing {@code named} twice corrects that.
   */
  public void setHostRecord(
      SimulatedMachine source, SimulatedMachine named, SimulatedMachine reached) {
    outdatedRecords.put(new Link(source, named), reached);
  }

  /**
   * Makes peers see {@code ipAddress} instead of the machine's name, and lets them connect to it.
   */
  public void setIpAddress(SimulatedMachine machine, String ipAddress) {
    ipAddresses.put(machine, ipAddress);
  }

  String getIpAddress(SimulatedMachine machine) {
    return ipAddresses.getOrDefault(machine, machine.getHost());
  }

  @Nullable SimulatedMachine resolveHost(SimulatedMachine source, String host) {
    SimulatedMachine named = simulation.findMachine(host);
    return named == null
        ? ipAddresses.inverse().get(host)
        : outdatedRecords.getOrDefault(new Link(source, named), named);
  }

  /** Blocks one direction. */
  public void block(SimulatedMachine source, SimulatedMachine target) {
    blockedLinks.add(new Link(source, target));
  }

  public void unblock(SimulatedMachine source, SimulatedMachine target) {
    if (blockedLinks.remove(new Link(source, target))) {
      retryBlockedStreams();
    }
  }

  /** Blocks both directions between {@code side} and every other machine that exists now. */
  public void partition(Collection<SimulatedMachine> side) {
    for (SimulatedMachine outside : simulation.getMachines()) {
      if (!side.contains(outside)) {
        for (SimulatedMachine inside : side) {
          block(inside, outside);
          block(outside, inside);
        }
      }
    }
  }

  public void isolate(SimulatedMachine machine) {
    partition(List.of(machine));
  }

  /** Removes every block and link delay. Held frames arrive after a retransmission delay. */
  public void heal() {
    blockedLinks.clear();
    linkDelayNanos.clear();
    retryBlockedStreams();
  }

  /** Lets the frames that the filter has held from {@code source} arrive, at the filter again. */
  public void releaseHeldFrames(SimulatedMachine source) {
    blockedStreams.stream().filter(stream -> stream.source == source).forEach(Stream::release);
    retryBlockedStreams();
  }

  /** Returns whether a packet from {@code source} reaches {@code target} now. */
  public boolean isReachable(SimulatedMachine source, SimulatedMachine target) {
    return target.isPowered()
        && (blockedLinks.isEmpty() || !blockedLinks.contains(new Link(source, target)));
  }

  /** Resets every connection of {@code machine}'s process, dropping the frames in flight. */
  public void resetConnections(SimulatedMachine machine) {
    SimulatedProcess process = machine.findProcess();
    if (process != null) {
      process.getProcessNetwork().getEndpoints().forEach(Endpoint::reset);
    }
  }

  long drawLatencyNanos(SimulatedMachine source, SimulatedMachine target) {
    long retransmissionNanos = 0;
    while (drawPacketLoss(source, target)) {
      retransmissionNanos += RETRANSMISSION_NANOS;
    }
    return retransmissionNanos + drawTransitNanos(source, target);
  }

  boolean drawPacketLoss(SimulatedMachine source, SimulatedMachine target) {
    double lossProbability =
        Math.max(source.getPacketLossProbability(), target.getPacketLossProbability());
    return lossProbability > 0 && random.nextDouble() < lossProbability;
  }

  long drawTransitNanos(SimulatedMachine source, SimulatedMachine target) {
    long extraNanos =
        linkDelayNanos.isEmpty() ? 0 : linkDelayNanos.getOrDefault(new Link(source, target), 0L);
    return random.nextLong(minLatencyNanos, maxLatencyNanos + 1)
        + source.getSendDelayNanos()
        + extraNanos;
  }

  int getSocketBufferBytes() {
    return socketBufferBytes;
  }

  Verdict inspectFrame(SimulatedMachine source, SimulatedMachine target, byte[] content) {
    checksum.reset();
    checksum.update(content);
    simulation.addToTrace(checksum.getValue());
    return frameFilter == null
        ? Verdict.DELIVER
        : frameFilter.inspect(source, target, ByteBuffer.wrap(content).asReadOnlyBuffer());
  }

  void addBlockedStream(Stream stream) {
    blockedStreams.add(stream);
  }

  void retryBlockedStreams() {
    List<Stream> streams = blockedStreams;
    blockedStreams = new ArrayList<>();
    for (Stream stream : streams) {
      if (stream.isReachable()) {
        stream.scheduleArrival(
            simulation.getNowNanos() + random.nextLong(MAX_RETRANSMIT_DELAY_NANOS));
      } else {
        blockedStreams.add(stream);
      }
    }
  }
}
