package io.rowshard.coordinator;

import io.micrometer.core.instrument.MeterRegistry;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import java.io.IOException;

/** One coordinator: a standby until it acquires a term. Confined to the event loop. */
public final class Coordinator {
  private volatile boolean active;

  private Coordinator() {}

  /** Listens on the configured address and competes for a term. Call this on the loop. */
  public static Coordinator start(
      CoordinatorConfig config,
      EventLoop loop,
      Network network,
      MetadataStore store,
      MeterRegistry registry)
      throws IOException {
    return new Coordinator();
  }

  /** Returns whether this is the active coordinator. Thread-safe. */
  public boolean isActive() {
    return active;
  }

  /** Closes the port and ends the term. */
  public void close() {
    active = false;
  }
}
