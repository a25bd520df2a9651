package io.rowshard.benchmark.backend;

/** What a client knows about a write. */
public enum Outcome {
  SAVED,
  NOT_APPLIED,
  /** Applied once or not at all. */
  UNKNOWN
}
