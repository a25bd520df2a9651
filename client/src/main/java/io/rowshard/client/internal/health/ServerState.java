package io.rowshard.client.internal.health;

/** What one client knows about one server. */
enum ServerState {
  HEALTHY,
  /** A request is overdue. The client watches the map for a new owner. */
  LATE,
  /** The server does not even send keep-alives. Its ranges are stalled. */
  SILENT,
  /** The connection was lost. Requests wait for the result of one immediate probe. */
  RECONNECTING,
  /**
   * The server cannot be reached. Its ranges are stalled, and requests wait for a periodic probe.
   */
  DOWN;

  /** An input of the state machine. */
  enum Event {
    /** A request or a probe was answered. */
    REPLY,
    /** A request failed together with its connection. */
    CONNECTION_LOSS,
    /** The port is closed, or a probe failed. */
    CONNECT_FAILURE,
    // Each periodic check yields one of the remaining events.
    /** Nothing waits for the server, so what is known about it would become outdated. */
    NO_WORK,
    ON_TIME,
    OVERDUE_REQUEST,
    SILENCE
  }

  ServerState getSuccessor(Event event) {
    return switch (event) {
      case REPLY, NO_WORK -> HEALTHY;
      case CONNECTION_LOSS -> isUnavailable() ? DOWN : RECONNECTING;
      case CONNECT_FAILURE -> DOWN;
      case ON_TIME -> needsProbe() ? this : HEALTHY;
      case OVERDUE_REQUEST -> needsProbe() ? this : LATE;
      case SILENCE -> needsProbe() ? DOWN : SILENT;
    };
  }

  boolean needsProbe() {
    return this == RECONNECTING || this == DOWN;
  }

  boolean isUnavailable() {
    return this == SILENT || this == DOWN;
  }
}
