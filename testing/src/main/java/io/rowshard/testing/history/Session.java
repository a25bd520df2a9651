package io.rowshard.testing.history;

/** One client instance: the scope of the write order. A restarted client is a new session. */
final class Session {
  final int id;

  /** The longest time that a write may take to reach an outcome. */
  long outcomeTimeoutNanos;

  /** Whether the client crashed, so that its pending writes need no outcome. */
  boolean crashed;

  Session(int id, long outcomeTimeoutNanos) {
    this.id = id;
    this.outcomeTimeoutNanos = outcomeTimeoutNanos;
  }
}
