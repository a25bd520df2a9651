package io.rowshard.simulator;

import org.jspecify.annotations.Nullable;

/** A process aborted, a check failed or a wait timed out. The message names the seed and time. */
public final class SimulationFailure extends AssertionError {
  private static final long serialVersionUID = 1L;

  SimulationFailure(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
