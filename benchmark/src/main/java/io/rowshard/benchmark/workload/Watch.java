package io.rowshard.benchmark.workload;

import java.util.List;

/**
 * Selects the writes scheduled in [fromSecond, toSecond) of the run to the ranges that its servers
 * owned just before {@code fromSecond}.
 */
public record Watch(List<String> serverAddresses, int fromSecond, int toSecond) {
  public boolean containsSecond(int second) {
    return second >= fromSecond && second < toSecond;
  }

  /** Returns whether a selected put is read back. These amount to the puts of one server. */
  public boolean isReadBack(long writeId) {
    return writeId % serverAddresses.size() == 0;
  }

  public String formatServers() {
    return String.join(",", serverAddresses);
  }
}
