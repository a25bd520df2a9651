package io.rowshard.simulator;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** One direction of a connection: a queue of packets that arrive in order. */
final class Stream {
  /** A frame, or a control packet with an action to run in the target's kernel. */
  private static final class Packet {
    final long arrivalNanos;
    final @Nullable ByteBuf frame;
    final Runnable onArrival;
    @Nullable Packet next;

    Packet(long arrivalNanos, @Nullable ByteBuf frame, Runnable onArrival) {
      this.arrivalNanos = arrivalNanos;
      this.frame = frame;
      this.onArrival = onArrival;
    }
  }

  final SimulatedMachine source;
  final SimulatedMachine target;
  private final SimulatedNetwork network;
  private @Nullable Packet head;
  private @Nullable Packet tail;
  private boolean isArrivalPending;
  private boolean isDiscarding;
  private boolean isHeld;

  Stream(SimulatedNetwork network, SimulatedMachine source, SimulatedMachine target) {
    this.network = network;
    this.source = source;
    this.target = target;
  }

  Stream createReverseStream() {
    return new Stream(network, /* source= */ target, /* target= */ source);
  }

  /** Queues a packet. The stream releases {@code frame} only if it drops the packet. */
  void add(@Nullable ByteBuf frame, Runnable onArrival) {
    add(network.simulation.getNowNanos(), frame, onArrival);
  }

  /** Queues a packet that leaves at {@code departureNanos}, after the packets before it. */
  void add(long departureNanos, @Nullable ByteBuf frame, Runnable onArrival) {
    long arrivalNanos = departureNanos + network.drawLatencyNanos(source, target);
    Packet packet = new Packet(arrivalNanos, frame, onArrival);
    if (isDiscarding) {
      releasePackets(packet);
      return;
    }
    if (tail == null) {
      head = packet;
    } else {
      tail.next = packet;
    }
    tail = packet;
    if (!isArrivalPending) {
      scheduleArrival(arrivalNanos);
    }
  }

  /** Drops every queued and future packet. */
  void discardRest() {
    isDiscarding = true;
    releasePackets(head);
    head = null;
    tail = null;
  }

  /** Drops a random suffix of the queued packets, as if they never left the sender. */
  void dropRandomSuffix() {
    Packet lastKept = null;
    Packet firstDropped = head;
    while (firstDropped != null && network.random.nextInt(3) != 0) {
      lastKept = firstDropped;
      firstDropped = firstDropped.next;
    }
    releasePackets(firstDropped);
    tail = lastKept;
    if (lastKept == null) {
      head = null;
    } else {
      lastKept.next = null;
    }
  }

  /** Returns the packet that is arriving to the head of the queue, until {@link #release}. */
  void hold(ByteBuf frame, Runnable onArrival) {
    Packet packet = new Packet(0, frame, onArrival);
    packet.next = head;
    head = packet;
    if (tail == null) {
      tail = packet;
    }
    isHeld = true;
  }

  void release() {
    isHeld = false;
  }

  boolean isReachable() {
    return !isHeld && network.isReachable(source, target);
  }

  void scheduleArrival(long timeNanos) {
    isArrivalPending = true;
    network.simulation.scheduleAt(timeNanos, null, this::deliverDuePackets);
  }

  private void deliverDuePackets() {
    while (head != null && head.arrivalNanos <= network.simulation.getNowNanos()) {
      if (!isReachable()) {
        network.addBlockedStream(this);
        return;
      }
      Packet packet = head;
      head = packet.next;
      if (head == null) {
        tail = null;
      }
      packet.onArrival.run();
    }
    isArrivalPending = false;
    if (head != null) {
      scheduleArrival(head.arrivalNanos);
    }
  }

  private static void releasePackets(@Nullable Packet first) {
    for (Packet packet = first; packet != null; packet = packet.next) {
      if (packet.frame != null) {
        packet.frame.release();
      }
    }
  }
}
