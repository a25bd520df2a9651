package io.rowshard.testing.simulation;

import java.util.List;
import java.util.SortedMap;

/** Runs {@link ClusterSimulation} with either the production classes or rewritten ones. */
public interface SeedRunner {
  /**
   * The outcome of a seed that passed.
   *
   * @param traceHash differs between executions that differ in any event or frame
   * @param counts how often each fault and code path was reached
   */
  record Result(long traceHash, SortedMap<String, Long> counts) {}

  /** Throws an {@link AssertionError} if a check fails or a node aborts. */
  Result runSeed(long seed, List<FaultType> faultTypes);
}
