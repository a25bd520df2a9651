package io.rowshard.simulator;

import java.time.Duration;

/**
 * What happens to each datagram, in addition to the faults of its link and machines.
 *
 * @param duplicateProbability that of each further copy
 * @param delayProbability that of a copy being late by up to {@code maxDelay}, on a log scale
 */
public record DatagramFaults(
    double lossProbability,
    double duplicateProbability,
    double delayProbability,
    Duration maxDelay) {
  public static final DatagramFaults NONE = new DatagramFaults(0, 0, 0, Duration.ZERO);
  public static final DatagramFaults BLOCKED = new DatagramFaults(1, 0, 0, Duration.ZERO);
}
