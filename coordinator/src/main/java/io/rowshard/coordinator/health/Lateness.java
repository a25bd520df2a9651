package io.rowshard.coordinator.health;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.rowshard.coordinator.metadata.Server;
import java.util.Comparator;
import java.util.List;

/**
 * What the logs report about one server's replicas.
 *
 * @param reportCount how many servers find them late
 * @param isReportedByItself whether the server is among those
 */
public record Lateness(int reportCount, boolean isReportedByItself) {
  public static final Lateness NONE = new Lateness(0, false);

  private static final int MIN_CONFIRMING_COUNT = 2;

  /**
   * Sets the lateness of the most reported {@code servers}, within the size of the {@link
   * FaultBudget}. On noisy machines most are late for some log, and would leave all new load to the
   * rest.
   */
  static void updateServers(List<Server> servers) {
    Multiset<Integer> reportedIds = HashMultiset.create();
    servers.forEach(server -> reportedIds.addAll(listLateIds(server)));
    for (Server server : servers) {
      server.lateness =
          new Lateness(reportedIds.count(server.id), listLateIds(server).contains(server.id));
    }
    servers.stream()
        .filter(server -> server.lateness.isConfirmed() || server.lateness.isReportedByItself)
        .sorted(Comparator.comparingInt(server -> -server.lateness.reportCount))
        .skip(FaultBudget.computeMaxFaultCount(servers.size()))
        .forEach(server -> server.lateness = NONE);
  }

  private static List<Integer> listLateIds(Server reporter) {
    return reporter.contact.heartbeat.getLateServerIdsList();
  }

  /** Returns whether several servers report it, so that it is no fault of one reporter. */
  public boolean isConfirmed() {
    return reportCount >= MIN_CONFIRMING_COUNT;
  }
}
