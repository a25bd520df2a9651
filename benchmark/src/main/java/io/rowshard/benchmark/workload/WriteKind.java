package io.rowshard.benchmark.workload;

/** The kinds of write. Each has its own table. */
public enum WriteKind {
  PUT,
  INCREMENT,
  APPEND
}
