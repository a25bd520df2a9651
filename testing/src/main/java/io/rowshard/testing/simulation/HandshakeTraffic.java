package io.rowshard.testing.simulation;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.rowshard.runtime.Connection;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import java.nio.ByteBuffer;
import java.util.List;

/** Counts the handshakes that each machine sends and receives, and delivers every frame. */
final class HandshakeTraffic implements SimulatedNetwork.FrameFilter {
  /** Follows the version of a frame, in the position of a request's method. */
  private static final byte HANDSHAKE_TAG = (byte) 255;

  private final Multiset<SimulatedMachine> frameCounts = HashMultiset.create();
  private final Multiset<SimulatedMachine> byteCounts = HashMultiset.create();

  @Override
  public Verdict inspect(SimulatedMachine source, SimulatedMachine target, ByteBuffer content) {
    if (content.remaining() > 1 && content.get(content.position() + 1) == HANDSHAKE_TAG) {
      for (SimulatedMachine machine : List.of(source, target)) {
        frameCounts.add(machine);
        byteCounts.add(machine, Connection.LENGTH_BYTES + content.remaining());
      }
    }
    return Verdict.DELIVER;
  }

  long getFrameCount(SimulatedMachine machine) {
    return frameCounts.count(machine);
  }

  long getBytes(SimulatedMachine machine) {
    return byteCounts.count(machine);
  }
}
