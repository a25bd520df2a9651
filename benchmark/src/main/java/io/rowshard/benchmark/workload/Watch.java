package io.rowshard.benchmark.workload;

/**
 * Selects the writes scheduled in [fromSecond, toSecond) of the run to the ranges that a server
 * owned just before {@code fromSecond}.
 */
public record Watch(String serverAddress, int fromSecond, int toSecond) {
  public boolean containsSecond(int second) {
    return second >= fromSecond && second < toSecond;
  }
}
