package io.rowshard.testing.simulation;

import io.rowshard.protocol.Methods;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * Delays some requests of each snapshot, so that owners capture their ranges at different times.
 */
final class CaptureFaults {
  private final Simulation simulation;
  private final FaultSchedule schedule;
  private boolean isEnabled;

  CaptureFaults(Simulation simulation, FaultSchedule schedule) {
    this.simulation = simulation;
    this.schedule = schedule;
  }

  /** The fault lasts until all are healed. */
  void delayCaptures() {
    isEnabled = true;
  }

  /** A held frame arrives after the network's retransmission delay. */
  boolean tryHoldFrame(SimulatedMachine source, ByteBuffer frame) {
    boolean isHeld =
        isEnabled
            && !schedule.isHealed()
            && frame.remaining() > 1
            && frame.get(frame.position() + 1) == Methods.CAPTURE.id()
            && simulation.getRandom().nextInt(5) == 0;
    if (isHeld) {
      simulation.schedule(Duration.ZERO, () -> simulation.getNetwork().releaseHeldFrames(source));
    }
    return isHeld;
  }
}
